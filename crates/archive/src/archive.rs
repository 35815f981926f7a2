//! The archive's face: it takes the host's calls, and routes events between the parts.

mod blobs;
mod long_term;
mod reads;
mod snapshots;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;

use crate::{
    cache::Cache,
    config::Config,
    context::Context,
    disk::space::DiskSpace,
    job::{Done, Outcome},
    leader::coordinator::SegmentCoordinator,
    leader::deposits::Deposits,
    leader::inventory_poll::InventoryPoll,
    leader::repair::Repairs,
    model::blob::BlobName,
    model::control::Control,
    model::format::FormatError,
    model::fragment::{Flaw, Fragment},
    model::ids::{Extent, NodeId, SegmentId, ShardId, Stream},
    model::layout::{Manifest, Spreads},
    model::message::{MAX_REPORTED, Message, Report},
    model::node_list::Node,
    model::stats::{Health, Stats},
    model::tail::{NewRecord, Packer},
    output::{Fault, Output},
    planning::budget::Inventory,
    read::fetch::Fetches,
    read::keeper::RegionCache,
    read::publication::Changes,
    read::reads::Reads,
    read::refill::Refill,
    replica::arrival::RestartBarrier,
    replica::holder::Holder,
    replica::local_inventory::LocalInventory,
    replica::scrub::Scrub,
    replica::server::Server,
    replica::share::{Debts, Share},
    transfer::{Miss, PIECE_BYTES},
};

const TICK: Duration = Duration::from_millis(100);

/// Blobs that stay in memory however small their cache, or each slice of one would fetch it all.
const LEAST_BLOBS: usize = 4;

/// One node's share of the history store.
///
/// # Calling contract
///
/// - [`append`](Self::append), [`apply`](Self::apply) and [`expire`](Self::expire) change
///   replicated state. Call them only while applying committed log entries, with the same
///   arguments in the same order on every node.
/// - After a batch of calls of any kind, drain [`poll`](Self::poll). Call [`tick`](Self::tick) at
///   the [`deadline`](Self::deadline); it is the only way in which time enters.
/// - To snapshot a shard, [`capture`](Self::capture) it between two log entries, together with
///   your own state. Save the pair, send it to a peer or trim the log to it only once it
///   [`is_safe`](Self::is_safe). To load one, [`restore`](Self::restore) it and replay the log from
///   there. A new archive is at the start of every log.
///
/// No call blocks, and none does work in proportion to the bytes retained. A call panics if its
/// shard is out of range.
pub struct Archive {
    context: Context,
    next_tick: Duration,
    changes: Changes,
    reads: Reads,
    fetches: Fetches,
    holder: Holder,
    server: Server,
    local_inventory: LocalInventory,
    arrivals: RestartBarrier,
    debts: Debts,
    scrub: Scrub,
    keeper: RegionCache,
    refill: Refill,
    inventory_poll: InventoryPoll,
    repairs: Repairs,
    coordinator: SegmentCoordinator,
    deposits: Deposits,
    blob_reads: BTreeMap<Extent, BlobName>,
    blob_cache: Cache<BlobName>,
}

impl Archive {
    /// The largest datagram that the archive sends.
    pub const MAX_DATAGRAM: usize = PIECE_BYTES as usize + 128;

    /// An archive of `shards` empty shards on node `me`. Call [`tick`](Self::tick) and
    /// [`set_nodes`](Self::set_nodes) next. `seed` must differ on every start.
    pub fn new(config: Config, me: NodeId, shards: u16, seed: u64) -> Self {
        let shards = ShardId::TIERS * shards;
        let context = Context::new(config.clone(), me, shards, seed);
        Self {
            deposits: Deposits::default(),
            blob_reads: BTreeMap::new(),
            blob_cache: Cache::new(config.blob_cache_bytes).keeping(LEAST_BLOBS),
            next_tick: Duration::ZERO,
            changes: Changes::default(),
            reads: Reads::new(config.cache_bytes / 4, 0, 0),
            fetches: Fetches::default(),
            holder: Holder::new(),
            server: Server::default(),
            local_inventory: LocalInventory::new(shards),
            arrivals: RestartBarrier::new(&context),
            debts: Debts::new(shards),
            scrub: Scrub::new(&config, seed),
            keeper: RegionCache::new(),
            refill: Refill::new(&config),
            inventory_poll: InventoryPoll::new(shards),
            repairs: Repairs::new(shards),
            coordinator: SegmentCoordinator::new(&config, shards),
            context,
        }
    }

