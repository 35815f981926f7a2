//! Records reach each device exactly as its seat allows, however it reads.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_protocol::wire::{
    Credit, Follow, Gap, Head, Message, Reason, Seat, Subject, Turn, notice::Kind,
};
use hawser_protocol::{AccountId, GroupId, Identity};
use hawser_relay::gateway::{Lane, Limits};
use hawser_relay::link::{Caller, Command, Content, Page, SessionId, Update};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::rig::{GROUP, PAGE_RECORDS, PLENTY, Rig};

/// A group whose record 0 seats `count` devices.
fn group_of(count: usize) -> (Rig, Vec<Identity>) {
    let mut rig = Rig::new(Limits::default(), 1);
    let members: Vec<_> = (0..count).map(|_| rig.identity()).collect();
    rig.publish(GROUP, 0, &members.iter().map(Identity::device).collect::<Vec<_>>(), &[]);
    rig.settle();
    (rig, members)
}

#[test]
fn a_returning_device_is_told_the_head_and_then_reads_on_into_live_records() {
    let (mut rig, members) = group_of(1);
    rig.chatter(199, 100);
    let id = rig.follow(&members[0], 7, 0);
    assert_eq!(
        rig.take(id).last(),
        Some(&Head { group: GROUP, next: 200, epoch: Some(0), ..Head::default() }.into())
    );
    rig.send(id, Credit { bytes: PLENTY, ..Credit::default() });
    rig.settle();
    rig.chatter(10, 100);
    rig.settle();
    assert_eq!(rig.numbers(id), Vec::from_iter(7..210));
    assert_eq!(rig.gateway.stats().live_deliveries, 10);
}

/// Bug N650. Each takes a third of a page at a turn, and the cache has room for a tenth of them.
#[test]
fn a_crowd_that_overflows_the_page_cache_does_not_multiply_the_reads() {
    let mut rig = Rig::new(Limits { page_cache_mib: 1, ..Limits::default() }, 1);
    let mut sessions = Vec::new();
    for device in 0..20 {
        let (who, groups) = (rig.identity(), [0, 1, 2, 3].map(|it| [4 * device + it; 16]));
        let groups = groups.map(GroupId::from_bytes);
        for group in groups {
            rig.publish(group, 0, &[who.device()], &[]);
            (1..1000).for_each(|_| rig.publish(group, 1000, &[], &[]));
        }
        sessions.push((who, groups.map(|group| Follow { group, ..Follow::default() })));
    }
    rig.settle();
    for (who, cursors) in sessions {
        rig.dial(&who, cursors.into(), PLENTY);
    }
    let mut read = 0;
    while rig.gateway.stats().history_deliveries < 80_000 {
        rig.serve();
        for (group, from) in std::mem::take(&mut rig.reads) {
            let rest = rig.logs[&group].records[from as usize..].iter().cloned();
            let records = Vec::from_iter(rest.take(rig.read_bytes[&(group, from)] / 1000));
            read += records.len();
            let content = Content::Records(records);
            rig.updates.push_back(Update::Page(0, Page { group, from, content }));
        }
        rig.deliver(usize::MAX);
        for lane in Lane::ALL {
            rig.write(lane, rig.gateway.waiting(lane));
        }
    }
    assert!(read < 96_000, "{read} records were read for 80,000");
}

