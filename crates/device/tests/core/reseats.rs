//! Whoever poisons a group cannot also keep its members out of the reseat that recovers it.

use bytes::Bytes;
use hawser_chat::timeline::{Kind, TimelineWriter};
use hawser_device::{Intent, Limit, Quota, Status};
use hawser_mls::codec::Encode;
use hawser_mls::dealer::packages_checked;
use hawser_mls::{KeyPackage, LeafIndex, SigningKey};
use hawser_protocol::GroupId;
use hawser_protocol::wire::record::Body;
use hawser_protocol::wire::{Ask, Claim, Need, Policy, Request, Shelf, Stock, notice, request};
use hawser_sequencer::{Origin, Output};

use crate::insiders::{add_to_new_group, hand_out};
use crate::world::World;

const MALLORY: usize = 1;

/// Mallory commits a rotation whose membership tag is wrong, so that nobody can read it.
pub(crate) fn poison(world: &mut World, group: GroupId) {
    let (epoch, key) = (world.view(MALLORY, group).epoch(), world.key(MALLORY));
    world.intercept = Box::new(move |request| {
        if let Some(request::Kind::Commit(commit)) = &mut request.kind
            && Some(commit.epoch) == epoch
        {
            let mut bytes = commit.commit.to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            commit.commit = bytes.into();
            *commit = commit.clone().signed(&key);
        }
        None
    });
    world.request_change(MALLORY, group, Intent::Rotate);
}

/// The committer of each reseat.
pub(crate) fn reseaters(world: &World, group: GroupId) -> Vec<usize> {
    let reseater = |body| match body {
        Body::Commit(it) if !it.welcome.is_empty() => {
            (0..world.phones.len()).find(|phone| world.id(*phone) == it.committer)
        }
        _ => None,
    };
    world.relay.records(group).into_iter().filter_map(|it| reseater(it.body?)).collect()
}

#[test]
fn a_reseat_that_leaves_out_its_victims_is_ground_for_another() {
    let (online, members) = (100, 110);
    // In the control Mallory reseats everyone that she was asked to.
    for reseated in [usize::MAX, 1] {
        let (mut world, group) = World::with_group(members);
        world.run(60_000);
        (online..members).for_each(|phone| world.go_offline(phone));
        // She knows what is coming, so hers is the first report and the first rejoin.
        world.phones.iter_mut().for_each(|phone| phone.disk_ms = 20);
        world.phones[MALLORY].disk_ms = 0;
        world.tamper = Box::new(move |phone, mut notice| {
            if let (MALLORY, Some(notice::Kind::Turn(turn))) = (phone, &mut notice.kind) {
                turn.reseat.truncate(reseated);
            }
            vec![notice]
        });
        poison(&mut world, group);
        world.run(1000);
        assert_eq!(reseaters(&world, group).first(), Some(&MALLORY));

        let has_keys = |world: &World, phone| world.view(phone, group).status() == Status::Member;
        let mut seconds = 1;
        while !(0..online).all(|phone| has_keys(&world, phone)) && seconds < 3600 {
            world.run(1000);
            seconds += 1;
        }
        world.grant(0, group, Intent::Remove(vec![world.id(MALLORY)]));
        for day in 0..7 {
            world.send(0, group, &format!("day {day}"));
            world.settle();
            world.skip_days(1);
        }
        (online..members).for_each(|phone| world.go_online(phone));
        world.settle();
        let heard = Vec::from_iter((online..members).map(|it| world.phones[it].heard(group).len()));
        assert!(
            seconds <= 30 && heard == [7; 10],
            "after a reseat of {reseated}, those online had keys in {seconds} s, and those \
             offline read {heard:?} of 7 later messages; the reseats were by {:?}",
            reseaters(&world, group)
        );
    }
}

fn request_as(world: &mut World, phone: usize, request: impl Into<Request>) {
    let origin = Origin { node: 0, session: 999, device: world.id(phone), near: true };
    let host = &mut world.relay.host;
    host.sequencer.handle_request(host.now, origin, request.into());
}

