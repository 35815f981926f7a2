//! A captured relay and an enrolled spy offer handset 1 a group of their making, under the real id.

use hawser_client::{GapCause, GroupEvent, Intent, Outcome, RelayMisbehaviour, Status};
use hawser_mls::{CommitRequest, Group, KeyPackage, Proposal};
use hawser_protocol::limits::{CURRENT_EPOCH, DEFAULT_RETENTION_MS};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{
    Entry, Gap, Head, Reason, Refusal, Seat, Subject, notice::Kind, request,
};

use super::lies::stock_of;
use super::quay::{Quay, now_ms};

const SPY: usize = 3;

fn with_spy() -> Quay {
    let mut quay = Quay::open(3);
    quay.enrol("spy");
    quay.settle();
    quay
}

/// The real members and policy, and the spy, who has added them all in order to reach `epoch`.
fn forge(quay: &Quay, epoch: u64) -> Entry {
    let (trust, rng) = (quay.fleet.federation.trust(), &mut rand::rng());
    let (policy, spy) = (quay.view(0).policy().unwrap(), quay.handsets[SPY].identity.mls());
    let mut keys =
        Group::create(&quay.group.to_bytes(), policy.to_extensions(), &spy, &trust, rng).unwrap();
    let add = |at| Proposal::Add(KeyPackage::from_bytes(&stock_of(quay, at).last_resort).unwrap());
    let mut welcome = None;
    for next in 1..=epoch {
        let proposals = (0..SPY).filter(|_| next == epoch).map(add).collect();
        let (request, now) = (CommitRequest { proposals, ..<_>::default() }, unix_time(now_ms()));
        let built = keys.commit(request, now, &trust, rng).unwrap();
        let commit = keys.public().validate_commit(&built.commit, &[[]; 0], now, &trust).unwrap();
        let held = hawser_mls::Held { commits: &[built.pending], updates: &[], psks: &[] };
        assert!(keys.apply(&commit, held).unwrap());
        welcome = built.welcome;
    }
    Entry {
        group: quay.group,
        epoch,
        tree: keys.public().export_tree().into(),
        welcome: welcome.unwrap().into(),
        group_info: keys.group_info().to_bytes().into(),
        ..Entry::default()
    }
}

/// Reconnects the victim, with a message queued, to a relay that says that a month has passed and
/// its records have expired, and from then on tells it what `misbehaviour` makes of the truth.
fn expire(quay: &mut Quay, mut misbehaviour: impl FnMut(Kind) -> Vec<Kind> + 'static) {
    quay.say(0, "before", 1..3);
    quay.set_online(1, false);
    quay.say(0, "missed", 2..3);
    quay.send(1, "queued");
    let mut expired = false;
    quay.handsets[1].tamper = Box::new(move |notice| match notice {
        Kind::Ready(mut ready) => {
            ready.time_ms += DEFAULT_RETENTION_MS + 1000;
            vec![Kind::Ready(ready)]
        }
        Kind::Record(it) if !std::mem::replace(&mut expired, true) => {
            vec![Kind::Gap(Gap { group: it.group, first_kept: it.number + 1 })]
        }
        notice => misbehaviour(notice),
    });
    quay.handsets[1].said.clear();
    quay.set_online(1, true);
}

fn has_signed(quay: &Quay) -> bool {
    use request::Kind::{Commit, Post, Propose};
    let mut said = quay.handsets[1].said.iter().flat_map(|request| &request.kind);
    said.any(|kind| matches!(kind, Post(_) | Commit(_) | Propose(_)))
}

/// The victim names the spy to its user, and signs nothing even after a restart. As a control,
/// confirming makes it fall for the forgery.
fn assert_held(quay: &mut Quay) {
    let is_asked = |quay: &Quay| quay.view(1).status() == Status::Unconfirmed;
    quay.run_until("a question or a leak", |quay| is_asked(quay) || has_signed(quay));
    quay.send(1, "a secret");
    quay.handsets[1].device.request_change(quay.group, Intent::Rotate, now_ms()).unwrap();
    quay.run_until("calm", |quay| quay.handsets[1].device.is_settled() || has_signed(quay));
    quay.restore(1, quay.handsets[1].disk.clone());
    quay.run_until("calm", |quay| quay.handsets[1].device.is_settled() || has_signed(quay));
    assert!(!has_signed(quay));

    let unverified_rejoin = quay.view(1).unverified_rejoin().unwrap();
    assert_eq!(
        Vec::from_iter(unverified_rejoin.strangers.iter().map(|it| it.device)),
        [quay.id(SPY)]
    );
    assert!(
        quay.events(1).any(|event| *event == GroupEvent::Unconfirmed(unverified_rejoin.clone()))
    );
    let device = &mut quay.handsets[1].device;
    assert!(device.confirm(quay.group, unverified_rejoin.number + 1, now_ms()).is_err());
    device.confirm(quay.group, unverified_rejoin.number, now_ms()).unwrap();
    quay.run_until("the control", has_signed);
}

#[test]
fn a_device_whose_records_have_expired_sends_nothing_into_a_forged_group() {
    let mut quay = with_spy();
    let Entry { tree, group_info, .. } = forge(&quay, quay.view(1).epoch().unwrap());
    expire(&mut quay, move |mut notice| {
        match &mut notice {
            Kind::Entry(it) => (it.tree, it.group_info) = (tree.clone(), group_info.clone()),
            Kind::Turn(turn) => turn.group_info = group_info.clone(),
            _ => {}
        }
        vec![notice]
    });
    assert_held(&mut quay);
}

