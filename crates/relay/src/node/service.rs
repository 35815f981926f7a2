//! Whether the gateways take devices, and how they give them up.
//!
//! A node that has just started takes none until its logs are current. Its share of history is rebuilt behind it.
//!
//! A node that is out of touch takes no more devices, and tells those that it has to look elsewhere.
//! If it is cut off, it does so at once, and soon closes their connections. Otherwise it first waits for as long as
//! [moving them would take](crate::balance::Balance::evacuation_time), which is no time unless they
//! are many or links are full. That is the break-even rule of ski rental.
//! A node that only lags on some shards goes on serving meanwhile, but for the devices whose accounts
//! are in a [stale](hawser_cluster::Cluster::is_stale) shard, as those may have been revoked.
//!
//! One that is shutting down tells its devices of a list without it, and serves them while they
//! connect elsewhere. A drained or leaving node gives them that list too, but never turns one away:
//! it may be the only relay that a device knows.

use std::time::{Duration, Instant};

use hawser_cluster::{ShardId, Stall};
use hawser_protocol::wire::Stalled;

use super::Node;
use crate::link::{ALL_STALLED, CUT_OFF, STUCK, Update};

/// How long devices have to move.
pub const PARTING: Duration = Duration::from_secs(3);
/// How long a stall that every node shares goes unmentioned. Most are over by then.
const HUSH: Duration = Duration::from_secs(2);
/// How long a node that is cut off keeps the devices that it has told to leave. The others are probably
/// going on, and may have revoked one.
const CUT_OFF_GRACE: Duration = Duration::from_secs(1);
/// However full the links are, devices are given no longer than this to leave.
const LONGEST_EVACUATION: Duration = Duration::from_secs(25);

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Service {
    /// The gateways have no devices.
    Closed,
    Open,
    /// Open, though it has been behind on some shard since then.
    Lagging(Instant),
    /// Since when, and what devices have been told.
    Stalled(Instant, Option<Stalled>),
    /// Until when.
    Parting(Instant),
}

impl Service {
    /// Whether it has devices that have not all been told to leave.
    pub(super) fn is_balanced(self) -> bool {
        self.is_open()
            || matches!(self, Self::Stalled(_, notice) if ![Some(CUT_OFF), Some(STUCK)].contains(&notice))
    }

    fn is_open(self) -> bool {
        matches!(self, Self::Open | Self::Lagging(_))
    }
}

impl Node {
    pub(super) fn review_service(&mut self) {
        self.follow_alarms();
        let next = self.due_service();
        if next.is_open() {
            self.announce_stale_shards();
        }
        let previous = std::mem::replace(&mut self.service, next);
        if previous == next || (previous.is_open() && next.is_open()) {
            return;
        }
        let was_stalled = matches!(previous, Service::Stalled(..));
        match next {
            Service::Stalled(_, notice) => {
                tracing::info!(stall = ?self.cluster.stall(), "stalled");
                self.stats.stalls += u64::from(!was_stalled);
                self.advise_if_in_minority();
                self.updates.push_back(Update::Stalled(notice));
            }
            Service::Open | Service::Lagging(_) if was_stalled => {
                tracing::info!("resumed");
                self.updates.push_back(Update::Resumed);
            }
            Service::Parting(_) => {
                tracing::info!("sending devices elsewhere");
                self.updates.extend(was_stalled.then_some(Update::Resumed));
                self.updates.push_back(Update::Parting);
            }
            Service::Open | Service::Lagging(_) | Service::Closed => {
                tracing::info!(serving = next.is_open(), "readiness changed");
                self.updates.push_back(Update::Serving(next.is_open()));
            }
        }
        self.list_nodes();
    }

    fn announce_stale_shards(&mut self) {
        let layout = self.settings.layout;
        let stale = (0..layout.shards()).filter(|shard| self.cluster.is_stale(ShardId(*shard)));
        if !stale.clone().eq(self.stale_shards.iter().copied()) {
            self.stale_shards = stale.collect();
            self.updates.push_back(Update::Stale(layout, self.stale_shards[..].into()));
        }
    }

