//! Handing over the secrets of missed epochs gives nobody what they could not read, and costs little.

use std::collections::BTreeSet;

use hawser_device::{GroupEvent, Intent, RelayMisbehaviour};
use hawser_mls::Padding;
use hawser_mls::epoch_recovery::{self, Head};
use hawser_protocol::wire::{Policy, Post, Subject, Who, notice, record::Body};
use hawser_protocol::{DeviceId, GroupId, Purpose, tagged_data};
use serde::{Deserialize, Serialize};

use crate::epoch_recovery::{a_week, come_back, cut_off, inject, say, spoiling};
use crate::intents::strict;
use crate::world::World;

mod abuse;
mod late_suppliers;

const PAYLOAD: u8 = 1;
const WANT: u8 = 4;
const ANSWER: u8 = 5;
const WAITING: u8 = 0x80;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Want {
    key: [u8; 32],
    round: u64,
    epochs: Vec<(u64, u64)>,
    awaited: Vec<DeviceId>,
    tried: Vec<DeviceId>,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    asker: DeviceId,
    round: u64,
    is_partial: bool,
    sealed: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Share {
    Masked(u64, [u8; 32]),
    Sealed(u64, Vec<u8>),
}

/// One who has a phone's keys, which is switched off from then on.
struct Impostor {
    phone: usize,
    group: GroupId,
    keys: hawser_mls::Group,
}

impl Impostor {
    fn new(world: &mut World, phone: usize, group: GroupId) -> Self {
        let keys = world.view(phone, group).keys().unwrap().clone();
        world.go_offline(phone);
        Self { phone, group, keys }
    }

    fn post(&mut self, world: &mut World, purpose: Purpose, kind: u8, body: &impl Serialize) {
        let id = world.id(self.phone);
        let sequence = world.relay.host.sequencer.next_sequence(id, self.group).unwrap();
        let data = purpose.mark(tagged_data(sequence, 0, id));
        let plaintext = [vec![kind], postcard::to_stdvec(body).unwrap()].concat();
        let ciphertext = self.keys.encrypt(&plaintext, &data, Padding::None, &mut world.rng);
        inject(
            world,
            self.phone,
            Post {
                group: self.group,
                ciphertext: ciphertext.unwrap().into(),
                ..Default::default()
            }
            .into(),
        );
    }

    /// The epochs for which it is given anything when it asks for all.
    fn ask(&mut self, world: &mut World) -> Vec<u64> {
        self.ask_as(world, &Want::default())
    }

    fn ask_as(&mut self, world: &mut World, model: &Want) -> Vec<u64> {
        let shares = self.shares(world, model).into_iter();
        let epochs = shares.map(|(Share::Masked(epoch, _) | Share::Sealed(epoch, _))| epoch);
        BTreeSet::from_iter(epochs).into_iter().collect()
    }

    fn shares(&mut self, world: &mut World, model: &Want) -> Vec<Share> {
        let (private, key) = epoch_recovery::key_pair(&mut world.rng);
        // It claims to have the link before each, or it would be given only what follows from a seal.
        for first in [0, 1] {
            let epochs = Vec::from_iter((first..100).step_by(2).map(|it| (it, it + 1)));
            self.post(world, Purpose::Want, WANT | WAITING, &Want { key, epochs, ..model.clone() });
        }
        let answers = overheard::<Answer>(world, self.group, self.keys.clone(), ANSWER);
        let opened =
            answers.iter().filter_map(|it| epoch_recovery::open_answer(&private, &it.sealed));
        opened.flat_map(|it| postcard::from_bytes::<Vec<Share>>(&it).unwrap()).collect()
    }
}

/// The contents of this kind that these keys open.
fn overheard<T: for<'a> Deserialize<'a>>(
    world: &World,
    group: GroupId,
    mut keys: hawser_mls::Group,
    kind: u8,
) -> Vec<T> {
    let read = |body| match body {
        Some(Body::Message(it)) => keys.decrypt(&it.ciphertext).ok().map(|it| it.plaintext),
        _ => None,
    };
    let all = world.relay.records(group).into_iter().map(|it| it.body).filter_map(read);
    all.filter(|it| it[0] & !WAITING == kind)
        .map(|it| postcard::from_bytes(&it[1..]).unwrap())
        .collect()
}

fn logged(world: &World, group: GroupId, purpose: Purpose) -> usize {
    let bodies = world.relay.records(group).into_iter().filter_map(|record| record.body);
    bodies
        .filter(|it| matches!(it, Body::Message(it) if Purpose::of(&it.ciphertext) == purpose))
        .count()
}

fn epoch(world: &World, group: GroupId) -> u64 {
    world.view(0, group).epoch().unwrap()
}

fn head(world: &World, group: GroupId) -> Head {
    Head::of(world.view(0, group).keys().unwrap().public())
}

/// Every 32 bytes in a row on a phone's disk.
fn windows(world: &World, phone: usize) -> impl Iterator<Item = &[u8; 32]> {
    world.phones[phone].disk.values().flat_map(|value| value.array_windows())
}

/// How many of these consecutive epochs a phone's disk opens, given the link of the one before.
fn chain(world: &World, phone: usize, link: &[u8], heads: &[Head]) -> usize {
    let mut link = link.to_vec();
    let opens = |head: &&Head| {
        let past = windows(world, phone).find_map(|masked| head.unmask(&link, masked));
        past.map(|past| link = past.link.to_vec()).is_some()
    };
    heads.iter().take_while(opens).count()
}

#[test]
fn a_false_request_gets_nothing_from_before_the_askers_seat_or_its_last_commit() {
    for rotates in [false, true] {
        let (mut world, group) = World::with_group(4);
        let victims = spoiling(&mut world);
        world.grant(0, group, Intent::Remove(vec![world.id(3)]));
        world.grant(0, group, Intent::Rotate);
        world.grant(0, group, Intent::Add(vec![world.id(3)]));
        let mut first = epoch(&world, group);
        if rotates {
            world.grant(3, group, Intent::Rotate);
            first = epoch(&world, group) + 1;
        }
        world.grant(0, group, Intent::Rotate);
        cut_off(&mut world, &victims, 0, &[3], group);
        assert_eq!(Impostor::new(&mut world, 3, group).ask(&mut world).first(), Some(&first));
    }
    let (mut world, group) = World::with_group(4);
    world.grant(0, group, Intent::Rotate);
    assert_eq!(Impostor::new(&mut world, 3, group).ask(&mut world), [], "it has not rejoined");
}

#[test]
fn nor_anything_from_between_two_gaps_nor_from_one_that_the_phone_has_said_is_over() {
    for speaks in [false, true] {
        let (mut world, group) = World::with_group(4);
        let victims = spoiling(&mut world);
        world.grant(3, group, Intent::Rotate);
        let first = epoch(&world, group) + 1;
        cut_off(&mut world, &victims, 0, &[3], group);
        let between = epoch(&world, group);
        world.run(10_000);
        world.grant(0, group, Intent::Rotate);
        if speaks {
            say(&mut world, 3, group, "all is well");
        }
        world.grant(3, group, Intent::Rotate);
        let second = epoch(&world, group) + 1;
        world.run(10_000);
        cut_off(&mut world, &victims, 0, &[3], group);
        let given = Impostor::new(&mut world, 3, group).ask(&mut world);
        assert!(given.iter().all(|it| !(between..second).contains(it)), "{given:?}");
        assert_eq!((given.contains(&first), given.contains(&second)), (!speaks, true));
    }
}

#[test]
fn nothing_is_given_to_a_device_whose_removal_or_revocation_the_supplier_has_asked_for() {
    for going in ["staying", "removed", "revoked"] {
        let (mut world, group) = World::with_group(3);
        let victims = spoiling(&mut world);
        world.go_offline(1);
        cut_off(&mut world, &victims, 0, &[2], group);
        world.grant(0, group, Intent::Rotate);
        let mut thief = Impostor::new(&mut world, 2, group);
        // The relay sits on the request.
        world.intercept = Box::new(|it| (it.about().subject != Subject::Post).then(Vec::new));
        let (stolen, now_ms) = (world.id(2), world.now_ms);
        match going {
            "removed" => _ = world.request_change(0, group, Intent::Remove(vec![stolen])),
            "revoked" => world.phones[0].device.revoke(stolen, now_ms),
            _ => {}
        }
        assert_eq!(thief.ask(&mut world).is_empty(), going != "staying", "{going}");
    }
}

#[test]
fn a_removed_device_with_all_its_keys_and_the_whole_log_opens_no_epoch_that_is_handed_over() {
    let (mut world, group) = World::with_group(4);
    let victims = spoiling(&mut world);
    world.go_offline(3);
    cut_off(&mut world, &victims, 1, &[3], group);
    let keys = world.view(1, group).keys().unwrap().clone();
    world.grant(0, group, Intent::Remove(vec![world.id(1)]));
    let (next, link, leaf) = (head(&world, group), keys.link(), keys.leaf_secret());
    say(&mut world, 0, group, "not for 1");
    assert_eq!(chain(&world, 0, &link, std::slice::from_ref(&next)), 1, "the control");
    come_back(&mut world, [3]);
    assert_eq!(world.phones[3].heard(group), ["not for 1"]);
    assert!(overheard::<Answer>(&world, group, keys, ANSWER).is_empty());
    let sent =
        world.requests.iter().map(|(_, it)| hawser_protocol::wire::Message::encode_to_vec(it));
    for bytes in sent {
        assert!(
            bytes.array_windows().all(|it| next.unmask(&link, it).or(next.confirm(it)).is_none())
        );
        assert!(bytes.windows(80).all(|it| next.unseal(&leaf, it).is_none()));
    }
}

#[test]
fn a_false_answer_only_delays_the_true_one() {
    let (mut world, group) = World::with_group(4);
    let victims = spoiling(&mut world);
    world.go_offline(3);
    cut_off(&mut world, &victims, 0, &[2, 3], group);
    say(&mut world, 1, group, "after the reseat");
    world.run(10_000);
    cut_off(&mut world, &victims, 0, &[3], group);
    say(&mut world, 1, group, "missed");
    [0, 1, 2].into_iter().for_each(|phone| world.go_offline(phone));
    come_back(&mut world, [3]);
    // Phone 0 reads the request, and its own answer is kept from the relay.
    world.intercept = Box::new(|it| (it.about().subject == Subject::Post).then(Vec::new));
    world.witness = 0;
    world.go_online(0);
    world.run(1000);
    let mut liar = Impostor::new(&mut world, 0, group);
    world.intercept = Box::new(|_| None);
    for _ in 0..5 {
        let want: Want = overheard(&world, group, world.first_keys(), WANT).pop().unwrap();
        let shares = Vec::from_iter((0..20).map(|epoch| Share::Masked(epoch, [7; 32])));
        let shares = postcard::to_stdvec(&shares).unwrap();
        let sealed = epoch_recovery::seal_answer(&want.key, &shares, &mut world.rng).unwrap();
        let answer = Answer { asker: world.id(3), round: want.round, is_partial: true, sealed };
        liar.post(&mut world, Purpose::Answer, ANSWER, &answer);
    }
    assert_eq!(world.phones[3].heard(group), ["after the reseat"]);
    assert_eq!(logged(&world, group, Purpose::Want), 2, "a liar makes it ask once more");
    come_back(&mut world, [2]);
    assert_eq!(world.phones[3].heard(group), ["after the reseat", "missed"]);
}

#[test]
fn false_requests_are_answered_at_a_bounded_rate() {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(1);
    cut_off(&mut world, &victims, 0, &[2], group);
    let mut liar = Impostor::new(&mut world, 2, group);
    // These 200 requests take 200 s.
    (0..100).for_each(|_| _ = liar.ask(&mut world));
    assert!((32..=32 + 20).contains(&logged(&world, group, Purpose::Answer)));
}

#[test]
fn answers_inside_a_gap_may_move_a_ratchet_further_than_a_sender_may_skip() {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    cut_off(&mut world, &victims, 0, &[2], group);
    let mut supplier = Impostor::new(&mut world, 1, group);
    (0..1100).for_each(|_| supplier.post(&mut world, Purpose::Answer, ANSWER, &()));
    supplier.post(&mut world, Purpose::Message, PAYLOAD, b"words");
    come_back(&mut world, [2]);
    assert_eq!(world.phones[2].heard(group), ["words"]);
}

#[test]
fn the_right_to_ask_is_no_right_to_post() {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy { post: Who::Admins.into(), ..strict() });
    let mut liar = Impostor::new(&mut world, 2, group);
    liar.post(&mut world, Purpose::Want, PAYLOAD, b"hello");
    liar.post(&mut world, Purpose::Answer, PAYLOAD, b"hello");
    liar.post(&mut world, Purpose::Message, PAYLOAD, b"hello");
    liar.post(&mut world, Purpose::Want, WANT, &vec![0u8; 13 << 10]);
    let counts = [Purpose::Want, Purpose::Answer, Purpose::Message];
    assert_eq!(counts.map(|it| logged(&world, group, it)), [1, 1, 0]);
    assert!(world.phones[1].heard(group).is_empty());
}

