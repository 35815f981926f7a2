//! A device that connects only briefly saves commits first, and so can read whatever has not expired.

use hawser_chat::timeline::{Kind, TimelineWriter};
use hawser_device::{
    GapCause, GroupEvent, Intent, Limit, Quota, RelayMisbehaviour, Status, page_key_prefix,
};
use hawser_mls::dealer::Poison;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{
    Message, Notice, Policy, Range, ReadRange, Reason, Subject, notice, record::Body, request,
};

use crate::epoch_recovery::{come_back, poison, say};
use crate::rejoining::{assert_whole, gaps};
use crate::world::{Crash, World};

const READER: usize = 1;
/// With this, a backlog of more than eight records is a long one.
const LONG_BACKLOG_BYTES: u32 = 1 << 10;

/// The reader has gone offline, and a long backlog has begun.
fn behind(members: usize) -> (World, GroupId) {
    let mut world = World::new(1);
    world.config.prefetch_after_bytes = LONG_BACKLOG_BYTES;
    world.witness = 0;
    let group = world.form_group(members, Policy::open());
    world.go_offline(READER);
    chatter(&mut world, group);
    (world, group)
}

fn chatter(world: &mut World, group: GroupId) {
    (0..10).for_each(|_| _ = world.send(0, group, "chatter"));
    world.settle();
}

fn rotate(world: &mut World, group: GroupId, times: usize) {
    (0..times).for_each(|_| _ = world.grant(0, group, Intent::Rotate));
}

/// The reader connects, and the link drops before any record of its backlog has come.
fn connect_briefly(world: &mut World) {
    connect_briefly_to(world, |_| ());
}

/// The same, to a relay that alters each Range.
fn connect_briefly_to(world: &mut World, alter: fn(&mut Range)) {
    world.tamper = Box::new(move |phone, mut notice| {
        match &mut notice.kind {
            Some(notice::Kind::Record(_)) if phone == READER => return Vec::new(),
            Some(notice::Kind::Range(range)) => alter(range),
            _ => {}
        }
        vec![notice]
    });
    world.go_online(READER);
    world.run(900);
    world.go_offline(READER);
    world.tamper = Box::new(|_, notice| vec![notice]);
}

/// Two messages are sent after 20 days, and 20 days later all that came before them has expired.
fn forty_days(world: &mut World, group: GroupId) {
    world.skip_days(20);
    say(world, 0, group, "young");
    rotate(world, group, 1);
    say(world, 0, group, "younger");
    connect_briefly(world);
    world.skip_days(20);
}

fn saved_pages(world: &World) -> usize {
    world.phones[READER].disk.keys().filter(|key| key[0] == page_key_prefix()).count()
}

fn gaps_shown(world: &World) -> usize {
    let phone = &world.phones[READER];
    let entries =
        TimelineWriter::new(&phone.device).write(&phone.device, &phone.history, world.now_ms);
    entries.iter().filter(|entry| matches!(entry.kind, Kind::Gap { .. })).count()
}

/// Five times the reader's credit in messages, and then three pages of commits.
fn flood(world: &mut World, group: GroupId) {
    (0..50).for_each(|_| say(world, 0, group, &"x".repeat(100_000)));
    rotate(world, group, 150);
}

fn reads(world: &World) -> Vec<ReadRange> {
    let read = |kind: &request::Kind| match kind {
        request::Kind::ReadRange(read) => Some(*read),
        _ => None,
    };
    let own = world.requests.iter().filter(|(phone, _)| *phone == READER);
    own.filter_map(|(_, request)| read(request.kind.as_ref()?)).collect()
}

#[test]
fn a_device_that_connected_briefly_reads_all_that_is_kept_although_it_is_killed_at_any_write() {
    let run = |crash_at: Option<(usize, Crash)>| {
        let (mut world, group) = behind(4);
        rotate(&mut world, group, 1);
        connect_briefly(&mut world);
        say(&mut world, 2, group, "expires");
        world.grant(0, group, Intent::Remove(vec![world.id(3)]));
        forty_days(&mut world, group);
        assert_eq!(saved_pages(&world), 2);
        world.send(READER, group, "queued");
        let before = world.phones[READER].writes;
        world.phones[READER].crash_at = crash_at.map(|(write, how)| (before + write, how));
        assert_whole(&mut world, group);
        assert_eq!(world.phones[READER].heard(group), ["young", "younger", "welcome back"]);
        assert_eq!(world.phones[0].heard(group), ["expires", "queued", "thanks"]);
        assert_eq!(gaps_shown(&world), 1);
        assert_eq!(saved_pages(&world), 0);
        assert!(!world.reused_a_key(READER));
        world.phones[READER].writes - before
    };
    for write in 0..run(None) {
        run(Some((write, Crash::Before)));
        run(Some((write, Crash::After)));
    }
}

