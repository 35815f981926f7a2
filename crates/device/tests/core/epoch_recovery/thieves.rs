//! Neither a removal nor a request after it gives anybody an epoch that their keys had not led into.

use std::collections::{BTreeMap, BTreeSet};

use hawser_device::Intent;
use hawser_mls::SecretBytes;
use hawser_mls::epoch_recovery::{link_key_pair, open_answer};
use hawser_protocol::wire::{GapNote, PostGapNote, record::Body};
use hawser_protocol::{DeviceId, GroupId};

use super::{come_back, cut_off, inject, say, spoiling};
use crate::escrow::Share;
use crate::world::World;

pub(super) fn notes(world: &World, group: GroupId) -> Vec<GapNote> {
    let note = |body| if let Some(Body::GapNote(it)) = body { Some(it) } else { None };
    world.relay.records(group).into_iter().filter_map(|it| note(it.body)).collect()
}

/// What a phone holds in one epoch.
struct Held {
    epoch: u64,
    link: SecretBytes,
    path: Vec<SecretBytes>,
    proof: Vec<u8>,
}

impl Held {
    fn by(world: &World, phone: usize, group: GroupId) -> Self {
        let keys = world.view(phone, group).keys().unwrap().clone();
        let ((path, proof), link) =
            (keys.path_keys().unwrap(), link_key_pair(&keys.link()).unwrap().0);
        Self { epoch: keys.epoch().0, link, path: path.into_iter().map(|it| it.0).collect(), proof }
    }

    fn keys(&self) -> Vec<SecretBytes> {
        [vec![self.link.clone()], self.path.clone()].concat()
    }
}

/// Asks, in a phone's name, for everything from the epoch after this one. The proof is no secret.
fn ask(world: &mut World, phone: usize, group: GroupId, before: &Held) {
    let (round, nobody) = (world.now_ms, Vec::<DeviceId>::new());
    let want = ([0u8; 32], round, vec![(before.epoch + 1, u64::MAX)], &nobody, &nobody);
    let content = postcard::to_stdvec(&(want, vec![(before.epoch + 1, &before.proof)])).unwrap();
    let note = GapNote { asker: world.id(phone), round, content: content.into(), ..<_>::default() };
    inject(world, phone, PostGapNote { group, note: Some(note) }.into());
}

/// The epochs whose shares these keys open in any answer of the log.
fn opened(world: &World, group: GroupId, keys: &[SecretBytes]) -> Vec<u64> {
    let answers = notes(world, group).into_iter().filter(|it| it.supplier != DeviceId::default());
    let mut epochs = BTreeSet::new();
    for answer in answers {
        let gaps: BTreeMap<u64, Vec<u8>> = postcard::from_bytes(&answer.content).unwrap();
        for mut inner in gaps.into_values() {
            while let Some(next) = keys.iter().find_map(|key| open_answer(key, &inner)) {
                inner = next.to_vec();
            }
            if let Ok((shares, [])) = postcard::take_from_bytes::<Vec<Share>>(&inner) {
                epochs.extend(
                    shares.into_iter().map(|(Share::Masked(it, _) | Share::Sealed(it, _))| it),
                );
            }
        }
    }
    epochs.into_iter().collect()
}

/// Removes a phone, and checks that the commit seals nothing to its leaf.
fn remove(world: &mut World, phone: usize, group: GroupId) {
    let leaf = world.view(phone, group).keys().unwrap().leaf_secret();
    world.grant(0, group, Intent::Remove(vec![world.id(phone)]));
    let commit = |body| if let Some(Body::Commit(it)) = body { Some(it.commit) } else { None };
    let records = world.relay.records(group).into_iter();
    let commit = records.filter_map(|it| commit(it.body)).next_back().unwrap();
    let mut seals = (1..=24).flat_map(|masks| commit.windows(48 + 32 * masks));
    assert!(seals.all(|it| open_answer(&leaf, it).is_none()), "the removal gave masks");
}

#[test]
fn a_removed_device_gets_no_epoch_from_its_removal_on_nor_from_before_its_last_change_of_key() {
    let (mut world, group) = World::with_group(3);
    // Phone 1 shows nothing, so every mask is kept.
    world.go_offline(1);
    let mut held = vec![Held::by(&world, 2, group)];
    for by in [0, 2, 0, 0] {
        world.grant(by, group, Intent::Rotate);
        held.push(Held::by(&world, 2, group));
    }
    remove(&mut world, 2, group);
    // A member even lends it the keys of the removal's epoch.
    held.push(Held::by(&world, 0, group));
    world.grant(0, group, Intent::Rotate);
    held.iter().for_each(|it| ask(&mut world, 2, group, it));
    let keys = Vec::from_iter(held.iter().flat_map(Held::keys));
    assert_eq!(opened(&world, group, &keys), [held[3].epoch, held[4].epoch]);
}

