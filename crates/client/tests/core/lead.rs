//! A device with a long backlog shows the newest messages, and sends, before it has read that.

use hawser_client::{GroupEvent, Intent, RelayMisbehaviour, Status};
use hawser_mls::dealer::Poison;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Notice, Policy, Range, Subject, notice, record::Body, request};

use crate::accounts::hidden_revocation;
use crate::epoch_recovery::{come_back, say};
use crate::rejoining::assert_whole;
use crate::world::{Crash, World};

mod revocations;
mod rollbacks;

const READER: usize = 1;

/// The reader has missed 30 messages and 3 commits, and that counts as a long backlog.
fn behind(members: usize) -> (World, GroupId) {
    behind_with(members, |_| ())
}

fn behind_with(members: usize, configure: impl Fn(&mut hawser_client::Config)) -> (World, GroupId) {
    let mut world = World::new(1);
    let config = &mut world.config;
    (config.lead_after_records, config.prefetch_after_bytes, config.reads_pages) = (16, 1024, true);
    configure(config);
    world.witness = 0;
    let group = world.form_group(members, Policy::open());
    world.go_offline(READER);
    for _ in 0..3 {
        world.grant(0, group, Intent::Rotate);
        chatter(&mut world, group, 10);
    }
    (world, group)
}

fn chatter(world: &mut World, group: GroupId, count: usize) {
    for _ in 0..count {
        let text = world.phones[0].commands.len().to_string();
        world.send(0, group, &text);
    }
    world.run(3000);
}

/// No record of the reader's Follow reaches it, and its other notices are altered so.
fn stall_backlog(world: &mut World, mut alter: impl FnMut(&mut Notice) + 'static) {
    world.tamper = Box::new(move |phone, mut notice| {
        if phone == READER {
            alter(&mut notice);
        }
        let is_lost = phone == READER && matches!(notice.kind, Some(notice::Kind::Record(_)));
        Vec::from_iter((!is_lost).then_some(notice))
    });
}

fn tail(notice: &mut Notice) -> Option<&mut Range> {
    match &mut notice.kind {
        Some(notice::Kind::Range(range)) if !range.commits => Some(range),
        _ => None,
    }
}

fn open(world: &mut World, group: GroupId) {
    world.phones[READER].device.preview(group, world.now_ms);
    world.go_online(READER);
    world.run(2000);
}

fn release_backlog(world: &mut World) {
    world.go_offline(READER);
    world.tamper = Box::new(|_, notice| vec![notice]);
}

fn previewed(world: &World, group: GroupId) -> Option<Vec<String>> {
    let messages = world.view(READER, group).preview()?.messages();
    Some(messages.map(|it| String::from_utf8_lossy(&it.payload).into()).collect())
}

fn posts(world: &World) -> usize {
    world
        .requests
        .iter()
        .filter(|it| it.0 == READER && it.1.about().subject == Subject::Post)
        .count()
}

/// How many messages were acknowledged early, having checked that each was later saved just so.
fn acknowledged(world: &World, group: GroupId) -> usize {
    let events = || world.phones[READER].events(group);
    let early = events().filter_map(|event| match *event {
        GroupEvent::Acknowledged(it) => {
            let (epoch, record) = (Some(it.epoch), Some(it.record));
            Some(GroupEvent::Saved { id: it.id, epoch, record, time_ms: it.time_ms })
        }
        _ => None,
    });
    early.inspect(|saved| assert!(events().any(|it| it == saved), "{saved:?}")).count()
}

#[test]
fn the_newest_messages_show_and_a_reply_goes_before_any_of_the_backlog_is_read() {
    for (persistent, reads_pages) in [(true, true), (true, false), (false, false)] {
        let (mut world, group) =
            behind_with(3, |it| (it.persistent, it.reads_pages) = (persistent, reads_pages));
        stall_backlog(&mut world, |_| ());
        open(&mut world, group);
        assert_eq!(previewed(&world, group).unwrap(), world.phones[2].heard(group)[15..]);
        world.send(READER, group, "reply");
        world.run(500);
        assert_eq!(world.view(READER, group).unsent().count(), 0);
        chatter(&mut world, group, 1);
        assert_eq!(previewed(&world, group).unwrap(), world.phones[2].heard(group)[15..]);
        assert_eq!(world.phones[READER].heard(group), [""; 0]);
        release_backlog(&mut world);
        world.verify(group);
        assert_eq!((acknowledged(&world, group), previewed(&world, group)), (1, None));
    }
}

