//! An edge's end of its link to a relay, which stands where a relay's gateways have their node.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::wire::{Relay, Stalled};
use hawser_sequencer::Layout;

use super::pieces::HeldPieces;
use super::search::Search;
use super::steering::{Identity, Steering};
use super::stream::{Fault, Inbound, Lane, Outbound};
use super::wire::{Down, Standing, put_command, put_ping};
use crate::balance::{Load, handshake_time};
use crate::link::{ALL_STALLED, CUT_OFF, Command, Update};
use crate::queue_quota::Charge;

const PING: Duration = Duration::from_millis(125);
/// A relay is given up if nothing comes from it while so many pings fall due. They are counted, and
/// not timed, so that an edge which has itself been held up does not blame its relay.
const SILENT_PINGS: u32 = 8;
/// So is one that has wanted its devices to leave for so many. A move has every device greet again,
/// which costs more than sitting out a brief stall.
const STALLED_PINGS: u32 = 6;
/// So is one whose answers have fallen so many pings behind.
const LAGGING_PINGS: u64 = 40;
/// A move doubles those limits, so that its load sets off no other, and each move from a late relay
/// doubles them again, up to so often. One doubling is
/// undone for each so many pings on the same link.
const SETTLING: (u32, u64) = (3, 80);
/// The pause after every relay has been tried.
const REST: Duration = Duration::from_millis(200);
/// Devices are told to look elsewhere once the edge has had no relay for this long, and for as long again
/// as relays would take to greet them all. Each one that moves to a relay slows the log for everybody.
const HUSH: Duration = Duration::from_millis(1000);
/// With this much unsent, gateways should refuse all but removals.
const CONGESTION_BYTES: usize = 64 << 20;

/// Something for an edge's driver to do on the network.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// End any connection, and connect to the relay of this name. Success needs no report.
    Dial(String),
    /// End any connection.
    Close,
}

#[derive(Debug)]
enum Phase {
    /// Until then.
    Resting(Instant),
    /// Until then at most. It holds the updates that come before the relay's standing.
    Dialling(Instant, Vec<Update>),
    Linked(Link),
}

#[derive(Debug)]
struct Link {
    outbound: Outbound<Option<Charge>>,
    next_ping: Instant,
    pings: u64,
    /// The last of those that was answered.
    answered: u64,
    /// How many have been sent since anything came.
    silent_pings: u32,
    is_stalled: bool,
    /// How many have been sent since the relay told devices to leave.
    stalled_pings: Option<u32>,
}

/// An edge's way to the cluster: one relay at a time, and the next when that fails.
///
/// Without a relay that is serving, the gateways are stalled, as a relay's are when it is out of touch.
///
/// # Calling contract
///
/// - **Gateways.** Pass on their commands, and give them the updates, both in order.
/// - **The connection.** After any input, carry out the [actions](Self::poll_action). Pass on only
///   the latest connection's frames, and say if it fails or [ends](Self::handle_closed).
/// - **Writing.** [Take frames](Self::poll_frame) while the socket has little unsent.
/// - **Load.** Give the gateways' [load](Self::handle_load) at least four times a second, and stop
///   once the edge [is drained](Self::is_drained).
/// - **Time.** Call [`handle_timeout`](Self::handle_timeout) at the [`deadline`](Self::deadline),
///   after passing on the frames that have come.
#[derive(Debug)]
pub struct Uplink {
    identity: Identity,
    search: Search,
    /// How often its limits on a relay are doubled.
    doublings: u32,
    devices: u32,
    phase: Phase,
    inbound: Inbound,
    pieces: HeldPieces,
    /// When devices should be told that there is no relay.
    hush_ends: Option<Instant>,
    /// What they have been told of that.
    told: Option<Stalled>,
    action: Option<Action>,
    updates: VecDeque<Update>,
    steering: Steering,
}