/// The reader is offline. Its one connection in forty days carries 100 KiB of a larger backlog.
fn connect_for_100_kib(mut world: World, group: GroupId, messages: usize, days_away: u64) {
    (0..messages).for_each(|_| _ = world.send(0, group, &"x".repeat(400_000 / messages)));
    world.settle();
    rotate(&mut world, group, 3);
    world.skip_days(days_away);
    let mut carried = 0;
    world.tamper = Box::new(move |phone, notice| {
        carried += if phone == READER { notice.encoded_len() } else { 0 };
        Vec::from_iter((phone != READER || carried < 100 << 10).then_some(notice))
    });
    world.go_online(READER);
    world.run(900);
    world.go_offline(READER);
    world.tamper = Box::new(|_, notice| vec![notice]);
    assert_eq!(saved_pages(&world), 1, "messages outran the commits");
    world.skip_days(20 - days_away);
    say(&mut world, 0, group, "young");
    world.skip_days(20);
    assert_whole(&mut world, group);
    assert!(world.phones[READER].heard(group).iter().any(|text| *text == "young"));
}

#[test]
fn commits_are_saved_on_a_connection_that_carries_far_less_than_the_full_credit() {
    let (world, group) = behind(2);
    connect_for_100_kib(world, group, 200, 20);
}

/// Bug N244.
#[test]
fn commits_are_saved_as_soon_behind_a_few_large_messages_and_after_however_short_an_absence() {
    for (messages, days_away) in [(200, 20), (4, 20), (200, 0)] {
        let (mut world, group) = World::with_group(2);
        world.go_offline(READER);
        connect_for_100_kib(world, group, messages, days_away);
    }
}

#[test]
fn a_device_that_is_a_little_behind_asks_for_no_commits() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(READER);
    rotate(&mut world, group, 3);
    (0..400).for_each(|_| _ = world.send(0, group, "chatter"));
    world.settle();
    world.verify(group);
    assert_eq!(reads(&world), []);
}

#[test]
fn no_groups_backlog_is_resumed_until_every_groups_commits_are_saved() {
    let (mut world, first) = behind(2);
    world.verify(first);
    let others = [(); 6].map(|()| world.form_group(2, Policy::open()));
    world.go_offline(READER);
    chatter(&mut world, first);
    for group in others {
        chatter(&mut world, group);
        rotate(&mut world, group, 1);
    }
    let before = world.requests.len();
    world.verify(first);
    let own = world.requests[before..].iter().filter(|(phone, _)| *phone == READER);
    let subjects = own.map(|(_, request)| request.about().subject);
    let steps = subjects.filter(|it| matches!(it, Subject::ReadRange | Subject::Follow));
    assert_eq!(
        Vec::from_iter(steps),
        [&[Subject::ReadRange; 6][..], &[Subject::Follow; 7]].concat()
    );
}

#[test]
fn a_few_large_messages_are_a_long_backlog() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(READER);
    (0..30).for_each(|_| say(&mut world, 0, group, &"x".repeat(50_000)));
    rotate(&mut world, group, 1);
    world.verify(group);
    assert_eq!(reads(&world).len(), 1);
}