#[test]
fn a_second_lead_reuses_no_key_once_the_reader_has_passed_what_the_first_sent() {
    let (mut world, group) = behind(3);
    stall_backlog(&mut world, |_| ());
    open(&mut world, group);
    world.send(READER, group, "one");
    world.run(500);
    let record = world.phones[READER].events(group).find_map(|it| match it {
        GroupEvent::Acknowledged(it) => Some(it.record),
        _ => None,
    });
    chatter(&mut world, group, 2);
    world.go_offline(READER);
    world.crash(READER);
    open(&mut world, group);
    world.go_offline(READER);
    world.tamper = Box::new(move |phone, notice| match &notice.kind {
        Some(notice::Kind::Record(it)) if phone == READER && Some(it.number) > record => vec![],
        _ => vec![notice],
    });
    open(&mut world, group);
    assert_eq!(world.phones[READER].heard(group).len(), 30);
    world.send(READER, group, "two");
    world.run(500);
    assert_eq!(world.phones[2].heard(group)[33..], ["two"]);
    release_backlog(&mut world);
    world.verify(group);
}

#[test]
fn a_senders_keys_are_skipped_far_beyond_the_usual_gap_and_progress_only_rises() {
    let (mut world, group) = behind(3);
    chatter(&mut world, group, 1500);
    world.settle();
    world.send(READER, group, "reply");
    let before = world.phones[READER].shown.len();
    open(&mut world, group);
    world.verify(group);
    let (mut progress, mut newest) = (Vec::new(), None);
    for (_, event) in &world.phones[READER].shown[before..] {
        let hawser_client::Event::Group(_, event) = event else { continue };
        match event {
            GroupEvent::Progress { done, .. } => progress.push(*done),
            GroupEvent::Previewed(messages) => newest = newest.or(Some(messages.len())),
            GroupEvent::Received(_) => assert_eq!(newest, Some(128)),
            _ => {}
        }
    }
    assert!(progress.is_sorted());
    assert_eq!((acknowledged(&world, group), posts(&world)), (1, 1));
}

#[test]
fn a_short_backlog_or_an_unopened_group_costs_no_read_ahead() {
    for is_opened in [false, true] {
        let (mut world, group) =
            behind_with(2, |it| it.lead_after_records = if is_opened { 33 } else { 16 });
        if is_opened {
            open(&mut world, group);
        }
        world.verify(group);
        let is_tail = |it: &_| matches!(it, Some(request::Kind::ReadRange(it)) if !it.commits);
        assert!(!world.requests.iter().any(|(_, it)| is_tail(&it.kind)));
    }
}

#[test]
fn no_key_is_reused_and_nothing_is_left_on_disk_although_the_device_is_killed_at_any_write() {
    let run = |is_copy, crash_at: Option<(usize, Crash)>| {
        let (mut world, group) = behind(2);
        stall_backlog(&mut world, |_| ());
        let before = world.phones[READER].writes;
        world.phones[READER].crash_at = crash_at.map(|(write, how)| (before + write, how));
        world.go_online(READER);
        for text in ["one", "two", "three"] {
            match is_copy && text != "two" {
                true => world.restore(READER, world.phones[READER].disk.clone()),
                false => world.crash(READER),
            }
            world.send(READER, group, text);
            world.run(8000);
        }
        assert_eq!(world.phones[0].heard(group), ["one", "two", "three"], "{crash_at:?}");
        release_backlog(&mut world);
        world.send(READER, group, "in order");
        world.verify(group);
        assert!(!world.reused_a_key(READER));
        // A load that is killed before it saves is followed by one with proof, which needs no rotation.
        let (rotations, most) = (world.view(0, group).epoch().unwrap() - 4, 2 * u64::from(is_copy));
        assert!(rotations == most || (crash_at.is_some() && rotations + 1 == most));
        let prefix = postcard::to_stdvec(&(5u8, group)).unwrap();
        let mut parts =
            world.phones[READER].disk.keys().filter_map(|it| it.strip_prefix(&prefix[..]));
        assert!(parts.all(|part| ![15, 16].contains(&part[0])), "the ledger is kept");
        world.phones[READER].writes - before
    };
    for is_copy in [false, true] {
        for write in 0..run(is_copy, None) {
            run(is_copy, Some((write, Crash::Before)));
            run(is_copy, Some((write, Crash::After)));
        }
    }
}

