//! Once a person's linked phones are quiet, none holds words whose deletion any of them has read.

use hawser_device::{Intent, PolicyEdit};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Policy};

use super::apps::Apps;
use super::pair;
use crate::files::Depot;
use crate::world::{DAY_MS, World};

/// Phone 0 has made a backup, and then read the deletion of one of its two messages. A new phone has a seat.
fn outdated_backup() -> (Apps, GroupId, usize, Vec<u8>) {
    let (mut apps, group) = pair(1);
    let [regretted, _] = ["regretted", "kept"].map(|it| apps.say(1, group, Payload::text(it)));
    let file = apps.back_up(0);
    apps.say(1, group, Payload::deletion(regretted));
    let new = apps.link(0, false);
    apps.run(5000);
    // Its author would say so too.
    apps.world.go_offline(1);
    (apps, group, new, file)
}

fn assert_gone(apps: &mut Apps, phone: usize, group: GroupId) {
    assert_eq!(apps.reads(phone, group), ["-", "kept"]);
    assert!(!apps.apps[phone].holds("regretted"));
}

/// Bug XD4.
#[test]
fn a_deletion_follows_its_message_to_a_phone_that_was_linked_meanwhile() {
    let (mut apps, group, new, file) = outdated_backup();
    apps.world.go_offline(0);
    apps.restore(new, &file).unwrap();
    let laptop = apps.link(new, true);
    apps.run(10_000);
    assert_eq!(apps.reads(laptop, group), ["regretted", "kept"]);
    apps.world.go_online(0);
    apps.run(20_000);
    [new, laptop].into_iter().for_each(|it| assert_gone(&mut apps, it, group));
}

/// Bug XD4.
#[test]
fn a_phone_answers_for_a_group_that_it_has_left_and_erased() {
    let (mut apps, group, new, file) = outdated_backup();
    apps.world.grant(0, group, Intent::Leave);
    apps.apps[0].history.clear(group);
    apps.run(5000);
    apps.restore(new, &file).unwrap();
    apps.run(20_000);
    assert_gone(&mut apps, new, group);
}

#[test]
fn the_question_is_repeated_for_a_phone_that_sleeps_until_it_has_expired() {
    let (mut apps, group, new, file) = outdated_backup();
    apps.world.go_offline(0);
    apps.restore(new, &file).unwrap();
    apps.run(10_000);
    let notes = |apps: &Apps| apps.device(new).own_channels().next().unwrap().cursor();
    let asked = notes(&apps);
    apps.world.skip_days(31);
    apps.run(10_000);
    assert!(notes(&apps) > asked);
    *apps.depot.borrow_mut() = Depot::keeping_until(apps.world.now_ms + DAY_MS);
    apps.world.go_online(0);
    apps.run(30_000);
    assert_gone(&mut apps, new, group);
}

#[test]
fn a_linked_phone_that_is_out_of_a_group_is_told_of_its_deletions() {
    let (mut apps, group) = pair(1);
    let laptop = apps.link(0, true);
    apps.run(10_000);
    let [regretted, _] = ["regretted", "kept"].map(|it| apps.say(1, group, Payload::text(it)));
    apps.world.grant(0, group, Intent::Leave);
    apps.say(1, group, Payload::text("later"));
    apps.say(1, group, Payload::deletion(regretted));
    apps.run(10_000);
    assert_gone(&mut apps, 0, group);
    assert_eq!(apps.reads(laptop, group), ["-", "kept", "later"]);
}

/// Bug XR4.
#[test]
fn a_deletion_that_the_log_has_yet_to_take_travels_neither_as_done_nor_as_words() {
    let mut world = World::new(1);
    let admins = vec![crate::world::account("p0"), crate::world::account("p1")];
    let group = world.form_group(2, Policy { admins, ..Policy::default() });
    let mut apps = Apps::new(world);
    let record = apps.say(1, group, Payload::text("keep me"));
    let new = apps.link(0, false);
    apps.run(5000);
    apps.world.go_offline(0);
    apps.queue(0, group, Payload::admin_deletion(record));
    let (file, to, now_ms) = (apps.back_up(0), apps.world.id(new), apps.world.now_ms);
    apps.apps[0].siblings.give_history(&apps.world.phones[0].device, to, now_ms);
    apps.restore(new, &file).unwrap();
    assert!(apps.reads(new, group).is_empty());
    let demotion = PolicyEdit { demote: vec!["p0".into()], ..PolicyEdit::default() };
    apps.world.grant(1, group, Intent::EditPolicy(demotion));
    apps.world.go_online(0);
    apps.run(20_000);
    assert_eq!([0, new].map(|it| apps.reads(it, group)), [["keep me"]; 2]);
}

#[test]
fn a_phone_that_shares_words_which_its_sibling_knows_to_be_deleted_is_told() {
    let (mut apps, group) = pair(1);
    let [regretted, _] = ["regretted", "kept"].map(|it| apps.say(1, group, Payload::text(it)));
    let laptop = apps.link(0, false);
    apps.run(5000);
    apps.world.grant(0, group, Intent::Leave);
    apps.say(1, group, Payload::deletion(regretted));
    let (to, now_ms) = (apps.world.id(laptop), apps.world.now_ms);
    apps.apps[0].siblings.give_history(&apps.world.phones[0].device, to, now_ms);
    apps.run(20_000);
    [0, laptop].into_iter().for_each(|it| assert_gone(&mut apps, it, group));
}
