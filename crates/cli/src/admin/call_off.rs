//! `hawser admin call-off` and `acknowledge-call-off`.
//!
//! A call-off voids every order that is not in the log yet. But a leader may have logged one as it
//! lost its majority, and that is committed first. So the command reverts what it withdrew and
//! then finds recorded, with an ordinary compare-and-set. It leaves a change that any node had on
//! record before the command began, as that may have been confirmed to somebody.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Result, ensure};
use hawser_relay::admin::{NodeState, NodeStatus, Order, Status, Withdrawn};
use hawser_relay::federation::Member;
use serde_json::json;

use super::console::{Console, Survey};
use super::nodes::give;

pub(super) fn run(mut console: Console) -> Result<()> {
    // Each node as it was first seen, or as it was last seen joining or leaving.
    let mut before = BTreeMap::new();
    let (mut withdrawn, mut since, mut attempts) = (Vec::new(), None, 0);
    let saved = console.directory.federation.nodes.clone();
    let began = Instant::now();
    let (mut after, survey, elapsed_ms) = loop {
        let elapsed_ms = began.elapsed().as_millis() as u64;
        let survey = console.checked_survey(&[])?;
        console.skip_silent(&survey);
        let (_, view) = survey.best()?;
        // The list of a node that is not ready may be out of date.
        since = since.or(view.ready.then_some(view.list_version));
        let shows = |it: &Status| since.is_some_and(|since| it.called_off_in > since);
        if !shows(view) {
            for node in &view.nodes {
                if node.standing.is_changing() || !before.contains_key(&node.id) {
                    before.insert(node.id, node.clone());
                }
            }
            // Every node is told, so that no order that waits on one can be recorded first.
            let order = Order::CallOff(view.list_version);
            for (node, _) in survey.0.iter().filter(|(_, status)| status.is_ok()) {
                for change in console.order::<Vec<Withdrawn>>(node, &order).unwrap_or_default() {
                    if withdrawn.iter().all(|(known, _)| *known != change) {
                        let was = view.nodes.iter().find(|it| it.id == change.node).cloned();
                        withdrawn.push((change, was));
                    }
                }
            }
        } else if survey.statuses().filter(|it| it.ready).all(shows) {
            break (view.clone(), survey, elapsed_ms);
        }
        attempts += 1;
        if attempts == if since.is_some() { 10 } else { 1 } {
            eprintln!("Waiting: the cluster has yet to record that, which takes a majority.");
        }
        console.pause()?;
    };
    let unconfirmed = withdrawn.iter().filter(|(it, _)| !is_older(&survey, it.node, elapsed_ms));
    let reverts = unconfirmed.filter_map(|(it, was)| revert(it, was.as_ref()?, &after, &saved));
    let reverts = Vec::from_iter(reverts);
    if !reverts.is_empty() {
        after = record(&mut console, after.called_off_in, &reverts)?;
        let moved_back = reverts.iter().filter_map(|order| match order {
            Order::Move(node) => after.node(&node.name).map(|it| it.entry.clone()),
            _ => None,
        });
        console.directory.update(&Vec::from_iter(moved_back))?;
        console.directory.save()?;
    }
    report(&mut console, before.into_values(), &after, withdrawn.len())
}

/// Whether some node that is ready has had its present entry for this one for so long.
fn is_older(survey: &Survey, id: u16, age_ms: u64) -> bool {
    let seen = survey.statuses().filter(|it| it.ready).flat_map(|it| &it.nodes);
    seen.filter(|it| it.id == id).any(|it| it.changed_ms_ago.is_none_or(|ago| ago > age_ms))
}

