//! Who commits next.

use std::ops::Range;
use std::time::Duration;

use hawser_protocol::wire::{Ask, Commit, Need, Reason, Turn, notice::Kind};
use hawser_sequencer::Origin;

use crate::dock::Dock;
use crate::phone::GROUP;

#[test]
fn a_few_askers_take_turns_in_order() {
    let mut dock = Dock::open(4);
    [2, 0, 3].into_iter().for_each(|phone| dock.ask(phone, Need::Proposal));
    for expected in [2, 0, 3] {
        let turn = dock.only_turn();
        assert_eq!(turn.0, expected);
        dock.take(turn);
    }
    assert_eq!(dock.turns(), []);
}

#[test]
fn a_removal_does_not_ride_on_the_turn_of_a_slow_phone_that_has_waited() {
    for (slow, holder) in [(false, 2), (true, 0)] {
        let mut dock = Dock::open(8);
        [4, 5, 6, 7, 1].into_iter().for_each(|phone| dock.ask(phone, Need::Turn));
        dock.send(2, Ask { group: GROUP, need: Need::Turn.into(), slow, ..Ask::default() });
        for _ in 0..4 {
            let (_, turn) = dock.only_turn();
            lapse(&mut dock, &turn);
        }
        let (_, turn) = dock.only_turn();
        dock.ask_to_remove(0, 3);
        lapse(&mut dock, &turn);
        assert_eq!(dock.only_turn().0, holder);
    }
}

#[test]
fn a_commit_out_of_turn_joins_the_queue() {
    let mut dock = Dock::open(3);
    dock.ask(1, Need::Turn);
    let commit = dock.build(2, vec![]);
    assert_eq!(dock.refusal(2, commit), Some(Reason::Queued));
    let turn = dock.only_turn();
    dock.take(turn);
    assert_eq!(dock.only_turn().0, 2);
}

#[test]
fn a_holder_that_stalls_costs_one_lease_and_may_still_win() {
    let mut dock = Dock::open(3);
    dock.ask(1, Need::Turn);
    dock.ask(2, Need::Turn);
    let slow = dock.only_turn();
    dock.ask(1, Need::Turn);
    dock.node.wait(Duration::from_millis(u64::from(slow.1.lease_ms) + 1));
    assert_eq!(dock.only_turn().0, 2, "asking again does not keep the turn");
    dock.take(slow);
}

/// Its owner's other phone is invited while its commit is on the way, and is itself away.
#[test]
fn a_slow_phone_that_loses_its_turns_is_answered_in_five_seconds() {
    let mut dock = Dock::open(3);
    let sibling = dock.add_siblings(1..2, 1).start;
    dock.ask(1, Need::Turn);
    dock.ask(sibling, Need::Turn);
    let slow = dock.only_turn();
    lapse(&mut dock, &slow.1);
    assert_eq!(dock.only_turn().0, sibling);
    dock.take(slow);
    assert_eq!(dock.only_turn().0, sibling);
}

#[test]
fn a_persons_refused_commit_ends_the_turns_of_both_their_phones() {
    let mut dock = Dock::open(3);
    let sibling = dock.add_siblings(1..2, 1).start;
    [1, sibling].into_iter().for_each(|phone| dock.ask(phone, Need::Turn));
    let slow = dock.only_turn();
    lapse(&mut dock, &slow.1);
    assert_eq!(dock.only_turn().0, sibling);
    dock.ask(2, Need::Turn);
    let junk = Commit { commit: vec![0; 8].into(), ..dock.build(1, vec![]) };
    assert!(dock.refusal(1, junk.clone()).is_some_and(|reason| reason != Reason::Queued));
    assert_eq!(dock.refusal(sibling, junk), Some(Reason::Queued));
}

#[test]
fn a_turn_that_could_carry_only_removals_does_not_cost_its_holder_its_place() {
    let mut dock = Dock::open(6);
    [1, 2, 0, 3].into_iter().for_each(|phone| dock.ask(phone, Need::Turn));
    let first = dock.only_turn();
    dock.node.wait(Duration::from_millis(10));
    let ask = Ask { need: Need::Turn.into(), ..dock.removal(0, 5) };
    dock.node.request(dock.id(0), ask);
    dock.take(first);
    // The turn that could carry more than the removal is wasted.
    let wasted = dock.only_turn();
    assert_eq!(wasted.0, 2);
    lapse(&mut dock, &wasted.1);
    let operation = dock.only_turn();
    assert!(operation.0 == 0 && operation.1.removals_only);
    [4, 1].into_iter().for_each(|phone| dock.ask(phone, Need::Turn));
    dock.take(operation);
    let next = dock.only_turn();
    dock.ask(0, Need::Turn);
    dock.take(next);
    assert_eq!(dock.only_turn().0, 0, "it was sent to the back");
}