#[test]
fn messages_wait_while_many_commits_are_fetched_and_the_saved_copies_go_once_they_are_read() {
    let (mut world, group) = behind(2);
    flood(&mut world, group);
    let before = world.requests.len();
    world.verify(group);
    let own = world.requests[before..].iter().filter(|(phone, _)| *phone == READER);
    let steps = own.filter_map(|(_, request)| match request.kind.as_ref()? {
        request::Kind::ReadRange(read) => Some(format!("{} KiB", (read.max_bytes + 512) >> 10)),
        request::Kind::Unfollow(_) => Some("unfollow".into()),
        request::Kind::Follow(_) => Some("follow".into()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(steps), ["32 KiB", "64 KiB", "128 KiB", "follow"]);
    assert_eq!(saved_pages(&world), 0);
}

#[test]
fn there_is_no_gap_if_only_commits_have_expired() {
    let (mut world, group) = behind(2);
    come_back(&mut world, [READER]);
    world.go_offline(READER);
    rotate(&mut world, group, 10);
    forty_days(&mut world, group);
    world.verify(group);
}

#[test]
fn saved_commits_carry_the_proposals_that_they_cite() {
    let (mut world, group) = behind(24);
    (2..24).for_each(|phone| _ = world.request_change(phone, group, Intent::Rotate));
    world.settle();
    let cites = |body| matches!(body, Some(Body::Commit(it)) if !it.proposals.is_empty());
    assert!(world.relay.records(group).into_iter().any(|record| cites(record.body)));
    forty_days(&mut world, group);
    assert_whole(&mut world, group);
    assert_eq!(world.phones[READER].heard(group), ["young", "younger", "welcome back"]);
}

#[test]
fn messages_after_a_poisoned_commit_that_has_expired_are_read() {
    // A second victim asks for a reseat at once. Without one, the reader must ask for the epochs.
    for members in [2, 4] {
        let (mut world, group) = behind(members);
        if members == 4 {
            poison(&mut world, 3, group, Poison::ConfirmationTag);
            world.run(10_000);
            world.grant(0, group, Intent::Remove(vec![world.id(3)]));
            assert_eq!(crate::reseats::reseaters(&world, group).len(), 1);
        } else {
            let spoilt = Some((group, Poison::FarPathSecret));
            world.phones[0].device.set_poison(spoilt);
            rotate(&mut world, group, 1);
            world.phones[0].device.set_poison(None);
        }
        forty_days(&mut world, group);
        come_back(&mut world, [READER]);
        assert_eq!(world.phones[READER].heard(group), ["young", "younger"]);
        assert_eq!(gaps(&world, READER, group)[..2], [GapCause::Expired, GapCause::Unreadable]);
        assert_eq!(world.view(READER, group).status(), Status::Member);
    }
}

#[test]
fn a_backup_reads_with_the_commits_that_it_holds() {
    let (mut world, group) = behind(3);
    rotate(&mut world, group, 1);
    forty_days(&mut world, group);
    world.restore(READER, world.phones[READER].disk.clone());
    assert_whole(&mut world, group);
    assert_eq!(world.phones[READER].heard(group), ["young", "younger", "welcome back"]);
}

#[test]
fn a_device_whose_pages_are_missing_shows_a_gap_and_rejoins() {
    let (mut world, group) = behind(3);
    rotate(&mut world, group, 1);
    forty_days(&mut world, group);
    world.phones[READER].disk.retain(|key, _| key[0] != page_key_prefix());
    world.crash(READER);
    assert_whole(&mut world, group);
    assert_eq!(gaps_shown(&world), 1);
}

#[test]
fn a_removed_device_is_given_no_commit_after_its_removal_and_reads_up_to_it() {
    let (mut world, group) = behind(3);
    rotate(&mut world, group, 1);
    world.skip_days(20);
    say(&mut world, 0, group, "goodbye");
    world.grant(0, group, Intent::Remove(vec![world.id(READER)]));
    rotate(&mut world, group, 2);
    say(&mut world, 0, group, "not for the reader");
    connect_briefly_to(&mut world, |it| assert_eq!((it.records.len(), it.more), (2, false)));
    world.skip_days(20);
    come_back(&mut world, [READER]);
    assert_eq!(world.phones[READER].heard(group), ["goodbye"]);
    assert_eq!(world.view(READER, group).status(), Status::Removed);
    assert_eq!(saved_pages(&world), 0);
}

#[test]
fn a_device_that_was_removed_and_added_again_in_an_expired_backlog_reads_all_that_is_kept() {
    let (mut world, group) = behind(3);
    world.grant(0, group, Intent::Remove(vec![world.id(READER)]));
    world.grant(0, group, Intent::Add(vec![world.id(READER)]));
    forty_days(&mut world, group);
    come_back(&mut world, [READER]);
    let heard = world.phones[READER].heard(group);
    assert_eq!(heard, ["young", "younger"], "a message of 20 days ago is missed");
}

#[test]
fn a_forged_commit_among_the_saved_ones_raises_an_alarm_and_the_device_rejoins() {
    let (mut world, group) = behind(3);
    rotate(&mut world, group, 2);
    connect_briefly_to(&mut world, |range| {
        if let Some(Body::Commit(commit)) = &mut range.records[1].body {
            commit.signature = vec![7; 64].into();
        }
    });
    forty_days(&mut world, group);
    come_back(&mut world, [READER]);
    let is_alarm = |it: &&_| {
        matches!(it, GroupEvent::Alarm { misbehaviour: RelayMisbehaviour::BadCommit(_), .. })
    };
    assert_eq!(world.phones[READER].events(group).filter(is_alarm).count(), 1);
    assert_eq!(gaps_shown(&world), 1);
    assert_eq!(saved_pages(&world), 0);
    world.verify_agreement(group);
}

#[test]
fn a_page_that_is_out_of_order_is_not_saved_and_the_next_relay_is_asked_again() {
    let lies: [fn(&mut Range); 4] = [
        |range| _ = range.records.remove(0),
        |range| range.records[1].number = 0,
        |range| range.records[1].number = u64::MAX,
        |range| (range.records, range.more) = (Vec::new(), true),
    ];
    for misbehaviour in lies {
        let (mut world, group) = behind(3);
        rotate(&mut world, group, 2);
        connect_briefly_to(&mut world, misbehaviour);
        assert_eq!((saved_pages(&world), reads(&world).len()), (0, 1));
        forty_days(&mut world, group);
        assert_whole(&mut world, group);
        assert_eq!(world.phones[READER].heard(group), ["young", "younger", "welcome back"]);
    }
}

#[test]
fn a_relay_that_stops_serving_commits_does_not_stop_the_messages() {
    for reason in [None, Some(Reason::Unavailable), Some(Reason::Forbidden)] {
        let (mut world, group) = behind(2);
        flood(&mut world, group);
        let mut served = 0;
        world.intercept = Box::new(move |request| {
            let about = Some(request.about()).filter(|it| it.subject == Subject::ReadRange)?;
            served += 1;
            let refusal: Option<Notice> = reason.map(|it| about.refuse(it.because("no")));
            (served > 1).then(|| Vec::from_iter(refusal))
        });
        world.verify(group);
        assert!(reads(&world).len() > 1);
    }
}

#[test]
fn commits_that_the_relays_have_lost_in_a_rollback_are_fetched_afresh() {
    let (mut world, group) = behind(3);
    rotate(&mut world, group, 2);
    connect_briefly(&mut world);
    let lost_ms = world.relay.records(group).pop().unwrap().time_ms;
    world.intercept = Box::new(move |request| {
        let Some(request::Kind::ReadRange(read)) = request.kind else { return None };
        let refusal = request.about().refuse(Reason::RolledBack.because("lost"));
        (read.stamp.time_ms == lost_ms).then(|| vec![refusal])
    });
    connect_briefly(&mut world);
    assert_eq!(Vec::from_iter(reads(&world).iter().map(|read| read.first)), [2, 4, 2]);
}

#[test]
fn the_commits_of_a_strangers_group_count_against_its_quota() {
    let mut world = World::new(1);
    world.config.prefetch_after_bytes = LONG_BACKLOG_BYTES;
    let bytes = Limit { each: 4000, total: 4000 };
    world.config.unaccepted = Some(Quota { bytes, ..Quota::default() });
    let group = world.form_group(2, Policy::open());
    world.go_offline(READER);
    rotate(&mut world, group, 150);
    (0..5).for_each(|_| connect_briefly(&mut world));
    assert!(world.view(READER, group).request().unwrap().paused);
    // The second was asked for before the first had been counted.
    assert_eq!(Vec::from_iter(reads(&world).iter().map(|read| read.max_bytes >> 10)), [32, 32]);
}

#[test]
fn a_backup_from_before_a_groups_creation_was_logged_reads_a_long_backlog() {
    let mut world = World::new(1);
    world.config.prefetch_after_bytes = LONG_BACKLOG_BYTES;
    world.enrol("p0");
    world.settle();
    let group =
        world.phones[0].device.create_group("dock 7", Policy::open(), world.now_ms).unwrap();
    world.pump(0);
    let backup = world.phones[0].disk.clone();
    rotate(&mut world, group, 1);
    chatter(&mut world, group);
    world.restore(0, backup);
    world.settle();
    assert_eq!(world.view(0, group).status(), Status::Member);
}
