//! No member can halt a group, or send its members a record that they cannot receive.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use hawser_client::{Event, GroupEvent, Intent, Outcome};
use hawser_mls::{
    CommitRequest, Group, Held, KeyPackage, KeyPackageSecrets, Lifetime, NO_PROPOSALS, Proposal,
};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{
    Ask, Claim, Create, Invitation, Need, Policy, Propose, Reason, Subject, Who, notice::Kind,
};
use hawser_protocol::{DeviceId, GroupId, Identity};
use serde_json::Value;

use super::quay::{Quay, now_ms};
use crate::fleet::{Fleet, eventually};
use crate::line::{Line, Silence};
use crate::member::{Member, text};
use crate::phone::identity;

/// Only p0 may add or remove other people.
pub(super) fn strict(members: usize) -> Quay {
    let mut quay = Quay::open(members);
    let admins = Who::Admins.into();
    let policy = Policy {
        add: admins,
        remove: admins,
        admins: vec![quay.handsets[0].identity.account()],
        ..Policy::open()
    };
    assert!(matches!(quay.grant(0, Intent::SetPolicy(policy)), Outcome::Done { .. }));
    quay.agree(0..members);
    quay
}

fn sponsor(quay: &Quay, by: usize) -> Invitation {
    let federation = quay.handsets[by].device.federation().clone();
    quay.handsets[by].identity.sponsor(federation, u64::MAX, <_>::default(), &mut rand::rng())
}

fn package(who: &Identity) -> KeyPackage {
    let lifetime = Lifetime::starting(unix_time(now_ms() - 60_000), 86_400);
    KeyPackageSecrets::generate(&who.mls(), lifetime, &mut rand::rng()).key_package().clone()
}

/// A request to remove one real device and 26,000 that do not exist.
fn padded(asker: &Identity, group: GroupId, epoch: u64, target: DeviceId) -> Ask {
    let invented = (0..26_000).map(|_| DeviceId::from_bytes(rand::random()));
    let removals = vec![asker.removal(group, epoch, invented.chain([target]).collect())];
    Ask { group, removals, ..Ask::default() }
}

/// Why a request of this kind was refused, or `None` if a second passes in silence.
fn refusal(line: &mut Line, subject: Subject) -> Option<Reason> {
    std::iter::from_fn(|| line.next().ok()).find_map(|notice| match notice {
        Kind::Refusal(refusal) if refusal.subject() == subject => Some(refusal.reason()),
        _ => None,
    })
}

fn refused_commits(quay: &Quay, at: usize) -> usize {
    quay.events(at).filter(|it| matches!(it, GroupEvent::CommitRefused { .. })).count()
}

/// The last member, who is no admin, keeps proposing to add a device of its own that never enrolled.
#[test]
fn one_members_proposal_does_not_stop_the_group() {
    let (mut quay, mallory) = (strict(8), 7);
    let (group, keys) = (quay.group, quay.keys(mallory));
    let proposal = keys.propose(Proposal::Add(package(&identity(&sponsor(&quay, mallory)))), &[]);
    let propose = Propose { group, epoch: keys.epoch().0, proposals: vec![proposal.into()] };
    quay.set_online(mallory, false);
    let (mut line, answered, stop) =
        (quay.line(mallory), AtomicBool::new(false), AtomicBool::new(false));
    thread::scope(|scope| {
        let attacker = scope.spawn(|| {
            let (mut refused, began) = (false, std::time::Instant::now());
            // It proposes again whenever it is answered, as a Turn empties its place in the queue.
            while !stop.load(Relaxed) && began.elapsed() < 2 * crate::fleet::TIMEOUT {
                line.send(vec![propose.clone().into()]);
                let notice = line.next();
                assert_ne!(notice, Err(Silence::Closed));
                refused |=
                    matches!(&notice, Ok(Kind::Refusal(it)) if it.subject() == Subject::Propose);
                answered.store(true, Relaxed);
                thread::sleep(Duration::from_millis(50));
            }
            refused
        });
        quay.run_until("an answer to the attacker", |_| answered.load(Relaxed));
        let target = quay.id(6);
        assert!(matches!(quay.grant(0, Intent::Remove(vec![target])), Outcome::Done { .. }));
        quay.say(1, "is anyone there?", 2..6);
        stop.store(true, Relaxed);
        assert!(attacker.join().unwrap(), "the attacker was never told");
    });
    assert!((0..6).all(|at| refused_commits(&quay, at) == 0));
}

