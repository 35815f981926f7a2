//! The thread that owns the database, and runs the device whenever this process has it.
//!
//! Cryptography and syncs block, so they stay off the caller's runtime. All that arrives during
//! one transaction goes into the next, so a busy device syncs no more often than an idle one.
//!
//! A backlog's transactions are long. So after each, a caller's calls are served one after another,
//! for up to as long again, and do not wait for a transaction apiece.
//!
//! A database that is locked or full fails the calls of that moment. The device in memory may then be
//! ahead of its store, so it is dropped, and loaded again for the next command or after a back-off.

use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use hawser_protocol::wire::Invitation;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::lease::Lease;
use super::lock::Lock;
use super::presence::Presence;
use super::session::{DeviceSession, Program, Reply};
use super::store::Store;
use super::{Error, Secret, State, catch_up};

/// How often to look at what other processes are doing, and how often while waiting on one.
const GLANCE: Duration = Duration::from_millis(50);
const URGENT_GLANCE: Duration = Duration::from_millis(2);
/// How long to wait for the device while the process that has it gives no sign of life.
const TIMEOUT: Duration = Duration::from_secs(20);
/// The first back-off after a transient fault, and the longest.
const FIRST_BACK_OFF: Duration = Duration::from_millis(250);
const LAST_BACK_OFF: Duration = Duration::from_secs(8);

/// Work for the device, or the reason why it cannot be had.
pub(super) type Command = Box<dyn FnOnce(Result<(&mut DeviceSession, &Store), Error>) + Send>;

pub(super) enum Input {
    Read(Box<dyn FnOnce(&Store) + Send>),
    Command(Command),
    /// A link has news.
    Bell,
    Stop,
}

/// Where a device is, and how to make it if it is not there yet.
pub(super) struct Opening {
    pub(super) dir: PathBuf,
    pub(super) secret: Secret,
    pub(super) enrol: Option<(Invitation, u32)>,
    pub(super) program: Program,
    pub(super) awaits_intents: bool,
}

struct Driver {
    // Dropped in this order: the device is gone before the lock is.
    session: Option<DeviceSession>,
    store: Store,
    lock: Lock,
    presence: Presence,
    /// For the next spell.
    lease: Lease,
    /// Commands that wait for the device, and since when.
    waiting: Vec<Command>,
    waiting_since: Instant,
    /// When the last transient fault was, and its back-off.
    fault: Option<(Instant, Duration)>,
    program: Program,
    awaits_intents: bool,
    runtime: Handle,
    bell: mpsc::Sender<Input>,
}

/// Starts the thread. The state's channel closes once it has let go of everything.
pub(super) fn spawn(
    opening: Opening,
    opened: Reply<()>,
) -> (mpsc::Sender<Input>, watch::Receiver<State>) {
    let ((sender, inputs), (state, watcher)) = (mpsc::channel(), watch::channel(State::default()));
    let (runtime, bell) = (Handle::current(), sender.clone());
    std::thread::spawn(move || match Driver::open(opening, runtime, bell) {
        Ok(driver) => {
            drop(opened.send(Ok(())));
            if let Err(error) = driver.run(&inputs, &state) {
                state.send_modify(|state| state.failure = Some(error));
            }
        }
        Err(error) => drop(opened.send(Err(error))),
    });
    (sender, watcher)
}

impl Driver {
    fn open(opening: Opening, runtime: Handle, bell: mpsc::Sender<Input>) -> Result<Self, Error> {
        let Opening { dir, secret, enrol, program, awaits_intents } = opening;
        let open = if enrol.is_some() { Store::create } else { Store::open };
        let (mut store, mut lock) = (open(&dir, &secret)?, Lock::new(&dir)?);
        let presence = Presence::new(&dir)?;
        if store.is_empty()? {
            let (invitation, region) = enrol.ok_or(Error::NotEnrolled(dir))?;
            if !lock.take(false)? {
                return Err(Error::Busy);
            }
            DeviceSession::enrol(&mut store, &invitation, region)?;
            lock.release()?;
        }
        let (waiting, waiting_since) = (Vec::new(), Instant::now());
        Ok(Self {
            session: None,
            store,
            lock,
            presence,
            lease: Lease::default(),
            waiting,
            waiting_since,
            fault: None,
            program,
            awaits_intents,
            runtime,
            bell,
        })
    }

