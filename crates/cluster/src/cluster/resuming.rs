//! An operator's part in a cold start, before it and after.

use std::ops::Range;
use std::time::Duration;

use super::Cluster;
use crate::ids::ShardId;
use crate::replica::Replica;

impl Cluster {
    /// Lets a cold start go ahead that [waits for that](crate::ColdStart::Expired). Call it on
    /// every node, as it vouches only for this one's disk, until this one restarts. It does nothing
    /// unless a cold start is waiting here, or at a peer that hears the nodes that this one cannot.
    pub fn resume(&mut self) {
        let waits = |it: &Replica| it.awaits_operator(&self.context);
        if self.shards.iter().any(waits) {
            self.context.participation.vouch();
        }
    }

    /// Says whether this machine's clock is so far behind the logs that the application gives
    /// [an estimate](Self::handle_wall_clock) instead. That cannot show whether a list has
    /// expired, so the node abstains.
    pub fn set_clock_behind(&mut self, is_behind: bool) {
        self.context.expiry.is_clock_behind = is_behind;
    }

    /// Has no cold start wait for these nodes, by uid, merely because the configuration lists them.
    /// Like [`Self::resume`], it holds on this node alone, until it restarts.
    pub fn go_without(&mut self, uids: impl IntoIterator<Item = u64>) {
        self.context.not_members.extend(uids);
    }

    /// When a shard last started cold, which may have been from backups, since the Unix epoch. Zero
    /// if it never has, or if no disk is [suspected](crate::Timing::suspects_disks). It is within
    /// [the limit](Self::set_time_limit), so until the hold ends it may be too early.
    pub fn last_cold_start(&self, shard: ShardId) -> Duration {
        self.shards[usize::from(shard.0)].last_cold_start()
    }

    /// What the clocks showed at that cold start, until an operator has said whether it was from
    /// backups, and then zero. Meanwhile the application puts off what a restore would make unsafe.
    pub fn cold_start_hold(&self, shard: ShardId) -> Duration {
        self.shards[usize::from(shard.0)].hold()
    }

    /// What a shard's last cold start drew at random, or zero if it has had none since its founding.
    pub fn cold_start_mark(&self, shard: ShardId) -> u64 {
        self.shards[usize::from(shard.0)].cold_start_nonce()
    }

    /// A number that changes at random with each cold start of any shard, so whatever bears it was made
    /// since. No date can show that, as clocks may go back with disks. It is zero just if no shard has a hold.
    pub fn restart_nonce(&self) -> u64 {
        let mix = |all: u64, it: &Replica| all.rotate_left(7) ^ it.cold_start_nonce();
        let has_hold = self.shards.iter().any(|it| !it.hold().is_zero());
        if has_hold { self.shards.iter().fold(0, mix).max(1) } else { 0 }
    }

    /// From when the list of nodes was last known to be in force until it expires, if it does.
    pub fn list_term(&self) -> Option<Range<Duration>> {
        self.context.expiry.term(&self.context.node_list)
    }

    /// Ends that hold in the shards that this node leads. Repeat it on every node until none shows
    /// one. `now` is by the operator's clock, and dates the cold start if the nodes' were ahead.
    pub fn end_hold(&mut self, now: Duration, was_restored: bool) {
        self.shards.iter_mut().for_each(|it| it.end_hold(now, was_restored, &mut self.context));
    }
}
