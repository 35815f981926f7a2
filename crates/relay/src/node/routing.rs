//! Getting each request to its shard's leader, and each notice back to its device.
//!
//! Nothing here is reliable, as a device repeats whatever goes unanswered. To spare it the wait, a
//! request is held while its shard has no leader, and a Retry is sent when one may have been lost.

mod in_transit;

use std::time::{Duration, Instant};

use hawser_cluster::{NodeId, SendError, ShardId};
use hawser_protocol::wire::{Notice, Reason, Request, Retry, Subject, notice, request::Kind};
use hawser_protocol::{About, V7};
use hawser_sequencer::{Origin, Route};

use self::in_transit::InTransit;
use super::admission::{PostQueue, QueueLimits, Verdict, Window};
use super::datagram::Datagram;
use super::{Node, Shard};
use crate::latency::Stage;
use crate::link::{Caller, SessionId, Update};
use crate::overload::{Overload, is_removal};

/// As multiples of the uncommitted bytes at which messages wait: those at which other requests are
/// refused, and the weight of the messages that may wait.
const UNCOMMITTED_LIMITS: usize = 4;
const QUEUED_LIMITS: usize = 4;
/// How often messages that wait are let in, at least.
const PACE: Duration = Duration::from_millis(20);
/// A log counts as throttled for this long after messages were found waiting. In an overload the queue
/// empties now and then, as their senders have been told to pause.
const THROTTLE_HOLD: Duration = Duration::from_secs(5);
/// With this much delay on a leader's own link, its shards may be what fills it.
const FULL_LINK: Duration = Duration::from_millis(150);
/// A removal is refused only at this multiple of a limit, so the rest is kept for it.
const RESERVE: usize = 4;
/// With this many of the sequencer's jobs unfinished, requests that would add more are refused.
const JOBS: usize = 2048;

/// One shard's requests in transit.
#[derive(Default)]
pub(super) struct Traffic {
    in_transit: InTransit,
    pub(super) window: Window,
    posts: PostQueue,
    throttled_until: Option<Instant>,
}

impl Shard {
    /// Whether node `me` has anywhere to take a request.
    fn is_led(&self, me: NodeId) -> bool {
        self.role.is_leading() || self.leader.is_some_and(|leader| leader != me)
    }
}

impl Node {
    pub(super) fn origin(&self, node: NodeId, caller: Caller) -> Origin {
        let near = self.neighbours.contains(&node);
        Origin { node: node.0.into(), session: caller.session.0, device: caller.device, near }
    }

    /// Takes a request from a device on this node.
    pub(super) fn submit(&mut self, caller: Caller, request: Request) {
        if let Some(Kind::Hello(hello)) = &request.kind
            && let Some(answer) = (self.judge_clock(hello.clock_ms).err().map(Err))
                .or_else(|| self.sequencer.greet(self.now, caller.device, hello))
        {
            let refuse = |denial| About::subject(Subject::Hello).refuse(denial);
            let prompts = answer.is_ok().then(|| self.sequencer.missed_prompts(caller.device));
            self.tell(caller, answer.map_or_else(refuse, Notice::from));
            return prompts.into_iter().flatten().for_each(|it| self.tell(caller, it));
        }
        self.route(self.origin(self.cluster.id(), caller), request);
    }

    pub(super) fn route(&mut self, origin: Origin, request: Request) {
        let Route::Leader(shard) = self.settings.layout.route(&request, origin.device) else {
            return self.admit(None, origin, request);
        };
        if self.refuse_for_space(shard, origin, &request) {
            return;
        }
        let me = self.cluster.id();
        let (state, now) = (&mut self.shards[usize::from(shard)], self.now.instant);
        let ours = origin.node == u32::from(me.0);
        if ours && state.is_led(me) {
            state.traffic.in_transit.note_sent(now, origin, &request);
        }
        match state.leader {
            _ if state.role.is_leading() && is_post(&request) => {
                self.offer_post(shard, origin, request)
            }
            _ if state.role.is_leading() => self.admit(Some(shard), origin, request),
            Some(leader) if leader != me && ours => self.forward(leader, origin, request),
            // Its own node will hear of the new leader too, and tell the device.
            Some(leader) if leader != me => {}
            _ => state.traffic.in_transit.hold(now, origin, request),
        }
    }

