//! Signing how many nodes there are, as devices believe only what a majority of those attests.
//!
//! Shard 0's leader logs a count, and each node that agrees adds its signature. A device takes it from a
//! majority of the number that it had. So the old nodes sign a smaller number before they lose their votes.

use std::time::{Duration, Instant};

use hawser_cluster::{NodeState, ShardId};
use hawser_protocol::wire::SignedCount;
use hawser_sequencer::Decree;

use super::Node;
use super::datagram::Datagram;

/// A device takes no count from long before its invitation, whose number may be wrong. So one is made this often.
const RENEW_MS: u64 = 60 * 60 * 1000;
const RETRY: Duration = Duration::from_secs(2);

/// The last count that this node signed.
pub(super) struct Signed {
    count: SignedCount,
    /// The time of the latest count that it had applied by then.
    after_ms: Option<u64>,
    sent: Instant,
}

impl Node {
    /// How many nodes vote, or will after the change that is under way if that is fewer.
    pub fn counted_nodes(&self) -> u32 {
        let staying = self.nodes_that(|it| it != NodeState::Leaving);
        staying.min(self.nodes_that(NodeState::votes))
    }

    /// The most attestations that devices are known to want.
    pub fn attestations_wanted(&self) -> u32 {
        self.sequencer.attestations_wanted() as u32
    }

    /// How many they want by the logged counts alone, which no device can make up.
    pub fn signed_quorum(&self) -> u32 {
        self.sequencer.signed_quorum() as u32
    }

    fn nodes_that(&self, is_counted: impl Fn(NodeState) -> bool) -> u32 {
        let standings = self.cluster.members().filter_map(|it| self.cluster.standing(it.id));
        standings.filter(|it| is_counted(*it)).count() as u32
    }

    /// Whether there are to be fewer voters, and a majority of the present ones has yet to sign that.
    pub(super) fn is_shrink_unsigned(&self) -> bool {
        let (nodes, voters) = (self.counted_nodes(), self.nodes_that(NodeState::votes));
        let is_signed = |it: &SignedCount| it.nodes == nodes && it.weight() > voters as usize / 2;
        nodes < voters && !self.decrees().node_counts.latest().is_some_and(is_signed)
    }

    /// Signs the latest count if it is right. The leader begins another if it is wrong or old.
    pub(super) fn sign_node_count(&mut self) {
        let Some(leader) = self.shards[0].leader else { return };
        let (nodes, now) = (self.counted_nodes(), self.now);
        let latest = self.decrees().node_counts.latest();
        let after_ms = latest.map(|it| it.issued_ms);
        // A cold start may be from backups, and devices may have a later count than those.
        let cold_ms = self.cluster.last_cold_start(ShardId(0)).0.as_millis() as u64;
        let is_old =
            |ms: u64| now.wall_ms - ms >= RENEW_MS || (ms + 1..=now.wall_ms).contains(&cold_ms);
        let is_leading = self.shards[0].role.is_leading();
        let issued_ms = match latest {
            // A device takes no earlier count after this one, so its time must have come.
            Some(it) if it.issued_ms >= now.wall_ms => return,
            Some(it) if it.nodes == nodes && !(is_leading && is_old(it.issued_ms)) => it.issued_ms,
            _ if is_leading => now.wall_ms,
            _ => return,
        };
        let last = self.last_signed.as_ref().filter(|it| it.count.nodes == nodes);
        if last.is_some_and(|it| it.after_ms == after_ms && now.instant < it.sent + RETRY) {
            return;
        }
        let count = match last.filter(|it| it.count.issued_ms == issued_ms) {
            Some(it) => it.count.clone(),
            None => self.settings.keys.key.count_nodes(nodes, issued_ms),
        };
        self.last_signed = Some(Signed { count: count.clone(), after_ms, sent: now.instant });
        if !self.decree(Decree::CountersignCount(count.clone())) && leader != self.cluster.id() {
            _ = self.send(leader, Datagram::Count(count));
        }
    }

    pub(super) fn log_peers_count(&mut self, count: SignedCount) {
        let is_latest =
            self.decrees().node_counts.latest().is_some_and(|it| it.count() == count.count());
        let decree = Decree::CountersignCount(count);
        if is_latest && decree.verify(&self.settings.keys.trust).is_ok() {
            self.decree(decree);
        }
    }
}
