//! An order to send history is a debt. Until it is paid, both phones say so.

use std::cell::Cell;
use std::rc::Rc;

use hawser_chat::siblings::{Debt, Exchange};
use hawser_device::Intent;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Policy, Reason, Refusal, Request, Subject, Upload, request};

use super::apps::Apps;
use super::{link_sleeper, pair};
use crate::files::Depot;

const MESSAGES: usize = 100;

/// Phone 0 has four parcels' worth of history.
fn with_history() -> (Apps, GroupId) {
    let (mut apps, group) = pair(1);
    (0..MESSAGES).for_each(|_| apps.queue(1, group, Payload::text("x".repeat(20_000))));
    apps.run(20_000);
    (apps, group)
}

/// Has the relays refuse each part of a file that `refuses`, given how many they have whole. Returns
/// the count of the parts that they have been offered.
fn refuse_parts(apps: &mut Apps, refuses: impl Fn(usize) -> bool + 'static) -> Rc<Cell<usize>> {
    let (depot, offered) = (apps.depot.clone(), Rc::new(Cell::new(0)));
    let count = offered.clone();
    apps.world.intercept = Box::new(move |it: &mut Request| {
        if let Some(request::Kind::Upload(Upload { group, digest, offset, .. })) = &it.kind
            && !depot.borrow().parts.contains_key(digest)
        {
            count.set(count.get() + usize::from(*offset == 0));
            if refuses(held(&depot.borrow())) {
                let (subject, reason) = (Subject::Upload.into(), Reason::TooLarge.into());
                let number = u64::from_be_bytes(digest[..8].try_into().unwrap());
                let (group, detail) = (*group, "no room for files".into());
                let refusal = Refusal { group, subject, reason, number, detail, ..<_>::default() };
                return Some(vec![refusal.into()]);
            }
        }
        Some(vec![depot.borrow_mut().answer(it)?])
    });
    offered
}

/// A later slice of a refused part leaves an empty one.
fn held(depot: &Depot) -> usize {
    depot.parts.values().filter(|it| !it.is_empty()).count()
}

fn exchange(apps: &Apps, phone: usize) -> Exchange {
    apps.apps[phone].siblings.exchange(apps.device(phone))
}

/// Bug XD9.
#[test]
fn history_that_is_refused_stays_owed_and_holds_up_its_senders_revocation() {
    let (mut apps, group) = with_history();
    let offered = refuse_parts(&mut apps, |_| true);
    let (new, old) = (apps.link(0, true), apps.world.id(0));
    apps.run(10_000);
    apps.world.phones[0].device.revoke(old, apps.world.now_ms);
    apps.crash(0);
    apps.run(100_000);
    assert!(offered.get() < 12, "it backs off, but has offered {}", offered.get());
    let debt = apps.apps[0].siblings.debt(apps.device(0), Some(apps.world.id(new)));
    assert_eq!(debt, Some(Debt::Refused("no room for files".into())));
    assert!(apps.device(0).own_revocation_obstacle().unwrap().detail.contains("no room for files"));
    assert!(exchange(&apps, 0).sending && exchange(&apps, new).receiving);

    refuse_parts(&mut apps, |_| false);
    apps.run(140_000);
    assert_eq!(apps.reads(new, group).len(), MESSAGES);
    assert_eq!(apps.device(new).siblings(), []);
    assert_eq!(exchange(&apps, new), Exchange::default());
}

/// Bug RP6.
#[test]
fn only_a_parcel_that_has_failed_is_sent_again() {
    let parts = [None, Some(0), Some(1), Some(3)].map(|refused| {
        let (mut apps, group) = with_history();
        let refused = Cell::new(refused);
        refuse_parts(&mut apps, move |count| {
            refused.get() == Some(count) && refused.take().is_some()
        });
        let new = apps.link(0, true);
        apps.run(60_000);
        assert_eq!(apps.reads(new, group).len(), MESSAGES);
        assert_eq!([0, new].map(|it| exchange(&apps, it)), [Exchange::default(); 2]);
        held(&apps.depot.borrow())
    });
    assert_eq!(parts, [4; 4]);
}

/// Bug XF3.
#[test]
fn a_new_phone_knows_that_more_is_owed_and_what_a_revocation_has_cost() {
    let (mut apps, group) = with_history();
    refuse_parts(&mut apps, |count| count >= 2);
    let (new, old) = (apps.link(0, true), apps.world.id(0));
    apps.run(10_000);
    apps.world.go_offline(0);
    apps.crash(new);
    apps.run(10_000);
    assert!((1..MESSAGES).contains(&apps.reads(new, group).len()));
    assert_eq!(exchange(&apps, new), Exchange { receiving: true, ..Exchange::default() });
    assert_eq!(Vec::from_iter(apps.apps[new].siblings.debtors()), [old]);

    apps.world.phones[new].device.revoke(old, apps.world.now_ms);
    apps.world.go_online(0);
    apps.run(10_000);
    assert_eq!(exchange(&apps, new), Exchange { lost: true, ..Exchange::default() });
    assert!(apps.device(0).check_valid().is_err());
    let file = apps.back_up(0);
    apps.restore(new, &file).unwrap();
    assert_eq!(apps.reads(new, group).len(), MESSAGES);
}

