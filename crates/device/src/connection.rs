//! Keeping one good link to some relay.
//!
//! A link is given up only when it breaks or when another has answered, so suspecting a relay
//! wrongly costs a dial and interrupts nothing. Dials race up to the Challenge. Only the winner
//! is sent a Hello, so the cluster never has two opinions of where the device is.

mod handover;
mod idle_interval;
pub(crate) mod isolation;
mod keepalive;
mod link;
mod referral;
mod restart;
mod route;
mod search;
mod stall;
mod standby;
mod uplink;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::limits::RETURN_MS;
use hawser_protocol::packed::Aliases;
use hawser_protocol::tags::Tags;
use hawser_protocol::wire::{Federation, Message, Relay, Request};
use hawser_protocol::{Versions, stand_in};

use crate::base::rng::DeviceRng;
use handover::Handovers;
use keepalive::Keepalive;
pub(crate) use keepalive::Wait;
use link::Link;
pub use link::LinkId;
use referral::Referrals;
use route::{Routes, Target};
use search::{Conditions, Search};
use stall::Stall;
use standby::Standby;
use uplink::Uplink;

/// No other dial races one whose relay has shown that it is running for about so long while the user waits,
/// or so long otherwise. That doubles for each other such dial.
const ANSWERED_HEAD_START_MS: [u64; 2] = [3000, 24_000];
/// The devices of a relay that has died come back over this span, unless they are in a hurry.
const SCATTER_MS: u64 = 500;
/// The mean time that a device stays abroad before it tries its own region again.
const ABROAD_MS: u64 = 30_000;
/// The same if a relay sent it there. Relays then know when there is room at home, and say so.
const SENT_ABROAD_MS: u64 = 300_000;
/// The devices of a relay that is about to go spread their moves over this long.
const MOVE_MS: u64 = 1000;
/// Requests are packed into a frame until it is this large.
const FRAME_BYTES: usize = 64 << 10;

/// Something for the driver to do on the network. Several links may be open at once.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// Open a WebSocket over TLS. Success needs no report, as the relay speaks first.
    Dial {
        /// The new link.
        link: LinkId,
        /// An index into the federation's relays. For an edge, it is the relay that led there.
        relay: usize,
        /// That relay, which the device may have learned of only lately, or the edge.
        to: Relay,
    },
    /// Send one binary message.
    Send {
        /// Where.
        link: LinkId,
        /// What.
        frame: Bytes,
    },
    /// Drop the link or the dial. No farewell is needed.
    Close {
        /// Which.
        link: LinkId,
    },
}

#[derive(Debug)]
pub(crate) struct Connection {
    federation: Arc<Federation>,
    routes: Routes,
    keepalive: Keepalive,
    uplink: Uplink,
    /// Those of the current link.
    pub(crate) aliases: Aliases,
    /// Likewise.
    pub(crate) versions: Versions,
    /// Those of its session, if an edge is between.
    pub(crate) tags: Option<Tags>,
    /// The link that was sent a Hello.
    current: Option<Link>,
    /// When its relay first spoke.
    pub(crate) challenged_ms: u64,
    /// Whether the current link has answered it.
    ready: bool,
    dials: Vec<Link>,
    standby: Option<Standby>,
    /// Goes on from the loss, silence or stall of a link until a Ready, or until that has passed.
    search: Option<Search>,
    /// Set while the current link's relay says that it is out of touch.
    stall: Option<Stall>,
    /// When to try for a better relay: one in the device's own region, or in service.
    homing_ms: Option<u64>,
    referrals: Referrals,
    handovers: Handovers,
    links_made: u32,
    actions: VecDeque<Action>,
}

impl Connection {
    pub(crate) fn new(federation: Arc<Federation>, home: u32, idle_ping_ms: u64) -> Self {
        Self {
            federation,
            routes: Routes::new(home),
            keepalive: Keepalive::new(idle_ping_ms),
            uplink: Uplink::default(),
            aliases: Aliases::default(),
            versions: Versions::default(),
            tags: None,
            current: None,
            challenged_ms: 0,
            ready: false,
            dials: Vec::new(),
            standby: None,
            search: None,
            stall: None,
            homing_ms: None,
            referrals: Referrals::default(),
            handovers: Handovers::default(),
            links_made: 0,
            actions: VecDeque::new(),
        }
    }

    /// The region whose relays the device prefers.
    pub(crate) fn home(&self) -> u32 {
        self.routes.home()
    }

    /// The number of the current link, and how many have been dialled.
    pub(crate) fn link_numbers(&self) -> (Option<u32>, u32) {
        (self.current.as_ref().map(|link| link.id.0), self.links_made)
    }

