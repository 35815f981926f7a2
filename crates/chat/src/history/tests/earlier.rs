//! The scenes of earlier history, which the native store passes too.

use super::*;
use crate::earlier::scenes;

impl scenes::Driver for Driver {
    type Error = Missing;
    type Store<'a> = HistoryStore<'a>;

    fn new() -> Self {
        let mut driver = Self::default();
        driver.restart();
        driver.history.make_room();
        driver
    }

    fn append(&mut self, entries: Vec<Entry>) {
        entries.into_iter().for_each(|it| _ = self.history.push(it));
        self.finish();
        self.restart();
        self.finish();
    }

    fn set_limit(&mut self, limit_bytes: Option<u64>) {
        self.limit_bytes = Some(limit_bytes.unwrap_or(u64::MAX));
        self.finish();
    }

    /// It saves whenever something is missing, as the app's driver may.
    fn step<T>(&mut self, mut run: impl FnMut(&mut HistoryStore) -> Result<T, Missing>) -> T {
        self.finish();
        loop {
            let (history, preferences) = (&mut self.history, &mut self.preferences);
            match run(&mut HistoryStore { history, preferences }) {
                Ok(value) => return (self.finish(), value).1,
                Err(missing) => (self.supply(missing), self.save()).1,
            }
        }
    }

    fn listed(&mut self, group: GroupId) -> Vec<u64> {
        self.ask(|history| {
            let items = history.stretch(group, None, usize::MAX / 4)?.items;
            Ok(items.iter().filter_map(|it| it.said()?.record).collect())
        })
    }
}

crate::store_scenes!(Driver);

#[test]
fn the_words_of_an_edit_whose_message_never_comes_are_erased_in_time() {
    let mut driver: Driver = scenes::Driver::new();
    let edit = entry(GROUPS[0], 0, message("eve", 9, Payload::edit(1, "gate 4471")));
    scenes::Driver::append(&mut driver, vec![edit]);
    assert!(driver.holds("gate 4471"));
    driver.now_ms = 29 * DAY_MS;
    driver.finish();
    assert!(!driver.holds("gate 4471"));
}