    /// Gives the whole node list, this node included, whenever it or a node's liveness changes.
    ///
    /// To change the list safely, mark nodes as [joining or leaving](crate::Role), wait until
    /// every shard's [`health`](Self::health) [allows](Health::allows_change) it, and only then change who votes. A node
    /// that is gone for good can simply be left out.
    pub fn set_nodes(&mut self, nodes: Vec<Node>) {
        self.context.set_nodes(nodes);
        self.changes.nodes = true;
    }

    /// Gives a node's latest report of its disk. This node's own is among them, and must give its
    /// [`keeper_bytes`](Self::keeper_bytes) as the cache.
    pub fn set_disk_space(&mut self, node: NodeId, space: DiskSpace) {
        self.context.set_disk_space(node, space);
        if node == self.context.me {
            self.keeper.set_disk_space(&space, &mut self.context);
        }
    }

    /// The size of the whole segments that this node keeps for its region.
    pub fn keeper_bytes(&self) -> u64 {
        self.keeper.bytes()
    }

    /// A node's latest report of its disk, if there has been one.
    pub fn disk_space(&self, node: NodeId) -> Option<DiskSpace> {
        self.context.disk_space.get(&node).copied()
    }

    /// Says which node leads a shard, as far as this node knows. A wrong belief costs only time,
    /// but name this node itself only once it has applied all that earlier leaders logged.
    pub fn set_leader(&mut self, shard: ShardId, leader: Option<NodeId>) {
        shard.tiers().into_iter().for_each(|it| self.context.leaders[it.index()] = leader);
        self.arrivals.leader_changed(shard, &mut self.context);
    }

    /// Adds a record to a stream. Its number must be above every earlier one of that stream.
    pub fn append(
        &mut self,
        shard: ShardId,
        stream: Stream,
        number: u64,
        time_ms: u64,
        data: Bytes,
    ) {
        self.append_all(
            shard,
            &data,
            &[NewRecord { stream, number, time_ms, range: 0..data.len() }],
        );
    }

    /// The same for many records, whose data is in one buffer. All of the buffer stays in memory
    /// until they are sealed, so it should hold little else.
    pub fn append_all(&mut self, shard: ShardId, data: &Bytes, records: &[NewRecord]) {
        self.append_to_pack(shard, data, records, None);
    }

    /// The same, and has the job that builds their segment pack them. Reads give them packed from then on.
    pub fn append_to_pack(
        &mut self,
        shard: ShardId,
        data: &Bytes,
        records: &[NewRecord],
        packer: Option<Packer>,
    ) {
        let Context { shards, outbox, config, pace, .. } = &mut self.context;
        pace.pressure.log_bytes += data.len() as u64;
        let state = &mut shards[shard.index()];
        state.append(data, records, packer, outbox);
        if state.tail().bytes() >= config.seal_bytes {
            self.coordinator.consider_seal(shard, &mut self.context);
        }
    }

