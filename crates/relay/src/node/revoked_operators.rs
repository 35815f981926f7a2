//! Gossip of the revocations of operators' certificates. Each node keeps sending its whole set to
//! every live peer, so one that was down, or has lost its disk, learns it as soon as it has a link.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hawser_cluster::NodeId;
use hawser_protocol::{BadCredential, Trust};

use super::datagram::Datagram;
use crate::consensus::Handle;
use crate::federation::RevokedOperators;

const INTERVAL: Duration = Duration::from_secs(1);
/// How long a node that has just started waits for its peers' sets. It cannot wait for ever, as an
/// operator must be able to tell it that they are dead.
const FIRST_WAIT: Duration = Duration::from_secs(2);

/// One node's copy of the set, and whom it has exchanged that with.
pub struct OperatorGossip {
    trust: Trust,
    revoked: RevokedOperators,
    /// The peers that have been sent it in the present interval, and when that ends.
    told: BTreeSet<NodeId>,
    next: Instant,
    /// Until it is informed: when it stops waiting, and the peers that it has heard.
    waiting: Option<(Instant, BTreeSet<NodeId>)>,
}

impl OperatorGossip {
    /// Starts from the revocations that the node has saved.
    pub fn new(now: Instant, trust: Trust, revoked: RevokedOperators) -> Self {
        let waiting = Some((now + FIRST_WAIT, BTreeSet::new()));
        Self { trust, revoked, told: BTreeSet::new(), next: now, waiting }
    }

    /// The set, unless the node has just started and its peers may know more.
    pub fn revoked(&self) -> Option<&RevokedOperators> {
        self.waiting.is_none().then_some(&self.revoked)
    }

    /// Adds revocations.
    pub fn merge(&mut self, revoked: &RevokedOperators) -> Result<(), BadCredential> {
        self.revoked.merge(revoked, &self.trust)
    }

    pub(super) fn hear(&mut self, from: NodeId, revoked: &RevokedOperators) {
        match self.merge(revoked) {
            Ok(()) => self.waiting.iter_mut().for_each(|(_, heard)| _ = heard.insert(from)),
            Err(error) => tracing::warn!(peer = from.0, %error),
        }
    }

    pub(super) fn tick(&mut self, now: Instant, cluster: &mut Handle) {
        let peers = || cluster.members().map(|it| it.id).filter(|it| *it != cluster.id());
        let live = BTreeSet::from_iter(peers().filter(|it| cluster.is_live(*it)));
        self.waiting.take_if(|(until, heard)| {
            now >= *until || (2 * heard.len() >= peers().count() && heard.is_superset(&live))
        });
        if now >= self.next {
            (self.told, self.next) = (BTreeSet::new(), now + INTERVAL);
        }
        for peer in &live - &self.told {
            let (lane, bytes) = Datagram::RevokedOperators(self.revoked.clone()).encode();
            if cluster.send(peer, lane, bytes).is_ok() {
                self.told.insert(peer);
            }
        }
    }
}
