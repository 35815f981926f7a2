//! Display names come from one relay, many at a time, and decide nothing.

use hawser_chat::DisplayNames;
use hawser_device::{Event, Intent};
use hawser_protocol::wire::request::Kind;

use crate::attestations::with_revived_phone;
use crate::roll::is_in;
use crate::world::World;

/// Has phone 0 fetch these people's names.
fn fetch(world: &mut World, people: &[String]) -> DisplayNames {
    let mut names = DisplayNames::default();
    names.refresh(&mut world.phones[0].device, people, 0, world.now_ms);
    world.run(5000);
    for (_, event) in &world.phones[0].shown {
        if let Event::Found { id, result } = event {
            names.handle_found(*id, result.as_ref().ok());
        }
    }
    names
}

#[test]
fn forty_names_take_two_lookups_and_no_signature() {
    let mut world = World::new(1);
    let people = Vec::from_iter((0..40).map(|it| format!("p{it}")));
    people[..39].iter().for_each(|it| _ = world.enrol(it));
    world.settle();
    for (phone, name) in [(1, "Chidi Eze"), (38, "Bo")] {
        world.phones[phone].device.set_display_name(name, world.now_ms);
    }
    world.settle();
    world.attesters.keys.clear();
    world.requests.clear();

    let names = fetch(&mut world, &people);
    let found = Vec::from_iter(people.iter().filter_map(|it| Some((&it[..], names.get(it)?))));
    assert_eq!(found, [("p1", "Chidi Eze"), ("p38", "Bo")]);
    let waits = world.requests.iter().filter_map(|(_, request)| match &request.kind {
        Some(Kind::Lookup(lookup)) => Some(lookup.is_linearizable()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(waits), [false, false]);
}

#[test]
fn a_list_that_came_for_a_name_gets_no_revoked_phone_added() {
    let (mut world, group, stolen) = with_revived_phone();
    world.phones[stolen].device.set_display_name("Ana", world.now_ms);
    world.run(5000);
    assert_eq!(fetch(&mut world, &["ana".into()]).get("ana"), Some("Ana"));

    world.request_change(0, group, Intent::Add(vec![world.id(stolen)]));
    world.run(30_000);
    assert!(!is_in(&world, stolen, group));
}