#[test]
fn the_same_gap_with_the_real_group_needs_no_user() {
    let mut quay = with_spy();
    expire(&mut quay, |notice| vec![notice]);
    quay.run_until("the queued message", |quay| quay.heard(2).contains(&"queued".into()));
    assert_eq!(quay.gaps(1), [GapCause::Expired]);
}

#[test]
fn a_forged_welcome_does_not_take_the_place_of_a_seat_that_is_said_to_have_ended() {
    let mut quay = with_spy();
    let record = quay.view(1).cursor() + 2;
    let forged = Entry { record, time_ms: now_ms(), ..forge(&quay, 2) };
    let (group, epoch) = (forged.group, forged.epoch);
    let mut is_seated = false;
    expire(&mut quay, move |notice| match notice {
        // The victim's own keys would open the real records, and take it past the forged seat.
        Kind::Head(it) if !is_seated => vec![Kind::Head(Head { next: record, ..it })],
        Kind::Record(_) if !is_seated => Vec::new(),
        Kind::Entry(_) => vec![Kind::Seat(Seat { group, record, epoch, ..Seat::default() })],
        Kind::Refusal(it) if it.subject() == Subject::Enter => {
            is_seated = true;
            vec![Kind::Entry(forged.clone())]
        }
        Kind::Turn(mut turn) => {
            turn.epoch = epoch;
            vec![Kind::Turn(turn)]
        }
        notice => vec![notice],
    });
    quay.say(0, "in the Welcome's place", 2..3);
    assert_held(&mut quay);
}

/// Handset 1 is removed and added again, and is shown `entry` for its new seat.
fn add_again(quay: &mut Quay, entry: Entry) {
    quay.handsets[1].tamper = Box::new(move |notice| match notice {
        Kind::Entry(Entry { record, time_ms, .. }) => {
            vec![Kind::Entry(Entry { record, time_ms, ..entry.clone() })]
        }
        notice => vec![notice],
    });
    quay.handsets[1].said.clear();
    for intent in [Intent::Remove(vec![quay.id(1)]), Intent::Add(vec![quay.id(1)])] {
        assert!(matches!(quay.grant(0, intent), Outcome::Done { .. }));
    }
}

#[test]
fn a_device_that_was_removed_sends_nothing_into_a_forged_return() {
    let mut quay = with_spy();
    let forged = forge(&quay, 3);
    add_again(&mut quay, forged);
    assert_held(&mut quay);
}

#[test]
fn a_welcome_from_before_what_a_device_has_seen_is_refused() {
    let mut quay = with_spy();
    let (old, record) = (forge(&quay, 1), quay.view(1).cursor() + 5);
    quay.grant(0, Intent::Remove(vec![quay.id(1)]));
    quay.run_until("its removal", |quay| quay.view(1).status() == Status::Removed);
    quay.handsets[1].tamper = Box::new(move |notice| {
        let seat = Seat { group: old.group, record, epoch: old.epoch, ..Seat::default() };
        vec![notice, Kind::Seat(seat), Kind::Entry(Entry { record, ..old.clone() })]
    });
    quay.handsets[1].device.lookup("p0", false, now_ms());
    quay.run_until("an alarm", |quay| !quay.lies(1).is_empty());
    assert!(matches!(quay.lies(1)[0], RelayMisbehaviour::BadEntry(_)));
    assert!(quay.view(1).keys().is_none());
}

#[test]
fn a_device_is_not_led_back_to_a_real_tree_that_holds_a_member_since_removed() {
    let mut quay = Quay::open(3);
    let keys = quay.keys(0);
    let old = Entry {
        group: quay.group,
        epoch: keys.epoch().0,
        tree: keys.public().export_tree().into(),
        group_info: keys.group_info().to_bytes().into(),
        asked: CURRENT_EPOCH,
        ..Entry::default()
    };
    for at in [2, 1] {
        quay.grant(0, Intent::Remove(vec![quay.id(at)]));
    }
    quay.run_until("its removal", |quay| quay.view(1).status() == Status::Removed);
    // It is offered a seat in that epoch, and told that the Welcome has expired and it must rejoin.
    let (group, record, epoch) = (old.group, quay.view(1).cursor(), old.epoch);
    quay.handsets[1].tamper = Box::new(move |notice| match notice {
        Kind::Found(_) => {
            let (subject, reason) = (Subject::Enter.into(), Reason::Expired.into());
            let expired = Refusal { subject, reason, group, number: epoch, ..Refusal::default() };
            let seat = Seat { group, record, epoch, ..Seat::default() };
            vec![notice, Kind::Seat(seat), Kind::Refusal(expired), Kind::Entry(old.clone())]
        }
        notice => vec![notice],
    });
    quay.handsets[1].device.lookup("p0", false, now_ms());
    quay.run_until("an alarm", |quay| !quay.lies(1).is_empty());
    assert!(matches!(quay.lies(1)[0], RelayMisbehaviour::BadEntry(_)));
    assert_eq!(quay.view(1).epoch(), None);
}
