//! What the relays' own metrics say of a run: where messages waited, what was sent, and what was refused.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::replication::{NodeTraffic, Replication};

/// How much each of the relays' counters grew during a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RelayMetrics {
    /// Over all nodes. A key is a metric's name with its labels, as on the page.
    sums: BTreeMap<String, f64>,
    /// For each node, unless it has restarted or did not answer.
    traffic: Vec<Option<NodeTraffic>>,
}

/// One stage of a message's way. A percentile is the upper bound of the bucket that holds it.
#[derive(Debug, PartialEq, Serialize)]
pub(crate) struct StageWait {
    pub(crate) n: u64,
    pub(crate) p50: f64,
    pub(crate) p99: f64,
}

const STAGES: [&str; 7] = ["request", "forward", "batch", "quorum", "apply", "gateway", "socket"];

impl RelayMetrics {
    /// Adds the difference between two readings of the next node's `/metrics`, if it gave both.
    /// If a counter fell, the node has restarted, and only what it counted since is known.
    pub fn add(&mut self, before: Option<&str>, after: Option<&str>) {
        let Some((before, after)) = before.zip(after) else { return self.traffic.push(None) };
        let (before, after) = (counters(before), counters(after));
        let has_restarted =
            after.iter().any(|(key, it)| before.get(key).is_some_and(|old| old > it));
        let growth = |key: &str| Some((after.get(key)? - before.get(key)?) as u64);
        self.traffic.push(NodeTraffic::read(growth).filter(|_| !has_restarted));
        // Nodes on one machine would each count all of its segments.
        for (key, value) in after.into_iter().filter(|(key, _)| !key.starts_with("tcp_")) {
            let earlier = before.get(key).filter(|_| !has_restarted).unwrap_or(&0.0);
            *self.sums.entry(key.into()).or_default() += value - earlier;
        }
    }

    pub(crate) fn replication(&self) -> Replication {
        Replication::of(&self.traffic)
    }

    /// The stages that have samples, with their waits in milliseconds.
    pub(crate) fn stages(&self) -> Vec<(&'static str, StageWait)> {
        STAGES.into_iter().filter_map(|stage| Some((stage, self.stage(stage)?))).collect()
    }

    /// The counters that grew, histograms apart.
    pub(crate) fn totals(&self) -> impl Iterator<Item = (&str, u64)> {
        let grown = self.sums.iter().filter(|(key, value)| key.contains("_total") && **value > 0.0);
        grown.map(|(key, value)| (key.as_str(), *value as u64))
    }

    fn stage(&self, stage: &str) -> Option<StageWait> {
        let prefix = format!("stage_seconds_bucket{{stage=\"{stage}\",le=\"");
        let bound = |key: &str| key.strip_prefix(&prefix)?.strip_suffix("\"}")?.parse::<f64>().ok();
        let buckets =
            Vec::from_iter(self.sums.iter().filter_map(|(key, n)| Some((bound(key)?, *n))));
        let n = buckets.iter().map(|(_, n)| *n).reduce(f64::max).filter(|n| *n > 0.0)?;
        let [p50, p99] = [0.5, 0.99].map(|share| {
            let enough = buckets.iter().filter(|(_, below)| *below >= share * n);
            enough.map(|(bound_s, _)| bound_s * 1000.0).fold(1e99, f64::min)
        });
        Some(StageWait { n: n as u64, p50, p99 })
    }
}

fn counters(page: &str) -> BTreeMap<&str, f64> {
    let samples = page.lines().filter_map(|line| line.strip_prefix("hawser_")?.rsplit_once(' '));
    let is_counter = |key: &str| key.contains("_total") || key.contains("_bucket{");
    samples
        .filter(|(key, _)| is_counter(key))
        .filter_map(|(key, it)| Some((key, it.parse().ok()?)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(pings: u64, buckets: [u64; 3]) -> String {
        let lines = ["0.01", "0.5", "+Inf"].into_iter().zip(buckets).map(|(le, n)| {
            format!("hawser_stage_seconds_bucket{{stage=\"quorum\",le=\"{le}\"}} {n}\n")
        });
        format!("hawser_connections 9\nhawser_pings_total {pings}\n{}", String::from_iter(lines))
    }

    #[test]
    fn nodes_are_summed_from_the_first_reading_or_from_a_restart() {
        let mut metrics = RelayMetrics::default();
        metrics.add(Some(&page(10, [500, 500, 500])), Some(&page(15, [560, 590, 590])));
        metrics.add(Some(&page(99, [0, 0, 0])), Some(&page(2, [0, 10, 10])));
        assert_eq!(Vec::from_iter(metrics.totals()), [("pings_total", 7)]);
        assert_eq!(metrics.stages(), [("quorum", StageWait { n: 100, p50: 10.0, p99: 500.0 })]);
    }
}