#[test]
fn a_turn_is_sent_once_more_to_a_holder_that_has_dialled_again() {
    let mut dock = Dock::open(3);
    dock.ask(1, Need::Turn);
    dock.ask(2, Need::Turn);
    let lost = dock.only_turn();
    let mut ask_from = |session| {
        let origin = Origin { node: 1, session, device: dock.id(1), near: true };
        let ask = Ask { group: GROUP, need: Need::Turn.into(), ..Ask::default() };
        dock.node.host.sequencer.handle_request(dock.node.host.now, origin, ask.into());
        dock.node.tick();
        dock.turns()
    };
    assert_eq!(ask_from(1), std::slice::from_ref(&lost), "the turn was not repeated");
    assert_eq!(ask_from(2), []);
    dock.node.wait(Duration::from_millis(u64::from(lost.1.lease_ms) + 1));
    assert_eq!(dock.only_turn().0, 2, "dialling again does not keep the turn");
}

#[test]
fn a_holder_that_loses_its_epoch_to_a_late_commit_has_the_first_turn_of_the_next() {
    let mut dock = Dock::open(4);
    (1..4).for_each(|phone| dock.ask(phone, Need::Turn));
    let slow = dock.only_turn();
    lapse(&mut dock, &slow.1);
    assert_eq!(dock.only_turn().0, 2);
    dock.take(slow);
    assert_eq!(dock.only_turn().0, 2);
}

#[test]
fn a_turn_can_be_given_back() {
    let mut dock = Dock::open(3);
    dock.ask(1, Need::Turn);
    dock.ask(2, Need::Turn);
    dock.only_turn();
    dock.ask(1, Need::Nothing);
    assert_eq!(dock.only_turn().0, 2);
}

/// Has phones 1 and up ask at once, and all but the last answer the collection.
pub(crate) fn crowd(dock: &mut Dock) -> (usize, Turn) {
    let last = dock.phones.len() - 1;
    (0..=last).for_each(|phone| dock.ask(phone, Need::Proposal));
    let first = dock.only_turn();
    dock.take(first);
    answer_collection(dock, 1..last);
    dock.node.wait(Duration::from_millis(300));
    dock.only_turn()
}

fn answer_collection(dock: &mut Dock, phones: Range<usize>) {
    for phone in phones {
        assert!(matches!(dock.node.notices(dock.id(phone))[..], [Kind::Collect(_)]));
        let propose = dock.phones[phone].propose_update();
        dock.node.request(dock.id(phone), propose);
    }
}

#[test]
fn a_crowd_is_folded_into_one_commit_without_waiting_for_the_silent() {
    let mut dock = Dock::open(30);
    let keys = |dock: &Dock| -> Vec<Vec<u8>> {
        dock.phones.iter().map(|phone| phone.mls().own_member().encryption_key().to_vec()).collect()
    };
    let before = keys(&dock);
    let turn = crowd(&mut dock);
    assert_eq!(turn.1.proposals.len(), 27);
    dock.take(turn);
    let rotated = before.iter().zip(keys(&dock)).filter(|(old, new)| *old != new).count();
    assert_eq!((rotated, dock.members().len()), (29, 30));
    assert_eq!(dock.turns(), []);
}

#[test]
fn a_device_whose_proposal_is_left_out_gets_a_turn_of_its_own() {
    let mut dock = Dock::open(30);
    let (holder, mut turn) = crowd(&mut dock);
    turn.proposals.pop();
    dock.take((holder, turn));
    assert_eq!(dock.only_turn().0, 28);
}

#[test]
fn a_crowd_that_its_holder_leaves_out_is_folded_by_another() {
    let mut dock = Dock::open(30);
    let (holder, mut turn) = crowd(&mut dock);
    turn.proposals.clear();
    dock.take((holder, turn));
    dock.ask(holder, Need::Turn);
    answer_collection(&mut dock, 2..29);
    let turn = dock.only_turn();
    assert!(turn.0 != holder && turn.1.proposals.len() == 26);
}