    fn forward(&mut self, leader: NodeId, origin: Origin, request: Request) {
        self.stats.forwarded += 1;
        let about = request.about();
        match self.pass_on(leader, origin, request) {
            Ok(()) | Err(SendError::Unreachable) => {}
            Err(SendError::Full) => self.turn_away(origin, about, Overload::PeerLink),
            Err(error @ SendError::TooLarge) => {
                self.notify(origin, about.refuse(Reason::TooLarge.because(error)));
            }
        }
    }

    /// Sends another node the request of a device on this one, within its person's share of the link.
    pub(super) fn pass_on(
        &mut self,
        to: NodeId,
        origin: Origin,
        request: Request,
    ) -> Result<(), SendError> {
        let payer = self.payer(origin.device, &request);
        let request =
            if self.cluster.versions().in_force >= V7 { request.packed() } else { request };
        let datagram = Datagram::Request(caller(origin), self.clock.latency_stamp(), request);
        let outcome = self.links.forward(&mut self.cluster, to, datagram.encode(), payer);
        outcome.inspect_err(|_| self.stats.unsent_datagrams += 1)
    }

    /// Times a message's way to its leader. Other requests, such as lookups, also go to distant nodes.
    pub(super) fn time_forwarding(&mut self, sent_ms: u16, request: &Request) {
        if is_post(request) {
            let took_ms = self.clock.latency_stamp().wrapping_sub(sent_ms).cast_signed().max(0);
            let took = Duration::from_millis(took_ms.unsigned_abs().into());
            self.record_latency(Stage::Forward, took);
        }
    }

    /// Whether a device is connected to this node.
    pub(super) fn is_local(&self, origin: Origin) -> bool {
        origin.node == u32::from(self.cluster.id().0)
    }

    /// Lets a message into a log that this node leads, or has it wait its turn.
    fn offer_post(&mut self, shard: u16, origin: Origin, request: Request) {
        if self.traffic(shard).posts.is_empty() && self.has_room_for_post(shard) {
            return self.admit_post(shard, origin, request);
        }
        let (now, person) = (self.now.instant, self.payer(origin.device, &request).person);
        let limits = QueueLimits {
            bytes: QUEUED_LIMITS * self.settings.uncommitted_bytes,
            flow_messages: self.settings.flight_messages,
        };
        self.traffic(shard).posts.push(now, (person, origin), (request.about(), request), limits);
        self.tell_queued(shard);
    }

    /// Lets in the messages that a shard now has room for. It ends each round's admissions.
    pub(super) fn admit_queued(&mut self, shard: u16) {
        if !self.shards[usize::from(shard)].role.is_leading() {
            if !self.traffic(shard).posts.is_empty() {
                let senders = std::mem::take(&mut self.traffic(shard).posts).into_senders();
                senders.into_iter().for_each(|sender| self.notify(sender, Retry {}.into()));
            }
            return;
        }
        let (now, base) = (self.now, self.base_delay.get() + self.batch_interval());
        let queueing = self.base_delay.queueing(self.settings.flight_time);
        self.traffic(shard).window.finish_samples(now, base, queueing);
        while self.has_room_for_post(shard)
            && let Some((origin, request)) = self.traffic(shard).posts.pop()
        {
            if !self.refuse_for_space(shard, origin, &request) {
                self.admit_post(shard, origin, request);
            }
        }
        let uncommitted = self.uncommitted(shard);
        self.traffic(shard).window.start_sample(now.instant, uncommitted);
    }

