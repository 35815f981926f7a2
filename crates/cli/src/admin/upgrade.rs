//! `hawser admin finish-upgrade`, and what `status` says of versions.

use anyhow::{Result, anyhow, bail, ensure};
use hawser_protocol::V7;
use hawser_relay::admin::{NodeStatus, Order, OrderError, Status};
use serde_json::json;

use super::console::{Console, Survey};

pub(super) fn finish(console: &Console) -> Result<()> {
    let view: Status = console.order(&console.ready_node()?, &Order::Status)?;
    ensure!(view.cluster_version > 0, "the relays' release has no rolling upgrades");
    let (version, mut was_ordered) = (goal(&view), false);
    let is_raised = version > view.cluster_version;
    // Raising it again would hide that.
    super::rollback::check_version(console, &console.survey(&[]))?;
    loop {
        let survey = console.survey(&[]);
        let (_, view) = survey.best()?;
        if survey.statuses().all(|it| it.cluster_version < version) {
            if let Some(obstacle) = obstacle(view, version).or_else(|| old_edges(&survey)) {
                let doubt = if was_ordered { IN_DOUBT } else { "" };
                bail!("the cluster cannot go to version {version}: {obstacle}{doubt}");
            }
            let leader = view.shards.first().and_then(|shard| shard.leader.as_ref());
            if let Some(leader) = leader.and_then(|it| console.directory.federation.node(it)) {
                was_ordered = true;
                match console.order(leader, &Order::RaiseVersion(version)) {
                    Ok(()) | Err(OrderError::Unanswered(_)) => {}
                    Err(refusal) => return Err(refusal.into()),
                }
            }
        } else if survey.statuses().all(|it| !it.ready || it.cluster_version >= version) {
            break;
        }
        console.pause()?;
    }
    // An earlier run may have raised it, and been interrupted.
    if version > console.directory.finished_version()
        && let Err(error) = console.directory.set_finished_version(version)
    {
        eprintln!("Warning: {error}.");
    }
    let text = match is_raised {
        true => format!("The cluster is now at version {version}. No node can be rolled back."),
        false => format!("The cluster is at version {version}, the newest that its nodes support."),
    };
    console.say(json!({ "cluster_version": version, "raised": is_raised }), text)
}

const IN_DOUBT: &str = ". The order was given and may yet take effect, so roll no node back";

/// Fails if a node that is to be added runs a release that could not link with the others.
pub(super) fn check_can_join(survey: &Survey, view: &Status, name: &str) -> Result<()> {
    survey.of(name).and_then(|own| unsupported(own, view)).map_or(Ok(()), |why| Err(anyhow!(why)))
}

/// Why a node cannot link with the others, if that is for its release.
pub(super) fn unsupported(own: &Status, view: &Status) -> Option<String> {
    let (version, name) = (view.cluster_version, &own.name);
    // A release that does not say had no rolling upgrades.
    let newest = own.node(name)?.newest_version.unwrap_or(0);
    (version > 0 && !(version..=version + 1).contains(&newest)).then(|| {
        format!("the cluster is at version {version}, which the release on {name} does not support")
    })
}

/// A line for `status`.
pub(super) fn describe(survey: &Survey, view: &Status) -> String {
    let (version, goal) = (view.cluster_version, goal(view));
    match obstacle(view, goal).or_else(|| old_edges(survey)) {
        _ if version == 0 => String::new(),
        _ if version == goal => format!("Formats  are those of version {version}.\n"),
        Some(obstacle) => {
            format!("Formats  are those of version {version}. To go to {goal}, {obstacle}.\n")
        }
        None => format!(
            "Formats  are those of version {version}, and every node supports {goal}. Once you \
             will not roll back, run `hawser admin finish-upgrade`.\n"
        ),
    }
}

/// A node's release, and the highest version that it supports.
pub(super) fn release(own: &Status) -> String {
    match own.node(&own.name).and_then(|it| it.newest_version) {
        Some(newest) => format!("{} ({newest})", own.version),
        None => own.version.clone(),
    }
}

fn needed(view: &Status) -> impl Iterator<Item = &NodeStatus> {
    view.nodes.iter().filter(|node| node.standing.is_member() || node.votes > 0)
}

/// The version that an upgrade is heading for, or else the cluster's.
fn goal(view: &Status) -> u32 {
    needed(view).filter_map(|node| node.newest_version).fold(view.cluster_version, Ord::max)
}

/// From version 7 on, relays serve no edge that cannot pass on its devices' proofs.
fn old_edges(survey: &Survey) -> Option<String> {
    let old = survey.statuses().flat_map(|it| &it.edges).filter(|it| it.newest_version < V7);
    let names = Vec::from_iter(old.map(|it| &*it.name));
    (!names.is_empty())
        .then(|| format!("first upgrade or revoke these edges: {}", names.join(", ")))
}

fn obstacle(view: &Status, version: u32) -> Option<String> {
    let steps = [(true, "upgrade"), (false, "start or remove")].map(|(is_live, remedy)| {
        let behind = needed(view).filter(|node| node.newest_version < Some(version));
        let names = Vec::from_iter(behind.filter(|it| it.live == is_live).map(|it| &*it.name));
        (!names.is_empty()).then(|| format!("{remedy} {}", names.join(", ")))
    });
    let steps = Vec::from_iter(steps.into_iter().flatten());
    (!steps.is_empty()).then(|| format!("first {}", steps.join(", and ")))
}
