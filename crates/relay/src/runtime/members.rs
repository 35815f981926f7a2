//! The thread that saves the cluster's members outside the data directory, and has the edges told of them.

use std::time::Duration;

use super::edge_post::Mail;
use super::shared::Shared;
use crate::federation::Member;
use crate::learned_nodes::LearnedNodes;

const INTERVAL: Duration = Duration::from_millis(250);

/// Saves each new list until the relay stops. A failure costs only that list's copy.
pub(super) fn watch(file: &LearnedNodes, shared: &Shared) {
    let mut last = Vec::new();
    while !shared.is_stopped() {
        // Until the node has caught up, its list may be a backup's, or another cluster's.
        let members = shared.visit_consensus(|consensus| {
            let members = consensus.cluster().members().map(|it| Member::from_cluster(it, true));
            consensus.cluster().is_available().then(|| Vec::from_iter(members))
        });
        if let Some(members) = members.flatten().filter(|members| *members != last) {
            if let Err(error) = file.save(&members) {
                tracing::warn!(%error, "if this node loses its disk, it will need a recent federation.toml");
            }
            shared.edges.mailbox.post([Mail::Members(members.clone())]);
            last = members;
        }
        std::thread::sleep(INTERVAL);
    }
}
