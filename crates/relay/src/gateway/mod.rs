//! Devices' sessions: greeting them, holding them to their limits, and feeding them records.

mod capacity;
mod chunks;
mod eviction;
mod feed;
mod followed;
mod frame;
mod gathering;
mod lanes;
mod limits;
mod opened;
mod outbox;
mod pages;
mod pins;
mod readers;
mod reads;
mod referrer;
mod requests;
mod restart;
mod searches;
mod seats;
mod service;
mod session;
mod session_memory;
mod stats;
mod updates;
mod usage;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use hawser_protocol::limits::FRAME_BYTES;
use hawser_protocol::wire::{Notice, Reason, Referral, Refusal, Relays, Retention, Sleep, Subject};
use hawser_protocol::{About, AccountId, Denial, DeviceId, Trust, Versions, stand_in};
use hawser_sequencer::Now;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

use self::capacity::Capacity;
pub use self::capacity::{Occupancy, Resource};
use self::eviction::Evictor;
use self::feed::Feed;
pub(crate) use self::followed::FollowedGroups;
pub(crate) use self::frame::next_request;
use self::gathering::Gatherings;
pub use self::lanes::Lane;
use self::lanes::Lanes;
pub(crate) use self::lanes::Precedence;
pub use self::limits::Limits;
use self::limits::RequestLimiter;
pub use self::outbox::{FRAGMENT_BYTES, Fragment};
use self::referrer::Referrer;
use self::service::{Service, StaleShards};
use self::session::{Phase, Sessions};
use self::session_memory::{Holder, SessionMemory};
pub use self::stats::Stats;
use crate::link::{Command, SessionId};
use crate::queue_quota::{Charge, Pool, QueueQuota};

/// The largest frame from a device that has not been greeted.
const HELLO_BYTES: usize = 256 << 10;
/// How long a refused device has to read why.
const LINGER: Duration = Duration::from_secs(2);
/// One refused for a frame's size is still sending it, and a reset would take the refusal too.
const UPLOAD_LINGER: Duration = Duration::from_secs(20);
/// An overload is taken to last this long after a device was last held back.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);
/// Each tick looks at a share of the sessions, and this many ticks at all of them.
const TICK: Duration = Duration::from_millis(125);
const TICKS_A_SWEEP: usize = 8;

/// What a gateway is, among its node's.
#[derive(Debug, Clone)]
pub struct Settings {
    /// Its place among the node's gateways, from 0.
    pub index: u8,
    /// The node's name, which devices sign.
    pub node: String,
    /// Whose devices it takes.
    pub trust: Trust,
    /// The most connections that it and the [node's other gateways](Gateway::set_others) may have.
    pub connections: usize,
    /// The operator's limits.
    pub limits: Limits,
}

