//! Asking for the payloads that appends have announced, and forwarders have not brought.
//!
//! A follower asks the region's standby, and then the leader. A standby that lacks the payload too
//! gets it once for all who ask. One that is given up is a gap, which `catch_up` fills.
//!
//! A payload may also be late because a link is full, and asking would then fill it more. So a follower
//! allows for the queue on its own link, and the standby first probes the forwarder. If that answers,
//! the payload is given the time that a node heartbeat takes to come back through the leader's queues.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::dissemination::REFERENCE_LIFETIME;
use crate::context::Context;
use crate::ids::{NodeId, ShardId};
use crate::payload::{Leader, PayloadId, Reference, Sources};
use crate::peer::Peer;
use crate::wire::ShardItem;

/// A payload is overdue after twice the usual wait, plus this, plus its own time at the rate below.
const OVERDUE_MARGIN: Duration = Duration::from_millis(5);
const SLOW_BYTES_PER_S: u32 = 10 << 20;

pub(super) struct Overdue {
    leader: Leader,
    /// By index.
    missing: BTreeMap<u64, Missing>,
    /// Who has asked for what this node lacks too, and since when.
    askers: BTreeMap<u64, (Instant, Vec<NodeId>)>,
    /// Since when each payload has been awaited from its forwarder, even if another has sent it.
    awaited: BTreeMap<(u64, NodeId), Instant>,
    /// How long the forwarders' latest payloads came after their appends, the latest first.
    waits: [Duration; 15],
}

enum Missing {
    /// At `due` a neighbour is to be asked, and is given `timeout`.
    AskNeighbour { due: Instant, sources: Sources, timeout: Duration },
    /// At `due` that neighbour has had its time.
    AskLeader { due: Instant, timeout: Duration },
    /// At this time the neighbour said that the payload is on its way.
    Pending { since: Instant, timeout: Duration },
    /// The leader was asked at this time.
    Asked(Instant),
    /// An append has come that its answer would have been ahead of, however slow the link.
    Unanswered,
}

impl Overdue {
    pub(super) fn new(leader: Leader) -> Self {
        let (missing, askers, awaited, waits) = Default::default();
        Self { leader, missing, askers, awaited, waits }
    }

    /// The first entry whose payload is still expected.
    pub(super) fn first_index(&self) -> Option<u64> {
        self.missing.first_key_value().map(|(index, _)| *index)
    }

    pub(super) fn note_append(&mut self, context: &Context) {
        let leader = context.peers.get(&self.leader.id.node());
        for missing in self.missing.values_mut() {
            let has_echoed = |time| leader.is_some_and(|it| it.has_echoed_after(time));
            *missing = match *missing {
                Missing::Pending { since, timeout } if has_echoed(since) => {
                    Missing::AskLeader { due: context.now + timeout, timeout }
                }
                Missing::Asked(at) if has_echoed(at) => Missing::Unanswered,
                _ => continue,
            };
        }
    }

    /// Begins to wait for a payload. Its forwarder may take `slack` to pass it on.
    pub(super) fn expect(
        &mut self,
        index: u64,
        Reference { len, sources, .. }: Reference,
        slack: Duration,
        context: &Context,
    ) {
        self.awaited.insert((index, sources.forwarder), context.now);
        let transfer = Duration::from_secs(len.into()) / SLOW_BYTES_PER_S;
        let wait = slack.max(2 * self.usual_wait()) + OVERDUE_MARGIN + transfer;
        self.missing.insert(index, Missing::new(self.leader, sources, wait, context));
    }

    /// Only a forwarder's copy is timed. One that was asked for would measure the timeout itself.
    /// Returns the nodes that are waiting for this one to pass the payload on.
    pub(super) fn note_arrival(&mut self, from: NodeId, index: u64, now: Instant) -> Vec<NodeId> {
        if let Some(since) = self.awaited.remove(&(index, from)) {
            self.note_wait(now - since);
        }
        self.missing.remove(&index);
        // A forwarder has sent it to those who asked, too.
        let askers = self.askers.remove(&index).filter(|_| from == self.leader.id.node());
        askers.map(|(_, nodes)| nodes).unwrap_or_default()
    }

