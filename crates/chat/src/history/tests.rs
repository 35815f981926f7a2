//! A history against one conversation that is held whole, and what it keeps in memory.

mod earlier;

use hawser_device::internal::DeviceRng;
use hawser_protocol::wire::Payload;

use super::*;
use crate::preferences::GroupPreferences;
use crate::samples::{ME, entry, message, random_kind, text};

const GROUPS: [GroupId; 2] = [GroupId::from_bytes([1; 16]), GroupId::from_bytes([2; 16])];
const DAY_MS: u64 = 24 * 3_600_000;

/// A driver, with its disk.
#[derive(Default)]
struct Driver {
    history: History,
    preferences: crate::preferences::PreferenceTable,
    head: Option<Vec<u8>>,
    summaries: BTreeMap<SegmentId, Vec<u8>>,
    segments: BTreeMap<SegmentId, Vec<u8>>,
    now_ms: u64,
    limit_bytes: Option<u64>,
    /// The most segments that were ever in memory.
    peak: usize,
    /// The model's read marks, and the read messages to which edits have added unshown mentions.
    read: BTreeMap<GroupId, Position>,
    added: BTreeSet<Position>,
}

impl Driver {
    fn restart(&mut self) {
        self.history = History::new(ME);
        self.head.iter().for_each(|it| self.history.restore(it, self.summaries.values()).unwrap());
    }

    fn supply(&mut self, Missing(ids): Missing) {
        for id in ids {
            self.history.supply(id, &self.segments[&id], self.now_ms).unwrap();
        }
        self.peak = self.peak.max(self.history.resident.len());
    }

    /// One transaction, for which only a few segments are read.
    fn save(&mut self) {
        for _ in 0..3 {
            self.history.advance(self.now_ms).unwrap_or_else(|missing| self.supply(missing));
        }
        if let (Ok(()), Some(limit_bytes)) = (self.history.advance(self.now_ms), self.limit_bytes) {
            self.history.trim(limit_bytes).unwrap_or_else(|missing| self.supply(missing));
        }
        let Changes { head, summaries, segments, .. } = self.history.take_changes();
        self.head = head.or(self.head.take());
        for (disk, changes) in [(&mut self.summaries, summaries), (&mut self.segments, segments)] {
            for (id, value) in changes {
                disk.remove(&id);
                disk.extend(value.map(|value| (id, value)));
            }
        }
    }

    fn finish(&mut self) {
        self.save();
        while self.history.poll_timeout().is_some_and(|time_ms| time_ms <= self.now_ms) {
            self.save();
        }
    }

    fn ask<T>(&mut self, mut question: impl FnMut(&mut History) -> Result<T, Missing>) -> T {
        loop {
            match question(&mut self.history) {
                Ok(answer) => return answer,
                Err(missing) => self.supply(missing),
            }
        }
    }

    /// It saves between steps, which evicts.
    fn search(&mut self, words: &str, limit: usize) -> Vec<Position> {
        let mut search = Search::new(&self.history, words, limit);
        loop {
            let step = search.advance(&self.history).err();
            step.into_iter().for_each(|missing| self.supply(missing));
            if let Ok(hits) = search.advance(&self.history) {
                return hits.iter().map(|(_, item)| item.position).collect();
            }
            self.save();
        }
    }

    fn holds(&self, words: &str) -> bool {
        let mut disk =
            self.head.iter().chain(self.summaries.values()).chain(self.segments.values());
        disk.any(|bytes| String::from_utf8_lossy(bytes).contains(words))
    }
}

#[test]
fn a_history_reads_as_a_whole_conversation_does_through_evictions_and_restarts() {
    for seed in 0..30 {
        let (mut rng, mut driver) = (DeviceRng::new([seed; 32]), Driver::default());
        let mut wholes =
            GROUPS.map(|group| (group, Conversation::new(group), GroupPreferences::default()));
        driver.restart();
        for position in 1..=1000 {
            let (group, whole, _) = &mut wholes[rng.below(2) as usize];
            let entry = entry(*group, 1000 * position, random_kind(&mut rng, position));
            assert_eq!(push_to_both(&mut driver, whole, &entry), position);
            match rng.below(40) {
                0 => (driver.save(), driver.restart()).0,
                1..4 => driver.save(),
                4 => compare(&mut driver, &mut wholes, &mut rng),
                _ => {}
            }
        }
    }
}

