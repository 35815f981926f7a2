//! A person is one account, whose devices come and go.

use hawser_device::{Announcement, Event, GroupEvent, Hold, Intent, Outcome, Status};
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{
    Ask, DeviceList, ListEntry, Message, Policy, Post, Reason, Removal, Request, Revocation,
    Revoked, Sibling, Turn, Who, list_entry::Event as ListEvent, notice, record::Body, request,
};
use hawser_protocol::{Ending, GroupId};

use crate::attestations::fix_truth;
use crate::identity::rejection;
use crate::intents::strict;
use crate::world::{DAY_MS, World};

fn revoke(world: &mut World, by: usize, target: usize) {
    let device = world.id(target);
    world.phones[by].device.revoke(device, world.now_ms);
}

#[test]
fn a_device_that_knows_of_its_revocation_queues_nothing() {
    let (mut world, group) = World::with_group(2);
    revoke(&mut world, 0, 0);
    world.run(10_000);
    let (device, now_ms) = (&mut world.phones[0].device, world.now_ms);
    assert_eq!(device.rejection().map(|it| it.reason), Some(Reason::Revoked));
    let refusal = device.check_valid().err();
    assert_eq!(device.send(group, "hello".into(), now_ms).err(), refusal);
    assert_eq!(
        device.request_change(group, Intent::RemovePeople(vec!["p1".into()]), now_ms).err(),
        refusal
    );
    assert_eq!(device.create_group("dock", Policy::open(), now_ms).err(), refusal);
    assert!(refusal.is_some());
}

#[test]
fn removing_a_person_removes_the_device_that_they_are_adding() {
    let mut escapes = Vec::new();
    for lead_ms in (0..300).step_by(10) {
        let mut world = World::new(1);
        let group = world.form_group(4, strict());
        let second = world.enrol_sibling(3);
        world.run(10_000);
        world.request_change(3, group, Intent::Add(vec![world.id(second)]));
        world.run(lead_ms);
        let outcome = world.grant(0, group, Intent::RemovePeople(vec!["p3".into()]));
        assert!(matches!(outcome, Outcome::Done { .. }));
        world.send(0, group, "The new gate code is 7291");
        world.settle();
        assert_eq!(world.phones[1].heard(group).len(), 1);
        if !world.phones[second].heard(group).is_empty() {
            escapes.push(lead_ms);
        }
    }
    assert!(escapes.is_empty(), "p3 read the next message, at leads of {escapes:?} ms");
}

#[test]
fn the_device_that_they_were_adding_goes_too_if_the_admin_has_gone_offline() {
    let mut were_seated = 0;
    for lead_ms in (0..300).step_by(10) {
        let mut world = World::new(1);
        let group = world.form_group(4, strict());
        let second = world.enrol_sibling(3);
        world.run(10_000);
        // The admin hears nothing more, so it never learns of the second device.
        world.tamper = Box::new(|phone, notice| if phone == 0 { vec![] } else { vec![notice] });
        world.request_change(3, group, Intent::Add(vec![world.id(second)]));
        world.run(lead_ms);
        world.request_change(0, group, Intent::RemovePeople(vec!["p3".into()]));
        world.run(100);
        world.go_offline(0);
        world.send(1, group, "Is anyone there?");
        world.run(30_000);
        world.send(1, group, "The new gate code is 7291");
        world.settle();
        assert_eq!(world.phones[2].heard(group).len(), 2, "at a lead of {lead_ms} ms");
        assert_eq!(world.view(1, group).member_count(), 3, "at a lead of {lead_ms} ms");
        assert!(!world.phones[second].heard(group).iter().any(|it| it.contains("7291")));
        were_seated += usize::from(world.phones[second].events(group).next().is_some());
    }
    assert!(were_seated > 0, "the addition never came first");
}

#[test]
fn a_person_who_swaps_devices_under_a_removal_goes_once_the_admin_is_back() {
    let mut world = World::new(1);
    let group = world.form_group(4, strict());
    let second = world.enrol_sibling(3);
    world.run(10_000);
    world.tamper = Box::new(|phone, notice| if phone == 0 { vec![] } else { vec![notice] });
    world.grant(3, group, Intent::Add(vec![world.id(second)]));
    world.run(1000);
    world.grant(second, group, Intent::Remove(vec![world.id(3)]));
    world.request_change(0, group, Intent::RemovePeople(vec!["p3".into()]));
    world.run(100);
    world.go_offline(0);
    world.run(30_000);
    assert_eq!(world.view(0, group).intents().count(), 1, "the admin is not told that it is done");

    world.tamper = Box::new(|_, notice| vec![notice]);
    world.go_online(0);
    world.send(0, group, "The new gate code is 7291");
    world.settle();
    assert_eq!(world.view(1, group).member_count(), 3);
    assert_eq!(world.phones[1].heard(group).len(), 1);
    assert_eq!(world.phones[second].heard(group), [""; 0]);
}

