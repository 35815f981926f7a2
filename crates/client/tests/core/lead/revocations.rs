//! Sending when the evidence of a hidden revocation is in the backlog.

use hawser_protocol::GroupId;
use hawser_protocol::wire::request;

use crate::accounts::hidden_revocation;
use crate::world::World;

/// The relay lets the nodes say which members are revoked, as it has told them of none.
fn kept_from_the_nodes() -> (World, GroupId, usize) {
    let (mut world, group, stolen) = hidden_revocation();
    let mut hide = std::mem::replace(&mut world.intercept, Box::new(|_| None));
    world.intercept = Box::new(move |request| match &request.kind {
        Some(request::Kind::Lookup(lookup)) if !lookup.devices.is_empty() => None,
        _ => hide(request),
    });
    (world, group, stolen)
}

/// Phone 2 misses the evidence and then so many messages, and returns with one of its own.
fn send_behind(world: &mut World, group: GroupId, stolen: usize, backlog: usize) {
    world.go_offline(2);
    world.crash(2);
    world.run(15_000);
    for _ in 0..backlog {
        world.send(stolen, group, "chatter");
        world.run(100);
    }
    world.send(2, group, "secret");
    world.go_online(2);
    world.run(20_000);
    assert_eq!(world.phones[2].heard(group).len(), backlog);
}

/// Bug K12.
#[test]
fn by_default_a_sender_heeds_evidence_that_only_a_long_backlog_has() {
    let (mut world, group, stolen) = kept_from_the_nodes();
    send_behind(&mut world, group, stolen, 1100);
    assert_eq!(world.phones[stolen].heard(group), [""; 0], "the thief reads");
}
