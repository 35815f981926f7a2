//! A snapshot on its way from one node to another, in parts that the receiver asks for.

use std::time::Duration;

use bytes::{Bytes, BytesMut};

use crate::context::Context;
use crate::ids::{NodeId, ShardId};
use crate::payload::Leader;
use crate::storage::{Job, SnapshotMeta};
use crate::wire::ShardItem;
use crate::wire::fetch::{FetchAnswer, FetchItem, FetchRequest, SnapshotPart};

/// How many election timeouts a peer gets to install a snapshot, once it has asked for the last part.
const INSTALL_TIMEOUTS: u32 = 5;
/// A snapshot may be larger, and its buffer then grows as the parts come.
const MAX_RESERVED_BYTES: u64 = 1 << 30;

/// A snapshot's source and id, and the parts that have come so far.
#[derive(Default)]
pub(super) struct Download(Option<(NodeId, u64, BytesMut)>);

impl Download {
    pub(super) fn source(&self) -> Option<NodeId> {
        self.0.as_ref().map(|(node, ..)| *node)
    }

    /// Drops the parts from a node that has answered with something else.
    pub(super) fn abandon(&mut self, node: NodeId) {
        self.0.take_if(|(source, ..)| *source == node);
    }

    /// Where `node` is to go on from. Another node's parts are dropped.
    pub(super) fn resume(&mut self, node: NodeId) -> (u64, u64) {
        self.0.take_if(|(source, ..)| *source != node);
        self.0.as_ref().map_or((0, 0), |(_, id, data)| (*id, data.len() as u64))
    }

    /// Returns the snapshot if this part completes it.
    pub(super) fn push(
        &mut self,
        from: NodeId,
        part: SnapshotPart,
    ) -> Option<(SnapshotMeta, Bytes)> {
        if part.offset == 0 && self.source().is_none_or(|source| source == from) {
            // Growing the buffer instead would copy most of a large snapshot at once.
            let data = BytesMut::with_capacity(part.total_bytes.min(MAX_RESERVED_BYTES) as usize);
            self.0 = Some((from, part.id, data));
        }
        let (source, id, data) = self.0.as_mut()?;
        if (*source, *id, data.len() as u64) != (from, part.id, part.offset) {
            return None;
        }
        data.extend_from_slice(&part.data);
        let (.., data) = self.0.take_if(|(.., data)| data.len() as u64 == part.total_bytes)?;
        Some((part.meta, data.freeze()))
    }
}

/// A snapshot that is kept in memory while peers fetch it.
pub(super) struct Upload {
    shard: ShardId,
    id: u64,
    meta: SnapshotMeta,
    /// None while the disk reads it.
    data: Option<Bytes>,
    requests: Vec<(NodeId, Leader, FetchRequest)>,
    /// On the waking clock.
    expires: Duration,
}

impl Upload {
    /// `id` names the bytes, so that a peer can go on where it was if they are loaded again.
    pub(super) fn load(shard: ShardId, id: u64, meta: SnapshotMeta, context: &mut Context) -> Self {
        context.jobs.push_back(Job::LoadSnapshot { shard, index: meta.index });
        Self { shard, id, meta, data: None, requests: Vec::new(), expires: Duration::MAX }
    }

    pub(super) fn id(&self) -> u64 {
        self.id
    }

    pub(super) fn index(&self) -> u64 {
        self.meta.index
    }

    pub(super) fn has_expired(&self, context: &Context) -> bool {
        context.awake >= self.expires
    }

    pub(super) fn set_data(&mut self, data: Bytes, context: &mut Context) {
        self.data = Some(data);
        self.send_parts(context);
    }

    pub(super) fn answer(
        &mut self,
        request: (NodeId, Leader, FetchRequest),
        context: &mut Context,
    ) {
        self.requests.retain(|(node, ..)| *node != request.0);
        self.requests.push(request);
        self.send_parts(context);
    }

    fn send_parts(&mut self, context: &mut Context) {
        let Some(all) = &self.data else { return };
        self.expires = context.awake + INSTALL_TIMEOUTS * context.config.timing.election_timeout;
        for (to, leader, request) in self.requests.drain(..) {
            let (total_bytes, (id, offset)) = (all.len() as u64, request.resume);
            let offset = if id == self.id { offset.min(total_bytes) } else { 0 };
            let mut data = all.slice(offset as usize..);
            data.truncate(request.max_bytes as usize);
            let part =
                SnapshotPart { id: self.id, meta: self.meta.clone(), total_bytes, offset, data };
            let answer = FetchItem::Answer(request.number, FetchAnswer::SnapshotPart(part));
            context.send(to, self.shard, ShardItem::Fetch(leader, answer));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::ids::ReplicaId;
    use crate::lane::{Inbox, LinkState, Outbox};
    use crate::membership::Membership;
    use crate::wire::{Item, Route};

    fn part(id: u64, offset: u64, data: &Bytes, total_bytes: u64) -> SnapshotPart {
        SnapshotPart { id, meta: SnapshotMeta::default(), total_bytes, offset, data: data.clone() }
    }

    #[test]
    fn a_snapshot_of_over_a_gibibyte_arrives() {
        let (mut download, data) = (Download::default(), Bytes::from(vec![0; 8 << 20]));
        let route = Route { from: NodeId(1), to: NodeId(0) };
        let leader = Leader { id: ReplicaId::placeholder(route.from), term: 1 };
        let membership = Membership { voters: [leader.id].into(), ..Membership::default() }.into();
        let meta = SnapshotMeta { index: 1, term: 1, membership };
        let (mut outbox, mut inbox) = (Outbox::new(1), Inbox::default());
        outbox.set_state(LinkState::Ready);
        let push = |at: u64| {
            let sent = SnapshotPart { meta: meta.clone(), ..part(7, at << 23, &data, 129 << 23) };
            let answer = FetchItem::Answer(at, FetchAnswer::SnapshotPart(sent));
            outbox.offer(&Item::Replica(ShardId(0), ShardItem::Fetch(leader, answer))).unwrap();
            let frames = std::iter::from_fn(|| outbox.frame(Instant::now()));
            let item = frames.flat_map(|frame| inbox.open(frame, route).unwrap()).last();
            let Some(Item::Replica(_, ShardItem::Fetch(_, answer))) = item else { panic!() };
            let FetchItem::Answer(_, FetchAnswer::SnapshotPart(part)) = answer else { panic!() };
            download.push(route.from, part)
        };
        assert_eq!((0..129).find_map(push).unwrap().1.len(), 129 << 23);
    }

    #[test]
    fn only_the_next_part_of_the_same_snapshot_from_the_same_node_is_taken() {
        let (mut download, [ours, other]) = (Download::default(), ["ab", "xy"].map(Bytes::from));
        let parts = [
            (1, 7, 0, &ours),
            (1, 7, 2, &ours),
            (1, 7, 2, &other),
            (2, 7, 4, &other),
            (1, 8, 4, &other),
        ];
        for (from, id, offset, data) in parts {
            assert!(download.push(NodeId(from), part(id, offset, data, 6)).is_none());
        }
        assert_eq!(download.resume(NodeId(1)), (7, 4));
        assert_eq!(download.push(NodeId(1), part(7, 4, &ours, 6)).unwrap().1, "ababab");
    }
}
