//! One edge, as its relay serves it: what is taken from it, and what it is sent.
//!
//! Nothing that an edge sends is trusted, and all of it is bounded. A request that is unsound ends only
//! its own session, as a device must not be able to have its edge cut off.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::GroupId;
use hawser_protocol::limits::{HELLO_GROUPS, LIST_EVENT_BYTES};
use hawser_protocol::tags::{Proved, Tags};
use hawser_protocol::wire::{
    Certificate, Hello, Message, Notice, Request, Sleep, notice, request::Kind,
};
use hawser_sequencer::MessageRun;

use super::GATEWAY;
use super::answers::{Answers, BULK_BYTES};
use super::grants::{Grant, Grants, Serial};
use super::proofs::Proofs;
use super::reads::Reads;
use super::stream::{FRAME_BYTES, Fault, Inbound, Lane, Outbound};
use super::wire::{Down, Form, Standing, Up, put_messages};
use crate::flow::HistoryCredit;
use crate::gateway::next_request;
use crate::link::{
    Caller, Command, Position, Publication, Seating, SessionId, Update, calls_for_sleep,
};
use crate::overload::{Overload, Refusals, is_removal};
use crate::queue_quota::{Charge, Payer, Pool, QueueQuota, footprint};

/// While an edge's commands that wait for the node weigh this much, no more of its input is taken.
const COMMANDED_BYTES: usize = 32 << 20;
/// An edge with more input than this that has not been taken is cut off.
const INPUT_BYTES: usize = 64 << 20;
/// So is one with more than this unsent in the live lane.
const LIVE_BYTES: usize = 64 << 20;
/// The most Hellos of an edge's that are taken between two ticks. One with an invented certificate costs
/// a leader a signature check, and belongs to no person who could be charged for it.
const HELLOS: u32 = 5000;
/// A session is ended at this age. Devices leave edges sooner, so only a lying edge has one so old.
const SESSION_TIME: Duration = Duration::from_secs(3600);
/// An item of messages ends at this size, so that the edge can deliver some before it has all.
const RUN_BYTES: usize = 32 << 10;
/// An edge's reports cost the node nothing more often than this.
const REPORT: Duration = Duration::from_millis(100);
/// An edge pings many times in this long.
const SILENCE: Duration = Duration::from_secs(15);

/// One connection from an edge.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EdgeId(pub(super) usize);

/// What one edge has at its relay.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Figures {
    /// Its sessions that have sent a Hello.
    pub sessions: usize,
    /// The groups that it is sent.
    pub groups: usize,
    /// What waits to be sent to it.
    pub unsent_bytes: usize,
}

/// What all edges have for the node, and the state of its queue.
#[derive(Debug, Default)]
pub(super) struct Commands {
    pub(super) queue: VecDeque<(Command, Option<Charge>)>,
    pub(super) quota: QueueQuota,
    pub(super) is_congested: bool,
}

#[derive(Debug)]
pub(super) struct Served {
    id: EdgeId,
    pub(super) name: String,
    grants: Grants,
    /// `None` for an edge of version 6, which passes on no proofs.
    proofs: Option<Proofs>,
    inbound: Inbound,
    /// By [`Lane`].
    outbound: [Outbound; 3],
    /// Whether a frame of pages, and not of answers, is next.
    is_pages_turn: bool,
    pub(super) reads: Reads,
    answers: Answers,
    /// The weight of its commands that wait for the node.
    commanded: Arc<AtomicUsize>,
    /// Whether its input waits for those.
    pub(super) is_paused: bool,
    /// Set once the node has stopped serving. It may have left records out since.
    is_over: bool,
    heard: Instant,
    /// How many Hellos have been taken since the last tick.
    hellos: u32,
    next_report: Instant,
}

impl Served {
    pub(super) fn new(now: Instant, id: EdgeId, name: &str, proofs: Option<Proofs>) -> Self {
        let mut this = Self {
            id,
            name: name.to_owned(),
            grants: Grants::default(),
            proofs,
            inbound: Inbound::default(),
            outbound: [Lane::Live, Lane::Answers, Lane::Pages].map(Outbound::new),
            is_pages_turn: false,
            reads: Reads::default(),
            answers: Answers::default(),
            commanded: Arc::default(),
            is_paused: false,
            is_over: false,
            heard: now,
            hellos: 0,
            next_report: now,
        };
        this.renew_key(now);
        this
    }

    pub(super) fn has_proofs(&self) -> bool {
        self.proofs.is_some()
    }

