//! What a member knows of the others' keys does not let it cost them a message, or speak for them.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use bytes::Bytes;
use hawser_chat::conversation::{Conversation, Item};
use hawser_chat::timeline::TimelineWriter;
use hawser_device::{GroupEvent, Intent, Outcome, Quota};
use hawser_mls::{Padding, PrivateMessage};
use hawser_protocol::wire::{
    Claim, Claimed, Message, Payload, Policy, Post, Request, Who, notice, record::Body,
    request::Kind,
};
use hawser_protocol::{GroupId, sequence_data, tagged_data};
use hawser_sequencer::Origin;

use crate::poison::spoil_next_for;
use crate::world::{Disk, World, account};

const ALICE: usize = 0;
const READER: usize = 1;
const MALLORY: usize = 2;
const HOUR_MS: u64 = 60 * 60 * 1000;

/// A request that a phone's owner makes by hand, over an ordinary connection.
pub(crate) fn request_as(world: &mut World, phone: usize, request: impl Into<Request>) {
    let origin = Origin { node: 0, session: 999, device: world.id(phone), near: true };
    let host = &mut world.relay.host;
    host.sequencer.handle_request(host.now, origin, request.into());
}

/// `ExpandWithLabel` of RFC 9420 §8, for at most one block.
fn expand(secret: &[u8], label: &str, context: &[u8], length: u8) -> Vec<u8> {
    let label = format!("MLS 1.0 {label}");
    let lengths = [label.len() as u8, context.len() as u8];
    let info = [&[0, length, lengths[0]], label.as_bytes(), &lengths[1..], context, &[1]].concat();
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
    hmac::sign(&key, &info).as_ref()[..length.into()].to_vec()
}

fn cipher(secret: &[u8], context: &[u8], guard: &[u8]) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_128_GCM, &expand(secret, "key", context, 16)).unwrap();
    let mut nonce = expand(secret, "nonce", context, 12);
    nonce.iter_mut().zip(guard).for_each(|(byte, guard)| *byte ^= guard);
    (LessSafeKey::new(key), Nonce::try_assume_unique_for_key(&nonce).unwrap())
}

fn open((key, nonce): (LessSafeKey, Nonce), aad: &[u8], sealed: &[u8]) -> Vec<u8> {
    key.open_in_place(nonce, Aad::from(aad), &mut sealed.to_vec()).unwrap().to_vec()
}

fn seal((key, nonce): (LessSafeKey, Nonce), aad: &[u8], mut plain: Vec<u8>) -> Vec<u8> {
    key.seal_in_place_append_tag(nonce, Aad::from(aad), &mut plain).unwrap();
    plain
}

/// The next message of leaf 0, encrypted again under a later key of the same ratchet. This needs
/// only what any member has on its disk, as a signature does not cover the generation.
fn under_a_later_key(disk: &Disk, ciphertext: &[u8], ahead: u32) -> Bytes {
    let message = PrivateMessage::parse(ciphertext).unwrap();
    let epoch = message.epoch.0.to_be_bytes();
    let saved = |end: &[&[u8]]| disk.iter().find(|it| it.0.ends_with(&end.concat())).unwrap().1;
    let (secrets, ratchet) = (saved(&[&[9, 2], &epoch]), saved(&[&[3], &epoch, &[1, 0, 0, 0, 0]]));
    let outer = &secrets[secrets.len() - 65..][..32];
    let first = u32::from_be_bytes(*ratchet.first_chunk().unwrap());
    let mut secret = ratchet[5..37].to_vec();

    let (id, data) = (message.group_id, message.authenticated_data);
    let outer_aad = [&[id.len() as u8], id, &epoch, &[1]].concat();
    let inner_aad = [&outer_aad, &[data.len() as u8][..], data].concat();
    let key = cipher(outer, &message.ciphertext[..32], &[]);
    let mut sender = open(key, &outer_aad, message.encrypted_sender_data);
    let key = cipher(&secret, &first.to_be_bytes(), &sender[8..]);
    let signed = open(key, &inner_aad, message.ciphertext);

    for generation in first..first + ahead {
        secret = expand(&secret, "secret", &generation.to_be_bytes(), 32);
    }
    sender[4..8].copy_from_slice(&(first + ahead).to_be_bytes());
    let ciphertext = &seal(cipher(&secret, &sender[4..8], &sender[8..]), &inner_aad, signed);
    let encrypted_sender_data = &seal(cipher(outer, &ciphertext[..32], &[]), &outer_aad, sender);
    PrivateMessage { ciphertext, encrypted_sender_data, ..message }.to_bytes().into()
}