    /// Tells the senders that have waited for long, and forgets the requests that are too old.
    pub(super) fn review_traffic(&mut self) {
        // Room is made only as commits end, so a wait of one commit shows no overload.
        let timeout = self.settings.flight_time.max(self.base_delay.get());
        let (now, is_serving, mut queued) = (self.now.instant, self.is_serving(), 0);
        let usual = self.usual_rate.review(now, self.shards.iter().map(|it| &it.traffic.window));
        let has_room = self.cluster.log_delay().link < FULL_LINK;
        for shard in 0..self.settings.layout.shards() {
            let is_led = self.shards[usize::from(shard)].is_led(self.cluster.id());
            let Shard { traffic, leader, .. } = &mut self.shards[usize::from(shard)];
            traffic.window.watch(now, is_serving && leader.is_some());
            traffic.window.fair_rate = if has_room { usual } else { 0.0 };
            traffic.in_transit.forget_old(now, !is_led);
            traffic.posts.review(now, timeout);
            queued += traffic.posts.count();
            if !traffic.posts.is_empty() {
                traffic.throttled_until = Some(now + THROTTLE_HOLD);
            }
            self.tell_queued(shard);
        }
        self.stats.queued_posts = queued as u64;
        let is_throttled = self.shards.iter().any(|it| it.traffic.throttled_until > Some(now));
        self.cluster.set_throttled(is_throttled);
        let peers = self.cluster.members().map(|it| it.id).filter(|it| *it != self.cluster.id());
        let round_trip = |it| self.cluster.round_trip_to(it).filter(|_| self.cluster.is_live(it));
        self.base_delay.review(peers.map(|it| (it, round_trip(it))));
    }

    /// Says whether the gateways are writing to devices so often that it may delay the log.
    pub(crate) fn set_link_shared(&mut self, is_shared: bool) {
        self.base_delay.is_shared = is_shared;
    }

    /// When to look for room again, if any message is waiting for it.
    pub(super) fn next_admission(&self) -> Option<Instant> {
        self.shards.iter().any(|it| !it.traffic.posts.is_empty()).then(|| self.now.instant + PACE)
    }

    fn traffic(&mut self, shard: u16) -> &mut Traffic {
        &mut self.shards[usize::from(shard)].traffic
    }

    fn has_room_for_post(&self, shard: u16) -> bool {
        let state = &self.shards[usize::from(shard)];
        state.role.is_leading()
            && state.traffic.window.has_room()
            && self.uncommitted(shard) <= self.settings.uncommitted_bytes
    }

    /// A repeat, or a message that the gate refuses, takes none of the window.
    fn admit_post(&mut self, shard: u16, origin: Origin, request: Request) {
        let before = self.uncommitted(shard);
        self.admit(Some(shard), origin, request);
        let bytes = self.uncommitted(shard).saturating_sub(before);
        self.traffic(shard).window.note_admitted(bytes);
    }

    fn tell_queued(&mut self, shard: u16) {
        while let Some((sender, verdict)) = self.traffic(shard).posts.poll_verdict() {
            match verdict {
                Verdict::Queued(queued) => self.notify(sender, queued.into()),
                Verdict::Refused(about) => self.turn_away(sender, about, Overload::UncommittedLog),
            }
        }
    }

    /// Returns whether the request was refused, as the disks have no room for it.
    fn refuse_for_space(&mut self, shard: u16, origin: Origin, request: &Request) -> bool {
        let leading = self.shards[usize::from(shard)].role.is_leading();
        let Some(refusal) = self.refusal_for_space(origin.device, request, leading) else {
            return false;
        };
        self.stats.full_refusals += 1;
        self.notify(origin, refusal.into());
        true
    }

    /// Gives a request to the sequencer, unless there is too much to do already.
    fn admit(&mut self, shard: Option<u16>, origin: Origin, request: Request) {
        let slack = if is_removal(&request, origin.device) { RESERVE } else { 1 };
        let (is_post, limit) =
            (is_post(&request), UNCOMMITTED_LIMITS * self.settings.uncommitted_bytes);
        if !is_post && shard.is_some_and(|shard| self.uncommitted(shard) > slack * limit) {
            return self.turn_away(origin, request.about(), Overload::UncommittedLog);
        }
        if !is_post && self.stats.sequencing_jobs >= (slack * JOBS) as u64 {
            return self.turn_away(origin, request.about(), Overload::Workers);
        }
        if shard.is_some_and(|shard| self.is_unarchived(shard, slack.min(2))) {
            self.stats.backlog_refusals += 1;
            return self.turn_away(origin, request.about(), Overload::Archive);
        }
        match request.kind {
            Some(Kind::Upload(upload)) => self.upload(origin, upload),
            Some(Kind::Lookup(lookup)) => self.look_up(origin, lookup),
            Some(Kind::ReadRange(request)) => self.read_range(origin, request),
            Some(Kind::Fetch(fetch)) => self.fetch(origin, fetch),
            _ => {
                self.sequencer.handle_request(self.now, origin, request);
                self.drain_sequencer();
            }
        }
    }

