//! What whoever ran the workload saw, beside what the devices did.

use std::collections::BTreeMap;

use hawser_workload::{DeviceId, FaultKind, GroupId, Time};
use serde::{Deserialize, Serialize};

use crate::relay_metrics::RelayMetrics;
use crate::search::Searched;
use crate::violation::Violation;

/// Everything that goes into a report but is not in the record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observations {
    /// The workload's name, for headings.
    pub name: String,
    /// Whether the system under test has no keys, so that its epochs only say who is a member.
    pub keyless: bool,
    /// The faults that struck, in order of time.
    pub faults: Vec<Struck>,
    /// What the relay's nodes used.
    pub relay: RelayUse,
    /// What they counted, from time 0 to the end of traffic.
    pub relay_metrics: RelayMetrics,
    /// What the edges used, if there were any. They have no disks.
    pub edges: Option<RelayUse>,
    /// What they counted, likewise.
    pub edge_metrics: RelayMetrics,
    /// The most that the nodes held on each of the workload's `days`.
    pub days: Vec<Footprint>,
    /// The load generator's CPU time from time 0 to the end of traffic.
    pub client_cpu_s: f64,
    /// The 99th percentile of how long a frame that had reached its phone waited for a CPU.
    pub frame_lag_p99_ms: f64,
    /// By the name of each `[[link]]`, what it carried to its devices from warm-up on.
    pub down_bytes: BTreeMap<String, u64>,
    /// Messages decrypted from time 0 to the end of traffic: by devices on relays, and on edges.
    pub decrypted_by_tier: [u64; 2],
    /// How many devices shared nothing with any other.
    pub independent_devices: u64,
    /// How many were still connecting, catching up or waiting for an answer at the very end.
    pub unsettled_devices: u64,
    /// The attacks of P6.
    pub attacks: Vec<Attack>,
    /// What came of a hostile member's attack, if there was one.
    pub besieged: Option<Besieged>,
    /// The search of P8, if there were disks to search.
    pub searched: Option<Searched>,
    /// Broken promises found by other means.
    pub violations: Vec<Violation>,
}

impl Observations {
    /// Those of relays and of edges.
    pub(crate) fn unplanned_exits(&self) -> u32 {
        self.relay.unplanned_exits + self.edges.map_or(0, |it| it.unplanned_exits)
    }

    /// Adds another part's. Parts that know of the same faults and relays do not count them twice.
    pub(crate) fn merge(&mut self, other: Self) {
        if other.faults.len() > self.faults.len() {
            self.faults = other.faults;
        }
        if other.relay.cpu_s > self.relay.cpu_s {
            (self.relay, self.edges) = (other.relay, other.edges);
        }
        self.client_cpu_s += other.client_cpu_s;
        self.frame_lag_p99_ms = self.frame_lag_p99_ms.max(other.frame_lag_p99_ms);
        self.decrypted_by_tier =
            [0, 1].map(|it| self.decrypted_by_tier[it] + other.decrypted_by_tier[it]);
        for (link, bytes) in other.down_bytes {
            *self.down_bytes.entry(link).or_default() += bytes;
        }
        self.independent_devices += other.independent_devices;
        self.unsettled_devices += other.unsettled_devices;
        self.attacks.extend(other.attacks);
        self.besieged = self.besieged.or(other.besieged);
        self.violations.extend(other.violations);
        if let Some(searched) = other.searched {
            self.searched.get_or_insert_default().merge(searched);
        }
    }
}

/// A hostile member's attack on the largest group.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Besieged {
    /// How many requests it sent.
    pub requests: u64,
    /// Their size.
    pub bytes: u64,
    /// How many of its commits the group took.
    pub commits: u64,
    /// From when its removal was due until an honest member saw that done, if it ever was.
    pub removal_ms: Option<f64>,
}

/// A fault as it happened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Struck {
    /// When it struck, after any wait for a commit.
    pub at: Time,
    /// When it was undone, if it was.
    pub until: Option<Time>,
    /// What it did.
    pub kind: FaultKind,
    /// To which nodes.
    pub nodes: Vec<String>,
    /// To which edges. They excuse nothing, however many are down.
    pub edges: Vec<String>,
}

impl Struck {
    pub(crate) fn victims(&self) -> Vec<String> {
        [&self.nodes[..], &self.edges].concat()
    }
}

/// What the relay's nodes used, according to the operating system.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RelayUse {
    /// CPU time of all nodes, from time 0 to the end of traffic.
    pub cpu_s: f64,
    /// The peak resident memory of the largest node.
    pub peak_rss_mb: f64,
    /// The size of all nodes' disks.
    pub disk_bytes: u64,
    /// How often a node exited when no fault told it to.
    pub unplanned_exits: u32,
}

/// What the relay's nodes hold at one moment, according to the operating system.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Footprint {
    /// The resident memory of the largest node. A node that restarts cannot hide another's leak.
    pub rss_bytes: u64,
    /// What all nodes' archives take on disk, but for key history.
    pub history_bytes: u64,
    /// What key history takes, which outlasts any run.
    pub key_history_bytes: u64,
    /// The number of its files.
    pub key_history_files: u64,
    /// What their logs and snapshots take.
    pub log_bytes: u64,
    /// The other files on all their disks.
    pub files: u64,
    /// The descriptors of all nodes, but for devices' live connections and the logs' own files.
    pub open_files: u64,
}

impl Footprint {
    /// The greater of each figure.
    pub fn max(self, other: Self) -> Self {
        Self {
            rss_bytes: self.rss_bytes.max(other.rss_bytes),
            history_bytes: self.history_bytes.max(other.history_bytes),
            key_history_bytes: self.key_history_bytes.max(other.key_history_bytes),
            key_history_files: self.key_history_files.max(other.key_history_files),
            log_bytes: self.log_bytes.max(other.log_bytes),
            files: self.files.max(other.files),
            open_files: self.open_files.max(other.open_files),
        }
    }
}

/// An attacker, given a removed device's saved state and all the group's later records.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attack {
    /// Whose state it had.
    pub device: DeviceId,
    /// Of which group.
    pub group: GroupId,
    /// The first epoch that the device was not part of.
    pub epoch: u64,
    /// Whether it could read the epoch before, as it must for its failure to mean anything.
    pub control: bool,
    /// How many messages and commits of that epoch or later it tried.
    pub tried: u32,
    /// How many of those it opened.
    pub opened: u32,
}