/// A removed member has all its keys of the epoch before its removal, and later steals a phone that has
/// read everything in silence. That phone is then removed too. Whether other members have been
/// heard meanwhile, which a relay can hide, makes no difference.
#[test]
fn an_old_secret_and_a_stolen_phone_together_get_no_epoch_that_the_phone_had_left() {
    for is_another_silent in [false, true] {
        let (mut world, group) = World::with_group(4 + usize::from(is_another_silent));
        let leaves = world.view(0, group).members();
        let [spy, silent, neighbour] =
            [1, 2, 3].map(|leaf| (0..5).find(|it| world.id(*it) == leaves[leaf].device).unwrap());
        // The spy's removal is then encrypted to a parent's key, which the neighbour replaces.
        world.grant(silent, group, Intent::Rotate);
        let [spys, erased] = [spy, silent].map(|it| Held::by(&world, it, group));
        remove(&mut world, spy, group);
        say(&mut world, 0, group, "a message that disappears");
        world.grant(neighbour, group, Intent::Rotate);
        let stolen = Held { epoch: erased.epoch, ..Held::by(&world, silent, group) };
        remove(&mut world, silent, group);
        ask(&mut world, silent, group, &spys);
        ask(&mut world, silent, group, &stolen);
        assert_eq!(
            notes(&world, group).len(),
            2,
            "another leaf's path or a later one gets no answer"
        );
        ask(&mut world, silent, group, &erased);
        assert_eq!(opened(&world, group, &erased.keys()).len(), 2, "the control");
        assert!(opened(&world, group, &[spys.keys(), stolen.keys()].concat()).is_empty());
    }
}

/// The newcomer reads in silence, and its disk is stolen once the secret of its package has gone.
#[test]
fn the_leaf_key_of_a_package_gets_neither_the_epoch_of_its_addition_nor_a_later_one() {
    let (mut world, group) = World::with_group(3);
    let newcomer = world.enrol("newcomer");
    world.settle();
    world.go_offline(1);
    let adders = Held::by(&world, 0, group);
    world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
    let erased = Held::by(&world, newcomer, group);
    // This first change of a package's key is sealed to every leaf.
    world.grant(2, group, Intent::Rotate);
    remove(&mut world, newcomer, group);
    [&adders, &erased].into_iter().for_each(|it| ask(&mut world, newcomer, group, it));
    assert!(notes(&world, group).len() >= 4, "the control");
    assert!(opened(&world, group, &[adders.keys(), erased.path].concat()).is_empty());
}

/// The same, but the only member that answers came after the newcomer.
#[test]
fn nor_does_it_get_any_epoch_from_a_later_member() {
    let (mut world, group) = World::with_group(1);
    let [newcomer, later] = ["newcomer", "later"].map(|person| world.enrol(person));
    world.settle();
    let adders = Held::by(&world, 0, group);
    world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
    world.grant(0, group, Intent::Add(vec![world.id(later)]));
    world.grant(0, group, Intent::Rotate);
    let stolen = Held::by(&world, newcomer, group);
    remove(&mut world, newcomer, group);
    world.go_offline(0);
    ask(&mut world, newcomer, group, &adders);
    assert_eq!(notes(&world, group).len(), 2, "the control");
    let opened = opened(&world, group, &stolen.keys());
    assert!(opened.is_empty(), "the thief has opened {opened:?}");
}

/// The phone reads in silence. Whatever anchor a later member's adder has described, it opens
/// nothing from that adder's removal on.
#[test]
fn an_adders_word_gives_a_thief_nothing_and_nobody_an_epoch_that_the_adder_was_not_in() {
    let (mut world, group) = World::with_group(2);
    let later = world.enrol("later");
    world.settle();
    world.grant(1, group, Intent::Rotate);
    let erased = Held::by(&world, 1, group);
    world.grant(0, group, Intent::Rotate);
    world.grant(0, group, Intent::Add(vec![world.id(later)]));
    let adders = Held::by(&world, 0, group);
    world.grant(later, group, Intent::Remove(vec![world.id(0)]));
    let stolen = Held::by(&world, 1, group);
    world.grant(later, group, Intent::Remove(vec![world.id(1)]));
    ask(&mut world, 1, group, &erased);
    assert_eq!(opened(&world, group, &erased.keys()), [adders.epoch]);
    assert!(opened(&world, group, &[adders.keys(), stolen.keys()].concat()).is_empty());
}

