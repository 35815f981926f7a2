//! The driver's side of a [`Cluster`]: frames, links, the disk and the clock.

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::beat::DISK_TIMEOUT;
use super::{Cluster, Frame};
use crate::codec::{Malformed, Reader};
use crate::context::Context;
use crate::event::Event;
use crate::ids::{NodeId, ShardId};
use crate::lane::{Lane, LinkState};
use crate::node_list::Node;
use crate::peer::Peer;
use crate::promise::Promise;
use crate::read_times::Queue;
use crate::replica::Replica;
use crate::restart_marker::{Tenure, Votes};
use crate::storage::{DiskError, Done, Job, Write};
use crate::wire::{Item, Route, ShardItem};

impl Cluster {
    /// The nodes to keep both lanes open to, with the addresses to use.
    pub fn links(&self) -> &[Node] {
        &self.links
    }

    /// How long a handshake may take, or a log lane be silent, before the connection is given up.
    pub fn link_timeout(&self) -> Duration {
        4 * self.context.config.timing.election_timeout
    }

    fn set_time(&mut self, now: Instant) {
        // A loaded machine may stall for about one link timeout, and an election would add to that.
        let has_paused = now > self.context.now + 2 * self.link_timeout();
        self.context.set_time(now);
        if has_paused {
            self.shards.iter_mut().for_each(|shard| shard.handle_long_pause(&mut self.context));
        }
    }

    /// Reports the state of a connection. Every link begins down, and no frame is made for one that
    /// is not ready. Ignored for a node that is not among [`links`](Self::links).
    pub fn handle_link(&mut self, now: Instant, node: NodeId, lane: Lane, state: LinkState) {
        self.set_time(now);
        let Some(peer) = self.context.peers.get_mut(&node) else { return };
        let was_down = peer.outbox(lane).state() == LinkState::Down;
        if (lane, peer.outbox(lane).state(), state)
            == (Lane::Log, LinkState::Busy, LinkState::Ready)
        {
            peer.outbox(lane).note_drained(now, &self.context.config.timing);
        }
        peer.outbox(lane).set_state(state);
        if lane == Lane::Log && state == LinkState::Down && !was_down {
            if peer.lose() {
                self.context.events.push_back(Event::PeerChanged { node, live: false });
            }
            self.shards.iter_mut().for_each(|shard| shard.lose_link(node, &mut self.context));
        } else if lane == Lane::Log && state != LinkState::Down && was_down {
            self.shards.iter_mut().for_each(|shard| shard.gain_link(node, &mut self.context));
        }
    }

    /// Takes a frame from an authenticated peer. On an error, close the connection.
    pub fn handle_frame(
        &mut self,
        now: Instant,
        from: NodeId,
        lane: Lane,
        frame: Bytes,
    ) -> Result<(), Malformed> {
        let route = Route { from, to: self.id() };
        self.set_time(now);
        let context = &mut self.context;
        let Some(peer) = context.peers.get_mut(&from) else { return Ok(()) };
        let (mut news, mut items) = (false, peer.open(lane, frame, route)?);
        // A heartbeat may show that this node must act on nothing more.
        items.sort_by_key(|item| !matches!(item, Item::NodeHeartbeat(_)));
        for item in items {
            let context = &mut self.context;
            match item {
                _ if context.failure.is_some() => break,
                Item::NodeHeartbeat(node_heartbeat) => {
                    if context.has_clock_stood(from, &node_heartbeat) {
                        self.halt(DiskError::Resumed);
                    }
                    self.context.hear_node_heartbeat(from, node_heartbeat);
                    news |= self.clock.is_news(&node_heartbeat.clock);
                }
                Item::Datagram(bytes) => context.events.push_back(Event::Received { from, bytes }),
                Item::Bulletin(bytes) => context.events.push_back(Event::Bulletin { from, bytes }),
                Item::NodeList(node_list) if self.shards[0].disowns(&node_list) => {}
                Item::NodeList(node_list) => context.learn(&node_list),
                Item::Rewound(session) => {
                    if context.outbox(from, Lane::Log).is_some_and(|it| it.session() == session) {
                        self.shards.iter_mut().for_each(|it| it.halt(DiskError::Resumed, context));
                    }
                }
                Item::Leavers(nodes) => context.leavers.extend(nodes),
                Item::Request(request) => self.shards[0].change_node_list(&request, context),
                // Raft allows any message to be lost. Taking these would only fill memory.
                Item::Replica(..) | Item::Detour(..) if context.disk_is_full => {}
                Item::Detour(route, bytes) => self.handle_detour(from, route, bytes),
                Item::Replica(shard, item) => {
                    self.may_fetch |= matches!(item, ShardItem::Fetch(..));
                    let shard = self.shards.get_mut(usize::from(shard.0));
                    shard.ok_or(Malformed("shard"))?.handle(from, item, context);
                }
            }
        }
        if news {
            self.review_clocks(now);
        }
        Ok(())
    }

