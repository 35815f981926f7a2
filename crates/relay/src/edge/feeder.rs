//! A relay's end of its links to edges.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::V7;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

use super::proofs::Proofs;
use super::served::{Commands, EdgeId, Figures, Served};
use super::stream::Fault;
use super::wire::{Down, Standing};
use crate::flow::HistoryCredit;
use crate::link::{Caller, Command, STUCK, SessionId, Update};
use crate::queue_quota::Charge;
use crate::round::Backpressure;

/// How often time limits are checked.
const TICK: Duration = Duration::from_millis(500);
/// How soon an edge's input is looked at again, if the node has too much of it already.
/// Likewise its pages, if the link has no room for them.
const PAUSE: Duration = Duration::from_millis(2);

/// All of a relay's edges, which its node takes for the gateway [`GATEWAY`](super::GATEWAY).
///
/// # Calling contract
///
/// - **The node.** From its start, pass on each update that is for all gateways or for this one, in
///   order. Send it whatever [`poll_command`](Self::poll_command) gives, as for any gateway, and
///   then [pass on](Self::set_pressure) its backpressure.
/// - **Connections.** [`open`](Self::open) an edge for each that has proved to be one, pass on its
///   frames, and [`close`](Self::close) it when it ends. End the connections that
///   [`poll_cut_off`](Self::poll_cut_off) names.
/// - **Writing.** After any input, [take frames](Self::poll_frame) for each edge while its socket has
///   little unsent. What waits here can still be overtaken by live records.
/// - **Time.** Call [`handle_timeout`](Self::handle_timeout) at the [`deadline`](Self::deadline).
#[derive(Debug)]
pub struct Feeder {
    edges: BTreeMap<EdgeId, Served>,
    last_edge: usize,
    rng: ChaCha12Rng,
    /// Whether an edge that passes on no proofs is refused, as it is once version 7 is in force.
    needs_proofs: bool,
    standing: Standing,
    /// The latest list of relays, retention, list of stale shards and version, for edges that come later.
    latest: [Option<Update>; 4],
    revoked: Arc<BTreeSet<String>>,
    commands: Commands,
    history_credit: HistoryCredit,
    cut_off: VecDeque<(EdgeId, Fault)>,
    next_tick: Instant,
    /// When input that waits was last looked at.
    looked: Instant,
}

impl Feeder {
    /// One for a node that has yet to give any update. The seed makes its links' keys, so outside tests
    /// it must be secret and new.
    pub fn new(now: Instant, seed: [u8; 32]) -> Self {
        Self {
            edges: BTreeMap::new(),
            last_edge: 0,
            rng: ChaCha12Rng::from_seed(seed),
            needs_proofs: false,
            standing: Standing::Closed,
            latest: Default::default(),
            revoked: Arc::default(),
            commands: Commands::default(),
            history_credit: HistoryCredit::default(),
            cut_off: VecDeque::new(),
            next_tick: now + TICK,
            looked: now,
        }
    }

    /// Starts to serve the edge whose certificate has this name, and which says that its newest version
    /// is this. One that is revoked is cut off.
    pub fn open(&mut self, now: Instant, name: &str, version: u32) -> EdgeId {
        let ids = (self.last_edge + 1..).map(|number| EdgeId(number % SessionId::SLOTS));
        let id = { ids }.find(|id| !self.edges.contains_key(id)).expect("the range is endless");
        self.last_edge = id.0;
        if self.revoked.contains(name) {
            self.cut_off.push_back((id, Fault::Revoked));
            return id;
        }
        let proofs = (version >= V7).then(|| Proofs::new(now, self.rng.random()));
        let mut edge = Served::new(now, id, name, proofs);
        self.latest.iter().flatten().for_each(|it| edge.send(&Down::Update(it.clone())));
        let is_outdated = self.needs_proofs && !edge.has_proofs();
        edge.set_standing(if is_outdated { Standing::Closed } else { self.standing });
        self.edges.insert(id, edge);
        id
    }

    /// Whether an edge is too old to be served. It is told that the relay is closed, and so leaves.
    pub fn is_outdated(&self, edge: EdgeId) -> bool {
        self.needs_proofs && self.edges.get(&edge).is_some_and(|it| !it.has_proofs())
    }

    /// Forgets an edge whose connection has ended.
    pub fn close(&mut self, edge: EdgeId) {
        self.edges.remove(&edge).iter_mut().for_each(|it| it.end(&mut self.commands));
    }

    /// Takes an edge's next frame, which may hold anything.
    pub fn handle_frame(&mut self, now: Instant, id: EdgeId, frame: &[u8]) {
        let Some(edge) = self.edges.get_mut(&id) else { return };
        if let Err(fault) = edge.handle_frame(now, frame, &mut self.commands) {
            self.close(id);
            self.cut_off.push_back((id, fault));
        }
    }

