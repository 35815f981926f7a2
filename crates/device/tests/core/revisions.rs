//! New words in a queued message count as written when they were typed.

use hawser_device::{CommandError, GroupEvent, Intent, MessageId, PolicyEdit};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Who};

use crate::roll::{add, remove};
use crate::world::{World, account};

/// Phones 0 and 1 are the admins, who alone remove, and phone 3 is no member. Phone 1 is offline, with
/// a message queued.
fn scene() -> (World, GroupId, MessageId) {
    let mut world = World::new(1);
    let admins = ["p0", "p1"].map(account).into();
    let policy = Policy { remove: Who::Admins.into(), admins, ..Policy::open() };
    let group = world.form_group(3, policy);
    world.enrol("p3");
    world.run(10_000);
    world.go_offline(1);
    let id = world.send(1, group, "old");
    (world, group, id)
}

fn revise(
    world: &mut World,
    (group, id): (GroupId, MessageId),
    text: &'static str,
    is_paused: bool,
) -> Result<(), CommandError> {
    let now_ms = world.now_ms;
    let revised =
        world.phones[1].device.revise_message(group, id, text.into(), is_paused, now_ms)?;
    assert!(revised.is_some());
    world.pump(1);
    Ok(())
}

fn demote(world: &mut World, group: GroupId) {
    let edit = PolicyEdit { demote: vec!["p1".into()], ..PolicyEdit::default() };
    world.grant(0, group, Intent::EditPolicy(edit));
}

/// What each other phone has read once phone 1 is back.
fn come_back(world: &mut World, group: GroupId) -> [String; 3] {
    world.go_online(1);
    world.settle();
    [0, 2, 3].map(|phone| world.phones[phone].heard(group).join(" "))
}

/// Bug YC1.
#[test]
fn new_words_wait_for_an_earlier_removal_even_after_a_restart() {
    let (mut world, group, id) = scene();
    world.request_change(1, group, remove("p2"));
    revise(&mut world, (group, id), "new", false).unwrap();
    world.crash(1);
    world.lose_changes();
    world.go_online(1);
    world.run(1000);
    world.intercept = Box::new(|_| None);
    assert_eq!(come_back(&mut world, group), ["new", "", ""]);
}

#[test]
fn they_fail_with_that_removal_although_they_were_typed_before_it_and_only_sent_after() {
    for typed in ["old", "new"] {
        let (mut world, group, id) = scene();
        revise(&mut world, (group, id), typed, true).unwrap();
        world.request_change(1, group, remove("p2"));
        revise(&mut world, (group, id), "new", false).unwrap();
        demote(&mut world, group);
        assert_eq!(come_back(&mut world, group), ["", "", ""]);
        let has_failed =
            |it: &GroupEvent| matches!(it, GroupEvent::Failed { id: it, .. } if *it == id);
        assert!(world.phones[1].events(group).any(has_failed));
    }
}

#[test]
fn none_are_taken_until_the_user_knows_that_a_removal_has_failed() {
    let (mut world, group, id) = scene();
    world.request_change(1, group, remove("p2"));
    demote(&mut world, group);
    world.crash(1);
    revise(&mut world, (group, id), "old", true).unwrap();
    world.go_online(1);
    world.run(20_000);
    for (text, is_paused) in [("new", true), ("old", false)] {
        assert_eq!(
            revise(&mut world, (group, id), text, is_paused),
            Err(CommandError::RemovalFailed)
        );
    }
    world.phones[1].device.dismiss_failed_removal(group);
    revise(&mut world, (group, id), "new", false).unwrap();
    assert_eq!(come_back(&mut world, group), ["new", "new", ""]);
}

#[test]
fn they_do_not_wait_for_an_addition_that_waits_for_them() {
    let (mut world, group, id) = scene();
    world.request_change(1, group, add("p3"));
    world.request_change(1, group, remove("p2"));
    world.send(1, group, "later");
    revise(&mut world, (group, id), "new", false).unwrap();
    assert_eq!(come_back(&mut world, group), ["new later", "", "later"]);
}
