//! One process's spell of running the device, from loading it to letting go.

mod removals;
mod repeats;
mod replies;
mod sending;

use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_chat::conversation::Clock;
use hawser_chat::earlier;
use hawser_chat::recorder::{Recorded, Recorder};
use hawser_chat::siblings::Siblings;
use hawser_chat::timeline::{Operations, TimelineWriter};
use hawser_device::internal::{decode, encode};
use hawser_device::{
    Config, Device, Event, FetchId, GroupEvent, GroupView, Listing, LookupId, Task, Transfer,
};
use hawser_protocol::wire::Invitation;
use hawser_protocol::{Denial, DeviceId, GroupId};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::arrivals::Arrivals;
use super::catch_up::{Backlogs, CatchUp, OverdueWait, Trickle};
use super::clock::BootClock;
use super::lease::Lease;
use super::links::{Bell, Links, fallback_address};
use super::seal::random;
use super::store::{EarlierStore, FLOOR, HORIZON, Notes, OPERATIONS, Store, preferences};
use super::wall_clock::wall_ms;
use super::{Error, State};
pub(super) use removals::Program;
use replies::Replies;
pub(super) use sending::Outgoing;

const REGION: &str = "region";
/// The note that is 1 from when a display name is refused, with nobody waiting, until that is told.
pub(super) const REFUSED_NAME: &str = "refused name";
/// Credit returns after a frame has been verified, handled and saved, and then takes a round trip. This
/// covers a third of a second at 60,000 messages a second.
const CREDIT_BYTES: u64 = 8 << 20;
/// The longest that frames are handled before a save begins.
const ROUND: Duration = Duration::from_millis(30);
/// The longest that the device stays ahead of its store. Callers hear that it has caught up only after that.
const AHEAD: Duration = Duration::from_millis(300);

pub(super) type Reply<T> = oneshot::Sender<Result<T, Error>>;

/// What a caller waits to hear from the relay. If the session ends first, it asks again.
pub(super) enum Question {
    /// A relay offers seats just after it greets, so they have all come once it answers a lookup.
    Seats(LookupId, CatchUp, Reply<()>),
    CaughtUp(CatchUp, Reply<()>),
    Overdue(OverdueWait, Reply<()>),
    Lookup(LookupId, Reply<Listing>),
    Revoke(DeviceId, Reply<()>),
    Name(Reply<()>),
    Fetch(FetchId, Reply<Bytes>),
}

pub(super) struct DeviceSession {
    pub(super) device: Device,
    pub(super) questions: Vec<Question>,
    pub(super) operations: Operations,
    saved_operations: Operations,
    pub(super) siblings: Siblings,
    program: Program,
    timeline_writer: TimelineWriter,
    backlogs: Backlogs,
    trickle: Trickle,
    links: Links,
    arrivals: Arrivals,
    /// Whether the device went on during the last save, so that it may know more than the store does.
    is_ahead: bool,
    /// When it last was not.
    level: Instant,
    clock: BootClock,
    pub(super) lease: Lease,
    /// Whether this process has used the device, and not only kept it connected.
    pub(super) has_callers: bool,
    horizon_ms: Option<u64>,
    /// What goes into the next transaction, and who is told once it is durable.
    notes: Notes,
    replies: Replies,
    rejected: Option<Denial>,
}

impl DeviceSession {
    /// Saves a new device, unless the store has one.
    pub(super) fn enrol(
        store: &mut Store,
        invitation: &Invitation,
        region: u32,
    ) -> Result<(), Error> {
        let mut device = Device::enrol(invitation, Config::default(), random())?;
        if let (true, Some(mut batch)) = (store.is_empty()?, device.poll_batch()) {
            let notes =
                Notes::from([(REGION.into(), region.into()), (FLOOR.into(), earlier::FLOOR)]);
            batch.changes.extend(Siblings::for_new_device().take_change());
            store.save(batch.changes, Vec::new(), device.person(), &notes, Clock::default())?;
        }
        Ok(())
    }