#[test]
fn a_backup_reuses_no_key_of_a_message_that_the_relay_has_kept_out_of_the_log() {
    // The second backup holds the secret of a rotation that the lead made.
    for has_rotated in [false, true] {
        let (mut world, group) = behind(2);
        stall_backlog(&mut world, |_| ());
        if has_rotated {
            world.restore(READER, world.phones[READER].disk.clone());
            world.send(READER, group, "first");
        }
        open(&mut world, group);
        let backup = world.phones[READER].disk.clone();
        world.intercept = Box::new(|it| (it.about().subject == Subject::Post).then(Vec::new));
        world.send(READER, group, "swallowed");
        world.run(500);
        world.intercept = Box::new(|_| None);
        world.restore(READER, backup);
        world.send(READER, group, "from the backup");
        world.run(2000);
        assert_eq!(world.phones[0].heard(group).last().unwrap(), "from the backup");
        assert!(!world.reused_a_key(READER));
    }
}

#[test]
fn a_backup_whose_original_has_spoken_or_changed_its_key_keeps_strict_order() {
    for has_spoken in [false, true] {
        let (mut world, group) = behind(2);
        let backup = world.phones[READER].disk.clone();
        world.go_online(READER);
        match has_spoken {
            true => say(&mut world, READER, group, "by the original"),
            false => drop(world.grant(READER, group, Intent::Rotate)),
        }
        chatter(&mut world, group, 60);
        stall_backlog(&mut world, |_| ());
        world.restore(READER, backup);
        ["one", "two"].into_iter().for_each(|text| _ = world.send(READER, group, text));
        open(&mut world, group);
        assert_eq!(posts(&world), usize::from(has_spoken));
        release_backlog(&mut world);
        come_back(&mut world, [READER]);
        assert!(world.phones[0].heard(group).ends_with(&["one".into(), "two".into()]));
    }
}

#[test]
fn nothing_is_previewed_or_sent_past_poison_or_the_devices_own_removal() {
    for is_removed in [false, true] {
        let (mut world, group) = behind(2);
        let spoilt = Some((group, Poison::FarPathSecret)).filter(|_| !is_removed);
        world.phones[0].device.set_poison(spoilt);
        let removal = Intent::Remove(vec![world.id(READER)]);
        world.grant(0, group, if is_removed { removal } else { Intent::Rotate });
        world.phones[0].device.set_poison(None);
        chatter(&mut world, group, 40);
        stall_backlog(&mut world, |_| ());
        world.send(READER, group, "reply");
        open(&mut world, group);
        assert_eq!((previewed(&world, group), posts(&world)), (None, 0));
        release_backlog(&mut world);
        come_back(&mut world, [READER]);
        let expected = if is_removed { (30, Status::Removed) } else { (70, Status::Member) };
        let status = world.view(READER, group).status();
        assert_eq!((world.phones[READER].heard(group).len(), status), expected);
    }
}

#[test]
fn nothing_is_encrypted_during_a_departure_or_after_a_removal_of_the_users_own() {
    for is_own in [false, true] {
        let (mut world, group) = behind(3);
        world.go_offline(0);
        match is_own {
            true => world.request_change(READER, group, Intent::Remove(vec![world.id(2)])),
            false => world.request_change(2, group, Intent::Leave),
        };
        world.run(3000);
        stall_backlog(&mut world, |_| ());
        world.send(READER, group, "secret");
        open(&mut world, group);
        assert!(previewed(&world, group).is_some());
        assert_eq!(posts(&world), 0);
        release_backlog(&mut world);
        world.verify(group);
        assert_eq!(world.phones[0].heard(group), ["secret"]);
        assert_eq!(world.phones[2].heard(group).len(), 30);
    }
}

