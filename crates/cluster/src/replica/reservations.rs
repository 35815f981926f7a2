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
//! What waits is offered meanwhile to [collectors](super::collector), so a follower may log it first.
//!
//! Voters have made promises about reservations, so those last as long as the term is led. Only the
//! entries that begin a term, which are Raft's empty one and a cold start's membership, need none.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use raft::eraftpb::{Entry, EntryType, Message, MessageType};

use super::Replica;
use super::dissemination::Path;
use super::offers::Offered;
use crate::context::Context;
use crate::ids::ReplicaId;
use crate::payload::{Leader, Payload, PayloadId};
use crate::promise::{Prefix, Question};

/// Entries that came further apart than this are paced as if they had not.
const LONGEST_GAP: Duration = Duration::from_millis(50);

/// The entries that follow a leader's log.
#[derive(Default)]
pub(super) struct Reservations {
    waiting: VecDeque<Reservation>,
    /// Of all that have been reserved in this term, and then logged.
    logged_checksum: u32,
    /// When the last to be logged had come, and when it was logged.
    last: Option<(Instant, Instant)>,
}

struct Reservation {
    entry: Entry,
    /// The prefix that ends with it.
    prefix: Prefix,
    needs_quorum: bool,
    offers: Vec<Offered>,
    ahead: Option<Path>,
    came: Instant,
}

impl Reservations {
    /// The checksum of the prefix that ends with the first `count` of them.
    fn checksum(&self, count: usize) -> u32 {
        count.checked_sub(1).map_or(self.logged_checksum, |at| self.waiting[at].prefix.checksum)
    }

    /// Shows them to a voter that has been asked about those up to `asked`, and need not witness to
    /// those up to `witnessed`. The log ends at `logged`.
    pub(super) fn question(&self, round: u64, logged: u64, asked: u64, witnessed: u64) -> Question {
        // The voter must be shown the prefix that it has promised.
        let skipped = asked.saturating_sub(logged + 1).min(self.waiting.len() as u64);
        let shown = self.waiting.iter().skip(skipped as usize);
        let checksums = shown.clone().map(|it| it.prefix.checksum).collect();
        let mut collectors = Vec::new();
        for (at, new) in shown.enumerate().filter(|(_, it)| it.prefix.index > witnessed) {
            collectors.extend(new.offers.iter().map(|it| (at, it.collector())));
        }
        let before = self.checksum(skipped as usize);
        Question { round, logged, skipped, checksums, before, collectors }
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

    /// The last index that any log may have.
    pub(super) fn offered_end(&self) -> u64 {
        let mut waiting = self.leadership.iter().flat_map(|it| &it.reservations.waiting);
        let offered = waiting.rfind(|it| !it.offers.is_empty());
        offered.map_or(self.node.last_index(), |it| it.prefix.index)
    }

    /// Gives an entry the next index, which it returns. This replica must lead.
    pub(super) fn reserve(&mut self, entry: Entry, is_fenced: bool, context: &mut Context) -> u64 {
        let reservations = &self.leadership.as_ref().expect("it leads").reservations;
        let earlier = reservations.waiting.len();
        let checksum = reservations.checksum(earlier);
        let prefix = Prefix { index: self.reserved_end(), checksum }.then(&entry);
        let must_confirm = is_fenced || self.membership.is_even();
        let offers = match must_confirm || earlier > 0 {
            true => self.offer(&entry, prefix, context),
            false => Vec::new(),
        };
        let ahead = match offers.is_empty() {
            true => None,
            false => self.send_ahead(&entry, prefix, context),
        };
        if offers.len() == 1 {
            self.note_head_start(prefix.index, context);
        }
        let (needs_quorum, came) = (must_confirm || !offers.is_empty(), context.now);
        let leadership = self.leadership.as_mut().expect("it leads");
        leadership.rounds.collectors.extend(offers.iter().map(Offered::collector));
        leadership.reservations.waiting.push_back(Reservation {
            entry,
            prefix,
            needs_quorum,
            offers,
            ahead,
            came,
        });
        if needs_quorum {
            self.begin_round(context);
        }
        self.log_confirmed(context);
        prefix.index
    }

    /// When the oldest reservation may be logged, if it is confirmed. On a full link the answers come
    /// in bursts, and if the entries left so too, the link would idle in between. One that was
    /// offered found no full link, and pacing it would only make a passing delay last.
    pub(crate) fn reservation_due(&self, context: &Context) -> Option<Instant> {
        let reservations = &self.leadership.as_ref()?.reservations;
        let &Reservation { prefix, needs_quorum, ref offers, came, .. } =
            reservations.waiting.front()?;
        if needs_quorum && !self.is_entry_confirmed(prefix.index) {
            return None;
        }
        let last = reservations.last.filter(|_| offers.is_empty() && context.egress.is_paced(came));
        Some(last.map_or(came, |(before, left)| left + LONGEST_GAP.min(came - before) * 19 / 20))
    }

    /// Logs the reservations that need wait no longer. Each follower's next frame gathers them, but a
    /// large payload is sent ahead.
    pub(crate) fn log_confirmed(&mut self, context: &mut Context) {
        let before = self.node.last_index();
        while self.reservation_due(context).is_some_and(|due| due <= context.now)
            && let Some(leadership) = &mut self.leadership
            && let Some(Reservation { entry, prefix, offers, ahead, came, .. }) =
                leadership.reservations.waiting.pop_front()
        {
            leadership.reservations.last = Some((came, context.now));
            leadership.reservations.logged_checksum = prefix.checksum;
            let leader = Leader { id: self.node.id(), term: self.node.term() };
            let payload = Payload::new(PayloadId { leader, index: prefix.index }, &entry);
            assert_eq!(self.node.append(entry), prefix.index, "only reservations extend the log");
            self.clear_offers((prefix, &payload), &offers, ahead.as_ref(), context);
            let leadership = self.leadership.as_mut().expect("it leads");
            let offers = offers.into_iter().map(|it| it.path).collect();
            let mut sent = std::mem::take(&mut leadership.dissemination);
            let is_fed = |node, context: &Context| leadership.feeds(node, context);
            sent.send(self.shard, &payload, (offers, ahead), is_fed, context);
            leadership.dissemination = sent;
        }
        if self.node.last_index() > before {
            self.dirty = true;
            self.count_early_acks(before);
            self.transfer_if_drained(context);
        }
    }

    /// Cuts an acknowledgement down to the log, and keeps the rest for later. It is no evidence of a
    /// quorum: if this leader has been put back with its memory, it is for another entry.
    pub(super) fn keep_early_ack(&mut self, ack: &mut Message) {
        if let Some(follower) = self.follower_mut(ReplicaId(ack.from)) {
            follower.early_ack = follower.early_ack.max(ack.index);
        }
        ack.index = self.node.last_index();
    }

    /// Gives Raft what followers had acknowledged beyond `logged`, as far as the log now goes.
    fn count_early_acks(&mut self, logged: u64) {
        let followers = self.leadership.iter().flat_map(|it| it.followers.values());
        for follower in followers.filter(|it| it.early_ack > logged) {
            self.node.step(Message {
                msg_type: MessageType::MsgAppendResponse,
                from: follower.id.0,
                to: self.node.id().0,
                term: self.node.term(),
                index: follower.early_ack.min(self.node.last_index()),
                ..Message::default()
            });
        }
    }
}
