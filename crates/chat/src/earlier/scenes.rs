//! The scenes of earlier history that every store must pass. [`store_scenes`] makes them its tests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_device::internal::DeviceRng;
use hawser_protocol::wire::Payload;
use hawser_protocol::{Account, GroupId};

use super::corrections::{Authority, Correction, Knowledge, correct, corrections};
use super::intake::{Seat, Standing};
use super::{FLOOR, Intake, Obstacle, Outcome, Outstanding, Packing, Parcel, Store, position_of};
use crate::conversation::{Conversation, Item, Words};
use crate::samples::{entry, message, text};
use crate::timeline::{Entry, Kind, Position};

const GROUP: GroupId = GroupId::from_bytes([1; 16]);
const LIMIT_BYTES: u64 = 100_000;

/// A store that has room for earlier history, with what its driver does for it.
pub trait Driver {
    type Error;
    type Store<'a>: Store<Error = Self::Error>;

    fn new() -> Self;

    /// Saves the device's own entries.
    fn append(&mut self, entries: Vec<Entry>);

    fn set_limit(&mut self, limit_bytes: Option<u64>);

    /// Runs a step to its end, and saves.
    fn step<T>(&mut self, run: impl FnMut(&mut Self::Store<'_>) -> Result<T, Self::Error>) -> T;

    /// The record of each entry that a reader of the group is given as a message or an amendment.
    fn listed(&mut self, group: GroupId) -> Vec<u64>;
}

/// Makes a test of each scene, for a type of [`Driver`].
#[macro_export]
macro_rules! store_scenes {
    ($driver:ty) => {
        $crate::store_scenes!($driver:
            deletions_outlast_the_storage_limit,
            only_a_present_lack_of_room_keeps_history_out,
            no_older_copy_passes_for_a_message_that_the_limit_took_after_its_edit,
            the_limit_takes_the_oldest_although_a_hole_has_been_filled,
            a_decline_erases_the_request_and_no_earlier_history,
            a_read_mark_goes_back_only_from_where_it_was_left,
            a_reaction_that_was_read_here_is_listed_once,
            a_reaction_that_outlasts_its_message_is_listed_once,
            an_amendment_is_listed_after_the_one_that_it_replaces,
            a_disappearing_message_costs_no_other_its_amendments,
            a_late_message_of_an_old_epoch_takes_the_edit_that_raced_its_parcel,
            each_persons_last_reaction_counts_whoever_has_reacted_since,
            a_sibling_amends_what_was_read_here_only_before_a_hole,
            what_the_device_reads_itself_takes_over_from_an_imported_copy,
            a_flood_of_empty_amendments_keeps_nothing_out,
            no_words_are_kept_for_a_message_that_has_disappeared,
            a_correction_takes_old_words_and_a_later_copy_brings_the_new,
            an_outdated_message_travels_and_takes_later_changes,
            changes_that_came_in_a_parcel_keep_their_dates,
            an_author_tells_of_changes_to_what_the_limit_has_taken,
            any_holes_and_any_order_of_parcels_come_to_what_the_log_says
        );
    };
    ($driver:ty: $($scene:ident),*) => {
        $(#[test]
        fn $scene() {
            $crate::earlier::scenes::$scene::<$driver>();
        })*
    };
}

struct Phone<D> {
    driver: D,
    intake: Intake,
    seat: Option<Seat>,
}

impl<D: Driver> Phone<D> {
    fn new() -> Self {
        let intake = Intake { has_room: true, ..Intake::default() };
        Self { driver: D::new(), intake, seat: None }
    }

    fn read<const N: usize>(&mut self, log: [(&str, u64, Payload); N]) {
        let entries = log.map(|(by, record, it)| logged(by, record, it));
        entries.iter().for_each(|it| _ = self.intake.note(it));
        self.driver.append(entries.into());
    }

    fn read_filler(&mut self, records: Range<u64>) {
        let filler = |it| logged("eve", it, Payload::text("x".repeat(1000)));
        self.driver.append(records.map(filler).collect());
    }

    fn pack(&mut self, has_messages: bool) -> Vec<Parcel> {
        let packing = Packing { group: GROUP, has_messages, undecided: BTreeSet::new() };
        let (mut parcels, mut outstanding) = (Vec::new(), Outstanding::before(Position::MAX));
        while !outstanding.is_empty() {
            let (parcel, rest) = self.driver.step(|store| outstanding.next(store, &packing));
            parcels.push(Parcel::from_bytes(&parcel.to_bytes()).unwrap());
            outstanding = rest;
        }
        parcels
    }

    /// How many messages it adds, and how many it leaves out for each reason.
    fn take(&mut self, parcels: &[Parcel]) -> (usize, Vec<(Obstacle, usize)>) {
        let (mut count, mut omitted) = (0, BTreeMap::new());
        let standing = Standing { seat: self.seat, ..Standing::default() };
        for parcel in parcels {
            let Outcome { added, left_out, .. } =
                self.driver.step(|store| self.intake.import_as(standing, store, parcel));
            count += added.len();
            left_out.into_iter().for_each(|(why, n)| *omitted.entry(why).or_default() += n);
        }
        (count, omitted.into_iter().collect())
    }

    /// What it would tell, as the admin Eve, of the changes from this record on.
    fn corrections_from(&mut self, end: u64) -> Vec<Correction> {
        let me = hawser_protocol::AccountId::from_seed("eve", &[]);
        let all = Knowledge { me, is_admin: true, askers: BTreeSet::new() };
        self.driver.step(|it| corrections(it, (GROUP, &all), 0..end, |_, at| at >= end)).0
    }

    fn correct(&mut self, found: &[Correction]) {
        let own = Account::new(<_>::default());
        self.driver.step(|store| correct(store, (GROUP, 100, &own), Authority::Admin, found));
    }

    /// Each message's record and its line, in the order of the records.
    fn shown(&mut self) -> Vec<(u64, String)> {
        let (mut before, mut all) = (Position::MAX, Vec::new());
        while let Some((first, items)) = self.driver.step(|store| store.page(GROUP, before)) {
            all.extend(items.iter().filter_map(line));
            before = first;
        }
        all.sort();
        let records = Vec::from_iter(all.iter().map(|it| it.0));
        let found = self.driver.step(|store| store.messages(GROUP, &records));
        assert_eq!(Vec::from_iter(found.iter().flatten().filter_map(line)), all);
        let listed = self.driver.listed(GROUP);
        assert_eq!(listed.len(), BTreeSet::from_iter(&listed).len(), "a record is listed twice");
        all
    }

    fn lines(&mut self) -> Vec<String> {
        self.shown().into_iter().map(|it| it.1).collect()
    }
}

fn logged(person: &str, record: u64, payload: Payload) -> Entry {
    entry(GROUP, record, message(person, record, payload))
}

/// A message's words, or `-`, or `?` if it is outdated, and then its reactions.
fn line(item: &Item) -> Option<(u64, String)> {
    let said = item.said()?;
    let words =
        said.text().unwrap_or(if said.words == Words::Outdated { "?" } else { "-" }).to_owned();
    Some((said.record?, said.reactions.values().fold(words, |all, it| all + it)))
}

/// Bugs RP3 and XD4.
pub fn deletions_outlast_the_storage_limit<D: Driver>() {
    let (mut old, mut new) = (Phone::<D>::new(), Phone::<D>::new());
    old.read([1, 2, 3].map(|it| ("eve", it, Payload::text(format!("m{it}")))));
    let backup = old.pack(true);
    old.read([("eve", 4, Payload::deletion(1))]);
    old.driver.set_limit(Some(LIMIT_BYTES));
    old.read_filler(5..200);
    old.read([("eve", 200, Payload::deletion(2)), ("bo", 201, Payload::deletion(3))]);
    assert!(old.shown()[0].0 > 5);

    new.take(&backup);
    new.take(&old.pack(false));
    assert_eq!(new.lines(), ["-", "-", "m3"]);
    old.driver.set_limit(None);
    assert_eq!(old.take(&backup), (1, vec![]));
    assert_eq!(old.lines()[..3], ["-", "-", "m3"]);
}

/// Bug XU3.
pub fn only_a_present_lack_of_room_keeps_history_out<D: Driver>() {
    let (mut old, mut new) = (Phone::<D>::new(), Phone::<D>::new());
    old.read_filler(1..301);
    old.read([("bo", 301, Payload::reaction(1, "+")), ("eve", 302, Payload::edit(2, "new"))]);
    let backup = old.pack(true);
    for _ in 0..2 {
        new.driver.set_limit(Some(LIMIT_BYTES));
        new.take(&backup);
        let kept = new.shown();
        assert!(kept.len() < 100 && old.shown().ends_with(&kept), "{} are kept", kept.len());
        assert_eq!(new.take(&backup), (0, vec![(Obstacle::Limit, 300 - kept.len())]));
        new.driver.set_limit(None);
        assert_eq!(new.take(&backup), (300 - kept.len(), vec![]));
        assert!(new.shown() == old.shown());
    }
}

pub fn no_older_copy_passes_for_a_message_that_the_limit_took_after_its_edit<D: Driver>() {
    let mut phone = Phone::<D>::new();
    phone.read([("eve", 1, Payload::text("gate 4"))]);
    let older = phone.pack(true);
    phone.read([("eve", 2, Payload::edit(1, "gate 5"))]);
    let newer = phone.pack(true);
    phone.driver.set_limit(Some(LIMIT_BYTES));
    phone.read_filler(3..200);
    phone.driver.set_limit(None);
    assert_eq!(phone.take(&older), (0, vec![(Obstacle::Outdated, 1)]));
    assert_eq!(phone.take(&newer), (1, vec![]));
    assert_eq!(phone.lines()[0], "gate 5");
}

/// Bugs EH1 and XF4.
pub fn a_correction_takes_old_words_and_a_later_copy_brings_the_new<D: Driver>() {
    let (mut author, mut new) = (Phone::<D>::new(), Phone::<D>::new());
    author.read([1, 2, 3].map(|it| ("eve", it, Payload::text(format!("m{it}")))));
    author.read([("eve", 4, Payload::edit(2, "gate 4")), ("bo", 5, Payload::reaction(2, "+"))]);
    let backup = author.pack(true);
    author.read([("eve", 6, Payload::deletion(1)), ("eve", 7, Payload::edit(2, "gate 5"))]);
    author.read([("bo", 8, Payload::deletion(3))]);
    let found = author.corrections_from(5);
    new.take(&backup);
    for _ in 0..2 {
        new.correct(&found);
        assert_eq!(new.lines(), ["-", "?+", "m3"]);
        assert!(!new.driver.listed(GROUP).contains(&4));
        assert_eq!(new.take(&backup), (0, vec![(Obstacle::Outdated, 1)]));
    }
    new.take(&author.pack(true));
    assert_eq!(new.lines(), ["-", "gate 5+", "m3"]);
}

/// Bugs VP3 and VP8.
pub fn an_outdated_message_travels_and_takes_later_changes<D: Driver>() {
    let [mut author, mut new, mut tablet, mut next] = [(); 4].map(|()| Phone::<D>::new());
    author.read([1, 2, 3].map(|it| ("eve", it, Payload::text(format!("m{it}")))));
    let backup = author.pack(true);
    author.read([1, 2, 3].map(|it| ("eve", 3 + it, Payload::edit(it, "missed"))));
    new.take(&backup);
    tablet.take(&backup);
    new.correct(&author.corrections_from(4));
    for phone in [&mut tablet, &mut next] {
        assert_eq!(phone.take(&new.pack(true)), (0, vec![]));
    }
    for phone in [&mut new, &mut tablet, &mut next] {
        assert_eq!(phone.take(&backup), (0, vec![(Obstacle::Outdated, 3)]));
        phone.read([("bo", 7, Payload::edit(3, "forged")), ("bo", 8, Payload::reaction(1, "+"))]);
        assert_eq!(phone.lines(), ["?+", "?", "?"]);
        phone.read([("eve", 9, Payload::edit(1, "later")), ("eve", 10, Payload::deletion(2))]);
        assert_eq!(phone.lines(), ["later+", "-", "?"]);
        assert!(phone.driver.listed(GROUP).contains(&1));
        assert_eq!(phone.take(&author.pack(true)), (1, vec![]));
        assert_eq!(phone.lines(), ["later+", "-", "missed"]);
    }
}

/// Bug VP2.
pub fn changes_that_came_in_a_parcel_keep_their_dates<D: Driver>() {
    let (mut old, mut new) = (Phone::<D>::new(), Phone::<D>::new());
    old.read([1, 2, 3, 4].map(|it| ("eve", it, Payload::text("old"))));
    old.read([("eve", 5, Payload::deletion(1)), ("eve", 6, Payload::edit(2, "new"))]);
    old.read([("eve", 7, Payload::admin_deletion(3)), ("eve", 8, Payload::edit(4, "new"))]);
    new.take(&old.pack(true));
    for (end, count) in [(5, 4), (6, 3), (7, 2), (8, 1), (9, 0)] {
        let found = new.corrections_from(end);
        assert_eq!((found.len(), found), (count, old.corrections_from(end)));
    }
}

/// Bugs UW2 and SP4.
pub fn an_author_tells_of_changes_to_what_the_limit_has_taken<D: Driver>() {
    let (mut author, mut new) = (Phone::<D>::new(), Phone::<D>::new());
    author.read([1, 2, 3, 4].map(|it| ("eve", it, Payload::text(format!("m{it}")))));
    author.read([("cy", 5, Payload::text("m5"))]);
    new.take(&author.pack(true));
    author.read([("eve", 6, Payload::deletion(1)), ("eve", 7, Payload::edit(2, "new"))]);
    author.driver.set_limit(Some(LIMIT_BYTES));
    author.read_filler(8..200);
    author.read([("eve", 200, Payload::deletion(3)), ("eve", 201, Payload::edit(4, "new"))]);
    author.read([("bo", 202, Payload::deletion(5)), ("bo", 203, Payload::edit(5, "forged"))]);
    new.correct(&author.corrections_from(6));
    assert_eq!(new.lines(), ["-", "?", "-", "?", "m5"]);
    author.read([("cy", 204, Payload::edit(5, "true"))]);
    new.correct(&author.corrections_from(6));
    assert_eq!(new.lines()[4], "?");
}

/// Bug ZD2.
pub fn the_limit_takes_the_oldest_although_a_hole_has_been_filled<D: Driver>() {
    let (mut phone, mut laptop) = (Phone::<D>::new(), Phone::<D>::new());
    phone.read_filler(1..101);
    laptop.read_filler(1..61);
    laptop.driver.set_limit(Some(LIMIT_BYTES));
    laptop.take(&phone.pack(true));
    let kept = laptop.shown();
    assert!((41..100).contains(&kept.len()) && phone.shown().ends_with(&kept), "{}", kept.len());
}

/// Bug ZD1.
pub fn a_decline_erases_the_request_and_no_earlier_history<D: Driver>() {
    let (mut old, mut new) = (Phone::<D>::new(), Phone::<D>::new());
    old.read([("bo", 1, Payload::text("Berth 4"))]);
    new.take(&old.pack(true));
    new.read([("eve", 9, Payload::text("spam"))]);
    new.driver.append(vec![entry(GROUP, 10, Kind::Declined { kept: None })]);
    assert_eq!(new.lines(), ["Berth 4"]);
}

/// Bugs XD7 and XR10.
pub fn a_reaction_that_was_read_here_is_listed_once<D: Driver>() {
    let (mut old, mut new) = (Phone::<D>::new(), Phone::<D>::new());
    let later = || [("bo", 3, Payload::reaction(1, "+")), ("eve", 4, Payload::edit(1, "new"))];
    old.read([("eve", 1, Payload::text("old")), ("cy", 2, Payload::reaction(1, "!"))]);
    old.read(later());
    new.read(later());
    new.take(&old.pack(true));
    assert_eq!(new.lines(), ["new+!"]);
}

/// Bug XF5.
pub fn a_read_mark_goes_back_only_from_where_it_was_left<D: Driver>() {
    let (mut old, mut new) = (Phone::<D>::new(), Phone::<D>::new());
    old.read([1, 2, 3].map(|it| ("eve", it, Payload::text("earlier"))));
    old.read([("bo", 4, Payload::reaction(1, "+"))]);
    new.take(&old.pack(true));
    new.read([("eve", 9, Payload::text("own"))]);
    let driver = &mut new.driver;
    let base = position_of(0, driver.step(|it| it.earlier_position(Some(GROUP))).unwrap());
    let unread = |driver: &mut D| {
        let (mut after, mut records) = (driver.step(|it| it.preferences(GROUP)).read, Vec::new());
        while let lines @ [.., (last, _)] = &driver.step(|it| it.lines(GROUP, after, u64::MAX))[..]
        {
            records.extend(lines.iter().filter_map(|(_, line)| line.record()));
            after = *last;
        }
        records
    };
    driver.step(|it| it.set_read(GROUP, base + 2));
    assert_eq!(unread(driver), [9]);
    assert!(driver.step(|it| it.set_unread(GROUP, FLOOR, base + 1)));
    assert_eq!(unread(driver), [2, 3, 9]);
    for (position, left) in [(base + 2, &[3, 9][..]), (base, &[3, 9]), (FLOOR + 1, &[])] {
        driver.step(|it| it.set_read(GROUP, position));
        assert!(!driver.step(|it| it.set_unread(GROUP, base + 1, base)));
        assert_eq!(unread(driver), left);
    }
}

/// Bug ZD4.
pub fn a_reaction_that_outlasts_its_message_is_listed_once<D: Driver>() {
    let mut phone = Phone::<D>::new();
    phone.read([("eve", 1, Payload::text("Sunday?")), ("cy", 2, Payload::reaction(1, "!"))]);
    phone.read_filler(3..200);
    phone.read([("bo", 200, Payload::reaction(1, "+"))]);
    let backup = phone.pack(true);
    phone.driver.set_limit(Some(LIMIT_BYTES));
    phone.read_filler(201..202);
    assert!(phone.shown()[0].0 > 2);
    phone.driver.set_limit(None);
    phone.take(&backup);
    assert_eq!(phone.lines()[0], "Sunday?+!");
}

/// Bug ZD3.
pub fn an_amendment_is_listed_after_the_one_that_it_replaces<D: Driver>() {
    for has_message_first in [true, false] {
        let (mut phone, mut laptop) = (Phone::<D>::new(), Phone::<D>::new());
        let both =
            || [("eve", 2, Payload::edit(1, "gate 2")), ("bo", 3, Payload::reaction(1, "+"))];
        phone.read([("eve", 1, Payload::text("gate 1"))]);
        if has_message_first {
            laptop.take(&phone.pack(true));
        }
        phone.read(both());
        laptop.read(both());
        phone.read([("eve", 4, Payload::edit(1, "gate 3")), ("bo", 5, Payload::reaction(1, "!"))]);
        laptop.take(&phone.pack(true));
        assert_eq!(laptop.lines(), ["gate 3!"]);
        let listed = laptop.driver.listed(GROUP);
        let place = |record| listed.iter().position(|it| *it == record);
        assert!(place(2) <= place(4) && place(3) <= place(5), "{listed:?}");
    }
}

/// Bug ZD7.
pub fn a_disappearing_message_costs_no_other_its_amendments<D: Driver>() {
    let (mut phone, mut laptop) = (Phone::<D>::new(), Phone::<D>::new());
    laptop.read([("eve", 1, text("brief".into(), 60))]);
    phone.read([("eve", 2, Payload::text("first")), ("eve", 3, Payload::text("second"))]);
    laptop.read([("eve", 4, Payload::edit(2, "edited")), ("bo", 5, Payload::reaction(3, "+"))]);
    assert_eq!(laptop.take(&phone.pack(true)), (2, vec![]));
    assert!(laptop.lines().ends_with(&["edited".into(), "second+".into()]));
}

/// Bug KA36.
pub fn a_late_message_of_an_old_epoch_takes_the_edit_that_raced_its_parcel<D: Driver>() {
    let (mut old, mut new) = (Phone::<D>::new(), Phone::<D>::new());
    let later = || [("bo", 2, Payload::text("later"))];
    old.read([("bo", 1, Payload::text("first"))]);
    new.read(later());
    new.take(&old.pack(true));
    old.read(later());
    old.read([("eve", 3, Payload::text("stale"))]);
    let parcels = old.pack(true);
    new.read([("eve", 4, Payload::edit(3, "fresh"))]);
    new.seat = Some(Seat { epoch: 1, cursor: 5 });
    new.take(&parcels);
    assert_eq!(new.lines(), ["first", "later", "fresh"]);
}

/// Bug XD16.
pub fn each_persons_last_reaction_counts_whoever_has_reacted_since<D: Driver>() {
    let (mut old, mut new) = (Phone::<D>::new(), Phone::<D>::new());
    old.read([("eve", 1, Payload::text("Sunday?")), ("bo", 2, Payload::reaction(1, "yes"))]);
    let backup = old.pack(true);
    old.read([("bo", 3, Payload::reaction(1, "no"))]);
    new.take(&backup);
    new.read([("cy", 4, Payload::reaction(1, "maybe"))]);
    new.take(&old.pack(true));
    new.take(&backup);
    assert_eq!(new.lines(), ["Sunday?nomaybe"]);
}

/// Bugs XD11 and XR11.
pub fn a_sibling_amends_what_was_read_here_only_before_a_hole<D: Driver>() {
    let (mut phone, mut laptop) = (Phone::<D>::new(), Phone::<D>::new());
    for it in [&mut phone, &mut laptop] {
        it.read([("eve", 1, Payload::text("regretted")), ("eve", 2, Payload::text("stale"))]);
    }
    phone.read([
        ("eve", 3, Payload::text("meanwhile")),
        ("eve", 4, Payload::deletion(1)),
        ("eve", 5, Payload::edit(2, "fresh")),
        ("bo", 6, Payload::reaction(2, "+")),
    ]);
    let parcels = phone.pack(true);
    laptop.seat = Some(Seat { epoch: 0, cursor: 9 });
    assert_eq!(laptop.take(&parcels), (1, vec![]));
    assert_eq!(laptop.lines(), ["regretted", "stale", "meanwhile"]);
    laptop.seat = Some(Seat { epoch: 2, cursor: 9 });
    for _ in 0..2 {
        assert_eq!(laptop.take(&parcels), (0, vec![]));
        assert_eq!(laptop.lines(), ["-", "fresh+", "meanwhile"]);
    }
}

pub fn what_the_device_reads_itself_takes_over_from_an_imported_copy<D: Driver>() {
    let (mut thief, mut phone) = (Phone::<D>::new(), Phone::<D>::new());
    let later = || [("bo", 3, Payload::reaction(1, "+")), ("eve", 4, Payload::edit(1, "new"))];
    thief.read([("eve", 1, Payload::text("old")), ("eve", 2, Payload::text("forged"))]);
    thief.read(later());
    thief.read([("eve", 9, Payload::edit(2, "forged again"))]);
    phone.take(&thief.pack(true));
    phone.read([("eve", 2, Payload::text("true"))]);
    phone.read(later());
    assert_eq!(phone.lines(), ["new+", "true"]);
}

/// Bug KA12.
pub fn a_flood_of_empty_amendments_keeps_nothing_out<D: Driver>() {
    let (mut old, mut new) = (Phone::<D>::new(), Phone::<D>::new());
    old.read([1, 2].map(|it| ("bo", it, Payload::text(format!("m{it}")))));
    old.read([("bo", 3, Payload::text("stale"))]);
    let flood = (0..17_000).map(|it| logged("eve", 20_000 + it, Payload::deletion(it)));
    let words = (4..40).map(|it| logged("eve", 40_000 + it, Payload::edit(it, "x".repeat(9000))));
    new.driver.append(flood.chain(words).collect());
    new.read([("bo", 50_000, Payload::deletion(1)), ("bo", 50_001, Payload::edit(3, "fresh"))]);
    assert_eq!(new.take(&old.pack(true)), (2, vec![]));
    assert_eq!(new.lines(), ["-", "m2", "fresh"]);
}

pub fn no_words_are_kept_for_a_message_that_has_disappeared<D: Driver>() {
    let mut phone = Phone::<D>::new();
    phone.read([("eve", 2, text("gate code".into(), 60))]);
    phone.driver.set_limit(Some(LIMIT_BYTES));
    phone.read_filler(3..200);
    phone.read([("eve", 200, Payload::edit(1, "lasting")), ("eve", 201, Payload::edit(2, "4471"))]);
    let (_, page) = phone.driver.step(|store| store.ledger(GROUP, 0..=0)).unwrap();
    let author = hawser_protocol::AccountId::from_seed("eve", &[]);
    assert_eq!([1, 2].map(|it| page.last_edit(it, author).unwrap().words.is_some()), [true, false]);
}

/// A phone reads all of a log, and makes backups. A laptop misses stretches of it, and takes those.
pub fn any_holes_and_any_order_of_parcels_come_to_what_the_log_says<D: Driver>() {
    for seed in 0..12 {
        let (mut phone, mut laptop) = (Phone::<D>::new(), Phone::<D>::new());
        let (mut rng, mut whole) = (DeviceRng::new([seed; 32]), Conversation::new(GROUP));
        let (mut parcels, mut unread) = (Vec::new(), Vec::new());
        for round in 0..30 {
            let mut log =
                Vec::from_iter((1..=12).map(|it| random_entry(&mut rng, 12 * round + it)));
            for (record, entry) in (12 * round + 1..).zip(&mut log) {
                let Kind::Message(message) = &mut entry.kind else { unreachable!() };
                message.epoch = Some(round);
                whole.push(record, entry.clone());
            }
            phone.driver.append(log.clone());
            parcels.extend(phone.pack(rng.below(4) > 0));
            // It falls behind at times, but always catches up before it loses its seat.
            let is_seated = rng.below(3) > 0;
            unread.extend(log.into_iter().filter(|_| is_seated));
            let mut seat = laptop.seat.unwrap_or(Seat { epoch: round, cursor: 12 * round + 1 });
            if !is_seated || rng.below(3) > 0 {
                laptop.driver.append(std::mem::take(&mut unread));
                seat.cursor = 12 * round + 13;
            }
            laptop.seat = is_seated.then_some(seat);
            let chosen = rng.below(parcels.len() as u64) as usize;
            laptop.take(&parcels[chosen..=chosen]);
            laptop.shown();
        }
        laptop.driver.append(unread);
        laptop.seat.iter_mut().for_each(|it| it.cursor = u64::MAX);
        assert_eq!(laptop.take(&phone.pack(true)).1, [], "seed {seed}");
        laptop.take(&parcels);
        assert_eq!(
            laptop.shown(),
            Vec::from_iter(whole.items().iter().filter_map(line)),
            "seed {seed}"
        );
    }
}

fn random_entry(rng: &mut DeviceRng, record: u64) -> Entry {
    let (person, target) = (["bo", "eve"][rng.below(2) as usize], rng.below(record));
    let payload = match rng.below(10) {
        0 => Payload::deletion(target),
        1 | 2 => Payload::edit(target, format!("edit {record}")),
        3 | 4 => Payload::reaction(target, ["", "+", "!"][rng.below(3) as usize]),
        _ => Payload::text(format!("m{record}")),
    };
    logged(person, record, payload)
}
