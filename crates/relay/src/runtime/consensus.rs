//! The cluster's turns: peers' sockets and their TLS, Raft and heartbeats.
//!
//! They never wait for a round of the node. The log is written and synced by the driver's own thread.
//!
//! Waking a thread costs more than most turns do, and most turns lead to a round or follow one. So
//! the node's thread may [stand in](Turns::stand_in) while it is idle. The consensus thread is then
//! woken only by input that comes during a round.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use hawser_cluster::{Cluster, Driver, Waker};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::event::{PollFd, PollFlags};

use super::check::NO_SPARE_NODE;
use super::error::RelayError;
use super::shared::{ConsensusMail, GatewayMail, Shared, now};
use crate::consensus::Consensus;
use crate::founding::Permit;
use crate::link::Update;
use crate::node::{NodeError, PARTING};

/// A node that is leaving stays this long, for its devices to hear of it, and at most that long.
const LEAVING: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(5)];

/// How often a node that has just started looks whether its snapshots have been decoded.
const STARTING_POLL: Duration = Duration::from_millis(2);

/// How often the consensus thread checks on a stand-in, and so the most that a timer can be late.
const WATCH_INTERVAL: Duration = Duration::from_millis(20);
/// A turn that outlasts this many checks is stuck. A pause of the whole process counts as one.
const STUCK_CHECKS: u32 = 100;

/// The cluster, for whichever thread takes its next turn.
pub(super) struct Turns {
    state: Mutex<State>,
    /// Readable while the driver has input.
    input: OwnedFd,
    /// The same, but never while the node's thread is standing in.
    unattended_input: Registry,
    waker: Waker,
    has_stand_in: AtomicBool,
    /// How many checks there have been since a turn ended.
    checks: AtomicU32,
}

struct State {
    consensus: Consensus,
    driver: Driver,
    permit: Option<Permit>,
    leaving_since: Option<Instant>,
}

impl Turns {
    pub(super) fn new(consensus: Consensus, driver: Driver, permit: Permit) -> io::Result<Self> {
        let (input, waker) = (driver.as_fd().try_clone_to_owned()?, driver.waker());
        let unattended_input = mio::Poll::new()?.registry().try_clone()?;
        unattended_input.register(
            &mut SourceFd(&input.as_raw_fd()),
            Token(0),
            Interest::READABLE,
        )?;
        let state = State { consensus, driver, permit: Some(permit), leaving_since: None }.into();
        let (has_stand_in, checks) = Default::default();
        Ok(Self { state, input, unattended_input, waker, has_stand_in, checks })
    }

    /// The consensus thread. It runs until this node has left the cluster, or fails.
    pub(super) fn run(&self, shared: &Shared) -> Result<(), RelayError> {
        while !shared.is_stopped() {
            let began = Instant::now();
            let wait = match self.take_over(shared) {
                Some(mut state) => {
                    if self.turn(&mut state, shared, began)? {
                        shared.node.wake();
                    }
                    let due = state.flush(shared);
                    drop(state);
                    if !super::shared::x(10) {
                        std::thread::sleep(shared.rest().saturating_sub(began.elapsed()));
                    }
                    // The limit ends the wait even if the clock has gone back.
                    (due - Instant::now()).min(due - began)
                }
                None => WATCH_INTERVAL,
            };
            let input = PollFd::new(&self.unattended_input, PollFlags::IN);
            if rustix::event::poll(&mut [input], wait.try_into().ok().as_ref()) == Ok(0) {
                self.checks.fetch_add(1, Relaxed);
            }
        }
        Ok(())
    }

