//! A device keeps every key that it can still read with, although it may not send with it.

use hawser_device::{GapCause, GroupEvent, Intent, RelayMisbehaviour, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Need, Range, Request, Subject, notice, record::Body, request};
use hawser_sequencer::Stream;

use crate::insiders::request_as;
use crate::poison::{poison, poison_for};
use crate::rejoining::{assert_whole, gaps};
use crate::world::{Crash, World};

const READER: usize = 1;

/// Phone 0's message is encrypted before phone 3's poisoned commit, and logged after it.
fn message_that_lost_to_poison() -> (World, GroupId) {
    let (mut world, group) = World::with_group(4);
    world.go_offline(READER);
    world.intercept = Box::new(|request| (request.about().subject == Subject::Post).then(Vec::new));
    world.send(0, group, "on its way");
    world.run(100);
    let post = world.requests.iter().find(|(_, it)| it.about().subject == Subject::Post);
    let post = post.unwrap().1.clone();
    [0, 2].into_iter().for_each(|phone| world.go_offline(phone));
    poison(&mut world, 3, group);
    let head = world.relay.records(group).len();
    while world.relay.records(group).len() == head {
        world.run(1);
    }
    request_as(&mut world, 0, post);
    world.run(100);
    let body = world.relay.records(group).swap_remove(head + 1).body;
    assert!(matches!(body, Some(Body::Message(it)) if it.epoch == 1));
    [0, 2].into_iter().for_each(|phone| world.go_online(phone));
    world.run(5000);
    (world, group)
}

#[test]
fn a_message_of_the_epoch_before_a_poisoned_commit_is_read() {
    let (mut world, group) = message_that_lost_to_poison();
    assert_whole(&mut world, group);
    assert_eq!(gaps(&world, READER, group), [GapCause::Unreadable]);
    assert_eq!(world.phones[READER].heard(group), ["on its way", "welcome back"]);
    assert_eq!(world.phones[2].heard(group), ["on its way", "welcome back", "thanks"]);
}

/// The reader is shown the log up to this many records after its cursor, and is restarted.
fn read_only(world: &mut World, group: GroupId, records: u64) {
    let end = world.view(READER, group).cursor() + records;
    world.tamper = Box::new(move |phone, notice| match &notice.kind {
        Some(notice::Kind::Record(it)) if phone == READER && it.number >= end => Vec::new(),
        _ => vec![notice],
    });
    world.go_online(READER);
    world.run(500);
    world.go_offline(READER);
    world.crash(READER);
    world.tamper = Box::new(|_, notice| vec![notice]);
    assert_eq!(world.view(READER, group).cursor(), end);
}

#[test]
fn keys_that_are_kept_for_reading_outlast_a_restart_and_leave_the_disk_with_the_window() {
    let (mut world, group) = message_that_lost_to_poison();
    // The engine saves an epoch's secrets under a key that ends like this.
    let epoch_key = [&[9, 2][..], &1u64.to_be_bytes()].concat();
    let is_saved =
        |world: &World| world.phones[READER].disk.keys().any(|key| key.ends_with(&epoch_key));
    read_only(&mut world, group, 1);
    assert_eq!(world.view(READER, group).status(), Status::Rejoining);
    assert!(is_saved(&world));
    // The message, and the poisoner's own rejoin, which closes the window.
    read_only(&mut world, group, 2);
    assert_eq!(world.view(READER, group).status(), Status::Rejoining);
    assert_eq!(world.phones[READER].heard(group), ["on its way"]);
    assert!(!is_saved(&world));
}

/// The reader goes away for 40 days. What is done `early` expires, and what is done `late` does not.
fn absence(
    early: impl Fn(&mut World, GroupId),
    late: impl Fn(&mut World, GroupId),
) -> (World, GroupId) {
    let mut world = World::new(1);
    world.witness = 0;
    let group = world.form_group(3, Default::default());
    world.send(0, group, "seen");
    world.settle();
    world.go_offline(READER);
    world.send(0, group, "expires");
    early(&mut world, group);
    world.settle();
    world.skip_days(20);
    late(&mut world, group);
    world.settle();
    world.skip_days(20);
    (world, group)
}

fn talk_across_a_commit(world: &mut World, group: GroupId) {
    world.send(0, group, "before");
    world.settle();
    world.grant(2, group, Intent::Rotate);
    world.send(0, group, "after");
}