#[test]
fn a_relay_that_hides_a_departure_from_the_lead_is_exposed_by_the_reader() {
    let (mut world, group) = behind(3);
    // The relay keeps a leave out of its log, and later shows it to the reader in a message's place.
    let kept = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let removals = kept.clone();
    world.intercept = Box::new(move |request| {
        let Some(request::Kind::Ask(ask)) = &request.kind else { return None };
        removals.replace(ask.removals.clone());
        Some(Vec::new())
    });
    world.request_change(2, group, Intent::Leave);
    let last = world.relay.records(group).pop().unwrap().number;
    stall_backlog(&mut world, |_| ());
    world.send(READER, group, "secret");
    open(&mut world, group);
    release_backlog(&mut world);
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Record(record)) = &mut notice.kind
            && record.number == last
        {
            let removals = kept.borrow().clone();
            record.body = Some(Body::Departure(hawser_protocol::wire::Warrants {
                removals,
                ..<_>::default()
            }));
        }
        vec![notice]
    });
    world.go_online(READER);
    world.run(2000);
    let misbehaviour = RelayMisbehaviour::IgnoredRemoval { device: world.id(2) };
    let alarm = GroupEvent::Alarm { record: last + 1, misbehaviour };
    assert!(world.phones[READER].events(group).any(|it| *it == alarm));
}

#[test]
fn evidence_of_a_hidden_revocation_holds_the_lead_if_it_is_read_and_raises_an_alarm_if_skipped() {
    for is_skipped in [false, true] {
        let (mut world, group, stolen) = hidden_revocation();
        world.go_offline(2);
        let config = &mut world.phones[2].config;
        (config.lead_after_records, config.prefetch_after_bytes) = (16, 1024);
        world.crash(2);
        world.run(if is_skipped { 15_000 } else { 0 });
        (0..40).for_each(|_| _ = world.send(stolen, group, "chatter"));
        world.run(15_000);
        world.send(2, group, "secret");
        world.go_online(2);
        world.run(5000);
        let misbehaviour = RelayMisbehaviour::IgnoredRemoval { device: world.id(stolen) };
        let is_alarm = |it: &_| matches!(it, GroupEvent::Alarm { misbehaviour: it, .. } if *it == misbehaviour);
        assert_eq!(world.phones[stolen].heard(group).len(), usize::from(is_skipped));
        assert_eq!(world.phones[2].events(group).any(is_alarm), is_skipped);
    }
}

#[test]
fn a_leave_after_a_message_that_was_sent_ahead_waits_for_no_backlog() {
    let (mut world, group) = behind(2);
    stall_backlog(&mut world, |_| ());
    world.send(READER, group, "goodbye");
    world.request_change(READER, group, Intent::Leave);
    open(&mut world, group);
    assert_eq!(world.phones[0].heard(group), ["goodbye"]);
    assert_eq!(world.view(0, group).member_count(), 1);
    release_backlog(&mut world);
    world.verify(group);
    assert_eq!(acknowledged(&world, group), 1);
}

#[test]
fn a_false_tail_is_not_shown_and_costs_the_reader_nothing() {
    let lies: [fn(&mut Range); 7] = [
        |range| _ = range.records.remove(8),
        |range| range.records[8].body = None,
        |range| range.records[8].body = range.records[7].body.clone(),
        |range| range.records.truncate(8),
        |range| (range.records, range.first_kept) = (Vec::new(), u64::MAX),
        |range| (range.records, range.more) = (Vec::new(), true),
        |range| {
            if let Some(Body::Message(message)) = &mut range.records[15].body {
                message.sender = <_>::default();
            }
        },
    ];
    for lie in lies {
        let (mut world, group) = behind(2);
        stall_backlog(&mut world, move |notice| tail(notice).into_iter().for_each(lie));
        world.send(READER, group, "reply");
        open(&mut world, group);
        assert_eq!((previewed(&world, group), posts(&world)), (None, 0));
        release_backlog(&mut world);
        world.verify(group);
    }
}

#[test]
fn a_relay_that_serves_no_tail_only_delays_the_backlog() {
    let (mut world, group) = behind(2);
    world.intercept = Box::new(|request| {
        matches!(request.kind, Some(request::Kind::ReadRange(it)) if !it.commits).then(Vec::new)
    });
    world.send(READER, group, "reply");
    open(&mut world, group);
    world.verify(group);
}

#[test]
fn the_reader_encrypts_nothing_for_an_epoch_before_the_leads_whatever_a_head_says() {
    let (mut world, group) = behind(3);
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    chatter(&mut world, group, 2);
    stall_backlog(&mut world, |_| ());
    world.send(READER, group, "not for the removed");
    open(&mut world, group);
    let cursor = world.view(READER, group).cursor();
    stall_backlog(&mut world, move |notice| {
        if let Some(notice::Kind::Head(head)) = &mut notice.kind {
            head.next = cursor;
        }
    });
    world.crash(READER);
    world.run(5000);
    assert_eq!(posts(&world), 1);
    release_backlog(&mut world);
    world.verify(group);
}