/// The sessions of one I/O thread. It does no I/O and reads no clock.
///
/// # Calling contract
///
/// - **Connections.** [`open`](Self::open) a session for each, pass on its frames, and
///   [`close`](Self::close) it when it ends for any reason.
/// - **The node.** Send it whatever [`poll_command`](Self::poll_command) gives, and pass on its
///   updates, both in order. If commands may have to wait, take them with
///   [`poll_charged`](Self::poll_charged).
/// - **Writing.** [`poll_session`](Self::poll_session) lends you a session with something to send.
///   Take as many [fragments](Self::poll_fragment) as you like, and [`release`](Self::release) it
///   once its socket has taken them. A session that is not released is owed nothing more than a
///   bounded queue; the rest waits in history.
/// - **Time.** Call [`handle_timeout`](Self::handle_timeout) at the [`deadline`](Self::deadline),
///   and close the sessions that it returns.
#[derive(Debug)]
pub struct Gateway {
    settings: Settings,
    versions: Versions,
    rng: ChaCha12Rng,
    service: Service,
    stale: StaleShards,
    congested: bool,
    /// Whether an edge's uplink stands in for its node.
    is_on_edge: bool,
    /// That uplink's, with which its nonces end.
    link_key: Bytes,
    /// How much longer than usual devices should wait for anything.
    busy_ms: u32,
    /// What devices should know of the relays, and its digest.
    relays: (Relays, u64),
    /// `None` while it has never been changed.
    retention: Option<Retention>,
    push_key: Bytes,
    push_hosts: Vec<String>,
    fallback_address: String,
    sessions: Sessions,
    /// The sessions that each device has proved itself on, oldest first.
    devices: HashMap<DeviceId, Vec<SessionId>>,
    capacity: Capacity,
    /// Each device's sessions that were open and are now closing, oldest first.
    lingering: HashMap<DeviceId, VecDeque<SessionId>>,
    /// Sessions that it has given up on since the last tick.
    abandoned: Vec<SessionId>,
    session_memory: SessionMemory,
    queue_quota: QueueQuota,
    /// Each device's requests that reach the node. Reconnecting does not renew its allowance.
    limiters: HashMap<DeviceId, RequestLimiter>,
    /// The same for its files, so that they cannot use up what its messages need.
    file_limiters: HashMap<DeviceId, RequestLimiter>,
    /// The same for the cursors in its Hellos.
    hello_limiters: HashMap<DeviceId, RequestLimiter>,
    referrer: Referrer,
    /// By [`Resource`].
    evictors: [Evictor; 2],
    /// When a leader last told one of its devices to hold messages back.
    held_back_at: Option<Instant>,
    feed: Feed,
    lanes: Lanes,
    gatherings: Gatherings,
    commands: VecDeque<(Command, Option<Charge>)>,
    next_tick: Instant,
    ticks: usize,
    stats: Stats,
}

impl Gateway {
    /// A gateway that refuses devices until its node says that it is serving. The seed makes its
    /// challenges, so outside tests it must be secret and new.
    pub fn new(now: Now, settings: Settings, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        Self {
            referrer: Referrer::new(rng.random()),
            versions: Versions::default(),
            rng,
            service: Service::Closed,
            stale: StaleShards::default(),
            congested: false,
            is_on_edge: false,
            link_key: Bytes::new(),
            busy_ms: 0,
            relays: Default::default(),
            retention: None,
            push_key: Bytes::new(),
            push_hosts: Vec::new(),
            fallback_address: String::new(),
            sessions: Sessions::default(),
            devices: HashMap::default(),
            capacity: Capacity::new(settings.connections),
            lingering: HashMap::default(),
            abandoned: Vec::new(),
            session_memory: SessionMemory::default(),
            queue_quota: QueueQuota::default(),
            limiters: HashMap::default(),
            file_limiters: HashMap::default(),
            hello_limiters: HashMap::default(),
            evictors: Resource::ALL.map(|resource| Evictor::new(now.instant, resource)),
            held_back_at: None,
            feed: Feed::new(settings.limits.page_cache_mib << 20),
            lanes: Lanes::default(),
            gatherings: Gatherings::default(),
            commands: VecDeque::new(),
            next_tick: now.instant + TICK,
            ticks: 0,
            stats: Stats::default(),
            settings,
        }
    }

