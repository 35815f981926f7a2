//! An intent of which some was done is never called refused.

use hawser_device::{Intent, Outcome};
use hawser_protocol::wire::Policy;

use super::{add, come_back, is_in, queue, remove, scene};
use crate::intents::strict;
use crate::world::{World, account};

fn people(handles: [&str; 2]) -> Vec<String> {
    handles.map(Into::into).into()
}

#[track_caller]
fn assert_partial(outcome: &Outcome) {
    assert!(matches!(outcome, Outcome::Partial(_)), "{outcome:?}");
}

#[test]
fn an_addition_of_which_some_cannot_be_made_ends_as_partial() {
    let (mut world, group) = scene();
    let outcome = world.grant(1, group, Intent::AddPeople(people(["p3", "nobody"])));
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    let outcome = world.grant(1, group, Intent::AddPeople(people(["p4", "nobody"])));
    assert!(is_in(&world, group, 4));
    assert_partial(&outcome);
}

#[test]
fn a_removal_that_spares_one_of_two_ends_as_partial_and_its_message_is_not_sent() {
    // Only admins add, or else the removal would not yield to what one of its targets may have done.
    let mut world = World::new(1);
    let group =
        world.form_group(4, Policy { admins: ["p0", "p1"].map(account).into(), ..strict() });
    world.run(10_000);
    let intent = queue(&mut world, group, Intent::RemovePeople(people(["p2", "p3"])));
    world.send(1, group, "not for p3");
    world.grant(0, group, remove("p3"));
    world.grant(0, group, add("p3"));
    let outcome = come_back(&mut world, group, intent);
    assert!(is_in(&world, group, 3) && !is_in(&world, group, 2));
    assert_eq!(world.phones[3].heard(group), [""; 0]);
    assert_partial(&outcome);
}

#[test]
fn an_addition_that_was_made_in_part_inside_a_gap_ends_as_partial() {
    let (mut world, group) = scene();
    let records = world.relay.records(group).len();
    let intent = world.request_change(1, group, Intent::AddPeople(people(["p4", "nobody"])));
    while world.relay.records(group).len() == records {
        world.run(1);
    }
    world.go_offline(1);
    world.settle();
    world.grant(0, group, Intent::Rotate);
    world.skip_days_losing_commits(70);
    let outcome = come_back(&mut world, group, intent);
    assert!(is_in(&world, group, 4));
    assert_partial(&outcome);
}

#[test]
fn a_partial_addition_names_every_failure() {
    let (mut world, group) = scene();
    let intent = Intent::AddPeople(["P4", "x", "y"].map(Into::into).into());
    let Outcome::Partial(why) = world.grant(1, group, intent) else { panic!() };
    assert!(is_in(&world, group, 4));
    assert_eq!(why.detail, r#""x" is nobody's handle; "y" is nobody's handle"#);
}

#[test]
fn a_removal_calls_off_an_addition_that_spelt_the_handle_otherwise() {
    let (mut world, group) = scene();
    let intent = queue(&mut world, group, add("P4"));
    world.request_change(1, group, Intent::RemovePeople(people(["\u{ff50}4", "P3"])));
    let outcome = come_back(&mut world, group, intent);
    assert!(!is_in(&world, group, 4) && !is_in(&world, group, 3));
    assert!(matches!(outcome, Outcome::Refused(why) if why.detail.contains("undo")));
}
