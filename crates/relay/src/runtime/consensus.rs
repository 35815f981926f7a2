//! The thread that runs the cluster: peers' sockets and their TLS, Raft and heartbeats.
//!
//! It never waits for the node's thread. The log is written and synced by the driver's own.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hawser_cluster::{Cluster, Driver};

use super::admin;
use super::check::NO_SPARE_NODE;
use super::error::RelayError;
use super::shared::{ConsensusMail, NodeMail, Shared, now};
use crate::admin::is_indispensable;
use crate::consensus::Consensus;
use crate::founding::Permit;
use crate::gateway::Resource;
use crate::link::Update;
use crate::node::{NodeError, PARTING};

/// A node that is leaving stays this long, for its devices to hear of it, and at most that long.
const LEAVING: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(5)];

/// How often a node that has just started looks whether its snapshots have been decoded.
const STARTING_POLL: Duration = Duration::from_millis(2);

/// Runs the cluster until this node has left it, or fails.
pub(super) fn run(
    mut consensus: Consensus,
    mut driver: Driver,
    permit: Permit,
    shared: &Shared,
) -> Result<(), RelayError> {
    let (mut mail, mut permit, mut leaving_since) = (Vec::new(), Some(permit), None);
    let mut began = Instant::now();
    while !shared.is_stopped()
        && !leaving_since.is_some_and(|since| has_left(consensus.cluster(), shared, since))
    {
        // A turn begins with a flush anyway.
        if began.elapsed() < shared.rest() || shared.is_starting.load(Relaxed) {
            driver.flush(consensus.cluster_mut());
            std::thread::sleep(shared.rest().saturating_sub(began.elapsed()));
        }
        let deadline = if shared.consensus.may_sleep() { consensus.deadline() } else { began };
        match shared.is_starting.load(Relaxed) {
            // The logs would be replayed into memory while their snapshots were being decoded.
            true => std::thread::sleep(STARTING_POLL),
            false => driver.turn(consensus.cluster_mut(), Some(deadline))?,
        }
        permit.take_if(|_| consensus.cluster().is_founded()).inspect(Permit::spend);

        shared.consensus.collect(&mut mail);
        let commands = shared.commands.take();
        let now = now();
        began = now.instant;
        let report = consensus.run(now, commands).map_err(NodeError::from)?;
        if consensus.take_alarm() {
            shared.update(Update::Stuck);
        }
        if shared.reports.put(report) {
            shared.node.wake();
        }
        for mail in mail.drain(..) {
            match mail {
                ConsensusMail::Visit(visit) => visit(&mut consensus),
                ConsensusMail::Renew(tls) => driver.renew_tls(*tls)?,
                ConsensusMail::Leave => {
                    warn_if_indispensable(consensus.cluster(), shared);
                    tracing::info!("handing over");
                    consensus.cluster_mut().hand_over();
                    leaving_since.get_or_insert_with(Instant::now);
                }
            }
        }
    }
    Ok(())
}

fn warn_if_indispensable(cluster: &Cluster, shared: &Shared) {
    let (id, status) = (cluster.id().0, cluster.status());
    shared.node.post([NodeMail::Visit(Box::new(move |node| {
        if status.spare_nodes >= 0 && is_indispensable(id, &admin::nodes(node, &status)) {
            tracing::error!("{NO_SPARE_NODE}");
        }
    }))]);
}

fn has_left(cluster: &Cluster, shared: &Shared, since: Instant) -> bool {
    let alone =
        cluster.members().all(|other| other.id == cluster.id() || !cluster.is_live(other.id));
    let has_devices = shared.gateways.iter().any(|it| it.taken(Resource::Connections) > 0)
        || !shared.edges.edges().is_empty();
    since.elapsed()
        >= match (alone, cluster.has_handed_over(), has_devices) {
            (true, ..) | (_, true, false) => LEAVING[0],
            (_, true, true) => PARTING + 3 * LEAVING[0],
            (_, false, _) => LEAVING[1],
        }
}