    /// Has all the new gateways of one node or edge share one cache of history.
    pub fn share_pages<'a>(all: impl IntoIterator<Item = &'a mut Self>) {
        let mut all = all.into_iter();
        let Some(first) = all.next() else { return };
        all.for_each(|other| other.feed.pages.join(&first.feed.pages));
    }

    /// Has it stand for another release than this program's, in a simulator.
    pub fn set_versions(&mut self, versions: Versions) {
        self.versions = versions;
    }

    /// Gives the VAPID public key and any allowed hosts, which devices are told as they are greeted.
    pub fn set_push(&mut self, key: Bytes, hosts: Vec<String>) {
        (self.push_key, self.push_hosts) = (key, hosts);
    }

    /// Gives the federation's fallback address, which devices are told likewise.
    pub fn set_fallback_address(&mut self, address: String) {
        self.fallback_address = address;
    }

    /// The groups that its sessions follow, now and later.
    pub(crate) fn followed_groups(&self) -> FollowedGroups {
        self.feed.followed.clone()
    }

    /// Starts a session that has a socket of its own, and challenges it.
    pub fn open(&mut self, now: Now) -> SessionId {
        self.open_with(now, true)
    }

    /// The same for one that may share a socket.
    pub fn open_with(&mut self, now: Now, has_socket: bool) -> SessionId {
        let nonce = self.nonce();
        let session = self.sessions.insert(self.settings.index, now.instant, nonce.clone());
        session.has_socket = has_socket;
        let id = session.id;
        self.capacity.count(has_socket, |it| it.sessions += 1);
        // A device gives up the link that it has at a Challenge, so it must not get one in vain.
        match self.objection(now, id) {
            Some((denial, referral)) => self.turn_away(now, id, denial, referral),
            None => self.tell(
                now,
                id,
                requests::challenge(&self.settings.node, self.versions, nonce).into(),
            ),
        }
        id
    }

    /// Says whether a new session's handshake is waiting for this node. If so its time limit does not
    /// run, as its device would only dial again and join the back of the queue.
    pub fn set_queued(&mut self, now: Now, id: SessionId, is_queued: bool) {
        if let Some(session) =
            self.sessions.get(id).filter(|it| matches!(it.phase, Phase::Challenged(_)))
        {
            (session.is_queued, session.since) = (is_queued, now.instant);
        }
    }

    /// Forgets a session whose connection has ended.
    pub fn close(&mut self, id: SessionId) {
        self.detach(id);
        let Some(session) = self.sessions.get(id) else { return };
        session.uncount(&mut self.session_memory);
        self.capacity.count(session.has_socket, |it| it.sessions -= 1);
        if let Some(device) = session.lingers_for
            && let Some(lingering) = self.lingering.get_mut(&device)
        {
            lingering.retain(|other| *other != id);
            if lingering.is_empty() {
                self.lingering.remove(&device);
            }
        }
        self.sessions.remove(id);
    }

    /// Ends a session, and tells the device why.
    pub fn refuse(&mut self, now: Now, id: SessionId, denial: Denial) {
        self.dismiss(now, id, About::subject(Subject::Connection).refusal(denial));
    }

    /// Whether a session has been greeted, and not refused since.
    pub fn is_open(&mut self, id: SessionId) -> bool {
        self.sessions.get(id).is_some_and(|session| session.is_open())
    }

    /// Whether a session has been refused.
    pub fn is_refused(&mut self, id: SessionId) -> bool {
        self.sessions.get(id).is_some_and(|session| matches!(session.phase, Phase::Closing(_)))
    }

    /// Whose device a session was greeted as.
    pub fn person(&mut self, id: SessionId) -> Option<AccountId> {
        let Holder::Person(person) = self.sessions.get(id)?.holder else { return None };
        Some(person)
    }

    /// The largest frame that a session may send at present.
    pub fn frame_limit(&mut self, id: SessionId) -> usize {
        let is_known =
            self.sessions.get(id).is_some_and(|it| it.is_open() || it.is_between_greetings());
        if is_known { FRAME_BYTES } else { HELLO_BYTES }
    }

    /// Says whether the node has fallen behind with its commands. If so, few more are sent to it.
    pub fn set_congested(&mut self, congested: bool) {
        self.congested = congested;
    }

    /// Says whether commands take more of the node's memory than they should. If so, only people
    /// who have little waiting may add to it.
    pub fn set_short_of_memory(&mut self, is_short: bool) {
        self.queue_quota.is_short = is_short;
    }

    /// Says how long a write to a device may be held. Each is told along with its next one.
    pub fn set_busy_ms(&mut self, busy_ms: u32) {
        self.busy_ms = busy_ms;
    }

    /// The next thing to send to the node.
    pub fn poll_command(&mut self, now: Now) -> Option<Command> {
        self.poll_charged(now).map(|(command, _)| command)
    }

    /// The same, with a charge if a device asked for it. Keep that until the node has taken it.
    pub fn poll_charged(&mut self, now: Now) -> Option<(Command, Option<Charge>)> {
        self.commands.pop_front().or_else(|| {
            let has_peeks = !self.is_on_edge || self.versions.in_force >= hawser_protocol::V7;
            let command = self.feed.reads.poll(now.instant, self.settings.index, has_peeks)?;
            self.stats.reads += u64::from(matches!(command, Command::Read { .. }));
            Some((command, None))
        })
    }

    /// A session that it has given up on, and that need not wait for a tick to be closed.
    pub fn poll_abandoned(&mut self) -> Option<SessionId> {
        std::iter::from_fn(|| self.abandoned.pop()).find(|id| self.sessions.get(*id).is_some())
    }

    /// No fewer than the sessions that wait in a lane.
    pub fn waiting(&self, lane: Lane) -> usize {
        self.lanes.len(lane)
    }

    /// Lends out the session that has waited longest in a lane.
    pub fn poll_session(&mut self, lane: Lane) -> Option<SessionId> {
        loop {
            let slot = self.lanes.pop(lane)?;
            let Some(session) = self.sessions.at(slot).filter(|it| it.waits_in(lane)) else {
                continue;
            };
            let is_own_lane = session.lane() == Some(lane);
            if self.service.is_stalled() && matches!(session.phase, Phase::Challenged(_)) {
                continue;
            }
            if lane == Lane::Backlog
                && !self.service.is_stalled()
                && !session.device.is_some_and(|device| self.stale.holds(device))
                && !session.candidate.is_paused()
                && self.referrer.note_turn(session.id, &session.candidate, session.is_awaited())
            {
                self.feed.refill(session, &mut self.stats);
            }
            if !(is_own_lane || session.has_history()) {
                continue;
            }
            self.feed.queue_chunks(session);
            if !session.outbox.is_empty() {
                session.advertise(self.busy_ms.max(self.referrer.busy_ms()));
                session.lend();
                return Some(session.id);
            }
        }
    }

    /// Appends at most [`FRAGMENT_BYTES`] of a lent session's frames to `out`.
    pub fn poll_fragment(&mut self, id: SessionId, out: &mut Vec<u8>) -> Option<Fragment> {
        let (session, start) = (self.sessions.get(id)?, out.len());
        let fragment = session.outbox.pop(out);
        stand_in::encode_in_place(session.versions, &mut out[start..]);
        fragment
    }

    /// Gives back a session whose socket can take more. Returns `false` if it has been refused and
    /// has said so, in which case the connection should be shut down.
    #[must_use]
    pub fn release(&mut self, now: Now, id: SessionId) -> bool {
        let Some(session) = self.sessions.get(id) else { return false };
        session.release();
        session.recount(&mut self.session_memory);
        session.touch(now.instant);
        session.schedule(&mut self.lanes);
        !(matches!(session.phase, Phase::Closing(_)) && session.outbox.is_empty())
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn deadline(&self) -> Instant {
        self.gatherings.deadline().map_or(self.next_tick, |ends| ends.min(self.next_tick))
    }

    /// Gives the time. Returns the sessions that it has given up on.
    #[must_use]
    pub fn handle_timeout(&mut self, now: Now) -> Vec<SessionId> {
        self.end_gatherings(now.instant);
        if now.instant < self.next_tick {
            return Vec::new();
        }
        self.next_tick = now.instant + TICK;
        self.ticks = (self.ticks + 1) % TICKS_A_SWEEP;
        self.feed.handle_timeout(now.instant);
        self.refer_stranded(now);
        self.review_backlogs(now);
        self.review_readers(now);
        self.file_limiters.retain(|_, limiter| !limiter.is_rested(now.instant));
        self.hello_limiters.retain(|_, limiter| !limiter.is_rested(now.instant));
        self.queue_quota.forget_idle();
        self.abandoned.clear();
        for id in pins::review(&mut self.sessions) {
            self.refuse(now, id, Reason::Overloaded.because("too many records are unread"));
            self.abandon(id);
        }
        self.limiters.retain(|_, limiter| !limiter.is_rested(now.instant));
        let share = (self.ticks..self.sessions.slots()).step_by(TICKS_A_SWEEP);
        share.filter_map(|slot| self.inspect(now, slot)).collect()
    }

    /// Whether devices have a backlog that the cluster has no room for.
    pub fn is_overloaded(&self, now: Now) -> bool {
        self.held_back_at.is_some_and(|at| now.instant < at + OVERLOAD_MEMORY)
    }

    /// The gateway's figures.
    pub fn stats(&self) -> Stats {
        Stats {
            sessions: self.sessions.len() as u64,
            backlogged: self.lanes.len(Lane::Backlog) as u64,
            cached_bytes: self.feed.pages.cached_bytes() as u64,
            ..self.stats
        }
    }

    fn nonce(&mut self) -> Bytes {
        [&self.rng.random::<[u8; 32]>()[..], &self.link_key].concat().into()
    }

    /// Holds a session to its time limits, and returns it if it should be closed.
    fn inspect(&mut self, now: Now, slot: usize) -> Option<SessionId> {
        let session = self.sessions.at(slot)?;
        let crowded = self.capacity.is_crowded(session.has_socket);
        let (id, waited) = (session.id, now.instant.saturating_duration_since(session.since));
        let exceeds = |limit_s: u32| waited.as_secs() >= limit_s.into();
        let Limits { handshake_s, idle_s, .. } = self.settings.limits;
        let denial = match session.phase {
            Phase::Closing(linger) => return (waited >= linger).then_some(id),
            // Strangers who say nothing must not keep devices out of a full node.
            Phase::Challenged(_) if crowded && !session.is_restarted && waited >= LINGER => {
                return Some(id);
            }
            Phase::Challenged(_) if session.is_queued => return None,
            Phase::Challenged(_) | Phase::Greeting(_) if exceeds(handshake_s) => {
                Reason::Unavailable.because(format!("not greeted within {handshake_s} s"))
            }
            Phase::Challenged(_) | Phase::Greeting(_) => {
                if exceeds(1) {
                    self.greet(id);
                }
                return None;
            }
            Phase::Open if exceeds(idle_s) => {
                Reason::Unavailable.because(format!("idle for {idle_s} s; send a Ping sooner"))
            }
            Phase::Open => {
                if session.candidate.sweep() {
                    session.schedule(&mut self.lanes);
                }
                session.usage.sweep(now.instant);
                session.awaits_page = false;
                session.sweep_opened();
                session.schedule(&mut self.lanes);
                session.seats.refill().into_iter().for_each(|seat| self.tell(now, id, seat.into()));
                self.consider_referring(now, id);
                return None;
            }
        };
        self.refuse(now, id, denial);
        None
    }

    /// Queues a notice for a session that has not been refused.
    fn tell(&mut self, now: Now, id: SessionId, notice: Notice) {
        if let Some(session) = self.sessions.get(id)
            && !matches!(session.phase, Phase::Closing(_))
        {
            session.push_notice(notice);
            self.schedule(now, id);
        }
    }

    /// Gives a session its place in a lane, unless it has left too much unread.
    fn schedule(&mut self, now: Now, id: SessionId) {
        match self.sessions.get(id) {
            Some(session) if session.outbox.is_overflowing() => {
                self.refuse(now, id, Reason::Overloaded.because("too many notices are unread"));
            }
            Some(session) => session.schedule(&mut self.lanes),
            None => {}
        }
        self.enforce_budgets(now, id);
    }

    /// Counts what a session now holds, and ends sessions until no budget is exceeded.
    fn enforce_budgets(&mut self, now: Now, id: SessionId) {
        let Some(session) = self.sessions.get(id) else { return };
        let (holder, is_news) = (session.holder, session.recount(&mut self.session_memory));
        while is_news && let Some(excess) = self.excess(holder) {
            match self.sessions.get(excess).map(|it| &it.phase) {
                Some(Phase::Closing(_)) => self.abandon(excess),
                _ => {
                    let why = "this person's connections hold too much of the relay's memory";
                    self.refuse(now, excess, Reason::Overloaded.because(why));
                }
            }
        }
    }

    fn excess(&mut self, holder: Holder) -> Option<SessionId> {
        self.session_memory.excess(holder, |id| {
            let session = self.sessions.get(id);
            session.map_or((None, false), |it| (it.device.or(it.lingers_for), it.is_put_off))
        })
    }

    /// Gives a closing session no more time to read.
    fn abandon(&mut self, id: SessionId) {
        let Some(session) = self.sessions.get(id) else { return };
        (session.phase, session.outbox) = (Phase::Closing(Duration::ZERO), <_>::default());
        session.uncount(&mut self.session_memory);
        self.abandoned.push(id);
    }

    /// Makes a refusal the next thing that a session is sent, and the last.
    fn dismiss(&mut self, now: Now, id: SessionId, refusal: Refusal) {
        self.dismiss_to(now, id, refusal, None);
    }

    /// The same, after naming another relay.
    fn dismiss_to(&mut self, now: Now, id: SessionId, refusal: Refusal, to: Option<Referral>) {
        let greeted = self.sessions.get(id).filter(|it| it.is_open()).and_then(|it| it.device);
        self.detach(id);
        let Some(session) = self.sessions.get(id) else { return };
        if !matches!(session.phase, Phase::Closing(_)) {
            let linger = if refusal.reason() == Reason::TooLarge { UPLOAD_LINGER } else { LINGER };
            tracing::debug!(session = id.0, reason = ?refusal.reason(), refusal.detail, "dismissed");
            self.stats.dismissals += 1;
            (session.phase, session.since) = (Phase::Closing(linger), now.instant);
            session.outbox.discard();
            to.into_iter().for_each(|referral| session.push_notice(referral));
            session.push_notice(refusal);
            session.schedule(&mut self.lanes);
            session.recount(&mut self.session_memory);
            session.lingers_for = greeted;
        }
        // A greeted session has given up its address's place, so it must count against its device.
        if let Some(device) = greeted {
            let lingering = self.lingering.entry(device).or_default();
            lingering.push_back(id);
            let is_over = lingering.len() > self.settings.limits.connections_per_device;
            if let Some(oldest) = lingering.pop_front_if(|_| is_over) {
                self.abandon(oldest);
            }
        }
    }

    /// Takes a session out of every index, so that nothing more is queued for it.
    fn detach(&mut self, id: SessionId) {
        let Some(session) = self.sessions.get(id) else { return };
        self.feed.unsubscribe_all(session);
        // It is charged as the reports were, so that it stays behind them in the node's queue.
        if session.owes_sleep
            && let Some((caller, payer)) = session.caller().zip(session.payer(Pool::Requests))
        {
            let command = Command::Request(caller, Sleep {}.into());
            self.commands.push_back((command, Some(self.queue_quota.charge(payer, 0))));
        }
        if let Some(device) = session.device.take()
            && let Some(sessions) = self.devices.get_mut(&device)
        {
            self.capacity.count(session.has_socket, |it| it.proven -= 1);
            self.commands.extend(self.is_on_edge.then_some((Command::Closed(id), None)));
            sessions.retain(|other| *other != id);
            if sessions.is_empty() {
                self.devices.remove(&device);
            }
        }
    }
}