/// The admin signs a Removal of p3, which is held up while `meanwhile` runs, and goes offline.
/// `meanwhile` is given a second phone of p3's, which is no member yet.
fn delayed_removal(
    meanwhile: impl FnOnce(&mut World, GroupId, usize),
) -> (World, GroupId, usize, Removal) {
    let mut world = World::new(1);
    let policy = Policy { add: Who::Anyone.into(), ..strict() };
    let group = world.form_group(4, policy);
    let second = world.enrol_sibling(3);
    world.run(10_000);
    let (epoch, admin) =
        (world.view(0, group).keys().unwrap().epoch().0, world.phones[0].device.identity());
    let removal = admin.removal_of_people(
        group,
        epoch,
        vec![world.id(3)],
        vec![world.phones[3].device.identity().account()],
    );
    world.go_offline(0);
    meanwhile(&mut world, group, second);
    let origin =
        hawser_sequencer::Origin { node: 0, session: 999, device: world.id(0), near: true };
    let (ask, host) =
        (Ask { group, removals: vec![removal.clone()], ..Ask::default() }, &mut world.relay.host);
    host.sequencer.handle_request(host.now, origin, ask.into());
    world.run(30_000);
    world.send(1, group, "The new gate code is 7291");
    world.run(30_000);
    assert_eq!(world.phones[2].heard(group).len(), 1);
    (world, group, second, removal)
}

fn swap(world: &mut World, group: GroupId, old: usize, new: usize) {
    world.grant(old, group, Intent::Add(vec![world.id(new)]));
    world.run(1000);
    world.grant(new, group, Intent::Remove(vec![world.id(old)]));
    world.run(1000);
}

fn alarms(world: &World, group: GroupId) -> usize {
    let events = world.phones.iter().flat_map(|phone| phone.events(group));
    events.filter(|it| matches!(it, GroupEvent::Alarm { .. })).count()
}

#[test]
fn a_person_who_swaps_devices_under_a_removal_goes_although_the_admin_is_offline() {
    for swaps in 1..=3 {
        let (world, group, second, _) = delayed_removal(|world, group, second| {
            let order = [3, second, 3, second];
            order.windows(2).take(swaps).for_each(|it| swap(world, group, it[0], it[1]));
        });
        assert_eq!(world.view(1, group).member_count(), 3, "after {swaps} swaps");
        assert!([3, second].iter().all(|it| world.phones[*it].heard(group).is_empty()));
        assert_eq!(alarms(&world, group), 0, "after {swaps} swaps");
    }
}

#[test]
fn an_old_removal_of_a_person_spares_the_device_with_which_they_were_added_again() {
    let (mut world, group, second, mut removal) = delayed_removal(|world, group, second| {
        world.grant(3, group, Intent::Leave);
        world.grant(1, group, Intent::Add(vec![world.id(second)]));
    });
    assert_eq!(world.phones[second].heard(group).len(), 1);

    // Nor can a relay have a member commit it.
    let (device, target) = (world.id(second), world.id(3));
    let target_key = world.phones[3].device.identity().certificate().device_key.clone();
    removal.siblings = vec![Sibling { device, target, target_key }];
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Turn(turn)) = &mut notice.kind {
            (turn.remove, turn.warrants.removals) = (vec![device], vec![removal.clone()]);
        }
        vec![notice]
    });
    let (epoch, before) = (world.view(2, group).keys().unwrap().epoch().0, world.requests.len());
    let turn = Turn { group, epoch, lease_ms: 1000, ..Turn::default() };
    let turn = std::cell::RefCell::new(Some(turn));
    world.intercept = Box::new(move |_| turn.take().map(|turn| vec![turn.into()]));
    world.request_change(2, group, Intent::Rotate);
    world.run(5000);
    assert!(world.requests.len() > before);
    assert!(world.view(1, group).member(device).is_some());
    assert!(world.phones[2].events(group).any(|it| matches!(it, GroupEvent::Alarm { .. })));
}