impl Uplink {
    /// One that tries the relays of these names in turn, from the first.
    pub fn new(now: Instant, identity: Identity, relays: Vec<String>) -> Self {
        Self {
            search: Search::new(identity.region, relays),
            identity,
            doublings: 0,
            devices: 0,
            phase: Phase::Resting(now),
            inbound: Inbound::default(),
            pieces: HeldPieces::default(),
            hush_ends: None,
            told: None,
            action: None,
            updates: VecDeque::new(),
            steering: Steering::new(now),
        }
    }

    /// What the edge is.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Replaces the relays to try. The present one is kept for as long as it serves.
    pub fn set_relays(&mut self, relays: Vec<String>) {
        self.search.relays = relays;
    }

    /// The relay that it is linked to.
    pub fn relay(&self) -> Option<&str> {
        self.search.last.as_deref().filter(|_| matches!(self.phase, Phase::Linked(_)))
    }

    /// Whether that relay is taking devices.
    pub fn is_serving(&self) -> bool {
        matches!(&self.phase, Phase::Linked(link) if !link.is_stalled)
    }

    /// Whether the relay has fallen behind with the commands.
    pub fn is_congested(&self) -> bool {
        matches!(&self.phase, Phase::Linked(link) if link.outbound.bytes() > CONGESTION_BYTES)
    }

    /// Gives the gateways' load. An edge that is never told of it is sent no devices.
    pub fn handle_load(&mut self, load: Load) {
        let behind =
            if let Phase::Linked(link) = &self.phase { link.lag() } else { Duration::ZERO };
        self.devices = load.devices as u32;
        self.steering.observe(Load { delay: load.delay.max(behind), ..load });
    }

    /// Begins to send every device elsewhere. An operator can also ask for that, through the relay.
    pub fn drain(&mut self, now: Instant) {
        self.steering.drain(now);
    }

    /// Whether that has begun.
    pub fn is_draining(&self) -> bool {
        self.steering.is_draining()
    }

    /// Whether it is over, so that the edge should stop.
    pub fn is_drained(&self) -> bool {
        self.steering.is_drained()
    }

    /// Takes a gateway's next command. With no relay it is dropped: devices repeat all for the next.
    pub fn handle_command(&mut self, command: Command, charge: Option<Charge>) {
        if let Command::Readers { gateway, count } = command {
            self.steering.count_readers(gateway, count);
        } else if let Phase::Linked(link) = &mut self.phase {
            link.outbound.push(charge, |out| put_command(command, out));
        }
    }

    /// Takes the connection's next frame.
    pub fn handle_frame(&mut self, now: Instant, frame: &[u8]) {
        if !matches!(self.phase, Phase::Resting(_))
            && self.action.is_none()
            && let Err(fault) = self.read(now, frame)
        {
            self.move_on(now, fault);
        }
    }

    /// The connection has ended, or could not be made.
    pub fn handle_closed(&mut self, now: Instant) {
        if !matches!(self.phase, Phase::Resting(_)) && self.action.is_none() {
            self.move_on(now, Fault::Closed);
        }
    }

