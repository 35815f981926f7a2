//! What this node knows of one other: its links, its health and its clock.
//!
//! A peer is *live* while it echoes a recent reading of our own clock. That proves the link in
//! both directions, and frames that lay in a buffer through a pause cannot fake it. Once live, it
//! stays so while new echoes keep coming, though they come late: its link is then full, not broken.
//! Time for which this node was itself held up is not a gap between them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::clock::Reading;
use crate::codec::Malformed;
use crate::config::Timing;
use crate::egress::Path;
use crate::lane::{Inbox, Lane, Outbox, SendQueue};
use crate::rewind::RewindCheck;
use crate::wire::{Item, NodeHeartbeat, Route};

#[derive(Default)]
pub(crate) struct Peer {
    outboxes: [Outbox; 2],
    inboxes: [Inbox; 2],
    pub(crate) rewind: RewindCheck,
    /// Its latest node heartbeat, and when that came.
    node_heartbeat: Option<(Instant, NodeHeartbeat)>,
    /// The same time, on the context's waking clock.
    heard: Duration,
    /// Its wall clock, by the latest node heartbeat that echoed a stamp of ours.
    pub(crate) clock: Option<Reading>,
    /// When we sent the latest stamp that it has echoed.
    echoed: Option<Instant>,
    /// How long the last new echo took to come.
    echo_time: Duration,
    /// The latest round trips, less the time for which it held our stamps.
    round_trips: VecDeque<Duration>,
    /// Their peak EWMA, with the delay on to its own neighbours, which a light connection from afar
    /// does not share. It rises to any longer one at once, and falls slowly.
    peak_round_trip: Duration,
    /// The least round trip. It creeps up, so that a queue that stands for minutes is a longer route.
    base_round_trip: Option<Duration>,
    path: Path,
    /// When it came, on the context's waking clock.
    echo_came: Duration,
    /// Whether it has been [given up](Self::give_up) since.
    is_given_up: bool,
    /// As of the last `review`.
    pub(crate) live: bool,
    /// When it was last found live.
    live_at: Option<Instant>,
    fit_since: Option<Instant>,
    relapses: u32,
}

impl Peer {
    /// A node that keeps failing waits up to two to this power times as long to lead again.
    const MAX_DOUBLINGS: u32 = 3;
    /// Its relapses are forgotten once it has been fit for this many times the settling time.
    const FORGIVEN_AFTER: u32 = 10;
    /// An echo this many touch timeouts old shows nothing, however steadily such echoes come.
    const MAX_LATENESS: u32 = 4;
    /// The least of this many round trips is taken to be distance alone.
    const ROUND_TRIPS: usize = 16;
    /// A queue is standing if this many round trips in a row have waited in it.
    const STANDING: usize = 4;
    const BASE_CREEP: Duration = Duration::from_micros(200);
    /// Each round trip takes the peak one part in this many of the way down to itself.
    const PEAK_DECAY: u32 = 16;
    /// The most that the peak is above the base, so that one long stall is soon forgotten.
    const MAX_PEAK: Duration = Duration::from_millis(250);

    pub(crate) fn new(session: u64) -> Self {
        Self { outboxes: Lane::ALL.map(|_| Outbox::new(session)), ..Self::default() }
    }

    pub(crate) fn outbox(&mut self, lane: Lane) -> &mut Outbox {
        &mut self.outboxes[lane as usize]
    }

    pub(crate) fn inbox(&mut self, lane: Lane) -> &mut Inbox {
        &mut self.inboxes[lane as usize]
    }

    /// The items of a frame that may be acted on. After an interruption its replicas are not heard
    /// until a node heartbeat has shown whether either end has been [put back](crate::rewind).
    pub(crate) fn open(
        &mut self,
        lane: Lane,
        frame: Bytes,
        route: Route,
    ) -> Result<Vec<Item>, Malformed> {
        let inbox = &mut self.inboxes[lane as usize];
        let (session, mut items) = (inbox.session, inbox.open(frame, route)?);
        if lane != Lane::Log {
            return Ok(items);
        }
        if inbox.session != session {
            self.rewind.forget_clock();
            self.node_heartbeat.iter_mut().for_each(|(_, it)| it.sync_time = None);
        }
        for item in &items {
            let Item::NodeHeartbeat(heartbeat) = item else { continue };
            if self.rewind.has_peer_forgotten(heartbeat.tenure) {
                inbox.shun();
                return Ok(Vec::new());
            }
            inbox.was_interrupted = false;
        }
        items.retain(|item| !inbox.was_interrupted || !matches!(item, Item::Replica(..)));
        Ok(items)
    }

    /// Whether something large is on its way from it, on the log lane.
    pub(crate) fn is_sending_batch(&self) -> bool {
        self.inboxes[Lane::Log as usize].has_partial_batch()
    }