    /// Applies a committed entry that some node's archive [proposed](Output::Propose).
    /// An entry that cannot be read changes nothing.
    pub fn apply(&mut self, shard: ShardId, entry: &[u8]) -> Result<(), FormatError> {
        let Context { shards, outbox, .. } = &mut self.context;
        let state = &mut shards[shard.index()];
        match Control::decode(entry)? {
            Control::Seal { segment } => state.seal(segment, outbox),
            Control::Manifest { segment, manifest } => self.store(shard, segment, manifest),
            Control::LongTermSeal { segment } => {
                shards[shard.long_term().index()].seal(segment, outbox);
            }
            Control::LongTermManifest { segment, manifest } => {
                self.store(shard.long_term(), segment, manifest);
            }
            Control::Reserve { blob, since_ms } => {
                shards[shard.annex().index()].reserve(blob, since_ms);
                self.deposits.advance(&mut self.coordinator, &mut self.context);
            }
            Control::Arrival { node, process } => {
                state.note_arrival(node, process);
                self.handle_arrival(shard, node, process);
            }
            Control::Extend { newcomers, staying } => {
                self.changes.shards.extend([shard, shard.long_term()]);
                for shard in shard.tiers() {
                    self.context.shards[shard.index()].extend(&newcomers, &staying);
                    if newcomers.contains(&self.context.me) {
                        self.local_inventory.touch_all(shard, &self.context);
                    }
                }
            }
            Control::AnnexManifest { segment, manifest } => {
                let (annex, first) = (&mut shards[shard.annex().index()], manifest.generation == 1);
                if annex.store(segment, manifest) {
                    self.local_inventory.touch(SegmentId { shard: shard.annex(), number: segment });
                    if let Some(blob) = annex.register().get(segment).filter(|_| first) {
                        outbox.push(Output::BlobStored(shard, blob.name));
                    }
                }
            }
        }
        Ok(())
    }

    fn store(&mut self, shard: ShardId, number: u64, manifest: Manifest) {
        if self.context.shards[shard.index()].store(number, manifest) {
            self.local_inventory.touch(SegmentId { shard, number });
            self.retire_stored(shard);
        }
    }

    /// The nodes that the last verdict on a shard counts on, though this one does not hear them.
    pub fn unheard_holders(&self, shard: ShardId) -> Vec<u32> {
        let holders = shard.tiers().into_iter().flat_map(|it| self.inventory_poll.holders(it));
        holders.filter(|id| !self.context.node_list.is_live(*id)).map(|id| id.0).collect()
    }

    /// For each of a shard's segments of which this node lacks its fragment, how many fragments that
    /// needs. `None` if it lacks too many to go through.
    pub fn lacking_needs(&self, shard: ShardId) -> Option<Vec<u16>> {
        let mut needs = Vec::new();
        for shard in shard.tiers() {
            let (catalog, mut lacking) =
                (self.context.catalog(shard), self.local_inventory.lacking(shard));
            let manifests = lacking.by_ref().take(MAX_REPORTED).flat_map(|it| catalog.manifest(it));
            needs.extend(manifests.map(|it| it.layout.needed));
            if lacking.next().is_some() {
                return None;
            }
        }
        Some(needs)
    }

    /// How a shard's history and blobs are spread over the nodes.
    pub fn spreads(&self, shard: ShardId) -> Spreads {
        let layouts = shard.tiers().map(|it| self.context.catalog(it).layouts());
        layouts.into_iter().flatten().map(|it| (it.needed, it.sharers())).collect()
    }

    /// If an entry gives nodes fragments to hold, how many of them its segment needs. It is zero for
    /// one that gives new nodes fragments of all segments.
    pub fn needed_by(entry: &[u8]) -> Option<u16> {
        match Control::decode(entry).ok()? {
            Control::Extend { .. } => Some(0),
            control => Some(control.as_manifest()?.layout.needed),
        }
    }

    /// Drops the oldest segments, as long as all their records are older than `before_time_ms`.
    ///
    /// A segment spans at most an hour of log time, so a record outlives its due by no more.
    /// Whatever must last longer, such as the latest checkpoint, has to be appended again in time.
    pub fn expire(&mut self, shard: ShardId, before_time_ms: u64) {
        let Context { shards, outbox, .. } = &mut self.context;
        if shards[shard.index()].expire(before_time_ms, outbox) {
            self.local_inventory.floor_rose(shard, &self.context);
            self.keeper.evict(&mut self.context);
            self.retire_stored(shard);
        }
    }

    /// Asks for a seal ahead of size and age, so that the log can be trimmed. Only a leader heeds it.
    pub fn seal_soon(&mut self, shard: ShardId) {
        self.coordinator.seal_soon(shard, &mut self.context);
    }

    fn handle_arrival(&mut self, shard: ShardId, node: NodeId, process: u64) {
        if self.arrivals.applied(shard, node, process, &mut self.context) {
            self.debts.arrived(shard, &mut self.local_inventory, &mut self.context);
        }
    }

