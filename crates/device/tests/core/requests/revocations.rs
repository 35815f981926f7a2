//! A relay that tries to be rid of a queued revocation.

use hawser_device::Intent;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{DeviceList, ListEntry, Reason, Revoked, Subject, list_entry, notice};
use hawser_protocol::{Account, GroupId};

use crate::world::{DAY_MS, World};

/// Phone 1 has linked this phone.
const STOLEN: usize = 2;

/// Phone 1 has queued the revocation of a member, and has been restarted since. With them goes its
/// list from before that member enrolled.
fn scene() -> (World, GroupId, Account) {
    let (mut world, group) = World::with_group(2);
    let before = world.phones[1].device.device_list().clone();
    world.enrol_sibling(1);
    let device = world.id(STOLEN);
    world.grant(1, group, Intent::Add(vec![device]));
    world.go_offline(1);
    world.phones[1].device.revoke(device, world.now_ms);
    world.pump(1);
    world.crash(1);
    (world, group, before)
}

/// From now on phone 1 is shown this list.
fn show(world: &mut World, list: &Account) {
    let shown = DeviceList { account: list.id(), from: 0, entries: list.entries().to_vec() };
    world.tamper = Box::new(move |phone, mut notice| {
        match (phone, &mut notice.kind) {
            (1, Some(notice::Kind::Found(found))) => found.lists = vec![shown.clone()],
            (1, Some(notice::Kind::Ready(ready))) => ready.list = shown.clone(),
            _ => {}
        }
        vec![notice]
    });
}

/// Phone 1 connects to a relay that shows it this list, and refuses every amendment. Then it writes.
fn write_after_refusal(world: &mut World, group: GroupId, list: &Account) {
    show(world, list);
    world.intercept = Box::new(|request| {
        let refusal = || vec![request.about().refusal(Reason::Invalid.because("no")).into()];
        (request.about().subject == Subject::Amend).then(refusal)
    });
    world.go_online(1);
    world.run(60_000);
    world.send(1, group, "not for the thief");
    world.run(60_000);
    assert_eq!(world.phones[STOLEN].heard(group), [""; 0]);
}

fn pretend_to_revoke(world: &mut World) {
    let device = world.id(STOLEN);
    world.intercept = Box::new(move |request| {
        (request.about().subject == Subject::Amend).then(|| vec![Revoked { device }.into()])
    });
}

/// Phone 1 finds an honest relay, which is all that the revocation needs.
fn assert_is_revoked_in_the_end(world: &mut World, group: GroupId) {
    world.go_offline(1);
    world.tamper = Box::new(|_, notice| vec![notice]);
    world.intercept = Box::new(|_| None);
    world.go_online(1);
    world.run(60_000);
    assert!(world.phones[1].device.device_list().revocation(world.id(STOLEN)).is_some());
    assert_eq!(world.phones[0].heard(group), ["not for the thief"]);
    assert_eq!(world.phones[STOLEN].heard(group), [""; 0]);
}

#[test]
fn a_relay_cannot_end_a_queued_revocation_by_saying_that_the_phone_has_expired() {
    let (mut world, group, _) = scene();
    let mut list = world.phones[1].device.device_list().clone();
    let event = Some(list_entry::Event::Expired(world.id(STOLEN)));
    list.append(ListEntry { event, ..ListEntry::default() }, world.now_ms + 999 * DAY_MS).unwrap();
    write_after_refusal(&mut world, group, &list);
    assert_is_revoked_in_the_end(&mut world, group);
}

#[test]
fn a_relay_cannot_end_a_queued_revocation_by_cutting_the_phone_from_the_list() {
    let (mut world, group, before) = scene();
    write_after_refusal(&mut world, group, &before);
    world.crash(1);
    assert_is_revoked_in_the_end(&mut world, group);
}

#[test]
fn a_revocation_that_one_relay_has_only_pretended_to_make_is_made_at_the_next() {
    let (mut world, group, _) = scene();
    pretend_to_revoke(&mut world);
    world.go_online(1);
    world.send(1, group, "not for the thief");
    let before = world.requests.len();
    world.run(60_000);
    assert!(world.requests.len() - before < 300, "{}", world.requests.len() - before);
    assert_is_revoked_in_the_end(&mut world, group);
}

#[test]
fn a_revocation_that_a_relay_confirms_and_leaves_out_of_the_list_is_not_repeated_without_pause() {
    let (mut world, ..) = scene();
    let list = world.phones[1].device.device_list().clone();
    world.go_online(1);
    world.run(10_000);
    world.go_offline(1);
    show(&mut world, &list);
    pretend_to_revoke(&mut world);
    world.go_online(1);
    let before = world.requests.len();
    world.run(60_000);
    assert!(world.requests.len() - before < 300, "{}", world.requests.len() - before);
}

/// Phone 1 then has evidence of the revocation, which no list of its own has shown.
#[test]
fn a_pretended_revocation_is_made_at_the_next_relay_although_another_member_has_told_of_it() {
    let (mut world, group, _) = scene();
    let mut list = world.phones[1].device.device_list().clone();
    let amendment = world.authority.amend(list.id(), Action::Revoke(world.id(STOLEN)));
    let event = Some(list_entry::Event::Amended(amendment));
    list.append(ListEntry { event, ..ListEntry::default() }, world.now_ms).unwrap();
    let shown = DeviceList { account: list.id(), from: 0, entries: list.entries().to_vec() };
    world.tamper = Box::new(move |phone, mut notice| {
        if let (0, Some(notice::Kind::Found(found))) = (phone, &mut notice.kind) {
            found.lists = vec![shown.clone()];
        }
        vec![notice]
    });
    let device = world.id(STOLEN);
    world.intercept = Box::new(move |request| match request.about().subject {
        Subject::Amend => Some(vec![Revoked { device }.into()]),
        Subject::Ask | Subject::Commit => Some(Vec::new()),
        _ => None,
    });
    world.go_online(1);
    world.phones[0].device.lookup("p1", false, world.now_ms);
    world.run(60_000);
    world.send(1, group, "not for the thief");
    assert_is_revoked_in_the_end(&mut world, group);
}