    /// Takes the node's next update.
    pub fn handle_update(&mut self, now: Instant, update: &Update) {
        match update {
            Update::Notify(Caller { session, .. }, _) | Update::Position(session, _) => {
                let edge = self.edges.get_mut(&EdgeId(session.slot()));
                edge.into_iter().for_each(|edge| edge.handle_update(now, update));
            }
            Update::RevokedEdges(names) => {
                self.revoked = names.clone();
                self.review(
                    |it, _| if names.contains(&it.name) { Err(Fault::Revoked) } else { Ok(()) },
                );
            }
            Update::Relays(_) => self.announce(0, update),
            Update::Retention(_) => self.announce(1, update),
            Update::Stale(..) => self.announce(2, update),
            Update::Version(version) => {
                self.needs_proofs = *version >= V7;
                let outdated = self.edges.values_mut().filter(|it| !it.has_proofs());
                outdated
                    .filter(|_| *version >= V7)
                    .for_each(|it| it.set_standing(Standing::Closed));
                self.announce(3, update);
            }
            Update::Serving(true) | Update::Resumed => self.set_standing(Standing::Open),
            Update::Serving(false) | Update::Parting => self.set_standing(Standing::Closed),
            Update::Stuck if self.standing == Standing::Closed => {}
            Update::Stuck => self.set_standing(Standing::Stalled(Some(STUCK))),
            Update::Stalled(notice) => self.set_standing(Standing::Stalled(*notice)),
            _ => self.edges.values_mut().for_each(|edge| edge.handle_update(now, update)),
        }
        self.review(|edge, _| edge.check_lag());
    }

    /// Says how far the node is behind with its commands, and how much history its link has room for.
    pub fn set_pressure(&mut self, now: Instant, backpressure: &Backpressure) {
        self.history_credit.renew(|sent| backpressure.history_credit(sent, now));
        self.commands.is_congested = backpressure.is_congested();
        self.commands.quota.is_short = backpressure.is_short_of_memory();
    }

    /// The next thing to send to the node, with a charge to keep until the node has taken it.
    pub fn poll_command(&mut self) -> Option<(Command, Option<Charge>)> {
        // The node takes all edges for one gateway, so a read is withdrawn only if none wants it.
        let is_shared = |command: &Command| match *command {
            Command::Withdraw { group, from, .. } => {
                self.edges.values().any(|it| it.reads.is_asked((group, from)))
            }
            _ => false,
        };
        std::iter::from_fn(|| self.commands.queue.pop_front()).find(|(it, _)| !is_shared(it))
    }

    /// The next frame for an edge.
    pub fn poll_frame(&mut self, edge: EdgeId) -> Option<Bytes> {
        self.edges.get_mut(&edge)?.poll_frame(&mut self.history_credit)
    }

    /// An edge that has been forgotten, whose connection should be ended.
    pub fn poll_cut_off(&mut self) -> Option<(EdgeId, Fault)> {
        self.cut_off.pop_front()
    }

    /// The name with which an edge was opened.
    pub fn name(&self, edge: EdgeId) -> Option<&str> {
        self.edges.get(&edge).map(|it| it.name.as_str())
    }

    /// An edge's figures.
    pub fn figures(&self, edge: EdgeId) -> Option<Figures> {
        self.edges.get(&edge).map(Served::figures)
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn deadline(&self) -> Instant {
        let lacks_credit = |it: &Served| it.has_pages() && !self.history_credit.is_left();
        match self.edges.values().any(|it| it.is_paused || lacks_credit(it)) {
            _ if self.edges.values().any(Served::has_unchecked_proofs) => self.looked,
            true => self.next_tick.min(self.looked + PAUSE),
            false => self.next_tick,
        }
    }

    /// Gives the time.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.looked = now;
        self.edges.values_mut().for_each(|edge| edge.check_proofs(now, &mut self.commands));
        self.review(|edge, commands| edge.take_input(now, commands));
        if self.next_tick <= now {
            self.next_tick = now + TICK;
            self.commands.quota.forget_idle();
            self.review(|edge, commands| edge.tick(now, commands));
        }
    }

    fn announce(&mut self, place: usize, update: &Update) {
        self.latest[place] = Some(update.clone());
        self.edges.values_mut().for_each(|edge| edge.send(&Down::Update(update.clone())));
    }

    fn set_standing(&mut self, standing: Standing) {
        self.standing = standing;
        self.edges.values_mut().for_each(|edge| edge.set_standing(standing));
    }

    /// Cuts off the edges that fail a check.
    fn review(&mut self, mut check: impl FnMut(&mut Served, &mut Commands) -> Result<(), Fault>) {
        self.edges.retain(|id, edge| {
            let Err(fault) = check(edge, &mut self.commands) else { return true };
            edge.end(&mut self.commands);
            self.cut_off.push_back((*id, fault));
            false
        });
    }
}