#[test]
fn a_member_cannot_make_the_others_discard_a_senders_next_keys() {
    // The control is a replay under the key that Alice used.
    for ahead in [0, 1000] {
        let (mut world, group) = World::with_group(3);
        world.send(ALICE, group, "one");
        world.send(MALLORY, group, "any message, so that her next number is Alice's");
        world.settle();
        world.go_offline(MALLORY);
        world.send(ALICE, group, "two");
        world.settle();
        let last = world.relay.records(group).pop().unwrap().body;
        let Some(Body::Message(two)) = last else { panic!("the last record is {last:?}") };
        let ciphertext = under_a_later_key(&world.phones[MALLORY].disk, &two.ciphertext, ahead);
        request_as(&mut world, MALLORY, Post { group, ciphertext, ..Default::default() });
        world.settle();

        let before = world.phones[READER].heard(group).len();
        (0..400).for_each(|n| _ = world.send(ALICE, group, &format!("later {n}")));
        world.settle();
        let events = || world.phones[ALICE].events(group);
        assert_eq!(events().filter(|it| matches!(it, GroupEvent::Saved { .. })).count(), 402);
        let heard = world.phones[READER].heard(group).len() - before;
        assert_eq!(heard, 400, "acknowledged messages read, after a replay {ahead} keys ahead");
    }
}

/// The one of a phone's key packages that a group's log shows to every member.
fn package_in_log(world: &World, phone: usize, group: GroupId) -> Bytes {
    let log: Vec<u8> = world.relay.records(group).iter().flat_map(Message::encode_to_vec).collect();
    let stocked = |(by, request): &(usize, Request)| match &request.kind {
        Some(Kind::Stock(stock)) if *by == phone => stock.one_time.clone(),
        _ => Vec::new(),
    };
    // In a commit a package lacks the four bytes that frame it as a message.
    let is_shown = |package: &Bytes| log.windows(package.len() - 4).any(|it| *it == package[4..]);
    world.requests.iter().flat_map(stocked).find(is_shown).unwrap()
}

#[test]
fn a_member_cannot_spend_the_key_package_by_which_a_newcomer_was_added() {
    // In the control, Mallory claims packages of her own.
    for reuses in [false, true] {
        let mut world = World::new(1);
        (world.config.unaccepted, world.config.key_packages) = (Some(Quota::default()), Some(16));
        let (admins, only) = (vec![account("p0")], Who::Admins.into());
        let group = world.form_group(3, Policy { add: only, remove: only, post: only, admins });
        let newcomer = world.enrol("newcomer");
        world.settle();
        world.go_offline(newcomer);
        world.grant(ALICE, group, Intent::Add(vec![world.id(newcomer)]));

        // Mallory may do nothing in that group. She adds the newcomer to a few of her own.
        let key_package = package_in_log(&world, newcomer, group);
        world.intercept = Box::new(move |request| match &request.kind {
            Some(Kind::Claim(Claim { id, .. })) if reuses => {
                Some(vec![Claimed { id: *id, key_package: key_package.clone() }.into()])
            }
            _ => None,
        });
        for _ in 0..6 {
            let device = &mut world.phones[MALLORY].device;
            let junk = device.create_group("junk", Policy::open(), world.now_ms).unwrap();
            let outcome = world.grant(MALLORY, junk, Intent::Add(vec![world.id(newcomer)]));
            assert!(matches!(outcome, Outcome::Done { .. }));
        }
        world.intercept = Box::new(|_| None);

        world.send(ALICE, group, "Your shift starts on Monday");
        world.settle();
        world.skip_days(2);
        world.go_online(newcomer);
        world.settle();
        let heard = world.phones[newcomer].heard(group);
        assert_eq!(heard, ["Your shift starts on Monday"], "package reused: {reuses}");
    }
}

/// Has one phone make a group, and add another to it.
pub(crate) fn add_to_new_group(world: &mut World, by: usize, phone: usize) -> GroupId {
    let device = &mut world.phones[by].device;
    let group = device.create_group("shift", Policy::open(), world.now_ms).unwrap();
    assert!(matches!(
        world.grant(by, group, Intent::Add(vec![world.id(phone)])),
        Outcome::Done { .. }
    ));
    group
}

