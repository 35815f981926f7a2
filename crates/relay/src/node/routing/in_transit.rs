//! The requests that a change of one shard's leader could lose, and whom to tell of it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hawser_protocol::push::REFRESH_MS;
use hawser_protocol::wire::{Request, Sleep, request::Kind};
use hawser_sequencer::Origin;

use super::is_post;
use crate::queue_quota::footprint;

/// How long a request may wait for a leader, and how many bytes of them may wait.
const HOLD: Duration = Duration::from_secs(1);
const HELD_BYTES: usize = 4 << 20;
/// A leader has answered a request within this time, or has been given up.
const RECENT: Duration = Duration::from_secs(3);
/// The same for one that it keeps in its memory. No device waits so long to repeat any request.
const KEPT: Duration = RECENT.saturating_add(Duration::from_millis(REFRESH_MS));
/// The most Sleeps that are kept for one shard.
const SLEEPS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct InTransit {
    held: VecDeque<(Instant, Origin, Request)>,
    held_bytes: usize,
    /// The senders of requests that have gone to a leader, or have been dropped for want of one.
    recent: VecDeque<(Instant, Origin)>,
    /// Those of requests that a leader keeps: push reports, and messages that it has queued.
    kept: VecDeque<(Instant, Origin)>,
    /// Sleeps that a leader may not have logged. Their devices have gone, and cannot repeat them.
    sleeps: VecDeque<(Instant, Origin)>,
}

impl InTransit {
    /// A request is going to the leader.
    pub(super) fn note_sent(&mut self, now: Instant, origin: Origin, request: &Request) {
        match &request.kind {
            Some(Kind::PushReport(report)) if report.awake => self.note_kept(now, origin),
            Some(Kind::Sleep(_)) => self.note_sleep(now, origin),
            _ => note(&mut self.recent, now, origin),
        }
    }

    pub(super) fn note_kept(&mut self, now: Instant, origin: Origin) {
        note(&mut self.kept, now, origin);
    }

    fn note_sleep(&mut self, now: Instant, origin: Origin) {
        if self.sleeps.len() == SLEEPS {
            self.sleeps.pop_front();
        }
        self.sleeps.push_back((now, origin));
    }

    /// Takes a request for which there is no leader.
    pub(super) fn hold(&mut self, now: Instant, origin: Origin, request: Request) {
        if matches!(request.kind, Some(Kind::Sleep(_))) {
            return self.note_sleep(now, origin);
        }
        // An upload must not take the room of a Post.
        if self.held_bytes >= HELD_BYTES || matches!(request.kind, Some(Kind::Upload(_))) {
            return note(&mut self.recent, now, origin);
        }
        self.held_bytes += weight(&request);
        self.held.push_back((now, origin, request));
    }

    /// Nothing is answered while the shard `is_leaderless`, so senders are then remembered for longer.
    pub(super) fn forget_old(&mut self, now: Instant, is_leaderless: bool) {
        let memory = if is_leaderless { KEPT } else { RECENT };
        while self.recent.pop_front_if(|(at, _)| *at + memory < now).is_some() {}
        while self.kept.pop_front_if(|(at, _)| *at + KEPT < now).is_some() {}
        while self.sleeps.pop_front_if(|(at, _)| !is_leaderless && *at + KEPT < now).is_some() {}
        while let Some((_, origin, request)) = self.held.pop_front_if(|(at, ..)| *at + HOLD < now) {
            self.held_bytes -= weight(&request);
            note(&mut self.recent, now, origin);
        }
    }

    /// For a new leader: the senders to tell to retry, and the requests to pass on. Those senders'
    /// messages are left out, as they would only be refused for following one that was lost.
    pub(super) fn take(&mut self) -> (Vec<Origin>, Vec<(Origin, Request)>) {
        let key = |it: &Origin| (it.node, it.session, it.device);
        let noted = self.recent.drain(..).chain(self.kept.iter().copied());
        let mut senders = Vec::from_iter(noted.map(|(_, origin)| origin));
        senders.sort_unstable_by_key(key);
        senders.dedup_by_key(|it| key(it));
        self.held_bytes = 0;
        let held = self.held.drain(..).map(|(_, origin, request)| (origin, request));
        let will_retry = |it: &Origin| senders.binary_search_by_key(&key(it), key).is_ok();
        let held = held.filter(|(origin, it)| !(is_post(it) && will_retry(origin)));
        let sleeps = self.sleeps.drain(..).map(|(_, origin)| (origin, Sleep {}.into()));
        let requests = sleeps.chain(held).collect();
        (senders, requests)
    }
}

fn note(senders: &mut VecDeque<(Instant, Origin)>, now: Instant, origin: Origin) {
    if senders.back() != Some(&(now, origin)) {
        senders.push_back((now, origin));
    }
}

fn weight(request: &Request) -> usize {
    size_of::<Request>() + footprint(request)
}

#[cfg(test)]
mod tests {
    use hawser_protocol::wire::Post;

    use super::*;

    fn origin(session: u64) -> Origin {
        Origin { node: 0, session, device: Default::default(), near: true }
    }

    #[test]
    fn after_a_long_election_each_message_is_either_passed_on_or_asked_for_again() {
        let (mut transit, start, post) = (InTransit::default(), Instant::now(), Post::default());
        let at = |seconds| start + Duration::from_secs(seconds);
        transit.note_sent(at(0), origin(0), &post.clone().into());
        transit.note_kept(at(0), origin(1));
        transit.note_sent(at(4), origin(2), &post.clone().into());
        transit.forget_old(at(5), false);
        transit.hold(at(5), origin(3), post.clone().into());
        (6..12).for_each(|second| transit.forget_old(at(second), true));
        [2, 4].into_iter().for_each(|it| transit.hold(at(11), origin(it), post.clone().into()));
        assert_eq!(transit.take(), ([1, 2, 3].map(origin).into(), vec![(origin(4), post.into())]));
    }

    /// Bug Y1.
    #[test]
    fn a_sleep_is_repeated_to_each_new_leader_as_its_device_has_gone() {
        let (mut transit, start) = (InTransit::default(), Instant::now());
        let (at, sleep) = (|s| start + Duration::from_secs(s), Request::from(Sleep {}));
        transit.note_sent(at(0), origin(0), &sleep);
        transit.forget_old(at(10), false);
        transit.hold(at(10), origin(1), sleep.clone());
        transit.forget_old(at(3600), true);
        assert_eq!(transit.take().1, [0, 1].map(|it| (origin(it), sleep.clone())));
        transit.note_sent(at(3600), origin(0), &sleep);
        transit.forget_old(at(7200), false);
        assert_eq!(transit.take().1, []);
    }
}