/// Records come out of order, so the ranges of segments overlap.
#[test]
fn late_messages_and_what_is_applied_again_read_as_in_a_whole_conversation() {
    for seed in 0..30 {
        let (mut rng, mut driver) = (DeviceRng::new([seed; 32]), Driver::default());
        let mut wholes =
            GROUPS.map(|group| (group, Conversation::new(group), GroupPreferences::default()));
        let (mut held, mut seen) = (Vec::<Entry>::new(), Vec::<Entry>::new());
        driver.restart();
        for record in 1..=1000 {
            let group = GROUPS[rng.below(2) as usize];
            let next = entry(group, 1000 * record, random_kind(&mut rng, record));
            let mut entries = Vec::new();
            if rng.below(3) == 0 { &mut held } else { &mut entries }.push(next);
            while !held.is_empty() && rng.below(5) == 0 {
                let late = held.remove(rng.below(held.len() as u64) as usize);
                let record = if let Kind::Message(it) = &late.kind { it.record } else { None };
                entries.push(late);
                for earlier in &seen {
                    if let Kind::Message(message) = &earlier.kind
                        && conversation::amended_record(earlier)
                            .is_some_and(|it| Some(it) == record)
                    {
                        let kind = Kind::Reapplied(message.clone());
                        entries.push(Entry { kind, ..earlier.clone() });
                    }
                }
            }
            for entry in entries {
                let (_, whole, _) = wholes.iter_mut().find(|it| it.0 == entry.group).unwrap();
                push_to_both(&mut driver, whole, &entry);
                // Both must expire a late message at the same point, as in `compare`.
                if entry.time_ms < driver.now_ms {
                    driver.finish();
                    whole.expire(driver.now_ms);
                }
                seen.push(entry);
            }
            match rng.below(40) {
                0 => (driver.save(), driver.restart()).0,
                1..4 => driver.save(),
                4 => compare(&mut driver, &mut wholes, &mut rng),
                _ => {}
            }
        }
    }
}

fn push_to_both(driver: &mut Driver, whole: &mut Conversation, entry: &Entry) -> Position {
    let position = driver.history.push(entry.clone());
    let read = driver.read.get(&entry.group).copied().unwrap_or(0);
    let mentions = |whole: &Conversation| {
        let items = whole.items().iter().filter(|it| it.position <= read && it.mentions(ME));
        BTreeSet::from_iter(items.map(|it| it.position))
    };
    let before = mentions(whole);
    whole.push(position, entry.clone());
    driver.added.extend(mentions(whole).difference(&before));
    if let Some(timer) = Timer::on_arrival(entry, driver.now_ms.into()) {
        whole.set_timer(position, timer);
    }
    position
}

fn unread(driver: &Driver, whole: &Conversation, preferences: &GroupPreferences) -> Unread {
    let unread = preferences.unread(whole, ME);
    let mut added = driver.added.iter().filter_map(|it| whole.item(*it));
    Unread { mentioned: unread.mentioned || added.any(|it| it.mentions(ME)), ..unread }
}

fn compare(
    driver: &mut Driver,
    wholes: &mut [(GroupId, Conversation, GroupPreferences)],
    rng: &mut DeviceRng,
) {
    // What a late deletion leaves depends on when expiry is done, so both do it at the same point.
    driver.finish();
    // Late in each run, unshown messages come due too.
    let leap_ms = if driver.history.newest > 700 { 30 * DAY_MS - 500_000 } else { 0 };
    driver.now_ms = 1000 * driver.history.newest + leap_ms;
    driver.finish();
    let (words, mut hits) = (format!("BOX{}", rng.below(10)), Vec::new());
    for (group, whole, preferences) in wholes {
        whole.expire(driver.now_ms);
        let items = Conversation::from_items(*group, whole.items().to_vec()).into_items();
        assert_eq!(driver.history.latest(*group), items.last().map(Item::preview).as_ref());
        let around = rng.below(driver.history.newest + 1);
        let end = (items.partition_point(|it| it.position < around) + 10).max(20).min(items.len());
        let start = end.saturating_sub(20);
        driver.ask(|history| {
            let stretch = history.stretch(*group, Some(around), 20)?;
            assert_eq!(stretch.items, Vec::from_iter(&items[start..end]));
            assert_eq!((stretch.earlier, stretch.later), (start > 0, end < items.len()));
            assert_eq!(history.stretch(*group, None, 2000)?.items, Vec::from_iter(&items));
            Ok(())
        });
        assert_eq!(driver.history.unread(*group), unread(driver, whole, preferences));
        driver.save();
        preferences.read = preferences.read.max(around);
        for item in &items[start..end] {
            whole.mark_shown(item.position, driver.now_ms);
            driver.added.remove(&item.position);
            driver.ask(|history| history.mark_shown(*group, item.position));
        }
        driver.ask(|history| history.mark_read(*group, around));
        driver.read.insert(*group, preferences.read);
        assert_eq!(driver.history.unread(*group), unread(driver, whole, preferences));
        hits.extend(whole.search(&words).take(15).map(|item| (item.time_ms, item.position)));
    }
    hits.sort_by(|one, two| two.cmp(one));
    hits.truncate(15);
    assert_eq!(driver.search(&words, 15), Vec::from_iter(hits.iter().map(|(_, it)| *it)));
}