/// Answers every Claim with this package.
pub(crate) fn hand_out(world: &mut World, key_package: Bytes) {
    world.intercept = Box::new(move |request| match &request.kind {
        Some(Kind::Claim(Claim { id, .. })) => {
            Some(vec![Claimed { id: *id, key_package: key_package.clone() }.into()])
        }
        _ => None,
    });
}

fn holds_secret_of(world: &World, phone: usize, key_package: &[u8]) -> bool {
    let public = &key_package[4..];
    let mut packages = world.phones[phone].disk.iter().filter(|(key, _)| key[0] == 3);
    packages.any(|(_, value)| value.windows(public.len()).any(|it| it == public))
}

fn three_strangers() -> World {
    let mut world = World::new(1);
    (world.config.unaccepted, world.config.key_packages) = (Some(Quota::default()), Some(64));
    ["office", "victim", "mallory"].into_iter().for_each(|person| _ = world.enrol(person));
    world.settle();
    world
}

#[test]
fn a_used_secret_lasts_while_a_request_is_unopened_and_no_longer() {
    // Of 20 groups of one stranger, the relay offers only 16 at once.
    for count in [9, 20] {
        let mut world = three_strangers();
        let groups =
            Vec::from_iter((0..count).map(|_| add_to_new_group(&mut world, ALICE, READER)));
        let last = groups[count - 1];
        let key_package = package_in_log(&world, READER, last);
        world.send(ALICE, last, "Your shift starts on Monday");
        hand_out(&mut world, key_package.clone());
        add_to_new_group(&mut world, MALLORY, READER);
        world.skip_days(2);
        world.crash(READER);
        world.run(3 * HOUR_MS);

        for _ in 0..2 {
            for group in &groups {
                drop(world.phones[READER].device.accept(*group, world.now_ms));
            }
            world.run(5000);
        }
        assert_eq!(world.phones[READER].heard(last), ["Your shift starts on Monday"]);
        world.run(HOUR_MS / 4);
        assert!(!holds_secret_of(&world, READER, &key_package));
    }
}

#[test]
fn a_member_that_is_handed_a_key_package_cannot_spend_it_before_the_honest_welcome_is_made() {
    let mut world = three_strangers();
    let first = add_to_new_group(&mut world, MALLORY, READER);
    let key_package = package_in_log(&world, READER, first);
    world.run(HOUR_MS + HOUR_MS / 6);
    hand_out(&mut world, key_package.clone());
    let group = add_to_new_group(&mut world, ALICE, READER);
    assert!(world.phones[READER].events(group).all(|it| !matches!(it, GroupEvent::Gap { .. })));
    assert!(holds_secret_of(&world, READER, &key_package));
    world.run(HOUR_MS);
    assert!(!holds_secret_of(&world, READER, &key_package));
}

#[test]
fn a_stranger_cannot_make_a_device_drop_the_secret_of_a_welcome_that_waits() {
    // The control stays under the 1,000 secrets that a device keeps.
    for rounds in [10, 70] {
        let mut world = World::new(1);
        (world.config.unaccepted, world.config.key_packages) = (Some(Quota::default()), Some(16));
        ["office", "victim", "mallory"].into_iter().for_each(|person| _ = world.enrol(person));
        world.settle();
        let victim = world.id(READER);
        let found = |world: &mut World, by: usize| {
            let device = &mut world.phones[by].device;
            let group = device.create_group("shift", Policy::open(), world.now_ms).unwrap();
            world.grant(by, group, Intent::Add(vec![victim]));
            group
        };
        // The ninth group of one person waits, unopened, until the user accepts it.
        let junk = found(&mut world, MALLORY);
        let ninth = (0..9).map(|_| found(&mut world, ALICE)).collect::<Vec<_>>()[8];
        assert!(world.view(READER, ninth).request().unwrap().paused);
        world.send(ALICE, ninth, "Your shift starts on Monday");

        // Being added by its last resort makes a device stock 16 more packages.
        for round in 0..rounds {
            world.grant(MALLORY, junk, Intent::Remove(vec![victim]));
            for id in 8 * round..8 * round + 8 {
                request_as(&mut world, MALLORY, Claim { id, device: victim, ..<_>::default() });
            }
            world.grant(MALLORY, junk, Intent::Add(vec![victim]));
        }

        world.phones[READER].device.accept(ninth, world.now_ms).unwrap();
        world.settle();
        let heard = world.phones[READER].heard(ninth);
        assert_eq!(heard, ["Your shift starts on Monday"], "after {rounds} rounds");
    }
}