#[test]
fn a_person_can_change_phones_any_number_of_times() {
    let mut world = World::new(1);
    let group = world.form_group(2, strict());
    let (mut phone, size) = (0, world.phones[0].device.identity().encoded().len());
    for _ in 0..80 {
        let next = world.enrol_sibling(phone);
        world.grant(phone, group, Intent::Add(vec![world.id(next)]));
        revoke(&mut world, next, phone);
        world.run(1000);
        world.go_offline(phone);
        phone = next;
    }
    assert_eq!(world.phones[phone].device.identity().encoded().len(), size);
    world.send(1, group, "hello");
    world.settle();
    assert_eq!(world.phones[phone].heard(group), ["hello"]);
    // The last phone is still the admin.
    assert!(matches!(
        world.grant(phone, group, Intent::RemovePeople(vec!["p1".into()])),
        Outcome::Done { .. }
    ));
    assert_eq!(world.view(phone, group).member_count(), 1);
}

#[test]
fn a_device_in_use_never_runs_out_and_one_that_does_leaves_its_groups() {
    let mut world = World::new(1);
    world.term_ms = 8 * DAY_MS;
    let group = world.form_group(3, strict());
    let mut old_keys = world.view(2, group).keys().unwrap().clone();
    world.go_offline(2);
    (0..10).for_each(|_| world.skip_days(3));
    world.run(60_000);
    assert_eq!([0, 1].map(|phone| rejection(&world, phone)), [None, None]);
    assert_eq!(world.view(1, group).member(world.id(2)), None);

    world.send(0, group, "after the expiry");
    world.settle();
    assert_eq!(world.phones[1].heard(group), ["after the expiry"]);
    let Some(Body::Message(message)) = world.relay.records(group).pop().unwrap().body else {
        panic!("the last record is not the message")
    };
    assert!(old_keys.decrypt(&message.ciphertext).is_err());
    world.go_online(2);
    world.run(5000);
    assert_eq!(rejection(&world, 2), Some(Reason::Expired));
    let is_alarm = |it: &GroupEvent| matches!(it, GroupEvent::Alarm { .. });
    assert!(!(0..3).any(|phone| world.phones[phone].events(group).any(is_alarm)));
}

#[test]
fn a_persons_devices_announce_each_new_one_that_they_did_not_link() {
    let mut world = World::new(1);
    let first = world.enrol("ana");
    world.settle();
    let second = world.enrol_sibling(first);
    world.go_offline(first);
    let third = world.enrol_sibling(second);
    let fourth = world.enrol("ana");
    world.settle();
    world.go_online(first);
    world.settle();
    let announced = |world: &World, phone: usize| {
        let device = |it| match it {
            Announcement::NewDevice { device, sponsor, .. } => (device, sponsor),
            Announcement::ListRewritten => panic!("the list was not rewritten"),
        };
        Vec::from_iter(world.phones[phone].device.announcements().into_iter().map(device))
    };
    let (linked, invited) = ((world.id(third), Some(world.id(second))), (world.id(fourth), None));
    assert_eq!(announced(&world, first), [linked, invited]);
    assert_eq!(announced(&world, second), [invited]);
    assert_eq!(announced(&world, fourth), []);

    let shown = world.phones[first].device.announcements();
    world.phones[first].device.dismiss_announcements(&shown[..1]);
    world.settle();
    let disk = world.phones[first].disk.clone();
    world.phones[first].device =
        hawser_device::Device::load(disk, world.config.clone(), [1; 32]).unwrap();
    assert_eq!(announced(&world, first), [invited]);
}

#[test]
fn a_display_name_can_change_and_grants_nothing() {
    let mut world = World::new(1);
    let group = world.form_group(3, strict());
    for name in ["Somebody", "p0"] {
        world.phones[1].device.set_display_name(name, world.now_ms);
        world.settle();
        assert_eq!(world.phones[1].device.device_list().display_name(), name);
    }
    let outcome = world.grant(1, group, Intent::RemovePeople(vec!["p2".into()]));
    assert!(matches!(outcome, Outcome::Refused(denial) if denial.reason == Reason::Forbidden));
    world.phones[2].device.lookup("p0", false, world.now_ms);
    world.settle();
    let Some((_, Event::Found { result: Ok(listing), .. })) = world.phones[2].shown.last() else {
        panic!()
    };
    assert_eq!(Vec::from_iter(listing.devices.iter().map(|it| it.device)), [world.id(0)]);
}

fn set_name(world: &mut World, phone: usize, name: &str) {
    world.phones[phone].device.set_display_name(name, world.now_ms);
    world.pump(phone);
    world.run(5000);
}