#[test]
fn words_leave_the_disk_from_segments_that_are_not_in_memory() {
    let mut driver = Driver::default();
    let push = |driver: &mut Driver, record, payload| {
        driver.history.push(entry(GROUPS[0], 0, message("eve", record, payload)));
    };
    push(&mut driver, 1, text("deleted".into(), 0));
    push(&mut driver, 2, text("edited".into(), 0));
    (3..500).for_each(|record| push(&mut driver, record, text("filler".into(), 0)));
    push(&mut driver, 500, text("expired".into(), 60));
    driver.finish();
    driver.ask(|history| history.mark_shown(GROUPS[0], 500));
    driver.finish();
    assert!(["deleted", "edited", "expired"].iter().all(|words| driver.holds(words)));
    driver.restart();
    driver.now_ms = 60_000;
    push(&mut driver, 501, Payload::deletion(1));
    push(&mut driver, 502, Payload::edit(2, "new"));
    driver.finish();
    assert!(!["deleted", "edited", "expired"].iter().any(|words| driver.holds(words)));
}

#[test]
fn a_clock_that_is_known_to_be_fast_neither_erases_an_unshown_message_nor_wakes_for_it() {
    let mut history = History::new(ME);
    history.push(entry(GROUPS[0], 0, message("eve", 1, text("secret".into(), 60))));
    history.advance(0).unwrap();
    for skew_ms in [None, Some(-365 * DAY_MS as i64)] {
        history.advance(Clock { now_ms: 365 * DAY_MS, skew_ms }).unwrap();
        assert!(history.take_changes().erased.is_empty());
        assert_eq!(history.poll_timeout(), skew_ms.map(|_| 395 * DAY_MS + 60_000));
    }
}

#[test]
fn a_message_that_release_0_1_0_stored_unread_waits_to_be_shown() {
    let (mut segment, mut driver) = (Conversation::new(GROUPS[0]), Driver::default());
    for (record, words) in (1..).zip(["was read", "is shown", "is skipped"]) {
        segment.push(record, entry(GROUPS[0], 0, message("eve", record, text(words.into(), 60))));
    }
    // It counted every lifetime from the log's time, and its summaries lacked the last three fields.
    segment.mark_read(3);
    let mut summary = encode(&(0u32, Summary::of(GROUPS[0], &segment, None, 1, ME, true)));
    assert_eq!(summary.split_off(summary.len() - 4), [0; 4]);
    driver.head = Some(encode(&(3u64, 1u32, Vec::<()>::new())));
    driver.summaries.insert(0, summary);
    driver.segments.insert(0, encode(&segment.items()));

    let left_at = |driver: &mut Driver, now_ms| {
        driver.now_ms = now_ms;
        driver.restart();
        driver.finish();
        let items = driver.ask(|it| Ok(it.segment(0)?.items().to_vec()));
        Vec::from_iter(items.iter().map(|it| it.said().map_or("gap", |it| it.text().unwrap())))
            .join(", ")
    };
    assert_eq!(left_at(&mut driver, 1000), "was read, is shown, is skipped");
    driver.ask(|history| history.mark_read(GROUPS[0], 3));
    driver.finish();
    assert_eq!(left_at(&mut driver, DAY_MS), "is shown, is skipped");
    driver.ask(|history| history.mark_shown(GROUPS[0], 2));
    driver.finish();
    assert_eq!(left_at(&mut driver, DAY_MS + 59_999), "is shown, is skipped");
    assert_eq!(left_at(&mut driver, DAY_MS + 60_000), "is skipped");
    assert_eq!(left_at(&mut driver, 30 * DAY_MS + 60_000), "gap");
}

