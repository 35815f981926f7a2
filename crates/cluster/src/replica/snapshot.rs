//! Saving and installing snapshots, and trimming the log behind them.
//!
//! Whether a snapshot is our own or a peer's, the order is the same: its bytes become durable, then
//! a write to the log names it, and only then are older snapshots and entries dropped.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};

use super::Replica;
use super::snapshot_transfer::Upload;
use crate::context::Context;
use crate::event::Event;
use crate::ids::{NodeId, ShardId};
use crate::payload::Leader;
use crate::storage::{Job, ShardWrite, SnapshotMeta};
use crate::wire::Envelope;
use crate::wire::fetch::FetchRequest;

/// The longest that a replica puts off trimming for another.
const MAX_HOLD: Duration = Duration::from_secs(30);
/// How often a snapshot is read back, so that damage is found before a peer needs it.
const SCRUB_INTERVAL: Duration = Duration::from_secs(3600);

pub(super) struct Snapshots {
    /// The newest whose bytes are durable.
    latest: Option<SnapshotMeta>,
    /// Names its bytes among all that this node has had.
    latest_id: u64,
    /// Whether it has failed to load. The application has then been asked for another.
    pub(super) is_damaged: bool,
    /// When to read it back, on the waking clock.
    scrub_at: Duration,
    /// Those given to the disk, in order.
    saving: VecDeque<(SnapshotMeta, Option<(Envelope, Bytes)>)>,
    upload: Option<Upload>,
    /// When the log may be trimmed to each index.
    trims: VecDeque<(Duration, u64)>,
}

impl Snapshots {
    pub(super) fn new(shard: ShardId, latest: Option<SnapshotMeta>, context: &Context) -> Self {
        // The entries that it covers may still be on the disk.
        let trims = latest.iter().map(|meta| (context.awake, meta.index)).collect();
        let turn = SCRUB_INTERVAL * u32::from(shard.0) / context.config.homes.len() as u32;
        Self {
            latest,
            latest_id: context.stamp(),
            is_damaged: false,
            scrub_at: SCRUB_INTERVAL + turn,
            saving: VecDeque::new(),
            upload: None,
            trims,
        }
    }

    fn set_latest(&mut self, meta: SnapshotMeta) {
        (self.latest, self.latest_id, self.is_damaged) = (Some(meta), self.latest_id + 1, false);
    }

    /// Whether a snapshot of this node's own would be an improvement.
    fn wants(&self, index: u64) -> bool {
        index > self.index() || self.is_damaged && index == self.index()
    }

    fn index(&self) -> u64 {
        self.latest.as_ref().map_or(0, |meta| meta.index)
    }
}

impl Replica {
    pub(crate) fn save_snapshot(&mut self, index: u64, data: Bytes, context: &mut Context) {
        assert!(index <= self.delivered, "a snapshot cannot cover entries that were never applied");
        let mut saving = self.snapshots.saving.iter();
        if self.snapshots.wants(index) && saving.all(|(meta, _)| index > meta.index) {
            let (term, membership) = (self.log().term_at(index), self.log().membership_at(index));
            let meta = SnapshotMeta { index, term, membership: membership.clone() };
            self.snapshots.saving.push_back((meta, None));
            context.jobs.push_back(Job::SaveSnapshot { shard: self.shard, index, data });
        }
    }

    pub(crate) fn is_saving_snapshot(&self) -> bool {
        !self.snapshots.saving.is_empty()
    }

    pub(super) fn is_installing_snapshot(&self) -> bool {
        self.snapshots.saving.iter().any(|(_, fetched)| fetched.is_some())
            || self.node.persisted() < self.log().base()
    }

    pub(super) fn receive_snapshot(
        &mut self,
        leader: Leader,
        meta: SnapshotMeta,
        data: Bytes,
        context: &mut Context,
    ) {
        if meta.index > self.node.committed() && !self.is_installing_snapshot() {
            let (shard, index) = (self.shard, meta.index);
            context.jobs.push_back(Job::SaveSnapshot { shard, index, data: data.clone() });
            let envelope = Envelope { from: leader.id, to: self.id(), term: leader.term };
            self.snapshots.saving.push_back((meta, Some((envelope, data))));
        }
    }

    pub(crate) fn snapshot_saved(&mut self, index: u64, context: &mut Context) {
        match self.snapshots.saving.pop_front_if(|(meta, _)| meta.index == index) {
            Some((meta, Some((envelope, data)))) => {
                self.offer_to_raft(envelope, meta, data, context);
            }
            Some((meta, None)) if self.snapshots.wants(index) => {
                self.writes.next().snapshot = Some(meta.clone());
                self.snapshots.set_latest(meta);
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
        self.snapshots.set_latest(meta);
        self.snapshots.trims.clear();
    }

    /// A restart would now begin from the snapshot at `index`.
    pub(super) fn snapshot_is_recorded(&mut self, index: u64, context: &mut Context) {
        context.jobs.push_back(Job::DropSnapshots { shard: self.shard, below: index });
        self.snapshots.trims.push_back((context.awake + context.config.timing.trim_delay, index));
    }

    pub(super) fn trim(&mut self, context: &Context) {
        self.snapshots.upload.take_if(|upload| upload.has_expired(context));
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
        let followers = self.leadership.iter().flat_map(|all| all.followers.values());
        // One that fell silent before this replica led may lack anything.
        let matched = followers.filter(|it| it.may_need_log(context)).filter_map(|it| {
            let matched = self.node.progress(it.id)?.matched;
            Some(if matched == 0 && !it.is_present(context) { self.log().base() } else { matched })
        });
        let fetched = self.feed().into_iter().flat_map(|feed| feed.catch_up.fetchers_ends());
        let mut ends =
            matched.chain(fetched).chain(self.snapshots.upload.as_ref().map(Upload::index));
        ends.any(|end| (self.log().base()..index).contains(&end))
    }

    /// Sends a peer the next part of a snapshot. One that it begins must lead on to this log.
    pub(super) fn send_snapshot(
        &mut self,
        to: NodeId,
        leader: Leader,
        request: FetchRequest,
        context: &mut Context,
    ) {
        let (base, Snapshots { latest, latest_id, upload, .. }) =
            (self.node.log().base(), &mut self.snapshots);
        let Some(latest) = latest else { return };
        upload.take_if(|it| it.index() < base && it.id() != request.resume.0);
        let upload = upload
            .get_or_insert_with(|| Upload::load(self.shard, *latest_id, latest.clone(), context));
        upload.answer((to, leader, request), context);
    }

    pub(super) fn scrub_snapshot(&mut self, context: &mut Context) {
        let Snapshots { latest, scrub_at, .. } = &mut self.snapshots;
        if context.awake >= *scrub_at {
            *scrub_at += SCRUB_INTERVAL;
            let load = |it: &SnapshotMeta| Job::LoadSnapshot { shard: self.shard, index: it.index };
            context.jobs.extend(latest.as_ref().map(load));
        }
    }

    /// The application has in memory all that a damaged snapshot held, so nothing is lost yet.
    pub(crate) fn snapshot_loaded(
        &mut self,
        index: u64,
        data: Option<Bytes>,
        context: &mut Context,
    ) {
        let snapshots = &mut self.snapshots;
        if let Some(data) = data {
            if let Some(upload) = snapshots.upload.as_mut().filter(|it| it.index() == index) {
                upload.set_data(data, context);
            }
            return;
        }
        snapshots.upload.take_if(|it| it.index() == index);
        if index == snapshots.index() {
            snapshots.is_damaged = true;
            context.events.push_back(Event::SnapshotDamaged(self.shard));
        }
    }
}
