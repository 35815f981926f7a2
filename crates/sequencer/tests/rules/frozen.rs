//! What a device can and cannot do with reports of frozen groups, once a backup has been restored.

use std::time::Duration;

use hawser_protocol::restart::Fact;
use hawser_protocol::wire::frozen::State;
use hawser_protocol::wire::last_known::Roll;
use hawser_protocol::wire::{Frozen, LastKnown, Reason, Who, notice::Kind};
use hawser_protocol::{DeviceId, GroupId};
use hawser_sequencer::sim::steps;

use crate::dock::Dock;
use crate::phone::GROUP;

const MIB: usize = 1 << 20;
/// Nearly the most that a report may have.
const MANY: u64 = 397_000;

fn group(number: u64) -> GroupId {
    GroupId { high: 0, low: 1000 + number }
}

/// A restored cluster whose backup has the group of phones 0 and 1, and an outsider with phones 2 and 3.
fn restored() -> Dock {
    let mut dock = Dock::new(2, Who::Admins);
    let outsider = dock.enrol();
    dock.sponsor(outsider);
    dock.lose_and_restore();
    dock
}

/// A roll with a phone as the only admin, these other witnesses, and so many more facts.
fn roll(dock: &Dock, phone: usize, facts: u64, others: &[DeviceId]) -> Option<Box<Roll>> {
    let own = [Fact::Seat(dock.id(phone)), Fact::NoAdmins].map(Fact::code);
    Some(Box::new(Roll {
        facts: own.into_iter().chain(100..100 + facts).collect(),
        admins: dock.id(phone).to_bytes().to_vec().into(),
        removers: others.iter().flat_map(|it| it.to_bytes()).collect(),
    }))
}

fn report(group: GroupId, epoch: u64, roll: Option<Box<Roll>>) -> LastKnown {
    LastKnown { group, epoch, roll, ..LastKnown::default() }
}

fn ask(group: GroupId, epoch: u64) -> LastKnown {
    LastKnown { group, epoch, successor: Some(GroupId { high: 1, ..group }), ..<_>::default() }
}

/// Repeats a request for as long as it is over the rate, as a device does.
fn insist(dock: &mut Dock, phone: usize, known: &LastKnown) -> Result<State, Reason> {
    loop {
        match dock.send(phone, known.clone()).pop() {
            Some(Kind::Refusal(it)) if it.retry_after_ms > 0 => {
                dock.node.wait(Duration::from_millis(it.retry_after_ms.into()));
            }
            Some(Kind::Refusal(it)) => return Err(it.reason()),
            Some(Kind::Frozen(Frozen { state: Some(state), .. })) => return Ok(state),
            other => panic!("no answer: {other:?}"),
        }
    }
}

/// Makes up small groups and then swells each, until that is refused. Returns how many were taken.
fn swell(dock: &mut Dock, phone: usize, first: u64) -> usize {
    let is_taken = |id: &GroupId| {
        let seat = vec![Fact::Seat(dock.id(phone)).code()];
        let small = report(*id, 1, Some(Box::new(Roll { facts: seat, ..Roll::default() })));
        let large = report(*id, 2, roll(dock, phone, MANY, &[]));
        [small, large].iter().all(|it| insist(dock, phone, it).is_ok())
    };
    (first..first + 14).map(group).take_while(is_taken).count()
}

/// Bug XG1.
#[test]
fn a_flood_of_small_requests_for_a_large_permit_is_answered_within_a_cap_on_memory() {
    for is_pipelined in [false, true] {
        let mut dock = restored();
        dock.node.host.stalled = is_pipelined;
        // The second is small enough to leave its sender room for more, while it waits for the log.
        let facts = if is_pipelined { MANY / 2 } else { MANY };
        dock.node.request(dock.id(2), report(group(0), 1, roll(&dock, 2, facts, &[])));
        let again = LastKnown { roll: roll(&dock, 2, 0, &[]), ..ask(group(0), 1) };
        if !is_pipelined {
            assert!(matches!(insist(&mut dock, 2, &again), Ok(State::Permit(_))));
            dock.node.wait(Duration::from_secs(10));
        }
        (0..100).for_each(|_| dock.node.request(dock.id(2), again.clone()));
        dock.node.resume();
        let bytes: usize = dock.node.notices(dock.id(2)).iter().map(Kind::encoded_len).sum();
        assert!(bytes < 8 * MIB, "{bytes} bytes of answers");
        assert!(matches!(insist(&mut dock, 2, &again), Ok(State::Permit(_))), "it is only delayed");
    }
}