    /// The relay that has accepted the device, or that led to the edge which has.
    pub(crate) fn relay(&self) -> Option<usize> {
        self.current.as_ref().filter(|_| self.ready).map(|link| link.to.via)
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.stall.is_some()
    }

    /// When the relay that accepted the device counts as silent, unless it is heard. Its link is kept.
    pub(crate) fn silent_ms(&self) -> Option<u64> {
        self.keepalive.silent_ms().filter(|_| self.ready)
    }

    pub(crate) fn is_current(&self, link: LinkId) -> bool {
        self.current.as_ref().is_some_and(|current| current.id == link)
    }

    /// The relay that this link is dialling.
    pub(crate) fn dialling(&self, link: LinkId) -> Option<usize> {
        self.dials.iter().find(|dial| dial.id == link).map(|dial| dial.to.via)
    }

    pub(crate) fn start(&mut self) {
        if self.current.is_none() {
            self.search = Some(Search::default());
        }
    }

    pub(crate) fn stop(&mut self) {
        self.close_all();
        self.search = None;
    }

    pub(crate) fn set_waiting(&mut self, wait: Wait, now_ms: u64) {
        self.keepalive.set_waiting(wait, self.ready, now_ms);
        if wait == Wait::Nothing {
            self.uplink.note_idle();
        }
    }

    /// A message has come, so more may be on their way.
    pub(crate) fn heard_message(&mut self, now_ms: u64) {
        self.keepalive.hear_message(now_ms);
    }

    /// Part of something large has come, so more should follow at once.
    pub(crate) fn heard_progress(&mut self, now_ms: u64) {
        self.keepalive.hear_progress(now_ms);
    }

    /// That of the current link, by its latest ping or else its handshake.
    pub(crate) fn round_trip_ms(&self) -> u64 {
        self.keepalive.latest_round_trip_ms()
    }

    /// The same, but not counting a backlog that a ping has waited behind.
    pub(crate) fn unloaded_round_trip_ms(&self) -> u64 {
        self.keepalive.round_trip_ms().min(self.round_trip_ms())
    }

    pub(crate) fn heard_pong(&mut self, now_ms: u64) {
        self.keepalive.hear_pong(now_ms);
        self.uplink.hear_pong(now_ms);
    }

    /// Whether a ping is unanswered.
    pub(crate) fn is_probing(&self) -> bool {
        self.keepalive.is_probing()
    }

    /// The user has just asked for something.
    pub(crate) fn hurry(&mut self, now_ms: u64) {
        self.keepalive.hurry(now_ms);
    }

    /// Whether the device is asleep, and the relays would wake it.
    pub(crate) fn set_relies_on_push(&mut self, relies_on_push: bool) {
        self.keepalive.set_relies_on_push(relies_on_push);
    }

    /// How long the current link's relay lets it be idle.
    pub(crate) fn set_idle_limit(&mut self, idle_s: u32) {
        self.keepalive.set_idle_limit(idle_s);
    }

    pub(crate) fn set_busy_ms(&mut self, busy_ms: u64) {
        self.keepalive.set_busy_ms(busy_ms);
    }

    /// A relay has begun to answer a dial. If it is slow to finish, it has a queue, which more
    /// dials would only lengthen.
    pub(crate) fn dial_answered(&mut self, link: LinkId, rng: &mut DeviceRng, now_ms: u64) {
        if let Some(dial) = self.dials.iter_mut().find(|dial| dial.id == link) {
            dial.answered.get_or_insert_with(|| (now_ms, rng.around(1000)));
        }
    }

    /// A dial has won the race, and becomes the current link in place of all others.
    pub(crate) fn challenged(&mut self, link: LinkId, now_ms: u64) {
        let Some(index) = self.dials.iter().position(|dial| dial.id == link) else { return };
        let winner = self.dials.remove(index);
        let silent = self.current.as_ref().filter(|_| self.search.is_some());
        for outrun in self.dials[..index].iter().chain(silent) {
            self.routes.shun(&outrun.to, now_ms);
        }
        if let Some(relay) = winner.to.relay() {
            self.routes.note_alive(&self.federation.relays, relay);
        }
        self.close_all();
        self.keepalive.restart(now_ms.saturating_sub(winner.dialled_ms), now_ms);
        (self.current, self.challenged_ms) = (Some(winner), now_ms);
        self.search.iter_mut().for_each(Search::found_alive);
    }

