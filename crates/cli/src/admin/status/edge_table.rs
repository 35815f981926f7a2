//! The edges' part of `hawser admin status`.

use std::collections::BTreeMap;

use hawser_relay::admin::EdgeStatus;
use serde_json::{Value, json};

use super::{days_left, table};
use crate::admin::console::{Console, Survey};

const HEADINGS: [&str; 9] =
    ["EDGE", "REGION", "ADDRESS", "RELAY", "DEVICES", "GROUPS", "CERTIFICATE", "VERSION", "STATE"];

/// Each edge that a relay feeds or that has a folder here, as JSON and as text.
pub(super) fn describe(console: &Console, survey: &Survey) -> (Value, String) {
    let mut edges = BTreeMap::from_iter(console.directory.edges().into_iter().map(|it| (it, None)));
    let mut links = Vec::from_iter(
        survey.statuses().flat_map(|relay| relay.edges.iter().map(|it| (&*relay.name, it))),
    );
    // For a moment after an edge moves, two relays list it.
    links.sort_by_key(|(_, edge)| edge.serving);
    edges.extend(links.into_iter().map(|link| (link.1.name.clone(), Some(link))));
    let objects = edges.iter().map(|(name, link)| {
        (
            name.clone(),
            json!(link.map(|(relay, status)| json!({ "relay": relay, "status": status }))),
        )
    });
    let rows = edges.iter().map(|(name, link)| row(name, *link, survey.is_edge_revoked(name)));
    let rows = Vec::from_iter([HEADINGS.map(String::from)].into_iter().chain(rows));
    (
        Value::Object(objects.collect()),
        if edges.is_empty() { String::new() } else { table(&rows) + "\n" },
    )
}

fn row(name: &str, link: Option<(&str, &EdgeStatus)>, is_revoked: bool) -> [String; 9] {
    let Some((relay, edge)) = link else {
        let state = if is_revoked { "revoked" } else { "not linked" };
        return [name, "-", "-", "-", "-", "-", "-", "-", state].map(String::from);
    };
    let state = match edge {
        EdgeStatus { draining: true, .. } => "draining",
        EdgeStatus { serving: true, .. } => "ready",
        _ => "starting",
    };
    [
        name.into(),
        edge.region.clone(),
        edge.address.clone(),
        relay.into(),
        edge.connections.to_string(),
        edge.groups.to_string(),
        days_left(edge.certificate_expires_s),
        edge.version.clone(),
        state.into(),
    ]
}
