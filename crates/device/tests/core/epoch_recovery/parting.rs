//! A victim that is removed before it can ask asks afterwards.

use hawser_device::{GroupEvent, Intent, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{GapNote, PostGapNote};

use super::thieves::notes;
use super::{a_week, come_back, cut_off, days, inject, say, spoiling};
use crate::intents::strict;
use crate::world::{Crash, World};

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

/// The victim has yet to return.
fn a_removal_long_after_the_poison() -> (World, GroupId, usize) {
    let (mut world, group, victims) = a_week(strict(), None);
    (0..20).for_each(|_| _ = world.grant(0, group, Intent::Rotate));
    world.grant(0, group, Intent::Remove(vec![world.id(victims[0])]));
    (world, group, victims[0])
}

#[test]
fn a_removed_victim_that_nobody_answers_is_told_of_each_message_that_it_missed() {
    let (mut world, group, victim) = a_removal_long_after_the_poison();
    (0..8).for_each(|phone| world.go_offline(phone));
    come_back(&mut world, [victim]);
    assert_eq!(world.view(victim, group).status(), Status::Removed);
    assert_eq!(world.view(victim, group).delayed(), 7);
    [20, 20, 21].into_iter().for_each(|days| world.skip_days(days));
    let events = world.phones[victim].events(group);
    assert_eq!(events.filter(|it| matches!(it, GroupEvent::Undecryptable { .. })).count(), 7);
}

#[test]
fn a_victim_that_is_removed_long_after_the_poison_reads_what_was_sent_while_it_was_a_member() {
    let (mut world, group, victim) = a_removal_long_after_the_poison();
    come_back(&mut world, [victim]);
    assert_eq!(world.phones[victim].heard(group), days(), "it had no way to ask");
}

#[test]
fn it_need_not_be_online_with_its_supplier_and_either_may_crash() {
    for (write, how) in (0..4).flat_map(|it| [(it, Crash::Before), (it, Crash::After)]) {
        let (mut world, group, victim) = a_removal_long_after_the_poison();
        (0..8).for_each(|phone| world.go_offline(phone));
        for phone in [victim, 0, victim] {
            world.crash(phone);
            world.phones[phone].crash_at = Some((world.phones[phone].writes + write, how));
            come_back(&mut world, [phone]);
            world.go_offline(phone);
            world.relay.fail_over();
        }
        assert_eq!(world.phones[victim].heard(group), days());
    }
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

#[test]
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
fn a_removed_victim_gets_the_gap_before_its_reseat_and_then_what_waited_behind_it() {
    let (mut world, group) = World::with_group(4);
    let victims = spoiling(&mut world);
    (1..4).for_each(|phone| world.go_offline(phone));
    cut_off(&mut world, &victims, 0, &[1, 2, 3], group);
    say(&mut world, 0, group, "missed");
    come_back(&mut world, [1]);
    world.grant(0, group, Intent::Rotate);
    say(&mut world, 0, group, "later");
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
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

/// Phone 2 is offline, and has been cut off from a message of phone 1's and then removed.
fn a_removed_victim(epochs: usize) -> (World, GroupId) {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    cut_off(&mut world, &victims, 0, &[2], group);
    (1..epochs).for_each(|_| _ = world.grant(0, group, Intent::Rotate));
    say(&mut world, 1, group, "missed");
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    say(&mut world, 1, group, "not for it");
    (world, group)
}

#[test]
fn a_removed_victim_gets_a_gap_that_is_longer_than_one_answer() {
    let (mut world, group) = a_removed_victim(600);
    come_back(&mut world, [2]);
    assert_eq!(world.phones[2].heard(group), ["missed"]);
}

#[test]
fn a_victim_that_is_added_again_reads_its_earlier_seats_gap_first() {
    let (mut world, group) = a_removed_victim(1);
    world.grant(0, group, Intent::Add(vec![world.id(2)]));
    say(&mut world, 1, group, "later");
    come_back(&mut world, [2]);
    assert_eq!(world.phones[2].heard(group), ["missed", "later"]);
}

#[test]
fn a_removed_victim_of_a_spoilt_welcome_gets_its_gap() {
    let (mut world, group) = World::with_group(2);
    let newcomer = world.enrol("newcomer");
    world.settle();
    world.go_offline(newcomer);
    let epoch = world.view(0, group).epoch().unwrap() + 1;
    spoiling(&mut world).borrow_mut().insert(epoch, [newcomer].into());
    world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
    say(&mut world, 1, group, "missed");
    world.grant(0, group, Intent::Remove(vec![world.id(newcomer)]));
    world.go_offline(0);
    come_back(&mut world, [newcomer]);
    assert_eq!(world.phones[newcomer].heard(group), ["missed"]);
    assert_eq!(notes(&world, group).len(), 2, "it had to ask");
}

#[test]
fn a_false_answer_to_a_removed_victim_only_delays_the_true_one() {
    let (mut world, group) = a_removed_victim(1);
    [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
    come_back(&mut world, [2]);
    for _ in 0..20 {
        let request = notes(&world, group).into_iter().rfind(|it| it.supplier != world.id(0));
        let note = Some(GapNote { supplier: world.id(0), ..request.unwrap() });
        inject(&mut world, 0, PostGapNote { group, note }.into());
    }
    come_back(&mut world, [1]);
    world.run(60_000);
    assert_eq!(world.phones[2].heard(group), ["missed"]);
}

/// Phone 1 is added and cut off, by its Welcome or by the next commit. Phone 2 is added with it or
/// later, and writes. Phone 1 returns once it is removed, when only phone 2 is there.
fn heard_from_a_later_member(is_by_welcome: bool, is_added_with_it: bool) -> Vec<String> {
    let (mut world, group) = World::with_group(1);
    let [victim, other] = ["victim", "other"].map(|person| world.enrol(person));
    world.settle();
    world.go_offline(victim);
    let victims = spoiling(&mut world);
    if is_by_welcome {
        victims.borrow_mut().insert(world.view(0, group).epoch().unwrap() + 1, [victim].into());
    }
    let first = [victim].into_iter().chain(is_added_with_it.then_some(other));
    world.grant(0, group, Intent::Add(first.map(|phone| world.id(phone)).collect()));
    cut_off(&mut world, &victims, 0, &[victim], group);
    world.grant(0, group, Intent::Add(vec![world.id(other)]));
    say(&mut world, other, group, "missed");
    world.grant(0, group, Intent::Rotate);
    say(&mut world, other, group, "missed too");
    world.grant(0, group, Intent::Remove(vec![world.id(victim)]));
    world.go_offline(0);
    say(&mut world, other, group, "not for it");
    world.crash(other);
    come_back(&mut world, [victim]);
    world.phones[victim].heard(group)
}

#[test]
fn any_member_can_answer_the_removed_victim_of_a_spoilt_welcome() {
    for is_added_with_it in [true, false] {
        assert_eq!(heard_from_a_later_member(true, is_added_with_it), ["missed", "missed too"]);
    }
}

/// Bug X3. A later member's adder has told it which keys the victim held before the commit.
#[test]
fn any_member_can_answer_the_removed_victim_of_a_spoilt_commit() {
    assert_eq!(heard_from_a_later_member(false, true).len(), 2, "the control has failed");
    assert_eq!(heard_from_a_later_member(false, false).len(), 2, "nobody could check its anchor");
}

/// The same, but the later member's adder leaves between two messages.
fn heard_around_the_adders_leave(is_by_addition: bool) -> Vec<String> {
    let (mut world, group) = World::with_group(2);
    let later = world.enrol("later");
    world.settle();
    world.grant(1, group, Intent::Rotate);
    world.go_offline(1);
    let victims = spoiling(&mut world);
    if is_by_addition {
        victims.borrow_mut().insert(world.view(0, group).epoch().unwrap() + 1, [1].into());
    } else {
        cut_off(&mut world, &victims, 0, &[1], group);
        world.grant(0, group, Intent::Rotate);
    }
    world.grant(0, group, Intent::Add(vec![world.id(later)]));
    say(&mut world, later, group, "before");
    world.grant(0, group, Intent::Leave);
    say(&mut world, later, group, "after");
    world.grant(later, group, Intent::Remove(vec![world.id(1)]));
    world.crash(later);
    come_back(&mut world, [1]);
    world.phones[1].heard(group)
}

#[test]
fn a_later_member_can_answer_after_its_adder_has_left() {
    for is_by_addition in [false, true] {
        assert_eq!(heard_around_the_adders_leave(is_by_addition)[..1], ["before"]);
    }
}

/// What is left of bug X3. An adder's word must not open epochs that the adder has no right to.
#[test]
#[should_panic(expected = "nobody could check its anchor")]
fn a_later_member_can_answer_for_the_epochs_after_its_adder_left() {
    assert_eq!(heard_around_the_adders_leave(false).len(), 2, "nobody could check its anchor");
}
