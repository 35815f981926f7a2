//! What every part of the archive works with: the world as the host describes it, the replicated
//! state, and the ways out.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;

use crate::{
    cache::Cache,
    config::Config,
    disk::space::DiskSpace,
    model::catalog::Catalog,
    model::fragment::{Content, Fragment},
    model::ids::{NodeId, SegmentId, ShardId},
    model::layout::Manifest,
    model::node_list::{Node, NodeList},
    model::stamp::Stamp,
    model::stats::Stats,
    output::Outbox,
    pace::Pace,
    planning::budget::Inventory,
    shard::Shard,
    transfer::Transfers,
};

pub(crate) struct Context {
    pub config: Config,
    pub me: NodeId,
    pub now: Duration,
    process: u64,
    pub node_list: NodeList,
    /// When each node last went down or came back. It may have had its disk changed just before.
    lapses: BTreeMap<NodeId, Duration>,
    /// The process of each other node that was last heard to have started.
    processes: BTreeMap<NodeId, u64>,
    /// What each node last said of its disk. One that is down keeps its last report.
    pub disk_space: BTreeMap<NodeId, DiskSpace>,
    /// Since when each node that has no room for fragments has had none.
    full_since: BTreeMap<NodeId, Duration>,
    pub leaders: Vec<Option<NodeId>>,
    pub shards: Vec<Shard>,
    /// The segments that were built here and stored last.
    pub recent: Cache<SegmentId>,
    /// No segment older than this has a keeper.
    pub kept_since_ms: u64,
    pub transfers: Transfers,
    pub pace: Pace,
    pub outbox: Outbox,
    /// Only the counters are kept up to date.
    pub stats: Stats,
}

impl Context {
    pub(crate) fn new(config: Config, me: NodeId, shards: u16, seed: u64) -> Self {
        Self {
            me,
            now: Duration::ZERO,
            process: seed,
            node_list: NodeList::default(),
            lapses: BTreeMap::new(),
            processes: BTreeMap::new(),
            disk_space: BTreeMap::new(),
            full_since: BTreeMap::new(),
            leaders: vec![None; shards.into()],
            shards: (0..shards.into()).map(|index| Shard::new(ShardId::at(index))).collect(),
            recent: Cache::new(config.recent_bytes),
            kept_since_ms: 0,
            transfers: Transfers::new(&config, me, seed),
            pace: Pace::default(),
            outbox: Outbox::new(me),
            stats: Stats::default(),
            config,
        }
    }

    pub(crate) fn set_nodes(&mut self, nodes: Vec<Node>) {
        let lapsed = nodes.iter().filter(|node| node.live != self.node_list.is_live(node.id));
        self.lapses.extend(lapsed.map(|node| (node.id, self.now)));
        nodes.iter().for_each(|node| _ = self.lapses.entry(node.id).or_insert(self.now));
        nodes.iter().for_each(|node| self.transfers.set_live(node.id, node.live));
        self.node_list = NodeList::new(nodes);
    }

    pub(crate) fn set_time(&mut self, now: Duration) {
        self.now = now;
        self.transfers.set_time(now);
    }

    pub(crate) fn tick(&mut self) {
        self.pace.review(self.now);
        self.transfers.farthest = self.pace.pressure.farthest;
        self.transfers.tick(&mut self.outbox);
    }

    /// Asks for the pieces that there is room for, and says whether there were any.
    pub(crate) fn ask(&mut self) -> bool {
        self.transfers.ask(&mut self.pace, &mut self.outbox)
    }

    pub(crate) fn update_kept_since(&mut self) {
        let catalogs = self.shards.iter().map(Shard::catalog);
        let latest = catalogs.filter_map(|it| it.time_ms(it.retained().end.checked_sub(1)?));
        let age_ms = self.config.keeper_age.as_millis() as u64;
        self.kept_since_ms = latest.max().unwrap_or(0).saturating_sub(age_ms);
    }

    /// Whether a node has been down for so long that nothing waits for it any more.
    pub(crate) fn is_presumed_lost(&self, node: NodeId) -> bool {
        let overdue = |since: &Duration| self.now >= *since + self.config.presume_lost_after;
        !self.node_list.is_live(node) && self.lapses.get(&node).is_some_and(overdue)
    }

