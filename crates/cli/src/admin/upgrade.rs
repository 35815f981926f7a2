//! `hawser admin finish-upgrade`, and what `status` says of versions.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hawser_relay::admin::{NodeStatus, Order, Status};
use serde_json::json;

use super::console::{Console, Survey};

const TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(100);

pub(super) fn finish(console: &Console) -> Result<()> {
    let view: Status = console.order(&console.ready_node()?, &Order::Status)?;
    ensure!(view.cluster_version > 0, "the relays run release 0.1.0, so upgrade them first");
    let (version, began) = (newest_version(&view), Instant::now());
    let is_raised = version > view.cluster_version;
    loop {
        let survey = console.survey(&[]);
        let (_, view) = survey.best()?;
        if survey.statuses().all(|it| it.cluster_version < version) {
            if let Some(obstacle) = obstacle(view, version) {
                bail!("the cluster cannot go to version {version}: {obstacle}");
            }
            let leader = view.shards.first().and_then(|shard| shard.leader.as_ref());
            if let Some(leader) = leader.and_then(|it| console.directory.federation.node(it)) {
                console.order::<()>(leader, &Order::RaiseVersion(version))?;
            }
        } else if survey.statuses().all(|it| !it.ready || it.cluster_version >= version) {
            break;
        }
        ensure!(began.elapsed() < TIMEOUT, "the cluster has not confirmed it; repeat this command");
        sleep(PAUSE);
    }
    let text = match is_raised {
        true => format!("The cluster is now at version {version}. No node can be rolled back."),
        false => format!("The cluster is at version {version}, the newest that its nodes support."),
    };
    console.say(json!({ "cluster_version": version, "raised": is_raised }), text)
}

/// Fails if a node that is to be added runs too old a release. It would stay joining for ever.
pub(super) fn check_can_join(survey: &Survey, view: &Status, name: &str) -> Result<()> {
    let (version, newest) =
        (view.cluster_version, survey.of(name).and_then(|own| own.node(name)?.newest_version));
    ensure!(
        newest.is_none_or(|newest| newest >= version),
        "the cluster is at version {version}, which the release on {name} does not support: upgrade it first"
    );
    Ok(())
}

/// A line for `status`.
pub(super) fn describe(view: &Status) -> String {
    let (version, newest) = (view.cluster_version, newest_version(view));
    match obstacle(view, newest) {
        _ if version == 0 => String::new(),
        _ if version == newest => format!("Version  is {version}.\n"),
        Some(obstacle) => {
            format!("Version  is {version}, and cannot be {newest} yet: {obstacle}.\n")
        }
        None => format!(
            "Version  is {version}, and every node supports {newest}. Once you will not roll back, \
             run `hawser admin finish-upgrade`.\n"
        ),
    }
}

/// A warning for `status`, which would otherwise show such nodes only as being waited for.
pub(super) fn left_on_first_release(survey: &Survey) -> Option<String> {
    let (old, new): (Vec<_>, Vec<_>) = survey.statuses().partition(|it| it.version == "0.1.0");
    let names = Vec::from_iter(old.iter().map(|it| &*it.name)).join(", ");
    (!old.is_empty() && !new.is_empty()).then(|| {
        format!("release 0.1.0 on {names} cannot link with the other nodes' release. Upgrade it.")
    })
}

fn members(view: &Status) -> impl Iterator<Item = &NodeStatus> {
    view.nodes.iter().filter(|node| node.standing.is_member())
}

/// The version that an upgrade is heading for, or else the cluster's.
fn newest_version(view: &Status) -> u16 {
    members(view).filter_map(|node| node.newest_version).fold(view.cluster_version, Ord::max)
}

fn obstacle(view: &Status, version: u16) -> Option<String> {
    let steps = [(true, "upgrade"), (false, "start or remove")].map(|(is_live, remedy)| {
        let behind = members(view).filter(|node| node.newest_version < Some(version));
        let names = Vec::from_iter(behind.filter(|it| it.live == is_live).map(|it| &*it.name));
        (!names.is_empty()).then(|| format!("{remedy} {}", names.join(", ")))
    });
    let steps = Vec::from_iter(steps.into_iter().flatten());
    (!steps.is_empty()).then(|| format!("first {}", steps.join(", and ")))
}
