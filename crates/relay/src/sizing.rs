//! What each node of a cluster needs for a given load, with the default settings.
//!
//! This is arithmetic on the code's own rules and on a few measured costs, which are the constants
//! below. `journal/decisions/sizes-are-computed.md` says how each was measured.

use std::time::Duration;

use hawser_archive::{DiskSpace, fragments_needed, space_to_fit};
use hawser_cluster::forwarding_pays;
use hawser_protocol::limits::{KEY_HISTORY_MS, LASTING_TREE_MS};
use hawser_protocol::wire::Retention;
use serde::Serialize;

use crate::config;
use crate::consensus::LIGHT_DEVICES;
use crate::gateway::Limits;
use crate::node::FileLimits;

/// What MLS, padding and the record's envelope add to a message. Packing takes a third of that off the
/// wire, and from version 7 on off the disk, so the figures for both are upper bounds.
const RECORD_OVERHEAD_BYTES: f64 = 254.0;
/// A connection's memory in the process. The kernel's buffers come on top.
const CONNECTION_BYTES: f64 = 12e3;
/// An edge's memory with no devices, and for each connection with the groups that it follows.
/// These two are from journal/decisions/an-edge-is-a-relay-without-its-node.md.
const EDGE_BYTES: f64 = 70e6;
const EDGE_CONNECTION_BYTES: f64 = 26e3;
/// A device's entry in the directory, its memberships and its share of trees, on every node.
const DEVICE_BYTES: f64 = 6.4e3;
/// What a device adds to key history each day: 8.3 KB of commits, an eighth as much in trees for those, and its
/// leaves in 0.4 more trees. This one is by Harborline's load model, and is not measured.
const DEVICE_DAY_KEY_BYTES: f64 = 10e3;
/// What loading the web app adds to key history: a commit, and its share of trees, in each group that
/// is then written to. This too is by the load model, in which that is two groups.
const PAGE_LOAD_KEY_BYTES: f64 = 3e3;
/// The archive's index, for each byte of history.
const INDEX_RATIO: f64 = 140e6 / 39e12;
/// Processor time to apply one message, which every node does, and to deliver it to one device.
const APPLY_S: f64 = 5e-6;
const DELIVERY_S: f64 = 15e-6;
/// The most gateway threads that a node runs by default.
const GATEWAYS: f64 = 4.0;

const MIB: f64 = (1 << 20) as f64;
const DAY_S: f64 = 86_400.0;

/// A cluster, and what is asked of it.
#[derive(Debug, Clone)]
pub struct Demand {
    /// How many nodes each region has. There must be at least one, and none may be zero.
    pub regions: Vec<usize>,
    /// How many edges each region has. If there are any, they hold all the connections.
    pub edges: Vec<usize>,
    /// Enrolled devices.
    pub devices: f64,
    /// How often a day the mean device loads the web app.
    pub page_loads: f64,
    /// Connections at the peak.
    pub connections: f64,
    /// Messages a second at the peak.
    pub peak_sends: f64,
    /// Messages a second over a whole day.
    pub mean_sends: f64,
    /// The mean size of a message's plaintext.
    pub message_bytes: f64,
    /// The devices that receive the mean message.
    pub recipients: f64,
    /// How long history is kept.
    pub retention: Duration,
    /// The files that are kept, before coding.
    pub file_bytes: f64,
}