    /// What to do with the connection.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.action.take()
    }

    /// The next frame for the relay. There are none until it has spoken.
    pub fn poll_frame(&mut self) -> Option<Bytes> {
        let Phase::Linked(link) = &mut self.phase else { return None };
        link.outbound.poll_frame()
    }

    /// The next update for [its gateway](Update::gateway), if there is such a one, or for all of them.
    pub fn poll_update(&mut self) -> Option<Update> {
        self.updates.pop_front()
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn deadline(&self) -> Instant {
        let (Phase::Resting(due)
        | Phase::Dialling(due, _)
        | Phase::Linked(Link { next_ping: due, .. })) = &self.phase;
        self.hush_ends.map_or(*due, |ends| ends.min(*due)).min(self.steering.deadline())
    }

    /// Gives the time.
    pub fn handle_timeout(&mut self, now: Instant) {
        if self.steering.deadline() <= now {
            self.steer(now);
        }
        if self.hush_ends.take_if(|ends| *ends <= now).is_some() {
            let spread_ms = handshake_time(self.devices).as_millis() as u32;
            self.tell(Stalled { dial_every_ms: CUT_OFF.dial_every_ms + spread_ms });
        }
        match &mut self.phase {
            Phase::Resting(until) if *until <= now => self.dial(now),
            Phase::Dialling(until, _) if *until <= now => self.move_on(now, Fault::Silent),
            Phase::Linked(link) if link.next_ping <= now => {
                if link.pings % SETTLING.1 == SETTLING.1 - 1 {
                    self.doublings = self.doublings.saturating_sub(1);
                }
                if let Err(fault) = link.ping(now, 1 << self.doublings) {
                    // Only a relay that was late says that the next may be. One that has closed does not.
                    self.doublings = SETTLING.0.min(self.doublings + 1);
                    self.move_on(now, fault);
                }
            }
            _ => {}
        }
    }

    fn steer(&mut self, now: Instant) {
        let relay = self.search.last.as_deref().filter(|_| self.is_serving());
        let review = self.steering.review(now, &self.identity, relay);
        self.updates.extend(review.updates);
        if let Some(report) = review.report {
            self.handle_command(Command::EdgeReport(String::new(), report.into()), None);
        }
        if let Some(relay) = review.better_relay.filter(|it| self.search.relays.contains(it)) {
            self.leave(now, Fault::Uneven);
            self.dial_to(now, relay);
        }
    }

    fn read(&mut self, now: Instant, frame: &[u8]) -> Result<(), Fault> {
        self.inbound.push(frame)?;
        if let Phase::Linked(link) = &mut self.phase {
            link.silent_pings = 0;
        }
        while let Some(item) = self.inbound.pop()? {
            let Some(item) = self.pieces.join(Down::decode(item)?)? else { continue };
            if let Down::Update(Update::Relays(listed)) = &item {
                self.search.learn_regions(listed);
                if self.is_unlisted_in(listed) {
                    return Err(Fault::NotServing);
                }
            }
            match (item, &mut self.phase) {
                (Down::Update(Update::Roster(roster)), Phase::Linked(_)) => {
                    self.steering.hear(now, &self.identity, roster);
                }
                (Down::Update(update), Phase::Linked(_)) => self.updates.push_back(update),
                (Down::Pong(number), Phase::Linked(link)) => link.answered = number,
                (Down::Standing(standing), Phase::Linked(link)) => {
                    self.updates.extend(link.follow(standing)?);
                }
                (Down::Update(update), Phase::Dialling(_, held)) if held.len() < 8 => {
                    held.push(update)
                }
                (Down::Standing(Standing::Open), Phase::Dialling(_, held)) => {
                    let held = std::mem::take(held);
                    self.link(now, held);
                }
                (Down::Standing(Standing::Stalled(Some(ALL_STALLED))), _) => {
                    self.sit_out_stall(now);
                    return Err(Fault::NotServing);
                }
                _ => return Err(Fault::NotServing),
            }
        }
        Ok(())
    }

    /// Whether the relay is being drained, while another that the edge could use is not.
    fn is_unlisted_in(&self, listed: &[Relay]) -> bool {
        let Search { dials, relays, last, .. } = &self.search;
        let is_listed = |name: &String| listed.iter().any(|it| it.name == *name && !it.retired);
        // After a whole round, a drained relay is better than none.
        *dials <= relays.len() && !last.iter().any(is_listed) && relays.iter().any(is_listed)
    }

    /// A relay has said that all are stalled, so the devices would gain nothing by leaving. That stands
    /// for as long as relays keep saying so.
    fn sit_out_stall(&mut self, now: Instant) {
        if self.hush_ends.is_some() || self.told.is_some() {
            self.tell(ALL_STALLED);
            self.hush_ends = Some(now + HUSH + handshake_time(self.devices));
        }
    }

    fn tell(&mut self, notice: Stalled) {
        if self.told.replace(notice) != Some(notice) {
            self.updates.push_back(Update::Stalled(Some(notice)));
        }
    }

    fn link(&mut self, now: Instant, held: Vec<Update>) {
        tracing::info!(relay = self.search.last, "linked");
        self.search.end();
        (self.hush_ends, self.told) = (None, None);
        self.phase = Phase::Linked(Link {
            outbound: Outbound::new(Lane::Live),
            next_ping: now + PING,
            pings: 0,
            answered: 0,
            silent_pings: 0,
            is_stalled: false,
            stalled_pings: None,
        });
        let none_stale = Update::Stale(Layout { regions: 1, shards_per_region: 1 }, [].into());
        // The new Challenges have the version and the key. The rest would be told to sessions that are ending.
        let (first, rest): (Vec<_>, _) =
            held.into_iter().partition(|it| matches!(it, Update::Version(_) | Update::LinkKey(_)));
        self.updates.push_back(Update::LinkKey(Bytes::new()));
        self.updates.extend(first.into_iter().chain([Update::NewRelay, none_stale]).chain(rest));
    }

    fn move_on(&mut self, now: Instant, fault: Fault) {
        if fault == Fault::Silent {
            self.search.note_silence();
        }
        if matches!(self.phase, Phase::Linked(_)) {
            self.leave(now, fault);
        } else {
            tracing::debug!(relay = self.search.last, %fault, "passing over a relay");
        }
        if self.search.has_ended_round() {
            self.rest(now);
        } else {
            self.dial(now);
        }
    }

    fn leave(&mut self, now: Instant, fault: Fault) {
        tracing::warn!(relay = self.search.last, %fault, "leaving the relay");
        self.updates.push_back(Update::Stalled(None));
        self.hush_ends = Some(now + HUSH + handshake_time(self.devices));
        self.doublings = self.doublings.max(1);
    }

    fn rest(&mut self, now: Instant) {
        (self.phase, self.action) = (Phase::Resting(now + REST), Some(Action::Close));
    }

    fn dial(&mut self, now: Instant) {
        match self.search.choose() {
            Some(relay) => self.dial_to(now, relay),
            None => self.rest(now),
        }
    }

    fn dial_to(&mut self, now: Instant, relay: String) {
        self.phase = Phase::Dialling(now + self.search.dial(&relay), Vec::new());
        (self.inbound, self.pieces) = Default::default();
        self.action = Some(Action::Dial(relay));
    }
}

