//! One edge's reads of history, from its asking until the page is written to its link.
//!
//! Its gateways share each read. A page that has come waits here, and not in the link's queue. So it
//! can still be withdrawn or hastened, and a repeat of its read costs nothing, however slow the link.
//! The pages that a user waits for, and the short ones, go first.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::GATEWAY;
use crate::gateway::Precedence;
use crate::link::{Command, Content, PAGE_BYTES, Page, Place, Update};

/// The most reads that an edge may have, and the most bytes of pages that may wait for its link. Peeks
/// and the reads of open groups may go to twice that.
const READS: usize = 4096;
const READY_BYTES: usize = 128 << 20;
const AHEAD_BYTES: usize = 2 << 20;
/// A gateway's reminder is passed on only if the node was last asked so long ago.
const REMINDER: Duration = Duration::from_secs(8);
/// A page of up to this size ends a short backlog.
const SHORT_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
struct Read {
    /// The edge's gateways that want it, and those that want it only if it is in memory.
    readers: Vec<u8>,
    peekers: Vec<u8>,
    /// When the node was last asked to read it, if it has yet to answer.
    asked: Option<Instant>,
    is_open: bool,
    page: Option<Content>,
}

#[derive(Debug, Default)]
pub(super) struct Reads {
    reads: BTreeMap<Place, Read>,
    /// The pages that go first, and the rest. Either may name some that have gone.
    ready: [VecDeque<Place>; 2],
    ready_bytes: usize,
    precedence: Precedence,
    /// Answers that have no records, which wait for nothing.
    refusals: Vec<Update>,
}

impl Reads {
    pub(super) fn ready_bytes(&self) -> usize {
        self.ready_bytes
    }

    /// Whether the node has a read of this place for the edge.
    pub(super) fn is_asked(&self, place: Place) -> bool {
        self.reads.get(&place).is_some_and(|it| it.asked.is_some())
    }

    /// Takes a gateway's Read, Peek or Withdraw, and returns what to tell the node.
    pub(super) fn handle_command(
        &mut self,
        now: Instant,
        command: Command,
        is_granted: impl Fn(hawser_protocol::GroupId) -> bool,
    ) -> Option<Command> {
        match command {
            Command::Read { gateway, group, from, bytes, ahead_bytes, is_open } => {
                let read = self.admit(gateway, (group, from), is_granted(group), is_open)?;
                add(&mut read.readers, gateway);
                let is_hastened = is_open && !std::mem::replace(&mut read.is_open, true);
                if read.page.is_some() {
                    self.ready[0].extend(is_hastened.then_some((group, from)));
                    return None;
                }
                let is_due = read.asked.is_none_or(|asked| asked + REMINDER <= now);
                (is_due || is_hastened).then(|| {
                    read.asked = Some(now);
                    let (bytes, ahead_bytes) = (clamp(bytes), ahead_bytes.min(AHEAD_BYTES));
                    Command::Read { gateway: GATEWAY, group, from, bytes, ahead_bytes, is_open }
                })
            }
            Command::Peek { gateway, group, from, bytes } => {
                let read = self.admit(gateway, (group, from), is_granted(group), true)?;
                let is_new = read.peekers.is_empty() && read.page.is_none();
                add(&mut read.peekers, gateway);
                is_new.then(|| Command::Peek { gateway: GATEWAY, group, from, bytes: clamp(bytes) })
            }
            // It keeps its room until the next sweep, which bounds what an edge can make the node do.
            Command::Withdraw { gateway, group, from } => {
                self.reads.get_mut(&(group, from))?.readers.retain(|it| *it != gateway);
                None
            }
            _ => None,
        }
    }