/// A gateway of the peak's drain, at an eighth of its size: each device is behind in four groups, has
/// a turn each second, and is followed by another. The cache has room for one page for each.
#[test]
fn backlogs_that_wait_long_for_their_turns_are_read_once() {
    const RECORDS: usize = 400;
    let mut rig = Rig::new(Limits { page_cache_mib: 8, ..Limits::default() }, 1);
    let mut waiting = Vec::new();
    for device in 0..240 {
        let groups = [0, 1, 2, 3].map(|it| u128::to_be_bytes(4 * device + it));
        let (who, groups) = (rig.device_of(&format!("p{device}")), groups.map(GroupId::from_bytes));
        for (group, records) in groups.into_iter().zip([RECORDS, 50, RECORDS / 2, 100]) {
            rig.publish(group, 0, &[who.device()], &[]);
            (1..records).for_each(|_| rig.publish(group, 300, &[], &[]));
        }
        waiting.push((who, groups.map(|group| Follow { group, ..Follow::default() })));
    }
    rig.settle();
    let (each, mut dialled) = (RECORDS * 3 / 2 + 150, 0);
    let (all, mut read, mut reads) = (waiting.len() * each, 0, 0);
    while let served = rig.gateway.stats().history_deliveries as usize
        && served < all
    {
        while let Some((who, cursors)) = waiting.pop_if(|_| dialled * each < served + 35 * each) {
            rig.dial(&who, cursors.into(), PLENTY);
            dialled += 1;
        }
        rig.serve();
        for (group, from) in std::mem::take(&mut rig.reads) {
            let rest = rig.logs[&group].records[from as usize..].iter().cloned();
            let records = Vec::from_iter(rest.take(rig.read_bytes[&(group, from)] / 330));
            (read, reads) = (read + records.len(), reads + 1);
            let content = Content::Records(records);
            rig.updates.push_back(Update::Page(0, Page { group, from, content }));
        }
        rig.deliver(usize::MAX);
        for lane in [Lane::Greeting, Lane::Live, Lane::Bulk] {
            rig.write(lane, usize::MAX);
        }
        for id in Vec::from_iter((0..8).filter_map(|_| rig.gateway.poll_session(Lane::Backlog))) {
            while rig.gateway.poll_fragment(id, &mut Vec::new()).is_some() {}
            assert!(rig.gateway.release(rig.now, id));
        }
        rig.wait(std::time::Duration::from_millis(125));
    }
    println!("{read} records were read for {all}, in {reads} reads");
    assert!(read < all * 21 / 20 && reads < 240 * 6, "{read} records for {all}, in {reads} reads");
}

#[test]
fn a_backlog_over_the_follows_limit_is_suspended_and_live_records_never_are() {
    let (mut rig, members) = group_of(1);
    rig.chatter(99, 1000);
    let id = rig.follow(&members[0], 100, PLENTY);
    let follow = |rig: &mut Rig, next, backlog_bytes| {
        rig.take(id);
        rig.send(id, Follow { group: GROUP, next, backlog_bytes, ..Follow::default() });
        rig.settle();
        let kinds = Vec::from_iter(rig.take(id).into_iter().filter_map(|it| it.kind));
        let records = kinds.iter().filter(|it| matches!(it, Kind::Record(_))).count();
        (records, matches!(kinds.last(), Some(Kind::Head(it)) if it.suspended && it.next == 100))
    };
    assert_eq!(follow(&mut rig, 1, 5500), (0, true), "too many records");
    assert_eq!(follow(&mut rig, 97, 5500), (3, false));
    assert_eq!(follow(&mut rig, 97, 5500), (2, true), "the limit is for the connection");
    assert_eq!(follow(&mut rig, 1, 0), (99, false));
    assert_eq!(follow(&mut rig, 99, 7000), (1, false));
    rig.chatter(10, 1000);
    rig.settle();
    assert_eq!(rig.numbers(id), Vec::from_iter(100..110));
}

#[test]
fn records_wait_for_credit_and_only_the_last_overdraws_it() {
    let (mut rig, members) = group_of(1);
    let id = rig.follow(&members[0], 1, 2600);
    rig.chatter(20, 1000);
    rig.settle();
    assert_eq!(rig.numbers(id), [1, 2, 3]);
    rig.send(id, Credit { bytes: 2000, ..Credit::default() });
    rig.settle();
    assert_eq!(rig.numbers(id), [4, 5]);
}

#[test]
fn a_device_that_stops_reading_is_owed_a_bounded_queue_and_loses_nothing() {
    let (mut rig, members) = group_of(1);
    let id = rig.follow(&members[0], 1, PLENTY);
    rig.chatter(1, 10);
    rig.deliver(1);
    assert_eq!(rig.gateway.poll_session(Lane::Live), Some(id));
    rig.chatter(2000, 10_000);
    rig.settle();
    let stats = rig.gateway.stats();
    assert!(stats.live_deliveries < 110 && stats.reads == 0, "{stats:?}");
    rig.write_and_release(id);
    rig.settle();
    assert_eq!(rig.numbers(id), Vec::from_iter(1..2002));
}

