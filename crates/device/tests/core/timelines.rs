//! What a device's timeline says of people, and what it keeps.

use hawser_chat::conversation::{Body, Clock, Conversation, Item, MessageView, Timer, Words};
use hawser_chat::timeline::{Entry, Kind, TimelineWriter};
use hawser_device::{Intent, Quota, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Policy, Text, notice};

use crate::epoch_recovery::{come_back, cut_off, spoiling};
use crate::world::{DAY_MS, World, account};

mod askers;
mod changes;
mod ignorable;
mod moderation;
mod orders;

/// The conversation that a phone would show if all that has happened to it came in one batch.
fn conversation(world: &World, phone: usize, group: GroupId) -> Conversation {
    let phone = &world.phones[phone];
    let entries =
        TimelineWriter::new(&phone.device).write(&phone.device, &phone.history, world.now_ms);
    arrive(entries, group, world.now_ms.into())
}

fn arrive(entries: Vec<Entry>, group: GroupId, clock: Clock) -> Conversation {
    let mut conversation = Conversation::new(group);
    for (position, entry) in (1..).zip(entries).filter(|(_, entry)| entry.group == group) {
        let timer = Timer::on_arrival(&entry, clock);
        conversation.push(position, entry);
        timer.into_iter().for_each(|timer| conversation.set_timer(position, timer));
    }
    conversation
}

fn show_code(conversation: &mut Conversation, now_ms: u64) {
    let position = conversation.search("7291").next().unwrap().position;
    conversation.mark_shown(position, now_ms);
}

/// How many messages with the code, and how many gaps, are left by then.
fn left(conversation: &mut Conversation, clock: impl Into<Clock>) -> (usize, usize) {
    conversation.expire(clock);
    (conversation.search("7291").count(), gaps(conversation))
}

fn say(world: &mut World, phone: usize, group: GroupId, payload: Payload) -> u64 {
    world.phones[phone].device.send(group, payload.to_bytes(), world.now_ms).unwrap();
    world.settle();
    world.relay.records(group).last().unwrap().number
}

#[test]
fn authors_who_were_removed_before_the_timeline_writer_met_them_are_named_and_told_apart() {
    let (mut world, group) = World::with_group(3);
    let reader = world.enrol("reader");
    world.settle();
    world.grant(0, group, Intent::Add(vec![world.id(reader)]));
    let record = say(&mut world, 1, group, Payload::text("I vote against"));
    say(&mut world, 1, group, Payload::edit(record, "I vote against it"));
    say(&mut world, 2, group, Payload::edit(record, "I vote in favour"));
    world.grant(0, group, Intent::Remove(vec![world.id(1), world.id(2)]));

    let conversation = conversation(&world, reader, group);
    let said = conversation.message(record).and_then(Item::said).unwrap();
    let author = world.phones[1].device.person();
    assert_eq!((&*said.sender.person, said.text()), (author, Some("I vote against it")));
}

#[test]
fn declining_erases_the_request_and_no_membership_that_was_accepted() {
    // She accepts the first membership while it lasts, after it has ended, or never.
    for accepts in [Some(false), Some(true), None] {
        let mut world = World::new(1);
        world.config.unaccepted = Some(Quota::default());
        let group = world.form_group(2, Policy::open());
        let (add, remove) = (Intent::Add(vec![world.id(1)]), Intent::Remove(vec![world.id(1)]));
        say(&mut world, 0, group, Payload::text("Double pay for Sunday"));
        for is_over in [false, true] {
            if is_over {
                world.grant(0, group, remove.clone());
            }
            if accepts == Some(is_over) {
                world.phones[1].device.accept(group, world.now_ms).unwrap();
                world.settle();
            }
        }
        let words = |world: &World| {
            let conversation = conversation(world, 1, group);
            let said = conversation.items().iter().filter_map(Item::said);
            Vec::from_iter(said.filter_map(MessageView::text).map(String::from))
        };
        for _ in 0..2 {
            // One request may hold several memberships, and outlast a restart.
            world.grant(0, group, add.clone());
            say(&mut world, 0, group, Payload::text("Come back"));
            world.grant(0, group, remove.clone());
            world.grant(0, group, add.clone());
            world.crash(1);
            world.settle();
            assert!(world.view(1, group).request().is_some());
            assert_eq!(words(&world).last().unwrap(), "Come back");
            world.phones[1].device.decline(group, world.now_ms).unwrap();
            world.settle();

            let listed = Vec::from_iter(world.phones[1].device.groups().map(|it| it.status()));
            assert_eq!(words(&world), accepts.map(|_| "Double pay for Sunday").as_slice());
            assert_eq!(listed, accepts.map(|_| Status::Removed).as_slice());
            world.phones[1].device.unblock(account("p0"), world.now_ms).unwrap();
        }
    }
}

