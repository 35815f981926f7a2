//! The checks before a send take few requests in a large group, and can be made while the user types.

use hawser_device::Intent;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Lookup, notice, request};

use crate::attestations::{lookups, with_revived_phone};
use crate::roll::add;
use crate::world::World;

/// Has a phone add so many people, who stay offline. Returns their phones.
pub(crate) fn fill(world: &mut World, adder: usize, group: GroupId, count: usize) -> Vec<usize> {
    let phones = Vec::from_iter((0..count).map(|n| world.enrol(&format!("crew{n}"))));
    world.settle();
    phones.iter().for_each(|phone| world.go_offline(*phone));
    world.grant(adder, group, Intent::Add(phones.iter().map(|it| world.id(*it)).collect()));
    phones
}

pub(crate) fn has_posted(world: &World, phone: usize) -> bool {
    let is_post = |kind: &_| matches!(kind, Some(request::Kind::Post(_)));
    world.requests.iter().any(|(from, request)| *from == phone && is_post(&request.kind))
}

#[test]
fn the_daily_check_sends_its_pages_together_and_no_ids_and_waits_for_every_answer() {
    let (mut world, group) = World::with_group(2);
    fill(&mut world, 0, group, 780);
    world.skip_days(2);
    world.requests.clear();
    let mut answers = 0;
    world.tamper = Box::new(move |_, notice| {
        let is_answer = matches!(notice.kind, Some(notice::Kind::Found(_)));
        answers += usize::from(is_answer);
        Vec::from_iter((!is_answer || answers > 1).then_some(notice))
    });
    world.send(0, group, "good morning");
    world.run(1000);
    assert_eq!(Vec::from_iter(lookups(&world, 0).map(|it| it.devices.len())), [0, 0]);
    assert!(!has_posted(&world, 0), "the first page is unanswered");
    world.run(10_000);
    assert_eq!(Vec::from_iter(lookups(&world, 0).map(|it| it.devices.len())), [0, 0, 0]);
    assert_eq!(world.phones[1].heard(group), ["good morning"]);
}

#[test]
fn a_sender_whose_members_are_not_the_nodes_asks_about_its_own_at_once() {
    let (mut world, group) = World::with_group(2);
    let crew = fill(&mut world, 0, group, 260);
    world.skip_days(2);
    world.tamper = Box::new(|phone, notice| {
        let is_hidden = phone == 1 && matches!(notice.kind, Some(notice::Kind::Record(_)));
        Vec::from_iter((!is_hidden).then_some(notice))
    });
    world.request_change(0, group, Intent::Remove(vec![world.id(crew[0])]));
    world.run(1000);
    world.requests.clear();
    world.send(1, group, "good morning");
    world.run(1000);
    assert_eq!(Vec::from_iter(lookups(&world, 1).map(|it| it.devices.len())), [0, 261]);
    assert!(has_posted(&world, 1));
}

/// Bug A25.
#[test]
fn a_captured_relay_cannot_hide_a_revocation_for_days_in_a_large_group() {
    let (mut world, group, stolen) = with_revived_phone();
    let truth = std::mem::take(&mut world.attesters.true_lists);
    world.grant(0, group, add("ana"));
    fill(&mut world, 0, group, 260);
    world.attesters.true_lists = truth;
    world.skip_days(2);
    world.send(0, group, "for Ana only");
    world.run(30_000);
    assert!(lookups(&world, 0).any(|it| it.range.is_some()));
    assert_eq!(world.phones[stolen].heard(group), [""; 0], "the thief reads");
}

#[test]
fn the_nodes_fill_in_a_range_only_for_a_member() {
    let (mut world, group) = World::with_group(4);
    let stranger = world.enrol("eve");
    world.settle();
    let mut ids = Vec::from_iter((0..4).map(|it| world.id(it)));
    ids.sort();
    let range = hawser_protocol::wire::MemberRange { group, first: ids[1], last: ids[3] };
    let lookup = Lookup { range: Some(range.into()), ..Lookup::default() };
    let expand = |asker| world.relay.host.sequencer.expand(asker, lookup.clone()).devices;
    assert_eq!(expand(ids[2]), [ids[1], ids[3]]);
    assert_eq!(expand(world.id(stranger)), []);
}

#[test]
fn a_copy_changes_its_key_and_checks_the_members_while_the_user_types_and_only_once() {
    let (mut world, group) = World::with_group(3);
    world.skip_days(2);
    world.restore(0, world.phones[0].disk.clone());
    world.run(5000);
    let epoch = world.view(1, group).epoch().unwrap();
    world.requests.clear();
    for _ in 0..2 {
        world.phones[0].device.prepare_to_send(group, world.now_ms).unwrap();
        world.run(5000);
        assert_eq!(world.view(1, group).epoch(), Some(epoch + 1));
        assert_eq!(lookups(&world, 0).count(), 1);
    }
    // The draft is abandoned, and nothing more is asked for it.
    world.skip_days(2);
    world.run(5000);
    assert_eq!(lookups(&world, 0).count(), 1);
    world.phones[0].device.prepare_to_send(group, world.now_ms).unwrap();
    world.run(5000);
    let id = world.send(0, group, "hello");
    assert_eq!(Vec::from_iter(world.view(0, group).waits()), [(id, None)]);
}
