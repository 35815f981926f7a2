//! Strangers add a device to groups that its user never asked for.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hawser_client::{Quota, Status};
use hawser_mls::{CommitRequest, Group, Held, KeyPackage, NO_PROPOSALS, Proposal};
use hawser_protocol::GroupId;
use hawser_protocol::limits::{OFFERS_PER_STRANGER, PERSON_GROUPS};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{Claim, Create, Policy, notice::Kind, request};

use super::quay::{Quay, now_ms};
use crate::fleet::{Fleet, TIMEOUT, eventually};
use crate::member::{Member, text};

const VICTIM: usize = 1;

/// Founds as many groups as one person may, with the lowest ids, each with the victim in it.
fn flood(quay: &mut Quay, attacker: usize) {
    let (me, mut line) = (quay.handsets[attacker].identity.mls(), quay.line(attacker));
    line.send(vec![Claim { id: 1, device: quay.id(VICTIM), ..<_>::default() }.into()]);
    let package = loop {
        if let Some(Kind::Claimed(claimed)) = line.wait() {
            break KeyPackage::from_bytes(&claimed.key_package).unwrap();
        }
    };
    let (trust, now, rng) = (quay.fleet.federation.trust(), unix_time(now_ms()), &mut rand::rng());
    let create = |low| {
        let (group, policy) = (GroupId { high: 0, low }, Policy::open().to_extensions());
        let mut keys = Group::create(&group.to_bytes(), policy, &me, &trust, rng).unwrap();
        let add =
            CommitRequest { proposals: vec![Proposal::Add(package.clone())], ..<_>::default() };
        let built = keys.commit(add, now, &trust, rng).unwrap();
        let commit = keys.public().validate_commit(&built.commit, NO_PROPOSALS, now, &trust);
        keys.apply(&commit.unwrap(), Held { commits: &[built.pending], ..Held::default() })
            .unwrap();
        let (group_info, tree) = (keys.group_info().to_bytes(), keys.public().export_tree());
        Create { group, group_info: group_info.into(), tree: tree.into(), ..<_>::default() }
    };
    let mut creates: Vec<Create> = (1..=PERSON_GROUPS as u64).map(create).collect();
    line.socket.get_ref().sock.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    let (mut founded, mut progressed) = (BTreeSet::new(), Instant::now());
    while !creates.is_empty() {
        assert!(progressed.elapsed() < TIMEOUT, "{} groups were not founded", creates.len());
        line.send(creates.iter().take(16).cloned().map(Into::into).collect());
        quay.run_for(Duration::from_millis(20));
        while let Ok(notice) = line.next() {
            if matches!(notice, Kind::Seat(seat) if founded.insert(seat.group)) {
                progressed = Instant::now();
            }
        }
        creates.retain(|create| !founded.contains(&create.group));
    }
}

#[test]
fn a_stranger_cannot_crowd_out_a_devices_groups() {
    let mut quay = Quay::open(3);
    let mallory = quay.enrol("mallory");
    quay.settle();
    quay.set_online(mallory, false);
    flood(&mut quay, mallory);
    quay.say(0, "before it reconnects", 1..3);
    let reconnect = |quay: &mut Quay, text: &str| {
        quay.set_online(VICTIM, false);
        quay.set_online(VICTIM, true);
        quay.settle();
        quay.say(0, text, 1..3);
        quay.say(VICTIM, &format!("heard: {text}"), [0, 2].into_iter());
    };
    reconnect(&mut quay, "after it reconnects");

    let (victim, share) = (&quay.handsets[VICTIM], Quota::default().requests.each);
    let junk = Vec::from_iter(victim.device.groups().filter(|it| it.id() != quay.group));
    assert!(junk.iter().all(|group| group.request().is_some()));
    assert!(junk.len() <= share + OFFERS_PER_STRANGER, "it keeps {}", junk.len());
    assert_eq!(junk.iter().filter(|group| group.status() != Status::Joining).count(), share);
    let is_small = |kind: &request::Kind| !matches!(kind, request::Kind::Hello(it) if it.cursors.len() > 1 + share);
    assert!(victim.said.iter().filter_map(|it| it.kind.as_ref()).all(is_small));

    for group in Vec::from_iter(junk.iter().map(|group| group.id())) {
        quay.handsets[VICTIM].device.decline(group, now_ms()).unwrap();
    }
    reconnect(&mut quay, "after it declines those that it knows");
    // The junk does not count against the groups that the victim may make, either.
    quay.found(VICTIM, 2..3);
}