    /// Passes a member's item on, or takes one that a member has passed on.
    fn handle_detour(&mut self, from: NodeId, route: Route, bytes: Bytes) {
        let context = &mut self.context;
        if !context.node_list.is_member(from) {
            return;
        }
        if route.to != context.config.id {
            let outbox = context.outbox(route.to, Lane::Log).filter(|_| route.from == from);
            outbox.into_iter().for_each(|it| it.push(&Item::Detour(route, bytes.clone())));
        } else if let Ok(Item::Replica(shard, item)) = Item::decode(&mut Reader(bytes), route)
            && let Some(shard) = self.shards.get_mut(usize::from(shard.0))
        {
            shard.handle_detour(route.from, item, context);
        }
    }

    /// Takes the disk's answer to a job.
    pub fn handle_done(&mut self, now: Instant, done: Done) {
        self.set_time(now);
        let context = &mut self.context;
        if matches!(done, Done::Full | Done::SnapshotWaits | Done::SnapshotSaved { .. }) {
            self.saving_since = None;
        }
        match done {
            Done::SnapshotWaits => {}
            Done::Written if context.failure.is_some() => self.writing_since = None,
            _ if context.failure.is_some() => {}
            Done::Written => {
                let since = self.writing_since.take().unwrap_or(context.awake);
                context.sync_times.note_write(context.awake - since);
                if std::mem::take(&mut context.disk_is_full) {
                    tracing::info!("the log has room again");
                }
                self.shards.awake_mut().for_each(|(_, shard)| shard.written(context));
                self.tenure.writes += 1;
                self.may_fetch = true;
            }
            Done::Full if self.writing_since.is_none() => {}
            Done::Full => {
                // A disk that answers has not hung.
                self.writing_since = Some(context.awake);
                if !std::mem::replace(&mut context.disk_is_full, true) {
                    tracing::error!("the disk is full, so the log waits for room");
                    self.shards.iter_mut().for_each(|shard| shard.withdraw(context));
                }
            }
            Done::Read(read, entries) => {
                let bytes = entries.iter().flatten().map(|entry| entry.data.len()).sum();
                context.read_times.end(Queue::Entries, Some(bytes), context.awake);
                self.shards[usize::from(read.shard.0)].entries_read(read, entries, context);
            }
            Done::SnapshotSaved { shard, index } => {
                self.shards[usize::from(shard.0)].snapshot_saved(index, context);
            }
            Done::SnapshotLoaded { shard, index, data } => {
                let bytes = data.as_ref().map(Bytes::len);
                context.read_times.end(Queue::Snapshots, bytes, context.awake);
                self.shards[usize::from(shard.0)].snapshot_loaded(index, data, context);
            }
            Done::Failed(error) => self.halt(error),
        }
    }