    /// The cluster, unless a stand-in has it. If that is stuck, the node cannot warn its gateways.
    fn take_over(&self, shared: &Shared) -> Option<MutexGuard<'_, State>> {
        if self.checks.load(Relaxed) < STUCK_CHECKS {
            return self.state.try_lock().ok();
        }
        tracing::warn!("a turn of the cluster is stuck, so devices are sent elsewhere");
        raise_alarm(shared);
        let mut state = self.state.lock().ok()?;
        state.consensus.count_alarm();
        Some(state)
    }

    /// Takes turns on the node's thread, until the node has mail or a report, or is `due`. The first
    /// does not wait if it `has_commands`. Returns `false` if the consensus thread is in a turn.
    pub(super) fn stand_in(
        &self,
        shared: &Shared,
        mut has_commands: bool,
        due: Instant,
    ) -> Result<bool, RelayError> {
        self.set_stand_in(true)?;
        let Ok(mut state) = self.state.try_lock() else {
            self.set_stand_in(false)?;
            return Ok(false);
        };
        loop {
            let now = Instant::now();
            let until = match std::mem::take(&mut has_commands) {
                true => now,
                false if now < due && !shared.is_stopped() && shared.node.may_sleep() => {
                    if shared.consensus.may_sleep() { due } else { now }
                }
                false => break,
            };
            if self.turn(&mut state, shared, until)? {
                break;
            }
        }
        if state.flush(shared) <= Instant::now() {
            self.waker.wake();
        }
        drop(state);
        self.set_stand_in(false)?;
        Ok(true)
    }

    /// Wakes the node's thread if it is standing in, and says whether it is.
    pub(super) fn wake_stand_in(&self) -> bool {
        self.has_stand_in.load(Relaxed).then(|| self.waker.wake()).is_some()
    }

    fn set_stand_in(&self, has_stand_in: bool) -> io::Result<()> {
        self.has_stand_in.store(has_stand_in, Relaxed);
        // It is never writable, and changing the interest is far cheaper than deregistering.
        let interest = if has_stand_in { Interest::WRITABLE } else { Interest::READABLE };
        self.unattended_input.reregister(&mut SourceFd(&self.input.as_raw_fd()), Token(0), interest)
    }

    /// Returns whether the node has an urgent report. No turn follows one that has failed.
    fn turn(&self, state: &mut State, shared: &Shared, until: Instant) -> Result<bool, RelayError> {
        if shared.is_stopped() {
            return Ok(false);
        }
        let outcome = state.turn(shared, until);
        self.checks.store(0, Relaxed);
        let has_left = |since| has_left(state.consensus.cluster(), shared, since);
        if outcome.is_err() || state.leaving_since.is_some_and(has_left) {
            shared.stop();
        }
        outcome
    }
}

impl State {
    /// Waits for input, `until` then at most, and acts on it and on the node's commands.
    fn turn(&mut self, shared: &Shared, until: Instant) -> Result<bool, RelayError> {
        let Self { consensus, driver, permit, leaving_since } = self;
        let until = until.min(consensus.deadline());
        match shared.is_starting.load(Relaxed) {
            // The logs would be replayed into memory while their snapshots were being decoded.
            true => std::thread::sleep(STARTING_POLL),
            false => driver.turn(consensus.cluster_mut(), Some(until))?,
        }
        permit.take_if(|_| consensus.cluster().is_founded()).inspect(Permit::spend);

        let mut mail = Vec::new();
        shared.consensus.collect(&mut mail);
        let commands = shared.commands.take();
        let report = consensus.run(now(), commands).map_err(NodeError::from)?;
        if consensus.take_alarm() {
            raise_alarm(shared);
        }
        let has_only_posts = super::shared::x(8)
            && report.has_only_datagrams(crate::node::datagram::Datagram::is_post);
        let is_urgent = shared.reports.put(report) && !has_only_posts;
        if has_only_posts {
            shared.announce_posts();
        }
        for mail in mail {
            match mail {
                ConsensusMail::Visit(visit) => visit(consensus),
                ConsensusMail::Renew(tls) => driver.renew_tls(*tls)?,
                ConsensusMail::Leave => {
                    if consensus.cluster().status().restart_would_stop_cluster() {
                        tracing::error!("{NO_SPARE_NODE}");
                    }
                    tracing::info!("handing over");
                    consensus.cluster_mut().hand_over();
                    leaving_since.get_or_insert_with(Instant::now);
                }
            }
        }
        Ok(is_urgent)
    }

    /// Sends what is ready, and returns when the next turn is due if no input comes.
    fn flush(&mut self, shared: &Shared) -> Instant {
        self.driver.flush(self.consensus.cluster_mut());
        match shared.consensus.may_sleep() {
            true => self.consensus.deadline().min(self.consensus.cluster().poll_timeout()),
            false => Instant::now(),
        }
    }
}

fn raise_alarm(shared: &Shared) {
    for gateway in &shared.gateways {
        gateway.mailbox.post([GatewayMail::Update(Update::Stuck)]);
    }
}

fn has_left(cluster: &Cluster, shared: &Shared, since: Instant) -> bool {
    let alone =
        cluster.members().all(|other| other.id == cluster.id() || !cluster.is_live(other.id));
    let has_devices = shared.gateways.iter().any(|it| it.connections.load(Relaxed) > 0);
    since.elapsed()
        >= match (alone, cluster.has_handed_over(), has_devices) {
            (true, ..) | (_, true, false) => LEAVING[0],
            (_, true, true) => PARTING + 3 * LEAVING[0],
            (_, false, _) => LEAVING[1],
        }
}
