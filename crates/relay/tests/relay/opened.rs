//! A group that the user has opened is served first, and the rest are not starved.

use std::time::Duration;

use hawser_protocol::GroupId;
use hawser_protocol::wire::{Credit, Follow, notice::Kind};
use hawser_relay::gateway::{Lane, Limits};
use hawser_relay::link::SessionId;

use crate::rig::{PLENTY, Rig};

const RECORDS: u64 = 500;

fn group(number: u8) -> GroupId {
    GroupId::from_bytes([number; 16])
}

/// Sessions that are behind in the same eight groups, and have no credit yet.
fn returning(count: usize) -> (Rig, Vec<SessionId>) {
    let mut rig = Rig::new(Limits::default(), 1);
    let members = Vec::from_iter((0..count).map(|_| rig.identity()));
    let devices = Vec::from_iter(members.iter().map(|it| it.device()));
    for group in (0..8).map(group) {
        rig.publish(group, 0, &devices, &[]);
        (1..RECORDS).for_each(|_| rig.publish(group, 500, &[], &[]));
    }
    rig.settle();
    let cursors = Vec::from_iter((0..8).map(|it| Follow { group: group(it), ..<_>::default() }));
    let sessions = members.iter().map(|it| rig.dial(it, cursors.clone(), 0)).collect();
    rig.settle();
    (rig, sessions)
}

fn records(rig: &mut Rig, id: SessionId) -> Vec<(GroupId, u64)> {
    let records = rig.take(id).into_iter().filter_map(|it| match it.kind {
        Some(Kind::Record(record)) => Some((record.group, record.number)),
        _ => None,
    });
    records.collect()
}

fn credit(open: &[GroupId]) -> Credit {
    Credit { bytes: PLENTY, open: open.into(), ..Credit::default() }
}

#[test]
fn an_open_group_is_read_whole_and_in_order_before_a_devices_others() {
    let (mut rig, sessions) = returning(1);
    rig.send(sessions[0], credit(&[group(5)]));
    rig.settle();
    let whole = Vec::from_iter((0..RECORDS).map(|it| (group(5), it)));
    assert_eq!(records(&mut rig, sessions[0]), whole);
    rig.send(sessions[0], credit(&[]));
    rig.settle();
    assert_eq!(records(&mut rig, sessions[0]).len() as u64, 7 * RECORDS);
}

/// Bug N436. The link takes one fragment at a time.
#[test]
fn a_crowd_neither_starves_an_open_group_nor_is_starved_by_it() {
    let (mut rig, sessions) = returning(30);
    sessions[1..].iter().for_each(|id| rig.send(*id, credit(&[])));
    rig.send(sessions[0], credit(&[group(5)]));
    let (mut read, mut turns) = (0, Vec::new());
    while read < RECORDS as usize {
        turns.extend(rig.write(Lane::Backlog, 1));
        rig.serve();
        for place in std::mem::take(&mut rig.reads) {
            rig.updates.push_back(rig.page(place));
        }
        rig.deliver(usize::MAX);
        read += records(&mut rig, sessions[0]).iter().filter(|it| it.0 == group(5)).count();
    }
    let others = turns.iter().filter(|id| **id != sessions[0]).count();
    assert!((1..turns.len() / 4).contains(&others), "{others} of {} turns", turns.len());
}

#[test]
fn an_open_group_that_cannot_be_read_holds_up_the_others_only_for_a_moment() {
    let (mut rig, sessions) = returning(1);
    rig.send(sessions[0], credit(&[group(5)]));
    rig.write(Lane::Backlog, 1);
    rig.serve();
    assert_eq!(std::mem::take(&mut rig.reads), [(group(5), 0)]);
    rig.wait(Duration::from_secs(4));
    rig.settle();
    assert_eq!(records(&mut rig, sessions[0]).len() as u64, 7 * RECORDS);
}

/// Bug XL6. The device gives credit for one record at a time, as on a slow link.
#[test]
fn an_open_group_that_lacks_little_waits_for_no_longer_one_and_nor_does_its_reply() {
    let (mut rig, sessions) = returning(1);
    let (id, hall, crew) = (sessions[0], group(2), group(5));
    rig.send(id, Follow { group: crew, next: RECORDS - 100, ..Follow::default() });
    let step = |rig: &mut Rig, open: &[GroupId]| {
        rig.send(id, Credit { bytes: 540, ..credit(open) });
        rig.settle();
        Vec::from_iter(records(rig, id).into_iter().map(|(group, _)| group))
    };
    let first = Vec::from_iter((0..150).flat_map(|_| step(&mut rig, &[hall, crew])));
    assert_eq!(first, [crew; 100]);
    assert!(step(&mut rig, &[hall]).contains(&hall));
}

#[test]
fn a_device_that_is_always_writing_gets_its_live_records_first_and_its_backlogs_too() {
    let (mut rig, sessions) = returning(1);
    let (id, busy) = (sessions[0], group(5));
    rig.send(id, Follow { group: busy, next: RECORDS, ..Follow::default() });
    rig.settle();
    rig.send(id, Credit { bytes: 0, ..credit(&[busy]) });
    for number in RECORDS..RECORDS + 20 {
        rig.publish(busy, 500, &[], &[]);
        rig.settle();
        rig.send(id, Credit { bytes: 5000, ..credit(&[busy]) });
        rig.settle();
        let got = records(&mut rig, id);
        assert!(got[0] == (busy, number) && got.len() > 1, "{got:?}");
    }
}