impl Link {
    /// How long the oldest unanswered ping had waited when a frame last came, as Pongs queue with the
    /// live records. Silence is left out: it is cured by another relay, and the devices should stay.
    fn lag(&self) -> Duration {
        let unanswered = self.pings.saturating_sub(self.answered) as u32;
        PING * unanswered.saturating_sub(self.silent_pings + 1)
    }

    fn ping(&mut self, now: Instant, patience: u32) -> Result<(), Fault> {
        (self.next_ping, self.pings) = (now + PING, self.pings + 1);
        self.silent_pings += 1;
        self.outbound.push(None, |out| put_ping(self.pings, out));
        self.stalled_pings = self.stalled_pings.map(|pings| pings + 1);
        if self.silent_pings > patience * SILENT_PINGS {
            Err(Fault::Silent)
        } else if self.stalled_pings > Some(patience * STALLED_PINGS) {
            Err(Fault::NotServing)
        } else if self.pings.saturating_sub(self.answered) > u64::from(patience) * LAGGING_PINGS {
            Err(Fault::Lagging)
        } else {
            Ok(())
        }
    }

    /// The edge stalls with its relay, and leaves it if the relay's own devices would be told to.
    fn follow(&mut self, standing: Standing) -> Result<Option<Update>, Fault> {
        let may_stay = |notice: Option<Stalled>| notice.is_none_or(|it| it == ALL_STALLED);
        let was_stalled = std::mem::replace(&mut self.is_stalled, standing != Standing::Open);
        let should_leave = matches!(standing, Standing::Stalled(notice) if !may_stay(notice));
        self.stalled_pings = should_leave.then(|| self.stalled_pings.unwrap_or(0));
        match standing {
            Standing::Open => Ok(was_stalled.then_some(Update::Resumed)),
            Standing::Stalled(_) if should_leave => {
                Ok((!was_stalled).then_some(Update::Stalled(None)))
            }
            Standing::Stalled(notice) => Ok(Some(Update::Stalled(notice))),
            Standing::Closed => Err(Fault::NotServing),
        }
    }
}