/// What one node needs. Sizes are in bytes, and rates in bytes a second.
#[derive(Debug, Clone, Serialize)]
pub struct Sizes {
    /// A message as it is stored and sent.
    pub record: f64,
    /// All history, with what is held, key history and files, before coding.
    pub history: f64,
    /// One node's fragments of that.
    pub share: f64,
    /// The nodes whose loss the memory, processor and network allow for: the largest region, but no more than a minority.
    pub lost_nodes: usize,
    /// The least disk on which history outlasts a further minority after the largest has been lost.
    pub disk: f64,
    /// Memory, with every cache and backlog at its limit.
    pub memory: f64,
    /// Busy cores at the peak, after the loss.
    pub cores: f64,
    /// What a leader sends at the peak: with every node up, and after the loss.
    pub egress: [f64; 2],
    /// What the logs send between regions at the peak.
    pub wide_area: f64,
    /// What they send between regions in 30 days.
    pub wide_area_month: f64,
    /// A node's part of its region's cache of whole segments, for an hour at the peak.
    pub keeper_hour: f64,
    /// The same for the busiest stretch of `archive.keeper_hours`. The disk allows for it.
    pub keeper: f64,
    /// Seconds to read a node's share back once.
    pub scrub_s: f64,
    /// Seconds to rebuild an emptied disk.
    pub rebuild_s: f64,
    /// Seconds to code all history afresh.
    pub recode_s: f64,
    /// What an edge needs, if there are any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub edge: Option<EdgeSizes>,
}

/// What one edge needs at the peak, once the region with most edges is lost.
#[derive(Debug, Clone, Serialize)]
pub struct EdgeSizes {
    /// Its devices.
    pub connections: f64,
    /// Memory, with its caches full.
    pub memory: f64,
    /// Busy cores.
    pub cores: f64,
    /// What it takes from its relay, if its devices share no more groups than by chance.
    pub ingress: f64,
    /// What it sends to its devices.
    pub egress: f64,
}

impl Demand {
    /// Works out the sizes.
    pub fn sizes(&self) -> Sizes {
        let archive = config::Archive::default();
        let nodes: usize = self.regions.iter().sum();
        let largest = self.regions.iter().copied().max().unwrap_or(0);
        let smallest = self.regions.iter().copied().min().unwrap_or(0);
        let lost_nodes = largest.min((nodes - 1) / 2);

        let record = self.message_bytes + RECORD_OVERHEAD_BYTES;
        let kept_s = self.kept_s();
        let key_days = (kept_s + (KEY_HISTORY_MS + LASTING_TREE_MS) as f64 / 1000.0) / DAY_S;
        let daily_keys = DEVICE_DAY_KEY_BYTES + self.page_loads * PAGE_LOAD_KEY_BYTES;
        let keys = self.devices * daily_keys * key_days;
        let history = self.mean_sends * record * kept_s + keys + self.file_bytes;
        let share = history / fragments_needed(nodes) as f64;
        let left = nodes / 2 + 1;
        // Any majority of the nodes that are left must hold enough fragments.
        let needed = fragments_needed(nodes).min(left / 2 + 1);
        let keeper_hour = self.peak_sends * record * 3600.0 / smallest as f64;
        // No part of a day has more than the whole. Fragments that are whole segments need no keeper.
        let day = self.mean_sends * record * DAY_S / smallest as f64;
        let keeper = match fragments_needed(nodes) {
            1 => 0.0,
            _ => day.min(keeper_hour * f64::from(archive.keeper_hours)),
        };
        // The keeper's segments give way after a loss, so they need to fit only beside the usual share.
        let space =
            space_to_fit(history as u64, needed).max(space_to_fit((share + keeper) as u64, 1));

        let repair_rate = f64::from(archive.repair_mib_per_s) * MIB;
        let elsewhere = self.regions.iter().map(|own| own * (nodes - own)).sum::<usize>();
        let copies = |sends| match self.is_forwarded(sends * record) {
            true => (self.regions.len() - 1) as f64,
            false => elsewhere as f64 / nodes as f64,
        };
        let edge = self.edge(record);
        let deliveries = if edge.is_some() { 0.0 } else { self.recipients };
        Sizes {
            edge,
            record,
            history,
            share,
            lost_nodes,
            disk: space.saturating_add(DiskSpace::default_reserve(space)) as f64,
            memory: self.memory(history, nodes - lost_nodes, self.regions.len() * largest),
            cores: self.peak_sends
                * (APPLY_S + deliveries * DELIVERY_S / (nodes - lost_nodes) as f64),
            egress: [nodes, nodes - lost_nodes].map(|live| self.egress(record, live, nodes)),
            wide_area: self.peak_sends * record * copies(self.peak_sends),
            wide_area_month: self.mean_sends * record * copies(self.mean_sends) * 30.0 * DAY_S,
            keeper_hour,
            keeper,
            scrub_s: share / (f64::from(archive.scrub_mib_per_s) * MIB),
            rebuild_s: history / (repair_rate * (nodes - 1).max(1) as f64),
            recode_s: history / (repair_rate * self.leaders()),
        }
    }

