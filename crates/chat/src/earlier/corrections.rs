//! What has become of messages since a backup was made, by the word of the group's members.
//!
//! A correction has no words, and only hides. It counts from somebody who could delete the message now,
//! or with the [proof](Payload::prove) that the user changed a message of her own. It counts only for a
//! message that the device has not read itself.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use hawser_device::internal::encode;
use hawser_protocol::wire::Payload;
use hawser_protocol::{Account, AccountId, GroupId};
use serde::{Deserialize, Serialize};

use super::intake::Outcome;
use super::ledger::{Deletion, Page};
use super::plan::{Plan, is_own};
use super::store::{Insertion, Store};
use crate::conversation::{Item, MessageView, Words};

/// The most that are given at once, and the most that they take.
const CORRECTIONS: usize = 512;
const BYTES: usize = 8000;
/// How many of the ledger's pages are read for that, and about how many messages.
const PAGES: usize = 64;
const MESSAGES: usize = 4096;
/// How many members' tries to change one absent message are told of. Only its author's can count.
const TRIES: usize = 8;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Correction {
    /// The message's.
    record: u64,
    fate: Fate,
    /// It is empty if the correction's sender needs none.
    proof: Bytes,
    /// Whose the message must be, if the correction's sender no longer has it to see.
    author: Option<AccountId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Fate {
    Deleted,
    DeletedByAdmin,
    /// In this record.
    Edited(u64),
}

/// Whose messages a member's word counts for.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Authority {
    Author(AccountId),
    Admin,
}

/// Which changes a device is to tell of.
pub(crate) struct Knowledge {
    pub(crate) me: AccountId,
    pub(crate) is_admin: bool,
    /// It also proves to these people those that they have made to their own messages.
    pub(crate) askers: BTreeSet<AccountId>,
}

impl Knowledge {
    fn authority(&self) -> Authority {
        if self.is_admin { Authority::Admin } else { Authority::Author(self.me) }
    }

    /// The records of a page, up to `end`, of which it may have news.
    fn candidates(
        &self,
        page: &Page,
        end: u64,
        is_news: impl Fn(u64, u64) -> bool,
    ) -> BTreeSet<u64> {
        let is_meant = |by| self.authority().covers(by) || self.askers.contains(&by);
        let deleted = page.deleted_in().filter(|&(record, by, at)| {
            (is_meant(by) || page.deletions().contains(&Deletion { record, by: None }))
                && is_news(record, at)
        });
        let edited = page.edited_in().filter(|&(of, by, at)| is_meant(by) && is_news(of, at));
        let edited = edited.map(|it| it.0).min().unwrap_or(end)..end;
        let gone =
            page.edits().filter(|&(of, by, at)| self.authority().covers(by) && is_news(of, at));
        deleted.map(|it| it.0).chain(edited).chain(gone.map(|it| it.0)).collect()
    }

    /// Its correction to the message in a record, and the record of that change.
    fn tell(&self, page: &Page, record: u64, said: &MessageView) -> Option<(Correction, u64)> {
        let deletion = |by| {
            let deleted_in = page.date_of(Deletion { record, by })?;
            Some((if by.is_some() { Fate::Deleted } else { Fate::DeletedByAdmin }, deleted_in))
        };
        let author = said.sender.account;
        let (fate, at) = match said.words {
            _ if said.expires_ms.is_some() => return None,
            Words::Deleted => deletion(Some(author))?,
            Words::DeletedByAdmin => deletion(None)?,
            _ => (Fate::Edited(said.edited_in()), said.edited_in()),
        };
        let is_askers = self.askers.contains(&author);
        let proof = if is_askers && !self.is_admin { said.proof() } else { Bytes::new() };
        let counts = self.authority().covers(author) || !proof.is_empty();
        counts.then_some((Correction { record, fate, proof, author: None }, at))
    }

    /// The same for each change that was tried, if the device lacks the message.
    fn tell_of_absent(&self, page: &Page, record: u64) -> Vec<(Correction, u64)> {
        let deletions = page.deletions().range(Deletion { record, by: None }..);
        let deletions = deletions.take_while(|it| it.record == record).filter_map(|it| {
            let fate = if it.by.is_some() { Fate::Deleted } else { Fate::DeletedByAdmin };
            Some((it.by, fate, page.date_of(*it)?))
        });
        let edits = page.edits_of(record).map(|(by, at)| (Some(by), Fate::Edited(at), at));
        let tries = deletions.chain(edits).filter(|it| self.is_admin || it.0 == Some(self.me));
        let tell =
            |(author, fate, at)| (Correction { record, fate, proof: Bytes::new(), author }, at);
        tries.take(TRIES).map(tell).collect()
    }
}