#[test]
fn declining_keeps_the_words_that_an_earlier_removal_left_unsent() {
    let mut world = World::new(1);
    world.config.unaccepted = Some(Quota::default());
    let group = world.form_group(2, Policy::open());
    world.go_offline(1);
    let report = Payload::text("A long and careful report").to_bytes();
    world.phones[1].device.send(group, report.clone(), world.now_ms).unwrap();
    let mut timeline_writer = TimelineWriter::new(&world.phones[1].device);
    world.grant(0, group, Intent::Remove(vec![world.id(1)]));
    come_back(&mut world, [1]);
    world.grant(0, group, Intent::Add(vec![world.id(1)]));
    assert!(world.view(1, group).request().is_some());
    world.phones[1].device.decline(group, world.now_ms).unwrap();
    world.settle();

    let (phone, mut conversation) = (&world.phones[1], Conversation::new(group));
    for (position, entry) in
        (1..).zip(timeline_writer.write(&phone.device, &phone.history, world.now_ms))
    {
        conversation.push(position, entry);
    }
    let unsent = conversation.items().iter().filter_map(|item| match &item.body {
        Body::Notice(Kind::Failed { payload, .. }) => payload.clone(),
        _ => None,
    });
    assert_eq!(Vec::from_iter(unsent), [report]);
}

#[test]
fn a_relay_that_dates_a_message_in_the_future_cannot_keep_it_from_disappearing() {
    let (mut world, group) = World::with_group(2);
    world.tamper = Box::new(|_, mut notice| {
        if let Some(notice::Kind::Record(record)) = &mut notice.kind {
            record.time_ms += 3650 * DAY_MS;
        }
        vec![notice]
    });
    let text = Text { body: "The gate code is 7291".into(), lifetime_s: 30, ..Text::default() };
    let payload = Payload::from(text).to_bytes();
    world.phones[0].device.send(group, payload, world.now_ms).unwrap();
    let timeline_writers = [0, 1].map(|phone| TimelineWriter::new(&world.phones[phone].device));
    world.settle();
    for (phone, mut timeline_writer) in world.phones.iter().zip(timeline_writers) {
        let entries = timeline_writer.write(&phone.device, &phone.history, world.now_ms);
        let mut conversation = arrive(entries, group, world.now_ms.into());
        assert_eq!(conversation.search("7291").count(), 1);
        if phone.device.id() != world.id(0) {
            show_code(&mut conversation, world.now_ms);
        }
        conversation.expire(world.now_ms + 30_000);
        assert_eq!(conversation.search("7291").count(), 0);
    }
}

/// Phone 1's conversation, when it has been sent a message that is to last an hour and the relay
/// has moved that record's date by so much.
fn misdated(shift_ms: i64) -> (World, Conversation) {
    let (mut world, group) = World::with_group(2);
    world.tamper = Box::new(move |phone, mut notice| {
        if let (1, Some(notice::Kind::Record(record))) = (phone, &mut notice.kind) {
            record.time_ms = record.time_ms.saturating_add_signed(shift_ms);
        }
        vec![notice]
    });
    let text = Text { body: "The gate code is 7291".into(), lifetime_s: 3600, ..Text::default() };
    say(&mut world, 0, group, text.into());
    let conversation = conversation(&world, 1, group);
    assert_eq!(conversation.search("7291").count(), 1);
    (world, conversation)
}

