//! A victim that is removed before it can ask gets what its removal's committer can safely give.

use hawser_client::{GroupEvent, Intent, Status};
use hawser_mls::epoch_recovery::{self, Head};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Subject, notice, record::Body};

use super::{a_week, come_back, cut_off, days, say, spoiling};
use crate::intents::strict;
use crate::world::World;

#[test]
fn a_victim_that_is_removed_before_it_can_ask_reads_what_was_sent_while_it_was_a_member() {
    let (mut world, group, victims) = a_week(strict(), None);
    world.grant(0, group, Intent::Remove(vec![world.id(victims[0])]));
    come_back(&mut world, [victims[0]]);
    assert_eq!(world.phones[victims[0]].heard(group), days(), "it had no way to ask");
}

#[test]
fn so_do_several_that_are_removed_together_and_they_read_nothing_later() {
    let (mut world, group, victims) = a_week(strict(), None);
    world.grant(0, group, Intent::Remove(vec![world.id(victims[0]), world.id(victims[1])]));
    say(&mut world, 0, group, "afterwards");
    come_back(&mut world, victims[..2].to_vec());
    victims[..2].iter().for_each(|phone| assert_eq!(world.phones[*phone].heard(group), days()));
}

/// The victim's gap has more epochs than its removal has room for.
fn a_removal_long_after_the_poison() -> (World, GroupId, usize) {
    let (mut world, group, victims) = a_week(strict(), None);
    (0..20).for_each(|_| _ = world.grant(0, group, Intent::Rotate));
    world.grant(0, group, Intent::Remove(vec![world.id(victims[0])]));
    come_back(&mut world, [victims[0]]);
    (world, group, victims[0])
}

#[test]
fn a_victim_that_is_removed_before_it_can_ask_is_told_of_each_message_that_it_missed() {
    let (world, group, victim) = a_removal_long_after_the_poison();
    assert_eq!(world.view(victim, group).status(), Status::Removed);
    let events = world.phones[victim].events(group);
    assert_eq!(events.filter(|it| matches!(it, GroupEvent::Undecryptable { .. })).count(), 7);
}

#[test]
#[should_panic(expected = "it had no way to ask")]
fn a_victim_that_is_removed_long_after_the_poison_reads_what_was_sent_while_it_was_a_member() {
    let (world, group, victim) = a_removal_long_after_the_poison();
    assert_eq!(world.phones[victim].heard(group), days(), "it had no way to ask");
}

/// One victim that is online is enough for a reseat, which gives those that are not a new leaf too.
#[test]
fn a_victim_that_is_reseated_and_then_removed_reads_what_was_sent_while_it_was_a_member() {
    let (mut world, group, victims) = a_week(strict(), None);
    let leaf = |world: &World| {
        let members = world.view(0, group).keys().unwrap().public().clone();
        Vec::from_iter(members.members().map(|it| it.encryption_key().to_vec()))
    };
    let before = leaf(&world);
    come_back(&mut world, victims[1..].to_vec());
    assert!(leaf(&world).iter().all(|it| !before.contains(it)), "all were reseated");
    world.grant(0, group, Intent::Remove(vec![world.id(victims[0])]));
    come_back(&mut world, [victims[0]]);
    assert_eq!(world.phones[victims[0]].heard(group), days(), "it had no way to ask");
}

/// All that a leaf's key opens in the last commit.
fn opened_by(leaf: &[u8], world: &World, group: GroupId) -> Vec<[u8; 32]> {
    let commit = |body| if let Some(Body::Commit(it)) = body { Some(it.commit) } else { None };
    let records = world.relay.records(group).into_iter();
    let commit = records.filter_map(|it| commit(it.body)).next_back().unwrap();
    let seals = (1..=24).flat_map(|masks| commit.windows(48 + 32 * masks));
    let opened = seals.filter_map(|it| epoch_recovery::open_answer(leaf, it));
    opened.flat_map(|it| it.as_chunks().0.to_vec()).collect()
}

