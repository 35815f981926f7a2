//! `hawser admin move`.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use hawser_relay::admin::{Order, Status};
use hawser_relay::federation::{Federation, Member, NodePlan};
use serde_json::json;

use super::console::{Console, Survey, member};
use super::nodes::give;
use crate::exit::usage;
use crate::init;

const PAUSE: Duration = Duration::from_millis(300);

pub(super) fn change(mut console: Console, specs: &[String]) -> Result<()> {
    console.checked_survey(&[])?;
    let all_moved = |console: &Console| -> Result<Vec<_>> {
        specs.iter().map(|spec| moved(&console.directory.federation, spec)).collect()
    };
    let moved = all_moved(&console)?;
    // The cluster would take addresses that no `federation.toml` could then hold.
    console.directory.clone().update(&moved)?;

    record(&mut console, &moved, Console::checked_survey)?;
    // Other commands may have added, moved or forgotten these nodes during the wait.
    console.directory.save()?;
    let moved = all_moved(&console)?;
    console.directory.update(&moved)?;
    console.directory.save()?;
    for Member { name, address, peer_address, admin_address, .. } in &moved {
        console.say(
            json!({ "node": name, "devices": address, "peers": peer_address, "admin": admin_address }),
            format!("{name} is listed for devices at {address}, peers at {peer_address} and operators at {admin_address}."),
        )?;
    }
    eprintln!(
        "See that `[listen]` in its relay.toml agrees, and start it there.\n\
         Copy federation.toml to every node, which finds the others by it if it loses its disk."
    );
    Ok(())
}

/// Has the cluster record these nodes' addresses. For a node that is not on its list, that only
/// cancels an addition which waits on a node that is cut off.
pub(super) fn record(
    console: &mut Console,
    nodes: &[Member],
    survey: fn(&mut Console, &[String]) -> Result<Survey>,
) -> Result<()> {
    let mut since = None;
    for attempt in 0.. {
        let survey = survey(console, &[])?;
        let (asked, view) = survey.best()?;
        let mut is_done = view.ready;
        // The list of a node that is not ready may be out of date.
        since = since.or(view.ready.then_some(view.list_version));
        for node in nodes.iter().filter(|node| !is_taken(view, node)) {
            let order = Order::Since(since.unwrap_or(0), Order::Move(node.clone()).into());
            is_done &= give(console, asked, node, &order)? && shows(view, node);
        }
        if is_done {
            break;
        }
        if attempt == 10 {
            eprintln!("Waiting: the cluster has yet to record the change, which takes a majority.");
        }
        sleep(PAUSE);
    }
    Ok(())
}

/// Whether another node has this one's id or name, so that it can never be added.
fn is_taken(view: &Status, node: &Member) -> bool {
    let mut others = view.nodes.iter().map(|it| &it.entry).filter(|it| it.uid != node.uid);
    others.any(|it| it.id == node.id || it.name == node.name)
}

/// The node that `NAME,HOST[:PORT]` names, with those addresses.
fn moved(federation: &Federation, spec: &str) -> Result<Member> {
    let mistake = || usage("write a node as NAME,HOST or NAME,HOST:PORT");
    let (name, address) =
        spec.split_once(',').filter(|it| !it.1.contains(',')).ok_or_else(mistake)?;
    let node = member(federation, name)?.clone();
    let NodePlan { address, peer_address, admin_address, .. } =
        init::node_at(name, &node.region, address, 7400).context(format!("node \"{spec}\""))?;
    Ok(Member { address, peer_address, admin_address, ..node })
}

/// Whether the cluster's list needs no change. A node that was never added is not on it.
fn shows(view: &Status, node: &Member) -> bool {
    let listed = view.nodes.iter().map(|it| &it.entry).find(|it| it.uid == node.uid);
    listed.is_none_or(|listed| *listed == Member { listed: listed.listed, ..node.clone() })
}