#[test]
fn a_relay_cannot_add_hours_to_a_disappearing_message() {
    let (world, mut conversation) = misdated(DAY_MS as i64);
    show_code(&mut conversation, world.now_ms);
    conversation.expire(world.now_ms + 3_600_000);
    assert_eq!(conversation.search("7291").count(), 0, "it has outlasted its hour");
}

#[test]
fn a_relay_cannot_have_a_disappearing_message_go_unseen_without_a_trace() {
    let (world, mut conversation) = misdated(-(DAY_MS as i64));
    let items = conversation.items().len();
    conversation.expire(world.now_ms);
    let is_noticed = conversation
        .items()
        .iter()
        .any(|it| matches!(it.body, Body::Notice(Kind::Alarm { .. } | Kind::Gap { .. })));
    assert!(is_noticed || conversation.items().len() == items, "it has gone without a trace");
}

fn gaps(conversation: &Conversation) -> usize {
    conversation
        .items()
        .iter()
        .filter(|it| matches!(it.body, Body::Notice(Kind::Gap { .. })))
        .count()
}

#[test]
fn a_message_lasts_its_whole_time_from_when_it_is_first_shown_whatever_its_date() {
    for shift_ms in [0, -3_540_000, -3_595_000, -40 * DAY_MS as i64] {
        let (world, mut conversation) = misdated(shift_ms);
        let shown_ms = world.now_ms + DAY_MS;
        assert_eq!(left(&mut conversation, shown_ms), (1, 0));
        [shown_ms, shown_ms + 1000].into_iter().for_each(|it| show_code(&mut conversation, it));
        assert_eq!(left(&mut conversation, shown_ms + 3_599_999), (1, 0));
        assert_eq!(left(&mut conversation, shown_ms + 3_600_000), (0, 0));
    }
}

#[test]
fn an_unshown_message_goes_thirty_days_late_but_not_by_a_clock_that_is_known_to_be_fast() {
    let (world, mut conversation) = misdated(3650 * DAY_MS as i64);
    let now_ms = world.now_ms + 3_600_000 + 30 * DAY_MS;
    for skew_ms in [None, Some(-1)] {
        assert_eq!(left(&mut conversation, Clock { now_ms, skew_ms }), (1, 0));
    }
    assert_eq!(left(&mut conversation, now_ms), (0, 1));
}

#[test]
fn putting_right_a_clock_that_was_known_to_be_years_slow_erases_nothing_unshown() {
    let (world, _) = received_while_slow(0);
    let phone = &world.phones[1];
    let entries = TimelineWriter::new(&phone.device).write(&phone.device, &phone.history, 0);
    let (group, clock) =
        (entries[0].group, Clock { now_ms: 0, skew_ms: Some(world.now_ms as i64) });
    assert_eq!(left(&mut arrive(entries, group, clock), world.now_ms), (1, 0));
}

/// Phone 1's conversation, when it has been sent a message that is to last an hour through an honest
/// relay, while its wall clock was slow by so much.
fn received_while_slow(slow_ms: u64) -> (World, Conversation) {
    let (mut world, group) = World::with_group(2);
    let text = Text { body: "The gate code is 7291".into(), lifetime_s: 3600, ..Text::default() };
    say(&mut world, 0, group, text.into());
    let (phone, wall_ms) = (&world.phones[1], world.now_ms - slow_ms);
    let entries = TimelineWriter::new(&phone.device).write(&phone.device, &phone.history, wall_ms);
    (world, arrive(entries, group, wall_ms.into()))
}