fn last_resort(world: &World, phone: usize) -> KeyPackage {
    let stocked = |(by, request): &(usize, Request)| match &request.kind {
        Some(request::Kind::Stock(it)) if *by == phone => {
            KeyPackage::from_bytes(&it.last_resort).ok()
        }
        _ => None,
    };
    world.requests.iter().rev().find_map(stocked).unwrap()
}

/// A package of the signer's own, but for the encryption key of its leaf.
fn with_leaf_key(mut package: KeyPackage, leaf_key: &[u8], signer: &SigningKey) -> Bytes {
    let leaf = package.leaf_node.clone();
    let mut fields = leaf.fields();
    fields.encryption_key = leaf_key;
    (package.leaf_node, package.signature) = (fields.sign(signer, &[], LeafIndex(0)), Vec::new());
    let unsigned = package.encoded();
    package.signature = signer.sign("KeyPackageTBS", &unsigned[..unsigned.len() - 1]).into();
    package.to_bytes().into()
}

#[test]
fn a_member_cannot_keep_another_out_of_a_reseat_by_copying_its_public_key() {
    const VICTIM: usize = 7;
    // In the control Mallory stocks a last resort with her own key.
    for owner in [MALLORY, VICTIM] {
        let (mut world, group) = World::with_group(8);
        world.run(60_000);
        world.go_offline(VICTIM);
        // Anyone is handed a device's last resort after claiming their share of its packages.
        let (device, copied) = (world.id(VICTIM), last_resort(&world, owner));
        (1..4)
            .for_each(|id| request_as(&mut world, MALLORY, Claim { id, device, ..<_>::default() }));
        let (own, key) = (last_resort(&world, MALLORY), world.key(MALLORY));
        let last_resort = with_leaf_key(own, copied.leaf_node.encryption_key(), &key);
        request_as(&mut world, MALLORY, Stock { batch: 100, one_time: Vec::new(), last_resort });
        world.run(100);

        world.phones[MALLORY].disk_ms = 20;
        poison(&mut world, group);
        world.run(10_000);
        let reseaters = reseaters(&world, group);
        assert!(!reseaters.is_empty() && !reseaters.contains(&MALLORY), "{reseaters:?}");
        world.send(0, group, "after the reseat");
        world.settle();
        world.go_online(VICTIM);
        world.settle();
        assert_eq!(world.phones[VICTIM].heard(group), ["after the reseat"], "a key of {owner}");
    }
}

/// Mallory's leaf has the key of the victim's last resort, and her own last resort is unfit, so a
/// reseat leaves that leaf in place. The victim is offline, and has this many one-time packages.
fn heard_after_a_copy_in_the_tree(one_time: u32) -> Vec<String> {
    const VICTIM: usize = 7;
    let mut world = World::new(1);
    world.config.key_packages = Some(one_time);
    (0..8).for_each(|n| _ = world.enrol(&format!("p{n}")));
    world.settle();
    [MALLORY, VICTIM].into_iter().for_each(|phone| world.go_offline(phone));
    let (own, key) = (last_resort(&world, MALLORY), world.key(MALLORY));
    let copy = |world: &World, phone| {
        with_leaf_key(own.clone(), last_resort(world, phone).leaf_node.encryption_key(), &key)
    };
    let device = &mut world.phones[0].device;
    let group = device.create_group("dock 7", Policy::open(), world.now_ms).unwrap();
    world.grant(0, group, Intent::Add((2..8).map(|phone| world.id(phone)).collect()));
    if one_time == 0 {
        // The victim entered by its last resort, so it must give that key up before it can be copied.
        world.go_online(VICTIM);
        world.settle();
        world.grant(VICTIM, group, Intent::Rotate);
        world.go_offline(VICTIM);
    }
    let stock = Stock { batch: 100, one_time: Vec::new(), last_resort: copy(&world, VICTIM) };
    request_as(&mut world, MALLORY, stock);
    world.run(100);
    world.grant(0, group, Intent::Add(vec![world.id(MALLORY)]));
    let stock = Stock { batch: 101, one_time: Vec::new(), last_resort: copy(&world, 2) };
    request_as(&mut world, MALLORY, stock);
    world.run(60_000);

    crate::poison::poison(&mut world, 6, group);
    world.run(10_000);
    assert_eq!(reseaters(&world, group).len(), 1);
    world.send(0, group, "after the reseat");
    world.run(1000);
    world.go_online(VICTIM);
    world.run(10_000);
    world.phones[VICTIM].heard(group)
}

