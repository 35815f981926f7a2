//! What replicating the log cost the network, by the relays' own counters.

use serde::{Deserialize, Serialize};

/// How much one node's counters grew.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NodeTraffic {
    log_bytes: u64,
    peer_bytes: u64,
    peer_frames: u64,
    wide_area_bytes: u64,
    wide_area_frames: u64,
    tcp_segments: u64,
}

impl NodeTraffic {
    /// `None` if the node lacks one of the counters.
    pub(crate) fn read(growth: impl Fn(&str) -> Option<u64>) -> Option<Self> {
        Some(Self {
            log_bytes: growth("log_bytes_total")?,
            peer_bytes: growth("peer_sent_bytes_total")?,
            peer_frames: growth("peer_sent_frames_total")?,
            wide_area_bytes: growth("wide_area_sent_bytes_total")?,
            wide_area_frames: growth("wide_area_sent_frames_total")?,
            tcp_segments: growth("tcp_sent_segments_total")?
                + growth("tcp_received_segments_total")?,
        })
    }
}

/// Keys of the report's `relay`. A figure over all nodes is unknown if any node's is, as leaving
/// one out would flatter it.
#[derive(Debug, Serialize)]
pub(crate) struct Replication {
    pub(crate) log_bytes: Option<u64>,
    wide_area_bytes: Option<u64>,
    wide_area_frames: Option<u64>,
    pub(crate) wide_area_crossings: Option<f64>,
    pub(crate) busiest_over_mean: Option<f64>,
    peer_bytes_by_node: Vec<Option<u64>>,
    peer_frames_by_node: Vec<Option<u64>>,
    tcp_segments_by_node: Vec<Option<u64>>,
}

impl Replication {
    pub(crate) fn of(nodes: &[Option<NodeTraffic>]) -> Self {
        let each = |figure: fn(NodeTraffic) -> u64| nodes.iter().map(move |node| node.map(figure));
        let sum = |figure| each(figure).sum::<Option<u64>>().filter(|_| !nodes.is_empty());
        let ratio = |a: Option<u64>, b: Option<u64>| Some(a? as f64 / b.filter(|b| *b > 0)? as f64);

        // Every node applies the whole log. The median leaves out those that lagged at either end.
        let mut applied = Vec::from_iter(each(|it| it.log_bytes).flatten());
        applied.sort_unstable();
        let log_bytes = applied.get(applied.len() / 2).copied();
        let wide_area_bytes = sum(|it| it.wide_area_bytes);
        let most = each(|it| it.peer_bytes).flatten().max();
        Self {
            log_bytes,
            wide_area_bytes,
            wide_area_frames: sum(|it| it.wide_area_frames),
            wide_area_crossings: ratio(wide_area_bytes, log_bytes),
            busiest_over_mean: ratio(
                most.map(|it| it * nodes.len() as u64),
                sum(|it| it.peer_bytes),
            ),
            peer_bytes_by_node: each(|it| it.peer_bytes).collect(),
            peer_frames_by_node: each(|it| it.peer_frames).collect(),
            tcp_segments_by_node: each(|it| it.tcp_segments).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(log: u64, peers: u64, wide_area: u64) -> Option<NodeTraffic> {
        NodeTraffic::read(|name| match name {
            "log_bytes_total" => Some(log),
            "peer_sent_bytes_total" => Some(peers),
            "wide_area_sent_bytes_total" => Some(wide_area),
            _ => Some(1),
        })
    }

    #[test]
    fn the_log_counts_once_and_what_nodes_send_adds_up() {
        let all = Replication::of(&[node(100, 400, 300), node(130, 100, 50), node(90, 100, 50)]);
        assert_eq!((all.log_bytes, all.wide_area_bytes), (Some(100), Some(400)));
        assert_eq!((all.wide_area_crossings, all.busiest_over_mean), (Some(4.0), Some(2.0)));
    }

    #[test]
    fn no_total_leaves_out_a_node() {
        let some = Replication::of(&[node(100, 400, 300), None]);
        assert_eq!((some.wide_area_bytes, some.busiest_over_mean), (None, None));
        assert_eq!(some.peer_bytes_by_node, [Some(400), None]);
        assert_eq!(Replication::of(&[]).wide_area_bytes, None);
    }
}