/// The order that reverts a withdrawn change, if it was recorded ahead of the call-off.
fn revert(change: &Withdrawn, was: &NodeStatus, after: &Status, saved: &[Member]) -> Option<Order> {
    let node = after.node(&was.name)?;
    let is_at = |other: &Member| has_same_addresses(&node.entry, other);
    match (&change.moved, was.standing, node.standing) {
        // A move that the folder had saved was confirmed by other nodes than these.
        (Some(moved), ..) if is_at(moved) && !is_at(&was.entry) && !saved.iter().any(is_at) => {
            Some(Order::Move(was.entry.clone()))
        }
        (None, NodeState::Active, NodeState::Draining) => Some(Order::Add(node.entry.clone())),
        (None, NodeState::Draining, NodeState::Active) => Some(Order::Drain(node.entry.uid)),
        _ => None,
    }
}

fn has_same_addresses(one: &Member, other: &Member) -> bool {
    *one == Member { listed: one.listed, ..other.clone() }
}

/// Gives orders until they are on record, and returns a view that shows them.
fn record(console: &mut Console, since: u64, orders: &[Order]) -> Result<Status> {
    loop {
        let survey = console.checked_survey(&[])?;
        console.skip_silent(&survey);
        if give(console, survey.best()?.0, since, orders.into())? {
            return Ok(console.checked_survey(&[])?.best()?.1.clone());
        }
        console.pause()?;
    }
}

/// Says what was called off, and fails if the cluster made a change first.
fn report(
    console: &mut Console,
    before: impl Iterator<Item = NodeStatus>,
    after: &Status,
    withdrawn: usize,
) -> Result<()> {
    use NodeState::{Active, Dead, Draining, Joining, Leaving, Removed};
    let (mut missed, mut undone) = (Vec::new(), 0);
    for was in before {
        let Some(node) = after.node(&was.name) else { continue };
        let outcome = match (was.standing, node.standing) {
            (Leaving, Active | Draining) => "is no longer leaving",
            (Joining, Removed) => "is removed, and may be switched off",
            (Dead, _) => continue,
            (old, new) => {
                let has_changed = old != new || !has_same_addresses(&was.entry, &node.entry);
                missed.extend(has_changed.then_some(was.name));
                continue;
            }
        };
        undone += 1;
        console.set_listed(&node.name, node.standing.is_member());
        console.say(
            json!({ "node": node.name, "outcome": outcome }),
            format!("{} {outcome}.", node.name),
        )?;
    }
    ensure!(
        missed.is_empty(),
        "too late for {}: the cluster made that change first. See `hawser admin status`",
        missed.join(", ")
    );
    if undone > 0 {
        return Ok(());
    }
    ensure!(withdrawn > 0, "no node is joining or leaving");
    console.say(
        json!({ "withdrawn": withdrawn }),
        "The change had not been recorded yet, and is withdrawn.",
    )
}

/// Fails if the cluster has called off a change by itself, and the operator has yet to answer that.
pub(super) fn check_none_aborted(view: &Status) -> Result<()> {
    let names = Vec::from_iter(aborted(view).map(|node| node.name.as_str()));
    ensure!(
        names.is_empty(),
        "the cluster CALLED OFF the addition or removal of {}, as most nodes of the next list were \
         down or full. Repeat the command, or run `hawser admin acknowledge-call-off`",
        names.join(", ")
    );
    Ok(())
}

pub(super) fn acknowledge(mut console: Console) -> Result<()> {
    let view = console.checked_survey(&[])?.best()?.1.clone();
    let orders = Vec::from_iter(aborted(&view).map(|node| Order::Acknowledge(node.entry.uid)));
    record(&mut console, view.list_version, &orders)?;
    let names = Vec::from_iter(aborted(&view).map(|node| node.name.as_str()));
    let text = match names.is_empty() {
        true => "The cluster has called off no change.".into(),
        false => format!("Acknowledged that the change of {} was called off.", names.join(", ")),
    };
    console.say(json!({ "acknowledged": names }), text)
}

fn aborted(view: &Status) -> impl Iterator<Item = &NodeStatus> {
    view.nodes.iter().filter(|node| node.change_aborted)
}