#[test]
fn no_kind_of_flood_makes_a_segment_or_the_memory_grow() {
    let floods: [fn(u64) -> Payload; 5] = [
        |_| text("a".into(), 0),
        |_| text("a".repeat(SEGMENT_BYTES), 0),
        |_| Payload::edit(1, "a"),
        |record| Payload::edit(record * 37 % 4000, "a".repeat(SEGMENT_BYTES)),
        |record| Payload::reaction(record * 37 % 4000, "+"),
    ];
    for flood in floods {
        let mut driver = Driver::default();
        for record in 1..8000 {
            let payload = if record < 4000 { text("a".into(), 0) } else { flood(record) };
            driver.history.push(entry(GROUPS[0], 0, message("eve", record, payload)));
            if record % 20 == 0 {
                driver.finish();
            }
        }
        assert!(driver.search("absent", 1).is_empty());
        assert!(driver.segments.len() > 100);
        assert!(driver.segments.values().all(|bytes| bytes.len() < 3 * SEGMENT_BYTES));
        assert!(driver.peak < 80, "{} segments were in memory", driver.peak);
    }
}

/// A poisoner gives up the key of one missed epoch at a time, and fills a segment in between.
#[test]
fn late_messages_in_many_segments_do_not_make_one_reaction_read_them_all() {
    let mut driver = Driver::default();
    let push = |driver: &mut Driver, record, payload| {
        driver.history.push(entry(GROUPS[0], 0, message("eve", record, payload)));
        driver.finish();
    };
    for late in 1..=500 {
        push(&mut driver, late, text("a".into(), 0));
        push(&mut driver, 1000 + late, text("a".repeat(SEGMENT_BYTES), 0));
    }
    assert!(driver.segments.len() > 400);
    for record in [250, 500, 750, 1001] {
        driver.restart();
        push(&mut driver, 2000 + record, Payload::reaction(record, "+"));
        let reactions = driver.ask(|history| {
            let said = history.message(GROUPS[0], record)?.and_then(Item::said);
            Ok(said.map(|said| said.reactions.len()))
        });
        assert_eq!(reactions, (record != 750).then_some(1));
    }
    assert!(driver.peak < 4, "{} segments were in memory", driver.peak);
}

/// A driver whose first message, by `sender`, is many segments back, and which has read everything.
fn after_a_long_talk(sender: &str, first: Payload) -> Driver {
    let mut driver = Driver::default();
    driver.restart();
    take(&mut driver, message(sender, 1, first));
    (2..=50).for_each(|at| take(&mut driver, message("eve", at, text("x".repeat(3000), 0))));
    driver.ask(|history| history.mark_read(GROUPS[0], 50));
    driver
}

fn take(driver: &mut Driver, kind: Kind) {
    driver.history.push(entry(GROUPS[0], 0, kind));
    driver.finish();
    driver.restart();
}

#[test]
fn a_mention_that_an_edit_adds_waits_until_it_is_shown_and_comes_before_unread_ones() {
    let mut driver = after_a_long_talk("eve", Payload::text("berth 4"));
    let next = |driver: &mut Driver, after| driver.ask(|it| it.next_mention(GROUPS[0], after));
    take(&mut driver, message("eve", 51, Payload::edit(1, "berth 4, @ada")));
    assert_eq!(driver.history.unread(GROUPS[0]), Unread { count: 0, mentioned: true });
    (52..=53).for_each(|at| take(&mut driver, message("eve", at, Payload::text("@ada"))));
    assert_eq!(next(&mut driver, 52), Some(1));
    driver.ask(|history| history.mark_shown(GROUPS[0], 1));
    take(&mut driver, message("eve", 54, Payload::edit(1, "berth 5, @ada")));
    assert_eq!([0, 52, 53].map(|after| next(&mut driver, after)), [Some(52), Some(53), None]);
}

#[test]
fn a_failed_edit_keeps_its_words_until_it_is_discarded_or_its_message_goes() {
    let endings: [fn(&mut Driver); 4] = [
        |driver| driver.ask(|history| history.discard(GROUPS[0], 51)),
        |driver| take(driver, message(ME, 51, Payload::deletion(1))),
        |driver| driver.history.clear(GROUPS[0]),
        |driver| driver.now_ms = 40 * DAY_MS,
    ];
    for end in endings {
        let mut driver = after_a_long_talk(ME, text("berth 4".into(), 60));
        let payload = Some(Payload::edit(1, "berth 5").to_bytes());
        take(&mut driver, Kind::Failed { reason: String::new(), payload });
        assert_eq!(driver.history.failed_edit(GROUPS[0], 51).unwrap().text, "berth 5");
        end(&mut driver);
        driver.finish();
        assert!(!driver.holds("berth 5"));
    }
}

