//! Whether each region's shards are gathered on one leader.
//!
//! A pulse costs as many frames with one message as with thousands, and every leader pays it. So among
//! many nodes, a load that one node of each region can lead costs less than half as much if it does.
//! Shards are gathered only while every live node agrees. One does so if its application says that
//! the load is light, and its link has not lately been full while it led.
//! See journal/decisions/a-small-federation-has-one-leader-a-region.md.

use std::time::Duration;

use crate::egress::FULL;

/// A leader's link is too thin once it has been full at this many heartbeats in a row.
const FULL_BEATS: u32 = 2;
/// Shards then stay spread for this long, as spreading them is all that has cured it.
const HOLD: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(crate) struct Gathering {
    /// The application's word, from [`Cluster::set_light`](crate::Cluster::set_light).
    pub(crate) is_light: bool,
    full_beats: u32,
    /// On the waking clock.
    spread_until: Duration,
}

impl Gathering {
    /// For each heartbeat. Takes the delay on this node's way out, if it leads.
    pub(crate) fn review(&mut self, delay: Option<Duration>, awake: Duration) {
        self.full_beats = if delay >= Some(FULL) { self.full_beats.saturating_add(1) } else { 0 };
        if self.full_beats >= FULL_BEATS {
            if self.is_wanted(awake) {
                tracing::info!("this node's link is too full for it to lead a whole region");
            }
            self.spread_until = awake + HOLD;
        }
    }

    /// Whether this node agrees.
    pub(crate) fn is_wanted(&self, awake: Duration) -> bool {
        self.is_light && awake >= self.spread_until
    }
}