    pub(super) fn note_wait(&mut self, wait: Duration) {
        self.waits.rotate_right(1);
        self.waits[0] = wait;
    }

    pub(super) fn note_asker(&mut self, from: NodeId, index: u64, now: Instant) {
        self.askers.entry(index).or_insert((now, Vec::new())).1.push(from);
    }

    pub(super) fn note_pending(&mut self, index: u64, now: Instant) {
        if let Some(missing) = self.missing.get_mut(&index)
            && let Missing::AskLeader { timeout, .. } = *missing
        {
            *missing = Missing::Pending { since: now, timeout };
        }
    }

    pub(super) fn forget_up_to(&mut self, index: u64) {
        while let Some(first) = self.missing.first_entry().filter(|it| *it.key() <= index) {
            first.remove();
        }
    }

    pub(super) fn poll_timeout(&self, context: &Context) -> Option<Instant> {
        Some(self.missing.values().filter_map(Missing::due).min()? + own_queue(context))
    }

    /// Asks for what is overdue.
    pub(super) fn handle_timeout(&mut self, shard: ShardId, context: &mut Context) {
        for (&index, missing) in &mut self.missing {
            let id = PayloadId { leader: self.leader, index };
            if let Some((node, question)) = missing.poll_question(id, context) {
                context.send(node, shard, question);
            }
        }
    }

    /// Gives up what will not come.
    pub(super) fn expire(&mut self, now: Instant) {
        self.missing.retain(|_, missing| !matches!(missing, Missing::Unanswered));
        self.awaited.retain(|_, since| now < *since + REFERENCE_LIFETIME);
        self.askers.retain(|_, (at, _)| now < *at + 2 * REFERENCE_LIFETIME);
    }

    /// The third longest, which one slow forwarder does not move. When many are slow it grows, so that an
    /// overloaded region does not ask for everything twice.
    fn usual_wait(&self) -> Duration {
        *self.waits.clone().select_nth_unstable(self.waits.len() * 4 / 5).1
    }
}

impl Missing {
    fn new(leader: Leader, sources: Sources, wait: Duration, context: &Context) -> Self {
        // The latest round trip may be as long as a pause of this node's own.
        let round_trip = context.peers.get(&leader.id.node()).and_then(Peer::distance);
        let round_trip = round_trip.unwrap_or_default();
        let timeout = match has_standby(leader, sources, context) {
            // It may have to ask the leader itself.
            true => wait + round_trip + context.config.timing.heartbeat / 2,
            // A shorter stall is over long before the leader could help.
            false => OVERDUE_MARGIN.max(round_trip / 4),
        };
        Self::AskNeighbour { due: context.now + wait, sources, timeout }
    }

    fn due(&self) -> Option<Instant> {
        match self {
            Self::AskNeighbour { due, .. } | Self::AskLeader { due, .. } => Some(*due),
            _ => None,
        }
    }

    /// Whom to ask now, and what, if anyone.
    fn poll_question(&mut self, id: PayloadId, context: &Context) -> Option<(NodeId, ShardItem)> {
        self.due().filter(|due| *due + own_queue(context) <= context.now)?;
        if let Self::AskNeighbour { sources, timeout, .. } = *self {
            let (neighbour, question) = match has_standby(id.leader, sources, context) {
                true => (sources.standby, ShardItem::PayloadRequest(id)),
                false => (sources.forwarder, ShardItem::PayloadProbe(id)),
            };
            if context.is_live(neighbour) {
                *self = Self::AskLeader { due: context.now + timeout, timeout };
                return Some((neighbour, question));
            }
        }
        *self = Self::Asked(context.now);
        Some((id.leader.id.node(), ShardItem::PayloadRequest(id)))
    }
}

/// How much later than usual a payload may be, for no fault but this node's own.
fn own_queue(context: &Context) -> Duration {
    context.slowness.link_delay()
}

/// Whether the standby is neither this node nor the leader.
fn has_standby(leader: Leader, sources: Sources, context: &Context) -> bool {
    ![context.config.id, leader.id.node()].contains(&sources.standby)
}
