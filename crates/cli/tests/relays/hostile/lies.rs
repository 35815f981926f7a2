//! A captured relay, played by rewriting what real relays send to handset 1.

use hawser_client::{Device, Event, GroupEvent, Intent, Outcome, RelayMisbehaviour, Status};
use hawser_mls::{CommitRequest, KeyPackage, Proposal};
use hawser_protocol::wire::{
    CommitBody, Gap, MessageBody, Record, Removal, Retention, Revoked, Stock, Warrants,
    notice::Kind, record::Body, request,
};

use super::quay::{Quay, now_ms};

fn rewrite(quay: &mut Quay, mut edit: impl FnMut(&mut Record) + 'static) {
    quay.handsets[1].tamper = Box::new(move |mut notice| {
        if let Kind::Record(record) = &mut notice {
            edit(record);
        }
        vec![notice]
    });
}

/// Handset 1 is shown this in place of the next message.
fn substitute(quay: &mut Quay, body: Body) {
    rewrite(quay, move |record| {
        if matches!(record.body, Some(Body::Message(_))) {
            record.body = Some(body.clone());
        }
    });
    quay.send(0, "displaced");
}

/// The admin's signed request, as of this epoch.
fn removal_of(quay: &Quay, at: usize) -> Removal {
    quay.handsets[0].identity.removal(quay.group, quay.view(0).epoch().unwrap(), vec![quay.id(at)])
}

/// Handset 1 is told to carry this out in each of its turns.
fn add_to_turns(quay: &mut Quay, removal: Removal) {
    quay.handsets[1].tamper = Box::new(move |mut notice| {
        if let Kind::Turn(turn) = &mut notice {
            turn.remove.extend(&removal.targets);
            turn.warrants.removals.push(removal.clone());
        }
        vec![notice]
    });
}

fn first_lie(quay: &mut Quay) -> RelayMisbehaviour {
    quay.run_until("an alarm", |quay| !quay.lies(1).is_empty());
    quay.lies(1).remove(0)
}

pub(super) fn stock_of(quay: &Quay, at: usize) -> Stock {
    let stock = |it: &request::Kind| {
        if let request::Kind::Stock(it) = it { Some(it.clone()) } else { None }
    };
    quay.handsets[at].said.iter().flat_map(|it| &it.kind).find_map(stock).unwrap()
}

/// Handset 0 says "a" to "d", and each reaches handset 1 as `edit` leaves it.
fn four_messages(edit: impl Fn(&mut Record, &[MessageBody]) + 'static) -> Quay {
    let (mut quay, mut earlier) = (Quay::open(3), Vec::new());
    rewrite(&mut quay, move |record| {
        if let Some(Body::Message(message)) = &record.body {
            earlier.push(message.clone());
            edit(record, &earlier);
        }
    });
    ["a", "b", "c"].into_iter().for_each(|text| _ = quay.send(0, text));
    quay.say(0, "d", 1..3);
    quay
}

#[test]
fn a_message_that_is_replayed_in_place_of_another_raises_alarms() {
    let quay = four_messages(|record, earlier| {
        if let [_, _] = earlier {
            record.body = Some(Body::Message(earlier[0].clone()));
        }
    });
    let sender = quay.id(0);
    assert_eq!(quay.heard(1), ["a", "c", "d"]);
    let expected = [
        RelayMisbehaviour::Replayed { sender, sequence: 1 },
        RelayMisbehaviour::SkippedMessages { sender, missing: 1 },
    ];
    assert_eq!(quay.lies(1), expected);
}

#[test]
fn two_messages_that_change_places_raise_alarms() {
    let mut quay = Quay::open(3);
    quay.say(0, "a", 1..3);
    let mut held: Option<Record> = None;
    quay.handsets[1].tamper = Box::new(move |notice| match (notice, held.take()) {
        (Kind::Record(mut later), Some(mut earlier)) => {
            std::mem::swap(&mut later.body, &mut earlier.body);
            vec![Kind::Record(earlier), Kind::Record(later)]
        }
        (Kind::Record(record), None) if matches!(record.body, Some(Body::Message(_))) => {
            held = Some(record);
            Vec::new()
        }
        (notice, still_held) => {
            held = still_held;
            vec![notice]
        }
    });
    quay.send(0, "b");
    quay.say(0, "c", 1..3);
    let sender = quay.id(0);
    assert_eq!(quay.heard(1), ["a", "c"]);
    let expected = [
        RelayMisbehaviour::SkippedMessages { sender, missing: 1 },
        RelayMisbehaviour::Replayed { sender, sequence: 2 },
    ];
    assert_eq!(quay.lies(1), expected);
}