#[test]
fn a_member_that_came_in_during_a_gap_is_named_and_only_it_can_edit_its_words() {
    for poisoned in [false, true] {
        let (mut world, group) = World::with_group(4);
        let (bram, accomplice) = (world.enrol("bram"), world.enrol("accomplice"));
        world.settle();
        world.go_offline(READER);
        let mut timeline_writer = TimelineWriter::new(&world.phones[READER].device);
        let seen = world.phones[READER].history.len();

        // Mallory adds both by a commit whose membership tag is wrong, so the others reseat.
        let (epoch, key) = (world.view(MALLORY, group).epoch(), world.key(MALLORY));
        world.intercept = Box::new(move |request| {
            if let Some(Kind::Commit(commit)) = &mut request.kind
                && poisoned
                && Some(commit.epoch) == epoch
            {
                let mut bytes = commit.commit.to_vec();
                *bytes.last_mut().unwrap() ^= 1;
                commit.commit = bytes.into();
                *commit = commit.clone().signed(&key);
            }
            None
        });
        world.grant(MALLORY, group, Intent::Add(vec![world.id(bram), world.id(accomplice)]));
        world.run(10_000);
        let say = |world: &mut World, phone: usize, payload: Payload| {
            world.phones[phone].device.send(group, payload.to_bytes(), world.now_ms).unwrap();
            world.settle();
            world.relay.records(group).last().unwrap().number
        };
        let record = say(&mut world, bram, Payload::text("I vote against"));
        say(&mut world, accomplice, Payload::edit(record, "I vote in favour"));

        world.go_online(READER);
        world.settle();
        let phone = &world.phones[READER];
        let entries = timeline_writer.write(&phone.device, &phone.history[seen..], world.now_ms);
        let mut conversation = Conversation::new(group);
        (1..).zip(entries).for_each(|(position, entry)| _ = conversation.push(position, entry));
        let said = conversation.message(record).and_then(Item::said).unwrap();
        let shown = (&*said.sender.person, said.text());
        assert_eq!(shown, ("bram", Some("I vote against")), "poisoned: {poisoned}");
    }
}

#[test]
fn a_member_that_posts_anothers_ciphertext_raises_no_alarm_against_the_relay() {
    // Alice and Mallory collude, as two devices of one person can. Alice names either, or nobody.
    for named in [Some(ALICE), Some(MALLORY), None] {
        let (mut world, group) = World::with_group(3);
        let data = match named {
            Some(phone) => tagged_data(1, 7, world.id(phone)),
            None => sequence_data(1).to_vec(),
        };
        let mut keys = world.view(ALICE, group).keys().unwrap().clone();
        let ciphertext = keys.encrypt(b"\x01hi", &data, Padding::None, &mut world.rng).unwrap();
        request_as(
            &mut world,
            MALLORY,
            Post { group, ciphertext: ciphertext.into(), ..Default::default() },
        );
        world.run(5000);
        world.send(MALLORY, group, "her own");
        world.settle();
        let events = || world.phones[READER].events(group);
        assert_eq!(events().find(|it| matches!(it, GroupEvent::Alarm { .. })), None, "{named:?}");
        let flagged = events().any(|it| matches!(it, GroupEvent::Undecryptable { .. }));
        assert_eq!(flagged, named != Some(ALICE));
        assert_eq!(world.phones[READER].heard(group), ["her own"]);
    }
}

