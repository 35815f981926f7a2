//! What has become of messages since a backup was made, by the word of their authors and the admins.
//!
//! A correction has no words, and only hides. It counts from somebody who could delete the message now,
//! and only for a message that the device has not read itself.

use std::collections::BTreeSet;
use std::ops::Range;

use hawser_protocol::{AccountId, GroupId};
use serde::{Deserialize, Serialize};

use super::intake::Outcome;
use super::ledger::{Deletion, Edit, Page};
use super::plan::{Plan, is_own};
use super::store::{Insertion, Store};
use crate::conversation::{Item, Words};
use crate::timeline::{Entry, Kind};

/// The most that are given at once, at up to 11 bytes each.
const CORRECTIONS: usize = 512;
/// How many of the ledger's pages are read for that, and about how many messages.
const PAGES: usize = 64;
const MESSAGES: usize = 4096;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Correction {
    /// The message's.
    record: u64,
    fate: Fate,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Fate {
    Deleted,
    DeletedByAdmin,
    /// In this record.
    Edited(u64),
}

/// The first corrections to the messages in some records, and the record from which more may follow.
///
/// They are of one author's messages, or of anybody's. `is_news` is given a message's record, and that of
/// its last change.
pub(crate) fn corrections<S: Store>(
    store: &mut S,
    (group, author): (GroupId, Option<AccountId>),
    mut records: Range<u64>,
    is_news: impl Fn(u64, u64) -> bool,
) -> Result<(Vec<Correction>, u64), S::Error> {
    let is_meant = |by: AccountId| author.is_none_or(|it| it == by);
    let (mut found, mut read) = (Vec::new(), 0);
    for _ in 0..PAGES {
        if records.is_empty() || found.len() > CORRECTIONS || read >= MESSAGES {
            break;
        }
        let page = store.ledger(group, Page::first_record(records.start)..=records.end - 1)?;
        let changes = page.iter().flat_map(|(_, page)| page.deleted_in());
        let is_wanted = |&(of, by, at): &(u64, AccountId, u64)| is_meant(by) && is_news(of, at);
        let deleted = BTreeSet::from_iter(changes.filter(is_wanted).map(|it| it.0));
        let next = page.as_ref().and_then(|it| Page::next_record(it.0)).unwrap_or(records.end);
        let edits = page.iter().flat_map(|(_, page)| page.edited_in());
        let edited =
            edits.filter(is_wanted).map(|it| it.0).min().unwrap_or(next)..next.min(records.end);
        let all = BTreeSet::from_iter(deleted.iter().copied().chain(edited));
        let all = Vec::from_iter(all.range(records.clone()).copied());
        for said in store.messages(group, &all)?.iter().flatten().filter_map(Item::said) {
            let is_lasting = said.expires_ms.is_none();
            let record = said.record.filter(|_| is_lasting && is_meant(said.sender.account));
            let Some(record) = record else { continue };
            let fate = match said.words {
                Words::Deleted if deleted.contains(&record) => Fate::Deleted,
                Words::DeletedByAdmin if deleted.contains(&record) => Fate::DeletedByAdmin,
                _ if is_news(record, said.edited_in()) => Fate::Edited(said.edited_in()),
                _ => continue,
            };
            found.push(Correction { record, fate });
        }
        read += all.len();
        records.start = next;
    }
    let next = found.get(CORRECTIONS).map_or(records.start, |it| it.record);
    found.truncate(CORRECTIONS);
    Ok((found, next))
}

/// Takes the corrections of one author, or of an admin. Doing this again has no further effect.
pub(crate) fn correct<S: Store>(
    store: &mut S,
    (group, by): (GroupId, Option<AccountId>),
    corrections: &[Correction],
) -> Result<Outcome, S::Error> {
    let records = Vec::from_iter(corrections.iter().map(|it| it.record));
    let mut plan = Plan { group, base: 0, passed: 0..0, insertion: Insertion::default() };
    let (mut outcome, mut seen) = (Outcome::default(), BTreeSet::new());
    for (item, &Correction { record, fate }) in
        store.messages(group, &records)?.iter().zip(corrections)
    {
        let Some((item, said)) = item.as_ref().and_then(|it| Some((it, it.said()?))) else {
            continue;
        };
        let author = said.sender.account;
        if is_own(item)
            || said.text().is_none()
            || by.is_some_and(|it| it != author)
            || !seen.insert(record)
        {
            continue;
        }
        match fate {
            Fate::Deleted | Fate::DeletedByAdmin => {
                let is_admins = fate == Fate::DeletedByAdmin && by.is_none();
                plan.erase(item, Deletion { record, by: (!is_admins).then_some(author) });
                outcome.deleted.insert(record);
            }
            Fate::Edited(edited_in) if edited_in > said.edited_in().max(record) => {
                let reason = format!(
                    "one from {} was edited after your backup, and this device lacks its new words",
                    said.sender.person
                );
                let kind = Kind::Gap { from: record, reason };
                let notice = Entry { group, time_ms: item.time_ms, ends: None, kind };
                plan.insertion.outdated.insert(item.position, notice);
                let edit = Edit { record: edited_in, words: None };
                plan.insertion.ledger.edit(group, (record, author), edit);
            }
            Fate::Edited(_) => {}
        }
    }
    if !plan.insertion.is_empty() {
        store.insert(group, plan.insertion)?;
    }
    Ok(outcome)
}