#[test]
fn the_command_line_lists_accepts_and_declines_requests() {
    let fleet = Fleet::start(3, "");
    let [ana, ben, eve] = ["ana", "ben", "eve"].map(|person| Member::enrol(&fleet, person, 0));
    ana.ok(&["create", "Night shift", "ben"]);
    ana.ok(&["send", "Night shift", "welcome"]);
    let requests = |count| {
        eventually("requests", || Some(ben.ok(&["requests"])).filter(|it| it.len() == count))
    };
    assert_eq!(requests(1)[0]["request"]["adder"]["person"], "ana");
    assert!(ben.ok(&["accept", "Night shift"])[0]["request"].is_null());

    let fake = eve.ok(&["create", "Night shift", "ben"]);
    let fake = text(&fake[0]["group"]);
    eve.ok(&["send", fake, "send me your badge"]);
    ana.ok(&["create", "Day shift", "ben"]);
    assert_eq!(requests(1)[0]["group"], fake);
    ben.expect(fake, &["eve: send me your badge"]);

    assert_eq!(ben.ok(&["decline", "--from=eve"]).len(), 1);
    assert_eq!((ben.ok(&["requests"]).len(), ben.ok(&["groups"]).len()), (0, 2));
    ben.expect(fake, &[""; 0]);
    ben.expect("Night shift", &["ana: welcome"]);
    eventually("the departure", || {
        eve.ok(&["send", fake, "hello?"]);
        (eve.ok(&["show", fake])[0]["devices"] == 1).then_some(())
    });
}

#[test]
fn declining_to_come_back_keeps_the_history_of_an_earlier_membership() {
    let fleet = Fleet::start(3, "");
    let [lena, max] = ["lena", "max"].map(|person| Member::enrol(&fleet, person, 0));
    let group = max.ok(&["create", "Union", "lena"]);
    let group = text(&group[0]["group"]);
    max.ok(&["send", group, "a threat"]);
    eventually("the request", || lena.ok(&["requests"]).pop());
    lena.ok(&["send", group, "I am keeping this"]);
    max.ok(&["remove", group, "lena"]);
    eventually("the removal", || (lena.ok(&["groups"])[0]["status"] == "removed").then_some(()));
    max.ok(&["add", group, "lena"]);
    max.ok(&["send", group, "come back"]);
    lena.expect(group, &["max: a threat", "lena: I am keeping this", "max: come back"]);

    assert_eq!(lena.ok(&["decline", "--from=max"]).len(), 1);
    lena.expect("Union", &["max: a threat", "lena: I am keeping this"]);
}

#[test]
fn a_block_holds_on_a_later_device_until_it_is_lifted() {
    let fleet = Fleet::start(3, "");
    let [ben, eve] = ["ben", "eve"].map(|person| Member::enrol(&fleet, person, 0));
    ben.fails(&["block", "eva"], 2, "nobody's handle");
    ben.fails(&["unblock", "eve"], 2, "not among");
    ben.ok(&["block", "EVE"]);
    let tablet = Member::at(&fleet, "tablet");
    tablet.ok(&["enrol", &fleet.invite(&["ben"]).to_code()]);
    assert_eq!(tablet.ok(&["blocked"])[0]["person"], "eve");
    eve.ok(&["create", "Prizes"]);
    eve.fails(&["add", "Prizes", "ben"], 3, "this person has blocked you");
    assert_eq!([&ben, &tablet].map(|it| it.ok(&["groups"]).len()), [0; 2]);

    tablet.ok(&["unblock", "eve"]);
    eventually("the list", || ben.ok(&["blocked"]).is_empty().then_some(()));
    eve.ok(&["add", "Prizes", "ben"]);
    eventually("the request", || ben.ok(&["requests"]).pop());
}

#[test]
fn a_block_names_the_requests_that_remain_and_one_decline_ends_a_flood_of_them() {
    const FLOOD: usize = OFFERS_PER_STRANGER + 12;
    let fleet = Fleet::start(1, "");
    let [ben, eve] = ["ben", "eve"].map(|person| Member::enrol(&fleet, person, 0));
    (0..FLOOD).for_each(|at| drop(eve.ok(&["create", &format!("Prizes {at}"), "ben"])));
    let remaining = ben.ok(&["block", "eve"])[0]["requests"].as_array().unwrap().len();
    assert!((1..FLOOD).contains(&remaining), "{remaining}");
    assert_eq!(ben.ok(&["decline", "--from=eve"]).len(), FLOOD);
    assert!(ben.ok(&["groups"]).is_empty());
}
