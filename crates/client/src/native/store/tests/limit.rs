//! What the storage limit deletes, and in which order.

use hawser_protocol::wire::{Attachment, Text};

use super::*;

const LIMIT_BYTES: u64 = 1_000_000;

/// About 1.2 kB each.
pub(super) fn filler(group: GroupId, records: Range<u64>) -> Vec<Entry> {
    records.map(|it| entry(group, it, message("eve", it, text("x".repeat(1000), 0)))).collect()
}

pub(super) fn gaps(store: &Store, group: GroupId, after: Position) -> usize {
    let entries = timeline(store, group, after).into_iter();
    entries.filter(|(_, it)| matches!(it.kind, Kind::Gap { .. })).count()
}

fn limited_store() -> (TempDir, Store) {
    let (dir, store) = new_store();
    store.set_limit(Some(LIMIT_BYTES)).unwrap();
    (dir, store)
}

fn failures(group: GroupId) -> Vec<Entry> {
    let payload = Some(text("x".repeat(1000), 0).to_bytes());
    let failure = entry(group, 5, Kind::Failed { reason: "refused".into(), payload });
    (1..2000).map(|id| Entry { ends: Some(Operation::Message(id)), ..failure.clone() }).collect()
}

/// Bug V16.
#[test]
fn the_oldest_by_time_go_first_whenever_they_were_fetched() {
    let ((_dir, mut store), [busy, quiet]) = (limited_store(), GROUPS);
    append(&mut store, filler(quiet, 9000..9001), 9000);
    append(&mut store, vec![entry(busy, 9999, Kind::Overtaken { count: 1 })], 9999);
    append(&mut store, filler(busy, 1..2000), 9999);
    assert_eq!((indexed(&store, quiet, 0).len(), gaps(&store, busy, 0)), (1, 1));
    assert!((998_000..=LIMIT_BYTES).contains(&store.storage().unwrap().used_bytes));
}

/// Bug V7.
#[test]
fn failures_push_out_no_message() {
    let ((_dir, mut store), [closed, open]) = (limited_store(), GROUPS);
    append(&mut store, filler(open, 1..4), 0);
    append(&mut store, failures(closed), 0);
    append(&mut store, filler(open, 10..13), 0);
    assert_eq!((indexed(&store, open, 0).len(), timeline(&store, closed, 0).len()), (6, 1999));
}

#[test]
fn failures_that_format_3_counted_count_no_more() {
    let ((_dir, mut store), [closed, open]) = (new_store(), GROUPS);
    append(&mut store, [filler(open, 1..4), failures(closed)].concat(), 0);
    let expected = store.storage().unwrap();
    let all = "SELECT sum(length(sealed) + ?) FROM timeline";
    let all_bytes = store.db.query_one(all, [ROW_BYTES], |row| row.get(0)).unwrap();
    store.set_note(HISTORY_BYTES, all_bytes).unwrap();
    store.db.pragma_update(None, "user_version", 3).unwrap();
    store.migrate().unwrap();
    assert!(expected.used_bytes < 5000);
    assert_eq!(store.storage().unwrap(), expected);
}

/// Bug V8.
#[test]
fn an_edit_of_a_trimmed_message_leaves_a_gap_whichever_came_first() {
    let ((_dir, mut store), [busy, quiet]) = (limited_store(), GROUPS);
    let edit =
        |record| vec![entry(quiet, 9000, message("eve", record, Payload::edit(1, "berth 7")))];
    append(&mut store, [filler(quiet, 1..2), edit(2), filler(busy, 2..2000)].concat(), 0);
    assert_eq!(gaps(&store, quiet, 1), 1);
    append(&mut store, edit(3), 0);
    assert_eq!(gaps(&store, quiet, 2), 1);
}