#[test]
fn a_message_cannot_be_hidden_by_dating_it_before_the_readers_seat() {
    let quay = four_messages(|record, _| {
        record.time_ms += 60_000;
        if let Some(Body::Message(message @ MessageBody { sequence: 2, .. })) = &mut record.body {
            message.epoch = 0;
        }
    });
    assert_eq!(quay.lies(1)[0], RelayMisbehaviour::Forbidden { sender: quay.id(0) });
}

#[test]
fn a_reader_that_the_relay_adds_is_refused() {
    let mut quay = Quay::open(3);
    quay.grant(0, Intent::Rotate);
    let spy = quay.enrol("spy");
    quay.settle();
    quay.agree(0..3);
    // The spy is enrolled, and has all that the relay has: the tree and a real GroupInfo.
    let (keys, trust) = (quay.keys(1), quay.fleet.federation.trust());
    let (me, now) =
        (quay.handsets[spy].identity.mls(), hawser_protocol::rules::unix_time(now_ms()));
    let built = hawser_mls::Group::external_commit(
        keys.public(),
        &keys.group_info(),
        &me,
        &[],
        now,
        &trust,
        &mut rand::rng(),
    );
    let commit = built.unwrap().commit.into();
    substitute(&mut quay, Body::Commit(CommitBody { commit, ..CommitBody::default() }));
    assert!(matches!(first_lie(&mut quay), RelayMisbehaviour::BadCommit(_)));
    assert_eq!(quay.view(1).member_count(), 3);
}

#[test]
fn a_swapped_key_package_adds_nobody() {
    let mut quay = Quay::open(2);
    let [friend, spy] = ["friend", "spy"].map(|person| quay.enrol(person));
    quay.settle();
    let spys = stock_of(&quay, spy).last_resort;
    quay.handsets[1].tamper = Box::new(move |mut notice| {
        if let Kind::Claimed(claimed) = &mut notice {
            claimed.key_package = spys.clone();
        }
        vec![notice]
    });
    let device = quay.id(friend);
    assert!(matches!(quay.grant(1, Intent::Add(vec![device])), Outcome::Refused(_)));
    assert_eq!(quay.lies(1), [RelayMisbehaviour::WrongKeyPackage { device }]);
    assert_eq!(quay.view(1).member_count(), 2);
}

/// It takes a member's help: a second commit for an epoch, here one that lets in a spy.
#[test]
fn members_who_are_shown_different_histories_have_different_codes_and_are_told() {
    let mut quay = Quay::open(3);
    let spy = quay.enrol("spy");
    quay.settle();
    quay.grant(0, Intent::Rotate);
    quay.agree(0..3);
    let add = Proposal::Add(KeyPackage::from_bytes(&stock_of(&quay, spy).last_resort).unwrap());
    let other = quay.build(&quay.keys(2), CommitRequest { proposals: vec![add], ..<_>::default() });
    rewrite(&mut quay, move |record| {
        if let Some(Body::Commit(body)) = &mut record.body
            && body.epoch == other.epoch + 1
        {
            body.commit = other.commit.clone();
        }
    });
    quay.grant(0, Intent::Rotate);
    quay.send(0, "on the other branch");
    let is_warning =
        |it: &_| matches!(it, GroupEvent::Undecryptable { .. } | GroupEvent::Alarm { .. });
    quay.run_until("a warning", |quay| quay.events(1).any(is_warning));
    assert_ne!(quay.view(0).agreement(), quay.view(1).agreement());
    assert!(quay.heard(1).is_empty());
}

#[test]
fn the_relay_cannot_declare_that_everyone_has_left() {
    let mut quay = Quay::open(3);
    let targets = (0..3).map(|at| quay.id(at)).collect();
    let removal = Removal {
        asker: quay.id(0),
        epoch: 1,
        targets,
        signature: vec![0; 64].into(),
        ..Removal::default()
    };
    substitute(
        &mut quay,
        Body::Departure(Warrants { removals: vec![removal], revocations: vec![] }),
    );
    assert_eq!(first_lie(&mut quay), RelayMisbehaviour::UnwarrantedRemoval);
    assert_eq!(quay.view(1).status(), Status::Member);
}

