//! A crowd that enrols one by one holds up no messages, and misses none.

use hawser_device::Event;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Invitation, request::Kind};

use super::seating_first::{enrol_briefly, reserve};
use crate::world::World;

/// A group that has just had a newcomer and a message, and the invitations of so many more.
fn taking_in(count: usize) -> (World, GroupId, Vec<Invitation>) {
    let (mut world, group) = World::with_group(3);
    let mut invitations = reserve(&mut world, group, count + 1);
    enrol_briefly(&mut world, invitations.pop().unwrap());
    world.send(0, group, "first");
    world.run(3000);
    world.requests.clear();
    (world, group, invitations)
}

fn is_stocked(world: &World, phone: usize) -> bool {
    world.phones[phone].history.contains(&Event::Stocked)
}

#[test]
fn no_message_waits_for_a_crowd_and_each_newcomer_reads_all_that_follow_her_enrolment() {
    let (mut world, group, mut invitations) = taking_in(12);
    let mut owed = Vec::new();
    for step in 0..70 {
        if let Some(invitation) = invitations.pop_if(|_| step % 3 == 0) {
            let phone = world.unbox(invitation);
            world.go_online(phone);
            owed.push((phone, Vec::new()));
        }
        let text = format!("line {step}");
        owed.iter_mut()
            .filter(|it| is_stocked(&world, it.0))
            .for_each(|it| it.1.push(text.clone()));
        world.send(step % 3, group, &text);
        world.run(100);
    }
    world.settle();
    let is_offer = |it: &&(usize, hawser_protocol::wire::Request)| {
        matches!(it.1.kind, Some(Kind::OfferSeats(_)))
    };
    assert!(world.requests.iter().filter(is_offer).all(|(phone, _)| *phone >= 3));
    for (phone, owed) in owed {
        let heard = world.phones[phone].heard(group);
        assert!(!owed.is_empty() && owed.iter().all(|it| heard.contains(it)), "{owed:?} {heard:?}");
    }
}

#[test]
fn one_whom_nobody_has_seated_by_the_end_of_her_grace_still_holds_up_a_message() {
    for fails_over in [false, true] {
        let (mut world, group, mut invitations) = taking_in(1);
        (0..3).for_each(|phone| world.go_offline(phone));
        let newcomer = world.unbox(invitations.remove(0));
        world.go_online(newcomer);
        world.run(1200);
        assert!(!is_stocked(&world, newcomer));
        if fails_over {
            world.relay.fail_over();
        }
        while !is_stocked(&world, newcomer) {
            world.run(5);
        }
        super::seating_first::hide_hints(&mut world);
        world.send(1, group, "welcome");
        world.go_online(1);
        world.settle();
        assert_eq!(world.phones[newcomer].heard(group), ["welcome"]);
    }
}

#[test]
fn nor_does_a_sender_that_has_yet_to_read_her_seating_pass_her_by() {
    let (mut world, group, mut invitations) = taking_in(1);
    world.tamper = Box::new(|phone, notice| if phone == 2 { Vec::new() } else { vec![notice] });
    let newcomer = enrol_briefly(&mut world, invitations.remove(0));
    assert!(world.view(2, group).epoch() < world.view(0, group).epoch());
    world.send(2, group, "welcome");
    world.run(300);
    world.tamper = Box::new(|_, notice| vec![notice]);
    world.go_offline(2);
    [2, newcomer].into_iter().for_each(|phone| world.go_online(phone));
    world.settle();
    assert_eq!(world.phones[newcomer].heard(group), ["welcome"]);
}

#[test]
fn a_revocation_waits_for_no_newcomers_grace() {
    let (mut world, _, mut invitations) = taking_in(1);
    let newcomer = world.unbox(invitations.remove(0));
    world.go_online(newcomer);
    world.run(700);
    assert!(!is_stocked(&world, newcomer));
    let device = world.id(2);
    world.phones[2].device.revoke(device, world.now_ms);
    world.run(500);
    assert!(is_stocked(&world, newcomer));
}