/// So many of p3's own devices leave, each by a padded Removal, all within one lease. The admin
/// must still be able to remove p3, and the others to talk in this group and in another.
fn survives_padded_removals(devices: usize) {
    let mut quay = strict(4);
    let (group, other, spares) = (quay.group, quay.found(1, 2..3), 4..4 + devices);
    spares.clone().for_each(|_| _ = quay.enrol_with(sponsor(&quay, 3)));
    quay.settle();
    let add = Intent::Add(spares.clone().map(|at| quay.id(at)).collect());
    assert!(matches!(quay.grant(3, add), Outcome::Done { .. }));
    spares.clone().for_each(|at| quay.set_online(at, false));
    quay.settle();
    quay.agree(0..4);
    quay.set_online(3, false);

    let epoch = quay.view(0).epoch().unwrap();
    let ask = |at: usize| padded(&quay.handsets[at].identity, group, epoch, quay.id(at));
    let asks: Vec<_> = spares.map(|at| (quay.line(at), ask(at))).collect();
    let mut holder = quay.line(3);
    // Adding so many devices may have put it over its rate limit for a moment.
    eventually("a turn", || {
        holder.send(vec![Ask { group, need: Need::Turn.into(), ..Ask::default() }.into()]);
        matches!(holder.wait(), Some(Kind::Turn(_))).then_some(())
    });
    let attack = |(mut line, ask): (Line, Ask)| {
        thread::spawn(move || {
            line.send(vec![ask.into()]);
            refusal(&mut line, Subject::Ask)
        })
    };
    let threads: Vec<_> = asks.into_iter().map(attack).collect();
    let refusals: Vec<_> = threads.into_iter().filter_map(|it| it.join().unwrap()).collect();
    drop(holder);

    let removal = quay.grant(0, Intent::RemovePeople(vec!["p3".into()]));
    assert!(matches!(removal, Outcome::Done { .. }), "{removal:?}");
    quay.say(1, "is anyone there?", 2..3);
    quay.handsets[1].device.send(other, "other group".into(), now_ms()).unwrap();
    quay.run_until("a message in the other group", |quay| {
        let is_it =
            |it: &Event| matches!(it, Event::Group(id, GroupEvent::Received(_)) if *id == other);
        quay.handsets[2].events.iter().any(is_it)
    });
    assert!((0..3).all(|at| refused_commits(&quay, at) == 0));
    assert!(!refusals.is_empty(), "the attacker was never told");
}

#[test]
fn stuffed_warrants_of_13_mib_do_not_wedge_the_group() {
    survives_padded_removals(27);
}

#[test]
fn stuffed_warrants_of_17_mib_do_not_cut_members_off() {
    survives_padded_removals(32);
}