    /// The edges that are left without the region that has most, unless that has them all.
    fn live_edges(&self) -> f64 {
        let (all, most) =
            (self.edges.iter().sum::<usize>(), self.edges.iter().copied().max().unwrap_or(0));
        (if most == all { all } else { all - most }) as f64
    }

    /// The recipients of the mean message that are not connected.
    fn absent(&self) -> f64 {
        self.recipients * (1.0 - self.connections / self.devices).max(0.0)
    }

    /// How many times the relays send the mean message on: to each edge that has a connected recipient
    /// or else to that recipient, and later for each who was away.
    fn copies_out(&self) -> f64 {
        let (edges, present) = (self.live_edges(), self.recipients - self.absent());
        let live =
            if edges == 0.0 { present } else { edges * (1.0 - (1.0 - 1.0 / edges).powf(present)) };
        live + self.absent()
    }

    fn edge(&self, record: f64) -> Option<EdgeSizes> {
        let edges = Some(self.live_edges()).filter(|edges| *edges > 0.0)?;
        let (connections, sends) = (self.connections / edges, self.peak_sends / edges);
        let cores = sends * self.recipients * DELIVERY_S;
        let caches =
            cores.ceil().clamp(1.0, GATEWAYS) * Limits::default().page_cache_mib as f64 * MIB;
        Some(EdgeSizes {
            connections,
            memory: EDGE_BYTES + caches + connections * EDGE_CONNECTION_BYTES,
            cores,
            ingress: sends * self.copies_out() * record,
            egress: sends * self.recipients * record,
        })
    }

    /// The age of the oldest record under a hold that is about to lapse, and a day to free it.
    fn kept_s(&self) -> f64 {
        let days = (self.retention.as_secs_f64() / DAY_S).ceil() as u32;
        let (setting, now_ms) = (Retention { serial: 1, days, ..Retention::default() }, u64::MAX);
        (now_ms - setting.held_from_ms(setting.hold_cutoff_ms(now_ms))) as f64 / 1000.0 + DAY_S
    }

    /// A small federation of over twelve nodes has one in each region.
    fn leaders(&self) -> f64 {
        if self.regions.iter().sum::<usize>() > 12 && self.devices < LIGHT_DEVICES as f64 {
            return self.regions.len() as f64;
        }
        let per_leader = config::Cluster::default().nodes_per_leader.get().into();
        self.regions.iter().map(|nodes| nodes.div_ceil(per_leader)).sum::<usize>() as f64
    }

    /// Whether a log of this many bytes a second has entries that enter each region only once.
    fn is_forwarded(&self, log: f64) -> bool {
        let largest = self.regions.iter().copied().max().unwrap_or(1);
        let pulse_s = f64::from(config::Cluster::default().pulse_ms) / 1000.0;
        let entry = log * pulse_s / (self.regions.len() * largest) as f64;
        self.regions.iter().all(|nodes| forwarding_pays(*nodes, entry as usize, false))
    }

    /// A leader sends its shards' logs, takes its turns to forward, and serves its part of the devices.
    /// What those missed while offline may first cross from another node, so it counts twice.
    fn egress(&self, record: f64, live: usize, nodes: usize) -> f64 {
        let leaders = (self.leaders() * live as f64 / nodes as f64).max(1.0);
        let copies = match self.is_forwarded(self.peak_sends * record) {
            true => 1.0 + self.regions.len() as f64 / leaders,
            false => (live - 1) as f64 / leaders,
        };
        let log = self.peak_sends * record * copies;
        log + self.peak_sends * (self.copies_out() + self.absent()) * record / live as f64
    }