    pub(crate) fn set_disk_space(&mut self, node: NodeId, space: DiskSpace) {
        self.disk_space.insert(node, space);
        match space.takes_fragments() {
            true => _ = self.full_since.remove(&node),
            false => _ = self.full_since.entry(node).or_insert(self.now),
        }
    }

    /// Whether a node has been full for so long that, had it been down, it would be presumed lost.
    pub(crate) fn has_long_been_full(&self, node: NodeId) -> bool {
        self.full_since
            .get(&node)
            .is_some_and(|at| self.now >= *at + self.config.presume_lost_after)
    }

    /// A new process is a lapse, though the node was never seen to be down.
    pub(crate) fn note_process(&mut self, node: NodeId, process: u64) {
        if node != self.me && self.processes.insert(node, process) != Some(process) {
            self.lapses.insert(node, self.now);
        }
    }

    /// Whether a node has gone down or come back since this time.
    pub(crate) fn has_lapsed(&self, node: NodeId, since: Duration) -> bool {
        self.lapses.get(&node).is_some_and(|at| *at > since)
    }

    /// Whether what a node said after this time still stands, as it has been up all along.
    pub(crate) fn is_steady(&self, node: NodeId, since: Duration) -> bool {
        self.node_list.is_live(node) && !self.has_lapsed(node, since)
    }

    pub(crate) fn stamp(&self) -> Stamp {
        Stamp { process: self.process, at: self.now }
    }

    /// When an echoed stamp was made, unless that was by an earlier process.
    pub(crate) fn made_at(&self, stamp: Stamp) -> Option<Duration> {
        (stamp.process == self.process).then_some(stamp.at)
    }

    pub(crate) fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len()).map(ShardId::at)
    }

    pub(crate) fn leads(&self, shard: ShardId) -> bool {
        self.leaders[shard.index()] == Some(self.me)
    }

    pub(crate) fn catalog(&self, shard: ShardId) -> &Catalog {
        self.shards[shard.index()].catalog()
    }

    pub(crate) fn inventory(&self) -> Inventory {
        let usage = self.shards.iter().flat_map(|shard| shard.catalog().usage());
        let mut inventory: Inventory = usage.map(|(it, bytes)| (it.needed, bytes)).collect();
        let catalogs = self.shards.iter().map(Shard::catalog);
        inventory.most_ever_needed = catalogs.map(|it| it.most_ever_needed).max().unwrap_or(0);
        inventory
    }

    pub(crate) fn manifest(&self, segment: SegmentId) -> Option<Manifest> {
        self.catalog(segment.shard).manifest(segment.number)
    }

    pub(crate) fn is_expired(&self, segment: SegmentId) -> bool {
        segment.number < self.catalog(segment.shard).floor()
    }

    /// The fragment that this node should hold of a segment.
    pub(crate) fn own_fragment(&self, segment: SegmentId) -> Option<Fragment> {
        self.manifest(segment)?.fragment_of(segment, self.me)
    }

    /// Whether no manifest, present or future, can call on this node for the fragment.
    ///
    /// The floor and a segment's generation only rise, so what is obsolete at any point of the log
    /// is obsolete for good, however far behind this node is.
    pub(crate) fn is_obsolete(&self, fragment: &Fragment) -> bool {
        let superseded = |manifest: Manifest| {
            // A node that has no slot yet may be given any.
            let possible = manifest.template(fragment.segment).at(fragment.position);
            let own = manifest.fragment_of(fragment.segment, self.me).unwrap_or(possible);
            fragment.generation <= manifest.generation && own != *fragment
        };
        self.is_expired(fragment.segment) || self.manifest(fragment.segment).is_some_and(superseded)
    }

    /// A whole segment, if it is in memory.
    pub(crate) fn segment(&self, id: SegmentId) -> Option<(Content, &Bytes)> {
        match self.shards[id.shard.index()].unstored().get(&id.number) {
            Some(segment) => Some((segment.content, &segment.bytes)),
            None => self.recent.peek(&id).and_then(|it| Some((self.manifest(id)?.content, it))),
        }
    }
}
