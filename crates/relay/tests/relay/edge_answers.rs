//! Large answers on an edge's link.

use std::time::Duration;

use hawser_protocol::wire::{DeviceList, Entry, Found, Notice, notice::Kind};
use hawser_relay::link::{Caller, Update};

use crate::edges::{Pair, Session};
use crate::rig::GROUP;

fn notices(updates: Vec<Update>) -> Vec<(Caller, Kind)> {
    let notice = |it| match it {
        Update::Notify(to, notice) => (to, notice.kind.unwrap()),
        other => panic!("{other:?} is no notice"),
    };
    updates.into_iter().map(notice).collect()
}

/// Bug XE3.
#[test]
fn one_person_gets_only_a_share_of_the_link_and_no_answers_get_an_edge_cut_off() {
    let mut pair = Pair::new();
    let people = Vec::from_iter((0..9).map(|id| pair.greet(&format!("person{id}"), id)));
    let list = DeviceList { entries: vec![vec![0; 1 << 20].into()], ..<_>::default() };
    let found = Notice::from(Found { lists: vec![list.clone()], ..<_>::default() });
    let answer = |pair: &mut Pair, to: &Session, notice: &Notice| {
        pair.feeder.handle_update(pair.now, &Update::Notify(to.far, notice.clone().into()));
    };
    (0..100).for_each(|_| answer(&mut pair, &people[0], &found));
    answer(&mut pair, &people[1], &found);
    let told = notices(pair.exchange());
    let count = |to: Session, is_found| {
        told.iter()
            .filter(|it| it.0 == to.near && matches!(it.1, Kind::Found(_)) == is_found)
            .count()
    };
    assert_eq!(
        [count(people[0], true), count(people[0], false), count(people[1], true)],
        [10, 90, 1]
    );

    (0..100).for_each(|turn| answer(&mut pair, &people[1 + turn % 8], &list.clone().into()));
    assert_eq!(pair.feeder.poll_cut_off(), None);
}

/// Bug XE4.
#[test]
fn a_tree_crosses_to_an_edge_once_and_its_readers_share_it() {
    let mut pair = Pair::new();
    let people = Vec::from_iter((0..3).map(|id| pair.greet(&format!("person{id}"), id)));
    // The bytes that crossed, and the tree as the edge has it.
    let enter = |pair: &mut Pair, to: Session, fill: u8| {
        let (tree, welcome) = (vec![fill; 1 << 20].into(), vec![fill; 100].into());
        let entry = Entry { group: GROUP, tree, welcome, ..Entry::default() };
        pair.feeder
            .handle_update(pair.now, &Update::Notify(to.far, Box::new(entry.clone().into())));
        let bytes = pair.feeder.figures(pair.edge).unwrap().unsent_bytes;
        let Some((_, Kind::Entry(got))) = notices(pair.exchange()).pop() else { panic!("none") };
        assert!(got == entry);
        (bytes >> 20, got.tree)
    };
    let first = Vec::from_iter(people.iter().map(|to| enter(&mut pair, *to, 0)));
    assert!(first.iter().map(|it| it.0).eq([1, 0, 0]));
    assert!(first.iter().all(|it| it.1.as_ptr() == first[0].1.as_ptr()));

    for fill in 1..=64 {
        pair.now += Duration::from_millis(200);
        enter(&mut pair, people[0], fill);
    }
    assert!(enter(&mut pair, people[1], 1).0 == 0);
    let tree = first.into_iter().map(|it| it.1).next_back().unwrap();
    assert!(tree.is_unique(), "the edge has forgotten the oldest");
    assert_eq!(enter(&mut pair, people[1], 0).0, 1);
}
