//! A victim that is put back from a backup reads its gap by what its original has deposited.

use hawser_device::GroupEvent;
use hawser_protocol::GroupId;
use hawser_protocol::wire::notice;

use super::{come_back, cut_off, say, spoiling};
use crate::world::World;

/// Phone 2 is backed up before it asks for a gap's keys. It gets them, says so, and is restored.
fn a_backup_from_before_the_request(is_deposit_served: bool) -> (World, GroupId) {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    cut_off(&mut world, &victims, 0, &[2], group);
    say(&mut world, 1, group, "missed");
    let backup = world.phones[2].disk.clone();
    come_back(&mut world, [2]);
    assert_eq!(world.phones[2].heard(group), ["missed"]);
    say(&mut world, 2, group, "I have it");
    let mut spoil = std::mem::replace(&mut world.tamper, Box::new(|_, it| vec![it]));
    world.tamper = Box::new(move |phone, mut notice| {
        if let Some(notice::Kind::GapAnswer(answer)) = &mut notice.kind {
            answer.note.take_if(|_| !is_deposit_served);
        }
        spoil(phone, notice)
    });
    world.restore(2, backup);
    come_back(&mut world, [2]);
    say(&mut world, 1, group, "later");
    world.run(60_000);
    (world, group)
}

#[test]
fn a_backup_from_before_a_request_shows_what_it_cannot_get_again_and_reads_on() {
    let (mut world, group) = a_backup_from_before_the_request(false);
    world.skip_days(2);
    let is_lost = |it: &&GroupEvent| matches!(it, GroupEvent::Undecryptable { .. });
    assert_eq!(world.phones[2].events(group).filter(is_lost).count(), 1);
    assert_eq!(world.phones[2].heard(group).last().unwrap(), "later");
}

#[test]
fn a_backup_from_before_a_request_gets_the_gaps_messages_again() {
    let (world, group) = a_backup_from_before_the_request(true);
    assert_eq!(world.phones[2].heard(group)[1..], ["missed", "later"], "only its original read it");
}

/// The original restocks, is reseated by one of the new packages, and reads on.
#[test]
fn a_backup_that_lacks_the_package_of_a_reseat_hears_each_sender_again_in_a_day() {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    let backup = world.phones[2].disk.clone();
    world.skip_days(21);
    cut_off(&mut world, &victims, 0, &[1], group);
    world.run(10_000);
    say(&mut world, 0, group, "for the original");
    say(&mut world, 2, group, "I have it");
    world.restore(2, backup);
    come_back(&mut world, [2]);
    say(&mut world, 0, group, "later");
    world.run(60_000);
    world.skip_days(2);
    assert_eq!(world.phones[2].heard(group), ["for the original", "later"]);
    assert_eq!(world.view(2, group).delayed(), 0);
}