    pub(super) fn has_unchecked_proofs(&self) -> bool {
        self.proofs.as_ref().is_some_and(Proofs::has_waiting)
    }

    pub(super) fn figures(&self) -> Figures {
        let (sessions, groups) = self.grants.counts();
        let encoded_bytes: usize = self.outbound.iter().map(Outbound::bytes).sum();
        Figures { sessions, groups, unsent_bytes: encoded_bytes + self.reads.ready_bytes() }
    }

    pub(super) fn set_standing(&mut self, standing: Standing) {
        self.send(&Down::Standing(standing));
        if standing == Standing::Closed {
            self.is_over = true;
            self.grants.close_all();
        }
    }

    /// Says that devices are asleep whose sessions have ended without their gateway's saying so.
    pub(super) fn report_sleeps(&mut self, commands: &mut Commands) {
        for (serial, caller, person) in std::mem::take(&mut self.grants.owing) {
            let payer = Payer { person, device: caller.device, pool: Pool::Requests };
            self.command(
                payer,
                0,
                Command::Request(self.own(serial, caller), Sleep {}.into()),
                commands,
            );
        }
    }

    pub(super) fn end(&mut self, commands: &mut Commands) {
        self.grants.close_all();
        self.report_sleeps(commands);
        commands.queue.extend(self.reads.sweep(true).into_iter().map(|it| (it, None)));
    }

    pub(super) fn send(&mut self, item: &Down) {
        self.send_in(Lane::Live, item);
    }

    pub(super) fn has_pages(&self) -> bool {
        self.outbound[Lane::Pages as usize].bytes() + self.reads.ready_bytes() > 0
    }

    pub(super) fn poll_frame(&mut self, credit: &mut HistoryCredit) -> Option<Bytes> {
        while self.outbound[Lane::Pages as usize].bytes() < FRAME_BYTES
            && let Some(copies) = self.reads.poll_page()
        {
            copies.into_iter().for_each(|page| self.send_in(Lane::Pages, &Down::Update(page)));
        }
        let [live, answers, pages] = &mut self.outbound;
        let mut page =
            || credit.is_left().then(|| pages.poll_frame())?.inspect(|it| credit.spend(it.len()));
        live.poll_frame().or_else(|| {
            self.is_pages_turn ^= true;
            match self.is_pages_turn {
                true => page().or_else(|| answers.poll_frame()),
                false => answers.poll_frame().or_else(page),
            }
        })
    }

    pub(super) fn check_lag(&self) -> Result<(), Fault> {
        match self.outbound[Lane::Live as usize].weight() > LIVE_BYTES {
            true => Err(Fault::Lagging),
            false => Ok(()),
        }
    }

    pub(super) fn tick(&mut self, now: Instant, commands: &mut Commands) -> Result<(), Fault> {
        self.hellos = 0;
        if let Some(item) = self.answers.expire(now) {
            self.push(Lane::Answers, &item);
        }
        self.renew_key(now);
        commands.queue.extend(self.reads.sweep(false).into_iter().map(|it| (it, None)));
        if now < self.heard + SILENCE { Ok(()) } else { Err(Fault::Silent) }
    }

    /// Gives the link a new key if that is due, and then ends the sessions that are too old.
    fn renew_key(&mut self, now: Instant) {
        if let Some(key) = self.proofs.as_mut().and_then(|it| it.renew_key(now)) {
            self.send(&Down::Update(Update::LinkKey(key)));
            let old = self.grants.opened_when(|opened| opened + SESSION_TIME <= now);
            old.into_iter().for_each(|caller| self.dismiss(caller));
        }
    }

    /// Opens the sessions of the next few Hellos, or ends them.
    pub(super) fn check_proofs(&mut self, now: Instant, commands: &mut Commands) {
        for _ in 0..self.proofs.as_mut().map_or(0, |it| it.begin_slice(now)) {
            let Some((caller, hello)) = self.proofs.as_mut().and_then(Proofs::pop) else { return };
            if !self.is_over && self.admit(now, caller, hello, commands).is_none() {
                self.dismiss(caller);
            }
        }
    }

    pub(super) fn handle_frame(
        &mut self,
        now: Instant,
        frame: &[u8],
        commands: &mut Commands,
    ) -> Result<(), Fault> {
        self.heard = now;
        self.inbound.push(frame)?;
        self.take_input(now, commands)?;
        if self.inbound.bytes() > INPUT_BYTES { Err(Fault::Flooding) } else { Ok(()) }
    }