/// The attacker shares no group with anybody. It founds one with its victims, who use the command
/// line, and with 32 devices of its own, and then asks for those to be removed.
#[test]
fn a_stranger_cannot_knock_devices_off_the_network() {
    let fleet = Fleet::start(3, "");
    let [ana, ben] = ["ana", "ben"].map(|person| Member::enrol(&fleet, person, 0));
    ana.ok(&["create", "Night shift", "ben"]);
    ana.ok(&["send", "Night shift", "before"]);
    ben.expect("Night shift", &["ana: before"]);

    let (invitation, rng) = (fleet.invite(&["mallory"]), &mut rand::rng());
    let (mallory, mut line) = (identity(&invitation), Line::dial(&fleet, 0).unwrap());
    line.greet(&mallory, Vec::new()).unwrap();
    let mut packages = Vec::new();
    for victim in [&ana, &ben] {
        let device = text(&victim.ok(&["status"])[0]["device"]).parse().unwrap();
        let claimed = eventually("a key package", || {
            line.send(vec![Claim { id: 1, device, ..<_>::default() }.into()]);
            match std::iter::from_fn(|| line.wait()).find(|it| !matches!(it, Kind::Busy(_))) {
                Some(Kind::Claimed(claimed)) => Some(claimed),
                Some(Kind::Retry(_)) => None,
                other => panic!("no key package: {other:?}"),
            }
        });
        packages.push(KeyPackage::from_bytes(&claimed.key_package).unwrap());
    }
    let spares: Vec<_> = (0..32)
        .map(|_| {
            identity(&mallory.sponsor(invitation.federation.clone(), u64::MAX, <_>::default(), rng))
        })
        .inspect(|it| Line::dial(&fleet, 0).unwrap().greet(it, Vec::new()).unwrap())
        .collect();
    packages.extend(spares.iter().map(package));

    let (trust, now) = (fleet.federation.trust(), unix_time(now_ms()));
    let (group, policy) = (GroupId { high: 0, low: 1 }, Policy::open().to_extensions());
    let mut keys = Group::create(&group.to_bytes(), policy, &mallory.mls(), &trust, rng).unwrap();
    let proposals = packages.into_iter().map(Proposal::Add).collect();
    let request = CommitRequest { proposals, ..CommitRequest::default() };
    let built = keys.commit(request, now, &trust, rng).unwrap();
    let commit = keys.public().validate_commit(&built.commit, NO_PROPOSALS, now, &trust);
    keys.apply(&commit.unwrap(), Held { commits: &[built.pending], ..Held::default() }).unwrap();
    let (group_info, tree) = (keys.group_info().to_bytes(), keys.public().export_tree());
    line.send(vec![
        Create { group, group_info: group_info.into(), tree: tree.into(), ..<_>::default() }.into(),
    ]);
    while !matches!(line.wait(), Some(Kind::Seat(_))) {}
    let asks: Vec<_> = spares.iter().map(|it| padded(&mallory, group, 1, it.device())).collect();
    asks.into_iter().for_each(|ask| line.send(vec![ask.into()]));
    // The answer to a later request shows that the leader has dealt with them all.
    line.send(vec![Propose { group, epoch: 1, proposals: vec![vec![0; 9999].into()] }.into()]);
    while !matches!(line.wait(), Some(Kind::Refusal(it)) if it.subject() == Subject::Propose) {}
    // A revocation halts the group, so whatever the leader has accepted is logged.
    assert!(fleet.hawser(&["admin", "revoke", &mallory.device().to_string()]).status.success());
    drop(line);

    // A command that cannot stay connected may never end, so each is given until its first line.
    let run = |args: &[&str]| {
        let command = ana.spawn(args);
        command.next();
        command.succeeds();
    };
    let follower = ben.spawn(&["read", "Night shift", "--follow"]);
    let mut expected = vec!["ana: before".to_owned()];
    for round in 0..3 {
        run(&["send", "Night shift", &format!("after {round}")]);
        expected.push(format!("ana: after {round}"));
        while follower.next_messages(1)[..] != expected[round + 1..] {}
    }
    ben.expect("Night shift", &expected);
    run(&["leave", &group.to_string()]);
    run(&["rotate", "Night shift"]);
}

/// What `hawser admin` prints as JSON, asked while the handsets keep running.
fn admin(quay: &mut Quay, args: &[&str]) -> Value {
    quay.run_for(Duration::from_millis(50));
    serde_json::from_str(&quay.fleet.admin(&[args, &["--json"]].concat())).unwrap()
}