    pub(super) fn begin(
        store: &Store,
        program: Program,
        awaits_intents: bool,
        runtime: Handle,
        bell: Bell,
    ) -> Result<Self, Error> {
        let region = store.note(REGION)?.and_then(|it| it.try_into().ok()).unwrap_or_default();
        let load = if store.is_latest()? { Device::resume } else { Device::load };
        let config = Config {
            any_relay: true,

            credit_bytes: CREDIT_BYTES,
            awaits_intents,
            ..Config::watchful(region)
        };
        let mut pairs = store.pairs()?;
        let saved = pairs.extract_if(.., |(key, _)| key == OPERATIONS).next();
        let operations: Operations =
            saved.map(|(_, it)| decode(&it)).transpose()?.unwrap_or_default();
        let saved = pairs.extract_if(.., |(key, _)| key == Siblings::KEY).next();
        let siblings = Siblings::load(saved.as_ref().map(|(_, it)| &it[..]))?;
        let mut device = load(pairs, config, random())?;
        // Connecting would carry out an enrolment that the user was told had failed.
        if matches!(program, Program::CommandLine) && device.is_unheard() {
            return Err(Error::Unenrolled);
        }
        fallback_address()?.into_iter().for_each(|it| device.add_fallback_address(it));
        let mut session = Self {
            saved_operations: operations.clone(),
            operations,
            siblings,
            program,
            timeline_writer: TimelineWriter::new(&device),
            backlogs: Backlogs::load(store)?,
            trickle: Trickle::default(),
            arrivals: Arrivals::new(runtime.clone(), bell.clone()),
            links: Links::new(device.federation(), runtime, bell),
            device,
            is_ahead: false,
            level: Instant::now(),
            clock: BootClock::start(),
            lease: Lease::default(),
            has_callers: false,
            horizon_ms: store.note(HORIZON)?,
            questions: Vec::new(),
            notes: Notes::new(),
            replies: Replies::default(),
            rejected: None,
        };
        session.device.go_online(session.now_ms());
        Ok(session)
    }

    pub(super) fn now_ms(&self) -> u64 {
        self.clock.now_ms()
    }

    /// How long the device can be left alone.
    pub(super) fn slack(&self) -> Duration {
        if self.device.poll_read().is_some() || self.is_ahead || self.arrivals.queue.is_ready() {
            return Duration::ZERO;
        }
        let timeouts = [self.device.poll_timeout(), self.siblings.poll_timeout()];
        let wake_ms = timeouts.into_iter().flatten().min().unwrap_or(u64::MAX);
        Duration::from_millis(wake_ms.saturating_sub(self.now_ms()))
    }

    /// Whether a caller in this process may be waiting for the relays.
    fn is_waiting(&self) -> bool {
        let has_work = |it: GroupView| {
            let is_queued = it.is_posting() || it.intents().next().is_some();
            is_queued && it.trouble().is_none() && !it.is_departing(self.device.id())
        };
        !self.questions.is_empty()
            || (self.has_callers && !self.links.is_empty() && self.device.groups().any(has_work))
    }

    pub(super) fn may_end(&self) -> bool {
        self.lease.is_over(self.clock.elapsed()) || !self.is_waiting()
    }

    /// Returns the lease for this process's next spell.
    pub(super) fn end(self) -> Lease {
        self.lease.next(self.is_waiting())
    }