    pub(super) fn take_input(
        &mut self,
        now: Instant,
        commands: &mut Commands,
    ) -> Result<(), Fault> {
        loop {
            self.report_sleeps(commands);
            self.is_paused = self.commanded.load(Relaxed) > COMMANDED_BYTES;
            if self.is_paused {
                return Ok(());
            }
            let Some(item) = self.inbound.pop()? else { return self.check_lag() };
            match Up::decode(item)? {
                Up::Ping(number) => self.send(&Down::Pong(number)),
                _ if self.is_over => {}
                Up::Report(_) if now < self.next_report => {}
                Up::Report(report) => {
                    self.next_report = now + REPORT;
                    let command = Command::EdgeReport(self.name.clone(), report.into());
                    commands.queue.push_back((command, None));
                }
                Up::Request(caller, request) => self.take(now, caller, &request, false, commands),
                Up::Locate(caller, request) => self.take(now, caller, &request, true, commands),
                Up::Command(Command::Closed(session)) => self.close(session),
                Up::Command(Command::Present { asker, group, callers }) => {
                    self.present(asker, group, &callers, commands);
                }
                Up::Command(read) => self.read(now, read, commands),
            }
        }
    }

    /// Passes on what the edge's sessions are owed of an update.
    pub(super) fn handle_update(&mut self, now: Instant, update: &Update) {
        let is_owed = match update {
            Update::Messages(runs) => return self.publish_messages(runs),
            Update::Publish(publication) => return self.publish(publication),
            Update::Notify(caller, notice) => return self.notify(now, *caller, notice),
            Update::Position(session, position) => return self.locate(session.serial(), position),
            Update::Page(_, page) => {
                self.reads.supply(page);
                return self.send_refusals();
            }
            Update::Roster(_) => true,
            // A gateway remembers these two for the members that come next.
            Update::SeatsDue(..) | Update::PresenceQuery { is_repeat: true, .. } => true,
            Update::PresenceQuery { group, .. } => self.grants.of_group(*group).is_some(),
            Update::Push(device, _) | Update::Revoked(device, _) => self.grants.has_device(device),
            _ => false,
        };
        if is_owed {
            self.send(&Down::Update(update.clone()));
        }
        if let Update::Revoked(device, _) = update {
            self.grants.close_device(*device);
        }
    }

    fn take(
        &mut self,
        now: Instant,
        caller: Caller,
        frame: &[u8],
        is_locate: bool,
        commands: &mut Commands,
    ) {
        let mut rest = frame;
        let request = (!frame.is_empty()).then(|| next_request(&mut rest).ok()).flatten();
        let request = request.filter(|it| {
            !it.needs_tag() || self.is_authentic(caller, &frame[..frame.len() - rest.len()], rest)
        });
        let is_sound = match request.and_then(|it| it.kind) {
            Some(Kind::Hello(hello)) => self.greet(now, caller, hello, commands).is_some(),
            Some(kind) => self.request(caller, kind, is_locate, commands).is_some(),
            None => false,
        };
        if !is_sound {
            self.dismiss(caller);
        }
    }

    /// Whether a request is followed by its tag, if it is of a session whose device tags them.
    fn is_authentic(&mut self, caller: Caller, request: &[u8], mut rest: &[u8]) -> bool {
        let serial = self.grants.find(caller).map(|(serial, _)| serial);
        match serial.and_then(|it| self.grants.session(it)).map(|it| &mut it.proved) {
            Some(Proved::Tagging(tags)) => {
                Tags::take(&mut rest).is_some_and(|tag| tags.accept(request, tag))
            }
            Some(Proved::Plain) | None => true,
        }
    }

    /// `None` ends the session.
    fn greet(
        &mut self,
        now: Instant,
        caller: Caller,
        hello: Hello,
        commands: &mut Commands,
    ) -> Option<()> {
        let link_bytes = hello.link.as_ref().map_or(0, Message::encoded_len);
        (hello.certificate.len() + link_bytes <= LIST_EVENT_BYTES).then_some(())?;
        hello.recovery.iter().try_for_each(|it| it.check_form(caller.device)).ok()?;
        // The gateway repeats a Hello that goes unanswered.
        if self.hellos == HELLOS {
            return Some(());
        }
        self.hellos += 1;
        // The node has no use for cursors, and they take far more room here than on the wire.
        let hello = Hello { cursors: Vec::new(), unfollowed: Vec::new(), ..hello };
        match &mut self.proofs {
            Some(proofs) if self.grants.find(caller).is_none() => proofs.push(now, caller, hello),
            _ => self.admit(now, caller, hello, commands)?,
        }
        Some(())
    }

