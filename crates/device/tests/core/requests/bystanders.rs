//! A member with nothing to send, which finds a departure that nobody has committed.
//!
//! Every command waits for its device to settle, so an offer to commit that must not outlast its use.

use hawser_device::Intent;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Request, request::Kind};

use super::ordering::with_misled_joiner;
use super::{fill_disks, is_in};
use crate::world::{DAY_MS, World};

fn suspend(world: &mut World, phone: usize, group: GroupId) {
    let (device, host) = (world.id(phone), &mut world.relay.host);
    host.sequencer.suspend(host.now, group, device, host.now.wall_ms + DAY_MS).unwrap();
    world.run(1000);
}

/// Starts the phone afresh, as each command does, and demands that it soon has no more to ask.
fn assert_settles(world: &mut World, phone: usize) {
    world.crash(phone);
    world.run(15_000);
    assert!(world.phones[phone].device.is_settled(), "it is still waiting for the departure");
    let before = world.requests.len();
    world.run(120_000);
    let asks = |(by, it): &(usize, Request)| *by == phone && matches!(it.kind, Some(Kind::Ask(_)));
    assert!(!world.requests[before..].iter().any(asks));
}

#[test]
fn a_misled_member_settles_although_it_is_suspended() {
    let (mut world, group) = with_misled_joiner();
    suspend(&mut world, 4, group);
    assert_settles(&mut world, 4);
}

#[test]
fn a_misled_member_settles_although_the_disks_are_full() {
    let (mut world, _) = with_misled_joiner();
    fill_disks(&mut world);
    assert_settles(&mut world, 4);
}

#[test]
fn a_misled_member_that_may_commit_learns_that_nobody_is_departing() {
    let (mut world, group) = with_misled_joiner();
    assert_settles(&mut world, 4);
    assert!(!world.view(4, group).is_departing(world.id(3)));
}

#[test]
fn a_member_settles_although_its_offer_is_never_answered() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(0);
    world.request_change(1, group, Intent::Leave);
    world.run(30_000);
    world.tamper = Box::new(|_, notice| match notice.kind {
        Some(hawser_protocol::wire::notice::Kind::Turn(_)) => vec![],
        _ => vec![notice],
    });
    world.go_online(0);
    assert_settles(&mut world, 0);
}

#[test]
fn a_suspended_member_commits_a_leave_of_which_it_read_before_a_restart() {
    let (mut world, group) = World::with_group(2);
    suspend(&mut world, 0, group);
    world.intercept = Box::new(|it| matches!(it.kind, Some(Kind::Commit(_))).then(Vec::new));
    world.request_change(1, group, Intent::Leave);
    world.run(5000);
    assert!(world.view(0, group).is_departing(world.id(1)));
    world.go_offline(0);
    world.intercept = Box::new(|_| None);
    world.run(625_000);
    world.crash(0);
    world.go_online(0);
    world.run(1000);
    assert!(!is_in(&world, group, 1), "the leave is still waiting");
}