    /// Takes a datagram from another node's archive.
    pub fn handle_datagram(&mut self, from: NodeId, datagram: Bytes) -> Result<(), FormatError> {
        let context = &mut self.context;
        let (message, payload) = Message::decode(datagram, context.shards.len())?;
        match message {
            Message::Get(piece) => match self.coordinator.supply(from, &piece, context.now) {
                Some(bytes) => {
                    context.outbox.send_datagram(from, Message::Got(piece).encode(bytes))
                }
                None => self.server.request(from, piece, &payload, context),
            },
            Message::Got(piece) => {
                self.holder.report_progress(from, &piece, context);
                context.transfers.answered(from, &piece, Ok(payload));
            }
            Message::Absent(piece) => context.transfers.answered(from, &piece, Err(Miss::Absent)),
            Message::Unreadable(piece) => {
                context.transfers.answered(from, &piece, Err(Miss::of_unreadable(&payload)));
            }
            Message::Hold { fragment, supplied, asked } => {
                self.holder.hold((from, asked), fragment, supplied, context);
            }
            Message::Held { fragment, asked } => {
                if let Some(asked) = context.made_at(asked) {
                    self.repairs.repaired(from, fragment.segment);
                    self.coordinator.held(from, &fragment, asked, context);
                }
            }
            Message::Call { shard, .. } if context.leaders[shard.index()] != Some(from) => {}
            Message::Call { shard, called, verdict, helpers } => {
                verdict.into_iter().for_each(|it| self.inventory_poll.verdict(shard, it, context));
                let (made, audited) = (context.stamp(), self.local_inventory.audited(shard));
                let lacking = self.local_inventory.lacking(shard).take(MAX_REPORTED).collect();
                let holds_share = self.debts.share() == Share::Held;
                let lacks_only_lost = self.local_inventory.lacks_only_lost(shard, context);
                let report =
                    Report { shard, called, made, audited, lacking, holds_share, lacks_only_lost };
                context.outbox.send(from, &Message::Report(report));
                self.repairs.ask(
                    shard,
                    (&helpers, called),
                    &self.local_inventory,
                    &self.holder,
                    context,
                );
            }
            Message::Rebuild { shard, segments } => {
                self.repairs.requested(shard, from, segments, context.now);
            }
            Message::Report(report) => self.inventory_poll.report(from, report, context),
            Message::Arrive { shard, process } => {
                self.arrivals.requested(shard, from, process, context);
            }
            Message::Pulling(fragment) => self.coordinator.pulling(from, &fragment, context.now),
            Message::Rebuilding(segment) => self.repairs.begun(segment, context.now),
            Message::Lost(fragment) => self.local_inventory.give_up(fragment, context),
        }
        Ok(())
    }

    /// Takes the result of a job that this archive gave out.
    pub fn handle_done(&mut self, done: Done) {
        let context = &mut self.context;
        match done.0 {
            Outcome::Built { shard, built } => {
                let Context { shards, outbox, .. } = context;
                shards[shard.index()].built(built, outbox);
                self.holder.resume(shard, context);
                self.coordinator.place_sealed(shard, context);
                self.retire_stored(shard);
            }
            Outcome::Written { fragment, result } if fragment.is_kept() => {
                self.keeper.written(fragment, result, context);
            }
            Outcome::Written { fragment, result } => {
                if result.is_ok() {
                    self.local_inventory.written(&fragment, context);
                }
                self.holder.written(fragment, result, context);
            }
            Outcome::Served { to, datagram, unreadable } => {
                self.server.served(to, datagram, context);
                if let Some((fragment, flaw)) = unreadable {
                    self.unreadable(fragment, flaw);
                }
            }
            Outcome::Scrubbed { fragment, flaw } if fragment.is_kept() => {
                flaw.into_iter().for_each(|flaw| self.discard_copy(fragment, flaw));
            }
            Outcome::Scrubbed { fragment, flaw } => {
                if let Some(flaw) = flaw {
                    self.local_inventory.unreadable(fragment, flaw, context);
                }
                match self.debts.checked(&fragment) {
                    true => self.debts.review(&self.local_inventory, context),
                    false => self.scrub.checked(&fragment, context),
                }
            }
            Outcome::Listed { shard, bucket, result } => {
                for fragment in self.local_inventory.listed(shard, bucket, result, context) {
                    self.holder.rebuild(fragment, context);
                }
                self.debts.review(&self.local_inventory, context);
            }
            Outcome::Unreadable(fragment, flaw) => self.unreadable(fragment, flaw),
            Outcome::Assembled { extent, bytes } => self.fetches.assembled(extent, bytes, context),
            Outcome::Encoded { template, fragments } => {
                self.coordinator.encoded(&template, fragments, context);
            }
            Outcome::Cleaned(Ok(())) => {}
            Outcome::Cleaned(Err(error)) => context.outbox.push(Output::Fault(Fault::Disk(error))),
            Outcome::RemovedKept(copies, result) => self.keeper.removed(&copies, result, context),
            Outcome::ListedKept(found) => self.keeper.listed(found, context),
        }
    }

