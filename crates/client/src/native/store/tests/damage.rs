//! Bug F7: what a damaged row costs.

use hawser_mls::SigningKey;
use hawser_protocol::wire::Federation;
use hawser_protocol::{AccountId, Authority, Terms};

use super::limit::{filler, gaps};
use super::*;

pub(super) fn store_with_device() -> (TempDir, Store) {
    let ((dir, mut store), mut rng) = (new_store(), ChaCha8Rng::seed_from_u64(1));
    let authority = Authority::new(SigningKey::generate(&mut rng));
    let federation = Federation { authority_key: authority.public_key(), ..<_>::default() };
    let terms = Terms::new(AccountId::from_seed(ME, &[]), ME, 0);
    let invitation = authority.invite(federation, terms, &mut rng).unwrap();
    let mut device = Device::enrol(&invitation, Config::default(), [1; 32]).unwrap();
    let changes = device.poll_batch().unwrap().changes;
    store.save(changes, Vec::new(), ME, &Notes::new(), 0.into()).unwrap();
    (dir, store)
}

/// A store with a device, and with three blocks of messages in the first group. Their first and last
/// disappear, and the first has been shown.
pub(super) fn scene() -> (TempDir, Store) {
    let (dir, mut store) = store_with_device();
    let fleeting =
        |record| vec![entry(GROUPS[0], 0, message("eve", record, text("@ada".into(), 60)))];
    append(&mut store, [fleeting(1), filler(GROUPS[0], 2..40), fleeting(40)].concat(), 0);
    store.mark_shown(GROUPS[0], [1..=1], 5000).unwrap();
    (dir, store)
}

fn damage(store: &Store, table: &str, condition: &str) {
    let update = format!("UPDATE {table} SET seed = zeroblob(32) WHERE {condition}");
    assert_eq!(store.db.execute(&update, []).unwrap(), 1);
}

#[test]
fn a_damaged_index_is_made_afresh_by_whatever_meets_it() {
    let [group, _] = GROUPS;
    let uses: [&dyn Fn(&mut Store); 4] = [
        &|it| append(it, vec![entry(group, 0, message("eve", 41, Payload::edit(39, "new")))], 0),
        &|it| it.erase_expired(group, 0.into()).unwrap(),
        &|it| it.mark_shown(group, [39..=39], 0).unwrap(),
        &|_| {},
    ];
    for table in ["blocks", "summaries"] {
        for first_use in uses {
            let (_dir, mut store) = scene();
            damage(&store, table, "first = 33");
            first_use(&mut store);
            assert_eq!(indexed(&store, group, 0).len(), 40);
            let unread = store.messages(|it| it.unread(group, 0..=99, 0.into())).unwrap();
            assert_eq!((unread.count, unread.mentioned), (40, true));
            let timers = store.messages(|it| it.timers(group)).unwrap();
            assert_eq!((timers[0].1.expires_ms(), timers[1].1.is_unshown()), (65_000, true));
        }
    }
}

#[test]
fn a_damaged_entry_reads_as_a_gap_and_can_be_trimmed() {
    let ((_dir, mut store), [damaged, sound]) = (scene(), GROUPS);
    damage(&store, "timeline", "position = 7");
    assert_eq!((gaps(&store, damaged, 0), indexed(&store, damaged, 0).len()), (1, 39));
    assert_eq!(store.messages(|it| it.get(damaged, 7, 0.into())).unwrap(), None);
    store.set_limit(Some(1_000_000)).unwrap();
    append(&mut store, filler(sound, 100..2000), 0);
    assert_eq!(
        (store.storage().unwrap().excess_bytes(), timeline(&store, damaged, 0).len()),
        (0, 1)
    );
}

/// Bug WA1.
#[test]
fn a_damaged_block_changes_no_lifetime_even_in_a_store_of_format_4() {
    for is_converted in [false, true] {
        let ((_dir, store), [group, _]) = (scene(), GROUPS);
        let timers = || store.messages(|it| it.timers(group)).unwrap();
        let before = timers();
        if is_converted {
            store.db.execute_batch("DROP TABLE timers; PRAGMA user_version = 4").unwrap();
            store.migrate().unwrap();
        }
        ["first = 1", "first = 33"].iter().for_each(|it| damage(&store, "blocks", it));
        assert_eq!(timers(), before);
    }
}

/// Bug WA2.
#[test]
fn a_damaged_edit_brings_back_no_earlier_words_even_in_a_new_index() {
    let ((_dir, mut store), [group, _]) = (scene(), GROUPS);
    let edit =
        |record, words| vec![entry(group, 0, message("eve", record, Payload::edit(39, words)))];
    let words = |store: &Store| {
        let item = store.messages(|it| it.get(group, 39, 0.into())).unwrap().unwrap();
        assert_eq!(face(&indexed(store, group, 0)[38]), face(&item));
        item.said().unwrap().text().map(String::from)
    };
    append(&mut store, edit(41, "berth 7"), 0);
    damage(&store, "timeline", "position = 41");
    assert_eq!(words(&store), None);
    damage(&store, "blocks", "first = 1");
    assert_eq!([words(&store), words(&store)], [None, None]);
    append(&mut store, edit(42, "berth 9"), 0);
    assert_eq!(words(&store).unwrap(), "berth 9");
}

/// Bug WA2.
#[test]
fn an_edit_of_a_damaged_message_leaves_a_gap() {
    let ((_dir, mut store), [group, _]) = (scene(), GROUPS);
    damage(&store, "timeline", "position = 39");
    damage(&store, "blocks", "first = 1");
    indexed(&store, group, 0);
    append(&mut store, vec![entry(group, 0, message("eve", 41, Payload::edit(39, "new")))], 0);
    assert_eq!(gaps(&store, group, 40), 1);
}