/// Bug XD12.
#[test]
fn history_that_has_expired_unfetched_is_a_loss() {
    let (mut apps, group) = pair(1);
    apps.say(1, group, Payload::text("Berth 4"));
    let new = link_sleeper(&mut apps);
    for _ in 0..3 {
        apps.world.skip_days(22);
        apps.run(5000);
    }
    apps.world.go_online(new);
    apps.run(20_000);
    assert_eq!(apps.reads(new, group), [""; 0]);
    assert_eq!(exchange(&apps, new), Exchange { lost: true, ..Exchange::default() });
}

/// Bug XD13.
#[test]
fn a_phone_is_sending_from_the_order_until_the_relays_have_all() {
    let (mut apps, group) = pair(1);
    apps.say(1, group, Payload::text("Berth 4"));
    let now_ms = apps.world.now_ms;
    let invitation = apps.world.phones[0].device.sponsor(3_600_000, now_ms);
    let new = apps.world.unbox(invitation);
    apps.world.go_online(new);
    apps.run(3000);
    apps.world.go_offline(new);
    let (to, now_ms) = (apps.world.id(new), apps.world.now_ms);
    apps.apps[0].siblings.give_history(&apps.world.phones[0].device, to, now_ms);
    apps.world.phones[0].device.share_with(to, now_ms).unwrap();
    for step in 0.. {
        assert!(step < 400, "it never ends");
        if !exchange(&apps, 0).sending {
            break;
        }
        apps.run(50);
    }
    apps.world.go_offline(0);
    apps.world.go_online(new);
    apps.run(10_000);
    assert_eq!(apps.reads(new, group), ["Berth 4"]);
    assert_eq!(exchange(&apps, new), Exchange::default());
}

/// Bug ZG1.
#[test]
fn history_that_is_passed_on_waits_for_no_seat_in_a_group_that_its_taker_has_left() {
    let (mut apps, _) = pair(1);
    let laptop = apps.link(0, true);
    apps.run(10_000);
    let tablet = apps.link(laptop, true);
    apps.run(10_000);
    let device = &mut apps.world.phones[1].device;
    let crane = device.create_group("crane", Policy::open(), apps.world.now_ms).unwrap();
    apps.world.grant(1, crane, Intent::AddPeople(vec!["p0".into()]));
    for phone in [laptop, tablet] {
        apps.world.grant(phone, crane, Intent::Leave);
    }
    apps.say(1, crane, Payload::text("Berth 4"));
    let (to, now_ms) = (apps.world.id(laptop), apps.world.now_ms);
    apps.apps[0].siblings.give_history(&apps.world.phones[0].device, to, now_ms);
    apps.world.phones[0].device.share_with(to, now_ms).unwrap();
    apps.run(20_000);
    assert_eq!([laptop, tablet].map(|it| exchange(&apps, it)), [Exchange::default(); 2]);
    apps.say(1, crane, Payload::text("later"));
    apps.run(5000);
    assert_eq!(apps.reads(tablet, crane), ["Berth 4"]);
}

/// Bug ZG2.
#[test]
fn history_whose_order_has_expired_is_lost_and_no_longer_awaited() {
    let (mut apps, group) = pair(1);
    apps.say(1, group, Payload::text("Berth 4"));
    refuse_parts(&mut apps, |_| true);
    let new = apps.link(0, true);
    apps.run(10_000);
    apps.world.go_offline(0);
    for _ in 0..3 {
        assert_eq!(exchange(&apps, new), Exchange { receiving: true, ..Exchange::default() });
        apps.world.skip_days(11);
        apps.run(5000);
    }
    assert_eq!(exchange(&apps, new), Exchange { lost: true, ..Exchange::default() });
}

/// Bug WW1.
#[test]
fn an_order_covers_a_group_that_its_giver_enters_only_afterwards() {
    let (mut apps, _) = pair(1);
    apps.world.go_offline(0);
    let device = &mut apps.world.phones[1].device;
    let crane = device.create_group("crane", Policy::open(), apps.world.now_ms).unwrap();
    apps.world.grant(1, crane, Intent::AddPeople(vec!["p0".into()]));
    apps.say(1, crane, Payload::text("Berth 4"));
    let tablet = apps.link(0, false);
    apps.run(3000);
    let (to, now_ms) = (apps.world.id(tablet), apps.world.now_ms);
    apps.apps[0].siblings.give_history(&apps.world.phones[0].device, to, now_ms);
    apps.world.go_online(0);
    apps.run(20_000);
    assert_eq!(apps.reads(tablet, crane), ["Berth 4"]);
    assert_eq!([0, tablet].map(|it| exchange(&apps, it)), [Exchange::default(); 2]);
}

/// Bug YP7.
#[test]
fn a_sibling_is_soon_added_to_the_channel_again_if_it_had_no_key_packages() {
    let (mut apps, _) = pair(1);
    let is_stock = |it: &Request| matches!(it.kind, Some(request::Kind::Stock(_)));
    let late = Box::new(move |it: &mut Request| is_stock(it).then(Vec::new));
    let depot = std::mem::replace(&mut apps.world.intercept, late);
    let invitation = apps.world.phones[0].device.sponsor(60_000, apps.world.now_ms);
    let new = apps.world.unbox(invitation);
    apps.world.go_online(new);
    apps.run(1000);
    let (to, now_ms) = (apps.world.id(new), apps.world.now_ms);
    apps.apps[0].siblings.give_history(&apps.world.phones[0].device, to, now_ms);
    apps.run(2000);
    apps.world.intercept = depot;
    apps.run(20_000);
    assert!(apps.device(new).own_channels().next().is_some());
}
