//! Paging held messages out to the store, so that any amount can wait.
//!
//! Once a sender has its share of the memory, runs of its messages are saved as pages. Each run keeps
//! its place in the sender's queue as one [`DelayedMessage`]. It is paged in when it comes to the front, and
//! rewritten when one of its messages is amended. A device with no store leaves them with the relays instead.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::DeviceId;

use super::{BYTES, Delayed, Opened};
use crate::context::Scope;
use crate::group::delayed_message::{DelayedMessage, Heading, Run, State, amended};
use crate::store::{Key, PageId, Part, decode, encode};

/// Senders share [`BYTES`] equally, within these limits. A page has about a quarter of a share.
const LEAST_SHARE_BYTES: usize = 16 << 10;
const MOST_SHARE_BYTES: usize = 2 << 20;

#[derive(Default)]
pub(super) struct Pages {
    /// The first record of each run, and of those whose pages must be read.
    pub(super) runs: BTreeSet<u64>,
    pub(super) wanted: BTreeSet<u64>,
    /// The messages in all runs.
    pub(super) messages: usize,
    /// The bytes that each sender has put in memory since it was last paged out.
    pub(super) growth: BTreeMap<DeviceId, usize>,
    /// The encoded pages that have yet to be saved.
    resident: BTreeMap<u64, Vec<u8>>,
}

pub(super) fn is_paging(cx: &Scope) -> bool {
    #[cfg(feature = "dealer")]
    if cx.device.config.leaves_ciphertexts {
        return false;
    }
    cx.device.config.persistent
}

impl Delayed {
    /// If a sender has had its share, pages out all but its first message.
    pub(super) fn page_out(&mut self, sender: DeviceId, cx: &mut Scope) {
        let Some(queue) = self.queues.get(&sender).filter(|_| is_paging(cx)) else { return };
        let share = (BYTES / self.queues.len()).clamp(LEAST_SHARE_BYTES, MOST_SHARE_BYTES);
        if self.pages.growth.get(&sender).is_none_or(|bytes| *bytes <= share) {
            return;
        }
        // A ratchet only goes forward, so no run may lie before a message that is fetched out of turn.
        let kept = queue.iter().rposition(|it| self.held[it].is_left()).unwrap_or(0);
        let (mut run, mut bytes) = (Vec::new(), 0);
        for record in Vec::from_iter(queue.range(kept + 1..).copied()) {
            let is_run = self.pages.runs.contains(&record);
            if !is_run {
                run.extend(self.remove(record, cx).inspect(|held| bytes += held.size()));
            }
            if is_run || bytes >= share / 4 {
                self.write_page(&std::mem::take(&mut run), cx);
                bytes = 0;
            }
        }
        self.write_page(&run, cx);
        self.pages.growth.remove(&sender);
    }

    fn write_page(&mut self, messages: &[DelayedMessage], cx: &mut Scope) {
        let Some((first, run)) = messages.first().zip(Run::of(messages)) else { return };
        let record = first.at.record;
        self.insert(DelayedMessage::new(first.at.clone(), State::Paged(Box::new(run))));
        self.pages.resident.insert(record, encode(&messages));
        cx.touch(Part::Held(record));
        touch_page(record, cx);
    }

    /// Deletes the page of a run that has been removed.
    pub(super) fn drop_page(&mut self, record: u64, run: &Run, cx: &mut Scope) {
        self.pages.messages -= run.records.len();
        self.pages.runs.remove(&record);
        self.pages.wanted.remove(&record);
        self.pages.resident.remove(&record);
        touch_page(record, cx);
    }

    /// The run that has this record.
    pub(super) fn run_with(&self, record: u64) -> Option<u64> {
        let has_it = |run: &Run| run.records.binary_search(&record).is_ok();
        self.pages
            .runs
            .range(..=record)
            .copied()
            .rfind(|it| self.held[it].run().is_some_and(has_it))
    }

