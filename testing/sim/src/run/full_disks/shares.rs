//! Each person's share of the room for files.

use super::*;
use crate::world::End;

/// Sends a file of 2 MiB, and returns whether any of this phone's has been refused.
fn is_refused(world: &mut World, phone: usize, group: GroupId, name: String) -> bool {
    let file = file_content(&name, 2 << 20);
    let text = Text { file: Some(Attachment { name, ..Attachment::default() }), ..Text::default() };
    world.with_device(phone, |it, now_ms| it.device.send_file(group, text, &file, now_ms).unwrap());
    run_for(world, 10_000);
    let mut events = world.phones[phone].diary.events.iter();
    events.any(|(_, it)| matches!(it, Event::Group(_, GroupEvent::Failed { .. })))
}

/// Bug K26. Phones 0 and 1 are one person's.
#[test]
fn one_person_leaves_room_for_the_files_of_others_until_hers_expire() {
    let (mut world, group) = cluster_with_disks(0, 96 << 20);
    let world = &mut world;
    assert!((0..40).any(|count| is_refused(world, count % 2, group, format!("f{count}"))));
    assert!(!is_refused(world, 2, group, "another's".into()));

    let person = world.phones[0].device.account().high;
    let held = |world: &World| world.servers[1].node().unwrap().archive().blob_bytes_of(person);
    let before = held(world);
    world.stop(1, End::Killed);
    world.start(1);
    run_for(world, 20_000);
    assert!(before > 0 && held(world) == before);
    world.skipped_ms += 32 * DAY_MS;
    run_for(world, 60_000);
    assert_eq!(held(world), 0);
}