    fn unreadable(&mut self, fragment: Fragment, flaw: Flaw) {
        if !fragment.is_kept() {
            self.local_inventory.unreadable(fragment, flaw, &mut self.context);
        } else if flaw == Flaw::Missing {
            self.keeper.recheck(fragment, &mut self.context);
        } else {
            self.discard_copy(fragment, flaw);
        }
    }

    fn discard_copy(&mut self, copy: Fragment, flaw: Flaw) {
        if flaw != Flaw::Starved && self.keeper.discard(copy, flaw, &mut self.context) {
            self.refill.restart();
        }
    }

    /// When [`tick`](Self::tick) is next due.
    pub fn deadline(&self) -> Duration {
        self.next_tick
    }

    /// Gives the time, on a monotonic clock with any origin. Calling early is cheap.
    pub fn tick(&mut self, now: Duration) {
        let context = &mut self.context;
        context.set_time(now);
        self.server.advance(context);
        if now < self.next_tick {
            return;
        }
        self.next_tick = now + TICK;
        context.tick();
        self.fetches.tick(context);
        self.local_inventory.tick(context);
        self.arrivals.tick(context);
        self.debts.review(&self.local_inventory, context);
        self.scrub.tick(context);
        context.update_kept_since();
        self.keeper.tick(self.debts.share() == Share::Held, context);
        if self.keeper.is_reconciled() {
            self.refill.tick(&self.keeper, &mut self.fetches, context);
        }
        self.inventory_poll
            .tick(|shard, context| self.coordinator.horizon(shard, context), context);
        self.coordinator.tick(&mut self.repairs, &mut self.fetches, context);
        self.deposits.advance(&mut self.coordinator, context);
    }

    /// The next thing for the host to do.
    pub fn poll(&mut self) -> Option<Output> {
        while self.context.outbox.outputs.is_empty() && self.step() {}
        self.context.outbox.outputs.pop_front()
    }

    /// Whether this node holds its fragment of all that was stored before this process started.
    /// Until it does, it must be counted as one of the minority that may be lost.
    pub fn share(&self) -> Share {
        self.debts.share()
    }

    /// Whether it has applied its arrival in every log, and so knows of all that was stored before.
    pub fn has_arrived(&self) -> bool {
        self.debts.has_arrived()
    }

    /// How safe the shard's history and blobs are under the present node list, if its leader has
    /// said lately and no node that it counted on is known to have been down since.
    pub fn health(&self, shard: ShardId) -> Option<Health> {
        let [records, blobs, long_term] = shard.tiers().map(|shard| {
            let (health, _) = self.inventory_poll.health(shard, &self.context)?;
            let is_whole = self.local_inventory.whole(shard).is_some();
            // What this node lacks can only disprove a verdict that counts on it.
            let is_counted = self.inventory_poll.holders(shard).any(|it| it == self.context.me);
            let allows_change =
                !is_counted || self.local_inventory.lacks_only_lost(shard, &self.context);
            Some(health.and(Health { settled: is_whole, allows_change, ..health }))
        });
        Some(records?.and(blobs?).and(long_term?))
    }