/// Bug XG4.
#[test]
fn requests_for_a_restart_are_charged_for_the_witnesses_that_they_visit() {
    let mut dock = restored();
    // The one real witness comes last, and never answers.
    let made_up = (0..65_000).map(|low| DeviceId { high: 0, low });
    let witnesses = Vec::from_iter(made_up.chain([dock.id(1)]));
    let first = report(group(0), 1, roll(&dock, 2, 0, &witnesses));
    insist(&mut dock, 2, &first).unwrap();
    let before = steps();
    for _ in 0..10 {
        dock.node.wait(Duration::from_millis(100));
        (0..50).for_each(|_| _ = dock.send(2, ask(group(0), 1)));
    }
    assert!(steps() - before < 1_000_000, "{} steps in a second", steps() - before);
    assert_eq!(dock.refusal(2, ask(group(0), 1)), Some(Reason::Overloaded));
    assert_eq!(dock.refusal(0, ask(GROUP, 1)), None, "another person is not held up");
}

/// Bugs XG2 and XG3.
#[test]
fn all_that_a_persons_reports_add_comes_out_of_her_own_share() {
    let mut dock = restored();
    assert_eq!(swell(&mut dock, 2, 0), 8);
    dock.node.fail_over();
    assert_eq!(swell(&mut dock, 3, 100), 0, "a new leader and her other phone give no more");
    assert_eq!(swell(&mut dock, 1, 200), 8);
    assert_eq!(swell(&mut dock, 0, 300), 8, "others have used up no common room");

    // She can still answer as a witness, which takes no room.
    let answer = report(GROUP, 1, roll(&dock, 0, 0, &[]));
    assert!(matches!(insist(&mut dock, 0, &answer), Ok(State::Awaiting(_))));
}

#[test]
fn the_share_holds_before_the_upgrade_is_finished_and_snapshots_keep_their_format() {
    let mut dock = restored();
    let steps = dock.lose();
    dock.node.host.begin_before_upgrade();
    dock.node.host.version = 15;
    steps.iter().for_each(|step| assert_eq!(dock.node.restore_step(step), Ok(true)));
    assert_eq!(swell(&mut dock, 2, 0), 8);
    assert_eq!(dock.node.host.sequencer.snapshot(0).encode()[0], 15);
}

/// Bugs XG7, XG8, XO10 and RR2.
#[test]
fn a_live_group_is_never_frozen_too() {
    let mut dock = restored();
    let [live, raced] = [0, 1].map(group);
    let creates = [live, raced].map(|id| dock.phones[0].found(id, Who::Anyone));
    dock.send(0, creates[0].clone());
    let forged =
        |dock: &Dock, id| LastKnown { roll: roll(dock, 2, 0, &[dock.id(0)]), ..ask(id, 1 << 40) };
    assert_eq!(dock.refusal(2, forged(&dock, live)), Some(Reason::Invalid));

    dock.node.host.stalled = true;
    dock.send(0, creates[1].clone());
    dock.send(2, forged(&dock, raced));
    dock.node.resume();
    assert_eq!(dock.node.pushed(dock.id(0)), 0, "a member was asked for its roll");
    let pages = dock.node.host.steps_to_restore().into_iter().filter_map(|it| it.page);
    let saved = pages.flat_map(|it| it.groups).map(|it| (it.group, it.epoch));
    assert_eq!(Vec::from_iter(saved), [(live, 0), (raced, 0), (GROUP, 1)]);
}

#[test]
fn a_frozen_groups_id_is_taken_only_by_a_founder_who_was_alone_in_it() {
    let mut dock = restored();
    let squat = dock.phones[1].found(GROUP, Who::Anyone);
    assert_eq!(dock.refusal(1, squat), Some(Reason::RolledBack));

    let [repeated, squat] = [0, 1].map(|phone| dock.phones[phone].found(group(0), Who::Anyone));
    dock.send(0, repeated.clone());
    dock.lose_and_restore();
    assert_eq!(dock.refusal(1, squat), Some(Reason::RolledBack));
    assert_eq!(dock.refusal(0, repeated), None);
    assert_eq!(dock.node.host.sequencer.head(group(0)), Some(1));
}