#[test]
fn a_device_reads_on_past_expired_messages_although_it_is_killed_at_any_write() {
    let with_and_without_a_commit: [fn(&mut World, GroupId); 2] =
        [talk_across_a_commit, |world, group| {
            ["before", "after"].into_iter().for_each(|text| _ = world.send(0, group, text))
        }];
    for late in with_and_without_a_commit {
        let run = |crash_at: Option<(usize, Crash)>| {
            let (mut world, group) = absence(|_, _| (), late);
            world.send(READER, group, "queued");
            let before = world.phones[READER].writes;
            world.phones[READER].crash_at = crash_at.map(|(write, how)| (before + write, how));
            assert_whole(&mut world, group);
            let heard = world.phones[READER].heard(group);
            assert_eq!(heard, ["seen", "before", "after", "welcome back"]);
            assert_eq!(world.phones[0].heard(group), ["queued", "thanks"]);
            assert_eq!(gaps(&world, READER, group), [GapCause::Expired]);
            assert!(!world.reused_a_key(READER));
            world.phones[READER].writes - before
        };
        for write in 0..run(None) {
            run(Some((write, Crash::Before)));
            run(Some((write, Crash::After)));
        }
    }
}

#[test]
fn expired_messages_may_have_moved_a_ratchet_further_than_a_sender_may_skip() {
    let chatter = |world: &mut World, group| (0..1100).for_each(|_| _ = world.send(0, group, "."));
    let (mut world, group) = absence(chatter, talk_across_a_commit);
    assert_whole(&mut world, group);
    assert_eq!(world.phones[READER].heard(group), ["seen", "before", "after", "welcome back"]);
}

#[test]
fn a_device_that_was_removed_after_its_records_expired_reads_up_to_its_removal() {
    for added_again in [false, true] {
        let (mut world, group) = absence(
            |_, _| (),
            |world, group| {
                world.send(0, group, "goodbye");
                world.settle();
                world.grant(0, group, Intent::Remove(vec![world.id(READER)]));
                world.send(0, group, "not for the reader");
                world.settle();
                if added_again {
                    world.grant(0, group, Intent::Add(vec![world.id(READER)]));
                }
            },
        );
        world.go_online(READER);
        world.settle();
        assert_eq!(world.phones[READER].heard(group), ["seen", "goodbye"]);
        let status = if added_again { Status::Member } else { Status::Removed };
        assert_eq!(world.view(READER, group).status(), status);
    }
}

#[test]
fn a_message_can_be_read_for_30_days_although_the_commit_before_it_has_expired() {
    let rotate = |world: &mut World, group| _ = world.grant(2, group, Intent::Rotate);
    let (mut world, group) = absence(rotate, |world, group| _ = world.send(0, group, "young"));
    assert_whole(&mut world, group);
    let heard = world.phones[READER].heard(group);
    assert_eq!(heard, ["seen", "young", "welcome back"], "a message of 20 days ago is missed");
}

#[test]
fn a_device_signs_nothing_for_an_epoch_whose_end_has_expired() {
    let silent_or_not: [fn(&mut World, GroupId); 2] =
        [|_, _| (), |world, group| _ = world.send(0, group, "unreadable")];
    for late in silent_or_not {
        let remove = |world: &mut World, group| {
            world.relay.host.keeps_key_history = false;
            world.settle();
            world.grant(0, group, Intent::Remove(vec![world.id(2)]));
        };
        let (mut world, group) = absence(remove, late);
        let before = world.requests.len();
        world.send(READER, group, "not for phone 2");
        assert_whole(&mut world, group);
        let epochs =
            world.requests[before..].iter().filter_map(|(_, it)| match it.kind.as_ref()? {
                request::Kind::Post(post) => Some(post.header()?.epoch),
                request::Kind::Commit(commit) => Some(commit.epoch),
                _ => None,
            });
        assert_eq!(epochs.min(), Some(2));
        assert_eq!(gaps(&world, READER, group), [GapCause::Expired]);
        assert_eq!(world.phones[0].heard(group), ["not for phone 2", "thanks"]);
    }
}

#[test]
fn a_relay_cannot_replay_a_message_to_a_device_that_has_skipped_records() {
    let (mut world, group) = absence(|_, _| (), talk_across_a_commit);
    world.tamper = Box::new(|phone, mut notice| {
        if let (READER, Some(notice::Kind::Record(record))) = (phone, &mut notice.kind)
            && let Some(Body::Message(message)) = &mut record.body
        {
            message.sequence = 1;
        }
        vec![notice]
    });
    world.go_online(READER);
    world.settle();
    let is_replay = |it: &&_| {
        matches!(it, GroupEvent::Alarm { misbehaviour: RelayMisbehaviour::Replayed { .. }, .. })
    };
    assert_eq!(world.phones[READER].events(group).filter(is_replay).count(), 2);
}