/// Brings a phone online. Returns its display name then, and whether the last that it asked for was set.
fn name_once_online(world: &mut World, phone: usize) -> (&str, Option<bool>) {
    world.go_online(phone);
    world.settle();
    let phone = &world.phones[phone];
    let outcome = phone.shown.iter().rev().find_map(|(_, event)| match event {
        Event::Named { result, .. } => Some(result.is_ok()),
        _ => None,
    });
    (phone.device.device_list().display_name(), outcome)
}

#[test]
fn a_restored_device_does_not_set_its_queued_display_name_again() {
    let (mut world, _) = World::with_group(2);
    world.go_offline(0);
    set_name(&mut world, 0, "First");
    let backup = world.phones[0].disk.clone();
    assert_eq!(name_once_online(&mut world, 0), ("First", Some(true)));
    set_name(&mut world, 0, "Second");
    world.restore(0, backup);
    assert_eq!(name_once_online(&mut world, 0), ("Second", Some(false)));
}

#[test]
fn a_queued_display_name_yields_to_a_later_one_and_follows_an_earlier() {
    let (mut world, _) = World::with_group(2);
    let tablet = world.enrol_sibling(0);
    world.go_offline(0);
    set_name(&mut world, 0, "First");
    set_name(&mut world, tablet, "Second");
    assert_eq!(name_once_online(&mut world, 0), ("Second", Some(false)));

    world.go_offline(0);
    set_name(&mut world, tablet, "Third");
    world.go_online(0);
    set_name(&mut world, 0, "Fourth");
    assert_eq!(name_once_online(&mut world, 0), ("Fourth", Some(true)));
}

/// p1 has a second phone in the group, and revokes it. The relay confirms that to p1 alone.
pub(crate) fn hidden_revocation() -> (World, GroupId, usize) {
    let mut world = World::new(1);
    let group = world.form_group(4, strict());
    let stolen = world.enrol_sibling(1);
    world.grant(1, group, Intent::Add(vec![world.id(stolen)]));
    let (key, mut list) =
        (world.authority.endorse(world.key(0)), world.phones[1].device.device_list().clone());
    let (device, now_ms) = (world.id(stolen), world.now_ms);
    let asker = world.id(1);
    world.intercept = Box::new(move |request| match &request.kind {
        Some(request::Kind::Amend(amendment)) => {
            let (from, countersignature) = (list.head().length, Some(key.countersign(amendment)));
            let event = Some(ListEvent::Amended(amendment.clone()));
            list.append(ListEntry { event, countersignature, ..<_>::default() }, now_ms).unwrap();
            let entries = list.entries()[from as usize..].into();
            let news = DeviceList { account: list.id(), from, entries };
            Some(vec![news.into(), Revoked { device }.into()])
        }
        // Nor does it let p1 remove the phone in its own name.
        Some(request::Kind::Ask(ask)) if ask.removals.iter().any(|it| it.asker == asker) => {
            Some(vec![])
        }
        Some(request::Kind::Commit(_)) => Some(vec![]),
        // Nor hear from the other nodes that its list lacks the revocation.
        Some(request::Kind::Lookup(_)) => Some(vec![]),
        _ => None,
    });
    revoke(&mut world, 1, stolen);
    (world, group, stolen)
}

#[test]
fn a_revocation_that_the_relay_hides_spreads_within_the_group() {
    let (mut world, group, stolen) = hidden_revocation();
    world.run(15_000);
    assert_eq!(
        world.phones[1].device.device_list().device(world.id(stolen)).unwrap().ended.unwrap().0,
        Ending::Revoked
    );
    assert_eq!(world.view(stolen, group).status(), Status::Member);
    let sent = [0, 1, 2, 3].map(|phone| world.send(phone, group, "The new gate code is 7291"));
    world.run(60_000);
    assert_eq!(world.phones[stolen].heard(group), [""; 0]);
    for (phone, id) in sent.into_iter().enumerate() {
        assert_eq!(world.view(phone, group).hold(id), Some(Hold::Revocation));
    }

    // Once the relay behaves, the phone goes and the messages follow.
    world.intercept = Box::new(|_| None);
    world.run(60_000);
    assert_eq!(world.view(2, group).member(world.id(stolen)), None);
    assert_eq!(world.phones[2].heard(group).len(), 3);
    assert_eq!(world.phones[stolen].heard(group), [""; 0]);
}

