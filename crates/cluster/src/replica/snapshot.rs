//! Saving, sending and installing snapshots, and trimming the log behind them.
//!
//! Whether a snapshot is our own or a peer's, the order is the same: its bytes become durable, then
//! a write to the log names it, and only then are older snapshots and entries dropped.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};

use super::Replica;
use crate::context::Context;
use crate::event::Event;
use crate::lane::Lane;
use crate::storage::{Job, ShardWrite, SnapshotMeta};
use crate::wire::{Envelope, Item, ShardItem};

/// How many election timeouts a follower gets to install a snapshot, once the last byte has left.
const INSTALL_TIMEOUTS: u32 = 5;
/// The longest that a leader puts off trimming for a follower.
const MAX_HOLD: Duration = Duration::from_secs(30);
/// No snapshot is read for a peer while this much is queued for it.
const MAX_QUEUED_BYTES: usize = 4 << 20;

pub(super) struct Snapshots {
    /// The newest whose bytes are durable.
    latest: Option<SnapshotMeta>,
    /// Those given to the disk, in order.
    saving: VecDeque<(SnapshotMeta, Option<(Envelope, Bytes)>)>,
    loading: bool,
    /// When the log may be trimmed to each index.
    trims: VecDeque<(Duration, u64)>,
}

impl Snapshots {
    pub(super) fn new(latest: Option<SnapshotMeta>, context: &Context) -> Self {
        // The entries that it covers may still be on the disk.
        let trims = latest.iter().map(|meta| (context.awake, meta.index)).collect();
        Self { latest, saving: VecDeque::new(), loading: false, trims }
    }

    fn index(&self) -> u64 {
        self.latest.as_ref().map_or(0, |meta| meta.index)
    }
}

impl Replica {
    pub(crate) fn save_snapshot(&mut self, index: u64, data: Bytes, context: &mut Context) {
        assert!(index <= self.delivered, "a snapshot cannot cover entries that were never applied");
        let saving = self.snapshots.saving.iter().map(|(meta, _)| meta.index);
        if index > saving.fold(self.snapshots.index(), u64::max) {
            let (term, membership) = (self.log().term_at(index), self.log().membership_at(index));
            let meta = SnapshotMeta { index, term, membership: membership.clone() };
            self.snapshots.saving.push_back((meta, None));
            context.jobs.push_back(Job::SaveSnapshot { shard: self.shard, index, data });
        }
    }

    pub(crate) fn is_saving_snapshot(&self) -> bool {
        !self.snapshots.saving.is_empty()
    }

    pub(super) fn receive_snapshot(
        &mut self,
        envelope: Envelope,
        meta: SnapshotMeta,
        data: Bytes,
        context: &mut Context,
    ) {
        let busy = self.snapshots.saving.iter().any(|(_, received)| received.is_some());
        if meta.index <= self.node.committed() {
            // Raft will not install this one, but its answer tells the leader where we are.
            self.offer_to_raft(envelope, meta, data, context);
        } else if envelope.to == self.id() && !busy {
            let (shard, index) = (self.shard, meta.index);
            context.jobs.push_back(Job::SaveSnapshot { shard, index, data: data.clone() });
            self.snapshots.saving.push_back((meta, Some((envelope, data))));
        }
    }

    pub(crate) fn snapshot_saved(&mut self, index: u64, context: &mut Context) {
        match self.snapshots.saving.pop_front_if(|(meta, _)| meta.index == index) {
            Some((meta, Some((envelope, data)))) => {
                self.offer_to_raft(envelope, meta, data, context);
            }
            Some((meta, None)) if index > self.snapshots.index() => {
                self.writes.next().snapshot = Some(meta.clone());
                self.snapshots.latest = Some(meta);
            }
            _ => {}
        }
    }

    fn offer_to_raft(
        &mut self,
        Envelope { from, to, term }: Envelope,
        meta: SnapshotMeta,
        data: Bytes,
        context: &mut Context,
    ) {
        let msg_type = MessageType::MsgSnapshot;
        let mut message = Message { msg_type, from: from.0, to: to.0, term, ..Message::default() };
        let metadata = message.mut_snapshot().mut_metadata();
        (metadata.index, metadata.term) = (meta.index, meta.term);
        metadata.set_conf_state(meta.membership.conf_state());
        // Raft refuses a snapshot that has not heard of its receiver.
        if !meta.membership.contains(to) {
            metadata.mut_conf_state().learners.push(to.0);
        }
        self.step(message, context);
        if self.node.has_accepted_snapshot() {
            self.take_ready(Some((meta, data)), context);
        }
    }