#[test]
fn a_replay_under_a_later_key_uses_up_nothing_even_if_the_gate_lets_it_through() {
    let (mut world, group) = World::with_group(3);
    world.send(ALICE, group, "one");
    world.send(MALLORY, group, "any message, so that her next number is Alice's");
    world.settle();
    let disk = world.phones[MALLORY].disk.clone();
    world.send(ALICE, group, "two");
    world.settle();
    let last = world.relay.records(group).pop().unwrap().body;
    let Some(Body::Message(two)) = last else { panic!("the last record is {last:?}") };
    let (replay, mallory) = (under_a_later_key(&disk, &two.ciphertext, 1000), world.id(MALLORY));
    world.tamper = Box::new(move |phone, mut notice| {
        if let (READER, Some(notice::Kind::Record(record))) = (phone, &mut notice.kind)
            && let Some(Body::Message(message)) = &mut record.body
            && message.sender == mallory
        {
            message.ciphertext = replay.clone();
        }
        vec![notice]
    });
    world.send(MALLORY, group, "in whose place the replay goes");
    world.settle();
    world.send(ALICE, group, "three");
    world.settle();
    assert!(world.phones[READER].heard(group).ends_with(&["two".into(), "three".into()]));
}

#[test]
fn a_commit_that_is_offered_again_months_later_has_the_package_that_was_claimed_again() {
    let mut world = World::new(1);
    world.config.key_packages = Some(0);
    let group = world.form_group(1, Policy::open());
    world.enrol("newcomer");
    world.settle();
    world.intercept =
        Box::new(|request| matches!(request.kind, Some(Kind::Commit(_))).then(Vec::new));
    world.request_change(ALICE, group, Intent::Add(vec![world.id(READER)]));
    world.run(1000);
    world.go_offline(ALICE);
    world.intercept = Box::new(|_| None);
    (0..15).for_each(|_| world.skip_days(10));
    world.go_offline(READER);
    world.go_online(ALICE);
    world.send(ALICE, group, "Your shift starts on Monday");
    world.settle();
    world.go_online(READER);
    world.settle();
    assert_eq!(world.phones[READER].heard(group), ["Your shift starts on Monday"]);
}

#[test]
fn a_package_that_is_used_just_before_it_expires_keeps_its_secret_until_the_seat_is_offered() {
    let (mut world, group) = World::with_group(1);
    // The Stock gets in only when its packages have two hours left.
    world.intercept =
        Box::new(|request| matches!(request.kind, Some(Kind::Stock(_))).then(Vec::new));
    world.enrol("newcomer");
    world.run(1000);
    world.go_offline(READER);
    world.intercept = Box::new(|_| None);
    world.skip_days(59);
    world.run(22 * HOUR_MS);
    world.go_online(READER);
    world.settle();

    // The newcomer's node learns of the commit late.
    world.tamper = Box::new(|_, notice| match notice.kind {
        Some(notice::Kind::Seat(_)) => Vec::new(),
        _ => vec![notice],
    });
    world.grant(ALICE, group, Intent::Add(vec![world.id(READER)]));
    package_in_log(&world, READER, group);
    world.send(ALICE, group, "Your shift starts on Monday");
    world.run(2 * HOUR_MS);
    world.tamper = Box::new(|_, notice| vec![notice]);
    world.crash(READER);
    world.settle();
    assert_eq!(world.phones[READER].heard(group), ["Your shift starts on Monday"]);
}

#[test]
fn a_welcome_that_has_outlived_its_package_is_called_expired_although_the_relays_time_lags() {
    let (mut world, group) = World::with_group(1);
    world.intercept =
        Box::new(|request| matches!(request.kind, Some(Kind::Stock(_))).then(Vec::new));
    world.enrol("newcomer");
    world.run(1000);
    world.go_offline(READER);
    world.intercept = Box::new(|_| None);
    world.skip_days(59);
    world.run(22 * HOUR_MS);
    world.go_online(READER);
    world.settle();
    let held = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let holder = std::rc::Rc::clone(&held);
    world.tamper = Box::new(move |_, notice| match notice.kind {
        Some(notice::Kind::Entry(_)) => {
            holder.replace(vec![notice]);
            Vec::new()
        }
        _ => vec![notice],
    });
    world.request_change(ALICE, group, Intent::Add(vec![world.id(READER)]));
    world.run(1000);
    world.go_offline(READER);

    // One node offers it no seat, so it erases the secret, by that node's time. Another is two days behind.
    world.skip_days(31);
    world.crash(READER);
    world.tamper = Box::new(|_, notice| match notice.kind {
        Some(notice::Kind::Seat(_)) => Vec::new(),
        _ => vec![notice],
    });
    world.go_online(READER);
    world.run(1000);
    world.go_offline(READER);
    world.tamper = Box::new(|_, mut notice| {
        if let Some(notice::Kind::Ready(ready)) = &mut notice.kind {
            ready.time_ms -= 48 * HOUR_MS;
        }
        vec![notice]
    });
    world.intercept =
        Box::new(move |request| matches!(request.kind, Some(Kind::Enter(_))).then(|| held.take()));
    world.go_online(READER);
    world.run(10_000);
    let causes = Vec::from_iter(world.phones[READER].events(group).filter_map(|it| match it {
        hawser_device::GroupEvent::Gap { cause, .. } => Some(*cause),
        _ => None,
    }));
    assert!(!causes.is_empty());
    let is_blamed = causes.contains(&hawser_device::GapCause::Unreadable);
    assert!(!is_blamed, "an expired Welcome was called unreadable");
}