#[test]
fn an_old_removal_does_not_end_a_new_seat() {
    let mut quay = Quay::open(3);
    let (victim, old) = (quay.id(2), removal_of(&quay, 2));
    quay.grant(0, Intent::Remove(vec![victim]));
    quay.grant(0, Intent::Add(vec![victim]));
    quay.say(0, "welcome back", 1..3);
    add_to_turns(&mut quay, old);
    quay.handsets[1].device.request_change(quay.group, Intent::Rotate, now_ms()).unwrap();
    assert_eq!(first_lie(&mut quay), RelayMisbehaviour::UnwarrantedRemoval);
    assert_eq!(quay.view(1).member_count(), 3);
}

#[test]
fn a_false_claim_that_records_have_expired_raises_an_alarm_and_costs_nothing() {
    let mut quay = Quay::open(3);
    quay.handsets[1].tamper = Box::new(|notice| match notice {
        Kind::Record(it) => vec![Kind::Gap(Gap { group: it.group, first_kept: it.number + 1 })],
        notice => vec![notice],
    });
    quay.send(0, "not for long");
    assert_eq!(first_lie(&mut quay), RelayMisbehaviour::EarlyGap);
    quay.handsets[1].tamper = Box::new(|notice| vec![notice]);
    quay.say(0, "after all", 1..3);
    assert_eq!(quay.heard(1), ["not for long", "after all"]);
    assert!(quay.gaps(1).is_empty());
}

#[test]
fn a_relay_cannot_excuse_a_gap_by_a_retention_that_the_authority_did_not_sign() {
    let mut quay = Quay::open(3);
    quay.fleet.admin(&["retention", "60"]);
    let genuine: Retention =
        serde_json::from_value(quay.fleet.status(0)["retention"].take()).unwrap();
    let forged = Retention { serial: 2, floor_ms: u64::MAX, ..genuine };
    quay.handsets[1].tamper = Box::new(move |notice| match notice {
        Kind::Record(it) => vec![
            Kind::Retention(forged.clone()),
            Kind::Gap(Gap { group: it.group, first_kept: it.number + 1 }),
        ],
        notice => vec![notice],
    });
    quay.send(0, "not for long");
    assert_eq!(first_lie(&mut quay), RelayMisbehaviour::EarlyGap);
}

#[test]
fn a_connected_device_saves_a_change_of_retention_at_once() {
    let mut quay = Quay::open(2);
    quay.fleet.admin(&["retention", "60"]);
    quay.run_until("the news", |quay| quay.handsets[1].device.retention().serial == 1);
    quay.set_online(1, false);
    let saved = Device::resume(quay.handsets[1].disk.clone(), Default::default(), [1; 32]);
    assert_eq!(saved.unwrap().retention().target_days(), 60);
}

#[test]
fn an_old_removal_does_not_fool_a_late_joiner() {
    let mut quay = Quay::open(3);
    let (victim, old) = (quay.id(2), removal_of(&quay, 2));
    quay.grant(0, Intent::Remove(vec![victim, quay.id(1)]));
    quay.grant(0, Intent::Add(vec![victim]));
    quay.grant(0, Intent::Add(vec![quay.id(1)]));
    quay.say(0, "welcome back", 1..3);
    add_to_turns(&mut quay, old);
    quay.handsets[1].device.request_change(quay.group, Intent::Rotate, now_ms()).unwrap();
    assert_eq!(first_lie(&mut quay), RelayMisbehaviour::UnwarrantedRemoval);
    assert_eq!(quay.view(1).member_count(), 3);
}

#[test]
fn a_relay_that_only_pretends_to_revoke_does_not_keep_the_lost_phone_in_a_shared_group() {
    let mut quay = Quay::open(3);
    let lost = quay.enrol("p1");
    quay.settle();
    let device = quay.id(lost);
    quay.grant(1, Intent::Add(vec![device]));
    quay.say(1, "before", [0, 2, lost].into_iter());
    quay.handsets[1].passes = |request| !matches!(request.kind, Some(request::Kind::Amend(_)));
    quay.handsets[1].tamper = Box::new(move |notice| match notice {
        Kind::Found(_) => vec![notice, Kind::Revoked(Revoked { device })],
        notice => vec![notice],
    });
    quay.handsets[1].device.revoke(device, now_ms());
    quay.handsets[1].device.lookup("p1", false, now_ms());
    let confirmed = Event::Revoked { device, result: Ok(()) };
    quay.run_until("confirmation", |quay| quay.handsets[1].events.contains(&confirmed));
    quay.say(1, "after", [0, 2].into_iter());
    quay.settle();
    assert_eq!(quay.heard(lost), ["before"]);
    assert!(quay.view(0).member(device).is_none());
}