#[test]
fn no_disk_holds_the_secret_or_the_link_of_an_epoch_that_it_has_left() {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    let mut past = Vec::new();
    for round in 0..4 {
        past.push((world.view(1, group).keys().unwrap().link(), head(&world, group)));
        say(&mut world, 0, group, "words");
        cut_off(&mut world, &victims, 0, if round == 1 { &[2] } else { &[] }, group);
    }
    let leaks = |world: &World, phone: usize| {
        let opens = |it: &[u8; 32]| {
            past.iter().any(|(link, head)| **link == *it || head.confirm(it).is_some())
        };
        windows(world, phone).any(opens)
    };
    [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
    come_back(&mut world, [2]);
    assert!(leaks(&world, 2), "the control: a victim keeps its link until it is answered");
    come_back(&mut world, [0, 1]);
    assert_eq!(world.phones[2].heard(group).len(), 4);
    assert!((0..3).all(|phone| !leaks(&world, phone)));
}

#[test]
fn a_disk_with_the_secret_of_its_key_package_opens_no_epoch_from_its_first_key_change_on() {
    let (mut world, group) = World::with_group(3);
    // Phone 2 shows nothing, so all is kept for it. The link is what the Welcome would give a thief.
    world.go_offline(2);
    let link = world.view(1, group).keys().unwrap().link();
    let mut heads = Vec::new();
    for committer in [0, 0, 1, 0, 0] {
        world.grant(committer, group, Intent::Rotate);
        heads.push(head(&world, group));
    }
    assert_eq!([0, 1].map(|phone| chain(&world, phone, &link, &heads)), [5, 2]);
}

#[test]
fn a_mask_leaves_the_disk_once_every_member_has_shown_a_later_epoch_or_after_sixty_days() {
    for speaks in [true, false] {
        let (mut world, group) = World::with_group(3);
        let link = world.view(0, group).keys().unwrap().link();
        world.grant(0, group, Intent::Rotate);
        let heads = [head(&world, group)];
        say(&mut world, 1, group, "here");
        (0..2).for_each(|_| world.skip_days(29));
        assert_eq!(chain(&world, 0, &link, &heads), 1);
        if speaks {
            say(&mut world, 2, group, "here")
        } else {
            world.skip_days(2)
        }
        assert_eq!(chain(&world, 0, &link, &heads), 0);
    }
}

#[test]
fn a_device_that_starts_with_a_fast_clock_keeps_its_masks_while_a_relay_may_yet_correct_it() {
    let (mut world, group) = World::with_group(3);
    world.grant(0, group, Intent::Rotate);
    let (disk, config) = (world.phones[0].disk.clone(), world.config.clone());
    let mut device = hawser_device::Device::resume(disk, config, [1; 32]).unwrap();
    let mut erases_after = |after_ms: u64| {
        device.retry_group(group, world.now_ms + 365 * crate::world::DAY_MS + after_ms).unwrap();
        let batch = device.poll_batch().inspect(|_| device.handle_saved());
        batch.is_some_and(|it| it.changes.iter().any(|(_, value)| value.is_none()))
    };
    assert_eq!([0, 3000, 5000].map(&mut erases_after), [false, false, true]);
}

#[test]
fn a_relay_that_replays_or_reorders_inside_a_gap_is_exposed_and_repeats_nothing() {
    // Each is the message whose record is altered, and the one that is served in its place.
    for (place, copy) in [(2, 1), (3, 2), (4, 2), (4, 3)] {
        let (mut world, group) = World::with_group(3);
        let victims = spoiling(&mut world);
        world.go_offline(2);
        say(&mut world, 1, group, "1");
        cut_off(&mut world, &victims, 0, &[2], group);
        ["2", "3", "4"].into_iter().for_each(|text| say(&mut world, 1, group, text));
        let is_copy = |it: &Body| matches!(it, Body::Message(it) if it.sequence == copy);
        let copy = world.relay.records(group).into_iter().filter_map(|it| it.body).find(is_copy);
        let (mut spoil, sender) =
            (std::mem::replace(&mut world.tamper, Box::new(|_, it| vec![it])), world.id(1));
        world.tamper = Box::new(move |phone, mut notice| {
            if let Some(notice::Kind::Record(record)) = &mut notice.kind
                && matches!(&record.body, Some(Body::Message(it)) if (phone, it.sender, it.sequence) == (2, sender, place))
            {
                record.body = copy.clone();
            }
            spoil(phone, notice)
        });
        come_back(&mut world, [2]);
        let heard = world.phones[2].heard(group);
        assert!(heard.len() >= 2 && heard.is_sorted_by(|a, b| a < b), "{heard:?}");
        let is_alarm = |it: &GroupEvent| {
            matches!(it, GroupEvent::Alarm { misbehaviour: RelayMisbehaviour::Replayed { .. }, .. })
        };
        assert!(world.phones[2].events(group).any(is_alarm));
    }
}

#[test]
fn a_message_that_nobody_supplies_is_given_up_after_sixty_days_and_its_keys_are_wiped() {
    let (mut world, group, victims) = a_week(strict(), None);
    let size = |world: &World| world.phones[victims[0]].disk.len();
    (0..8).for_each(|phone| world.go_offline(phone));
    come_back(&mut world, [victims[0]]);
    (0..2).for_each(|_| world.skip_days(26));
    let (delayed, before) = (world.view(victims[0], group).delayed(), size(&world));
    assert_eq!(delayed, 7);
    world.skip_days(9);
    let events = world.phones[victims[0]].events(group);
    assert_eq!(events.filter(|it| matches!(it, GroupEvent::Undecryptable { .. })).count(), 7);
    assert_eq!(world.view(victims[0], group).delayed(), 0);
    assert!(size(&world) < before && logged(&world, group, Purpose::Want) <= 8);
}

#[test]
#[ignore = "a measurement"]
fn what_a_member_of_8000_pays() {
    const MEMBERS: usize = 8000;
    let mut world = World::new(1);
    for n in 0..MEMBERS {
        // Phone 1 keeps nothing in escrow, and is the control for phone 2.
        world.config.suppliers = (n == 1).then_some(0);
        let phone = world.enrol(&format!("p{n}"));
        world.run(300);
        if phone > 0 {
            world.go_offline(phone);
        }
    }
    let device = &mut world.phones[0].device;
    let group = device.create_group("dock 7", Policy::open(), world.now_ms).unwrap();
    world.grant(0, group, Intent::Add((1..MEMBERS).map(|phone| world.id(phone)).collect()));
    let catch_up = |world: &mut World, what: &str| {
        for phone in [1, 2] {
            let start = std::time::Instant::now();
            world.go_online(phone);
            world.settle();
            world.go_offline(phone);
            let bytes: usize = world.phones[phone].disk.values().map(Vec::len).sum();
            println!("{what}: phone {phone} took {:?}, and stores {bytes} bytes", start.elapsed());
        }
    };
    catch_up(&mut world, "joining");
    (0..100).for_each(|_| _ = world.grant(0, group, Intent::Rotate));
    catch_up(&mut world, "100 commits");
}
