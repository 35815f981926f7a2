//! What the index answers, and what someone who copies the files can find in them.

mod damage;
mod earlier;
mod faults;
mod limit;

use std::collections::HashSet;
use std::fs;

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use tempfile::TempDir;

use hawser_chat::conversation::{Conversation, Item, Timer};
use hawser_chat::preferences::GroupPreferences;
use hawser_chat::samples::{entry, message, random_kind, text};
use hawser_device::internal::DeviceRng;
use hawser_protocol::wire::Payload;

use super::*;

const ME: &str = "ada";
const GROUPS: [GroupId; 2] = [GroupId::from_bytes([1; 16]), GroupId::from_bytes([2; 16])];

fn new_store() -> (TempDir, Store) {
    let dir = TempDir::new().unwrap();
    let store = Store::create(dir.path(), &Secret::KeyFile(dir.path().join("key"))).unwrap();
    store.db.execute_batch("PRAGMA synchronous = OFF").unwrap();
    (dir, store)
}

fn append(store: &mut Store, entries: Vec<Entry>, now_ms: u64) {
    store.save(Vec::new(), entries, ME, &Notes::new(), now_ms.into()).unwrap();
}

fn timeline(store: &Store, group: GroupId, after: Position) -> Vec<(Position, Entry)> {
    store.entries(Some(group), after + 1..Position::MAX, End::Oldest, usize::MAX).unwrap()
}

/// Oldest first.
fn indexed(store: &Store, group: GroupId, now_ms: u64) -> Vec<Item> {
    let (mut items, mut before) = (Vec::new(), Position::MAX);
    while let Some((first, block)) =
        store.messages(|it| it.before(group, before, now_ms.into())).unwrap()
    {
        items.splice(..0, block.items().iter().filter(|it| it.said().is_some()).cloned());
        before = first;
    }
    items
}

/// All that a reader can see of a message.
fn face(item: &Item) -> Option<String> {
    let it = item.said()?;
    Some(format!(
        "{:?}",
        (item.position, it.record, &it.words, &it.reactions, it.is_edited(), it.timer())
    ))
}

/// Every run of 32 bytes in the directory's files.
fn runs(dir: &Path) -> HashSet<Seed> {
    let files = fs::read_dir(dir).unwrap().map(|file| fs::read(file.unwrap().path()).unwrap());
    files.flat_map(|bytes| bytes.array_windows().copied().collect::<Vec<_>>()).collect()
}