    /// Whether the log is waiting for room on the disk. Meanwhile this node neither leads, follows
    /// nor votes. It keeps its replica ids, so it goes on as a node that was cut off would.
    pub fn is_disk_full(&self) -> bool {
        self.context.disk_is_full
    }

    /// Runs whatever timers are due. It does no harm to call this early.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.set_time(now);
        if let Some(error) = self.context.failure.clone() {
            return self.halt(error);
        }
        for (_, shard) in self.shards.awake_mut() {
            shard.request_overdue_payloads(&mut self.context);
            shard.ask_if_due(&mut self.context);
            shard.log_confirmed(&mut self.context);
            shard.bypass_stalled_collectors(&mut self.context);
            shard.resume();
        }
        self.shards.rest_where(|it| it.is_idle(&self.context));
        if self.is_beat_due(now) {
            debug_assert_eq!(
                self.shards.iter().filter(|it| !it.is_idle(&self.context)).count(),
                self.shards.awake().count(),
                "a replica at rest has no work"
            );
            self.adapt_timeout(now - self.next_beat);
            self.next_beat = now + self.context.config.timing.heartbeat;
            self.beat();
            self.may_fetch = true;
        }
        if std::mem::take(&mut self.may_fetch) && !self.context.disk_is_full {
            self.fetch();
        }
    }

    /// The shards that are behind take turns at the peers that have room.
    fn fetch(&mut self) {
        let behind = self.shards.wake_where(|it| it.fetching_turn().is_some());
        let mut turns = Vec::from_iter(behind.filter_map(|it| Some((it.fetching_turn()?, it))));
        turns.sort_by(|a, b| a.0.cmp(&b.0));
        turns.into_iter().for_each(|(_, shard)| shard.fetch(&mut self.context));
    }

    /// When next to call [`handle_timeout`](Self::handle_timeout), and then to poll for output.
    pub fn poll_timeout(&self) -> Instant {
        let (now, timing) = (self.context.now, &self.context.config.timing);
        if self.context.failure.is_some() {
            return now + timing.heartbeat;
        }
        if !self.context.events.is_empty() || self.shards.awake().any(Replica::has_backlog) {
            return now;
        }
        let peers = self.context.peers.values().filter(|peer| peer.has_output());
        let frames = peers.flat_map(|peer| Lane::ALL.map(|lane| self.frame_due(peer, lane, now)));
        let shards = self.shards.awake().map(|it| it.timer_due(&self.context));
        frames.chain(shards).chain([self.write_due()]).flatten().fold(self.next_beat, Ord::min)
    }

    /// Whether [`handle_timeout`](Self::handle_timeout) would send node heartbeats.
    pub(crate) fn is_beat_due(&self, now: Instant) -> bool {
        now >= self.next_beat
    }

    fn frame_due(&self, peer: &Peer, lane: Lane, now: Instant) -> Option<Instant> {
        let due = peer.due(lane, now, &self.context.config.timing)?;
        Some(
            self.context
                .egress
                .next_bulk()
                .filter(|_| lane == Lane::Bulk)
                .map_or(due, |it| it.max(due)),
        )
    }

    /// The next job for the disk. One write carries all that every shard has gathered.
    pub fn poll_job(&mut self, now: Instant) -> Option<Job> {
        self.set_time(now);
        self.advance();
        if self.context.failure.is_some() {
            return self.take_last_write().map(Job::Write);
        }
        if self.write_due().is_some_and(|due| due <= now) {
            let parts: Vec<_> = self
                .shards
                .awake_mut()
                .filter_map(|(id, it)| Some((id, it.take_write()?)))
                .collect();
            if !parts.is_empty() {
                self.writing_since = Some(self.context.awake);
                if let Some((_, grown_bytes)) = &mut self.saving_since {
                    let entries = parts.iter().flat_map(|(_, part)| &part.entries);
                    *grown_bytes += entries.map(|entry| entry.data.len()).sum::<usize>();
                }
                self.next_write = now + self.context.config.timing.sync_gap;
                let ids = self.shards.iter().map(Replica::id).collect();
                // The marker is set once this write is done, and peers may then have heard of it.
                let tenure = Tenure { writes: self.tenure.writes + 1, ..self.tenure };
                let heard = self.context.peers.iter().map(|(node, it)| (*node, it.rewind.tenure));
                let votes = Votes { ids, tenure, heard: heard.collect() };
                return Some(Job::Write(Write { parts, votes, version: self.version() }));
            }
        }
        let Context { jobs, read_times, awake, .. } = &mut self.context;
        jobs.pop_front().inspect(|job| match job {
            Job::Read(_) => read_times.begin(Queue::Entries, *awake),
            Job::LoadSnapshot { .. } => read_times.begin(Queue::Snapshots, *awake),
            _ => {}
        })
    }

    /// Whether a node that was resumed has yet to cut off the entries that it could have made twice.
    pub(super) fn awaits_last_write(&self) -> bool {
        self.context.failure == Some(DiskError::Resumed)
            && match self.writing_since {
                Some(since) => self.context.awake < since + DISK_TIMEOUT,
                None => self.shards.iter().any(|it| it.start_of_own_tail().is_some()),
            }
    }

    fn take_last_write(&mut self) -> Option<Write> {
        if self.writing_since.is_some() || !self.awaits_last_write() {
            return None;
        }
        self.writing_since = Some(self.context.awake);
        let shards = self.shards.iter_mut().zip((0..).map(ShardId));
        let parts = shards.filter_map(|(it, id)| Some((id, it.take_last_write()?))).collect();
        Some(Write { parts, ..Write::default() })
    }

    /// Every shard's promise, if any is new. They must be put beside the restart marker before the
    /// next frame leaves.
    pub(crate) fn poll_promises(&mut self) -> Option<Vec<Promise>> {
        let is_new = std::mem::take(&mut self.context.has_new_promise);
        is_new.then(|| self.shards.iter().map(|it| it.promise).collect())
    }

    fn write_due(&self) -> Option<Instant> {
        let due = self.shards.awake().filter_map(|shard| shard.write_due(&self.context)).min();
        Some(due.filter(|_| self.writing_since.is_none())?.max(self.next_write))
    }

    /// The next frame to send. If the link cannot then take another, say so before polling again.
    pub fn poll_frame(&mut self, now: Instant) -> Option<Frame> {
        self.set_time(now);
        self.advance();
        loop {
            if self.due.is_empty() {
                let mut due = std::mem::take(&mut self.due);
                for (node, peer) in self.context.peers.iter().filter(|(_, it)| it.has_output()) {
                    let is_due =
                        |lane: &Lane| self.frame_due(peer, *lane, now).is_some_and(|t| t <= now);
                    due.extend(Lane::ALL.into_iter().filter(is_due).map(|lane| (*node, lane)));
                }
                self.due = due;
            }
            let (to, lane) = self.due.pop_front()?;
            let bytes = self.frame(to, lane, now);
            if self.context.failure.is_some() {
                return None;
            }
            if let Some(bytes) = bytes {
                if lane == Lane::Bulk {
                    self.context.egress.sent_bulk(bytes.len(), now);
                }
                self.traffic.count_frame(to, bytes.len());
                return Some(Frame { to, lane, bytes });
            }
        }
    }

    fn frame(&mut self, to: NodeId, lane: Lane, now: Instant) -> Option<Bytes> {
        let outbox = self.context.outbox(to, lane).filter(|it| it.state() == LinkState::Ready)?;
        if outbox.take_want() {
            self.shards
                .wake_where(Replica::leads)
                .for_each(|shard| shard.fill(to, &mut self.context));
        }
        self.context.outbox(to, lane)?.frame(now)
    }

    pub(crate) fn halt(&mut self, error: DiskError) {
        self.shards.iter_mut().for_each(|shard| shard.halt(error.clone(), &mut self.context));
    }
}