#[test]
fn putting_right_all_or_part_of_a_clock_that_was_up_to_a_day_slow_erases_nothing_early() {
    for still_slow_ms in [0, DAY_MS / 2] {
        let (world, mut conversation) = received_while_slow(DAY_MS);
        conversation.expire(world.now_ms - still_slow_ms);
        assert_eq!(conversation.search("7291").count(), 1, "{still_slow_ms} ms are still lacking");
    }
}

#[test]
fn putting_right_a_clock_that_was_days_slow_erases_nothing_early() {
    let (world, mut conversation) = received_while_slow(3 * DAY_MS);
    conversation.expire(world.now_ms);
    assert_eq!(conversation.search("7291").count(), 1, "it has gone before its hour is up");
}

#[test]
fn an_unread_message_does_not_go_without_a_trace_when_a_slow_clock_is_put_right() {
    let (world, mut conversation) = received_while_slow(3 * DAY_MS);
    conversation.expire(world.now_ms);
    assert_eq!(conversation.search("7291").count() + gaps(&conversation), 1);
}

/// Phone 2 is cut off, and only phones 0 and 1 can read the message of phone 1's, whose record this
/// returns. Phone 3 is another of that person's, and is cut off too.
fn one_delayed_message() -> (World, GroupId, u64) {
    let (mut world, group) = World::with_group(3);
    let laptop = world.enrol_sibling(1);
    world.grant(0, group, Intent::Add(vec![world.id(laptop)]));
    let victims = spoiling(&mut world);
    [2, laptop].into_iter().for_each(|phone| world.go_offline(phone));
    cut_off(&mut world, &victims, 0, &[2, laptop], group);
    let record = say(&mut world, 1, group, Payload::text("first"));
    [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
    come_back(&mut world, [2, laptop]);
    (world, group, record)
}

#[test]
fn what_was_done_to_a_message_while_it_was_delayed_is_applied_when_it_comes() {
    for deletes in [false, true] {
        let (mut world, group, record) = one_delayed_message();
        say(&mut world, 3, group, Payload::reaction(record, "+"));
        say(&mut world, 3, group, Payload::edit(record, "second"));
        if deletes {
            say(&mut world, 3, group, Payload::deletion(record));
        }
        world.crash(2);
        assert!(conversation(&world, 2, group).message(record).is_none());
        come_back(&mut world, [0]);
        let [on_time, late] = [0, 2].map(|phone| {
            let conversation = conversation(&world, phone, group);
            let said = conversation.message(record).and_then(Item::said).unwrap();
            (said.words.clone(), said.reactions.len())
        });
        assert_eq!(late, on_time);
        assert_eq!(
            late,
            if deletes { (Words::Deleted, 0) } else { (Words::Text("second".into()), 1) }
        );
    }
}

#[test]
fn a_delayed_edit_or_reaction_does_not_undo_a_later_one_from_another_device() {
    let (mut world, group) = World::with_group(3);
    let laptop = world.enrol_sibling(1);
    world.grant(0, group, Intent::Add(vec![world.id(laptop)]));
    let victims = spoiling(&mut world);
    let record = say(&mut world, 1, group, Payload::text("first"));
    [2, laptop].into_iter().for_each(|phone| world.go_offline(phone));
    cut_off(&mut world, &victims, 0, &[2, laptop], group);
    say(&mut world, 1, group, Payload::edit(record, "second"));
    say(&mut world, 1, group, Payload::reaction(record, "-"));
    [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
    come_back(&mut world, [2, laptop]);
    say(&mut world, laptop, group, Payload::edit(record, "third"));
    say(&mut world, laptop, group, Payload::reaction(record, ""));
    come_back(&mut world, [0]);
    for phone in [0, 2] {
        let conversation = conversation(&world, phone, group);
        let said = conversation.message(record).and_then(Item::said).unwrap();
        assert_eq!((said.text(), said.reactions.len()), (Some("third"), 0), "phone {phone}");
    }
}

/// What a phone shows of the message in this record.
fn shown(world: &World, phone: usize, group: GroupId, record: u64) -> (Words, Vec<String>) {
    let conversation = conversation(world, phone, group);
    let said = conversation.message(record).and_then(Item::said).unwrap();
    (said.words.clone(), said.reactions.values().cloned().collect())
}

#[test]
fn a_delayed_change_to_a_message_that_was_yet_to_be_sent_counts_for_nobody() {
    let changes: [fn(u64) -> Payload; 3] =
        [|it| Payload::edit(it, "I vote no"), Payload::deletion, |it| Payload::reaction(it, "-")];
    for change in changes {
        let scene = |record: u64| {
            let (mut world, group) = World::with_group(3);
            let laptop = world.enrol_sibling(1);
            world.grant(0, group, Intent::Add(vec![world.id(laptop)]));
            let victims = spoiling(&mut world);
            [2, laptop].into_iter().for_each(|phone| world.go_offline(phone));
            cut_off(&mut world, &victims, 0, &[2, laptop], group);
            say(&mut world, 1, group, change(record));
            [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
            come_back(&mut world, [2, laptop]);
            let record = say(&mut world, laptop, group, Payload::text("I vote yes"));
            come_back(&mut world, [0]);
            (world, group, record)
        };
        // A rehearsal tells which record the message will have.
        let foreseen = scene(1).2;
        let (world, group, record) = scene(foreseen);
        assert_eq!(record, foreseen);
        for phone in [0, 2] {
            let expected = (Words::Text("I vote yes".into()), vec![]);
            assert_eq!(shown(&world, phone, group, record), expected, "phone {phone}");
        }
    }
}

#[test]
fn a_delayed_change_to_a_message_that_is_delayed_for_longer_undoes_no_later_one() {
    let (mut world, group) = World::with_group(3);
    let [laptop, tablet] = [(); 2].map(|()| world.enrol_sibling(1));
    world.grant(0, group, Intent::Add(vec![world.id(laptop)]));
    let victims = spoiling(&mut world);
    [2, laptop].into_iter().for_each(|phone| world.go_offline(phone));
    cut_off(&mut world, &victims, 0, &[2, laptop], group);
    let record = say(&mut world, 1, group, Payload::text("first"));
    // The tablet can supply the epoch of its own changes, but not that of the message.
    world.grant(0, group, Intent::Add(vec![world.id(tablet)]));
    say(&mut world, tablet, group, Payload::edit(record, "second"));
    say(&mut world, tablet, group, Payload::reaction(record, "-"));
    [0, 1, tablet].into_iter().for_each(|phone| world.go_offline(phone));
    come_back(&mut world, [2, laptop]);
    say(&mut world, laptop, group, Payload::edit(record, "third"));
    say(&mut world, laptop, group, Payload::reaction(record, "+"));
    come_back(&mut world, [tablet]);
    assert_eq!(world.view(2, group).delayed(), 1);
    come_back(&mut world, [0]);
    for phone in [0, 2] {
        let expected = (Words::Text("third".into()), vec!["+".into()]);
        assert_eq!(shown(&world, phone, group, record), expected, "phone {phone}");
    }
}

#[test]
fn a_reaction_to_a_delayed_message_counts_as_it_does_for_others() {
    let (mut world, group, record) = one_delayed_message();
    // A field that this version does not know makes it long.
    let padded = [&Payload::reaction(record, "+").to_bytes()[..], &[0x7a, 100], &[0; 100]].concat();
    world.phones[3].device.send(group, padded.into(), world.now_ms).unwrap();
    say(
        &mut world,
        3,
        group,
        Payload::reaction(record, "-".repeat(hawser_protocol::limits::EMOJI_BYTES + 1)),
    );
    come_back(&mut world, [0]);
    for phone in [0, 2] {
        assert_eq!(shown(&world, phone, group, record).1, ["+"], "phone {phone}");
    }
}

#[test]
fn a_devices_own_change_to_a_message_that_it_has_yet_to_read_counts_there_too() {
    let (mut world, group, record) = one_delayed_message();
    say(&mut world, 3, group, Payload::reaction(record, "+"));
    say(&mut world, 3, group, Payload::edit(record, "second"));
    come_back(&mut world, [0]);
    for phone in [0, 3] {
        let expected = (Words::Text("second".into()), vec!["+".into()]);
        assert_eq!(shown(&world, phone, group, record), expected, "phone {phone}");
    }
}

#[test]
fn a_delayed_message_has_the_reactions_of_a_crowd() {
    let (mut world, group) = World::with_group(70);
    let (victims, crowd) = (spoiling(&mut world), Vec::from_iter(1..70));
    crowd.iter().for_each(|phone| world.go_offline(*phone));
    cut_off(&mut world, &victims, 0, &crowd, group);
    let record = say(&mut world, 0, group, Payload::text("Who can work on Sunday?"));
    world.go_offline(0);
    come_back(&mut world, crowd);
    world.run(120_000);
    for phone in 2..70 {
        say(&mut world, phone, group, Payload::reaction(record, "+"));
    }
    assert_eq!(world.view(1, group).delayed(), 1);
    come_back(&mut world, [0]);
    assert_eq!(shown(&world, 1, group, record).1.len(), 68);
}

#[test]
fn only_the_last_edit_or_the_deletion_is_kept_with_a_delayed_message() {
    for deletes in [false, true] {
        let (mut world, group, record) = one_delayed_message();
        let size = |world: &World| world.phones[2].disk.values().map(Vec::len).sum::<usize>();
        let (before, words) = (size(&world), |round: u8| round.to_string().repeat(10_000));
        for round in 0..10 {
            if deletes && round == 5 {
                say(&mut world, 3, group, Payload::deletion(record));
            }
            say(&mut world, 3, group, Payload::edit(record, words(round)));
        }
        assert!(size(&world) < before + 20_000, "each edit writes all the earlier ones again");
        come_back(&mut world, [0]);
        let conversation = conversation(&world, 2, group);
        let said = conversation.message(record).and_then(Item::said).unwrap();
        assert_eq!(said.words, if deletes { Words::Deleted } else { Words::Text(words(9)) });
    }
}

#[test]
fn a_gap_is_called_a_delay_and_a_sender_that_came_and_went_inside_it_is_named() {
    for is_answered in [true, false] {
        let (mut world, group) = World::with_group(3);
        let visitor = world.enrol("visitor");
        world.settle();
        let victims = spoiling(&mut world);
        world.go_offline(2);
        cut_off(&mut world, &victims, 0, &[2], group);
        world.grant(0, group, Intent::Add(vec![world.id(visitor)]));
        say(&mut world, visitor, group, Payload::text("hello"));
        world.grant(0, group, Intent::Remove(vec![world.id(visitor)]));
        if !is_answered {
            world.grant(0, group, Intent::Remove(vec![world.id(2)]));
            [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
            come_back(&mut world, [2]);
            [20, 20, 21].into_iter().for_each(|days| world.skip_days(days));
        }
        come_back(&mut world, [2]);
        let conversation = conversation(&world, 2, group);
        let describe = |item: &Item| match &item.body {
            Body::Notice(Kind::Delayed { .. }) => Some("delayed".into()),
            Body::Notice(Kind::Undecryptable { sender, .. }) => {
                Some(format!("lost {}", sender.person))
            }
            Body::MessageView(said) => Some(format!("said {}", said.sender.person)),
            Body::Notice(_) => None,
        };
        let shown: Vec<String> = conversation.items().iter().filter_map(describe).collect();
        assert_eq!(shown, ["delayed", if is_answered { "said visitor" } else { "lost visitor" }]);
    }
}