fn seeds(store: &Store) -> HashSet<Seed> {
    let mut select = store.db.prepare("SELECT seed FROM pairs JOIN seeds USING (slot)").unwrap();
    select.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

#[test]
fn no_file_holds_a_value_in_the_clear_or_the_seed_of_one_that_is_gone() {
    let root = TempDir::new().unwrap();
    let (dir, secret) = (root.path().join("device"), Secret::KeyFile(root.path().join("key")));
    let (mut store, mut rng) =
        (Store::create(&dir, &secret).unwrap(), ChaCha8Rng::seed_from_u64(1));
    let (mut live, mut values, mut ever) = (BTreeMap::new(), Vec::new(), HashSet::new());
    // Enough pairs for three levels of B-tree, with changes of size that make SQLite move rows.
    for _ in 0..60 {
        let mut changes = BTreeMap::new();
        for _ in 0..1000 {
            let mut value = vec![0; 32 + rng.next_u32() as usize % 100];
            rng.fill_bytes(&mut value);
            values.push(*value.first_chunk::<32>().unwrap());
            let key = (rng.next_u32() % 20_000).to_be_bytes().to_vec();
            changes.insert(key, (rng.next_u32() % 10 > 2).then_some(value));
        }
        live.extend(changes.clone());
        store
            .save(changes.into_iter().collect(), Vec::new(), ME, &Notes::new(), Clock::default())
            .unwrap();
        ever.extend(seeds(&store));
    }

    let (found, current) = (runs(&dir), seeds(&store));
    assert!(current.is_subset(&found), "the search must be able to find a seed");
    assert!(ever.len() > 2 * current.len());
    assert_eq!(ever.difference(&current).filter(|seed| found.contains(*seed)).count(), 0);
    assert!(!values.iter().any(|value| found.contains(value)));

    let expected = live.into_iter().filter_map(|(key, value)| Some((key, value?)));
    let pairs: BTreeMap<_, _> =
        Store::open(&dir, &secret).unwrap().pairs().unwrap().into_iter().collect();
    assert!(pairs == expected.collect());
}

#[test]
fn only_the_right_secret_opens_a_store() {
    let dir = TempDir::new().unwrap();
    let passphrase = |words: &str| Secret::Passphrase(String::from(words).into());
    let open = |secret| Store::open(dir.path(), &secret).map(drop);
    assert!(matches!(open(passphrase("bollard")), Err(Error::NotEnrolled(_))));
    Store::create(dir.path(), &passphrase("bollard")).unwrap();
    assert!(matches!(open(passphrase("capstan")), Err(Error::WrongSecret)));
    assert!(matches!(open(Secret::KeyFile("key".into())), Err(Error::NeedsPassphrase)));
    open(passphrase("bollard")).unwrap();
}

#[test]
fn a_value_moved_to_another_key_is_damage() {
    let dir = TempDir::new().unwrap();
    let mut store = Store::create(dir.path(), &Secret::KeyFile(dir.path().join("key"))).unwrap();
    store
        .save(vec![(vec![1], Some(vec![7]))], Vec::new(), ME, &Notes::new(), Clock::default())
        .unwrap();
    store.db.execute("UPDATE pairs SET key = x'02'", []).unwrap();
    assert!(matches!(store.pairs(), Err(Error::Load(LoadError::Damaged))));
}

#[test]
fn a_store_of_release_0_1_0_is_indexed_and_given_timers_by_its_read_marks() {
    let ((_dir, store), [group, _]) = (damage::store_with_device(), GROUPS);
    let fleeting = || text(String::new(), 60);
    let payloads =
        [fleeting(), fleeting(), fleeting(), text("secret".into(), 0), Payload::deletion(4)];
    for (position, payload) in (1u64..).zip(payloads) {
        let ends = (position == 3).then_some(Operation::Message(1));
        let entry = Entry { ends, ..entry(group, 1000, message("eve", position, payload)) };
        let (seed, sealed) =
            store.seal.seal(&position.to_be_bytes(), &hawser_device::internal::encode(&entry));
        let row = params![position, group.to_bytes(), ends.map(code), seed, sealed];
        store.db.execute("INSERT INTO timeline VALUES (?, ?, ?, ?, ?)", row).unwrap();
    }
    store.set_note(&format!("bookmark/{group}"), 1).unwrap();
    store.db.pragma_update(None, "user_version", RELEASED_VERSION).unwrap();
    store.migrate().unwrap();

    let timers = store.messages(|it| it.timers(group)).unwrap();
    let due = |now_ms: u64| Vec::from_iter(timers.iter().map(|it| it.1.is_due(now_ms.into())));
    assert_eq!([due(60_999), due(61_000)], [[false; 3], [true, false, true]]);
    assert_eq!(timeline(&store, group, 3)[0].1.kind, message("eve", 4, Payload::deletion(4)));
}

/// Bug N412.
#[test]
fn what_release_0_1_0_appended_after_an_earlier_migration_is_indexed_by_this_one() {
    let ((_dir, mut store), [group, _]) = (damage::store_with_device(), GROUPS);
    store.set_note("unindexed", 1).unwrap();
    let said = |record, payload| entry(group, 1000, message("eve", record, payload));
    for position in [1u64, 2] {
        let entry = said(position, text("secret".into(), 0));
        let (seed, sealed) = store.seal.seal(&position.to_be_bytes(), &entry.to_bytes());
        let row = params![position, group.to_bytes(), seed, sealed];
        store.db.execute("INSERT INTO timeline VALUES (?, ?, NULL, ?, ?)", row).unwrap();
    }
    store.db.pragma_update(None, "user_version", 5).unwrap();
    store.migrate().unwrap();
    assert_eq!(store.note("unindexed").unwrap(), None);
    append(&mut store, vec![said(3, Payload::deletion(1))], 1000);
    append(&mut store, Vec::new(), 1000);
    assert_eq!(timeline(&store, group, 0)[0].1, said(1, Payload::deletion(1)));
    let unread = store.messages(|it| it.unread(group, 0..=9, 1000.into())).unwrap();
    assert_eq!((indexed(&store, group, 1000).len(), unread.count), (2, 1));
}

#[test]
fn the_index_answers_and_erases_as_a_whole_conversation_does() {
    for seed in 0..12 {
        let ((_dir, mut store), mut rng) = (new_store(), DeviceRng::new([seed; 32]));
        let (mut wholes, mut expected) = (GROUPS.map(Conversation::new), BTreeMap::new());
        let (mut records, mut late) = (1.., Vec::new());
        for now_ms in (0..600_000).step_by(10_000) {
            let mut batch = Vec::new();
            for record in records.by_ref().take(rng.below(40) as usize) {
                let next = entry(
                    GROUPS[usize::from(rng.below(5) == 0)],
                    now_ms,
                    random_kind(&mut rng, record),
                );
                if rng.below(10) == 0 { &mut late } else { &mut batch }.push(next);
            }
            batch.extend(late.extract_if(.., |_| rng.below(4) == 0));
            for entry in &batch {
                let (position, whole) =
                    (expected.len() as u64 + 1, &mut wholes[usize::from(entry.group != GROUPS[0])]);
                whole.push(position, entry.clone());
                Timer::on_arrival(entry, now_ms.into())
                    .inspect(|it| whole.set_timer(position, *it));
                expected.insert(position, entry.clone());
            }
            append(&mut store, batch, now_ms);
            for (group, whole) in GROUPS.into_iter().zip(&mut wholes) {
                let (read, clock) = (rng.below(expected.len() as u64 + 1), now_ms.into());
                whole.expire(clock);
                let unread = store.messages(|it| it.unread(group, read + 1..=Position::MAX, clock));
                assert_eq!(
                    unread.unwrap(),
                    GroupPreferences { read, ..<_>::default() }.unread(whole, ME)
                );
                let faces = |items: &[Item]| Vec::from_iter(items.iter().filter_map(face));
                assert_eq!(faces(&indexed(&store, group, now_ms)), faces(whole.items()));
                let found = store.messages(|it| it.get(group, read, clock)).unwrap();
                assert_eq!(found.as_ref().map(face), whole.message(read).map(face));

                store.erase_expired(group, clock).unwrap();
                expected.extend(whole.take_erasures());
                for (position, entry) in timeline(&store, group, 0) {
                    assert_eq!(entry, expected[&position], "seed {seed}, position {position}");
                }
                store.mark_shown(group, [read..=read + 40], now_ms).unwrap();
                (read..=read + 40).for_each(|position| _ = whole.mark_shown(position, now_ms));
            }
        }
    }
}

/// SQLite moves rows when their neighbours shrink or go, and a moved row may be erased later.
#[test]
fn no_file_holds_the_seed_of_an_entry_that_was_erased_or_trimmed() {
    let ((dir, mut store), mut rng) = (new_store(), DeviceRng::new([7; 32]));
    let seeds = |store: &Store| -> HashSet<Seed> {
        let mut select = store.db.prepare("SELECT seed FROM timeline").unwrap();
        select.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
    };
    store.set_limit(Some(2_000_000)).unwrap();
    let (mut ever, mut records) = (HashSet::new(), 1..);
    for now_ms in (0..200_000).step_by(1000) {
        let batch = records.by_ref().take(60).map(|record: u64| {
            let body = "x".repeat([5, 20, 60, 300, 900, 5000][rng.below(6) as usize]);
            let earlier = record.saturating_sub(rng.below(600));
            let payload = match rng.below(10) {
                0..3 => Payload::deletion(earlier),
                3 => Payload::edit(earlier, body),
                4..8 => text(body, 1 + rng.below(10) as u32),
                _ => text(body, 0),
            };
            entry(GROUPS[0], now_ms, message("eve", record, payload))
        });
        append(&mut store, batch.collect(), now_ms);
        ever.extend(seeds(&store));
        store.mark_shown(GROUPS[0], [0..=Position::MAX], now_ms).unwrap();
        store.erase_expired(GROUPS[0], now_ms.into()).unwrap();
    }
    let (found, current) = (runs(dir.path()), seeds(&store));
    assert!(current.is_subset(&found), "the search must be able to find a seed");
    assert!(ever.difference(&current).count() > 5000);
    assert_eq!(ever.difference(&current).filter(|seed| found.contains(*seed)).count(), 0);
}

#[test]
fn a_limit_deletes_the_oldest_and_tells_just_the_readers_who_lose_any() {
    let ((dir, mut store), [busy, quiet]) = (new_store(), GROUPS);
    let say = |group, record, payload| entry(group, 0, message("eve", record, payload));
    let own = |id, entry| Entry { ends: Some(Operation::Message(id)), ..entry };
    let failure = Kind::Failed { reason: "refused".into(), payload: None };
    let first =
        [own(1, entry(quiet, 0, failure.clone())), own(2, say(quiet, 1, Payload::text("mine")))];
    let fill =
        |records: Range<u64>| records.map(|it| say(busy, it, text("x".repeat(1000), 0))).collect();
    append(&mut store, first.into(), 0);
    append(&mut store, fill(3..3000), 0);
    append(&mut store, vec![say(busy, 3000, Payload::edit(3, "secret"))], 0);
    store.set_limit(Some(1_000_000)).unwrap();
    assert!(matches!(timeline(&store, busy, 2999)[0].1.kind, Kind::Gap { from: 3000, .. }));
    for start in (3001..5000).step_by(100) {
        append(&mut store, fill(start..start + 100), 0);
    }

    assert!((990_000..=1_000_000).contains(&store.storage().unwrap().used_bytes));
    assert!(fs::metadata(dir.path().join(FILE)).unwrap().len() < 1_500_000);
    let left = timeline(&store, busy, 0);
    assert!(left.iter().map(|it| it.0).eq(left[0].0..=5000));
    assert_eq!(indexed(&store, busy, 0).len(), left.len() - 1);
    let gaps = |group, after| {
        let entries = timeline(&store, group, after).into_iter();
        entries.filter(|(_, it)| matches!(it.kind, Kind::Gap { .. })).count()
    };
    assert_eq!([gaps(busy, 0), gaps(busy, left[0].0 - 1), gaps(busy, left[0].0)], [1, 1, 0]);
    assert_eq!([gaps(quiet, 1), gaps(quiet, 2)], [1, 0]);
    let ends =
        [1, 2, 3].map(|id| store.ending(quiet, Operation::Message(id)).unwrap().map(|it| it.kind));
    assert_eq!(ends, [Some(failure), Some(Kind::Disappeared { record: None, epoch: None }), None]);
}
