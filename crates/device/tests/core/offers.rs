//! A device has not caught up while the relay holds back seats that it would take.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use hawser_device::{Intent, Limit, Quota, Status};
use hawser_protocol::limits::OFFERS_PER_STRANGER;
use hawser_protocol::wire::{Policy, Request, notice, request};
use hawser_protocol::{Clerk, Terms};

use crate::world::{DAY_MS, World, account};

const GROUPS: usize = 2 * OFFERS_PER_STRANGER + 8;

/// Phone 0 adds this one to many groups while it is offline. Returns how many of them it has joined
/// when it first calls itself settled.
fn joined_when_settled(world: &mut World, phone: usize) -> usize {
    world.settle();
    world.go_offline(phone);
    for _ in 0..GROUPS {
        let group = world.phones[0].device.create_group("gang", Policy::open(), world.now_ms);
        world.request_change(0, group.unwrap(), Intent::Add(vec![world.id(phone)]));
    }
    world.settle();
    world.go_online(phone);
    let deadline_ms = world.now_ms + 60_000;
    while !world.phones[phone].device.is_settled() {
        assert!(world.now_ms < deadline_ms, "it never settles");
        world.run(1);
    }
    world.phones[phone].device.groups().filter(|it| it.status() == Status::Member).count()
}

/// Phone 0 is the clerk.
pub(crate) fn invite_foreman(world: &mut World) -> usize {
    world.enrol("clerk");
    let clerk = Clerk::new(&world.authority, "fore", world.now_ms + DAY_MS, &mut world.rng);
    let terms = Terms::new(account("foreman"), "foreman", world.now_ms);
    let inviter = Some(account("clerk"));
    let invitation = clerk.invite(world.federation.clone(), terms, inviter, &mut world.rng);
    let foreman = world.unbox(invitation.unwrap());
    world.go_online(foreman);
    foreman
}

/// Bug F19.
#[test]
fn a_device_is_settled_only_once_it_has_taken_the_seats_that_were_held_back() {
    let mut world = World::new(1);
    let [_, foreman] = ["clerk", "foreman"].map(|person| world.enrol(person));
    assert_eq!(joined_when_settled(&mut world, foreman), GROUPS);
}

/// Bug F19.
#[test]
fn a_relay_gives_a_devices_inviter_a_contacts_share_of_the_offers() {
    let mut world = World::new(1);
    world.config.unaccepted = Some(Quota::default());
    let foreman = invite_foreman(&mut world);
    assert_eq!(joined_when_settled(&mut world, foreman), GROUPS);
    assert!(!world.requests.iter().any(|it| matches!(it.1.kind, Some(request::Kind::Offers(_)))));
}

/// Bug K17.
#[test]
fn an_inviters_groups_are_no_requests_however_many_a_contact_may_have() {
    let mut world = World::new(1);
    let from_contacts = Limit { each: 3, total: GROUPS };
    world.config.unaccepted = Some(Quota { from_contacts, ..Quota::default() });
    let foreman = invite_foreman(&mut world);
    assert_eq!(joined_when_settled(&mut world, foreman), GROUPS);
    assert!(world.phones[foreman].device.groups().all(|it| it.request().is_none()));
}

/// Bug XL5. A relay finds the offers of a device with many memberships some time after Ready.
#[test]
fn a_device_is_settled_only_once_the_offers_have_ended() {
    // A relay of version 6 does not say where a Hello's end.
    for offers_id in [1, 0] {
        let mut world = World::new(1);
        let [_, phone] = ["ada", "bram"].map(|person| world.enrol(person));
        world.settle();
        world.go_offline(phone);
        let group = world.phones[0].device.create_group("gang", Policy::open(), world.now_ms);
        world.grant(0, group.unwrap(), Intent::Add(vec![world.id(phone)]));
        world.relay.offers_id = offers_id;
        world.tamper = Box::new(|_, notice| match notice.kind {
            Some(notice::Kind::Seat(_) | notice::Kind::Offered(_)) => vec![],
            _ => vec![notice],
        });
        world.go_online(phone);
        world.run(20_000);
        assert!(!world.phones[phone].device.is_settled());
        let has_asked =
            world.requests.iter().any(|it| matches!(it.1.kind, Some(request::Kind::Offers(_))));
        assert_eq!(has_asked, offers_id == 0, "a late relay is asked for nothing more");
        world.tamper = Box::new(|_, notice| vec![notice]);
        world.settle();
        assert_eq!(world.phones[phone].device.groups().count(), 1);
    }
}

/// Bug ZE2. Each request for offers has all the device's cursors, and so is slow on a thin uplink.
#[test]
fn a_request_for_offers_that_is_answered_late_is_answered_all_the_same() {
    for cursors_at_once in [100, 2] {
        let mut world = World::new(1);
        world.config.cursors_at_once = cursors_at_once.try_into().unwrap();
        let phone = world.enrol("ada");
        for _ in 0..5 {
            world.phones[phone].device.create_group("gang", Policy::open(), world.now_ms).unwrap();
        }
        world.settle();
        world.go_offline(phone);
        world.relay.offers_id = 0;
        let held = Rc::new(RefCell::new(VecDeque::new()));
        let (holder, is_due) = (held.clone(), Rc::new(Cell::new(false)));
        let releases = is_due.clone();
        // The link carries one request for offers in each 20 s, and its answer comes with the next notice.
        world.tamper = Box::new(move |_, notice| match notice.kind {
            Some(notice::Kind::Offered(_)) => {
                holder.borrow_mut().push_back(notice);
                Vec::from_iter(releases.take().then(|| holder.borrow_mut().pop_front()).flatten())
            }
            _ => {
                let late = releases.take().then(|| holder.borrow_mut().pop_front()).flatten();
                late.into_iter().chain([notice]).collect()
            }
        });
        world.requests.clear();
        world.go_online(phone);
        let last_part = |world: &World| {
            let mut requests = world.requests.iter();
            requests.any(|it| matches!(&it.1.kind, Some(request::Kind::Offers(it)) if it.end == <_>::default()))
        };
        for round in 0.. {
            assert!(round < 20, "it never settles");
            world.run(20_000);
            let had_asked_all = last_part(&world);
            is_due.set(true);
            world.phones[phone].device.lookup("ada", false, world.now_ms);
            world.run(500);
            if world.phones[phone].device.is_settled() {
                assert!(had_asked_all, "a repeat's answer passed for the next part's");
                break;
            }
        }
        let is_asking = |it: &&(_, Request)| matches!(it.1.kind, Some(request::Kind::Offers(_)));
        let parts = 5_usize.div_ceil(cursors_at_once);
        assert!(world.requests.iter().filter(is_asking).count() <= 3 * parts);
    }
}
