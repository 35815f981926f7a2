//! Who commits next.

use std::time::Duration;

use hawser_protocol::wire::{Need, Reason, Turn, notice::Kind};

use crate::dock::Dock;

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
fn crowd(dock: &mut Dock) -> (usize, Turn) {
    let last = dock.phones.len() - 1;
    (0..=last).for_each(|phone| dock.ask(phone, Need::Proposal));
    let first = dock.only_turn();
    dock.take(first);
    for phone in 1..last {
        assert!(matches!(dock.node.notices(dock.id(phone))[..], [Kind::Collect(_)]));
        let propose = dock.phones[phone].propose_update();
        dock.node.request(dock.id(phone), propose);
    }
    dock.node.wait(Duration::from_millis(300));
    dock.only_turn()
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

/// Takes every repair turn for a while, and returns how many there were.
fn repairs(dock: &mut Dock) -> usize {
    let mut count = 0;
    for _ in 0..100 {
        dock.node.wait(Duration::from_millis(100));
        for turn in dock.turns() {
            assert!(turn.1.repair);
            dock.take(turn);
            count += 1;
        }
    }
    count
}

#[test]
fn repair_mends_a_fresh_tree_and_then_stops() {
    let mut dock = Dock::open(128);
    let cost = |dock: &Dock| dock.phones[0].mls().public().mean_path_cost();
    assert!(cost(&dock) > 40.0);
    dock.node.online = (0..128).step_by(4).map(|phone| dock.id(phone)).collect();
    assert!((1..=12).contains(&repairs(&mut dock)));
    assert!(cost(&dock) <= 21.0);
    assert_eq!(repairs(&mut dock), 0);
}

#[test]
fn repair_leaves_an_idle_group_alone() {
    let mut dock = Dock::open(128);
    dock.node.wait(Duration::from_secs(70));
    dock.node.online = (0..128).map(|phone| dock.id(phone)).collect();
    assert_eq!(repairs(&mut dock), 0);
}
