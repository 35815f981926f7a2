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
/// How many of the ledger's pages are read for that.
const PAGES: usize = 64;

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
    let mut changed = BTreeSet::new();
    for _ in 0..PAGES {
        if records.is_empty() || changed.len() > CORRECTIONS {
            break;
        }
        let found = store.ledger(group, Page::first_record(records.start)..=records.end - 1)?;
        let changes = found.iter().flat_map(|(_, page)| page.changes());
        let news = changes
            .filter(|&(of, by, at)| records.contains(&of) && is_meant(by) && is_news(of, at));
        changed.extend(news.map(|(of, ..)| of));
        records.start = found.and_then(|it| Page::next_record(it.0)).unwrap_or(records.end);
    }
    let next = changed.iter().nth(CORRECTIONS).copied().unwrap_or(records.start);
    let items = store.messages(group, &Vec::from_iter(changed.range(..next).copied()))?;
    let said = items.iter().flatten().filter_map(Item::said);
    let found =
        said.filter(|it| is_meant(it.sender.account) && it.expires_ms.is_none()).filter_map(|it| {
            let record = it.record?;
            let fate = match it.words {
                Words::Deleted => Fate::Deleted,
                Words::DeletedByAdmin => Fate::DeletedByAdmin,
                _ => is_news(record, it.edited_in()).then_some(Fate::Edited(it.edited_in()))?,
            };
            Some(Correction { record, fate })
        });
    Ok((found.collect(), next))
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
