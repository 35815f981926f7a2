//! Stand-ins for three fixes that `tikv/raft-rs` has made since 0.7.0, its latest release.
//!
//! Delete each once a release has it. See journal/decisions/raft-is-pinned.md.

use raft::RawNode;

use crate::ids::ReplicaId;
use crate::log::Log;

/// More entries than a shard usually gathers between two `Ready`s.
const UNSTABLE_ENTRIES: usize = 1024;

/// Pull request 530. To campaign, Raft reads all committed entries that are not yet applied, in one
/// piece. This says whether those would come from the disk, where there may be any number.
pub(super) fn campaign_would_read_disk(node: &RawNode<Log>) -> bool {
    let log = &node.raft.raft_log;
    log.applied < log.committed.min(log.persisted) && node.store().cached(log.applied + 1).is_none()
}

/// Pull request 557. A late rejection can make a leader probe below what the follower has matched.
pub(super) fn keep_next_above_matched(node: &mut RawNode<Log>, follower: ReplicaId) {
    if let Some(progress) = node.raft.mut_prs().get_mut(follower.0) {
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
    }
}

/// Pull request 589. Raft keeps for good the buffer that its largest burst of entries needed.
pub(super) fn shrink_unstable(node: &mut RawNode<Log>) {
    node.raft.raft_log.unstable.entries.shrink_to(UNSTABLE_ENTRIES);
}