#[test]
fn a_message_sent_ahead_is_saved_once_although_the_backlog_then_expires() {
    let (mut world, group) = behind(2);
    world.skip_days(20);
    stall_backlog(&mut world, |_| ());
    world.restore(READER, world.phones[READER].disk.clone());
    world.send(READER, group, "reply");
    open(&mut world, group);
    release_backlog(&mut world);
    say(&mut world, 0, group, "young");
    world.skip_days(20);
    assert_whole(&mut world, group);
    assert_eq!(world.phones[0].heard(group), ["reply", "thanks"]);
    assert_eq!(world.phones[READER].heard(group), ["young", "welcome back"]);
    assert_eq!(acknowledged(&world, group), 1);
}

/// Bug N411.
#[test]
fn an_acknowledged_message_ends_as_saved_although_the_reader_never_gets_to_its_record() {
    for case in ["expired", "restored", "rotated", "removed", "declined"] {
        let (mut world, group) = behind(2);
        stall_backlog(&mut world, |_| ());
        ["one", "two"].into_iter().for_each(|text| _ = world.send(READER, group, text));
        open(&mut world, group);
        release_backlog(&mut world);
        match case {
            "restored" => world.restore(READER, world.phones[READER].disk.clone()),
            "rotated" => drop(world.grant(0, group, Intent::Rotate)),
            "removed" => drop(world.grant(0, group, Intent::Remove(vec![world.id(READER)]))),
            "declined" => world.phones[READER].device.decline(group, world.now_ms).unwrap(),
            _ => {}
        }
        world.skip_days(40);
        come_back(&mut world, [READER]);
        assert_eq!(acknowledged(&world, group), 2, "{case}");
        let events = world.phones[READER].events(group);
        let late = events.skip_while(|it| !matches!(it, GroupEvent::Removed { .. }));
        assert_eq!(late.filter(|it| matches!(it, GroupEvent::Saved { .. })).count(), 0, "{case}");
        if world.view(READER, group).status() != Status::Removed {
            assert_whole(&mut world, group);
            assert_eq!(world.phones[0].heard(group), ["one", "two", "thanks"], "{case}");
        }
    }
}

#[test]
fn any_mix_of_short_visits_kills_and_reboots_reuses_no_key_and_loses_or_doubles_nothing() {
    let mut early = 0;
    for seed in 0..16 {
        let (mut world, group) = behind(3);
        world.rng.set_stream(seed);
        for step in 0..60 {
            match world.below(14) {
                0 => stall_backlog(&mut world, |_| ()),
                1 => release_backlog(&mut world),
                2 => world.crash(READER),
                3 => world.restore(READER, world.phones[READER].disk.clone()),
                4 => {
                    world.go_offline(READER);
                    chatter(&mut world, group, 20);
                    stall_backlog(&mut world, |_| ());
                }
                5 => _ = world.request_change(0, group, Intent::Rotate),
                6 => {
                    let change = [Intent::Add, Intent::Remove][world.below(2)];
                    world.request_change(0, group, change(vec![world.id(2)]));
                }
                7 => world.phones[READER].device.preview(group, world.now_ms),
                8 => world.relay.fail_over(),
                9 | 10 => world.go_online(READER),
                _ => _ = world.send(READER, group, &format!("reply {step}")),
            }
            let span_ms = 1 << world.below(12);
            world.run(span_ms);
        }
        release_backlog(&mut world);
        world.verify(group);
        assert!(!world.reused_a_key(READER), "seed {seed}");
        assert_eq!(world.phones[0].heard(group).len(), world.phones[READER].commands.len());
        early += acknowledged(&world, group);
    }
    assert!(early > 0);
}

#[test]
fn an_acknowledged_message_is_not_saved_by_a_record_that_the_reader_finds_empty() {
    let (mut world, group) = behind(2);
    stall_backlog(&mut world, |_| ());
    world.send(READER, group, "reply");
    open(&mut world, group);
    release_backlog(&mut world);
    let last = world.relay.records(group).pop().unwrap().number;
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Record(record)) = &mut notice.kind {
            record.body.take_if(|_| record.number == last);
        }
        vec![notice]
    });
    world.go_online(READER);
    world.run(2000);
    assert!(world.view(READER, group).cursor() > last && posts(&world) > 1);
    assert!(!world.phones[READER].events(group).any(|it| matches!(it, GroupEvent::Saved { .. })));
}
