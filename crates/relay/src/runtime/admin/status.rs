//! `/status`: how the cluster looks from this node, as JSON.

use hawser_cluster::NodeId;
use serde_json::{Value, json};

use crate::config::Config;
use crate::runtime::shared::{Report, Shared};

pub(super) fn render(config: &Config, report: &Report, shared: &Shared) -> String {
    let (cluster, federation) = (&report.cluster, &config.federation);
    let name =
        |id: NodeId| cluster.nodes.iter().find(|it| it.node.id == id).map(|it| &it.node.name);
    let nodes = cluster.nodes.iter().map(|it| {
        json!({
            "id": it.node.id.0,
            "name": it.node.name,
            "region": it.node.region,
            "standing": format!("{:?}", it.standing).to_lowercase(),
            "live": it.live,
            "serving": it.serving,
            "votes": it.votes,
        })
    });
    let shards = cluster.shards.iter().zip(&report.history).map(|(it, history)| {
        json!({
            "shard": it.shard.0,
            "home": federation.regions[usize::from(federation.layout().home(it.shard.0))],
            "leader": it.leader.and_then(name),
            "term": it.term,
            "voter": it.voter,
            "first_index": it.first_index,
            "applied": it.applied,
            "lag": it.lag,
            "history": history,
        })
    });
    let status = json!({
        "name": config.file.name,
        "federation": federation.name,
        "version": env!("CARGO_PKG_VERSION"),
        "ready": report.ready,
        "waiting_for": (!report.ready).then(|| why_not_ready(report)),
        "time_ms": report.time_ms,
        "spare_nodes": cluster.spare_nodes,
        "connections": shared.gateways.iter().map(|it| it.figures().gateway.sessions).sum::<u64>(),
        "nodes": nodes.collect::<Value>(),
        "shards": shards.collect::<Value>(),
    });
    format!("{status:#}\n")
}

pub(super) fn why_not_ready(report: &Report) -> String {
    let otherwise = "catching up, leaving, or out of touch with a majority";
    report.cluster.cold_start.as_ref().map_or(otherwise.into(), ToString::to_string)
}
