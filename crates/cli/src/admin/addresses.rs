//! `hawser admin move`.

use anyhow::{Context, Result, bail};
use hawser_relay::admin::{NodeStatus, Order, Status};
use hawser_relay::federation::{Federation, Member, NodePlan};
use serde_json::json;

use super::console::{Console, Survey, joiners, member};
use super::nodes::give;
use super::reconcile;
use crate::exit::usage;
use crate::init;

pub(super) fn change(mut console: Console, specs: &[String]) -> Result<()> {
    let survey = console.checked_survey(&[])?;
    let all_moved = |console: &Console| -> Result<Vec<_>> {
        specs.iter().map(|spec| moved(&console.directory.federation, spec)).collect()
    };
    let moved = all_moved(&console)?;
    if let Ok((_, view)) = survey.best()
        && moved.iter().any(|node| is_taken(view, node))
        && let Some(conflict) = reconcile::conflict(&console.directory.federation, view)
    {
        return Err(usage(conflict));
    }
    // The cluster would take addresses that no `federation.toml` could then hold.
    console.directory.clone().update(&moved)?;
    let arrived = find_at_new_addresses(&mut console, &moved)?;
    check_one_at_a_time(&mut console, &moved, &arrived)?;

    // Only the directory has the addresses of a node that was never added. An `add` that reads the
    // list after this move is recorded must find them there.
    let survey = console.checked_survey(&[])?;
    let (_, view) = survey.best()?;
    let new = Vec::from_iter(moved.iter().filter(|node| view.node(&node.name).is_none()).cloned());
    if !new.is_empty() {
        console.directory.update(&new)?;
        console.directory.save()?;
    }
    record(&mut console, view.list_version, &moved, Console::checked_survey)?;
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
         Then copy federation.toml to every node, which finds the others by it if it loses its disk."
    );
    Ok(())
}

/// Asks these nodes at their new addresses, and from now on reaches there those that answer. After
/// a mistaken move, the directory may have no address at which any node does.
fn find_at_new_addresses(console: &mut Console, moved: &[Member]) -> Result<Survey> {
    let survey = console.ask(moved.iter());
    let arrived = moved.iter().filter(|node| survey.of(&node.name).is_some());
    console.directory.update(&Vec::from_iter(arrived.cloned()))?;
    Ok(survey)
}

/// Refuses to have a node started at a new address while another runs away from its listed one. The
/// first would dial the second only where it is not, and operators could reach neither.
fn check_one_at_a_time(console: &mut Console, moved: &[Member], arrived: &Survey) -> Result<()> {
    let mut survey = console.checked_survey(&[])?;
    let view = survey.best()?.1.clone();
    survey.0.extend(console.ask(joiners(&console.directory.federation, &view)).0);
    let is_named = |node: &NodeStatus| moved.iter().any(|it| it.name == node.name);
    let runs = |node: &NodeStatus| node.live || survey.of(&node.name).is_some();
    let is_in_place = |node: &NodeStatus| match is_named(node) {
        true => arrived.of(&node.name).is_some(),
        false => survey.0.iter().any(|(asked, status)| {
            status.is_ok() && asked.admin_address == node.entry.admin_address
        }),
    };
    let away = || view.nodes.iter().filter(|it| it.standing.is_member() && !is_in_place(it));
    let changes =
        |node: &&NodeStatus| moved.iter().any(|it| it.name == node.name && !shows(&view, it));
    for node in away().filter(changes) {
        // A node that is not named may only be out of the operator's reach, so that must leave a way.
        let mut others = away().filter(|it| it.id != node.id && runs(it));
        if let Some(other) = others.find(|it| is_named(it) || runs(node)) {
            bail!(
                "{0} could not reach {1}, which runs but does not answer where it would be listed. \
                 Move nodes one at a time, and start each at its new address before the next, or \
                 stop them first",
                node.name,
                other.name
            );
        }
    }
    Ok(())
}

/// Has the cluster record these nodes' addresses. For a node that is not on its list, that only
/// cancels an addition which waits on a node that is cut off.
pub(super) fn record(
    console: &mut Console,
    since: u64,
    nodes: &[Member],
    survey: fn(&mut Console, &[String]) -> Result<Survey>,
) -> Result<()> {
    for attempt in 0.. {
        let survey = survey(console, &[])?;
        let (asked, view) = survey.best()?;
        let free = || nodes.iter().filter(|node| !is_taken(view, node));
        // An identity never changes, so any node's word for that will do.
        if free().next().is_none() {
            break;
        }
        let names = || Vec::from_iter(free().map(|node| node.name.as_str())).join(", ");
        let orders = free().cloned().map(Order::Move).collect();
        let is_recorded = give(console, asked, since, orders).with_context(names)?;
        if is_recorded && view.ready && free().all(|node| shows(view, node)) {
            break;
        }
        if attempt == 10 {
            eprintln!("Waiting: the cluster has yet to record the change, which takes a majority.");
        }
        console.pause()?;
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
