//! A stamp is refused exactly if its record was lost, whatever the clocks and the age of the backup.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use bytes::Bytes;
use hawser_mls::rand_core::{Rng, SeedableRng};
use hawser_protocol::wire::{Follow, Record, RestoreStep, Stamp};
use hawser_protocol::{GroupId, Versions};
use hawser_sequencer::{StampVerdict, Stream};
use rand_chacha::ChaCha20Rng;

use crate::dock::Dock;
use crate::phone::GROUP;

const HOUR_MS: u64 = 3_600_000;

/// A copy of every disk.
#[derive(Clone)]
struct Image {
    snapshot: Bytes,
    history: HashMap<Stream, BTreeMap<u64, (u64, Bytes)>>,
    records: Vec<Record>,
    wall_ms: u64,
}

fn image(dock: &Dock) -> Image {
    let (host, records) = (&dock.node.host, dock.node.records.clone());
    let (snapshot, history) = (host.sequencer.snapshot(0).encode(), host.history.clone());
    Image { snapshot, history, records, wall_ms: host.now.wall_ms }
}

fn start_cold(dock: &mut Dock, image: &Image, wall_ms: u64) {
    let host = &mut dock.node.host;
    (host.now.wall_ms, host.history) = (wall_ms, image.history.clone());
    host.mark += 1;
    host.take_over(&image.snapshot);
    dock.node.records.clone_from(&image.records);
    dock.node.resume();
    end_batch(dock);
}

fn end_batch(dock: &mut Dock) {
    let host = &mut dock.node.host;
    host.now.instant += Duration::from_millis(5);
    host.sequencer.end_batch(host.now, 0);
}

/// Logs a message as a batch of its own, with the clock so much later.
fn post(dock: &mut Dock, later_ms: u64) -> Record {
    dock.node.host.now.wall_ms += later_ms;
    let sequence = dock.messages().len() as u64 + 1;
    assert_eq!(dock.post(0, sequence), None);
    end_batch(dock);
    dock.node.records.last().unwrap().clone()
}

fn cursor_after(record: &Record) -> Follow {
    let last = Stamp { time_ms: record.time_ms, tag: record.time_tag };
    Follow { group: GROUP, next: record.number + 1, last, ..Follow::default() }
}

/// Does what a node does with a device's cursor, and says whether it is refused.
fn is_refused(dock: &mut Dock, cursor: Follow) -> bool {
    let judge = |dock: &Dock| dock.node.host.sequencer.judge_cursor(&cursor);
    if matches!(judge(dock), StampVerdict::ProvesRollback | StampVerdict::Undecided) {
        dock.send(0, cursor);
    }
    assert!(matches!(judge(dock), StampVerdict::Consistent | StampVerdict::Lost));
    judge(dock) == StampVerdict::Lost
}

/// Bugs XC1 and XO9.
#[test]
fn in_random_histories_a_stamp_is_refused_exactly_if_its_record_was_lost() {
    let (mut lost, mut kept) = (0, 0);
    for seed in 0..200 {
        let (mut dock, mut rng) = (Dock::open(1), ChaCha20Rng::seed_from_u64(seed));
        let mut below = |bound: usize| rng.next_u64() as usize % bound;
        let (mut read, mut images) = (vec![post(&mut dock, 1)], vec![image(&dock)]);
        for _ in 0..40 {
            let now_ms = dock.node.host.now.wall_ms;
            match below(12) {
                0 => {
                    dock.node.fail_over();
                    end_batch(&mut dock);
                }
                1 | 2 => images.push(image(&dock)),
                3 => dock.node.host.now.wall_ms -= HOUR_MS,
                // A power cut, or a restore. The clocks go on, or go back with the disks.
                4 | 5 => {
                    images.push(image(&dock));
                    let image = &images[[images.len() - 1, below(images.len())][below(2)]];
                    let times = [now_ms + 1000, now_ms + 6 * HOUR_MS, image.wall_ms];
                    start_cold(&mut dock, image, times[below(3)]);
                }
                _ => read.push(post(&mut dock, [0, 5, 60_000, HOUR_MS / 2, 6 * HOUR_MS][below(5)])),
            }
        }
        let records = dock.node.records.clone();
        let lagging = dock.node.host.follower(&images[0].snapshot);
        let mut has_lost = false;
        for record in &read {
            let (cursor, is_lost) = (cursor_after(record), !records.contains(record));
            assert_eq!(is_refused(&mut dock, cursor), is_lost, "seed {seed}: {cursor:?}");
            let verdict = lagging.judge_cursor(&cursor);
            assert!(matches!(verdict, StampVerdict::Consistent | StampVerdict::Undecided));
            *if is_lost { &mut lost } else { &mut kept } += 1;
            has_lost |= is_lost;
        }
        assert_eq!(dock.node.host.sequencer.rollback(0).is_some(), has_lost, "seed {seed}");
    }
    assert!(lost > 500 && kept > 500, "{lost} were lost, and {kept} kept");
}