#[test]
fn a_restored_device_reads_across_commits_and_a_reseat_and_rejoins_before_it_sends() {
    let (mut world, group) = World::with_group(4);
    let backup = world.phones[READER].disk.clone();
    world.send(READER, group, "from the original");
    world.settle();
    world.go_offline(READER);
    talk_across_a_commit(&mut world, group);
    world.settle();
    poison_for(&mut world, 2, group);
    world.send(0, group, "reseated");
    world.settle();

    // The driver wrongly believes that this store is the latest.
    world.phones[READER].disk = backup;
    world.crash(READER);
    let before = world.requests.len();
    world.send(READER, group, "from the copy");
    assert_whole(&mut world, group);
    assert_eq!(world.phones[READER].heard(group), ["before", "after", "reseated", "welcome back"]);
    let first = world.requests[before..].iter().find_map(|(_, it)| match it.kind.as_ref()? {
        request::Kind::Ask(ask) if ask.need() == Need::Rejoin => Some("rejoin"),
        request::Kind::Post(_) => Some("post"),
        _ => None,
    });
    assert_eq!(first, Some("rejoin"));
}

#[test]
fn a_device_that_a_relay_once_told_too_high_a_number_counts_again() {
    let (mut world, group) = absence(|_, _| (), |_, _| ());
    world.tamper = Box::new(|_, mut notice| {
        if let Some(notice::Kind::Turn(turn)) = &mut notice.kind {
            turn.sequence += 1000;
        }
        vec![notice]
    });
    world.go_online(READER);
    world.settle();
    world.tamper = Box::new(|_, notice| vec![notice]);
    ["one", "two"].into_iter().for_each(|text| _ = world.send(READER, group, text));
    world.run(600_000);
    assert_whole(&mut world, group);
    assert_eq!(world.phones[0].heard(group), ["one", "two", "thanks"]);
}

#[test]
fn a_message_that_lost_to_two_commits_is_read_although_the_first_has_expired() {
    let run = |goes_on: bool, crash_at: Option<(usize, Crash)>| {
        let (mut world, group) = World::with_group(3);
        let is_post = |request: &Request| request.about().subject == Subject::Post;
        world.intercept = Box::new(move |request| is_post(request).then(Vec::new));
        for phone in [0, READER] {
            world.send(phone, group, "on its way");
            world.run(100);
            world.go_offline(phone);
        }
        world.intercept = Box::new(|_| None);
        world.grant(2, group, Intent::Rotate);
        let first_kept = world.relay.records(group).len() as u64;
        world.grant(2, group, Intent::Rotate);
        for phone in [READER, 0] {
            let post = world.requests.iter().find(|it| it.0 == phone && is_post(&it.1));
            let post = post.unwrap().1.clone();
            request_as(&mut world, phone, post);
            world.run(100);
        }
        world.go_online(0);
        world.skip_days(1);
        if goes_on {
            world.grant(2, group, Intent::Rotate);
        }
        world.skip_days(28);
        // Retention runs out between the two commits.
        let records = world.relay.host.history.get_mut(&Stream::Records(group)).unwrap();
        records.retain(|number, _| *number >= first_kept);
        let expired = Range { group, commits: true, first: 2, first_kept: 3, ..Range::default() };
        world.intercept = Box::new(move |request| {
            (request.about().subject == Subject::ReadRange).then(|| vec![expired.clone().into()])
        });

        let before = world.phones[READER].writes;
        world.phones[READER].crash_at = crash_at.map(|(write, how)| (before + write, how));
        assert_whole(&mut world, group);
        assert_eq!(world.phones[READER].heard(group), ["on its way", "welcome back"]);
        assert_eq!(world.phones[0].heard(group), ["on its way", "thanks"]);
        assert_eq!(gaps(&world, READER, group), [GapCause::Expired]);
        let is_saved = |it: &&_| matches!(it, GroupEvent::Saved { .. });
        assert_eq!(world.phones[READER].events(group).filter(is_saved).count(), 2);
        world.phones[READER].writes - before
    };
    for goes_on in [false, true] {
        for write in 0..run(goes_on, None) {
            run(goes_on, Some((write, Crash::Before)));
            run(goes_on, Some((write, Crash::After)));
        }
    }
}
