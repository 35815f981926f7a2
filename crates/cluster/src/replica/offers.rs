//! A leader's side of [collecting](super::collector).
//!
//! It offers each entry that waits, whatever its size, to one node of each distant
//! [region](super::quorum_regions) that it counts on. That node is asked to confirm the entry too, so
//! its silence shows that it has stalled. The region's standby is then sent the entry, once that is logged.
//!
//! A leader whose link is full makes no offers while its application holds proposals back. Quicker
//! commits would let more in, and outrun the forwarders of the regions that it does not wait for. At any
//! other time offers add no load, and a link may seem full only because the machine has stalled.

use std::time::{Duration, Instant};

use raft::eraftpb::Entry;

use super::Replica;
use super::dissemination::{Path, recipients, send_payload};
use crate::context::Context;
use crate::forwarders::{Region, forwarding_pays};
use crate::ids::NodeId;
use crate::lane::Lane;
use crate::offer::{Offer, OfferId};
use crate::payload::{Leader, Payload, PayloadId, Sources};
use crate::promise::Prefix;
use crate::wire::{Item, ShardItem};

/// A collector has stalled if it answers this much later than is [allowed](patience), and than a quorum.
const STALL_MARGIN: Duration = Duration::from_millis(3);

/// An offer of one entry to one region.
pub(super) struct Offered {
    pub(super) path: Path,
    /// When its collector should have answered.
    answer_due: Instant,
}

/// The entries that were logged before their collectors had answered.
#[derive(Default)]
pub(super) struct Unanswered(Vec<(Instant, Sources, Payload)>);

impl Offered {
    pub(super) fn collector(&self) -> NodeId {
        self.path.sources.forwarder
    }
}

impl Replica {
    fn has_confirmed(&self, node: NodeId, index: u64) -> bool {
        let follower = self.leadership.as_ref().and_then(|it| it.followers.get(&node));
        follower.is_some_and(|it| it.confirmations.index >= index)
    }

    /// Tells an entry's collectors, and the nodes that it went `ahead` to, that it has been logged. That
    /// comes before any append that refers to it.
    pub(super) fn clear_offers(
        &mut self,
        (prefix, payload): (Prefix, &Payload),
        offers: &[Offered],
        ahead: Option<&Path>,
        context: &mut Context,
    ) {
        let item = Item::Replica(
            self.shard,
            ShardItem::Cleared(OfferId { leader: payload.id.leader, prefix }),
        );
        let by = context.now + context.config.timing.heartbeat;
        let holders = ahead.into_iter().flat_map(|it| &it.recipients).copied();
        for node in offers.iter().map(Offered::collector).chain(holders) {
            if let Some(outbox) = context.outbox(node, Lane::Log) {
                outbox.push_by(&item, by);
            }
        }
        for offer @ Offered { path, answer_due } in offers {
            // A second copy would only add to this node's own queue.
            if !self.has_confirmed(offer.collector(), prefix.index)
                && !context.egress.is_paced(context.now)
                && let Some(leadership) = &mut self.leadership
            {
                let mut payload = path.address(payload);
                payload.forward_to.retain(|it| *it != path.sources.standby);
                let due = context.now.max(*answer_due) + STALL_MARGIN;
                leadership.unanswered.0.push((due, path.sources, payload));
            }
        }
    }

    /// Offers the entry that ends this prefix.
    pub(super) fn offer(
        &self,
        entry: &Entry,
        prefix: Prefix,
        context: &mut Context,
    ) -> Vec<Offered> {
        let Some(leadership) = &self.leadership else { return Vec::new() };
        if context.is_throttled && context.egress.is_full(context.now) {
            return Vec::new();
        }
        let leader = Leader { id: self.id(), term: leadership.term() };
        let payload = Payload::new(PayloadId { leader, index: prefix.index }, entry);
        let (checksum, voters) = (prefix.checksum, self.membership.voters_checksum());
        let (bytes, now, regions) = (entry.data.len(), context.now, context.regions.len());
        let offer_to = |region| {
            let is_fed =
                |node| leadership.quorum_regions.contains(node) && leadership.feeds(node, context);
            let recipients = recipients(region, is_fed, context);
            let is_large = forwarding_pays(recipients.len(), bytes, context.egress.is_full(now));
            let sources = match is_large {
                true => context.regions[region].choose(&recipients, bytes, now)?,
                false => Region::choose_steadily(&recipients, leader.id.node())?,
            };
            let path = Path::new(sources, &recipients);
            let offer = Offer::to_collect(path.address(&payload), checksum, voters);
            context.send(sources.forwarder, self.shard, ShardItem::Offer(Box::new(offer)));
            Some(Offered { path, answer_due: now + patience(sources.forwarder, context) })
        };
        (0..regions).filter_map(offer_to).collect()
    }

    /// When next to call [`bypass_stalled_collectors`](Self::bypass_stalled_collectors).
    pub(crate) fn collector_due(&self) -> Option<Instant> {
        self.leadership.as_ref()?.unanswered.0.iter().map(|it| it.0).min()
    }

    pub(crate) fn bypass_stalled_collectors(&mut self, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let mut unanswered = std::mem::take(&mut leadership.unanswered.0);
        unanswered.retain(|(_, it, payload)| !self.has_confirmed(it.forwarder, payload.id.index));
        let now = context.now;
        let Some(leadership) = &mut self.leadership else { return };
        for (_, sources, mut payload) in unanswered.extract_if(.., |it| it.0 <= now) {
            payload.forward_to.retain(|node| leadership.feeds(*node, context));
            let standby = Some(sources.standby).filter(|node| leadership.feeds(*node, context));
            send_payload(self.shard, payload, standby, now, context);
        }
        leadership.unanswered.0 = unanswered;
    }
}

/// The round trip to a node, with several times the queueing that it has lately had.
fn patience(node: NodeId, context: &Context) -> Duration {
    let Some(peer) = context.peers.get(&node) else { return Duration::ZERO };
    let lateness = peer.lateness(context.now, &context.config.timing).unwrap_or_default();
    lateness + 3 * lateness.saturating_sub(peer.distance().unwrap_or_default())
}
