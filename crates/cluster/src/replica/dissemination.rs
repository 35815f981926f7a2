//! How a leader gets a large entry to a whole region for the price of sending it once.
//!
//! It sends the entry's payload to a *forwarder* there, which passes it on. Each follower still gets
//! its append straight from the leader, with a reference in place of the payload. As in Plumtree
//! (Leitão, Pereira and Rodrigues, 2007), that announcement is how a follower knows what to ask
//! for. `feed` is the follower's side.
//!
//! A follower is referred to a payload at most once, so whatever Raft sends again goes whole.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use raft::eraftpb::Message;

use crate::context::Context;
use crate::forwarders::forwarding_pays;
use crate::ids::{NodeId, ReplicaId, ShardId};
use crate::lane::Lane;
use crate::payload::{Payload, PayloadId, Reference, Sources};
use crate::peer::Peer;
use crate::wire::{Item, ShardItem};

/// An append that leaves later than this goes whole.
pub(super) const REFERENCE_LIFETIME: Duration = Duration::from_secs(4);
/// No payload is queued for a peer behind this much.
const MAX_QUEUED_BYTES: usize = 4 << 20;

/// The payloads that a leader has lately sent in its term, in order of index.
#[derive(Default)]
pub(super) struct Dissemination(VecDeque<Sent>);

/// One payload, to one region.
struct Sent {
    index: u64,
    at: Instant,
    sources: Sources,
    /// Those who have yet to be referred to it.
    recipients: Vec<NodeId>,
}

impl Dissemination {
    /// Sends a new entry's payload to each region in which enough followers `keep_up`.
    pub(super) fn send(
        &mut self,
        shard: ShardId,
        id: PayloadId,
        data: &Bytes,
        keeps_up: impl Fn(NodeId, &Context) -> bool,
        context: &mut Context,
    ) {
        let is_full = context.egress.is_full(context.now);
        let pays = |nodes| forwarding_pays(nodes, data.len(), is_full);
        let now = context.now;
        self.expire(now);
        for at in 0..context.regions.len() {
            let region = &context.regions[at];
            if !pays(region.nodes.len()) {
                continue;
            }
            let recipients = Vec::from_iter(region.nodes.iter().filter_map(|&node| {
                let peer = context
                    .peers
                    .get(&node)
                    .filter(|it| has_room(it) && keeps_up(node, context))?;
                Some((node, peer.lateness(now, &context.config.timing)))
            }));
            if !pays(recipients.len()) {
                continue;
            }
            let Some(sources) = context.regions[at].choose(&recipients, data.len(), now) else {
                continue;
            };
            let recipients = Vec::from_iter(recipients.into_iter().map(|(node, _)| node));
            let mut forward_to = recipients.clone();
            forward_to.retain(|node| *node != sources.forwarder);
            let payload = Payload { id, forward_to, data: data.clone() };
            send_payload(shard, payload, [sources.forwarder], now, context);
            self.0.push_back(Sent { index: id.index, at: now, sources, recipients });
        }
    }

    /// Takes out of an append of this term the payloads that are already on their way to its receiver.
    pub(super) fn abridge(&mut self, mut append: Message, now: Instant) -> ShardItem {
        self.expire(now);
        let (to, first) = (ReplicaId(append.to).node(), append.index + 1);
        let mut references = Vec::new();
        let start = self.0.partition_point(|sent| sent.index < first);
        for sent in self.0.range_mut(start..) {
            let offset = (sent.index - first) as usize;
            let Some(entry) = append.entries.get_mut(offset) else { break };
            if let Some(at) = sent.recipients.iter().position(|node| *node == to) {
                sent.recipients.swap_remove(at);
                let len = std::mem::take(&mut entry.data).len() as u32;
                references.push(Reference { offset, len, sources: sent.sources });
            }
        }
        match references.is_empty() {
            true => ShardItem::Raft(append),
            false => ShardItem::AbridgedAppend(append, references),
        }
    }

    fn expire(&mut self, now: Instant) {
        while self.0.pop_front_if(|sent| now >= sent.at + REFERENCE_LIFETIME).is_some() {}
    }
}

/// Queues a payload, to leave by `due`, for each of these nodes that has room for it.
pub(super) fn send_payload(
    shard: ShardId,
    payload: Payload,
    to: impl IntoIterator<Item = NodeId>,
    due: Instant,
    context: &mut Context,
) {
    let item = Item::Replica(shard, ShardItem::Payload(payload));
    for node in to {
        if let Some(peer) = context.peers.get_mut(&node).filter(|peer| has_room(peer)) {
            peer.outbox(Lane::Log).push_by(&item, due);
        }
    }
}

fn has_room(peer: &Peer) -> bool {
    peer.live && peer.queued_bytes(Lane::Log) < MAX_QUEUED_BYTES
}