#[test]
fn a_device_that_has_only_entered_at_a_lost_commit_is_refused_too() {
    let mut dock = Dock::open(1);
    post(&mut dock, 1);
    let (backup, newcomer) = (image(&dock), dock.enrol());
    let add = dock.add(newcomer);
    dock.commit(0, vec![add]);
    let commit = dock.node.records.last().unwrap().clone();
    let entry = dock.public_entry(newcomer);
    let last = Stamp { time_ms: entry.time_ms, tag: entry.time_tag };
    assert_eq!(last, cursor_after(&commit).last);
    start_cold(&mut dock, &backup, backup.wall_ms);
    assert!(is_refused(&mut dock, cursor_after(&commit)));
}

/// Bug XC1, for a stamp from relays of release 0.2.0, which have no tag for the record that a device enters at.
#[test]
fn a_stamp_without_a_tag_is_refused_if_the_logs_time_has_stepped_over_it() {
    let mut dock = Dock::open(1);
    let (kept, backup) = (post(&mut dock, 1), image(&dock));
    let lost = post(&mut dock, HOUR_MS / 2);
    start_cold(&mut dock, &backup, backup.wall_ms);
    post(&mut dock, 6 * HOUR_MS);
    let untagged = |record: &Record| cursor_after(&Record { time_tag: 0, ..record.clone() });
    assert_eq!([kept, lost].map(|it| is_refused(&mut dock, untagged(&it))), [false, true]);
}

/// Bug ZA3.
#[test]
fn a_lost_period_is_reported_once_and_lasts_until_the_restored_time_has_caught_up() {
    for is_proved_first in [false, true] {
        let mut dock = Dock::open(1);
        let backup = image(&dock);
        let lost = [5, HOUR_MS / 2, 2 * HOUR_MS].map(|later_ms| post(&mut dock, later_ms));
        start_cold(&mut dock, &backup, backup.wall_ms + 1000);
        assert!(!is_proved_first || is_refused(&mut dock, cursor_after(&lost[0])));
        let until_ms = post(&mut dock, 6 * HOUR_MS).time_ms;
        assert!(is_refused(&mut dock, cursor_after(&lost[0])));
        let host = &mut dock.node.host;
        assert_eq!(host.sequencer.rollback(0).unwrap().until_ms, until_ms);
        host.sequencer.acknowledge_rollbacks(host.now, until_ms);
        dock.node.resume();
        assert!(lost.iter().all(|it| is_refused(&mut dock, cursor_after(it))));
        assert_eq!(dock.node.host.sequencer.rollback(0), None);
    }
}

/// Bug ZA5.
#[test]
fn a_stamp_without_a_tag_is_refused_if_it_is_from_before_a_restore() {
    let mut dock = Dock::open(1);
    let record = post(&mut dock, 60_000);
    for step in dock.lose() {
        let step = RestoreStep { not_before_ms: record.time_ms + 1000, ..step };
        assert_eq!(dock.node.restore_step(&step), Ok(true));
    }
    let last = Stamp { time_ms: record.time_ms + 500, tag: 0 };
    let young = Follow { group: GroupId { high: 0, low: 9 }, next: 1, last, ..Follow::default() };
    assert!(is_refused(&mut dock, young));
}

/// Bug XO9.
#[test]
fn a_stamp_under_another_key_is_refused_whatever_its_time_and_proves_nothing() {
    let mut dock = Dock::open(1);
    let record = post(&mut dock, 1);
    for time_ms in [record.time_ms, record.time_ms + HOUR_MS] {
        let foreign = Record { time_ms, time_tag: !record.time_tag, ..record.clone() };
        assert!(is_refused(&mut dock, cursor_after(&foreign)));
    }
    assert_eq!(dock.node.host.sequencer.rollback(0), None);
}

#[test]
fn nothing_of_branches_is_logged_until_the_upgrade_is_finished() {
    let mut dock = Dock::open(1);
    dock.lose();
    dock.node.host.begin_before_upgrade();
    let mut formats = |version| {
        let host = &mut dock.node.host;
        host.stalled = true;
        host.sequencer.set_versions(Versions::default().following(version));
        assert!(host.poll().is_none());
        let entries = host.uncommitted.iter().map(|it| it[0]).max();
        dock.node.resume();
        (entries, dock.node.host.sequencer.snapshot(0).encode()[0])
    };
    assert_eq!(formats(6), (Some(15), 15));
    assert_eq!(formats(7), (Some(16), 16));
}