    /// Gives up the unread messages of runs, but for those of unlocked epochs and of these.
    pub(super) fn limit_runs(&mut self, may_open: impl Fn(&Self, u64) -> bool, cx: &mut Scope) {
        for record in self.pages.runs.clone() {
            let epochs = self.held[&record].unread_epochs();
            let epochs = epochs.filter(|it| self.unlocked.contains_key(it) || may_open(self, *it));
            let epochs = BTreeSet::from_iter(epochs);
            if let Some(DelayedMessage { state: State::Paged(run), .. }) =
                self.held.get_mut(&record)
            {
                run.epochs = epochs;
                cx.touch(Part::Held(record));
            }
        }
    }

    /// Deletes all that is paged out, at the user's wish.
    pub(in crate::group) fn discard_runs(&mut self, cx: &mut Scope) {
        if !self.pages.runs.is_empty() {
            self.pages.runs.clone().into_iter().for_each(|record| _ = self.remove(record, cx));
            self.forget_needless(cx);
        }
    }

    pub(in crate::group) fn wanted_page(&self) -> Option<u64> {
        self.pages.wanted.first().copied()
    }

    /// Takes a run's page, or the news that it is lost. Returns its sender, and what has opened.
    pub(in crate::group) fn take_page(
        &mut self,
        record: u64,
        page: Option<&[u8]>,
        cx: &mut Scope,
    ) -> Option<(DeviceId, Vec<Opened>)> {
        let held = self.held.get(&record)?;
        let (sender, messages) = (held.at.author.device, messages_of(held, page)?);
        let is_front = self.queues.get(&sender)?.front() == Some(&record);
        let has_lapsed = self.lapsed.contains(&sender);
        self.remove(record, cx);
        self.lapsed.extend((has_lapsed && !messages.is_empty()).then_some(sender));
        if !is_front {
            self.write_page(&messages, cx);
            return None;
        }
        let mut opened = Vec::new();
        for held in messages {
            let record = held.at.record;
            let content = match &held.state {
                State::Unread(unread) if self.unlocked.contains_key(&held.at.epoch) => {
                    Some(self.open_unlocked(unread, &held.at))
                }
                _ => None,
            };
            cx.touch(Part::Held(record));
            self.insert(held);
            opened.extend(content.and_then(|content| self.settle(record, content, cx)));
        }
        // The next page goes on with the same ratchets.
        let mut readings = std::mem::take(&mut self.readings);
        self.forget_needless(cx);
        readings.retain(|epoch, _| self.unlocked.contains_key(epoch));
        self.readings = readings;
        Some((sender, opened))
    }

    /// The value of a page for a batch, or `None` if it has been deleted.
    pub(in crate::group) fn save_page(&mut self, record: u64) -> Option<Vec<u8>> {
        self.pages.resident.remove(&record)
    }
}

/// A run's messages, with all that has been done to them since its page was written.
fn messages_of(held: &DelayedMessage, page: Option<&[u8]>) -> Option<Vec<DelayedMessage>> {
    let run = held.run()?;
    let is_whole =
        |messages: &Vec<DelayedMessage>| messages.iter().map(|it| &it.at.record).eq(&run.records);
    let lost =
        |&record| DelayedMessage::new(Heading { record, ..held.at.clone() }, State::Undecryptable);
    let messages = page.and_then(|page| decode(page).ok()).filter(is_whole);
    let mut messages = messages.unwrap_or_else(|| run.records.iter().map(lost).collect());
    while messages.pop_if(|last| run.clash.is_some_and(|clash| last.yields_to(clash))).is_some() {}
    for held in messages.iter_mut().filter(|it| it.is_unread()) {
        if !run.epochs.contains(&held.at.epoch) {
            held.state = State::Undecryptable;
        }
    }
    for (at, payload) in &held.amendments {
        let target = amended(payload);
        if let Ok(place) = messages.binary_search_by_key(&target, |it| Some(it.at.record)) {
            messages[place].amend(at, payload);
        }
    }
    Some(messages)
}

fn touch_page(record: u64, cx: &mut Scope) {
    cx.device.output.touch(Key::Page(cx.group, PageId::Held(record)));
}