#[test]
fn a_removed_device_gets_its_removal_and_nothing_after() {
    let (mut rig, members) = group_of(3);
    let (live, lagging) = (rig.follow(&members[0], 1, PLENTY), rig.follow(&members[1], 1, 0));
    rig.chatter(9, 10);
    rig.publish(GROUP, 10, &[], &members.iter().map(Identity::device).collect::<Vec<_>>());
    rig.chatter(9, 10);
    rig.settle();
    rig.send(lagging, Credit { bytes: PLENTY, ..Credit::default() });
    let offline = rig.follow(&members[2], 1, PLENTY);
    for id in [live, lagging, offline] {
        assert_eq!(rig.numbers(id), Vec::from_iter(1..=10));
        rig.send(id, Follow { group: GROUP, next: 11, ..Follow::default() });
        rig.send(id, Follow { group: GROUP, next: 15, ..Follow::default() });
        rig.settle();
        assert_eq!(rig.take(id), [Head { group: GROUP, next: 11, ..Head::default() }.into()]);
    }
}

#[test]
fn history_from_beyond_the_published_head_is_held_back() {
    let (mut rig, members) = group_of(1);
    rig.chatter(4, 10);
    let id = rig.follow(&members[0], 1, 0);
    rig.publish(GROUP, 10, &[], &[members[0].device()]);
    rig.chatter(4, 10);
    rig.send(id, Credit { bytes: PLENTY, ..Credit::default() });
    rig.write(Lane::Backlog, 1);
    rig.serve();
    let read = rig.reads.remove(0);
    rig.updates.push_front(rig.page(read));
    rig.settle();
    assert_eq!(rig.numbers(id), [1, 2, 3, 4, 5]);
}

#[test]
fn a_cursor_ahead_of_this_node_waits_and_is_judged_when_reached() {
    let (mut rig, members) = group_of(1);
    let (joiner, stranger) = (rig.identity(), rig.identity());
    let [removed, joined, lying] =
        [&members[0], &joiner, &stranger].map(|it| rig.follow(it, 5, PLENTY));
    rig.publish(GROUP, 10, &[], &[members[0].device()]);
    rig.publish(GROUP, 10, &[joiner.device()], &[]);
    rig.chatter(5, 10);
    rig.settle();
    assert_eq!(rig.numbers(joined), [5, 6, 7]);
    assert_eq!(rig.numbers(removed), [0; 0]);
    assert_eq!(rig.refusals(lying), [(Subject::Follow, Reason::NotAMember)]);
    assert_eq!(rig.gateway.stats().live_deliveries + rig.gateway.stats().history_deliveries, 3);
}

#[test]
fn a_cursor_with_no_seat_is_refused_even_at_the_end_of_a_log_that_never_grows() {
    let (mut rig, _) = group_of(1);
    rig.chatter(2, 10);
    rig.settle();
    for next in 1..=3 {
        let forgotten = rig.identity();
        let id = rig.follow(&forgotten, next, PLENTY);
        assert_eq!(rig.refusals(id), [(Subject::Follow, Reason::NotAMember)], "from {next}");
    }
}

#[test]
fn an_outsider_cannot_tell_by_following_a_direct_conversation_whether_it_exists_or_how_long_it_is()
{
    let (mut rig, _) = group_of(1);
    let group = GroupId::direct(["bo", "cy"].map(|it| AccountId::from_seed(it, &[])), 0);
    for length in 0..3 {
        for next in 0..4 {
            let outsider = rig.identity();
            let id = rig.dial(&outsider, vec![Follow { group, next, ..Follow::default() }], PLENTY);
            rig.settle();
            assert_eq!(
                rig.refusals(id),
                [(Subject::Follow, Reason::NotAMember)],
                "{next} of {length}"
            );
        }
        rig.publish(group, 10, &[], &[]);
        rig.settle();
    }
}