    /// The current link has answered the Hello, at this time by the log.
    pub(crate) fn accepted(&mut self, time_ms: u64, rng: &mut DeviceRng, now_ms: u64) {
        (self.ready, self.uplink) = (true, Uplink::new(time_ms, now_ms));
        self.own_relay().into_iter().for_each(|relay| self.routes.clear_failure(relay));
        self.heard(now_ms);
        let relays = &self.federation.relays;
        let abroad = self.current.as_ref().filter(|it| !self.routes.is_home(it.to.server(relays)));
        let stay_ms = |link: &Link| if link.is_referred { SENT_ABROAD_MS } else { ABROAD_MS };
        self.homing_ms = abroad.map(|link| now_ms + rng.around(stay_ms(link)));
        self.limit_stay_on_edges(rng, now_ms);
    }

    /// The current link has shown a sign of life. That does not acquit one that is [deaf](uplink).
    pub(crate) fn heard(&mut self, now_ms: u64) {
        if self.ready && !self.uplink.is_deaf {
            self.keepalive.hear(now_ms);
            if self.stall.is_none() && self.search.take().is_some() {
                self.close_dials();
            }
        }
    }

    /// The current link's relay is out of touch. It is kept until another takes the device.
    pub(crate) fn stalled(&mut self, dial_every_ms: u32, rng: &mut DeviceRng, now_ms: u64) {
        self.stall = Some(Stall::new(dial_every_ms, rng, now_ms));
        self.look_beyond_current();
    }

    pub(crate) fn resumed(&mut self) {
        self.stall = None;
    }

    /// Gives up a link that has misbehaved, or taken too long.
    pub(crate) fn abandon(&mut self, link: LinkId, wait_ms: u64, rng: &mut DeviceRng, now_ms: u64) {
        if !self.is_current(link) && self.dialling(link).is_none() {
            return;
        }
        self.actions.push_back(Action::Close { link });
        self.closed(link, rng, now_ms);
        if let Some(search) = self.search.as_mut().filter(|_| wait_ms > 0) {
            search.bar_until(now_ms + wait_ms + rng.below(wait_ms));
        }
    }

    /// Gives up a link whose relay is alive, but will not take the device now.
    pub(crate) fn rebuffed(
        &mut self,
        link: LinkId,
        wait_ms: u64,
        rng: &mut DeviceRng,
        now_ms: u64,
    ) {
        self.abandon(link, wait_ms, rng, now_ms);
        self.search.iter_mut().for_each(Search::found_alive);
    }

    /// The relay has given the device's place to another. It stays away unless its user needs it.
    pub(crate) fn evicted(&mut self, wait_ms: u64, rng: &mut DeviceRng, now_ms: u64) {
        let wait_ms = wait_ms.min(RETURN_MS);
        self.search = Some(Search::starting_by(now_ms + wait_ms + rng.below(wait_ms)));
    }

    /// Gives up the current link, unless its relay has explained why it does not answer.
    pub(crate) fn move_on(&mut self, rng: &mut DeviceRng, now_ms: u64) {
        if let Some(link) = self.current.as_ref().filter(|_| self.stall.is_none()) {
            self.abandon(link.id, 0, rng, now_ms);
        }
    }

    /// Gives up the current link in any case, and dials at once.
    pub(crate) fn redial(&mut self, rng: &mut DeviceRng, now_ms: u64) {
        if let Some(link) = &self.current {
            self.abandon(link.id, 0, rng, now_ms);
            self.hurry(now_ms);
        }
    }

    /// Dials another relay for the sake of one group, and keeps this link until that one answers.
    pub(crate) fn try_elsewhere(&mut self, rng: &mut DeviceRng, now_ms: u64) {
        let free = self.stall.is_none() && self.search.is_none() && self.dials.is_empty();
        let current = self.current.as_ref().filter(|_| self.ready);
        if let Some(link) = current.filter(|_| free && self.handovers.allow(now_ms)) {
            self.routes.shun(&link.to, now_ms);
            let relay = self.choose(self.free_relays(), rng, now_ms);
            self.dial(relay.map(Target::from), now_ms);
        }
    }

    pub(crate) fn closed(&mut self, link: LinkId, rng: &mut DeviceRng, now_ms: u64) {
        let lost = if let Some(lost) = self.current.take_if(|current| current.id == link) {
            self.keepalive.note_lost(now_ms);
            (self.ready, self.homing_ms, self.stall) = (false, None, None);
            let scatter = || Search::starting_by(now_ms + rng.below(SCATTER_MS));
            self.search.get_or_insert_with(scatter);
            lost
        } else if let Some(index) = self.dials.iter().position(|dial| dial.id == link) {
            self.dials.remove(index)
        } else {
            return;
        };
        self.routes.shun(&lost.to, now_ms);
        let hopeful = self.free_relays().any(|relay| !self.routes.is_shunned(relay, now_ms));
        if let Some(search) = self.search.as_mut().filter(|_| hopeful) {
            search.skip_head_start();
        }
    }