#[test]
fn nor_can_it_do_so_by_putting_that_key_in_the_tree() {
    assert_eq!(heard_after_a_copy_in_the_tree(4), ["after the reseat"]);
}

#[test]
fn a_member_with_no_one_time_package_left_is_reseated_although_its_key_was_copied() {
    assert_eq!(heard_after_a_copy_in_the_tree(0), ["after the reseat"], "it was left out");
}

#[test]
fn a_one_time_package_that_a_reseat_borrowed_is_replaced_and_its_secret_kept() {
    const VICTIM: usize = 7;
    let mut world = World::new(1);
    world.config.key_packages = Some(16);
    let group = world.form_group(8, Policy::open());
    world.run(60_000);
    world.go_offline(VICTIM);
    let (own, copied) = (last_resort(&world, MALLORY), last_resort(&world, VICTIM));
    let last_resort = with_leaf_key(own, copied.leaf_node.encryption_key(), &world.key(MALLORY));
    request_as(&mut world, MALLORY, Stock { batch: 100, one_time: Vec::new(), last_resort });
    world.run(100);
    world.phones[MALLORY].disk_ms = 20;
    poison(&mut world, group);
    world.run(10_000);

    let before = world.requests.len();
    world.go_online(VICTIM);
    world.run(3 * 3_600_000);
    let is_stock = |it: &&(usize, Request)| {
        matches!(it, (VICTIM, Request { kind: Some(request::Kind::Stock(_)) }))
    };
    assert_eq!(world.requests[before..].iter().filter(is_stock).count(), 1);
    let key = world.view(VICTIM, group).keys().unwrap().own_member().encryption_key().to_vec();
    assert_ne!(key, copied.leaf_node.encryption_key());
    // The store's keys for packages begin with 3.
    let mut packages = world.phones[VICTIM].disk.iter().filter(|(key, _)| key[0] == 3);
    assert!(packages.any(|(_, it)| it.windows(key.len()).any(|it| it == key)));
}

/// Mallory has a reseat borrow a one-time package of phone 7's, which is offline. She then adds
/// that phone to a group of her own with the same package.
fn spend_a_borrowed_package(world: &mut World, group: GroupId) {
    world.run(60_000);
    world.go_offline(7);
    let (own, copied) = (last_resort(world, MALLORY), last_resort(world, 7));
    let last_resort = with_leaf_key(own, copied.leaf_node.encryption_key(), &world.key(MALLORY));
    request_as(world, MALLORY, Stock { batch: 100, one_time: Vec::new(), last_resort });
    world.run(100);
    world.phones[MALLORY].disk_ms = 20;
    poison(world, group);
    world.run(10_000);
    let stocked = |(by, request): &(usize, Request)| match &request.kind {
        Some(request::Kind::Stock(it)) if *by == 7 => it.one_time.last().cloned(),
        _ => None,
    };
    let borrowed = world.requests.iter().rev().find_map(stocked).unwrap();
    hand_out(world, borrowed);
    add_to_new_group(world, MALLORY, 7);
    world.intercept = Box::new(|_| None);
}

#[test]
fn a_borrowed_package_keeps_its_secret_while_the_reseated_group_is_paused() {
    let mut world = World::new(1);
    let quota = Quota { bytes: Limit { each: 50_000, total: 1 << 20 }, ..Quota::default() };
    world.config.key_packages = Some(16);
    (0..7).for_each(|n| _ = world.enrol(&format!("p{n}")));
    world.config.unaccepted = Some(quota);
    let victim = world.enrol("p7");
    world.settle();
    let device = &mut world.phones[0].device;
    let group = device.create_group("dock 7", Policy::open(), world.now_ms).unwrap();
    world.grant(0, group, Intent::Add((1..8).map(|phone| world.id(phone)).collect()));
    world.send(0, group, &".".repeat(50_000));
    world.settle();
    assert!(world.view(victim, group).request().unwrap().paused);

    spend_a_borrowed_package(&mut world, group);
    world.send(0, group, "after the reseat");
    world.go_online(victim);
    world.run(3 * 3_600_000);
    world.phones[victim].device.accept(group, world.now_ms).unwrap();
    world.settle();
    assert_eq!(world.phones[victim].heard(group)[1..], ["after the reseat"]);
}