#[test]
fn a_connected_device_is_told_of_a_new_seat_and_sent_none_of_it_unasked() {
    let (mut rig, members) = group_of(1);
    let id = rig.follow(&members[0], 1, PLENTY);
    rig.publish(GROUP, 10, &[], &[members[0].device()]);
    rig.settle();
    rig.take(id);
    rig.publish(GROUP, 10, &[members[0].device()], &[]);
    rig.chatter(2, 10);
    rig.settle();
    assert_eq!(
        rig.take(id),
        [Seat { group: GROUP, record: 2, epoch: 0, ..Seat::default() }.into()]
    );
}

#[test]
fn one_persons_additions_are_announced_at_a_bounded_rate_and_delay_nobody_elses() {
    let (mut rig, members) = group_of(1);
    let (id, device) = (rig.follow(&members[0], 1, PLENTY), members[0].device());
    let seats = |rig: &mut Rig, adder, groups: std::ops::Range<u64>| {
        rig.adder = adder;
        groups.for_each(|low| rig.publish(GroupId { high: 0, low }, 10, &[device], &[]));
        rig.settle();
        let seat = |kind| if let Some(Kind::Seat(it)) = kind { Some(it) } else { None };
        let seats = rig.take(id).into_iter().filter_map(|notice| seat(notice.kind));
        Vec::from_iter(seats.map(|seat| (seat.group.low, seat.more)))
    };
    let wait_a_second = |rig: &mut Rig| {
        for _ in 0..8 {
            rig.now.instant += Duration::from_millis(125);
            assert_eq!(rig.gateway.handle_timeout(rig.now), []);
        }
    };
    let [stranger, contact] = ["mallory", "ben"].map(|name| AccountId::from_seed(name, &[]));
    assert_eq!(seats(&mut rig, stranger, 0..500).len(), 16);
    assert_eq!(seats(&mut rig, contact, 500..501), [(500, false)]);
    assert_eq!(seats(&mut rig, members[0].account(), 600..700).len(), 100);
    wait_a_second(&mut rig);
    assert_eq!(seats(&mut rig, stranger, 700..800), [(499, true)]);
    wait_a_second(&mut rig);
    wait_a_second(&mut rig);
    assert_eq!(seats(&mut rig, stranger, 800..900), [(799, true), (800, false)]);
}

#[test]
fn expired_records_are_reported_as_a_gap_which_ends_the_subscription() {
    let (mut rig, members) = group_of(1);
    rig.chatter(20, 10);
    rig.logs.get_mut(&GROUP).unwrap().first_kept = 12;
    let id = rig.follow(&members[0], 3, PLENTY);
    rig.chatter(1, 10);
    rig.settle();
    assert_eq!(rig.take(id)[2..], [Gap { group: GROUP, first_kept: 12 }.into()]);
}

#[test]
fn devices_that_return_together_share_their_reads() {
    let (mut rig, members) = group_of(100);
    rig.chatter(500, 300);
    let cursor = vec![Follow { group: GROUP, next: 1, ..Follow::default() }];
    let ids: Vec<_> = members.iter().map(|who| rig.dial(who, cursor.clone(), PLENTY)).collect();
    rig.settle();
    assert!(ids.into_iter().all(|id| rig.numbers(id) == Vec::from_iter(1..501)));
    assert_eq!(rig.gateway.stats().reads as usize, 500 / PAGE_RECORDS);
    rig.wait(Duration::from_secs(30));
    assert_eq!(rig.gateway.stats().cached_bytes, 0);
}

#[test]
fn small_live_records_do_not_wait_behind_large_ones_or_history() {
    let (mut rig, members) = group_of(20);
    let (other, reader) = (GroupId::from_bytes([2; 16]), rig.identity());
    rig.publish(other, 0, &[reader.device()], &[]);
    rig.chatter(50, 10);
    let small =
        rig.dial(&reader, vec![Follow { group: other, next: 1, ..Follow::default() }], PLENTY);
    let large: Vec<_> = members[..10].iter().map(|who| rig.follow(who, 51, PLENTY)).collect();
    let behind: Vec<_> = members[10..].iter().map(|who| rig.follow(who, 1, 0)).collect();
    behind.iter().for_each(|id| rig.send(*id, Credit { bytes: PLENTY, ..Credit::default() }));
    rig.chatter(1, 300_000);
    rig.publish(other, 100, &[], &[]);
    rig.deliver(2);
    assert_eq!(rig.write(Lane::Live, usize::MAX), [small]);
    assert_eq!(rig.write(Lane::Bulk, 20), large.repeat(2), "large writes take turns");
}