    /// Sends requests on the current link, in as few frames as is reasonable.
    pub(crate) fn send(&mut self, requests: impl IntoIterator<Item = Request>, now_ms: u64) {
        let mut requests = requests.into_iter().peekable();
        while self.current.is_some() && requests.peek().is_some() {
            let (mut frame, mut bytes) = (Vec::new(), 0);
            while let Some(request) = requests.next_if(|_| bytes < FRAME_BYTES) {
                let request = self.aliases.pack(request);
                bytes += request.encoded_len();
                frame.push(request);
            }
            if self.ready && self.uplink.wants_leading_ping(bytes, now_ms) {
                self.ping(now_ms);
            }
            self.uplink.note_sent(bytes, now_ms);
            self.send_frame(frame);
        }
    }

    fn send_frame(&mut self, requests: Vec<Request>) {
        let Some(Link { id: link, .. }) = self.current else { return };
        let frame =
            stand_in::encode(self.versions, Tags::frame(self.tags.as_mut(), requests).into());
        self.actions.push_back(Action::Send { link, frame });
    }

    pub(crate) fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub(crate) fn deadline(&self) -> Option<u64> {
        let oldest_dial =
            self.dials.iter().map(|it| it.dial_expires_ms(self.search.is_some())).min();
        [self.keepalive_ms(), self.hedge_ms(), self.next_dial_ms(), self.homing_ms, oldest_dial]
            .into_iter()
            .chain([self.edge_dropped_ms(), self.uplink_ping_ms()])
            .flatten()
            .min()
    }

    /// Does whatever is due.
    pub(crate) fn tend(&mut self, rng: &mut DeviceRng, now_ms: u64) {
        let due = |deadline: Option<u64>| deadline.is_some_and(|time_ms| time_ms <= now_ms);
        while let Some(dial) =
            self.dials.iter().find(|it| it.dial_expires_ms(self.search.is_some()) <= now_ms)
        {
            self.abandon(dial.id, 0, rng, now_ms);
        }
        if due(self.keepalive_ms()) {
            self.check_keepalive(now_ms);
        }
        if due(self.uplink_ping_ms()) {
            self.ping(now_ms);
        }
        if due(self.hedge_ms()) {
            self.keepalive.hedge(now_ms);
            self.look_beyond_current();
        }
        if due(self.next_dial_ms()) {
            let unanswered = self.dials.iter().filter(|dial| dial.answered.is_none());
            for link in unanswered.chain(self.current.iter().filter(|_| self.stall.is_none())) {
                link.to.relay().into_iter().for_each(|it| self.routes.note_silent(it, now_ms));
            }
            let suggested = self.search.as_mut().and_then(Search::take_suggestion);
            let suggested = suggested.filter(|to| self.dials.iter().all(|dial| dial.to != *to));
            let relay = suggested.as_ref().map(|to| to.via);
            let relay = relay.or_else(|| self.choose(self.free_relays(), rng, now_ms));
            if let Some(search) = &mut self.search {
                search.dialled(relay, 80 + rng.below(40), now_ms);
            }
            self.stall.iter_mut().for_each(|stall| stall.dialled(rng, now_ms));
            match suggested {
                Some(to) => self.dial_referred(to, now_ms),
                None => self.dial(relay.map(Target::from), now_ms),
            }
        }
        if due(self.homing_ms) {
            let moving = self.is_on_retired();
            self.homing_ms = Some(now_ms + rng.around(if moving { MOVE_MS } else { ABROAD_MS }));
            let better = |relay: &usize| {
                let relay = &self.federation.relays[*relay];
                self.routes.is_home(relay)
                    || (moving && !relay.retired)
                    || self.has_outstayed(now_ms)
            };
            let relay = self.choose(self.free_relays().filter(better), rng, now_ms);
            self.dial(relay.map(Target::from), now_ms);
            if relay.is_some() && !moving {
                self.limit_patience(0);
            }
        }
    }

    /// Takes a list of relays in which every earlier index is still good.
    /// If that retires the current one, the device moves, and keeps this link until it has another.
    pub(crate) fn set_federation(
        &mut self,
        federation: Arc<Federation>,
        rng: &mut DeviceRng,
        now_ms: u64,
    ) {
        self.federation = federation;
        if self.is_on_retired() {
            self.homing_ms = Some(now_ms + rng.below(MOVE_MS));
        }
    }