#[test]
fn a_borrowed_package_is_taken_off_the_shelf_although_a_crash_lost_the_stock() {
    let mut world = World::new(1);
    world.config.key_packages = Some(16);
    let group = world.form_group(8, Policy::open());
    spend_a_borrowed_package(&mut world, group);
    world.intercept =
        Box::new(|request| matches!(request.kind, Some(request::Kind::Stock(_))).then(Vec::new));
    world.go_online(7);
    world.run(2000);
    world.crash(7);
    world.intercept = Box::new(|_| None);
    world.run(3 * 3_600_000);

    assert_that_an_honest_addition_reaches_phone_7(&mut world, 15);
}

#[test]
fn a_borrowed_package_is_taken_off_the_shelf_of_a_device_that_has_no_room_for_new_ones() {
    let mut world = World::new(1);
    world.config.key_packages = Some(16);
    let group = world.form_group(8, Policy::open());
    // It is told that its packages have all been claimed, until it holds nearly 1,000 secrets.
    for batch in 1..100 {
        world.tell(7, Shelf { batch, one_time: 0, last_resort: true });
        world.settle();
        if world.phones[7].disk.keys().filter(|key| key[0] == 3).count() > 1000 - 16 {
            break;
        }
    }
    spend_a_borrowed_package(&mut world, group);
    world.go_online(7);
    world.run(3 * 3_600_000);
    assert_that_an_honest_addition_reaches_phone_7(&mut world, 16);
}

fn assert_that_an_honest_addition_reaches_phone_7(world: &mut World, shelved: u64) {
    // Four people use up all but the last of the packages that the relay had.
    world.go_offline(7);
    let device = world.id(7);
    for (phone, claims) in [(2, shelved - 8), (3, 4), (4, 2), (5, 1)] {
        (0..claims).for_each(|id| request_as(world, phone, Claim { id, device, ..<_>::default() }));
        world.run(1000);
    }
    let honest = add_to_new_group(world, 6, 7);
    world.send(6, honest, "welcome");
    world.settle();
    world.go_online(7);
    world.settle();
    assert_eq!(world.phones[7].heard(honest), ["welcome"]);
}

#[test]
fn unfit_packages_do_not_multiply_the_work_of_a_reseat() {
    const MEMBERS: usize = 1000;
    // Mallory's spare devices stock unfit last resorts. In the control all have the same fault.
    let [control, chained] = [false, true].map(|chained| {
        let mut world = World::new(1);
        (0..2).for_each(|n| _ = world.enrol(&format!("p{n}")));
        world.settle();
        let mut spares = Vec::from_iter((0..63).map(|_| world.enrol_sibling(MALLORY)));
        (world.phones.len()..MEMBERS).for_each(|n| _ = world.enrol(&format!("p{n}")));
        world.settle();
        (2..MEMBERS).for_each(|phone| world.go_offline(phone));
        let device = &mut world.phones[0].device;
        let group = device.create_group("dock 7", Policy::open(), world.now_ms).unwrap();
        world.grant(0, group, Intent::Add((1..MEMBERS).map(|phone| world.id(phone)).collect()));
        world.run(60_000);

        // Each has the key of the leaf of the one before, which matters only once that is left out.
        let tree = world.view(0, group).keys().unwrap().public().clone();
        let leaf =
            |world: &World, phone| tree.member_by_id(world.id(phone).into()).unwrap().clone();
        spares.sort_by_key(|spare| leaf(&world, *spare).leaf());
        let mut taken = last_resort(&world, spares[0]).leaf_node.encryption_key().to_vec();
        for spare in spares.into_iter().skip(1) {
            let last_resort = with_leaf_key(last_resort(&world, spare), &taken, &world.key(spare));
            request_as(&mut world, spare, Stock { batch: 100, one_time: Vec::new(), last_resort });
            world.run(10);
            if chained {
                taken = leaf(&world, spare).encryption_key().into();
            }
        }
        world.phones[MALLORY].disk_ms = 20;
        poison(&mut world, group);
        let before = packages_checked();
        world.run(2000);
        assert_eq!(reseaters(&world, group), [0]);
        packages_checked() - before
    });
    // The reseater builds at most twice and judges once, and the relay and two members judge.
    let most = 6 * MEMBERS as u64;
    assert!(control.max(chained) <= most, "{chained} packages were checked, against {control}");
}