    pub(crate) fn send_queues(&self) -> [SendQueue; 2] {
        self.outboxes.each_ref().map(Outbox::send_queue)
    }

    pub(crate) fn queued_bytes(&self, lane: Lane) -> usize {
        self.outboxes[lane as usize].queued_bytes()
    }

    pub(crate) fn offered_bytes(&self, lane: Lane) -> u64 {
        self.outboxes[lane as usize].offered_bytes()
    }

    /// Whether a frame is [due](Self::due) at any time. This is much quicker to tell.
    pub(crate) fn has_output(&self) -> bool {
        self.outboxes.iter().any(Outbox::has_output)
    }

    pub(crate) fn due(&self, lane: Lane, now: Instant, timing: &Timing) -> Option<Instant> {
        self.outboxes[lane as usize].due(now, timing.tick)
    }

    pub(crate) fn hear(
        &mut self,
        node_heartbeat: NodeHeartbeat,
        echoed: Option<Instant>,
        now: Instant,
        awake: Duration,
    ) {
        (self.node_heartbeat, self.heard) = (Some((now, node_heartbeat)), awake);
        self.clock =
            echoed.and_then(|sent| node_heartbeat.clock.reading(sent, now)).or(self.clock.take());
        if let Some(sent) = echoed.filter(|_| echoed > self.echoed) {
            self.round_trips.truncate(Self::ROUND_TRIPS - 1);
            let held = Duration::from_millis(node_heartbeat.held_ms);
            let round_trip = (now - sent).saturating_sub(held);
            self.round_trips.push_front(round_trip);
            let crept = self.base_round_trip.map_or(round_trip, |it| it + Self::BASE_CREEP);
            self.base_round_trip = Some(crept.min(round_trip));
            let onward = (round_trip + node_heartbeat.link_delay).min(crept + Self::MAX_PEAK);
            let above = self.peak_round_trip.saturating_sub(onward);
            self.peak_round_trip = onward + above - above / Self::PEAK_DECAY;
            self.path.time(
                node_heartbeat.echo,
                node_heartbeat.stamp.saturating_sub(node_heartbeat.held_ms),
            );
            (self.echoed, self.echo_time, self.echo_came) = (echoed, now - sent, awake);
            self.is_given_up = false;
        }
    }

    /// How long our last node heartbeat that it has answered spent in queues.
    pub(crate) fn queued(&self) -> Duration {
        self.path.queued()
    }

    /// How long the latest round trip spent in queues, both ways.
    pub(crate) fn round_trip_queued(&self) -> Option<Duration> {
        Some(self.round_trip()? - self.base_round_trip?)
    }

    /// How long each of the last few did at least. A queue delays them all, and a busy processor only some.
    pub(crate) fn standing_queue(&self) -> Option<Duration> {
        let least = self.round_trips.iter().take(Self::STANDING).min()?;
        Some(least.saturating_sub(self.base_round_trip?))
    }

    /// The round trip to it, without even a queue that has stood for seconds.
    pub(crate) fn base_round_trip(&self) -> Option<Duration> {
        self.base_round_trip
    }

    /// The round trip to it, without queues.
    pub(crate) fn distance(&self) -> Option<Duration> {
        self.round_trips.iter().min().copied()
    }

    /// The latest round trip to it, with queues.
    pub(crate) fn round_trip(&self) -> Option<Duration> {
        self.round_trips.front().copied()
    }

    /// How long it may well take to answer: its recent peak round trip, and however long its next
    /// node heartbeat is overdue. None if it has fallen silent.
    pub(crate) fn lateness(&self, now: Instant, timing: &Timing) -> Option<Duration> {
        let overdue = self.held(now).saturating_sub(timing.heartbeat);
        (overdue < timing.heartbeat).then(|| self.peak_round_trip + overdue)
    }

    /// How long ago its latest node heartbeat came.
    pub(crate) fn held(&self, now: Instant) -> Duration {
        self.node_heartbeat.map_or(Duration::ZERO, |(at, _)| now - at)
    }

    pub(crate) fn echo_time(&self) -> Duration {
        self.echo_time
    }

    /// Forgets that the peer was in touch, since its connection has closed. Says whether it was live.
    pub(crate) fn lose(&mut self) -> bool {
        // It may come back with another clock.
        (self.echoed, self.path) = (None, Path::default());
        std::mem::take(&mut self.live)
    }

    pub(crate) fn node_heartbeat(&self) -> Option<NodeHeartbeat> {
        self.node_heartbeat.map(|(_, node_heartbeat)| node_heartbeat)
    }

    pub(crate) fn in_touch(&self, now: Instant, timing: &Timing) -> bool {
        !self.is_given_up && self.echoed.is_some_and(|at| now < at + timing.touch_timeout())
    }