    fn is_on_retired(&self) -> bool {
        self.own_relay().is_some_and(|relay| self.federation.relays[relay].retired)
    }

    fn check_keepalive(&mut self, now_ms: u64) {
        if self.keepalive.is_probing() {
            self.keepalive.suspect(now_ms);
            self.look_beyond_current();
        } else {
            self.keepalive.probe(now_ms);
            self.ping(now_ms);
        }
    }

    fn look_beyond_current(&mut self) {
        let current = self.own_relay();
        let tried = &mut self.search.get_or_insert_default().tried;
        tried.extend(current.filter(|relay| !tried.contains(relay)));
    }

    fn keepalive_ms(&self) -> Option<u64> {
        let watched = self.current.is_some() && !self.keepalive.is_overdue();
        watched.then(|| self.keepalive.deadline(self.ready))
    }

    fn next_dial_ms(&self) -> Option<u64> {
        let due_ms =
            self.search.as_ref().filter(|_| !self.has_standby())?.next_dial_ms(self.conditions());
        let urgent = self.keepalive.is_urgent();
        let due_ms = due_ms.max(self.head_start_ends_ms(urgent));
        match self.current.is_none() || self.keepalive.is_overdue() || self.is_hedging() {
            true => Some(due_ms),
            false => self.stall.as_ref().map(|stall| stall.next_dial_ms(urgent).max(due_ms)),
        }
    }

    fn head_start_ends_ms(&self, urgent: bool) -> u64 {
        let answers = self.dials.iter().filter_map(|dial| dial.answered);
        let doublings = answers.clone().count().saturating_sub(1);
        let head_start_ms = ANSWERED_HEAD_START_MS[usize::from(!urgent)] << doublings;
        answers.map(|(at_ms, jitter)| at_ms + head_start_ms * jitter / 1000).max().unwrap_or(0)
    }

    fn conditions(&self) -> Conditions {
        let is_latest = |dial: &Link| dial.id.0.wrapping_add(1) == self.links_made;
        let relays = &self.federation.relays;
        let latest = self.search.as_ref().and_then(|search| search.tried.last());
        Conditions {
            urgent: self.keepalive.is_urgent(),
            relays: relays.len(),
            long_shot: latest.is_some_and(|relay| relays[*relay].retired)
                && relays.iter().any(|relay| !relay.retired),
            has_retired: relays.iter().any(|relay| relay.retired),
            round_trip_ms: self.keepalive.round_trip_ms(),
            pending: self.dials.last().is_some_and(is_latest),
            calm: self.keepalive.is_calm(),
        }
    }

    /// Relays that no dial is waiting for. A silent one is among them, though the search counts it
    /// as tried: the fault may be only the link's, and every other relay may be gone.
    fn free_relays(&self) -> impl Iterator<Item = usize> {
        let count = self.federation.relays.len();
        (0..count).filter(|relay| self.dials.iter().all(|dial| dial.to.relay() != Some(*relay)))
    }

    fn choose(
        &self,
        candidates: impl Iterator<Item = usize>,
        rng: &mut DeviceRng,
        now_ms: u64,
    ) -> Option<usize> {
        let tried = self.search.as_ref().map_or(&[][..], |search| &search.tried);
        self.routes.choose(&self.federation.relays, candidates, tried, rng, now_ms)
    }

    fn dial(&mut self, to: Option<Target>, now_ms: u64) {
        let Some(to) = to else { return };
        // The oldest is spared, so that a slow network or a busy relay has time to finish one.
        let most = self.search.as_ref().unwrap_or(&Search::default()).most_dials(self.conditions());
        while self.dials.len() >= most {
            let outrun = self.dials.remove(1);
            self.routes.shun(&outrun.to, now_ms);
            self.actions.push_back(Action::Close { link: outrun.id });
        }
        let link = LinkId(self.links_made);
        self.links_made = self.links_made.wrapping_add(1);
        let (relay, server) = (to.via, to.server(&self.federation.relays).clone());
        self.actions.push_back(Action::Dial { link, relay, to: server });
        let (answered, is_referred, patience_ms) = (None, false, None);
        self.dials.push(Link {
            id: link,
            to,
            dialled_ms: now_ms,
            answered,
            is_referred,
            patience_ms,
        });
    }

    fn close_dials(&mut self) {
        self.actions.extend(self.dials.drain(..).map(|dial| Action::Close { link: dial.id }));
    }

    fn close_all(&mut self) {
        self.close_dials();
        self.actions.extend(self.current.take().map(|link| Action::Close { link: link.id }));
        (self.ready, self.homing_ms, self.stall) = (false, None, None);
    }
}