/// Bugs V9 and V20.
#[test]
fn copies_stay_within_the_limit_and_cost_no_message() {
    let ((_dir, mut store), [group, _]) = (limited_store(), GROUPS);
    let bytes = vec![7; 200_000];
    let mut file = Attachment::default();
    file.seal(&bytes, &mut ChaCha8Rng::seed_from_u64(1));
    let payload = Payload::from(Text { file: Some(file), ..Text::default() });
    let files = (1..=8).map(|it| entry(group, it, message("eve", it, payload.clone())));
    append(&mut store, files.collect(), 0);
    for position in (1..=8).rev() {
        store.keep_copy(position, 0, &bytes).unwrap();
        assert_eq!(store.storage().unwrap().excess_bytes(), 0);
    }
    append(&mut store, filler(group, 9..600), 0);
    assert_eq!(indexed(&store, group, 0).len(), 599);
    assert!(store.copy(1, 0).unwrap().is_some() && store.copy(2, 0).unwrap().is_none());

    // A fetch outlasts its message.
    append(&mut store, filler(group, 600..2000), 0);
    store.keep_copy(2, 0, &bytes).unwrap();
    assert_eq!([store.copy(1, 0).unwrap(), store.copy(2, 0).unwrap()], [None, None]);
}

/// Bugs U1 and O2.
#[test]
fn a_failure_to_make_room_stops_no_save_and_sets_no_limit() {
    let ((_dir, mut store), [group, _]) = (new_store(), GROUPS);
    store.set_limit(Some(2 * LIMIT_BYTES)).unwrap();
    let jam = "CREATE TRIGGER jam BEFORE DELETE ON timeline BEGIN SELECT raise(ABORT, 'jam'); END";
    store.db.execute_batch(jam).unwrap();
    append(&mut store, filler(group, 1..3000), 0);
    assert!(store.set_limit(Some(LIMIT_BYTES)).is_err());
    assert_eq!(store.storage().unwrap().limit_bytes, Some(2 * LIMIT_BYTES));
    assert_eq!(indexed(&store, group, 0).len(), 2999);

    store.db.execute_batch("DROP TRIGGER jam").unwrap();
    append(&mut store, Vec::new(), 0);
    assert_eq!(store.storage().unwrap().excess_bytes(), 0);
}

fn file_at(group: GroupId, record: u64, bytes: &[u8], lifetime_s: u32) -> Vec<Entry> {
    let mut file = Attachment::default();
    file.seal(bytes, &mut ChaCha8Rng::seed_from_u64(1));
    let text = Text { file: Some(file), lifetime_s, ..Text::default() };
    vec![entry(group, record, message("eve", record, text.into()))]
}

/// Bug WA4.
#[test]
fn the_last_copy_of_a_file_outlasts_older_messages() {
    let ((_dir, mut store), [group, _], bytes) = (limited_store(), GROUPS, vec![7; 200_000]);
    append(&mut store, [filler(group, 1..500), file_at(group, 500, &bytes, 0)].concat(), 0);
    store.keep_copy(500, 0, &bytes).unwrap();
    store.set_note(HORIZON, 501).unwrap();
    append(&mut store, filler(group, 501..800), 0);
    assert!(store.copy(500, 0).unwrap().is_some() && gaps(&store, group, 0) == 1);
    append(&mut store, filler(group, 800..1250), 0);
    assert_eq!((store.copy(500, 0).unwrap(), store.storage().unwrap().excess_bytes()), (None, 0));
    assert_eq!(indexed(&store, group, 0)[0].position, 501);
}

/// Bug V12.
#[test]
fn a_file_is_not_to_be_had_once_its_time_is_up() {
    let ((_dir, mut store), [group, _]) = (new_store(), GROUPS);
    append(&mut store, file_at(group, 1, b"plan", 2), 0);
    store.keep_copy(1, 0, b"plan").unwrap();
    store.mark_shown(group, [1..=1], 0).unwrap();
    assert!(store.attachment(1, 1999.into()).is_ok());
    assert!(matches!(store.attachment(1, 2000.into()), Err(Error::NoFile)));
}