    fn memory(&self, history: f64, live: usize, shards: usize) -> f64 {
        let archive = config::Archive::default();
        let caches_mib = f64::from(archive.recent_mib + archive.cache_mib + archive.file_cache_mib)
            + 5.0 * f64::from(FileLimits::default().upload_mib)
            + GATEWAYS * Limits::default().page_cache_mib as f64;
        let connections = if self.live_edges() > 0.0 { 0.0 } else { self.connections };
        let backlog_mib = shards as f64 * f64::from(archive.backlog_mib);
        (caches_mib + backlog_mib) * MIB
            + self.devices * DEVICE_BYTES
            + connections / live as f64 * CONNECTION_BYTES
            + history * INDEX_RATIO
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug YF3.
    #[test]
    fn a_disk_has_room_for_what_any_majority_must_hold_after_the_largest_minority_is_lost() {
        for (regions, holders) in [(vec![14, 13, 13], 11), (vec![3, 3, 3], 3), (vec![1; 7], 3)] {
            let demand = Demand {
                regions,
                edges: Vec::new(),
                devices: 1.0,
                page_loads: 0.0,
                connections: 1.0,
                peak_sends: 1000.0,
                mean_sends: 1000.0,
                message_bytes: 100.0,
                recipients: 1.0,
                retention: Duration::from_hours(30 * 24),
                file_bytes: 0.0,
            };
            let Sizes { history, disk, .. } = demand.sizes();
            assert!(disk >= space_to_fit(history as u64, holders) as f64, "{:?}", demand.regions);
        }
    }

    /// Bug SD6.
    #[test]
    fn sizes_allow_for_held_history_and_key_history() {
        let history = |mean_sends, page_loads| {
            let demand = Demand {
                regions: vec![3],
                edges: Vec::new(),
                devices: 1.0,
                page_loads,
                connections: 1.0,
                peak_sends: 1.0,
                mean_sends,
                message_bytes: 0.0,
                recipients: 1.0,
                retention: Duration::from_hours(30 * 24),
                file_bytes: 0.0,
            };
            demand.sizes().history
        };
        assert_eq!((history(1.0, 0.0) - history(0.0, 0.0)) / (RECORD_OVERHEAD_BYTES * DAY_S), 48.0);
        assert_eq!(history(0.0, 0.0) / DEVICE_DAY_KEY_BYTES, 785.0);
        assert_eq!((history(0.0, 1.0) - history(0.0, 0.0)) / PAGE_LOAD_KEY_BYTES, 785.0);
    }

    #[test]
    fn a_small_federation_of_many_nodes_is_sized_for_one_leader_a_region() {
        let leaders = |nodes, devices| {
            let demand = Demand {
                regions: vec![nodes; 3],
                edges: Vec::new(),
                devices,
                page_loads: 0.0,
                connections: 1.0,
                peak_sends: 1.0,
                mean_sends: 1.0,
                message_bytes: 0.0,
                recipients: 1.0,
                retention: Duration::from_hours(48),
                file_bytes: 0.0,
            };
            demand.leaders()
        };
        assert_eq!([leaders(13, 2e4), leaders(13, 2e6), leaders(4, 2e4)], [3.0, 15.0, 6.0]);
    }

    #[test]
    fn edges_take_the_deliveries_off_the_nodes_and_are_sized_for_the_loss_of_a_region() {
        let sizes = |edges: &[usize]| {
            let demand = Demand {
                regions: vec![3; 3],
                edges: edges.into(),
                devices: 2e5,
                page_loads: 0.0,
                connections: 8e4,
                peak_sends: 1e4,
                mean_sends: 1e3,
                message_bytes: 100.0,
                recipients: 64.0,
                retention: Duration::from_hours(48),
                file_bytes: 0.0,
            };
            demand.sizes()
        };
        let (alone, helped) = (sizes(&[]), sizes(&[6, 4, 4]));
        assert!(alone.edge.is_none() && sizes(&[0; 3]).edge.is_none());
        assert!(helped.cores < alone.cores / 10.0 && helped.egress[0] < alone.egress[0]);
        let edge = helped.edge.unwrap();
        assert!(edge.connections == 1e4 && edge.ingress < edge.egress);
    }
}