    pub(super) fn install_snapshot(
        &mut self,
        meta: SnapshotMeta,
        snapshot: Bytes,
        context: &mut Context,
    ) {
        tracing::info!(shard = self.shard.0, index = meta.index, "installing a peer's snapshot");
        self.node.log_mut().install(&meta);
        (self.applied, self.delivered) = (meta.index, meta.index);
        context.events.push_back(Event::Restore { shard: self.shard, index: meta.index, snapshot });
        let snapshot = Some(meta.clone());
        *self.writes.next() = ShardWrite { clear: true, snapshot, ..ShardWrite::default() };
        self.snapshots.latest = Some(meta);
        self.snapshots.trims.clear();
    }

    /// A restart would now begin from the snapshot at `index`.
    pub(super) fn snapshot_is_recorded(&mut self, index: u64, context: &mut Context) {
        context.jobs.push_back(Job::DropSnapshots { shard: self.shard, below: index });
        self.snapshots.trims.push_back((context.awake + context.config.timing.trim_delay, index));
    }

    pub(super) fn trim(&mut self, context: &Context) {
        while let Some(&(due, index)) = self.snapshots.trims.front() {
            let held = if self.is_needed(index, context) { MAX_HOLD } else { Duration::ZERO };
            if context.awake < due + held || index > self.applied {
                return;
            }
            self.snapshots.trims.pop_front();
            self.node.log_mut().trim(index);
            self.writes.next().trim = Some(index);
        }
    }

    /// Whether trimming to `index` would send a follower that is catching up back to a snapshot,
    /// which could go on for ever.
    fn is_needed(&self, index: u64, context: &Context) -> bool {
        let mut followers = self.leadership.iter().flat_map(|all| all.followers.values());
        followers.any(|follower| {
            let matched = self.node.progress(follower.id).map_or(0, |it| it.matched);
            let held = matched.max(follower.snapshot_sent);
            follower.is_present(context) && (self.log().base()..index).contains(&held)
        })
    }

    /// Reads the latest snapshot from the disk, if a follower is ready for it.
    pub(super) fn offer_snapshots(&mut self, context: &mut Context) {
        if self.serve_snapshot(None, context)
            && !std::mem::replace(&mut self.snapshots.loading, true)
        {
            let index = self.snapshots.index();
            context.jobs.push_back(Job::LoadSnapshot { shard: self.shard, index });
        }
    }

    pub(crate) fn snapshot_loaded(&mut self, index: u64, data: Bytes, context: &mut Context) {
        self.snapshots.loading = false;
        if index == self.snapshots.index() {
            self.serve_snapshot(Some(data), context);
        }
    }

    /// Sends `data` to the followers that are ready for a snapshot, and says if there are any.
    fn serve_snapshot(&mut self, data: Option<Bytes>, context: &mut Context) -> bool {
        let (from, base, raft) = (self.id(), self.log().base(), &self.node);
        let (Some(leadership), Some(meta)) = (&mut self.leadership, &self.snapshots.latest) else {
            return false;
        };
        let now = context.awake;
        let retry = now + INSTALL_TIMEOUTS * context.config.timing.election_timeout;
        let mut any = false;
        for (node, follower) in &mut leadership.followers {
            let behind = raft.progress(follower.id).is_some_and(|it| it.next_idx <= base);
            let wanted = behind && follower.is_present(context);
            let Some(outbox) = context.outbox(*node, Lane::Bulk).filter(|_| wanted) else {
                continue;
            };
            if outbox.queued_bytes() > MAX_QUEUED_BYTES {
                if now < follower.snapshot_after {
                    follower.snapshot_after = retry;
                }
            } else if now >= follower.snapshot_after {
                any = true;
                let Some(data) = data.clone() else { continue };
                let envelope = Envelope { from, to: follower.id, term: raft.term() };
                let item = ShardItem::Snapshot(envelope, meta.clone(), data);
                if outbox.offer(&Item::Replica(self.shard, item)).is_ok() {
                    (follower.snapshot_after, follower.snapshot_sent) = (retry, meta.index);
                }
            }
        }
        any
    }
}