#[test]
fn a_removal_gives_no_epoch_from_itself_on_nor_from_before_the_last_change_of_key() {
    let (mut world, group) = World::with_group(3);
    let mut epochs = Vec::new();
    let mut note = |world: &mut World, by: usize, intent: Intent| {
        let link = world.view(0, group).keys().unwrap().link();
        world.grant(by, group, intent);
        epochs.push((link, Head::of(world.view(0, group).keys().unwrap().public())));
    };
    // Phone 1 shows nothing, so every mask is kept.
    world.go_offline(1);
    [0, 2, 0, 0].into_iter().for_each(|by| note(&mut world, by, Intent::Rotate));
    let leaf = world.view(2, group).keys().unwrap().leaf_secret();
    let removal = Intent::Remove(vec![world.id(2)]);
    note(&mut world, 0, removal);
    let given = opened_by(&leaf, &world, group);
    let is_given = epochs.iter().map(|(link, head)| {
        assert!(given.iter().all(|it| head.confirm(it).is_none()));
        given.iter().any(|it| head.unmask(link, it).is_some())
    });
    assert_eq!(Vec::from_iter(is_given), [false, false, true, true, false]);
}

#[test]
fn a_revoked_device_is_given_nothing() {
    for is_revoked in [false, true] {
        let (mut world, group) = World::with_group(2);
        let stolen = world.enrol_sibling(1);
        world.settle();
        world.grant(1, group, Intent::Add(vec![world.id(stolen)]));
        let (victims, id) = (spoiling(&mut world), world.id(stolen));
        let leaf = world.view(stolen, group).keys().unwrap().leaf_secret();
        world.go_offline(stolen);
        cut_off(&mut world, &victims, 0, &[stolen], group);
        match is_revoked {
            true => world.phones[1].device.revoke(id, world.now_ms),
            false => _ = world.grant(0, group, Intent::Remove(vec![id])),
        }
        world.run(10_000);
        assert_eq!(world.view(0, group).members().len(), 2);
        assert_eq!(opened_by(&leaf, &world, group).is_empty(), is_revoked);
    }
}

