//! An admin may delete anybody's message, and all readers agree on who was one.

use hawser_chat::conversation::Words;
use hawser_device::{GroupEvent, Intent};
use hawser_mls::Padding;
use hawser_protocol::wire::{Payload, Policy, Post, Who};
use hawser_protocol::{GroupId, tagged_data};

use super::{say, shown};
use crate::epoch_recovery::{come_back, cut_off, spoiling};
use crate::insiders::request_as;
use crate::world::{World, account};

fn led_by(people: &[&str]) -> Policy {
    Policy { admins: people.iter().map(|it| account(it)).collect(), ..Policy::default() }
}

fn words(world: &World, phone: usize, group: GroupId, record: u64) -> Words {
    shown(world, phone, group, record).0
}

#[test]
fn an_admins_deletion_counts_for_a_reader_who_comes_after_her_demotion_and_a_later_one_fails() {
    let mut world = World::new(1);
    let group = world.form_group(4, led_by(&["p0", "p1"]));
    world.go_offline(3);
    let [spam, kept] = ["spam", "kept"].map(|it| say(&mut world, 2, group, Payload::text(it)));
    say(&mut world, 1, group, Payload::admin_deletion(spam));
    world.go_offline(1);
    say(&mut world, 1, group, Payload::admin_deletion(kept));
    world.grant(0, group, Intent::SetPolicy(led_by(&["p0"])));
    come_back(&mut world, [1, 3]);
    for phone in [0, 3] {
        let left = [spam, kept].map(|record| words(&world, phone, group, record));
        assert_eq!(left, [Words::DeletedByAdmin, Words::Text("kept".into())]);
    }
    assert!(world.phones[1].events(group).any(|it| matches!(it, GroupEvent::Failed { .. })));
}

#[test]
fn an_admins_deletion_counts_whether_it_or_its_message_is_delayed() {
    for admin in [0, 3] {
        let mut world = World::new(1);
        let group = world.form_group(4, led_by(&["p0", "p3"]));
        let victims = spoiling(&mut world);
        [2, 3].into_iter().for_each(|phone| world.go_offline(phone));
        cut_off(&mut world, &victims, 0, &[2, 3], group);
        let spam = say(&mut world, 1, group, Payload::text("spam"));
        say(&mut world, admin, group, Payload::admin_deletion(spam));
        [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
        come_back(&mut world, [2, 3]);
        world.crash(2);
        come_back(&mut world, [1]);
        assert_eq!(words(&world, 2, group, spam), Words::DeletedByAdmin, "by p{admin}");
    }
}

#[test]
fn a_member_who_claims_to_be_an_admin_deletes_nothing_on_time_or_late() {
    for policy in [led_by(&["p0"]), Policy::open()] {
        let mut world = World::new(1);
        let group = world.form_group(4, policy);
        let record = say(&mut world, 3, group, Payload::text("kept"));
        let victims = spoiling(&mut world);
        world.go_offline(2);
        cut_off(&mut world, &victims, 0, &[2], group);
        world.go_offline(1);
        let mut keys = world.view(1, group).keys().unwrap().clone();
        let plaintext = [&[1], &Payload::admin_deletion(record).to_bytes()[..]].concat();
        let data = tagged_data(1, 7, world.id(1));
        let ciphertext = keys.encrypt(&plaintext, &data, Padding::None, &mut world.rng).unwrap();
        let before = world.relay.records(group).len();
        request_as(&mut world, 1, Post { group, ciphertext: ciphertext.into(), ..Post::default() });
        world.settle();
        assert_eq!(world.relay.records(group).len(), before + 1);
        come_back(&mut world, [2]);
        for phone in [0, 2] {
            assert_eq!(words(&world, phone, group, record), Words::Text("kept".into()));
        }
    }
}

/// Bug YP2.
#[test]
fn words_that_wait_behind_a_delayed_message_go_with_their_deletion() {
    for is_by_admin in [false, true] {
        let mut world = World::new(1);
        let group = world.form_group(4, led_by(&["p0"]));
        let victims = spoiling(&mut world);
        [2, 3].into_iter().for_each(|phone| world.go_offline(phone));
        cut_off(&mut world, &victims, 0, &[2, 3], group);
        say(&mut world, 1, group, Payload::text("delayed"));
        [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
        come_back(&mut world, [2]);
        world.go_offline(2);
        come_back(&mut world, [0, 1]);
        let record = say(&mut world, 1, group, Payload::text("regretted"));
        say(&mut world, 1, group, Payload::edit(record, "regretted too"));
        say(&mut world, 1, group, Payload::text("lasting"));
        match is_by_admin {
            true => say(&mut world, 0, group, Payload::admin_deletion(record)),
            false => say(&mut world, 1, group, Payload::deletion(record)),
        };
        [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
        come_back(&mut world, [3]);
        let is_on_disk = |words: &str| {
            let mut values = world.phones[3].disk.values();
            values.any(|it| it.windows(words.len()).any(|it| it == words.as_bytes()))
        };
        assert_eq!(["lasting", "regretted"].map(is_on_disk), [true, false]);
        world.crash(3);
        come_back(&mut world, [0]);
        let left = if is_by_admin { Words::DeletedByAdmin } else { Words::Deleted };
        assert_eq!(words(&world, 3, group, record), left);
    }
}

/// Bug XF10.
#[test]
#[should_panic(expected = "her message stays")]
fn a_member_deletes_her_own_message_where_only_admins_post() {
    let mut world = World::new(1);
    let group = world.form_group(2, led_by(&["p0"]));
    let record = say(&mut world, 1, group, Payload::text("regretted"));
    let policy = Policy { post: Who::Admins.into(), ..led_by(&["p0"]) };
    world.grant(0, group, Intent::SetPolicy(policy));
    say(&mut world, 1, group, Payload::deletion(record));
    assert_eq!(words(&world, 0, group, record), Words::Deleted, "her message stays");
}
