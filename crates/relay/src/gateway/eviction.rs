//! Taking turns at connections, while more devices want one than the whole cluster has room for.
//!
//! A relay that has nowhere to refer a newcomer evicts its least recently used session instead. It
//! tells that device when to return, and spaces those times evenly, so a larger crowd makes the wait
//! longer and not the handshakes more frequent. journal/decisions/full-relays-evict-idle-devices.md
//! has the reasons for the figures.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use hawser_protocol::limits::RETURN_MS;

use super::capacity::Resource;
use super::session::{Session, Sessions};
use crate::link::SessionId;

/// A session keeps its place for at least this long.
const TENURE: Duration = Duration::from_secs(10);
/// In each such period, at most one session in so many is evicted.
const PACE: (Duration, usize) = (Duration::from_secs(1), 32);
/// Evicted devices return at a pace that would replace every session in this time.
const TURNOVER: Duration = Duration::from_secs(200);
const WAIT: RangeInclusive<Duration> = Duration::from_secs(10)..=Duration::from_millis(RETURN_MS);

/// Evicts only sessions that take one resource.
#[derive(Debug)]
pub(super) struct Evictor {
    resource: Resource,
    /// The sessions that may go in this period, the least recently used last.
    victims: Vec<SessionId>,
    period_ends: Instant,
    /// When the last evicted device was told to return.
    last_return: Instant,
}

impl Evictor {
    pub(super) fn new(now: Instant, resource: Resource) -> Self {
        Self { resource, victims: Vec::new(), period_ends: now, last_return: now }
    }

    /// How many sessions could be evicted now.
    pub(super) fn available(&mut self, now: Instant, sessions: &mut Sessions) -> usize {
        if self.period_ends <= now {
            self.period_ends = now + PACE.0;
            self.victims = least_recently_used(now, self.resource, sessions);
        }
        self.victims.retain(|id| sessions.get(*id).is_some_and(|it| it.is_open()));
        self.victims.len()
    }

    /// The next session to evict, and how long its device should stay away.
    pub(super) fn pop(
        &mut self,
        now: Instant,
        sessions: &mut Sessions,
    ) -> Option<(SessionId, Duration)> {
        self.available(now, sessions);
        let victim = self.victims.pop()?;
        let spacing = TURNOVER / sessions.len() as u32;
        let wait = (self.last_return + spacing).saturating_duration_since(now);
        let wait = wait.clamp(*WAIT.start(), *WAIT.end());
        self.last_return = now + wait;
        Some((victim, wait))
    }
}

/// One period's victims. A device that is catching up is left to finish.
fn least_recently_used(
    now: Instant,
    resource: Resource,
    sessions: &mut Sessions,
) -> Vec<SessionId> {
    let count = sessions.len().div_ceil(PACE.1);
    let frees = |session: &Session| Resource::taken(session.has_socket).any(|it| it == resource);
    let eligible = sessions.iter_mut().filter(|it| frees(it) && it.is_settled());
    let eligible = eligible.filter(|it| it.usage.greeted + TENURE <= now);
    let mut all = Vec::from_iter(eligible.map(|it| (it.usage.last(now), it.usage.greeted, it.id)));
    all.sort_unstable();
    all.into_iter().take(count).rev().map(|(.., id)| id).collect()
}
