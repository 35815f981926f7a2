//! What someone who copies the files can find in them.

use std::collections::HashSet;
use std::fs;

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use tempfile::TempDir;

use super::*;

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
        store.save(changes.into_iter().collect(), &[], &Notes::new(), Clock::default()).unwrap();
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
    store.save(vec![(vec![1], Some(vec![7]))], &[], &Notes::new(), Clock::default()).unwrap();
    store.db.execute("UPDATE pairs SET key = x'02'", []).unwrap();
    assert!(matches!(store.pairs(), Err(Error::Load(LoadError::Damaged))));
}

#[test]
fn a_store_of_release_0_1_0_is_given_timers_by_its_read_marks() {
    use hawser_protocol::wire::{Payload, Text};

    use crate::timeline::{Kind, Message};

    let (dir, group) = (TempDir::new().unwrap(), GroupId::default());
    let secret = Secret::KeyFile(dir.path().join("key"));
    let sender =
        crate::Peer { device: <_>::default(), account: <_>::default(), person: "eve".into() };
    let payload = Payload::from(Text { lifetime_s: 60, ..Text::default() }).to_bytes();
    let kind = Kind::Message(Message { sender, record: None, epoch: None, payload });
    let entries = [None, None, Some(Operation::Message(1))].map(|ends| Entry {
        group,
        time_ms: 1000,
        ends,
        kind: kind.clone(),
    });
    let mut store = Store::create(dir.path(), &secret).unwrap();
    let read = [(format!("bookmark/{group}"), 1)].into();
    store.save(Vec::new(), &entries, &read, Clock::default()).unwrap();
    store.db.execute_batch("DROP TABLE timers; PRAGMA user_version = 2").unwrap();

    let timers = Store::open(dir.path(), &secret).unwrap().timers(None, 0..=3).unwrap();
    let due = |now_ms: u64| Vec::from_iter(timers.iter().map(|it| it.2.is_due(now_ms.into())));
    assert_eq!([due(60_999), due(61_000)], [[false; 3], [true, false, true]]);
}