#[test]
fn nor_is_one_that_was_revoked_after_it_had_asked_to_leave() {
    let (mut world, group) = World::with_group(3);
    let stolen = world.enrol_sibling(1);
    world.settle();
    world.grant(1, group, Intent::Add(vec![world.id(stolen)]));
    let (leaf, id) = (world.view(stolen, group).keys().unwrap().leaf_secret(), world.id(stolen));
    world.go_offline(2);
    world.grant(0, group, Intent::Rotate);
    [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
    world.request_change(stolen, group, Intent::Leave);
    world.run(10_000);
    // Its owner revokes it, and commits nothing.
    world.intercept = Box::new(|it| (it.about().subject == Subject::Commit).then(Vec::new));
    world.phones[1].device.revoke(id, world.now_ms);
    world.go_online(1);
    world.run(5000);
    world.go_offline(1);
    world.intercept = Box::new(|_| None);
    world.go_online(0);
    world.run(60_000);
    assert_eq!(world.view(0, group).members().len(), 3);
    assert!(opened_by(&leaf, &world, group).is_empty());
}

/// A removed member has the epoch before its removal, and later steals the disk of a phone that has
/// read everything in silence. That phone is then removed too.
#[test]
fn a_removal_gives_no_mask_that_the_devices_own_disk_would_have_erased() {
    let (mut world, group) = World::with_group(4);
    let leaves = world.view(0, group).members();
    let [spy, silent, neighbour] =
        [1, 2, 3].map(|leaf| (0..4).find(|it| world.id(*it) == leaves[leaf].device).unwrap());
    // The spy's removal is then encrypted to a parent's key, which the neighbour replaces.
    world.grant(silent, group, Intent::Rotate);
    let link = world.view(spy, group).keys().unwrap().link();
    world.grant(0, group, Intent::Remove(vec![world.id(spy)]));
    let head = Head::of(world.view(0, group).keys().unwrap().public());
    say(&mut world, 0, group, "a message that disappears");
    world.grant(neighbour, group, Intent::Rotate);
    let mut stored = world.phones[silent].disk.values().flat_map(|it| it.array_windows());
    assert!(stored.all(|it| head.unmask(&link, it).is_none()), "the control");
    let leaf = world.view(silent, group).keys().unwrap().leaf_secret();
    world.grant(0, group, Intent::Remove(vec![world.id(silent)]));
    assert!(opened_by(&leaf, &world, group).iter().all(|it| head.unmask(&link, it).is_none()));
}

#[test]
#[should_panic(expected = "it had no way to ask")]
fn a_lone_victim_that_is_removed_before_it_can_ask_reads_what_was_sent_while_it_was_a_member() {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    cut_off(&mut world, &victims, 0, &[2], group);
    say(&mut world, 1, group, "missed");
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    come_back(&mut world, [2]);
    assert_eq!(world.phones[2].heard(group), ["missed"], "it had no way to ask");
}

/// Phones 2 and 3 are cut off and offline, and phone 1 is cut off and has everybody reseated.
#[test]
fn a_reseated_victim_gets_its_gap_under_its_old_leaf_which_opens_nothing_from_the_reseat_on() {
    let (mut world, group) = World::with_group(4);
    let victims = spoiling(&mut world);
    (1..4).for_each(|phone| world.go_offline(phone));
    let old = world.view(2, group).keys().unwrap().leaf_secret();
    cut_off(&mut world, &victims, 0, &[1, 2, 3], group);
    say(&mut world, 0, group, "missed");
    come_back(&mut world, [1]);
    // The addition, whose mask is never given, the poison and the rejoin came before the reseat.
    let reseated = world.view(0, group).epoch().unwrap();
    world.grant(0, group, Intent::Rotate);
    say(&mut world, 0, group, "later");
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    assert_eq!((reseated, opened_by(&old, &world, group).len()), (4, 2));
    come_back(&mut world, [2]);
    assert_eq!(world.phones[2].heard(group), ["missed", "later"]);
}

#[test]
fn a_victim_that_has_rejoined_and_is_removed_before_anybody_answers_gets_its_gap_too() {
    let (mut world, group) = World::with_group(4);
    let victims = spoiling(&mut world);
    // This uses up the hour's reseat.
    cut_off(&mut world, &victims, 0, &[3], group);
    // A member has no mask for the epoch in which it first changes a package's key.
    world.grant(0, group, Intent::Rotate);
    (1..4).for_each(|phone| world.go_offline(phone));
    cut_off(&mut world, &victims, 0, &[2], group);
    say(&mut world, 0, group, "missed");
    world.go_offline(0);
    come_back(&mut world, [2]);
    world.request_change(0, group, Intent::Remove(vec![world.id(2)]));
    come_back(&mut world, [0]);
    assert_eq!(world.view(2, group).status(), Status::Removed);
    assert_eq!(world.phones[2].heard(group), ["missed"]);
}

/// An earlier copy of the adder's phone has the epoch before the addition, which that commit heals.
/// The newcomer reads in silence, and its disk is stolen once the secret of its package has gone.
#[test]
fn a_removal_gives_no_mask_of_the_epoch_that_added_the_device() {
    let (mut world, group) = World::with_group(3);
    let newcomer = world.enrol("newcomer");
    world.settle();
    // Phone 1 shows nothing, so every mask is kept.
    world.go_offline(1);
    let link = world.view(0, group).keys().unwrap().link();
    world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
    let head = Head::of(world.view(0, group).keys().unwrap().public());
    say(&mut world, 0, group, "a message that disappears");
    world.grant(0, group, Intent::Rotate);
    let mut stored = world.phones[newcomer].disk.values().flat_map(|it| it.array_windows());
    assert!(stored.all(|it| head.unmask(&link, it).is_none()), "the control");
    let leaf = world.view(newcomer, group).keys().unwrap().leaf_secret();
    world.grant(0, group, Intent::Remove(vec![world.id(newcomer)]));
    let given = opened_by(&leaf, &world, group);
    assert!(given.iter().all(|it| head.unmask(&link, it).is_none()), "its disk never had that");
    assert_eq!(given.len(), 1, "the mask of the rotation");
}

/// Phone 2 has read an epoch in silence. Every other member has shown it, so phone 2 has erased its mask.
#[test]
#[should_panic(expected = "its disk had erased that")]
fn a_relay_that_hides_a_message_from_the_committer_gets_no_erased_mask_into_a_removal() {
    let (mut world, group) = World::with_group(3);
    world.grant(0, group, Intent::Rotate);
    let link = world.view(0, group).keys().unwrap().link();
    world.grant(0, group, Intent::Rotate);
    let head = Head::of(world.view(0, group).keys().unwrap().public());
    world.tamper = Box::new(|phone, mut notice| {
        if let (0, Some(notice::Kind::Record(record))) = (phone, &mut notice.kind) {
            record.body.take_if(|it| matches!(it, Body::Message(_)));
        }
        vec![notice]
    });
    say(&mut world, 1, group, "a message that disappears");
    let mut stored = world.phones[2].disk.values().flat_map(|it| it.array_windows());
    assert!(stored.all(|it| head.unmask(&link, it).is_none()), "the control");
    let leaf = world.view(2, group).keys().unwrap().leaf_secret();
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    let given = opened_by(&leaf, &world, group);
    assert!(given.iter().all(|it| head.unmask(&link, it).is_none()), "its disk had erased that");
}

/// Phone 2 still has its key package's leaf when it is removed. Its disk is stolen days later.
#[test]
#[should_panic(expected = "its disk had erased that")]
fn a_disk_that_is_stolen_after_its_removal_opens_no_mask_in_that_commit() {
    let (mut world, group) = World::with_group(3);
    // Phone 1 shows nothing, so every mask is kept.
    world.go_offline(1);
    let link = world.view(0, group).keys().unwrap().link();
    world.grant(0, group, Intent::Rotate);
    let head = Head::of(world.view(0, group).keys().unwrap().public());
    let leaf = world.view(2, group).keys().unwrap().leaf_secret();
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    let given = opened_by(&leaf, &world, group);
    world.skip_days(2);
    let stored = || world.phones[2].disk.values().flat_map(|it| it.array_windows());
    assert!(stored().all(|it| head.unmask(&link, it).is_none()), "the control");
    let has_leaf = stored().any(|it| it[..] == leaf[..]);
    let opens = has_leaf && given.iter().any(|it| head.unmask(&link, it).is_some());
    assert!(!opens, "its disk had erased that");
}

/// Each has two leaves, and the commit has room for four.
#[test]
fn four_reseated_victims_that_are_removed_together_all_get_their_gaps() {
    let (mut world, group) = World::with_group(6);
    let victims = spoiling(&mut world);
    (1..6).for_each(|phone| world.go_offline(phone));
    cut_off(&mut world, &victims, 0, &[1, 2, 3, 4, 5], group);
    say(&mut world, 0, group, "missed");
    come_back(&mut world, [1]);
    world.grant(0, group, Intent::Remove((2..6).map(|phone| world.id(phone)).collect()));
    come_back(&mut world, 2..6);
    (2..6).for_each(|phone| assert_eq!(world.phones[phone].heard(group), ["missed"], "{phone}"));
}

/// Removes a phone that has read every epoch, and counts the masks that it is given and does not have.
fn masks_given_that_it_lacks(world: &mut World, by: usize, phone: usize, group: GroupId) -> usize {
    let leaf = world.view(phone, group).keys().unwrap().leaf_secret();
    let disk = world.phones[phone].disk.clone();
    world.grant(by, group, Intent::Remove(vec![world.id(phone)]));
    let is_stored =
        |mask: &[u8; 32]| disk.values().any(|it| it.array_windows().any(|it| it == mask));
    let given = opened_by(&leaf, world, group);
    assert!(!given.is_empty(), "the control");
    given.iter().filter(|it| !is_stored(it)).count()
}

#[test]
fn a_removal_gives_a_device_that_was_reseated_unharmed_only_masks_that_it_has() {
    let (mut world, group) = World::with_group(5);
    let victims = spoiling(&mut world);
    // Phone 3 shows nothing, so every mask is kept.
    world.go_offline(3);
    let old = world.view(2, group).keys().unwrap().leaf_secret();
    cut_off(&mut world, &victims, 0, &[1], group);
    come_back(&mut world, [1]);
    assert!(old[..] != world.view(2, group).keys().unwrap().leaf_secret()[..], "it was reseated");
    world.grant(1, group, Intent::Rotate);
    assert_eq!(masks_given_that_it_lacks(&mut world, 1, 2, group), 0);
}

/// A crowd changes its packages' keys at once, so most of them do it by a proposal. Such a phone keeps
/// no mask of that epoch, since its package's secret opens those before.
#[test]
#[should_panic(expected = "its disk never had that")]
fn a_removal_gives_no_mask_of_the_epoch_in_which_another_member_changed_a_packages_key() {
    let (mut world, group) = World::with_group(24);
    // Phone 1 shows nothing, so every mask is kept.
    world.go_offline(1);
    (2..24).for_each(|phone| _ = world.request_change(phone, group, Intent::Rotate));
    world.run(60_000);
    world.grant(0, group, Intent::Rotate);
    let members = world.view(0, group).keys().unwrap().public().clone();
    let has_proposed = |it: &&hawser_mls::Member| {
        matches!(it.node().fields().source, hawser_mls::wire::LeafSource::Update)
    };
    let device = members.members().find(has_proposed).expect("one was folded").id().into();
    let phone = (2..24).find(|it| world.id(*it) == device).unwrap();
    assert_eq!(
        masks_given_that_it_lacks(&mut world, 0, phone, group),
        0,
        "its disk never had that"
    );
}