#[test]
fn a_large_groups_crowd_is_left_to_gather() {
    let mut dock = Dock::open(101);
    (0..20).for_each(|phone| dock.ask(phone, Need::Proposal));
    let first = dock.only_turn();
    dock.take(first);
    let second = dock.only_turn();
    dock.node.wait(Duration::from_millis(150));
    dock.take(second);
    answer_collection(&mut dock, 2..20);
    assert_eq!(dock.only_turn().1.proposals.len(), 17);
}

/// Has 131 of 160 ask at once, and returns the turn that folds the first of them.
fn great_crowd(dock: &mut Dock) -> (usize, Turn) {
    // They ask in no order of the tree's.
    (0..131).for_each(|n| dock.ask(n * 17 % 131, Need::Proposal));
    let first = dock.only_turn();
    dock.node.wait(Duration::from_millis(150));
    dock.take(first);
    answer_collection(dock, 1..64);
    dock.only_turn()
}

#[test]
fn a_great_crowd_is_folded_a_subtree_at_a_time_by_one_of_its_own() {
    let mut dock = Dock::open(160);
    let turn = great_crowd(&mut dock);
    assert!(turn.0 < 64 && turn.1.proposals.len() == 62);
    dock.take(turn);
    answer_collection(&mut dock, 64..131);
    assert_eq!(dock.only_turn().1.proposals.len(), 66);
}

#[test]
fn a_removal_that_has_waited_for_one_fold_does_not_wait_for_another() {
    let mut dock = Dock::open(160);
    let fold = great_crowd(&mut dock);
    dock.ask_to_remove(150, 151);
    dock.node.wait(Duration::from_millis(300));
    dock.take(fold);
    let (_, turn) = dock.only_turn();
    assert_eq!((turn.remove, turn.proposals.len()), (vec![dock.id(151)], 0));
}

/// Lets a turn's lease run out.
fn lapse(dock: &mut Dock, turn: &Turn) {
    dock.node.wait(Duration::from_millis(u64::from(turn.lease_ms) + 1));
}

#[test]
fn a_hog_costs_the_group_one_lease_however_often_it_asks() {
    let wastes: [fn(&mut Dock, &Turn); 3] = [
        lapse,
        |dock, _| dock.ask(0, Need::Nothing),
        |dock, _| {
            let commit = Commit { commit: vec![0; 8].into(), ..dock.build(0, vec![]) };
            assert!(dock.refusal(0, commit).is_some());
        },
    ];
    for waste in wastes {
        let mut dock = Dock::open(6);
        dock.ask(0, Need::Turn);
        let (_, turn) = dock.only_turn();
        waste(&mut dock, &turn);
        for phone in 1..4 {
            dock.ask(0, Need::Turn);
            assert_eq!(dock.only_turn().0, 0, "it may have what nobody else wants");
            dock.ask(0, Need::Turn);
            dock.ask(phone, Need::Turn);
            let turn = dock.only_turn();
            assert_eq!(turn.0, phone, "but nobody waits for it");
            dock.take(turn);
        }
        dock.ask_to_remove(4, 5);
        let turn = dock.turns().into_iter().find(|(_, turn)| !turn.remove.is_empty());
        assert_eq!(turn.unwrap().0, 4);
    }
}

#[test]
fn a_slow_phone_gets_through_a_group_that_is_never_quiet() {
    const SLOWNESS_MS: u32 = 1000;
    let mut dock = Dock::open(3);
    let mut lapses = 0;
    for _ in 0..100 {
        (0..3).for_each(|phone| dock.ask(phone, Need::Turn));
        match dock.only_turn() {
            (0, turn) if turn.lease_ms > SLOWNESS_MS => {
                dock.node.wait(Duration::from_millis(SLOWNESS_MS.into()));
                dock.take((0, turn));
                return assert_eq!(lapses, 2);
            }
            (0, turn) => {
                lapse(&mut dock, &turn);
                lapses += 1;
            }
            turn => {
                dock.node.wait(Duration::from_millis(200));
                dock.take(turn);
            }
        }
    }
    panic!("it starved");
}
