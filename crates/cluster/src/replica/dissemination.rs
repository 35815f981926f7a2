//! How a leader gets a large entry to a whole region for the price of sending it once.
//!
//! It sends the entry's payload to a *forwarder* there, which passes it on. Each follower still gets
//! its append straight from the leader, with a reference in place of the payload. As in Plumtree
//! (Leitão, Pereira and Rodrigues, 2007), that announcement is how a follower knows what to ask
//! for. `feed` is the follower's side.
//!
//! An entry that waits for a quorum has already been [offered](super::offers) to some regions, and may
//! have gone [ahead](super::ahead) to the leader's own.
//!
//! A follower is referred to a payload at most once, so whatever Raft sends again goes whole.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use raft::eraftpb::{EntryType, Message};

use crate::context::Context;
use crate::forwarders::forwarding_pays;
use crate::ids::{NodeId, ReplicaId, ShardId};
use crate::lane::Lane;
use crate::payload::{Payload, Reference, Sources};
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
    /// Its recipients are those who have yet to be referred to it.
    path: Path,
    /// Whether it went to a collector.
    is_offer: bool,
}

/// The way that a payload takes to one region.
pub(super) struct Path {
    pub(super) sources: Sources,
    pub(super) recipients: Vec<NodeId>,
}

impl Path {
    pub(super) fn new(sources: Sources, recipients: &Recipients) -> Self {
        Self { sources, recipients: recipients.iter().map(|it| it.0).collect() }
    }

    /// A copy of a payload, for the forwarder to pass on.
    pub(super) fn address(&self, payload: &Payload) -> Payload {
        let mut payload = payload.alone();
        payload
            .forward_to
            .extend(self.recipients.iter().filter(|it| **it != self.sources.forwarder));
        payload
    }
}

/// Some nodes of a region in order of id, each with its [lateness](Peer::lateness).
pub(super) type Recipients = Vec<(NodeId, Option<Duration>)>;

pub(super) fn recipients(
    region: usize,
    is_fed: impl Fn(NodeId) -> bool,
    context: &Context,
) -> Recipients {
    Vec::from_iter(context.regions[region].nodes.iter().filter_map(|&node| {
        let peer = context.peers.get(&node).filter(|it| is_fed(node) && has_room(it))?;
        Some((node, peer.lateness(context.now, &context.config.timing)))
    }))
}

impl Dissemination {
    /// Sends a new entry's payload to each region that it has not reached by the `offers` or gone
    /// `ahead` to, and in which enough followers are fed.
    pub(super) fn send(
        &mut self,
        shard: ShardId,
        payload: &Payload,
        (offers, ahead): (Vec<Path>, Option<Path>),
        is_fed: impl Fn(NodeId, &Context) -> bool,
        context: &mut Context,
    ) {
        let (index, bytes, now) = (payload.id.index, payload.data.len(), context.now);
        let is_full = context.egress.is_full(now);
        let pays = |nodes| forwarding_pays(nodes, bytes, is_full);
        self.expire(now);
        for at in 0..context.regions.len() {
            let nodes = &context.regions[at].nodes;
            let was_offered = offers
                .iter()
                .chain(&ahead)
                .flat_map(|it| &it.recipients)
                .any(|it| nodes.contains(it));
            if was_offered || !payload.is_proposal() || !pays(nodes.len()) {
                continue;
            }
            let recipients = recipients(at, |node| is_fed(node, context), context);
            if pays(recipients.len())
                && let Some(sources) = context.regions[at].choose(&recipients, bytes, now)
            {
                let path = Path::new(sources, &recipients);
                send_payload(shard, path.address(payload), [sources.forwarder], now, context);
                self.0.push_back(Sent { index, at: now, path, is_offer: false });
            }
        }
        self.0.extend(offers.into_iter().map(|path| Sent { index, at: now, path, is_offer: true }));
        self.0.extend(ahead.map(|path| Sent { index, at: now, path, is_offer: false }));
    }

    /// Whether an entry that a node has yet to be sent was offered for it.
    pub(super) fn was_offered(&self, index: u64, node: NodeId) -> bool {
        let later = self.0.range(self.0.partition_point(|sent| sent.index < index)..);
        let mut sent = later.take_while(|sent| sent.index == index);
        sent.any(|it| it.is_offer && it.path.recipients.contains(&node))
    }

    /// Takes out of an append of this term the payloads that are already on their way to its receiver.
    pub(super) fn abridge(&mut self, mut append: Message, now: Instant) -> ShardItem {
        self.expire(now);
        let (to, first) = (ReplicaId(append.to).node(), append.index + 1);
        let mut references = Vec::new();
        let start = self.0.partition_point(|sent| sent.index < first);
        for Sent { index, path, .. } in self.0.range_mut(start..) {
            let offset = (*index - first) as usize;
            let Some(entry) = append.entries.get_mut(offset) else { break };
            let Some(at) = path.recipients.iter().position(|node| *node == to) else { continue };
            path.recipients.swap_remove(at);
            if entry.entry_type == EntryType::EntryNormal {
                let len = std::mem::take(&mut entry.data).len() as u32;
                references.push(Reference { offset, len, sources: path.sources });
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
    send_large(shard, ShardItem::Payload(payload), to, due, context);
}

/// The same for any item that holds a payload.
pub(super) fn send_large(
    shard: ShardId,
    item: ShardItem,
    to: impl IntoIterator<Item = NodeId>,
    due: Instant,
    context: &mut Context,
) {
    let item = Item::Replica(shard, item);
    for node in to {
        if let Some(peer) = context.peers.get_mut(&node).filter(|peer| has_room(peer)) {
            peer.outbox(Lane::Log).push_by(&item, due);
        }
    }
}

fn has_room(peer: &Peer) -> bool {
    peer.live && peer.queued_bytes(Lane::Log) < MAX_QUEUED_BYTES
}