/// What a phone's timeline says of its gaps.
pub(crate) fn reasons(world: &World, phone: usize) -> Vec<String> {
    let phone = &world.phones[phone];
    let entries =
        TimelineWriter::new(&phone.device).write(&phone.device, &phone.history, world.now_ms);
    let reason = |kind| match kind {
        Kind::Gap { reason, .. } | Kind::Delayed { reason, .. } => Some(reason),
        _ => None,
    };
    entries.into_iter().filter_map(|entry| reason(entry.kind)).collect()
}

#[test]
fn a_gap_names_the_author_of_the_commit_that_could_not_be_read() {
    let (mut world, group) = World::with_group(4);
    poison(&mut world, group);
    world.run(5_000);
    assert_eq!(reasons(&world, 2), ["a member's key change could not be read; it was made by p1"]);
}

#[test]
fn a_device_that_cannot_use_its_own_commit_is_told_that_its_rotation_failed() {
    let (mut world, group) = World::with_group(4);
    poison(&mut world, group);
    world.settle();
    let outcome = world.phones[MALLORY].outcome(group, 1);
    assert!(matches!(outcome, Some(hawser_device::Outcome::Refused(_))), "{outcome:?}");
}

#[test]
fn a_request_to_rejoin_that_a_reseat_has_overtaken_takes_no_turn() {
    let (mut world, group) = World::with_group(8);
    world.run(60_000);
    let unreadable = world.view(0, group).epoch().unwrap() + 1;
    poison(&mut world, group);
    world.run(60_000);
    assert_eq!(reseaters(&world, group).len(), 1);
    // These phones are slow, and ask once more before they come to the reseat.
    for phone in 4..8 {
        let origin = Origin { node: 0, session: 999, device: world.id(phone), near: true };
        let ask = Ask { group, need: Need::Rejoin.into(), unreadable, ..Ask::default() };
        let host = &mut world.relay.host;
        host.sequencer.handle_request(host.now, origin, ask.into());
    }
    let epoch = world.view(0, group).epoch();
    world.request_change(0, group, Intent::Rotate);
    // That is less than one lease.
    world.run(390);
    assert!(world.view(0, group).epoch() > epoch, "the rotation waited behind them");
}

/// The device was out of the group at the reseat, and has since been added by a Welcome that it cannot read.
#[test]
fn a_reseat_does_not_answer_a_device_that_was_added_after_it() {
    let (mut world, group) = World::with_group(8);
    world.run(60_000);
    let unreadable = world.view(0, group).epoch().unwrap() + 1;
    poison(&mut world, group);
    world.run(60_000);
    world.grant(0, group, Intent::Remove(vec![world.id(4)]));
    world.go_offline(4);
    world.grant(0, group, Intent::Add(vec![world.id(4)]));
    world.run(5_000);
    let origin = Origin { node: 0, session: 999, device: world.id(4), near: true };
    let ask = Ask { group, need: Need::Rejoin.into(), unreadable, ..Ask::default() };
    let host = &mut world.relay.host;
    host.sequencer.handle_request(host.now, origin, ask.into());
    let is_turn = |output| {
        matches!(output, Output::Notify { to, notice }
            if to == origin && matches!(notice.kind, Some(notice::Kind::Turn(_))))
    };
    assert!(std::iter::from_fn(|| host.sequencer.poll()).any(is_turn), "it was given no turn");
}
