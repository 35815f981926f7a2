//! All that the checks of one record found: small, and mergeable with other parts'.

use std::fs;
use std::path::Path;

use hawser_workload::{GroupId, Part, Plan};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::balance::Balance;
use crate::error::Error;
use crate::fingerprints::Fingerprints;
use crate::laggards::{self, Laggard, Positions};
use crate::measures::Measures;
use crate::observations::Observations;
use crate::overtime::Overtime;
use crate::pairs::Pairs;
use crate::relay_metrics::RelayMetrics;
use crate::violation::Violations;

/// What [`crate::check`] found in one part of a run, or in several merged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) run: Run,
    /// The indexes of the parts that it covers.
    pub(crate) parts: Vec<u32>,
    pub(crate) findings: Findings,
    pub(crate) overtime: Overtime,
    pub(crate) observations: Observations,
    pub(crate) laggards: Vec<Laggard>,
}

/// What a report needs to know of the workload. All parts of a run agree on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    fingerprint: u64,
    pub(crate) parts: u32,
    pub(crate) seed: u64,
    pub(crate) scale: f64,
    pub(crate) duration_s: f64,
    pub(crate) devices: u32,
    pub(crate) groups: u32,
    pub(crate) nodes: u32,
    pub(crate) skipped: u64,
    /// Each named group, with its name and starting size.
    pub(crate) named: Vec<(GroupId, String, usize)>,
}

impl Run {
    pub(crate) fn new(plan: &Plan, part: Part) -> Self {
        let workload = plan.workload();
        let named = workload.groups.iter().enumerate();
        Self {
            fingerprint: xxh3_64(format!("{workload:?}").as_bytes()),
            parts: part.count,
            seed: workload.seed,
            scale: workload.scale,
            duration_s: workload.duration_s,
            devices: workload.population.devices,
            groups: plan.groups().len() as u32,
            nodes: workload.cluster.nodes.iter().sum(),
            skipped: plan.skipped(),
            named: named
                .map(|(i, g)| (workload.group_id(i), g.name.clone(), g.size as usize))
                .collect(),
        }
    }
}

/// What has been read from some groups' events.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Findings {
    pub(crate) violations: Violations,
    pub(crate) measures: Measures,
    pub(crate) balance: Balance,
    pub(crate) pairs: Pairs,
    pub(crate) fingerprints: Fingerprints,
}

impl Findings {
    pub(crate) fn merge(&mut self, other: Self) {
        self.violations.merge(other.violations);
        self.measures.merge(other.measures);
        self.balance.merge(&other.balance);
        self.pairs.merge(other.pairs);
        self.fingerprints.merge(other.fingerprints);
    }
}

impl Summary {
    /// Writes it to a file of some tens of kilobytes, and 8 bytes more for each epoch that a commit
    /// began. Percentiles that are read from the file may be up to 1% high.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let mut small = self.clone();
        small.findings.measures.coarsen();
        let mut bytes = postcard::to_stdvec(&small).expect("a summary has no unsized sequence");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        fs::write(path, bytes).map_err(Error::at(path))
    }

    /// Reads what [`Summary::save`] wrote.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let bytes = fs::read(path).map_err(Error::at(path))?;
        (bytes.split_last_chunk())
            .filter(|(body, checksum)| xxh3_64(body).to_le_bytes() == **checksum)
            .and_then(|(body, _)| postcard::from_bytes(body).ok())
            .ok_or_else(|| Error::Damaged(path.into()))
    }

    /// Adds what the relays counted, which parts cannot see.
    pub fn set_relay_metrics(&mut self, metrics: RelayMetrics) {
        self.observations.relay_metrics = metrics;
    }

    /// The same for the edges.
    pub fn set_edge_metrics(&mut self, metrics: RelayMetrics) {
        self.observations.edge_metrics = metrics;
    }

    /// Names the devices that are behind, given where all of its own stood at the end. A part finds
    /// only those that another of its devices has passed, or that know of it, so do this again
    /// after a merge.
    pub fn name_laggards(&mut self, positions: &Positions) {
        self.laggards = positions.laggards(self.parts.len() == self.run.parts as usize);
        let measures = &mut self.findings.measures;
        positions.explain(&mut measures.slowest, &mut measures.stalls);
    }

    /// Merges the summaries of all the parts of a run.
    pub fn merge(parts: impl IntoIterator<Item = Self>) -> Result<Self, Error> {
        let all = Self::merge_some(parts)?;
        match (0..all.run.parts).find(|index| !all.parts.contains(index)) {
            Some(index) => Err(Error::Parts(format!("part {index} is missing"))),
            None => Ok(all),
        }
    }

    /// Merges those that there are. If any is missing, only the messages between these are checked
    /// across parts, and the report gives no verdict on the run.
    pub fn merge_some(parts: impl IntoIterator<Item = Self>) -> Result<Self, Error> {
        let mut parts = parts.into_iter();
        let mut all = parts.next().ok_or_else(|| Error::Parts("there are none".into()))?;
        for part in parts {
            if part.run != all.run {
                return Err(Error::Parts("their workloads or numbers of parts differ".into()));
            }
            all.parts.extend(part.parts);
            all.findings.merge(part.findings);
            all.overtime.merge(part.overtime);
            all.observations.merge(part.observations);
            all.laggards.extend(part.laggards);
        }
        laggards::keep_worst(&mut all.laggards);
        for index in 0..all.run.parts {
            let copies = all.parts.iter().filter(|&&part| part == index).count();
            if copies > 1 {
                return Err(Error::Parts(format!("part {index} is there {copies} times")));
            }
        }
        Ok(all)
    }
}