/// Mallory posts a message after passing over each of these numbers of keys. Returns how many keys
/// the reader derived for nothing, and how many of the messages it read.
fn skip_keys(skips: impl Iterator<Item = usize>, is_spoilt: bool) -> (u64, usize) {
    let (mut world, group) = World::with_group(3);
    [ALICE, MALLORY].into_iter().for_each(|phone| world.go_offline(phone));
    let mut keys = world.view(MALLORY, group).keys().unwrap().clone();
    let first = keys.clone();
    for (sequence, skip) in (1..).zip(skips) {
        let data = tagged_data(sequence, 7, world.id(MALLORY));
        let mut seal = || keys.encrypt(b"\x01hi", &data, Padding::None, &mut world.rng).unwrap();
        let mut ciphertext = (0..=skip).map(|_| seal()).last().unwrap();
        if is_spoilt {
            // It moves no reader's ratchet, so the next can use the same key.
            *ciphertext.last_mut().unwrap() ^= 1;
            keys = first.clone();
        }
        request_as(
            &mut world,
            MALLORY,
            Post { group, ciphertext: ciphertext.into(), ..Default::default() },
        );
    }
    let before = hawser_mls::dealer::skipped_generations();
    world.settle();
    let events = world.phones[READER].events(group);
    let read = events.filter(|it| matches!(it, GroupEvent::Received(_))).count();
    (hawser_mls::dealer::skipped_generations() - before, read)
}

#[test]
fn a_member_cannot_make_readers_derive_a_thousand_keys_for_each_message() {
    for is_spoilt in [false, true] {
        let (derived, _) = skip_keys([999; 10].into_iter(), is_spoilt);
        assert!((999..=2040).contains(&derived), "{derived} keys were derived for ten messages");
    }
}

/// An honest sender burns at most two keys for each message, and a flight's worth at once.
#[test]
fn a_sender_that_burns_two_keys_for_every_message_loses_none() {
    let flights = (0..12 * 128).map(|at| if at % 128 == 0 { 256 } else { 0 });
    assert_eq!(skip_keys([1000].into_iter().chain(flights), false).1, 1 + 12 * 128);
    let flights = (0..6 * 256).map(|at| if at % 256 == 0 { 512 } else { 0 });
    assert_eq!(skip_keys([1000].into_iter().chain(flights), false).1, 1 + 6 * 256);
}

#[test]
fn nor_can_it_make_the_victim_of_a_poisoned_commit_do_so_when_it_reads_them_late() {
    let (mut world, group) = World::with_group(3);
    world.go_offline(READER);
    spoil_next_for(&mut world, READER, group);
    world.grant(ALICE, group, Intent::Rotate);
    world.settle();
    world.go_offline(MALLORY);
    let mut keys = world.view(MALLORY, group).keys().unwrap().clone();
    for sequence in 1..=10 {
        let data = tagged_data(sequence, 7, world.id(MALLORY));
        let seal = |_| keys.encrypt(b"\x01hi", &data, Padding::None, &mut world.rng).unwrap();
        let ciphertext = (0..1000).map(seal).collect::<Vec<_>>().pop().unwrap().into();
        request_as(&mut world, MALLORY, Post { group, ciphertext, ..Default::default() });
    }
    world.settle();
    let before = hawser_mls::dealer::skipped_generations();
    world.go_online(READER);
    world.run(60_000);
    let derived = hawser_mls::dealer::skipped_generations() - before;
    assert!(world.phones[READER].events(group).any(|it| matches!(it, GroupEvent::Gap { .. })));
    assert!((999..=2040).contains(&derived), "{derived} keys were derived for ten messages");
}
