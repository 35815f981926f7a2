//! Carrying out an operator's orders.

use std::error::Error;

use hawser_cluster::{Change, Cluster, NodeId};
use hawser_protocol::wire::Request;
use hawser_protocol::wire::list_entry::Event;

use super::backups;
use super::http::Response;
use super::report::Report;
use crate::admin::{Order, Withdrawn};
use crate::config::Config;
use crate::consensus::{Consensus, Leadership};
use crate::federation::{Federation, Member, Uid};
use crate::runtime::shared::Shared;

/// `None` if the node is stuck.
pub(super) fn obey(
    body: &[u8],
    config: &Config,
    report: impl FnOnce() -> Option<Report>,
    shared: &Shared,
) -> Option<Response> {
    let order: Order = match serde_json::from_slice(body) {
        Ok(order) => order,
        Err(error) => return Some(Response::text(400, format!("unknown order: {error}"))),
    };
    if order.needs_directory()
        && let Some(advice) = shared.visit(|node| node.phase().advice())?
    {
        return Some(Response::text(409, advice));
    }
    let submit = |event, request: Request| match config.federation.trust().verify_event(&event) {
        Ok(()) => Some(Response::json(&shared.visit(|node| node.submit_for_operator(request))?)),
        Err(error) => Some(Response::text(409, error)),
    };
    match order {
        Order::Status => Some(Response::json(&report()?.status)),
        Order::Add(_)
        | Order::Move(_)
        | Order::Drain(_)
        | Order::Remove(_)
        | Order::Acknowledge(_)
        | Order::SkipWait(_)
        | Order::DeclareDead(_)
        | Order::Since(..) => {
            let federation = config.federation.clone();
            shared.visit_consensus(move |it| {
                match change_nodes(it.cluster_mut(), order, &federation) {
                    Ok(is_recorded) => Response::json(&is_recorded),
                    Err(error) => Response::text(409, error),
                }
            })
        }
        Order::Rehearse(orders) => {
            let federation = config.federation.clone();
            shared.visit_consensus(move |it| match rehearse(it.cluster(), &orders, &federation) {
                Ok(delay_s) => Response::json(&delay_s),
                Err(error) => Response::text(409, error),
            })
        }
        Order::Resume => {
            tracing::info!("an operator let the cluster resume");
            Some(Response::json(&shared.visit_consensus(|it| it.cluster_mut().resume())?))
        }
        Order::RaiseVersion(version) => {
            tracing::info!(version, "an operator asked to finish the upgrade");
            let raise = move |it: &mut Consensus| it.cluster_mut().raise_version(version);
            Some(Response::json(&shared.visit_consensus(raise)?))
        }
        Order::ConfirmTime(time_ms) => {
            tracing::info!(time_ms, "an operator confirmed the time");
            Some(Response::json(&shared.visit(move |node| node.confirm_time(time_ms))?))
        }
        Order::OfferTime(time_ms) => {
            Some(Response::json(&shared.visit(move |node| node.offer_time(time_ms))?))
        }
        Order::NotMembers(uids) => {
            tracing::info!(?uids, "an operator said that these nodes are not members");
            let uids = uids.into_iter().map(u64::from);
            Some(Response::json(&shared.visit_consensus(|it| it.cluster_mut().go_without(uids))?))
        }
        Order::EndHold { time_ms, was_restored } => {
            tracing::info!(was_restored, "an operator ended the hold on earlier invitations");
            let now = std::time::Duration::from_millis(time_ms);
            let end = move |it: &mut Consensus| it.cluster_mut().end_hold(now, was_restored);
            Some(Response::json(&shared.visit_consensus(end)?))
        }
        Order::CallOff(since) => {
            tracing::info!(since, "an operator called off the changes of nodes");
            let changes = shared.visit_consensus(move |it| it.cluster_mut().call_off(since))?;
            Some(Response::json(&Vec::from_iter(changes.iter().map(withdrawn))))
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
            let saved = saved.map(|by| by.and_then(|it| confirm(it, shared)).is_some());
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
        Order::RevokeClerk(it) => match config.federation.trust().verify_clerk_revocation(&it) {
            Ok(()) => {
                tracing::info!(key = hex::encode(&it.key), "an operator asked to revoke a clerk");
                Some(Response::json(&shared.visit(move |node| node.revoke_clerk(&it))?))
            }
            Err(error) => Some(Response::text(409, error)),
        },
        Order::Decree(decree) => match decree.verify(&config.federation.trust()) {
            Ok(()) => Some(Response::json(&shared.visit(|node| node.decree(decree))?)),
            Err(error) => Some(Response::text(409, error)),
        },
        Order::DrainEdge(name) => {
            tracing::info!(name, "an operator asked to drain an edge");
            Some(Response::json(&shared.visit(|node| node.drain_edge(name))?))
        }
        Order::Backup(shard, from) => backups::page(shard, from, shared),
        Order::Restore { step, signature } => {
            match config.federation.trust().verify_restore_step(&step.0, &signature.0) {
                Ok(()) => backups::restore(step.0.into(), shared),
                Err(error) => Some(Response::text(409, error)),
            }
        }
        Order::Register(grant) => {
            let (account, key, recovery) = (grant.account, hex::encode(&grant.key), grant.recovery);
            tracing::info!(%account, key, recovery, "an operator asked to register an invitation");
            submit(Event::Invited(grant.clone()), grant.into())
        }
        Order::Amend(amendment) => {
            let (account, action) = (amendment.account, &amendment.action);
            tracing::info!(%account, ?action, "an operator asked to change an account");
            submit(Event::Amended(amendment.clone()), amendment.into())
        }
    }
}

/// Waits for a majority to confirm a leadership. None if it has not in two seconds.
fn confirm(leadership: Leadership, shared: &Shared) -> Option<()> {
    let (shard, round) = shared.visit_consensus(move |it| it.confirm(leadership))??;
    for _ in 0..100 {
        if shared.visit_consensus(move |it| it.cluster().is_confirmed(shard, round))? {
            return Some(());
        }
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    None
}

fn withdrawn(change: &Change) -> Withdrawn {
    let moved = match change {
        Change::Move(node) => Some(Member::from_cluster(node, true)),
        _ => None,
    };
    Withdrawn { node: change.subject().0, moved }
}

/// Says whether the order is on record, where only a later one can undo it.
fn change_nodes(
    cluster: &mut Cluster,
    order: Order,
    federation: &Federation,
) -> Result<bool, Box<dyn Error>> {
    let is_recorded = if let Order::Since(since, orders) = &order {
        let changes = orders.iter().map(|order| change(cluster, order, federation));
        cluster.request_changes(*since, changes.collect::<Result<_, _>>()?)?
    } else {
        let change = change(cluster, &order, federation)?;
        cluster.change_nodes(change.clone())?;
        cluster.shows(&change)?
    };
    if !is_recorded {
        tracing::info!(?order, "an operator asked for a change of nodes");
    }
    Ok(is_recorded)
}

fn rehearse(
    cluster: &Cluster,
    orders: &[Order],
    federation: &Federation,
) -> Result<u64, Box<dyn Error>> {
    let changes = orders.iter().map(|order| change(cluster, order, federation));
    Ok(cluster.completion_delay_after(&changes.collect::<Result<Vec<_>, _>>()?)?.as_secs())
}

fn change(cluster: &Cluster, order: &Order, federation: &Federation) -> Result<Change, String> {
    let id = |uid: &Uid| {
        let found = cluster.find_node((*uid).into());
        found.map(|node| node.id).ok_or("the cluster has never had that node")
    };
    // Every operator's `federation.toml` must be able to take up whatever the list holds.
    let checked = |node: &Member| federation.check_nodes(vec![node.clone()]).map(|()| node.into());
    Ok(match order {
        Order::Add(node) if !federation.regions.contains(&node.region) => {
            return Err(format!("there is no region {}", node.region));
        }
        Order::Add(node) => Change::Add(checked(node)?),
        Order::Move(node) => Change::Move(checked(node)?),
        Order::Drain(uid) => Change::Drain(id(uid)?),
        Order::Remove(uid) => Change::Remove(id(uid)?),
        Order::Acknowledge(uid) => Change::Acknowledge(id(uid)?),
        // The same order may be adding the node, so its uid need not be known yet.
        Order::SkipWait(node) => Change::SkipWait(NodeId(node.id)),
        Order::DeclareDead(uid) => Change::DeclareDead(id(uid)?),
        _ => return Err("only a change of the nodes can name a version".into()),
    })
}
