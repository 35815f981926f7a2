//! Refusing what the cluster's disks have no room for.
//!
//! Every node tells every other how much of its disk is free. The cluster takes whatever a majority
//! of its voters has room for, so a minority of full disks is tolerated as a minority of dead nodes
//! is. This is a function of the latest reports and nothing else, so it ends when room returns.

use std::time::{Duration, Instant};

use hawser_archive::{DiskSpace, ShardId, SpaceLevel};
use hawser_cluster::{NodeId, NodeState};
use hawser_protocol::DeviceId;
use hawser_protocol::wire::{Need, Reason, Refusal, Request, request::Kind};

use super::datagram::Datagram;
use super::{Node, archive_id};
use crate::admin::Condition;

/// How often a node repeats its report, unless its level or its condition has changed.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// How long a refused device first waits. It waits longer each time.
const RETRY_AFTER_MS: u32 = 2000;
/// How long after room has returned a group may still wait for a member's next turn to commit.
const TURNS_RESUME: Duration = Duration::from_secs(120);

/// What a node last reported of its own disk, and last concluded of the cluster's.
#[derive(Default)]
pub(super) struct Space {
    reported: Option<(Instant, (SpaceLevel, Condition))>,
    level: SpaceLevel,
    /// When that was last [`SpaceLevel::NoCommits`].
    refused_commits_at: Option<Instant>,
}

impl Space {
    /// Whether to send a report now.
    fn is_report_due(&mut self, now: Instant, own: (SpaceLevel, Condition)) -> bool {
        let last = self.reported.as_ref();
        let due = last.is_none_or(|(at, told)| *told != own || now >= *at + REPORT_INTERVAL);
        if due {
            self.reported = Some((now, own));
        }
        due
    }

    /// Takes the levels of the voters that are up, out of `voters` in all.
    fn judge(&mut self, live: Vec<SpaceLevel>, voters: usize) {
        let level = of_majority(live, voters);
        match (std::mem::replace(&mut self.level, level), level) {
            (before, now) if before == now => {}
            (_, SpaceLevel::Ample) => tracing::info!("the cluster's disks have room again"),
            (_, level) => tracing::warn!(?level, "the cluster's disks are short of room"),
        }
    }
}

/// The least value that a majority of `voters` does not exceed, given those of the ones that are up.
fn of_majority<T: Ord + Copy + Default>(mut live: Vec<T>, voters: usize) -> T {
    live.sort_unstable();
    live.get(voters / 2).or(live.last()).copied().unwrap_or_default()
}

impl Node {
    /// Gives a new measurement of this node's disk. Call it several times a second.
    pub fn handle_disk_space(&mut self, mut space: DiskSpace) {
        let shards = (0..self.settings.layout.shards()).map(ShardId);
        space.unarchived_bytes =
            shards.clone().map(|it| self.archive.unstored_bytes(it) as u64).sum();
        space.cache_bytes = self.archive.keeper_bytes();
        // A quota can be used up on a file system that has room. This empties the cache.
        if self.cluster.is_disk_full() {
            (space.free_bytes, space.cache_bytes) = (0, 0);
        }
        let me = self.cluster.id();
        self.archive.set_disk_space(archive_id(me), space);
        let mut live = self.cluster.members().map(|node| node.id).collect::<Vec<_>>();
        live.retain(|node| self.cluster.is_live(*node));

        let votes = |node: &NodeId| self.cluster.standing(*node) != Some(NodeState::Joining);
        let voters = self.cluster.members().filter(|node| votes(&node.id)).count();
        let level = |node| self.disk_space(node).map(|it| it.level()).unwrap_or_default();
        let levels = live.iter().copied().filter(votes).map(level).collect();
        let before = self.space.level;
        self.space.judge(levels, voters);
        if self.space.level == SpaceLevel::NoCommits {
            self.space.refused_commits_at = Some(self.now.instant);
        }
        self.sequencer.set_short_of_room(self.space.level > SpaceLevel::Ample);
        // Unarchived records count in full, and their fragments are smaller, so sealing makes room.
        if self.space.level > before {
            shards.for_each(|shard| self.archive.seal_soon(shard));
        }

        let condition = self.condition(me);
        if self.space.is_report_due(self.now.instant, (space.level(), condition.clone())) {
            self.announce(&Datagram::Space(space, condition));
        }
    }