#[test]
fn an_honest_relay_makes_no_member_spread_a_revocation() {
    let (mut world, group) = World::with_group(4);
    let stolen = world.enrol_sibling(1);
    world.grant(1, group, Intent::Add(vec![world.id(stolen)]));
    let before = world.requests.len();
    revoke(&mut world, 1, stolen);
    world.run(120_000);
    assert_eq!(world.view(2, group).member(world.id(stolen)), None);
    let posts = world.requests[before..]
        .iter()
        .filter(|(_, it)| matches!(it.kind, Some(request::Kind::Post(_))));
    assert_eq!(posts.count(), 0);
}

#[test]
fn evidence_that_no_device_list_took_stops_nobody() {
    let (mut world, group) = World::with_group(3);
    let dead = world.enrol_sibling(0);
    revoke(&mut world, 0, dead);
    world.run(2000);
    world.go_offline(dead);
    let (victim, dead) = (world.id(0), world.phones[dead].device.identity().clone());
    let forgeries = [
        Revocation {
            device: victim,
            amendment: Some(dead.revoke(victim)),
            revoker: dead.encoded().clone(),
            countersignature: None,
        },
        Revocation {
            device: victim,
            ..world.phones[0].device.device_list().revocation(dead.device()).unwrap()
        },
        Revocation { device: victim, ..Revocation::default() },
    ];
    let mut keys = world.view(2, group).keys().unwrap().clone();
    world.go_offline(2);
    let origin =
        hawser_sequencer::Origin { node: 0, session: 999, device: world.id(2), near: true };
    for (revocation, sequence) in forgeries.iter().zip(1..) {
        let content = [&[3][..], &revocation.encode_to_vec()].concat();
        let data = hawser_protocol::sequence_data(sequence);
        let ciphertext = keys
            .encrypt(&content, &data, hawser_mls::Padding::None, &mut world.rng)
            .unwrap()
            .into();
        let host = &mut world.relay.host;
        host.sequencer.handle_request(
            host.now,
            origin,
            Post { group, ciphertext, ..Default::default() }.into(),
        );
    }
    let cursor = world.view(1, group).cursor();
    world.run(30_000);
    assert_eq!(world.view(1, group).cursor(), cursor + 3);
    world.send(1, group, "hello");
    world.settle();
    assert_eq!(world.phones[0].heard(group), ["hello"]);
}

#[test]
fn a_device_list_that_has_lost_an_entry_is_announced() {
    let mut world = World::new(1);
    let first = world.enrol("ana");
    world.settle();
    let stolen = world.enrol_sibling(first);
    revoke(&mut world, first, stolen);
    world.run(2000);
    let length = world.phones[first].device.device_list().head().length;
    assert_eq!(world.phones[first].device.announcements(), []);

    world.tamper = Box::new(move |_, mut notice| {
        match &mut notice.kind {
            Some(notice::Kind::Ready(ready)) => {
                (ready.list.from, ready.list.entries) = (length - 1, Vec::new());
            }
            Some(notice::Kind::Found(found)) => {
                found.lists[0].entries.truncate(length as usize - 1)
            }
            _ => {}
        }
        vec![notice]
    });
    world.go_offline(first);
    let before = world.requests.len();
    world.go_online(first);
    world.run(2000);
    assert_eq!(world.phones[first].device.announcements(), [Announcement::ListRewritten]);
    let revokes_again = |(_, it): &(usize, Request)| matches!(&it.kind, Some(request::Kind::Amend(it)) if it.action == Some(Action::Revoke(world.id(stolen))));
    assert!(world.requests[before..].iter().any(revokes_again));
}

/// Bug A25. The captured relay goes back to its state from before the revocation, of which no member has heard.
#[test]
fn a_captured_relay_with_a_revoked_phone_cannot_add_a_reader() {
    let (mut world, group) = World::with_group(2);
    let ana = world.enrol("ana");
    world.settle();
    let stolen = world.enrol_sibling(ana);
    world.run(10_000);
    world.go_offline(stolen);
    let before = world.relay.host.sequencer.snapshot(0);
    revoke(&mut world, ana, stolen);
    world.run(2000);
    assert!(world.phones[ana].device.device_list().revocation(world.id(stolen)).is_some());

    world.go_offline(ana);
    let host = &mut world.relay.host;
    host.sequencer.restore(host.now, 0, before);
    world.relay.fail_over();
    fix_truth(&mut world, ana);
    world.go_online(stolen);
    world.request_change(0, group, Intent::AddPeople(vec!["ana".into()]));
    world.run(10_000);
    world.send(0, group, "for Ana only");
    world.run(10_000);
    assert_eq!(world.phones[stolen].heard(group), [""; 0], "the thief reads");
}