/// Bug XG8, in a group that the backup lacks.
#[test]
fn an_outsider_who_reports_a_young_group_first_learns_nothing_from_a_members_roll() {
    for (claimed, asked) in [(1 << 40, 0), (0, u64::MAX)] {
        let mut dock = restored();
        let forged = report(group(0), claimed, roll(&dock, 2, 10, &[dock.id(0)]));
        insist(&mut dock, 2, &forged).unwrap();
        let permit = insist(&mut dock, 2, &ask(group(0), claimed + 1));
        assert!(matches!(permit, Ok(State::Permit(_))));
        let truth = report(group(0), 5, roll(&dock, 0, 3, &[]));
        insist(&mut dock, 0, &truth).unwrap();
        let later = insist(&mut dock, 2, &ask(group(0), asked));
        assert!(later == permit || later == Err(Reason::Forbidden), "{later:?}");
    }
}

/// Bug XG9.
#[test]
fn one_person_can_have_a_device_prompted_only_so_often() {
    let mut dock = restored();
    let name_her = |dock: &mut Dock, phone, id| {
        let known = LastKnown { roll: roll(dock, phone, 0, &[dock.id(1)]), ..ask(id, 1) };
        insist(dock, phone, &known).unwrap();
        dock.node.pushed(dock.id(1))
    };
    let prompts: usize = (0..2000).map(|it| name_her(&mut dock, 2, group(it))).sum();
    assert!((1..300).contains(&prompts), "{prompts} prompts");
    assert_eq!(name_her(&mut dock, 0, group(2000)), 1, "another person's still comes");

    // Whoever has asked hears of every answer that she waits for.
    dock.node.pushed(dock.id(2));
    let answer = |it| report(group(it), 0, Some(Box::default()));
    (0..2000).for_each(|it| _ = insist(&mut dock, 1, &answer(it)).unwrap());
    assert_eq!(dock.node.pushed(dock.id(2)), 2000);
}

/// Bug BR1. Such a device does not set `asks_first`.
#[test]
fn a_device_of_the_last_release_does_not_go_on_without_a_witness_who_has_ended() {
    let mut dock = restored();
    let unknown = DeviceId { high: 7, low: 7 };
    let old = LastKnown { roll: roll(&dock, 2, 0, &[unknown]), ..ask(group(0), 1) };
    assert_eq!(insist(&mut dock, 2, &old), Err(Reason::Forbidden));
    let updated = LastKnown { asks_first: true, is_confirmed: true, ..old };
    assert!(matches!(insist(&mut dock, 2, &updated), Ok(State::Permit(_))));
}

/// Open bug KA21. Phone 1 is an ordinary member, and claims a later epoch that has only herself.
#[test]
#[should_panic(expected = "the admin is refused")]
fn a_members_false_roll_does_not_stop_a_restart() {
    for is_lying in [false, true] {
        let mut dock = restored();
        let lie = report(GROUP, 999, roll(&dock, 1, 0, &[]));
        is_lying.then(|| insist(&mut dock, 1, &lie).unwrap());
        let mut own = roll(&dock, 0, 0, &[]).unwrap();
        own.facts.push(Fact::Admin(dock.phones[0].identity.account()).code());
        let answer = insist(&mut dock, 0, &LastKnown { roll: Some(own), ..ask(GROUP, 1) });
        assert!(is_lying || answer.is_ok(), "the control fails: {answer:?}");
        assert!(answer.is_ok(), "the admin is refused");
    }
}

/// No list has taken it, so no relay has countersigned it.
#[test]
fn a_revocation_that_is_given_back_with_no_sound_countersignature_bars_nobody() {
    use hawser_protocol::wire::{Countersignature, Request, Revocation, request};
    let mut dock = restored();
    let (device, signer) = (dock.id(3), dock.phones[2].identity.clone());
    for countersignature in [None, Some(Countersignature::default())] {
        let (amendment, revoker) = (Some(signer.revoke(device)), signer.encoded().clone());
        let evidence = Revocation { device, amendment, revoker, countersignature };
        let request = Request { kind: Some(request::Kind::GiveBack(evidence.into())) };
        let answer = dock.send(0, request).pop();
        assert!(matches!(&answer, Some(Kind::Refusal(it)) if it.reason() == Reason::BadCredential));
    }
    let hello = dock.hello(3);
    assert!(dock.send(3, hello).iter().any(|it| matches!(it, Kind::Ready(_))));
}