#[test]
fn an_excerpt_shows_its_match_in_any_script() {
    let cases = [("and so on ", "Café", "cafe"), ("明日は晴れ", "倉庫", "倉庫")];
    for (filler, word, typed) in cases {
        for repeats in [0, 5, 51, 103, 3000] {
            let (mut history, filler) = (History::new(ME), filler.repeat(repeats));
            let said = Payload::text(format!("{filler}{word}{filler}"));
            history.push(entry(GROUPS[0], 0, message("eve", 1, said)));
            history.advance(0).unwrap();
            let mut search = Search::new(&history, typed, 1);
            let shown = search.advance(&history).unwrap()[0].1.said().unwrap().text().unwrap();
            assert!(String::from_iter(shown.chars().take(45)).contains(word), "{shown}");
        }
    }
}

#[test]
fn a_limit_deletes_the_oldest_messages_and_leaves_each_group_one_gap() {
    let (mut driver, [busy, quiet]) =
        (Driver { limit_bytes: Some(20_000), ..<_>::default() }, GROUPS);
    let failure = Kind::Failed { reason: "refused".into(), payload: None };
    driver.restart();
    driver.history.push(entry(busy, 0, failure.clone()));
    for record in 1..=1000 {
        let said = message("eve", record, text(format!("box {record}."), 0));
        driver.history.push(entry(if record < 3 { quiet } else { busy }, 0, said));
        if record % 50 == 0 {
            driver.finish();
            driver.finish();
            driver.restart();
        }
    }
    assert!((15_000..=20_000).contains(&driver.segments.values().map(Vec::len).sum::<usize>()));
    assert!(!driver.holds("box 1.") && !driver.holds("box 600.") && driver.holds("box 1000."));
    let gap = crate::history_limit::trimmed_gap();
    for (group, expected) in [(busy, vec![failure, gap.clone()]), (quiet, vec![gap])] {
        let items = driver.ask(|it| {
            Ok(Vec::from_iter(it.stretch(group, None, 1000)?.items.into_iter().cloned()))
        });
        let (notices, messages) = items.split_at(expected.len());
        assert!(
            notices
                .iter()
                .map(|it| it.body.clone())
                .eq(expected.into_iter().map(conversation::Body::Notice))
        );
        assert_eq!(driver.history.unread(group).count, messages.len());
    }
}

/// Bugs WK1, WK2 and WK3.
#[test]
fn a_limit_deletes_by_time_and_no_more_than_it_must() {
    let (mut driver, [busy, quiet]) = (Driver::default(), GROUPS);
    let say = |group, at| entry(group, at, message("eve", at, text(format!("box {at}."), 0)));
    driver.restart();
    (900..905).for_each(|at| _ = driver.history.push(say(quiet, at)));
    (1..10).for_each(|at| _ = driver.history.push(say(busy, at)));
    driver.finish();
    driver.limit_bytes = Some(driver.history.size_bytes() - 1);
    let payload = Some(text("x".repeat(5000), 0).to_bytes());
    driver.history.push(entry(quiet, 905, Kind::Failed { reason: "refused".into(), payload }));
    driver.finish();
    driver.restart();
    driver.finish();
    assert!(!driver.holds("box 1.") && driver.holds("box 4.") && driver.holds("box 900."));
    assert!(Some(driver.history.size_bytes()) <= driver.limit_bytes);
}

/// Bug WA4.
#[test]
fn a_limit_takes_older_messages_before_the_last_copy_of_a_file() {
    let (mut driver, [group, _]) = (Driver::default(), GROUPS);
    driver.restart();
    for at in 1..=100 {
        driver.history.push(entry(group, at, message("eve", at, text(format!("box {at}."), 0))));
    }
    driver.finish();
    let (limit_bytes, copies) = (driver.history.size_bytes() + 4500, [(50, 5000)]);
    assert_eq!(driver.history.excess_copies(limit_bytes, &copies, 50), Ok(vec![50]));
    assert_eq!(driver.history.excess_copies(limit_bytes, &copies, 51), Ok(vec![]));
    driver.limit_bytes = Some(limit_bytes);
    driver.finish();
    assert!(!driver.holds("box 1.") && driver.holds("box 50."));
}
