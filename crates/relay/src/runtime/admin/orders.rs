//! Carrying out an operator's orders.

use hawser_cluster::{Change, NodeId};
use hawser_protocol::wire::Request;
use hawser_protocol::wire::list_entry::Event;

use super::http::Response;
use super::report::Report;
use crate::admin::Order;
use crate::config::Config;
use crate::federation::Uid;
use crate::node::Node;
use crate::runtime::shared::Shared;

/// `None` if the node is stuck.
pub(super) fn obey(
    body: &[u8],
    config: &Config,
    report: impl FnOnce() -> Option<Report>,
    shared: &Shared,
) -> Option<Response> {
    let (order, since) = match serde_json::from_slice(body) {
        Ok(Order::Since(version, order)) => (*order, Some(version)),
        Ok(order) => (order, None),
        Err(error) => return Some(Response::text(400, format!("unknown order: {error}"))),
    };
    let change = |change| shared.visit(move |node| change_nodes(node, change, since));
    let change_one = |uid: Uid, change: fn(NodeId) -> Change| {
        shared.visit(move |node| match node.cluster().find_node(uid.into()) {
            Some(found) => change_nodes(node, change(found.id), since),
            None => Response::text(409, "the cluster has never had that node"),
        })
    };
    let submit = |event, request: Request| match config.federation.trust().verify_event(&event) {
        Ok(()) => Some(Response::json(&shared.visit(|node| node.submit_for_operator(request))?)),
        Err(error) => Some(Response::text(409, error)),
    };
    match order {
        Order::Status => Some(Response::json(&report()?.status)),
        Order::Add(node) if !config.federation.regions.contains(&node.region) => {
            Some(Response::text(409, format!("there is no region {}", node.region)))
        }
        Order::Add(node) => change(Change::Add((&node).into())),
        Order::Move(node) => change(Change::Move((&node).into())),
        Order::Drain(uid) => change_one(uid, Change::Drain),
        Order::Remove(uid) => change_one(uid, Change::Remove),
        Order::Keep(uid) => change_one(uid, Change::Keep),
        Order::DeclareDead(uid) => change_one(uid, Change::DeclareDead),
        Order::Since(..) => Some(Response::text(400, "an order names at most one version")),
        Order::Withdraw => {
            tracing::info!("an operator called off the changes of nodes that were waiting");
            Some(Response::json(&shared.visit(|node| node.cluster_mut().withdraw_changes())?))
        }
        Order::AcknowledgeRollbacks(until_ms) => {
            tracing::info!(until_ms, "an operator acknowledged a rollback");
            Some(Response::json(&shared.visit(move |node| node.acknowledge_rollbacks(until_ms))?))
        }
        Order::Group(id) => {
            Some(Response::json(&shared.visit(move |node| node.inspect_group(id))?))
        }
        Order::Halted => Some(Response::json(&shared.visit(|node| node.list_halts())?)),
        Order::Suspend { group, device, until_ms } => {
            tracing::info!(%group, %device, until_ms, "an operator asked for a suspension");
            let saved = shared.visit(move |node| node.suspend(group, device, until_ms))?;
            Some(Response::json(&saved.map_err(|denial| denial.detail)))
        }
        Order::Accounts(query) => {
            Some(Response::json(&shared.visit(move |node| node.inspect_accounts(&query))?))
        }
        Order::Retain(retention) => match config.federation.trust().verify_retention(&retention) {
            Ok(()) => {
                tracing::info!(days = retention.days, "an operator asked to change retention");
                Some(Response::json(&shared.visit(|node| node.change_retention(retention))?))
            }
            Err(error) => Some(Response::text(409, error)),
        },
        Order::Register(grant) => submit(Event::Invited(grant.clone()), grant.into()),
        Order::Amend(amendment) => {
            let (account, action) = (amendment.account, &amendment.action);
            tracing::info!(%account, ?action, "an operator asked to change an account");
            submit(Event::Amended(amendment.clone()), amendment.into())
        }
    }
}

/// Answers whether the change is on record, where only a later order can undo it.
fn change_nodes(node: &mut Node, change: Change, since: Option<u64>) -> Response {
    tracing::info!(?change, "an operator asked for a change of nodes");
    let asked = match since {
        Some(version) => node.cluster_mut().confirm_change(change.clone(), version),
        None => node.cluster_mut().change_nodes(change.clone()),
    };
    match asked {
        Ok(()) => Response::json(&!node.cluster().is_asking_for(&change)),
        Err(error) => Response::text(409, error),
    }
}