    fn uncommitted(&self, shard: u16) -> usize {
        let state = &self.shards[usize::from(shard)];
        self.cluster.uncommitted_bytes(ShardId(shard)) + state.role.batched_bytes()
    }

    /// Whether archiving has fallen so far behind that the log, which it trims, must stop growing.
    fn is_unarchived(&self, shard: u16, slack: usize) -> bool {
        let bytes = self.archive.unstored_bytes(hawser_archive::ShardId(shard));
        bytes > slack * self.settings.backlog_bytes
    }

    /// Whether the shard's leader must be refusing requests for that reason. What waits only for
    /// this node's own workers says nothing of the leader, so it is left out.
    pub fn is_archiving_stalled(&self, shard: u16) -> bool {
        let shard = hawser_archive::ShardId(shard);
        let bytes = self.archive.unstored_bytes(shard);
        bytes > self.settings.backlog_bytes + self.archive.unbuilt_bytes(shard)
    }

    pub(super) fn turn_away(&mut self, origin: Origin, about: About, why: Overload) {
        self.stats.overloads += 1;
        // Other nodes may still attest it, so one that is busy must not make the device wait.
        if about.subject == Subject::Lookup && !self.is_local(origin) {
            return;
        }
        // Each device has its own wait, so that they do not all come back together.
        let wait = Duration::from_millis(250 + origin.device.low % 750);
        let refusal = self.stats.refusals.refuse(about, why, wait);
        self.notify(origin, refusal.into());
    }

    /// Tells a device, on whichever node it is.
    pub(super) fn notify(&mut self, to: Origin, notice: Notice) {
        match NodeId(to.node as u16) {
            node if node == self.cluster.id() => self.tell(caller(to), notice),
            node => {
                let person = || self.sequencer.person(to.device);
                let bytes = crate::answer_quota::list_bytes(&notice);
                match self.links.answers.admit(|| (node, person()), bytes, self.now.instant) {
                    true => _ = self.send(node, Datagram::Notice(caller(to), notice)),
                    false => self.stats.unsent_datagrams += 1,
                }
            }
        }
    }

    /// Tells a device on this node.
    pub(super) fn tell(&mut self, caller: Caller, mut notice: Notice) {
        if let Some(notice::Kind::Ready(ready)) = &mut notice.kind {
            ready.restart_nonce = self.cluster.restart_nonce();
        }
        if let Some(notice::Kind::Queued(queued)) = &notice.kind {
            let shard = self.settings.layout.group_shard(queued.group);
            let (now, origin) = (self.now.instant, self.origin(self.cluster.id(), caller));
            self.traffic(shard).in_transit.note_kept(now, origin);
        }
        self.updates.push_back(Update::Notify(caller, Box::new(notice)));
    }

    pub(super) fn send(&mut self, to: NodeId, datagram: Datagram) -> Result<(), SendError> {
        let (lane, bytes) = datagram.encode();
        self.cluster.send(to, lane, bytes).inspect_err(|_| self.stats.unsent_datagrams += 1)
    }

    /// Sends a datagram to every node, this one included.
    pub(super) fn send_to_all(&mut self, datagram: impl Fn() -> Datagram) {
        let nodes = Vec::from_iter(self.cluster.members().map(|node| node.id));
        nodes.into_iter().for_each(|to| _ = self.send(to, datagram()));
    }

    /// Sends a routine report to every other live node, within a heartbeat.
    pub(super) fn announce(&mut self, datagram: &Datagram) {
        self.cluster.announce(datagram.encode().1);
    }

    /// There is a new way to a shard's leader, and what was sent the old way may be lost.
    pub(super) fn reroute(&mut self, shard: u16) {
        let (senders, held) = self.traffic(shard).in_transit.take();
        senders.into_iter().for_each(|sender| self.notify(sender, Retry {}.into()));
        held.into_iter().for_each(|(origin, request)| self.route(origin, request));
    }
}

fn is_post(request: &Request) -> bool {
    matches!(request.kind, Some(Kind::Post(_) | Kind::DatedPost(_)))
}

fn caller(origin: Origin) -> Caller {
    Caller { session: SessionId(origin.session), device: origin.device }
}
