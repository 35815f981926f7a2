//! Nothing is sent ahead of a backlog, and what release `414cbc76` sent so is not forgotten.

use std::collections::BTreeMap;

use hawser_device::{GroupEvent, Intent, RelayMisbehaviour, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Stamp, Subject, Warrants, notice, record::Body, request};

use crate::accounts::hidden_revocation;
use crate::epoch_recovery::come_back;
use crate::world::{Disk, World};

const READER: usize = 1;
/// The numbers of a group's parts in the store.
const PENDING_COMMITS: u8 = 3;
const SENT_AHEAD: u8 = 15;
const LOGGED: u8 = 16;

/// The reader has missed 30 messages and 3 commits.
fn behind() -> (World, GroupId) {
    let mut world = World::new(1);
    world.witness = 0;
    let group = world.form_group(3, Policy::open());
    world.go_offline(READER);
    for round in 0..3 {
        world.grant(0, group, Intent::Rotate);
        (0..10).for_each(|it| _ = world.send(0, group, &format!("{round}.{it}")));
        world.run(3000);
    }
    (world, group)
}

fn key(group: GroupId, part: &[u8]) -> Vec<u8> {
    [&postcard::to_stdvec(&(5u8, group)).unwrap(), part].concat()
}

/// What that release saved, having used the keys that the reader now has, and made these commits.
fn ledger(world: &World, group: GroupId, commits: Vec<Vec<u8>>) -> (Vec<u8>, Vec<u8>) {
    let keys = world.view(READER, group).keys().unwrap();
    let used = [((keys.epoch().0, keys.public().state_hash()), keys.own_generation())];
    let commits = Vec::from_iter(commits.into_iter().map(|it| (it, false)));
    let value = (BTreeMap::from(used), commits, Stamp::default());
    (key(group, &[SENT_AHEAD]), postcard::to_stdvec(&value).unwrap())
}

/// Takes the reader back to a disk from before its backlog, which makes all that it has done since
/// the work of an unsaved copy of its keys.
fn go_back(world: &mut World, mut disk: Disk, saved: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) {
    world.go_offline(READER);
    disk.extend(saved);
    world.phones[READER].disk = disk;
    world.phones[READER].history.clear();
    world.crash(READER);
}

/// The reader has sent "reply" ahead. Returns its record.
fn reply_ahead(world: &mut World, group: GroupId) -> u64 {
    let id = world.send(READER, group, "reply");
    world.run(500);
    let disk = world.phones[READER].disk.clone();
    come_back(world, [READER]);
    let record = world.relay.records(group).pop().unwrap();
    let at = Some((id, world.view(0, group).epoch().unwrap(), record.number, record.time_ms));
    let logged = (key(group, &[LOGGED, id as u8]), postcard::to_stdvec(&at).unwrap());
    let saved = [ledger(world, group, Vec::new()), logged];
    go_back(world, disk, saved);
    record.number
}

fn assert_forgotten(world: &World, group: GroupId) {
    for part in [SENT_AHEAD, LOGGED].map(|it| key(group, &[it])) {
        assert!(!world.phones[READER].disk.keys().any(|it| it.starts_with(&part)));
    }
}

#[test]
fn no_key_that_was_used_ahead_is_used_again() {
    for is_recorded in [true, false] {
        let (mut world, group) = behind();
        let disk = world.phones[READER].disk.clone();
        world.intercept = Box::new(|it| (it.about().subject == Subject::Post).then(Vec::new));
        world.send(READER, group, "swallowed");
        world.go_online(READER);
        world.run(2000);
        let saved = is_recorded.then(|| ledger(&world, group, Vec::new()));
        go_back(&mut world, disk, saved);
        world.intercept = Box::new(|_| None);
        world.send(READER, group, "in order");
        come_back(&mut world, [READER]);
        assert_eq!(world.phones[0].heard(group), ["in order"]);
        assert_eq!(world.reused_a_key(READER), !is_recorded);
        assert_forgotten(&world, group);
    }
}

