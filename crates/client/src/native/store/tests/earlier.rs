//! The scenes of earlier history, which the browser's store passes too.

use hawser_chat::earlier::scenes::Driver;

use super::*;

struct Database(TempDir, Store);

impl Driver for Database {
    type Error = Error;
    type Store<'a> = EarlierStore<'a>;

    fn new() -> Self {
        let (dir, store) = new_store();
        store.set_note(FLOOR, hawser_chat::earlier::FLOOR).unwrap();
        Self(dir, store)
    }

    fn append(&mut self, entries: Vec<Entry>) {
        append(&mut self.1, entries, 0);
    }

    fn set_limit(&mut self, limit_bytes: Option<u64>) {
        self.1.set_limit(limit_bytes).unwrap();
    }

    fn step<T>(&mut self, mut run: impl FnMut(&mut EarlierStore) -> Result<T, Error>) -> T {
        run(&mut EarlierStore::new(&self.1, ME)).unwrap()
    }

    fn listed(&mut self, group: GroupId) -> Vec<u64> {
        let entries = timeline(&self.1, group, 0).into_iter();
        entries.filter_map(|(_, it)| it.incoming()?.record).collect()
    }
}

hawser_chat::store_scenes!(Database);

#[test]
fn the_words_of_an_edit_whose_message_never_comes_are_erased_in_time() {
    let (Database(_dir, mut store), group) = (Database::new(), GROUPS[0]);
    append(&mut store, vec![entry(group, 0, message("eve", 9, Payload::edit(1, "4471")))], 0);
    let expiry_ms = |store: &Store| store.ledger_page(group, 0..=0).unwrap().unwrap().1.expiry_ms();
    let due_ms = expiry_ms(&store).unwrap();
    append(&mut store, Vec::new(), due_ms);
    assert_eq!(expiry_ms(&store), None);
}