    /// What a node last said of its disk, unless this process has never heard from it.
    pub fn disk_space(&self, node: NodeId) -> Option<DiskSpace> {
        self.archive.disk_space(archive_id(node))
    }

    /// How many more bytes of files the disks surely take: no node stores more than a whole copy of
    /// each, and a majority has this much room.
    pub(super) fn file_room_bytes(&self) -> u64 {
        let spaces = self.cluster.members().map(|node| self.disk_space(node.id));
        let mut rooms =
            Vec::from_iter(spaces.map(|it| it.map_or(u64::MAX, |it| it.file_room_bytes())));
        rooms.sort_unstable();
        rooms.iter().rev().nth(rooms.len() / 2).copied().unwrap_or(u64::MAX)
    }

    /// What the cluster as a whole has no room for.
    pub fn space_level(&self) -> SpaceLevel {
        self.space.level
    }

    /// Whether a group may still be halted only because its commits found no room.
    pub(super) fn has_refused_commits_lately(&self) -> bool {
        self.space.refused_commits_at.is_some_and(|at| self.now.instant < at + TURNS_RESUME)
    }

    /// Whether messages are taken now, and too few nodes of the next list have room for them.
    pub(super) fn would_change_stop_messages(&self) -> bool {
        let members = || self.cluster.members().map(|node| node.id);
        let next = || members().filter(|it| self.cluster.standing(*it) != Some(NodeState::Leaving));
        let has_room = |node: &NodeId| {
            self.cluster.is_live(*node)
                && self.disk_space(*node).is_none_or(|it| it.level() < SpaceLevel::NoMessages)
        };
        self.space.level < SpaceLevel::NoMessages
            && 2 * next().filter(has_room).count() <= next().count()
    }

    /// The refusal of a request that must wait for room. Only a shard's leader knows whether a
    /// commit is due to remove anyone, or whether a group is new, so elsewhere those pass.
    ///
    /// At [`SpaceLevel::NoFiles`] a file is refused for good instead, when its upload begins:
    /// while it waited, it would hold up the messages behind it.
    pub(super) fn refusal_for_space(
        &self,
        from: DeviceId,
        request: &Request,
        leading: bool,
    ) -> Option<Refusal> {
        if self.space.level < SpaceLevel::NoMessages {
            return None;
        }
        let must_wait = match request.kind.as_ref()? {
            Kind::Post(_) | Kind::DatedPost(_) | Kind::Upload(_) => true,
            // Until a device's first, messages would pass it by once there is room for them.
            Kind::Stock(stock) => stock.last_resort.is_empty() || self.sequencer.has_stocked(from),
            Kind::Claim(_) | Kind::OfferSeats(_) => true,
            // For a group that exists, it brings back a lost tree, which a removal needs.
            Kind::Create(create) => leading && self.sequencer.head(create.group).is_none(),
            Kind::Propose(propose) => !propose.proposals.is_empty(),
            Kind::Ask(ask) => {
                let is_free = matches!(ask.need(), Need::Nothing | Need::Departure);
                ask.removals.is_empty() && !(is_free && ask.additions.is_empty())
            }
            Kind::Commit(commit) => {
                self.space.level == SpaceLevel::NoCommits
                    || (leading && !self.sequencer.has_pending_removal(commit.group))
            }
            _ => false,
        };
        must_wait.then(|| Refusal {
            retry_after_ms: RETRY_AFTER_MS,
            ..request.about().refusal(Reason::Full.because("the relays' disks are full"))
        })
    }
}

#[cfg(test)]
mod tests {
    use SpaceLevel::{Ample, NoCommits, NoFiles, NoMessages};

    use super::*;

    fn judge(live: &[SpaceLevel], voters: usize) -> SpaceLevel {
        let mut space = Space::default();
        space.judge(live.to_vec(), voters);
        space.level
    }

    #[test]
    fn the_cluster_takes_what_a_majority_has_room_for() {
        assert_eq!(judge(&[NoCommits, Ample, Ample], 3), Ample);
        assert_eq!(judge(&[NoCommits, Ample, NoFiles, NoMessages, Ample], 5), NoFiles);
        assert_eq!(judge(&[NoMessages, Ample, Ample, NoMessages], 4), NoMessages);
    }

    #[test]
    fn a_node_that_is_down_adds_no_room_and_is_not_called_full() {
        assert_eq!(judge(&[NoMessages, Ample], 3), NoMessages);
        assert_eq!(judge(&[Ample], 3), Ample);
    }
}
