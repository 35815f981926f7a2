//! `hawser admin drain-edge` and `revoke-edge`.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use hawser_relay::admin::{Decree, Order};
use hawser_relay::federation::{edge_name, is_edge_name};
use serde_json::json;

use super::console::{Console, Survey};
use crate::exit::usage;

/// Waits until the edge has stopped. One that is started again meanwhile is left alone.
pub(super) fn drain(console: &Console, name: &str) -> Result<()> {
    check_known(console, &console.survey(&[]), name)?;
    let (mut feeders, mut has_begun) = (BTreeSet::new(), false);
    loop {
        let survey = console.survey(&[]);
        survey.best()?;
        let mut is_over = true;
        for (node, status) in &survey.0 {
            for edge in status.iter().flat_map(|it| &it.edges).filter(|it| it.name == name) {
                feeders.insert(node.name.clone());
                is_over &= has_begun && !edge.draining;
                has_begun |= edge.draining;
                if !has_begun {
                    // It is repeated if it is lost.
                    _ = console.order::<()>(node, &Order::DrainEdge(edge_name(name)));
                }
            }
        }
        if is_over {
            // It may only be between relays, or it may have drained between two surveys.
            let mut feeders = feeders.iter().filter_map(|it| survey.of(it));
            ensure!(
                has_begun || feeders.any(|it| it.draining_edges.contains(name)),
                "no relay feeds edge {name} now, and it has not been told to drain. \
                 If it is running, repeat this or send it SIGTERM"
            );
            let text = format!("No relay feeds edge {name} now. Start it again to bring it back.");
            return console.say(json!({ "edge": name, "state": "drained" }), text);
        }
        console.pause()?;
    }
}

pub(super) fn revoke(console: &Console, name: &str, is_unlisted: bool) -> Result<()> {
    if !is_unlisted {
        check_known(console, &console.survey(&[]), name)?;
    }
    let why = "give the edge's name as it was certified: in lower case, and without .edge.invalid";
    ensure!(is_edge_name(name), usage(why));
    console.decree(Decree::RevokeEdge(edge_name(name)))?;
    if console.directory.edges().contains(name)
        && let Err(error) = console.directory.note_revoked_edge(name)
    {
        eprintln!("Warning: {error}. Delete that edge's folder.");
    }
    let text = format!("Edge {name} is revoked for good. Give its replacement another name.");
    console.say(json!({ "edge": name, "state": "revoked" }), text)
}

/// A slip in the name must not pass for success.
fn check_known(console: &Console, survey: &Survey, name: &str) -> Result<()> {
    let is_linked = survey.statuses().flat_map(|it| &it.edges).any(|it| it.name == name);
    let why = format!("no relay feeds an edge named {name}, and it has no folder here");
    ensure!(is_linked || console.directory.edges().contains(name), usage(why));
    Ok(())
}