#[test]
fn a_session_keeps_its_place_while_small_records_gather_and_loses_it_only_to_a_turn() {
    let (mut rig, members) = group_of(3);
    let ids = Vec::from_iter(members.iter().map(|who| rig.follow(who, 1, PLENTY)));
    rig.settle();
    rig.chatter(100, 400);
    rig.deliver(100);
    let caller = Caller { session: ids[2], device: members[2].device() };
    let turn = Box::new(Turn { group: GROUP, ..Turn::default() }.into());
    rig.gateway.handle_update(rig.now, Update::Notify(caller, turn));
    assert_eq!(rig.write(Lane::Greeting, usize::MAX), ids[2..]);
    assert_eq!(rig.write(Lane::Live, usize::MAX), ids[..2]);
}

#[test]
fn a_presence_query_names_only_followers_that_are_up_to_date() {
    let (mut rig, members) = group_of(12);
    rig.chatter(5, 10);
    let live: Vec<_> = members[..8].iter().map(|who| rig.follow(who, 1, PLENTY)).collect();
    members[8..].iter().for_each(|who| _ = rig.follow(who, 1, 0));
    rig.updates.extend([3, 64].map(|count| Update::PresenceQuery {
        asker: 2,
        group: GROUP,
        count,
        is_repeat: false,
    }));
    rig.settle();
    assert_eq!(rig.passed_on.len(), 2);
    for (command, count) in rig.passed_on.iter().zip([3, 8]) {
        let Command::Present { asker: 2, callers, .. } = command else { panic!("{command:?}") };
        assert!(callers.len() == count && callers.iter().all(|it| live.contains(&it.session)));
    }
}

/// Bug K15.
#[test]
fn a_head_says_for_a_while_that_the_leader_keeps_asking_for_a_member() {
    for (is_repeat, later_s, expected) in [(false, 0, false), (true, 60, true), (true, 80, false)] {
        let (mut rig, members) = group_of(1);
        rig.updates.extend([Update::PresenceQuery { asker: 2, group: GROUP, count: 3, is_repeat }]);
        rig.settle();
        rig.wait(Duration::from_secs(later_s));
        let id = rig.follow(&members[0], 1, PLENTY);
        let head = Head { group: GROUP, next: 1, wants_committer: expected, ..Head::default() };
        assert_eq!(rig.take(id).last(), Some(&head.into()));
    }
}

#[test]
fn a_head_says_that_a_seat_is_due_until_the_leader_takes_that_back_or_falls_silent() {
    for (said, later_s, expected) in
        [(&[true][..], 60, true), (&[true], 80, false), (&[true, false], 0, false)]
    {
        let (mut rig, members) = group_of(1);
        rig.updates.extend(said.iter().map(|are_due| Update::SeatsDue(GROUP, *are_due)));
        rig.settle();
        rig.wait(Duration::from_secs(later_s));
        let id = rig.follow(&members[0], 1, PLENTY);
        let head = Head { group: GROUP, next: 1, has_seats_due: expected, ..Head::default() };
        assert_eq!(rig.take(id).last(), Some(&head.into()));
    }
}

/// A device that checks every record against its cursors.
struct Reader {
    identity: Identity,
    session: SessionId,
    cursors: BTreeMap<GroupId, u64>,
}

impl Reader {
    fn read(&mut self, rig: &mut Rig) {
        for notice in rig.take(self.session) {
            match notice.kind {
                Some(Kind::Record(record)) => {
                    let cursor = self.cursors.get_mut(&record.group).unwrap();
                    assert_eq!(
                        record.encode_to_vec(),
                        rig.logs[&record.group].records[*cursor as usize]
                    );
                    *cursor += 1;
                }
                Some(Kind::Ready(_) | Kind::Head(_)) => {}
                other => panic!("{other:?}"),
            }
        }
    }

    fn reconnect(&mut self, rig: &mut Rig) {
        rig.gateway.close(self.session);
        let cursors =
            self.cursors.iter().map(|(&group, &next)| Follow { group, next, ..Follow::default() });
        let credit = rig.rng.random_range(0..50_000);
        self.session = rig.dial(&self.identity, cursors.collect(), credit);
    }
}