    fn run(
        mut self,
        inputs: &mpsc::Receiver<Input>,
        watch: &watch::Sender<State>,
    ) -> Result<(), Error> {
        let mut state = State::default();
        // While this is set, callers go ahead of the network.
        let mut calls_until: Option<Instant> = None;
        loop {
            let began = Instant::now();
            let is_backing_off = self.fault.is_some_and(|(at, back_off)| at.elapsed() < back_off);
            if !(is_backing_off && state.failure.is_some() && self.waiting.is_empty()) {
                state.failure.take_if(|it| it.is_transient());
                match self
                    .turn(&mut state, calls_until.is_none())
                    .and_then(|()| self.look(&mut state))
                {
                    Err(error) if error.is_transient() => self.back_off(error, &mut state)?,
                    outcome => outcome?,
                }
            }
            if calls_until.is_none() && state.running && !state.backlogs.is_empty() {
                calls_until = Some(Instant::now() + began.elapsed());
            }
            watch.send_if_modified(|shown| {
                let changed = shown.differs_from(&state);
                shown.clone_from(&state);
                changed
            });
            let is_urgent = !self.waiting.is_empty() || calls_until.is_some();
            let glance = if is_urgent { URGENT_GLANCE } else { GLANCE };
            let session = self.session.as_ref().filter(|_| calls_until.is_none());
            let slack = session.map_or(glance, |session| session.slack().min(glance));
            let deadline = Instant::now() + slack;
            let next =
                || inputs.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok();
            let first = std::iter::from_fn(next)
                .find(|input| calls_until.is_none() || !matches!(input, Input::Bell));
            calls_until.take_if(|until| first.is_none() || *until <= Instant::now());
            if self.waiting.is_empty() {
                self.waiting_since = Instant::now();
            }
            for input in first.into_iter().chain(inputs.try_iter()).collect::<Vec<_>>() {
                match input {
                    Input::Read(read) => read(&self.store),
                    Input::Command(command) => self.waiting.push(command),
                    Input::Bell => {}
                    Input::Stop => return Ok(()),
                }
            }
        }
    }

    /// Notes how far the timeline has got, whichever process writes it.
    fn look(&self, state: &mut State) -> Result<(), Error> {
        state.newest = self.store.newest()?;
        state.partial_backlogs = catch_up::backlogs(&self.store)?;
        Ok(())
    }

    fn back_off(&mut self, error: Error, state: &mut State) -> Result<(), Error> {
        let recent = self.fault.filter(|(at, _)| at.elapsed() < 2 * LAST_BACK_OFF);
        let back_off = recent.map_or(FIRST_BACK_OFF, |(_, last)| LAST_BACK_OFF.min(2 * last));
        self.fault = Some((Instant::now(), back_off));
        self.session.take().into_iter().for_each(|session| session.fail(&error));
        self.waiting.drain(..).for_each(|command| command(Err(error.clone())));
        state.hand_over(false);
        state.transient_faults += 1;
        state.failure.get_or_insert(error);
        self.lock.give_up()
    }

    fn turn(&mut self, state: &mut State, listens: bool) -> Result<(), Error> {
        if self.session.is_none() && self.lock.take(!self.waiting.is_empty())? {
            let bell = self.bell.clone();
            let bell = Arc::new(move || drop(bell.send(Input::Bell)));
            let runtime = self.runtime.clone();
            let mut session = DeviceSession::begin(
                &self.store,
                self.program,
                self.awaits_intents,
                runtime,
                bell,
            )?;
            session.lease = std::mem::take(&mut self.lease);
            self.session = Some(session);
            state.hand_over(true);
        }
        let Some(session) = &mut self.session else {
            self.presence.look(state, &self.store);
            if self.waiting_since.elapsed().min(self.presence.silence()) > TIMEOUT {
                self.waiting.drain(..).for_each(|command| command(Err(Error::Busy)));
            }
            return Ok(());
        };
        session.has_callers |= !self.waiting.is_empty();
        self.waiting.drain(..).for_each(|command| command(Ok((session, &self.store))));
        if listens {
            session.supply_page(&self.store)?;
            session.listen();
        }
        session.turn(&mut self.store, state, listens)?;
        self.presence.show(state, &self.store);
        if self.lock.is_wanted()? && session.may_end() {
            self.lease = self.session.take().map(DeviceSession::end).unwrap_or_default();
            state.hand_over(false);
            self.lock.release()?;
        }
        Ok(())
    }
}