#[test]
fn nothing_is_encrypted_for_an_epoch_before_the_one_that_was_sent_in_whatever_a_head_says() {
    let (mut world, group) = behind();
    reply_ahead(&mut world, group);
    let cursor = world.view(READER, group).cursor();
    world.tamper = Box::new(move |_, mut notice| {
        match &mut notice.kind {
            Some(notice::Kind::Head(head)) => head.next = cursor,
            Some(notice::Kind::Record(_)) => return Vec::new(),
            _ => {}
        }
        vec![notice]
    });
    world.requests.clear();
    world.go_online(READER);
    world.run(5000);
    assert!(!world.requests.iter().any(|(_, it)| it.about().subject == Subject::Post));
}

#[test]
fn a_commit_that_was_made_ahead_is_followed_with_its_saved_secret() {
    let (mut world, group) = behind();
    let disk = world.phones[READER].disk.clone();
    come_back(&mut world, [READER]);
    world.tamper = Box::new(|phone, notice| {
        let is_lost = phone == READER && matches!(notice.kind, Some(notice::Kind::Record(_)));
        Vec::from_iter((!is_lost).then_some(notice))
    });
    world.request_change(READER, group, Intent::Rotate);
    world.run(2000);
    let secrets = &world.phones[READER].disk[&key(group, &[PENDING_COMMITS])];
    let saved = [ledger(&world, group, postcard::from_bytes(secrets).unwrap())];
    let epoch = world.view(0, group).epoch();
    assert!(epoch > world.view(READER, group).epoch());
    go_back(&mut world, disk, saved);
    world.tamper = Box::new(|_, notice| vec![notice]);
    come_back(&mut world, [READER]);
    let view = world.view(READER, group);
    assert_eq!((view.status(), view.epoch()), (Status::Member, epoch), "it needs no rejoin");
    assert_forgotten(&world, group);
}

/// Bug N411.
#[test]
fn a_message_that_was_logged_ahead_ends_as_saved_although_its_record_is_never_read() {
    for case in ["read", "expired", "removed", "declined"] {
        let (mut world, group) = behind();
        let record = reply_ahead(&mut world, group);
        match case {
            "removed" => drop(world.grant(0, group, Intent::Remove(vec![world.id(READER)]))),
            "declined" => world.phones[READER].device.decline(group, world.now_ms).unwrap(),
            _ => {}
        }
        if case != "read" {
            world.skip_days(40);
        }
        come_back(&mut world, [READER]);
        let ends = world.phones[READER].events(group).filter_map(|event| match event {
            GroupEvent::Saved { record, .. } => Some(*record),
            GroupEvent::Failed { .. } => Some(None),
            _ => None,
        });
        assert_eq!(Vec::from_iter(ends), [Some(record)], "{case}");
        assert_eq!(world.phones[0].heard(group), ["reply"], "{case}");
        assert_forgotten(&world, group);
    }
}

#[test]
fn a_relay_that_hid_a_departure_from_what_was_sent_ahead_is_exposed() {
    let (mut world, group) = behind();
    // The relay keeps a leave out of its log, and later shows it to the reader in a message's place.
    let kept = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let removals = kept.clone();
    world.intercept = Box::new(move |request| {
        let Some(request::Kind::Ask(ask)) = &request.kind else { return None };
        (!ask.removals.is_empty()).then(|| removals.replace(ask.removals.clone()))?;
        Some(Vec::new())
    });
    world.request_change(2, group, Intent::Leave);
    world.run(500);
    world.go_offline(2);
    let record = reply_ahead(&mut world, group);
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Record(it)) = &mut notice.kind
            && it.number + 1 == record
        {
            let removals = kept.borrow().clone();
            it.body = Some(Body::Departure(Warrants { removals, ..<_>::default() }));
        }
        vec![notice]
    });
    world.go_online(READER);
    world.run(2000);
    let misbehaviour = RelayMisbehaviour::IgnoredRemoval { device: world.id(2) };
    let alarm = GroupEvent::Alarm { record, misbehaviour };
    assert!(world.phones[READER].events(group).any(|it| *it == alarm));
}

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
fn a_sender_heeds_evidence_that_only_a_long_backlog_has() {
    let (mut world, group, stolen) = kept_from_the_nodes();
    send_behind(&mut world, group, stolen, 1100);
    assert_eq!(world.phones[stolen].heard(group), [""; 0], "the thief reads");
}