impl Authority {
    fn covers(self, author: AccountId) -> bool {
        self == Self::Admin || self == Self::Author(author)
    }
}

impl Correction {
    /// What its proof shows that a device of this account has done.
    fn proved(&self, group: GroupId, account: &Account) -> Option<Fate> {
        let payload = match self.fate {
            Fate::Deleted => Payload::deletion(self.record),
            Fate::DeletedByAdmin => Payload::admin_deletion(self.record),
            Fate::Edited(_) => Payload::edit(self.record, ""),
        };
        let from = Payload { proof: self.proof.clone(), ..payload }.proved_from(account, group)?;
        Some(if let Fate::Edited(_) = self.fate { Fate::Edited(from) } else { self.fate })
    }
}

/// The first corrections to the messages in some records, and the record from which more may follow.
///
/// `is_news` is given a message's record, and that of its last change.
pub(crate) fn corrections<S: Store>(
    store: &mut S,
    (group, knowledge): (GroupId, &Knowledge),
    mut records: Range<u64>,
    is_news: impl Fn(u64, u64) -> bool,
) -> Result<(Vec<Correction>, u64), S::Error> {
    let (mut found, mut bytes, mut read) = (Vec::new(), 0, 0);
    for _ in 0..PAGES {
        if records.is_empty() || read >= MESSAGES {
            break;
        }
        let range = Page::first_record(records.start)..=records.end - 1;
        let Some((first, page)) = store.ledger(group, range)? else {
            return Ok((found, records.end));
        };
        let next = Page::next_record(first).unwrap_or(records.end);
        let all = knowledge.candidates(&page, next.min(records.end), &is_news);
        let all = Vec::from_iter(all.range(records.clone()).copied());
        for (item, &record) in store.messages(group, &all)?.iter().zip(&all) {
            let told = match item.as_ref().and_then(Item::said) {
                Some(said) => Vec::from_iter(knowledge.tell(&page, record, said)),
                None => knowledge.tell_of_absent(&page, record),
            };
            let news =
                Vec::from_iter(told.into_iter().filter(|it| is_news(record, it.1)).map(|it| it.0));
            bytes += news.iter().map(|it| encode(it).len()).sum::<usize>();
            if found.len() + news.len() > CORRECTIONS || bytes > BYTES {
                return Ok((found, record));
            }
            found.extend(news);
        }
        read += all.len();
        records.start = next;
    }
    Ok((found, records.start))
}

/// Takes one member's corrections, for a device of the account `own` that has read the log up to
/// `cursor`. Doing this again has no further effect.
pub(crate) fn correct<S: Store>(
    store: &mut S,
    (group, cursor, own): (GroupId, u64, &Account),
    authority: Authority,
    corrections: &[Correction],
) -> Result<Outcome, S::Error> {
    let records = Vec::from_iter(corrections.iter().map(|it| it.record));
    let mut plan = Plan { group, base: 0, passed: cursor..cursor, insertion: Insertion::default() };
    let (mut outcome, mut seen) = (Outcome::default(), BTreeSet::new());
    for (item, correction) in store.messages(group, &records)?.iter().zip(corrections) {
        let Some((item, said)) = item.as_ref().and_then(|it| Some((it, it.said()?))) else {
            continue;
        };
        let (record, author) = (correction.record, said.sender.account);
        let is_others = correction.author.is_some_and(|it| it != author);
        if is_own(item) || !said.is_amendable() || is_others || !seen.insert(record) {
            continue;
        }
        let fate = match correction.fate {
            Fate::DeletedByAdmin if authority == Authority::Author(author) => Some(Fate::Deleted),
            fate if authority.covers(author) => Some(fate),
            _ if author == own.id() => correction.proved(group, own),
            _ => None,
        };
        match fate {
            Some(Fate::Edited(edited_in)) => {
                outcome.amended.extend(plan.outdate(item, edited_in).then_some(record));
            }
            Some(fate) => {
                let by = (fate == Fate::Deleted).then_some(author);
                plan.erase(item, Deletion { record, by }, None);
                outcome.deleted.insert(record);
            }
            None => {}
        }
    }
    if !plan.insertion.is_empty() {
        store.insert(group, plan.insertion)?;
    }
    Ok(outcome)
}