    /// Takes the node's answer, which may be to another edge.
    pub(super) fn supply(&mut self, Page { group, from, content }: &Page) {
        let place = (*group, *from);
        let Some(read) = self.reads.get_mut(&place).filter(|it| it.page.is_none()) else { return };
        let (bytes, mut told) = (weight(content), Vec::new());
        let is_first = read.is_open || bytes <= SHORT_BYTES;
        let refusal = match content {
            Content::NotInMemory => Content::NotInMemory,
            Content::Records(records) if self.ready_bytes < READY_BYTES << u8::from(is_first) => {
                // A slow link must not keep whole segments alive.
                let records = records.iter().map(|it| Bytes::copy_from_slice(it)).collect();
                (read.page, read.asked) = (Some(Content::Records(records)), None);
                self.ready_bytes += bytes;
                return self.ready[usize::from(!is_first)].push_back(place);
            }
            Content::Records(_) | Content::Unavailable => Content::Unavailable,
            Content::Expired(first_kept) => Content::Expired(*first_kept),
        };
        if refusal != Content::NotInMemory {
            (told, read.asked) = (std::mem::take(&mut read.readers), None);
        }
        read.peekers.drain(..).for_each(|it| add(&mut told, it));
        if read.asked.is_none() {
            self.reads.remove(&place);
        }
        self.refusals.extend(told.into_iter().map(|it| answer(it, place, refusal.clone())));
    }

    /// The answers that wait for nothing.
    pub(super) fn take_refusals(&mut self) -> Vec<Update> {
        std::mem::take(&mut self.refusals)
    }

    /// The next page, once for each gateway that wants it.
    pub(super) fn poll_page(&mut self) -> Option<Vec<Update>> {
        loop {
            let [first, rest] = &mut self.ready;
            let is_turn = !first.is_empty() && self.precedence.take_turn(!rest.is_empty());
            let place = if is_turn { first.pop_front() } else { rest.pop_front() }?;
            let Some(page) = self.reads.get_mut(&place).and_then(|it| it.page.take()) else {
                continue;
            };
            let Read { mut readers, peekers, .. } = self.reads.remove(&place)?;
            self.ready_bytes -= weight(&page);
            peekers.into_iter().for_each(|it| add(&mut readers, it));
            return Some(readers.into_iter().map(|it| answer(it, place, page.clone())).collect());
        }
    }

    /// Forgets the reads that no gateway wants, or all if the edge `has_gone`. Returns what the node
    /// must be told, unless another edge has the same read.
    pub(super) fn sweep(&mut self, has_gone: bool) -> Vec<Command> {
        let mut withdrawals = Vec::new();
        self.reads.retain(|&(group, from), read| {
            let is_wanted = !(has_gone || read.readers.is_empty() && read.peekers.is_empty());
            if !is_wanted {
                self.ready_bytes -= read.page.as_ref().map_or(0, weight);
                let withdrawal = Command::Withdraw { gateway: GATEWAY, group, from };
                withdrawals.extend(read.asked.map(|_| withdrawal));
            }
            is_wanted
        });
        let is_ready = |place: &Place| self.reads.get(place).is_some_and(|it| it.page.is_some());
        self.ready.iter_mut().for_each(|queue| queue.retain(is_ready));
        withdrawals
    }

    /// The read of a place, unless the gateway is refused.
    fn admit(
        &mut self,
        gateway: u8,
        place: Place,
        is_granted: bool,
        is_first: bool,
    ) -> Option<&mut Read> {
        let more = u8::from(is_first);
        let has_room = self.reads.len() < READS << more && self.ready_bytes < READY_BYTES << more;
        if is_granted && (has_room || self.reads.contains_key(&place)) {
            return Some(self.reads.entry(place).or_default());
        }
        self.refusals.push(answer(gateway, place, Content::Unavailable));
        None
    }
}

fn add(gateways: &mut Vec<u8>, gateway: u8) {
    if !gateways.contains(&gateway) {
        gateways.push(gateway);
    }
}

fn clamp(bytes: usize) -> usize {
    bytes.clamp(1, PAGE_BYTES)
}

fn answer(gateway: u8, (group, from): Place, content: Content) -> Update {
    Update::Page(gateway, Page { group, from, content })
}

fn weight(content: &Content) -> usize {
    let Content::Records(records) = content else { return 0 };
    records.iter().map(|record| record.len() + size_of::<Bytes>()).sum()
}