    /// Passes a Hello on, after checking its proof if it is its session's first. `None` ends the session.
    /// The node checks the certificate: against its own copy, or else in full.
    fn admit(
        &mut self,
        now: Instant,
        caller: Caller,
        mut hello: Hello,
        commands: &mut Commands,
    ) -> Option<()> {
        let certificate = Certificate::parse(hello.certificate.clone()).ok()?;
        (certificate.device() == caller.device).then_some(())?;
        let (person, proof) = (certificate.account(), std::mem::take(&mut hello.proof));
        let known = self.grants.find(caller).map(|(serial, _)| serial);
        let serial = known.or_else(|| {
            let proved = match &mut self.proofs {
                Some(proofs) => proofs.check(&self.name, &certificate, &proof)?,
                None => Proved::Plain,
            };
            self.grants.open(now, caller, person, proved)
        })?;
        let payer = Payer { person, device: caller.device, pool: Pool::Hellos };
        if commands.quota.admits(payer, 0) {
            let request = Request::from(hello);
            let bytes = footprint(&request);
            self.command(
                payer,
                bytes,
                Command::Request(self.own(serial, caller), request),
                commands,
            );
        }
        Some(())
    }

    /// `None` ends the session.
    fn request(
        &mut self,
        caller: Caller,
        kind: Kind,
        is_locate: bool,
        commands: &mut Commands,
    ) -> Option<()> {
        // It was meant for the edge's last relay, or has crossed the end of its session.
        let Some((serial, session)) = self.grants.find(caller) else { return Some(()) };
        session.is_accepted.then_some(())?;
        let (own, person) = (self.own(serial, caller), session.person);
        let payer = |pool| Payer { person, device: caller.device, pool };
        match kind {
            Kind::Offers(asked) => {
                let (payer, bytes) = (payer(Pool::Cursors), size_of_val(&asked.cursors[..]));
                commands.quota.admits(payer, 0).then_some(())?;
                let command = match is_locate {
                    true if asked.cursors.len() > 2 * HELLO_GROUPS => return None,
                    true => Command::Locate { caller: own, cursors: asked.cursors },
                    false => Command::Offers(own, asked),
                };
                self.command(payer, bytes, command, commands);
            }
            // A gateway keeps these to itself.
            Kind::Credit(_) | Kind::ChunkCredit(_) | Kind::Resume(_) | Kind::Ping(_) => {
                return None;
            }
            Kind::Follow(_) | Kind::Unfollow(_) => return None,
            kind => {
                let (is_sleep, is_owing) = (matches!(kind, Kind::Sleep(_)), calls_for_sleep(&kind));
                let (payer, request) = (payer(Pool::Requests), Request { kind: Some(kind) });
                let bytes = footprint(&request);
                let is_deferrable = !is_sleep && !is_removal(&request, caller.device);
                let why = if commands.is_congested && is_deferrable {
                    Overload::NodeThread
                } else if !commands.quota.admits(payer, bytes) {
                    Overload::Person
                } else {
                    let session = self.grants.session(serial)?;
                    session.owes_sleep = !is_sleep && session.owes_sleep || is_owing;
                    self.command(payer, bytes, Command::Request(own, request), commands);
                    return Some(());
                };
                let wait = Duration::from_secs(1);
                let refusal = Refusals::default().refuse(request.about(), why, wait);
                self.send(&Down::Update(Update::Notify(caller, Box::new(refusal.into()))));
            }
        }
        Some(())
    }

    /// The first member that it names pays for it.
    fn present(&mut self, asker: u32, group: GroupId, named: &[Caller], commands: &mut Commands) {
        let sessions = named.iter().filter_map(|caller| self.grants.find(*caller));
        let sessions = Vec::from_iter(sessions.filter(|(_, session)| session.is_accepted));
        let Some((_, first)) = sessions.first() else { return };
        let payer =
            Payer { person: first.person, device: first.caller.device, pool: Pool::Cursors };
        let callers =
            Vec::from_iter(sessions.iter().map(|(serial, it)| self.own(*serial, it.caller)));
        if commands.quota.admits(payer, 0) {
            let bytes = size_of_val(&callers[..]);
            self.command(payer, bytes, Command::Present { asker, group, callers }, commands);
        }
    }

    fn read(&mut self, now: Instant, command: Command, commands: &mut Commands) {
        let is_granted = |group| self.grants.of_group(group) == Some(Grant::Records);
        let passed_on = self.reads.handle_command(now, command, is_granted);
        commands.queue.extend(passed_on.map(|it| (it, None)));
        self.send_refusals();
    }