/// A crowd changes its packages' keys at once, so most of them do it by a proposal.
#[test]
fn the_epoch_in_which_another_member_changed_a_key_takes_both_the_old_keys_and_the_new() {
    let (mut world, group) = World::with_group(24);
    world.go_offline(1);
    (2..24).for_each(|phone| _ = world.request_change(phone, group, Intent::Rotate));
    let mut held = BTreeMap::new();
    for _ in 0..2000 {
        for phone in 2..24 {
            let epoch = world.view(phone, group).epoch().unwrap();
            held.entry((phone, epoch)).or_insert_with(|| Held::by(&world, phone, group));
        }
        world.run(5);
    }
    world.grant(0, group, Intent::Rotate);
    let members = world.view(0, group).keys().unwrap().public().clone();
    let has_proposed = |it: &&hawser_mls::Member| {
        matches!(it.node().fields().source, hawser_mls::wire::LeafSource::Update)
    };
    let device = members.members().find(has_proposed).expect("one was folded").id().into();
    let phone = (2..24).find(|it| world.id(*it) == device).unwrap();
    let new = Held::by(&world, phone, group);
    let mut own = held.range((phone, 0)..(phone + 1, 0)).map(|it| it.1);
    let old = own.rfind(|it| it.path[0][..] != new.path[0][..]).unwrap();
    remove(&mut world, phone, group);
    ask(&mut world, phone, group, old);
    assert!([old, &new].iter().all(|it| opened(&world, group, &it.keys()).is_empty()));
    assert_eq!(opened(&world, group, &[old.keys(), new.keys()].concat())[0], old.epoch + 1);
}

#[test]
fn a_victims_old_keys_get_nothing_from_its_reseat_on_by_its_deposit_or_by_asking() {
    for is_deposited in [false, true] {
        let (mut world, group) = World::with_group(4);
        let victims = spoiling(&mut world);
        (1..4).for_each(|phone| world.go_offline(phone));
        let old = Held::by(&world, 2, group);
        cut_off(&mut world, &victims, 0, &[1, 2, 3], group);
        say(&mut world, 0, group, "missed");
        come_back(&mut world, [1]);
        let reseated = world.view(0, group).epoch().unwrap();
        cut_off(&mut world, &victims, 0, &[2], group);
        say(&mut world, 0, group, "later");
        if is_deposited {
            come_back(&mut world, [2]);
            assert!(opened(&world, group, &Held::by(&world, 2, group).keys()).is_empty());
        } else {
            remove(&mut world, 2, group);
            ask(&mut world, 2, group, &old);
        }
        assert!(opened(&world, group, &old.keys()).last().is_some_and(|it| *it < reseated));
    }
}

#[test]
fn a_revoked_device_is_given_nothing() {
    for (is_removed, is_revoked) in [(true, false), (false, true), (true, true)] {
        let (mut world, group) = World::with_group(2);
        let stolen = world.enrol_sibling(1);
        world.settle();
        world.grant(1, group, Intent::Add(vec![world.id(stolen)]));
        let (held, id) = (Held::by(&world, stolen, group), world.id(stolen));
        world.go_offline(stolen);
        world.grant(0, group, Intent::Rotate);
        if is_removed {
            remove(&mut world, stolen, group);
        }
        if is_revoked {
            world.phones[1].device.revoke(id, world.now_ms);
        }
        world.run(10_000);
        assert_eq!(world.view(0, group).members().len(), 2);
        ask(&mut world, stolen, group, &held);
        assert_eq!(opened(&world, group, &held.keys()).is_empty(), is_revoked);
    }
}

#[test]
fn only_a_removed_device_may_ask_and_it_can_neither_flood_the_log_nor_answer() {
    let (mut world, group) = World::with_group(3);
    let stranger = world.enrol("stranger");
    let held = Held::by(&world, 2, group);
    remove(&mut world, 2, group);
    [1, stranger].into_iter().for_each(|phone| ask(&mut world, phone, group, &held));
    assert_eq!(notes(&world, group), []);
    (0..40).for_each(|_| ask(&mut world, 2, group, &held));
    for supplier in [world.id(1), world.id(2)] {
        let note = Some(GapNote { asker: world.id(2), supplier, round: 1, ..<_>::default() });
        inject(&mut world, 2, PostGapNote { group, note }.into());
    }
    assert_eq!(notes(&world, group).len(), 16);
}