    /// How old the shard's [`health`](Self::health) is. It allows for every disk that was lost
    /// before then, so to act on it, wait for one that is younger than the question: a second or two.
    pub fn health_age(&self, shard: ShardId) -> Option<Duration> {
        let as_of = |shard| Some(self.inventory_poll.health(shard, &self.context)?.1);
        Some(self.context.now.saturating_sub(shard.tiers().into_iter().map(as_of).min()??))
    }

    /// How much history is not yet known to outlast a minority since nodes left the list, leaving out
    /// any that the disks have no room to mend. A removal is done when this is zero.
    pub fn exposed_bytes(&self) -> u64 {
        let context = &self.context;
        let Some(rule) = self.coordinator.redundancy(context) else {
            return self.inventory().bytes();
        };
        context.shard_ids().map(|it| self.inventory_poll.exposed_bytes(it, &rule, context)).sum()
    }

    /// How much of a shard only its log keeps safe. Stop appending if this grows without end.
    pub fn unstored_bytes(&self, shard: ShardId) -> usize {
        self.record_tiers(shard).into_iter().map(|it| it.unstored_bytes()).sum()
    }

    /// The part of that which waits only for this node's own jobs, and for no later entry of the
    /// log. Stop applying the log while this is large.
    pub fn unbuilt_bytes(&self, shard: ShardId) -> usize {
        self.record_tiers(shard).into_iter().map(|it| it.unbuilt_bytes()).sum()
    }

    /// All that is stored, by how it is coded.
    pub fn inventory(&self) -> Inventory {
        self.context.inventory()
    }

    /// This node's figures.
    pub fn stats(&self) -> Stats {
        let mut stats = self.context.stats.clone();
        for shard in &self.context.shards {
            shard.add_to(&mut stats);
        }
        stats.cache_bytes = (self.context.recent.bytes()
            + self.reads.cache_bytes()
            + self.blob_cache.bytes()) as u64;
        stats.keeper_bytes = self.keeper.bytes();
        stats.lacking_fragments = self.local_inventory.lacking_count();
        stats.audited = self.local_inventory.is_complete(&self.context);
        stats.lost_fragments = self.local_inventory.lost_count();
        let is_unreadable = |shard| self.inventory_poll.is_unreadable(shard, &self.context);
        let owners = self.context.shard_ids().filter(|shard| *shard == shard.owner());
        stats.unreadable_shards =
            owners.filter(|it| it.tiers().into_iter().any(is_unreadable)).count() as u64;
        stats.short_of_space = self.coordinator.is_short_of_space(&self.context);
        stats.pending_reads = self.reads.pending_count();
        stats
    }

    /// Passes one event from one part to another, if any waits.
    fn step(&mut self) -> bool {
        let context = &mut self.context;
        if let Some(datagram) = context.outbox.loopback.pop_front() {
            let me = context.me;
            self.handle_datagram(me, datagram).expect("our own datagrams are well formed");
        } else if let Some((transfer, pieces)) = context.transfers.poll() {
            if self.holder.awaits(transfer) {
                self.holder.pulled(transfer, pieces.ok(), context);
            } else {
                self.fetches.transferred(transfer, pieces, context);
            }
        } else if let Some((extent, bytes)) = self.fetches.poll(context) {
            self.coordinator.fetched(&extent, &bytes, context);
            let bytes = bytes.ok();
            self.reads.fetched(extent, bytes.clone(), &mut self.fetches, context);
            self.refill.fetched(&extent, bytes.as_ref(), &mut self.keeper, context);
            self.blob_fetched(&extent, bytes.as_ref());
        } else {
            return context.ask();
        }
        true
    }

    /// Moves the segments that no longer depend on the log into the caches. It follows every build,
    /// manifest and expiry, so the reader is told of those here.
    fn retire_stored(&mut self, shard: ShardId) {
        let context = &mut self.context;
        for (id, bytes) in context.shards[shard.index()].take_stored(&mut context.outbox) {
            self.local_inventory.touch(id);
            self.changes.stored.push(id);
            self.keeper.offer(id, &bytes, context);
            let evicted = context.recent.insert(id, bytes);
            if !evicted.is_empty() {
                context.outbox.discard(evicted);
            }
        }
        self.changes.shards.insert(if shard.is_annex() { shard.owner() } else { shard });
        context.outbox.push(Output::Stored(shard.owner()));
    }
}