    fn send_refusals(&mut self) {
        self.reads.take_refusals().into_iter().for_each(|it| self.send(&Down::Update(it)));
    }

    fn command(&self, payer: Payer, bytes: usize, command: Command, commands: &mut Commands) {
        let charge = commands.quota.charge(payer, bytes).and_to(&self.commanded);
        commands.queue.push_back((command, Some(charge)));
    }

    /// A session as the node knows it. No edge can name one that is not its own.
    fn own(&self, serial: Serial, caller: Caller) -> Caller {
        Caller { session: SessionId::new(GATEWAY, self.id.0, serial), ..caller }
    }

    fn close(&mut self, id: SessionId) {
        self.proofs.iter_mut().for_each(|proofs| drop(proofs.take(id)));
        self.grants.close_id(id);
    }

    fn dismiss(&mut self, caller: Caller) {
        self.close(caller.session);
        self.send(&Down::Update(Update::Dismiss(caller)));
    }

    fn publish_messages(&mut self, runs: &[MessageRun]) {
        let form = self.form();
        let (live, mut owed, mut bytes) = (&mut self.outbound[Lane::Live as usize], Vec::new(), 0);
        for (run, message) in
            runs.iter().flat_map(|run| run.messages.iter().map(move |it| (run, it)))
        {
            let record = match self.grants.of_group(message.group) {
                Some(Grant::Records) => &run.records[message.range()],
                Some(Grant::Numbers) => &[],
                None => continue,
            };
            owed.push((message.group, message.number, record));
            bytes += size_of::<(GroupId, u64)>() + record.len();
            if bytes >= RUN_BYTES {
                live.push((), |out| put_messages(&owed, form, out));
                owed.clear();
                bytes = 0;
            }
        }
        if !owed.is_empty() {
            live.push((), |out| put_messages(&owed, form, out));
        }
    }

    /// A seating is cut down to the edge's devices, who may not follow the group yet.
    fn publish(&mut self, Publication { group, number, record, seating }: &Publication) {
        let here =
            |all: &[_]| Vec::from_iter(all.iter().copied().filter(|it| self.grants.has_device(it)));
        let seating = seating.as_ref().map(|it| (it, here(&it.added)));
        let grant = self.grants.of_group(*group);
        if grant.is_none() && seating.as_ref().is_none_or(|(_, added)| added.is_empty()) {
            return;
        }
        let seating = seating.map(|(whole, added)| {
            Arc::new(Seating {
                offer: whole.offer.clone(),
                returning: added
                    .iter()
                    .filter_map(|it| Some((*it, *whole.returning.get(it)?)))
                    .collect(),
                placed: added
                    .iter()
                    .filter_map(|it| Some((*it, whole.placed.get(it)?.clone())))
                    .collect(),
                removed: here(&whole.removed),
                added,
            })
        });
        let record = if grant == Some(Grant::Records) { record.clone() } else { Bytes::new() };
        let publication = Publication { group: *group, number: *number, record, seating };
        self.send(&Down::Update(Update::Publish(publication)));
    }

    fn notify(&mut self, now: Instant, to: Caller, notice: &Notice) {
        let session = self.grants.session(to.session.serial());
        let Some(session) = session.filter(|it| it.caller.device == to.device) else { return };
        if let Some(notice::Kind::Ready(ready)) = &notice.kind {
            session.is_accepted = true;
            session.owes_sleep |= ready.push_subscribed;
        }
        let (to, weights) =
            ((session.caller, session.person), self.outbound.each_ref().map(Outbound::weight));
        for (lane, item) in self.answers.items(now, to, notice, self.form(), weights) {
            self.push(lane, &item);
        }
    }

    fn locate(&mut self, serial: Serial, position: &Position) {
        let Some(id) = self.grants.session(serial).map(|it| it.caller.session) else { return };
        self.send(&Down::Update(Update::Position(id, *position)));
        self.grants.grant(serial, position).into_iter().for_each(|excess| self.dismiss(excess));
    }

    fn send_in(&mut self, lane: Lane, item: &Down) {
        if lane == Lane::Live || self.outbound[lane as usize].weight() < BULK_BYTES {
            self.push(lane, item);
        }
    }

    fn push(&mut self, lane: Lane, item: &Down) {
        let form = self.form();
        if !self.is_over {
            self.outbound[lane as usize].push((), |out| item.encode(form, out));
        }
    }

    fn form(&self) -> Form {
        if self.has_proofs() { Form::Packed } else { Form::Whole }
    }
}