    /// Replies once all that has been done so far is saved.
    pub(super) fn reply<T: 'static>(&mut self, reply: Reply<T>, result: Result<T, Error>) {
        self.replies.push(reply, result);
    }

    /// Ends as a crash would, with all that is unsaved, and tells whoever is waiting.
    pub(super) fn fail(mut self, error: &Error) {
        self.replies.send(Err(error));
        self.questions.into_iter().for_each(|it| it.conclude(Err(error.clone())));
    }

    pub(super) fn decline(&mut self, group: GroupId) -> Result<(), Error> {
        if !self.siblings.decline_seatless(&self.device, group, wall_ms()) {
            self.device.decline(group, self.now_ms())?;
        }
        Ok(())
    }

    /// A note as the next transaction will leave it.
    fn note(&self, store: &Store, name: &str) -> Result<Option<u64>, Error> {
        Ok(self.notes.get(name).copied().or(store.note(name)?))
    }

    /// Gives the device a page of saved commits, if it is waiting for one.
    pub(super) fn supply_page(&mut self, store: &Store) -> Result<(), Error> {
        if let Some(key) = self.device.poll_read() {
            self.device.handle_read(&key, store.value(&key)?.as_deref(), self.now_ms());
        }
        Ok(())
    }

    /// Saves what the device has changed, and only then acts for it. If it `listens`, it may read on meanwhile.
    pub(super) fn turn(
        &mut self,
        store: &mut Store,
        state: &mut State,
        listens: bool,
    ) -> Result<(), Error> {
        self.is_ahead = false;
        let skew_ms = self.device.clock_skew_ms(self.now_ms());
        state.relay_clock = skew_ms.map(|it| self.clock.shifted(it)).or(state.relay_clock);
        state.clock_skew_ms = state.relay_clock.map(BootClock::lead_ms);
        let horizon_ms = self.device.file_horizon_ms(self.now_ms());
        if self.horizon_ms.replace(horizon_ms) != Some(horizon_ms) {
            self.notes.insert(HORIZON.into(), horizon_ms);
        }
        self.save_batches(store, state, listens)?;
        if !self.is_ahead {
            self.advance_siblings(store);
            state.sibling_steps += u64::from(self.siblings.poll_timeout() == Some(0));
            self.save_batches(store, state, false)?;
            if let Some(change) = self.siblings.take_change() {
                let (me, notes) = (self.device.person(), Notes::new());
                let erasures = self.siblings.take_erasures();
                store.save(vec![change], erasures, me, &notes, Clock::default())?;
            }
        }
        if !self.is_ahead {
            self.level = Instant::now();
            // These came with no change to the device.
            let mut notes = std::mem::take(&mut self.notes);
            self.backlogs.update(&self.device, &[], &mut notes);
            notes.iter().try_for_each(|(name, number)| store.set_note(name, *number))?;
        }
        while let Some(action) = self.device.poll_action() {
            self.links.act(action);
        }
        while let Some(event) = self.device.poll_event() {
            self.notice(event, state);
        }
        state.headway = self.trickle.headway(&self.device);
        state.announcements = self.device.announcements().len();
        let groups = self.device.groups();
        state.waits = groups.filter_map(|it| Some((it.id(), it.next_wait()?))).collect();
        self.replies.send(Ok(()));
        self.review_questions();
        state.dial_failures.clone_from(&self.links.failures.reasons());
        state.has_reached |= self.links.failures.has_succeeded();
        state.transfers = self.device.transfers().collect();
        let downloads = state.transfers.iter().filter(|it| !matches!(it.task, Task::Sending(_)));
        let downloads = self.device.relay().map(|_| downloads.map(|it| it.done).collect());
        self.lease.note_downloads(downloads, self.clock.elapsed());
        Ok(())
    }

    fn save_batches(
        &mut self,
        store: &mut Store,
        state: &State,
        listens: bool,
    ) -> Result<(), Error> {
        while let Some(mut batch) = self.device.poll_batch() {
            let wall_ms = wall_ms();
            let Self { timeline_writer, operations, siblings, device, clock, .. } = self;
            let Recorded { mut entries, continuations, moves } =
                Recorder { timeline_writer, operations, siblings }.record(
                    device,
                    &batch.events,
                    clock.now_ms(),
                    wall_ms,
                );
            continuations.into_iter().try_for_each(|it| preferences::continue_in(store, it))?;
            self.notes.extend(moves.into_iter().map(|(from, to)| Store::move_note(from, to)));
            self.note_ended_removals(store, &entries)?;
            batch.changes.extend(self.siblings.take_change());
            entries.extend(self.siblings.take_erasures());
            if self.operations != self.saved_operations {
                self.saved_operations.clone_from(&self.operations);
                batch.changes.push((OPERATIONS.into(), Some(encode(&self.operations))));
            }
            let is_refusal = |it: &Event| matches!(it, Event::Named { result: Err(_), .. });
            let is_asker = |it: &Question| matches!(it, Question::Name(_)) && !it.is_abandoned();
            if batch.events.iter().any(is_refusal) && !self.questions.iter().any(is_asker) {
                self.notes.insert(REFUSED_NAME.into(), 1);
            }
            self.backlogs.update(&self.device, &entries, &mut self.notes);
            if !entries.is_empty() {
                self.lease.note_progress();
            }
            let clock =
                Clock { now_ms: wall_ms, skew_ms: state.relay_clock.map(BootClock::lead_ms) };
            let notes = std::mem::take(&mut self.notes);
            let me = self.device.person().to_owned();
            let save = || store.save(batch.changes, entries, &me, &notes, clock);
            self.is_ahead =
                listens && !self.arrivals.queue.is_empty() && self.level.elapsed() < AHEAD;
            if self.is_ahead { self.listen_during(save) } else { save() }?;
            self.device.handle_saved();
            self.replies.note_saved();
            if self.is_ahead {
                break;
            }
        }
        Ok(())
    }

    /// History that the disk has no room for must not stop the device.
    fn advance_siblings(&mut self, store: &Store) {
        let (mut store, now_ms) = (EarlierStore::new(store, self.device.person()), self.now_ms());
        if self.siblings.advance(&mut self.device, &mut store, now_ms).is_err() {
            self.siblings.rest(now_ms);
        }
    }

    /// Gives the device what has arrived, and the time.
    pub(super) fn listen(&mut self) {
        self.device.reseed(random());
        for (link, news) in self.links.take_news() {
            self.trickle.end();
            self.arrivals.push(link, news);
        }
        let began = Instant::now();
        while self.arrivals.step(&mut self.device, self.clock.now_ms()) && began.elapsed() < ROUND {
        }
        let now_ms = self.now_ms();
        for link in self.links.take_active() {
            self.trickle.note_bytes();
            self.lease.note_bytes(self.clock.elapsed());
            self.device.handle_activity(link, now_ms);
        }
        if self.device.poll_timeout().is_some_and(|due_ms| due_ms <= now_ms) {
            self.device.handle_timeout(now_ms);
        }
    }

    /// Goes on with a backlog while another thread saves what came before.
    fn listen_during<T: Send>(&mut self, save: impl FnOnce() -> T + Send) -> T {
        std::thread::scope(|scope| {
            let saving = scope.spawn(save);
            while !saving.is_finished() {
                self.links
                    .take_news()
                    .into_iter()
                    .for_each(|(link, news)| self.arrivals.push(link, news));
                if !self.arrivals.step(&mut self.device, self.clock.now_ms()) {
                    std::thread::sleep(Duration::from_micros(250));
                }
            }
            saving.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    fn notice(&mut self, event: Event, state: &mut State) {
        let refused = |denial: Denial| Error::Refused(denial.detail);
        match event {
            _ if self.siblings.handle_event(&event) => {}
            Event::Group(group, _) if group.is_own_channel() => {}
            Event::Connected { .. } | Event::Stalled(_) => {
                state.relay = self.device.serving_relay().map(|relay| relay.name.clone());
                state.has_connected = true;
            }
            Event::RelaysFull(full) => state.relays_full = full,
            Event::Disconnected => (state.relay, state.backlogs) = Default::default(),
            Event::Rejected(denial) => {
                state.failure = Some(Error::Rejected(denial.clone()));
                self.rejected = Some(denial);
            }
            Event::Group(group, GroupEvent::Progress { done, total }) => {
                state.backlogs.insert(group, (done, total));
                state.backlogs.retain(|_, (done, total)| done < total);
            }
            Event::Group(group, GroupEvent::Removed { .. }) => drop(state.backlogs.remove(&group)),
            Event::Group(group, GroupEvent::Troubled(why)) => {
                drop(state.troubled.insert(group, why))
            }
            Event::Group(group, GroupEvent::Recovered) => drop(state.troubled.remove(&group)),
            Event::Found { id, result } => {
                let asked = self.questions.extract_if(.., |it| it.lookup() == Some(id)).next();
                match asked {
                    Some(Question::Lookup(_, reply)) => drop(reply.send(result.map_err(refused))),
                    Some(Question::Seats(_, on, reply)) => {
                        self.questions.push(Question::CaughtUp(on, reply))
                    }
                    _ => {}
                }
            }
            Event::Revoked { device, result } => {
                let asked =
                    |it: &mut _| matches!(it, Question::Revoke(asked, _) if *asked == device);
                for question in self.questions.extract_if(.., asked) {
                    question.conclude(result.clone().map_err(refused));
                }
            }
            Event::Named { result, .. } => {
                for question in self.questions.extract_if(.., |it| matches!(it, Question::Name(_)))
                {
                    question.conclude(result.clone().map_err(refused));
                }
            }
            Event::Fetched { id, result } => {
                let asked = self.questions.extract_if(.., |it| it.fetch() == Some(id)).next();
                if let Some(Question::Fetch(_, reply)) = asked {
                    drop(reply.send(result.map_err(Error::Fetch)));
                }
            }
            // The relays keep what has come of an upload.
            Event::Transfer(Transfer { task: Task::Sending(_), .. }) => self.lease.note_progress(),
            Event::Group(..) | Event::Stocked | Event::PushStatusChanged | Event::Transfer(_) => {}
        }
    }

    fn review_questions(&mut self) {
        let abandoned = self.questions.extract_if(.., |question| question.is_abandoned());
        abandoned.filter_map(|it| it.fetch()).for_each(|id| self.device.cancel_fetch(id));
        if let Some(denial) = &self.rejected {
            self.questions
                .drain(..)
                .for_each(|it| it.conclude(Err(Error::Rejected(denial.clone()))));
        } else if !self.is_ahead {
            let answered = |question: &mut Question| match question {
                Question::CaughtUp(on, _) => on.is_done(&self.device),
                Question::Overdue(wait, _) => wait.is_over(&self.device),
                _ => false,
            };
            self.questions.extract_if(.., answered).for_each(|it| it.conclude(Ok(())));
        }
    }
}

impl Question {
    fn lookup(&self) -> Option<LookupId> {
        match self {
            Self::Seats(id, ..) | Self::Lookup(id, _) => Some(*id),
            Self::CaughtUp(..)
            | Self::Overdue(..)
            | Self::Revoke(..)
            | Self::Name(_)
            | Self::Fetch(..) => None,
        }
    }

    fn fetch(&self) -> Option<FetchId> {
        if let Self::Fetch(id, _) = self { Some(*id) } else { None }
    }

    fn is_abandoned(&self) -> bool {
        match self {
            Self::Seats(.., reply)
            | Self::CaughtUp(_, reply)
            | Self::Revoke(_, reply)
            | Self::Overdue(_, reply)
            | Self::Name(reply) => reply.is_closed(),
            Self::Lookup(_, reply) => reply.is_closed(),
            Self::Fetch(_, reply) => reply.is_closed(),
        }
    }

    /// Ends it without a listing or a file.
    fn conclude(self, result: Result<(), Error>) {
        match self {
            Self::Seats(.., reply)
            | Self::CaughtUp(_, reply)
            | Self::Revoke(_, reply)
            | Self::Overdue(_, reply)
            | Self::Name(reply) => drop(reply.send(result)),
            Self::Lookup(_, reply) => result.unwrap_or_else(|error| drop(reply.send(Err(error)))),
            Self::Fetch(_, reply) => drop(result.map_err(|error| reply.send(Err(error)))),
        }
    }
}