    /// Takes over a stall that began with [`Update::Stuck`]. It is announced again, as updates of
    /// this node's may have reached the gateways since.
    fn follow_alarms(&mut self) {
        let alarms = self.cluster.figures().alarms;
        if std::mem::replace(&mut self.alarms, alarms) != alarms
            && matches!(self.service, Service::Open | Service::Lagging(_) | Service::Stalled(..))
        {
            self.stats.stalls += u64::from(self.service.is_open());
            self.service = Service::Stalled(self.now.instant, Some(STUCK));
            self.updates.push_back(Update::Stalled(Some(STUCK)));
        }
    }

    fn due_service(&self) -> Service {
        let now = self.now.instant;
        match self.service {
            _ if self.conditions.own.history_stuck => Service::Closed,
            Service::Closed if !self.knows_time() || self.is_restoring() => Service::Closed,
            Service::Closed if !self.archive.has_arrived() => Service::Closed,
            _ if self.cluster.is_available() => Service::Open,
            Service::Open | Service::Lagging(_) | Service::Stalled(..)
                if self.cluster.is_current() =>
            {
                Service::Parting(now + PARTING)
            }
            Service::Open => self.stalled(now, None),
            Service::Lagging(since) => self.stalled(since, None),
            Service::Stalled(since, told) => self.stalled(since, told),
            Service::Parting(until)
                if now < until && self.cluster.is_current() && !self.relays.is_empty() =>
            {
                self.service
            }
            Service::Parting(_) | Service::Closed => Service::Closed,
        }
    }

    fn stalled(&self, since: Instant, told: Option<Stalled>) -> Service {
        let (now, Some(stall)) = (self.now.instant, self.cluster.stall()) else {
            return Service::Closed;
        };
        if stall == Stall::CutOff && !self.cluster.has_hung() && now >= since + CUT_OFF_GRACE {
            return Service::Closed;
        }
        let notice = match self.cluster.has_hung() {
            true => Some(STUCK),
            false => notice(stall, now - since, self.balance.evacuation_time(now), told),
        };
        let may_stay = told.is_none() && notice.is_none_or(|it| it == ALL_STALLED);
        match may_stay && self.cluster.is_nearly_current() {
            true => Service::Lagging(since),
            false => Service::Stalled(since, notice),
        }
    }
}

/// What devices should have been told of a stall that has lasted so long.
fn notice(
    stall: Stall,
    lasted: Duration,
    evacuation: Duration,
    told: Option<Stalled>,
) -> Option<Stalled> {
    let (wait, due) = match stall {
        Stall::CutOff => return Some(CUT_OFF),
        Stall::General => (HUSH, ALL_STALLED),
        Stall::Behind => {
            let time = evacuation.min(LONGEST_EVACUATION);
            (time, Stalled { dial_every_ms: CUT_OFF.dial_every_ms + time.as_millis() as u32 })
        }
    };
    // A notice costs a write to every device, so a pace that is about right stands.
    let about_right = due.dial_every_ms / 2..=due.dial_every_ms * 2;
    match told {
        Some(told) if about_right.contains(&told.dial_every_ms) => Some(told),
        None if lasted < wait => None,
        _ => Some(due),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pace_ms(stall: Stall, lasted_s: u64, evacuation_s: u64, told: Option<u32>) -> Option<u32> {
        let [lasted, evacuation] = [lasted_s, evacuation_s].map(Duration::from_secs);
        let told = told.map(|dial_every_ms| Stalled { dial_every_ms });
        notice(stall, lasted, evacuation, told).map(|it| it.dial_every_ms)
    }

    #[test]
    fn only_a_node_that_is_behind_waits_for_full_links() {
        let stalls = [Stall::CutOff, Stall::Behind, Stall::General];
        assert_eq!(stalls.map(|it| pace_ms(it, 0, 0, None)), [Some(250), Some(250), None]);
        assert_eq!(stalls.map(|it| pace_ms(it, 9, 10, None)), [Some(250), None, Some(60_000)]);
        assert_eq!(pace_ms(Stall::Behind, 10, 10, None), Some(10_250));
        assert_eq!(pace_ms(Stall::Behind, 25, 900, None), Some(25_250));
    }

    #[test]
    fn devices_are_told_again_only_if_the_pace_is_far_out() {
        let paces = [15, 6, 1].map(|it| pace_ms(Stall::Behind, 11, it, Some(10_250)));
        assert_eq!(paces, [10_250, 10_250, 1250].map(Some));
        assert_eq!(pace_ms(Stall::CutOff, 11, 10, Some(10_250)), Some(250));
    }
}
