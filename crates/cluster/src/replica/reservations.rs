//! Entries that have their indexes, and wait in their leader's memory until a quorum has confirmed them.
//!
//! No log gets such an entry before that, which gives two guarantees:
//!
//! - The entry is older than any successor's election. So a leader that has been deposed, and does
//!   not know it, writes no message that was made after its successor's removal of a member.
//! - On an even list, no other entry has its index and term: see [`crate::promise`].
//!
//! So a fenced entry always waits, and on an even list every entry does. On an odd list two quorums may
//! share only the leader, so the others would gain nothing, and wait only for those ahead of them.
//!
//! Voters have made promises about reservations, so those last as long as the term is led. Only the
//! entries that begin a term, which are Raft's empty one and a cold start's membership, need none.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use raft::eraftpb::{Entry, EntryType};

use super::Replica;
use crate::context::Context;
use crate::payload::{Leader, PayloadId};
use crate::promise::Prefix;

/// Entries that came further apart than this are paced as if they had not.
const LONGEST_GAP: Duration = Duration::from_millis(50);

/// The entries that follow a leader's log.
#[derive(Default)]
pub(super) struct Reservations {
    waiting: VecDeque<Reservation>,
    /// Of all that have been reserved in this term.
    checksum: u32,
    /// When the last to be logged had come, and when it was logged.
    last: Option<(Instant, Instant)>,
}

struct Reservation {
    entry: Entry,
    /// The prefix that ends with it.
    prefix: Prefix,
    needs_quorum: bool,
    came: Instant,
}

impl Reservations {
    /// The checksums of the prefixes that end with all but the first `skipped` of them.
    pub(super) fn checksums(&self, skipped: u64) -> Vec<u32> {
        self.waiting.iter().skip(skipped as usize).map(|it| it.prefix.checksum).collect()
    }

    /// Whether one of them ends this prefix.
    pub(super) fn contains(&self, prefix: Prefix) -> bool {
        let at = self.waiting.partition_point(|it| it.prefix.index < prefix.index);
        self.waiting.get(at).is_some_and(|it| it.prefix == prefix)
    }

    pub(super) fn has_membership(&self) -> bool {
        self.waiting.iter().any(|it| it.entry.entry_type != EntryType::EntryNormal)
    }
}

impl Replica {
    /// The last index that has been given to an entry.
    pub(super) fn reserved_end(&self) -> u64 {
        let reserved = self.leadership.as_ref().map_or(0, |it| it.reservations.waiting.len());
        self.node.last_index() + reserved as u64
    }

    /// Gives an entry the next index, which it returns. This replica must lead.
    pub(super) fn reserve(&mut self, entry: Entry, is_fenced: bool, context: &mut Context) -> u64 {
        let needs_quorum = is_fenced || self.membership.is_even();
        let index = self.reserved_end();
        let reservations = &mut self.leadership.as_mut().expect("it leads").reservations;
        let prefix = Prefix { index, checksum: reservations.checksum }.then(&entry);
        reservations.checksum = prefix.checksum;
        reservations.waiting.push_back(Reservation {
            entry,
            prefix,
            needs_quorum,
            came: context.now,
        });
        if needs_quorum {
            self.begin_round(context);
        }
        self.log_confirmed(context);
        prefix.index
    }

    /// When the oldest reservation may be logged, if it is confirmed. On a full link the answers come
    /// in bursts, and if the entries left so too, the link would idle in between.
    pub(crate) fn reservation_due(&self, context: &Context) -> Option<Instant> {
        let reservations = &self.leadership.as_ref()?.reservations;
        let &Reservation { prefix, needs_quorum, came, .. } = reservations.waiting.front()?;
        // An heir whose log is shorter than others' would lose its election.
        if self.is_handing_over() || needs_quorum && !self.is_entry_confirmed(prefix.index) {
            return None;
        }
        let last = reservations.last.filter(|_| context.egress.is_paced(came));
        Some(last.map_or(came, |(before, left)| left + LONGEST_GAP.min(came - before) * 19 / 20))
    }

    /// Logs the reservations that need wait no longer. Each follower's next frame gathers them, but a
    /// large payload is sent ahead.
    pub(crate) fn log_confirmed(&mut self, context: &mut Context) {
        while self.reservation_due(context).is_some_and(|due| due <= context.now)
            && let Some(leadership) = &mut self.leadership
            && let Some(Reservation { entry, came, .. }) =
                leadership.reservations.waiting.pop_front()
        {
            leadership.reservations.last = Some((came, context.now));
            let payload = (entry.entry_type == EntryType::EntryNormal).then(|| entry.data.clone());
            let leader = Leader { id: self.node.id(), term: self.node.term() };
            let id = PayloadId { leader, index: self.node.append(entry) };
            self.dirty = true;
            let keeps_up = |node, context: &Context| {
                leadership.followers.get(&node).is_some_and(|it| it.awaits_new_entries(context))
                    && !leadership.new_links.contains_key(&node)
            };
            if let Some(data) = payload {
                leadership.dissemination.send(self.shard, id, &data, keeps_up, context);
            }
        }
    }
}
