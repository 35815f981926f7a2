//! `report.json`. Its keys are an interface (`workloads/REPORT.md`): add to them, but rename none.

use serde::Serialize;
use serde_json::{Value, json};

use super::figures::Figures;
use crate::observations::RelayUse;
use crate::replication::Replication;

#[derive(Serialize)]
struct Relay {
    #[serde(flatten)]
    used: RelayUse,
    #[serde(flatten)]
    replication: Replication,
}

pub(super) fn render(figures: &Figures) -> Value {
    let Figures { run, counts, observed, deliveries, .. } = figures;
    let violations = (figures.violations.iter()).map(
        |violation| json!({"promise": violation.promise.to_string(), "detail": violation.detail}),
    );
    let commits = run.named.iter().map(|(group, name, _)| {
        let commits = figures.commits(*group).map(|commit| {
            json!({
                "at_s": commit.at.as_secs(),
                "epoch": commit.epoch,
                "encryptions": commit.encryptions,
                "bytes": commit.bytes,
                "repair": commit.repair,
            })
        });
        (name, commits.collect::<Value>())
    });
    let faults = figures.faults().map(|(fault, stall)| {
        json!({
            "at_s": fault.at.as_secs(),
            "kind": fault.kind.name(),
            "nodes": fault.nodes,
            "edges": fault.edges,
            "stall_ms": stall.wait_ms,
            "longest_send": (stall.wait_ms > 0.0).then_some(stall),
        })
    });
    let moments = figures.moments.iter().map(|moment| {
        json!({
            "at_s": moment.at_s,
            "wait_ms": moment.wait,
            "excess_over_100_ms": moment.slow,
            "live_per_s": moment.live_per_s,
            "catch_up_per_s": moment.catch_up_per_s,
        })
    });
    let promises = figures.promises.iter().map(|standing| {
        let outcome = json!({"violations": standing.broken, "checked_against": standing.evidence});
        (standing.promise, outcome)
    });
    let links = figures.links.iter().map(|link| {
        let figures = json!({
            "excess_ms": object(link.excess.iter().map(|(group, waits)| (group, waits.spread()))),
            "entry_wait_ms": link.entry.spread(),
            "down_bytes": observed.down_bytes.get(&link.name),
        });
        (&link.name, figures)
    });
    json!({
        "workload": {
            "name": observed.name,
            "seed": run.seed,
            "scale": run.scale,
            "parts": run.parts,
            "partial": figures.partial,
            "skipped": run.skipped,
        },
        "violations": violations.collect::<Value>(),
        "promises": object(promises),
        "ending": figures.ending,
        "owed_at_end": figures.owed,
        "overtime": figures.overtime.map(|(lasted_s, owed)| json!({"lasted_s": lasted_s, "owed": owed})),
        "behind": figures.laggards,
        "slowest": figures.slowest,
        "sends": {"planned": counts.planned, "acknowledged": counts.acknowledged, "moot": counts.moot},
        "deliveries": {"live": counts.live, "catch_up": counts.catch_up},
        "wait_ms": object(deliveries.iter().map(|row| (&row.key, row.wait))),
        "excess_ms": object(deliveries.iter().map(|row| (&row.key, row.excess))),
        "unwatched_excess_ms": figures.unwatched,
        "change_wait_ms": object(figures.changes),
        "catch_up_wait_ms": object(figures.catch_up),
        "morning_wait_ms": object(figures.morning),
        "offline_ms": object(figures.offline),
        "uploads_per_rotation": figures.uploads_per_rotation(),
        "commits": object(commits),
        "faults": faults.collect::<Value>(),
        "over_time": moments.collect::<Value>(),
        "links": object(links),
        "push": figures.push,
        "attacker": observed.besieged,
        "relay": Relay { used: observed.relay, replication: observed.relay_metrics.replication() },
        "stage_wait_ms": object(observed.relay_metrics.stages()),
        "relay_counters": object(observed.relay_metrics.totals()),
        "decrypted_on": {"relays": observed.decrypted_by_tier[0], "edges": observed.decrypted_by_tier[1]},
        "edges": observed.edges,
        "edge_stage_wait_ms": object(observed.edge_metrics.stages()),
        "edge_counters": object(observed.edge_metrics.totals()),
        "days": figures.days,
        "still_growing": figures.growing,
        "clients": {
            "cpu_s": observed.client_cpu_s,
            "lateness_p99_ms": figures.lateness_p99_ms,
            "held_ms": figures.held,
            "frame_lag_p99_ms": observed.frame_lag_p99_ms,
            "independent_share": observed.independent_devices as f64 / f64::from(run.devices),
        },
    })
}

fn object(entries: impl IntoIterator<Item = (impl ToString, impl Serialize)>) -> Value {
    entries.into_iter().map(|(key, value)| (key.to_string(), json!(value))).collect()
}