    /// Whether it is still live, though nothing has come from it for an election timeout. Late
    /// echoes would not do, as a queue on this node's own way out delays them all.
    pub(crate) fn has_fallen_silent(&self, awake: Duration, timing: &Timing) -> bool {
        self.live && awake >= self.heard + timing.election_timeout
    }

    /// How long it is since a new echo came.
    pub(crate) fn unechoed_for(&self, awake: Duration) -> Duration {
        awake - self.echo_came
    }

    /// Takes it to be out of touch until its next echo.
    pub(crate) fn give_up(&mut self) {
        self.is_given_up = true;
    }

    /// Whether it has had a node heartbeat that left after `time`, and so all that left before.
    pub(crate) fn has_echoed_after(&self, time: Instant) -> bool {
        self.echoed > Some(time)
    }

    /// Whether a new echo has come lately, if not promptly.
    fn is_echoing(&self, now: Instant, awake: Duration, timing: &Timing) -> bool {
        awake < self.echo_came + timing.election_timeout
            && self.echoed.is_some_and(|at| now < at + Self::MAX_LATENESS * timing.touch_timeout())
    }

    /// Brings the verdicts up to date, and says whether `live` has changed.
    pub(crate) fn review(&mut self, now: Instant, awake: Duration, timing: &Timing) -> bool {
        let in_touch = self.in_touch(now, timing);
        let live = in_touch || (self.live && self.is_echoing(now, awake, timing));
        self.live_at = live.then_some(now).or(self.live_at);
        let fit =
            in_touch && self.node_heartbeat().is_some_and(|node_heartbeat| node_heartbeat.fit);
        match (fit, self.fit_since) {
            (true, None) => self.fit_since = Some(now),
            (true, Some(since)) if now > since + timing.settle * Self::FORGIVEN_AFTER => {
                self.relapses = 0;
            }
            (false, Some(_)) => (self.fit_since, self.relapses) = (None, self.relapses + 1),
            _ => {}
        }
        std::mem::replace(&mut self.live, live) != live
    }

    pub(crate) fn was_live_after(&self, since: Option<Instant>) -> bool {
        self.live_at > since
    }

    /// Whether a node heartbeat has come after `since`.
    pub(crate) fn was_heard_after(&self, since: Option<Instant>) -> bool {
        self.node_heartbeat.map(|(at, _)| at) > since
    }

    /// Whether it is live, and has room to vote and a vote in every shard that has not left it out.
    pub(crate) fn votes(&self) -> bool {
        self.live && self.node_heartbeat().is_some_and(|it| it.sync_time.is_some())
    }

    /// Whether it is live, and says that it is level with every shard's leader.
    pub(crate) fn is_current(&self) -> bool {
        self.live && self.node_heartbeat().is_some_and(|node_heartbeat| node_heartbeat.current)
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.node_heartbeat().is_some_and(|node_heartbeat| node_heartbeat.slow)
    }

    /// Whether it could lead.
    pub(crate) fn is_fit(&self) -> bool {
        self.fit_since.is_some()
    }

    /// Whether it has been fit for long enough that a healthy leader should give way to it.
    pub(crate) fn is_settled(&self, now: Instant, timing: &Timing) -> bool {
        // Anyone may fail once. Twice is a pattern, and each return costs two elections or more.
        let doublings = (2 * self.relapses.saturating_sub(1)).min(Self::MAX_DOUBLINGS);
        self.fit_since.is_some_and(|since| now >= since + timing.settle * (1 << doublings))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives a peer the echo of a stamp, and says whether it is then live. Times are milliseconds.
    fn echoer() -> impl FnMut(u64, u64, u64) -> bool {
        let (start, mut peer, ms) = (Instant::now(), Peer::new(1), Duration::from_millis);
        move |sent, now, awake| {
            peer.hear(NodeHeartbeat::default(), Some(start + ms(sent)), start + ms(now), ms(awake));
            peer.review(start + ms(now), ms(awake), &Timing::default());
            peer.live
        }
    }

    #[test]
    fn echoes_that_come_late_keep_a_peer_live_but_do_not_make_it_so() {
        let mut echo = echoer();
        assert!(!echo(0, 2000, 2000));
        assert!(echo(2000, 2100, 2100));
        // A queue grows to three seconds.
        assert!((1..=30).all(|n| echo(2000 + 100 * n, 2100 + 200 * n, 2100 + 200 * n)));
        assert!(echo(5000, 8600, 8600) && !echo(5000, 8700, 8700), "the same echo is no news");
    }

    #[test]
    fn a_node_that_was_held_up_does_not_blame_its_peers_unless_it_was_for_long() {
        let mut echo = echoer();
        assert!(echo(0, 100, 100) && echo(0, 3000, 250));
        assert!(echo(3000, 3100, 350) && !echo(3100, 9000, 500));
    }
}
