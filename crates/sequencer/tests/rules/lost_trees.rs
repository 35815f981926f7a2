//! A group whose checkpoint history has lost.

use std::time::Duration;

use hawser_mls::Group;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Create, Policy, Reason, notice::Kind};
use hawser_sequencer::Stream;

use crate::dock::Dock;
use crate::phone::{GROUP, Phone};

/// Returns the checkpoints, which no node can now read.
fn lose_checkpoints(dock: &mut Dock) -> std::collections::BTreeMap<u64, (u64, bytes::Bytes)> {
    let lost = dock.node.host.history.remove(&Stream::Checkpoints(GROUP)).unwrap();
    dock.node.fail_over();
    lost
}

fn tree_of(dock: &Dock, phone: usize) -> Create {
    let group = dock.phones[phone].mls();
    let (group_info, tree) = (group.group_info().to_bytes(), group.public().export_tree());
    Create { group: GROUP, group_info: group_info.into(), tree: tree.into(), ..<_>::default() }
}

/// The phones that are asked for the tree in this time.
fn asked_within(dock: &mut Dock, seconds: u64) -> Vec<usize> {
    dock.node.wait(Duration::from_secs(seconds));
    let is_asked = |phone: &usize| {
        let notices = dock.node.notices(dock.id(*phone));
        notices.iter().any(|notice| matches!(notice, Kind::TreeWanted(_)))
    };
    (0..3).filter(is_asked).collect()
}

fn pass_hours(dock: &mut Dock, hours: usize) {
    (0..hours).for_each(|_| dock.node.skip_days(1.0 / 24.0));
}

fn has_records(dock: &Dock) -> bool {
    !dock.node.host.history[&Stream::Records(GROUP)].is_empty()
}

#[test]
fn a_removal_halts_a_group_whose_tree_is_lost_and_is_committed_once_a_member_supplies_it() {
    let mut dock = Dock::open(3);
    lose_checkpoints(&mut dock);
    dock.node.online = vec![dock.id(0), dock.id(1)];
    dock.ask_to_remove(0, 2);
    assert!(asked_within(&mut dock, 3).is_empty());
    assert_eq!(dock.post(1, 1), Some(Reason::Halted));

    // The first that is asked does not answer.
    assert_eq!(asked_within(&mut dock, 8), [0]);
    assert_eq!(asked_within(&mut dock, 3), [1]);
    assert_eq!(dock.node.host.unreadable_trees, [GROUP]);
    dock.node.request(dock.id(1), tree_of(&dock, 1));
    let turn = dock.only_turn();
    dock.take(turn);
    assert_eq!(dock.members(), [0, 1]);

    // The tree is in history again.
    dock.node.fail_over();
    dock.commit(1, vec![]);
    assert_eq!(dock.post(1, 1), None);
}

#[test]
fn only_the_tree_that_the_log_arrived_at_is_taken_in_place_of_a_lost_one() {
    let mut dock = Dock::open(3);
    let earlier = tree_of(&dock, 1);
    // Another history of the same group, at the same epoch and with the same members.
    let mut fork = Dock::open(3);
    fork.commit(1, vec![]);
    dock.commit(0, vec![]);
    lose_checkpoints(&mut dock);
    dock.node.online = vec![dock.id(1)];
    dock.ask_to_remove(0, 2);
    assert_eq!(asked_within(&mut dock, 11), [1]);

    for wrong in [earlier, tree_of(&fork, 1)] {
        assert_eq!(dock.refusal(1, wrong), Some(Reason::Invalid));
    }
    let stranger = dock.enrol();
    assert_eq!(dock.refusal(stranger, tree_of(&dock, 1)), Some(Reason::GroupExists));
    assert!(!dock.node.host.history.contains_key(&Stream::Checkpoints(GROUP)));
}

#[test]
fn a_lost_checkpoint_delays_expiry_by_hours_and_its_group_works_when_a_member_returns() {
    let mut dock = Dock::open(3);
    lose_checkpoints(&mut dock);
    dock.node.skip_days(31.0);
    for _ in 0..14 {
        // No leader lasts long enough to remember the earlier failures.
        dock.node.fail_over();
        pass_hours(&mut dock, 1);
    }
    assert!(!has_records(&dock));

    dock.node.online = vec![dock.id(0)];
    dock.ask_to_remove(0, 2);
    assert_eq!(asked_within(&mut dock, 31), [0]);
    dock.node.request(dock.id(0), tree_of(&dock, 0));
    let turn = dock.only_turn();
    dock.take(turn);
    assert_eq!(dock.members(), [0, 1]);
}

#[test]
fn a_checkpoint_that_is_out_of_reach_for_a_few_hours_after_a_long_stop_is_not_given_up() {
    let mut dock = Dock::open(3);
    let checkpoints = lose_checkpoints(&mut dock);
    dock.node.skip_days(90.0);
    pass_hours(&mut dock, 8);
    assert!(has_records(&dock));

    dock.node.host.history.insert(Stream::Checkpoints(GROUP), checkpoints);
    pass_hours(&mut dock, 1);
    assert!(!has_records(&dock));
    dock.node.fail_over();
    dock.commit(0, vec![]);
}

#[test]
fn many_lost_checkpoints_delay_expiry_by_hours_on_disks_that_are_nearly_full() {
    let mut dock = Dock::open(1);
    let ids = Vec::from_iter((0..400).map(|low| GroupId { high: 1, low }));
    for &id in &ids {
        let Phone { identity, trust, rng, .. } = &mut dock.phones[0];
        let extensions = Policy::open().to_extensions();
        let group = Group::create(&id.to_bytes(), extensions, &identity.mls(), trust, rng).unwrap();
        let (group_info, tree) = (group.group_info().to_bytes(), group.public().export_tree());
        let create = Create {
            group: id,
            group_info: group_info.into(),
            tree: tree.into(),
            ..<_>::default()
        };
        assert_eq!(dock.refusal(0, create), None);
        dock.node.wait(Duration::from_secs(1));
    }
    for id in ids.iter().step_by(2) {
        dock.node.host.history.remove(&Stream::Checkpoints(*id)).unwrap();
    }
    dock.node.fail_over();
    dock.node.host.sequencer.set_short_of_room(true);
    let last = Stream::Records(ids[399]);
    let pass_an_hour = |dock: &mut Dock| {
        pass_hours(dock, 1);
        dock.node.wait(Duration::from_secs(30));
    };

    dock.node.skip_days(31.0);
    dock.node.wait(Duration::from_secs(30));
    let copies = |id: &GroupId| dock.node.host.history.get(&Stream::Checkpoints(*id));
    let twice = ids.iter().filter_map(copies).filter(|it| it.len() > 1).count();
    assert!(twice <= 64, "{twice} trees were logged again, though that could free nothing");
    assert!(!dock.node.host.history[&last].is_empty());
    (0..14).for_each(|_| pass_an_hour(&mut dock));
    assert!(dock.node.host.history[&last].is_empty(), "history is still held back");
}
