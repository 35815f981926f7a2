//! Mending a tree, and knowing when to stop.

use std::time::Duration;

use hawser_protocol::wire::record::Body;

use crate::dock::Dock;
use crate::turns::crowd;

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

#[test]
fn repair_stops_when_its_budget_is_spent_and_goes_on_when_that_is_back() {
    const MEMBERS: usize = 64;
    let mut dock = Dock::open(MEMBERS);
    let mut rounds = Vec::new();
    for _ in 0..6 {
        let fold = crowd(&mut dock);
        dock.take(fold);
        dock.node.online = (0..MEMBERS).map(|phone| dock.id(phone)).collect();
        rounds.push(repairs(&mut dock));
        dock.node.online.clear();
    }
    assert!(rounds[0] > 0 && rounds[5] == 0, "{rounds:?}");
    let sizes = dock.node.records.iter().filter_map(|record| match &record.body {
        Some(Body::Commit(commit)) if commit.repair => Some(commit.commit.len()),
        _ => None,
    });
    let (total, largest) = (sizes.clone().sum::<usize>(), sizes.max().unwrap());
    assert!((512 * MEMBERS..=520 * MEMBERS + largest).contains(&total), "{total}");

    dock.node.wait(Duration::from_secs(30 * 60));
    dock.node.online = (0..MEMBERS).map(|phone| dock.id(phone)).collect();
    dock.commit(0, vec![]);
    assert!(repairs(&mut dock) > 0);
}

#[test]
fn a_tree_that_halves_and_doubles_is_mended_each_time() {
    let mut dock = Dock::open(140);
    dock.node.online = (0..128).step_by(4).map(|phone| dock.id(phone)).collect();
    let mend = |dock: &mut Dock, depth: u32| {
        let cost = |dock: &Dock| dock.phones[0].mls().public().mean_path_cost();
        assert_eq!(dock.phones[0].mls().public().depth(), depth);
        assert!(cost(dock) > f64::from(3 * depth));
        assert!(repairs(dock) > 0 && cost(dock) <= f64::from(3 * depth));
        assert_eq!(repairs(dock), 0);
    };
    let going = (128..140).map(|phone| dock.phones[0].remove(dock.id(phone))).collect();
    dock.commit(0, going);
    mend(&mut dock, 7);

    let newcomers: Vec<usize> = (0..40).map(|_| dock.enrol()).collect();
    let adds = newcomers.iter().map(|phone| dock.add(*phone)).collect();
    dock.commit(0, adds);
    newcomers.iter().for_each(|phone| dock.join(*phone));
    dock.node.online = newcomers.iter().step_by(4).map(|phone| dock.id(*phone)).collect();
    mend(&mut dock, 8);
    assert_eq!(dock.members().len(), 168);
}

#[test]
fn repair_waits_until_the_damage_is_over() {
    let mut dock = Dock::open(128);
    dock.node.online = (0..64).map(|phone| dock.id(phone)).collect();
    for batch in 0..3 {
        dock.node.wait(Duration::from_secs(2));
        assert_eq!(dock.turns(), []);
        let going = (0..8).map(|n| dock.phones[0].remove(dock.id(100 + 8 * batch + n)));
        dock.commit(0, going.collect());
    }
    assert!(repairs(&mut dock) > 0);
}

#[test]
fn a_mender_that_vanishes_costs_one_lease() {
    let mut dock = Dock::open(128);
    dock.node.online = (0..128).step_by(4).map(|phone| dock.id(phone)).collect();
    let (vanished, turn) = loop {
        dock.node.wait(Duration::from_millis(10));
        if let Some(turn) = dock.turns().pop() {
            break turn;
        }
    };
    dock.node.wait(Duration::from_millis(u64::from(turn.lease_ms) + 1));
    let (next, turn) = dock.only_turn();
    assert!(next != vanished && turn.repair);
}