/// Interleaves publishing, removals, reconnections, stalls, and slow, failed and lost reads.
fn shuffle(seed: u64) {
    let limits = Limits {
        page_cache_mib: seed as usize % 2,
        handshake_s: 9999,
        idle_s: 9999,
        ..Limits::default()
    };
    let mut rig = Rig::new(limits, seed);
    let groups = [1, 2, 3, 4, 5, 6].map(|byte| GroupId::from_bytes([byte; 16]));
    let cursors = BTreeMap::from(groups.map(|group| (group, 0)));
    let reader =
        |_| Reader { identity: rig.identity(), session: SessionId(0), cursors: cursors.clone() };
    let mut readers: Vec<_> = (0..6).map(reader).collect();
    let devices: Vec<_> = readers.iter().map(|reader| reader.identity.device()).collect();
    groups.iter().for_each(|group| rig.publish(*group, 0, &devices, &[]));
    readers.iter_mut().for_each(|reader| reader.reconnect(&mut rig));

    let mut stalled = Vec::new();
    for step in 0..6000 {
        // Starved of credit, readers live on history. Later they are let catch up now and then.
        if step >= 4000 && step % 250 == 0 {
            let credit =
                Credit { bytes: if step == 4000 { 2 << 20 } else { 10_000 }, ..Credit::default() };
            readers.iter().for_each(|reader| rig.send(reader.session, credit.clone()));
            rig.settle();
            readers.iter_mut().for_each(|reader| reader.read(&mut rig));
        }
        let (group, lane) =
            (*groups.choose(&mut rig.rng).unwrap(), *Lane::ALL.choose(&mut rig.rng).unwrap());
        let (reader, few) = (&mut readers[rig.rng.random_range(0..6)], rig.rng.random_range(1..8));
        let device = reader.identity.device();
        match rig.rng.random_range(0..200) {
            0 if rig.logs[&group].seats[&device].1.is_none() => {
                rig.publish(group, 9, &[], &[device])
            }
            1..3 => reader.reconnect(&mut rig),
            3..6 => stalled.extend(rig.gateway.poll_session(lane)),
            6..10 => stalled.drain(..).for_each(|id| rig.write_and_release(id)),
            10..12 => rig.publish(group, 40_000, &[], &[]),
            12..60 => rig.publish(group, few * 100, &[], &[]),
            60..70 => {
                rig.send(reader.session, Credit { bytes: few as u64 * 6000, ..Credit::default() })
            }
            70..90 if !rig.reads.is_empty() => {
                let (group, from) = rig.reads.swap_remove(few % rig.reads.len());
                let failure = Update::Page(0, Page { group, from, content: Content::Unavailable });
                rig.updates.extend(
                    (few > 1).then(|| if few > 2 { rig.page((group, from)) } else { failure }),
                );
            }
            90..95 => drop(rig.wait(Duration::from_secs(1))),
            95..110 => rig.serve(),
            110..140 => rig.deliver(few),
            _ => drop(rig.write(lane, few)),
        }
        reader.read(&mut rig);
    }

    stalled.into_iter().for_each(|id| rig.write_and_release(id));
    readers
        .iter()
        .for_each(|reader| rig.send(reader.session, Credit { bytes: PLENTY, ..Credit::default() }));
    rig.settle();
    rig.wait(Duration::from_secs(11));
    rig.settle();
    for reader in &mut readers {
        reader.read(&mut rig);
        for (group, log) in &rig.logs {
            let end = log.seats[&reader.identity.device()]
                .1
                .map_or(log.records.len() as u64, |it| it + 1);
            assert_eq!(reader.cursors[group], end, "seed {seed}");
        }
    }
    let stats = rig.gateway.stats();
    assert!(
        stats.live_deliveries > 100 && stats.history_deliveries > 100 && stats.fell_behind > 0,
        "seed {seed} did not cover every path: {stats:?}"
    );
}

#[test]
fn in_any_interleaving_each_device_gets_exactly_its_seat_in_order() {
    (0..200).for_each(shuffle);
}