/// No member can halt a group, so this stands for a bug: members are shown a warrant that is damaged.
#[test]
fn an_operator_sees_why_a_group_is_blocked_and_resumes_it_without_a_key() {
    let mut quay = strict(4);
    let (group, leaver) = (quay.group.to_string(), quay.id(3).to_string());
    assert_eq!(quay.fleet.admin(&["halted"]).trim(), "No group is halted.");
    for handset in &mut quay.handsets {
        handset.tamper = Box::new(|mut notice| {
            if let Kind::Turn(turn) = &mut notice {
                turn.warrants.removals.iter_mut().for_each(|removal| removal.signature.clear());
            }
            vec![notice]
        });
    }
    quay.handsets[3].device.request_change(quay.group, Intent::Leave, now_ms()).unwrap();
    let first_halt = |quay: &mut Quay, key: &str, value: Value| {
        eventually(key, || {
            Some(admin(quay, &["halted"])["groups"][0].clone()).filter(|it| it[key] == value)
        })
    };
    assert_eq!(first_halt(&mut quay, "cause", "turns_failed".into())["blocked"], false);

    quay.send(1, "is anyone there?");
    let halt = first_halt(&mut quay, "blocked", true.into());
    let departure = &halt["departures"][0];
    assert_eq!(text(&halt["group"]), group);
    assert_eq!(
        [&departure["member"]["device"], &departure["by"]["device"]].map(text),
        [&leaver; 2]
    );
    assert!(halt["failed_turns"][0]["member"]["person"].is_string());
    let total = |quay: &Quay, name| (0..3).map(|node| quay.fleet.metric(node, name)).sum::<u64>();
    assert_eq!(["halted_groups", "blocked_groups"].map(|name| total(&quay, name)), [1, 1]);
    let warnings = quay.fleet.hawser(&["admin", "status"]).stderr;
    assert!(String::from_utf8(warnings).unwrap().contains("hawser admin halted"));
    assert!(quay.fleet.admin(&["group", &group]).contains(&format!("{group} is BLOCKED")));
    assert!(quay.heard(2).is_empty());

    quay.fleet.admin(&["revoke", &leaver]);
    quay.run_until("the message", |quay| quay.heard(2) == ["is anyone there?"]);
    quay.agree(0..3);
    assert!(quay.heard(3).is_empty() && quay.view(0).member(quay.id(3)).is_none());
    assert_eq!(total(&quay, "halted_groups"), 0);
}

#[test]
fn an_operator_suspends_a_person_across_a_change_of_leader_and_lifts_that() {
    let mut quay = strict(3);
    let sibling = quay.enrol_with(sponsor(&quay, 2));
    quay.settle();
    assert!(matches!(quay.grant(2, Intent::Add(vec![quay.id(sibling)])), Outcome::Done { .. }));
    let [group, device] = [quay.group.to_string(), quay.id(sibling).to_string()];
    quay.fleet.admin_refuses(&["suspend", &group, &"0".repeat(32)], "not a member");
    quay.fleet.admin(&["suspend", &group, &device]);
    let leader = quay.fleet.leader(0, quay.group);
    quay.fleet.end(leader, "KILL");
    quay.fleet.launch(leader);
    quay.fleet.await_ready(leader);

    assert!(
        quay.fleet.admin(&["group", &group]).contains(&format!("{device} (\"p2\") may not commit"))
    );
    let ask = Ask { group: quay.group, need: Need::Turn.into(), ..Ask::default() };
    assert_eq!(quay.refusal(2, ask).reason(), Reason::Overloaded);
    quay.say(2, "I can still talk", 0..2);
    quay.fleet.admin(&["suspend", &group, &quay.id(2).to_string(), "--for=0s"]);
    assert!(matches!(quay.grant(2, Intent::Rotate), Outcome::Done { .. }));
}
