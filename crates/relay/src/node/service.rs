//! Whether the gateways take devices, and how they give them up.
//!
//! A node that has just started takes none, and has no vote, until it holds its share of history.
//!
//! A node that is out of touch takes no more devices but keeps those that it has, since their dials
//! would only add to an overload. It tells them to look elsewhere, as briskly as that is likely to
//! help. One that is shutting down tells them of a list without it, and serves them while they
//! connect elsewhere. A drained or leaving node gives them that list too, but never turns one away:
//! it may be the only relay that a device knows.

use std::time::{Duration, Instant};

use hawser_archive::Share;
use hawser_cluster::{Completeness, Stall};
use hawser_protocol::wire::Stalled;

use super::Node;
use crate::link::{BEHIND, Update};

/// How long devices have to move.
pub const PARTING: Duration = Duration::from_secs(3);
/// How long a stall that every node shares goes unmentioned. Most are over by then.
const HUSH: Duration = Duration::from_secs(2);
/// The same for a node whose link is full, if it is cut off and if not, and the pace of its devices'
/// dials after that. Its neighbours are probably as full, and a quicker pace would stall them in turn.
const FULL_HUSH: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(10)];
const FULL_DIAL_EVERY_MS: u32 = 30_000;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Service {
    /// The gateways have no devices.
    Closed,
    Open,
    /// Since when, and what devices have been told.
    Stalled(Instant, Option<Stalled>),
    /// Until when.
    Parting(Instant),
}

impl Node {
    /// Says whether writes to devices are being held back for the sake of the log.
    pub fn set_link_full(&mut self, is_full: bool) {
        self.link_is_full = is_full;
    }

    pub(super) fn review_service(&mut self) {
        self.cluster.set_completeness(match self.archive.share() {
            Share::Unknown => Completeness::Unknown,
            Share::Lacking => Completeness::Lacking,
            Share::Held => Completeness::Complete,
        });
        self.follow_alarms();
        let next = self.due_service();
        let previous = std::mem::replace(&mut self.service, next);
        if previous == next {
            return;
        }
        let was_stalled = matches!(previous, Service::Stalled(..));
        match next {
            Service::Stalled(_, notice) => {
                tracing::info!(stall = ?self.cluster.stall(), "stalled");
                self.stats.stalls += u64::from(!was_stalled);
                self.updates.push_back(Update::Stalled(notice));
            }
            Service::Open if was_stalled => {
                tracing::info!("resumed");
                self.updates.push_back(Update::Resumed);
            }
            Service::Parting(_) => {
                tracing::info!("sending devices elsewhere");
                self.updates.extend(was_stalled.then_some(Update::Resumed));
                self.updates.push_back(Update::Parting);
            }
            Service::Open | Service::Closed => {
                tracing::info!(serving = next == Service::Open, "readiness changed");
                self.updates.push_back(Update::Serving(next == Service::Open));
            }
        }
        self.list_nodes();
    }

    /// Takes over a stall that began with [`Update::Stuck`]. It is announced again, as updates of
    /// this node's may have reached the gateways since.
    fn follow_alarms(&mut self) {
        let alarms = self.cluster.figures().alarms;
        if std::mem::replace(&mut self.alarms, alarms) != alarms
            && matches!(self.service, Service::Open | Service::Stalled(..))
        {
            self.stats.stalls += u64::from(self.service == Service::Open);
            self.service = Service::Stalled(self.now.instant, Some(BEHIND));
            self.updates.push_back(Update::Stalled(Some(BEHIND)));
        }
    }

    fn due_service(&self) -> Service {
        let now = self.now.instant;
        match self.service {
            Service::Closed if !self.knows_time() || self.is_restoring() => Service::Closed,
            _ if self.cluster.is_available() => Service::Open,
            Service::Open | Service::Stalled(..) if self.cluster.is_current() => {
                Service::Parting(now + PARTING)
            }
            Service::Open => self.stalled(now, None),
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
        let is_hushed = |time| told.is_none() && self.now.instant < since + time;
        let dial_every_ms = match self.cluster.stall() {
            None => return Service::Closed,
            Some(stall)
                if self.link_is_full
                    && is_hushed(FULL_HUSH[usize::from(stall != Stall::CutOff)]) =>
            {
                return Service::Stalled(since, None);
            }
            Some(_) if self.link_is_full => FULL_DIAL_EVERY_MS,
            Some(Stall::CutOff) => 500,
            Some(Stall::Behind) => BEHIND.dial_every_ms,
            Some(Stall::General) if is_hushed(HUSH) => {
                return Service::Stalled(since, None);
            }
            Some(Stall::General) => 60_000,
        };
        Service::Stalled(since, Some(Stalled { dial_every_ms }))
    }
}
