//! An event loop that gives a share of the phones their sockets, their timers and their plan.
//!
//! The distance from a phone to a relay is played here: frames are held back on the way in and on
//! the way out. Brief work is done on the loop. For anything longer the phone is lent to a
//! pool, and what arrives for it meanwhile waits, as it would on a busy phone. If something pressing
//! arrives before the pool has begun, the phone is recalled, and lent again further up the queue.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_checker::Recorder;
use hawser_client::{Action, LinkId};
use hawser_protocol::wire::Relay;
use hawser_workload::{self as plan, ActionKind, Region, Stamp};
use mio::{Events, Poll, Token, Waker};

use super::handset::Phone;
use super::input::{BRIEF, Backlog, Input, Load, Operation};
use super::link::{Broken, Link};
use super::loan::Loan;
use super::poor_link::{Passage, PoorLink, Way};
use super::shifts::{LOOK, Shifts, Stage};
use super::socket::Thirst;
use super::surroundings::Surroundings;
use crate::census::Census;
use crate::timers::Timers;

const ALARM: Token = Token(usize::MAX);
const ORDERS: Token = Token(usize::MAX - 1);
/// How long phones may run before the loop looks at its sockets and its plan again.
const SLICE: Duration = Duration::from_micros(400);
/// Frames come in bursts. Waking the loop for each would cost it, and the relay that has to do the
/// waking, more than the frame does. So it rests after reading, which counts in the waits.
const REST: Duration = Duration::from_micros(250);

/// What other threads ask of a switchboard. A phone is named by its place there.
pub(crate) enum Order {
    Give(usize, Input),
    Schedule(Vec<(Instant, usize, plan::Action)>),
    Count(mpsc::Sender<Census>),
    GiveUp,
    /// Hang up, and end once every phone is back.
    Stop,
    Return(usize, Box<Phone>),
}

#[derive(Clone)]
pub(crate) struct Handle {
    orders: mpsc::Sender<Order>,
    waker: Arc<Waker>,
}

impl Handle {
    pub(crate) fn send(&self, order: Order) {
        // A switchboard that has stopped has no use for it.
        let _ = self.orders.send(order);
        let _ = self.waker.wake();
    }
}

enum Due {
    Act(plan::Action),
    Dial(LinkId, Box<Relay>),
    Upload(LinkId, Bytes),
    Download(LinkId, Input),
    /// A link's own deadline.
    Pump(LinkId),
    Wake,
    ChangeShifts,
    /// Traffic has ended, and the drain needs the descriptors of connections that outages have cut.
    CloseCut,
}

struct Line {
    id: LinkId,
    region: Region,
    link: Link,
    /// It is in [`Switchboard::brimming`].
    brimming: bool,
    /// The earliest [`Due::Pump`] that is set for it.
    pump_at: Option<Instant>,
}

struct Station {
    /// `None` while it is lent out.
    phone: Option<Box<Phone>>,
    loan: Option<Loan>,
    /// Whether its user is waiting for something, when all that it gets is pressing.
    expectant: bool,
    backlog: Option<Backlog>,
    region: Region,
    is_quic: bool,
    poor_link: Option<Box<PoorLink>>,
    lines: Vec<Line>,
    inbox: Vec<Input>,
    /// That of the inbox.
    load: Load,
    /// The phone's aliases for the largest groups.
    throngs: Vec<u16>,
    stalled: bool,
    /// Whether it takes turns in the drain.
    on_shift: bool,
    wake_at: Option<Instant>,
}

pub(crate) struct Switchboard {
    around: Arc<Surroundings>,
    recorder: Recorder,
    poll: Poll,
    handle: Handle,
    orders: mpsc::Receiver<Order>,
    timers: Timers<(usize, Due)>,
    stations: Vec<Station>,
    /// Stations whose inbox has filled.
    ready: VecDeque<usize>,
    shifts: Option<Shifts>,
    /// Lines with more to read than a sip.
    brimming: VecDeque<(usize, LinkId)>,
    stopping: bool,
}

impl Switchboard {
    pub(crate) fn new(
        phones: Vec<Phone>,
        around: Arc<Surroundings>,
        recorder: Recorder,
    ) -> io::Result<(Self, Handle)> {
        let poll = Poll::new()?;
        let (sender, orders) = mpsc::channel();
        let handle =
            Handle { orders: sender, waker: Arc::new(Waker::new(poll.registry(), ORDERS)?) };
        let workload = around.plan.workload();
        let station = |phone: Phone| Station {
            poor_link: (workload.link_of(phone.number()))
                .map(|class| Box::new(PoorLink::new(class, &workload.links[class]))),
            region: around.plan.devices()[phone.number().index()].region,
            is_quic: around.transport.is_quic(phone.number()),
            phone: Some(Box::new(phone)),
            lines: Vec::new(),
            inbox: Vec::new(),
            load: Load::default(),
            throngs: Vec::new(),
            loan: None,
            expectant: false,
            backlog: None,
            stalled: false,
            on_shift: false,
            wake_at: None,
        };
        let board = Self {
            stations: phones.into_iter().map(station).collect(),
            timers: Timers::new(poll.registry(), ALARM)?,
            handle: handle.clone(),
            ready: VecDeque::new(),
            shifts: around.shift.map(Shifts::new),
            brimming: VecDeque::new(),
            stopping: false,
            around,
            recorder,
            poll,
            orders,
        };
        Ok((board, handle))
    }

    /// Runs until told to stop, and gives the phones back.
    pub(crate) fn run(mut self) -> io::Result<Vec<Phone>> {
        let mut events = Events::with_capacity(256);
        while !self.stopping {
            let busy = !self.ready.is_empty() || !self.brimming.is_empty();
            if !busy && events.iter().any(|event| event.token() < ORDERS) {
                std::thread::sleep(REST);
            }
            self.timers.arm()?;
            match self.poll.poll(&mut events, busy.then_some(Duration::ZERO)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result?,
            }
            for Token(token) in events.iter().map(|event| event.token()) {
                if token < ORDERS.0 {
                    self.pump(token >> 32, LinkId(token as u32), Thirst::Sip);
                }
            }
            while let Ok(order) = self.orders.try_recv() {
                self.obey(order);
            }
            let now = Instant::now();
            while let Some((at, (place, due))) = self.timers.pop(now) {
                self.fall_due(place, at, due)?;
            }
            let until = Instant::now() + SLICE;
            while let Some(place) = self.ready.pop_front() {
                self.serve(place);
                if Instant::now() > until {
                    break;
                }
            }
            let until = Instant::now() + SLICE;
            while let Some((place, id)) = self.brimming.pop_front_if(|_| Instant::now() < until) {
                self.pump(place, id, Thirst::Gulp);
            }
        }
        self.stop()
    }

    fn stop(mut self) -> io::Result<Vec<Phone>> {
        let mut lent = self.stations.iter().filter(|station| station.phone.is_none()).count();
        while lent > 0 {
            if let Ok(Order::Return(place, phone)) = self.orders.recv() {
                self.take_back(place, phone);
                lent -= 1;
            }
        }
        self.give_up();
        self.recorder.finish().map_err(io::Error::other)?;
        Ok(self.stations.into_iter().filter_map(|station| Some(*station.phone?)).collect())
    }

    fn give_up(&mut self) {
        for phone in self.stations.iter_mut().filter_map(|station| station.phone.as_mut()) {
            phone.give_up_waiting_for_seats();
            phone.testify(&mut self.recorder);
        }
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Give(place, input) => self.give(place, input),
            Order::Schedule(actions) => {
                for (at, place, action) in actions {
                    self.timers.set(at, (place, Due::Act(action)));
                }
            }
            Order::Count(answer) => {
                let mut census = Census::default();
                for station in self.stations.iter().filter(|station| !station.on_shift) {
                    match &station.phone {
                        Some(phone) => phone.count(&mut census),
                        None => census.busy += 1,
                    }
                }
                let stale = self.shifts.as_ref().map(|it| it.stale(self.around.news.settled()));
                census.busy += stale.unwrap_or(0) as u64;
                let _ = answer.send(census);
            }
            Order::GiveUp => self.give_up(),
            Order::Stop => self.stopping = true,
            Order::Return(place, phone) => {
                self.take_back(place, phone);
                self.ready.push_front(place);
            }
        }
    }

    fn fall_due(&mut self, place: usize, at: Instant, due: Due) -> io::Result<()> {
        let station = &mut self.stations[place];
        match due {
            Due::Act(action) => self.act(place, action),
            Due::Dial(id, relay) => {
                let token = Token(place << 32 | id.0 as usize);
                let dial = if station.is_quic { Link::dial_quic } else { Link::dial };
                let Some(line) = station.line(id) else { return Ok(()) };
                line.link = dial(&self.around.directory, &relay, self.poll.registry(), token)?;
                self.pump(place, id, Thirst::Sip);
            }
            Due::Upload(id, frame) => station.line(id).into_iter().for_each(|line| {
                line.link.send(frame.clone());
                line.set_timer(place, &mut self.timers);
            }),
            Due::Pump(id) => {
                let Some(line) = station.line(id) else { return Ok(()) };
                line.pump_at.take_if(|set| *set == at);
                match line.link.deadline().is_some_and(|due| due <= Instant::now()) {
                    true => self.pump(place, id, Thirst::Sip),
                    false => line.set_timer(place, &mut self.timers),
                }
            }
            Due::Download(id, input) if station.line(id).is_some() => {
                if matches!(input, Input::Closed(_)) {
                    station.lines.retain(|line| line.id != id);
                }
                self.give(place, input);
            }
            Due::Wake if station.wake_at == Some(at) => {
                station.wake_at = None;
                self.give(place, Input::Timeout);
            }
            Due::CloseCut => station.poor_link.iter_mut().for_each(|link| link.cut.clear()),
            Due::ChangeShifts => self.change_shifts(),
            Due::Download(..) | Due::Wake => {}
        }
        Ok(())
    }

    fn act(&mut self, place: usize, action: plan::Action) {
        let station = &mut self.stations[place];
        if std::mem::replace(&mut station.stalled, action.kind == ActionKind::Stall) {
            let ids: Vec<LinkId> = station.lines.iter().map(|line| line.id).collect();
            ids.into_iter().for_each(|id| self.pump(place, id, Thirst::Sip));
        }
        let operation = |group, operation| Input::Operation(group, operation, 0);
        match action.kind {
            ActionKind::Connect => self.connect(place, action.at >= self.around.plan.end()),
            ActionKind::Disconnect => self.hang_up(place),
            ActionKind::Stall => {}
            ActionKind::Outage => self.set_silent(place, true, action.at),
            ActionKind::Resume => self.set_silent(place, false, action.at),
            ActionKind::Send { group, n } => {
                self.give(place, operation(group, Operation::Send(Stamp { n, at: action.at })));
            }
            ActionKind::Ask(id) => {
                self.give(place, operation(self.around.plan.request(id).group, Operation::Ask(id)));
            }
        }
        self.serve(place);
    }

    /// In a drain by shifts, a phone with something left to say does not wait for its turn.
    fn connect(&mut self, place: usize, draining: bool) {
        let quiet =
            self.stations[place].phone.as_ref().is_some_and(|phone| !phone.has_operations());
        let first = self.shifts.as_mut().filter(|_| draining && quiet).map(|it| it.enlist(place));
        self.stations[place].on_shift = first.is_some();
        match first {
            Some(true) => self.change_shifts(),
            Some(false) => {}
            None => self.give(place, Input::Online),
        }
    }

    fn set_silent(&mut self, place: usize, is_silent: bool, at: plan::Time) {
        let Station { poor_link: Some(link), lines, .. } = &mut self.stations[place] else {
            return;
        };
        link.is_silent = is_silent;
        if is_silent {
            link.cut.extend(lines.drain(..).map(|line| line.link));
            let end = Instant::now() + self.around.plan.end().since(at);
            self.timers.set(end, (place, Due::CloseCut));
        }
    }

    fn hang_up(&mut self, place: usize) {
        self.stations[place].lines.clear();
        self.give(place, Input::Offline);
    }

    fn change_shifts(&mut self) {
        let Some(shifts) = &mut self.shifts else { return };
        let [leaving, coming] = shifts.change(Instant::now(), |place| {
            self.stations[place].phone.as_ref().map_or(Stage::Connected, |phone| phone.stage())
        });
        leaving.into_iter().for_each(|place| self.hang_up(place));
        coming.into_iter().for_each(|place| self.give(place, Input::Online));
        self.timers.set(Instant::now() + LOOK, (0, Due::ChangeShifts));
    }

    fn pump(&mut self, place: usize, id: LinkId, thirst: Thirst) {
        let station = &mut self.stations[place];
        let (region, stalled) = (station.region, station.stalled);
        let (class, mut poor_link, lines) = station.split(&self.around);
        let Some(line) = lines.iter_mut().find(|line| line.id == id) else { return };
        line.brimming &= thirst == Thirst::Sip;
        if stalled || line.brimming {
            return;
        }
        let due = Instant::now() + self.around.round_trip(class, region, line.region) / 2;
        let mut arrive = |mut input| {
            let mut due = due;
            if let Some(link) = &mut poor_link {
                let bytes = if let Input::Frame(_, frame, _) = &input { frame.len() } else { 0 };
                let passage = link.carry(id, Way::Down, bytes, due);
                self.around.down_bytes[link.class].fetch_add(passage.wire_bytes as u64, Relaxed);
                due = report_activity(&passage, place, id, &mut self.timers);
            }
            if let Input::Frame(.., arrived) = &mut input {
                *arrived = due;
            }
            self.timers.set(due, (place, Due::Download(id, input)));
        };
        let was_answered = line.link.is_partly_answered();
        match line.link.pump(thirst, |frame| arrive(Input::Frame(id, frame, due))) {
            // The native client reports this too. A browser cannot.
            Ok(false) if !was_answered && line.link.is_partly_answered() => {
                arrive(Input::Activity(id))
            }
            Ok(false) => {}
            Ok(true) => {
                line.brimming = true;
                self.brimming.push_back((place, id));
            }
            Err(Broken) => {
                line.link = Link::Down;
                arrive(Input::Closed(id));
            }
        }
        line.set_timer(place, &mut self.timers);
    }

    fn give(&mut self, place: usize, input: Input) {
        let station = &mut self.stations[place];
        if station.inbox.is_empty() {
            self.ready.push_back(place);
        }
        station.load = station.load.and(input.load(&self.around, &station.throngs));
        station.load.pressing |= station.expectant;
        if matches!(input, Input::Online) {
            station.backlog = Some(Backlog { since: Instant::now(), work: Duration::ZERO });
        }
        station.inbox.push(input);
        if let Some(loan) = &station.loan
            && station.load.pressing
            && !loan.load.pressing
            && let Some((phone, inbox)) = loan.recall()
        {
            station.inbox.splice(..0, inbox);
            (station.phone, station.load) = (Some(phone), station.load.and(loan.load));
            station.loan = None;
            self.ready.push_back(place);
        }
    }

    fn serve(&mut self, place: usize) {
        let station = &mut self.stations[place];
        let idle = station.stalled || station.inbox.is_empty();
        let Some(mut phone) = station.phone.take_if(|_| !idle) else { return };
        let (inbox, load) = (std::mem::take(&mut station.inbox), std::mem::take(&mut station.load));
        if let Some(backlog) = &mut station.backlog {
            backlog.work += load.work;
        }
        if load.work <= BRIEF {
            phone.handle(inbox);
            return self.take_back(place, phone);
        }
        let handle = self.handle.clone();
        let done = move |phone| handle.send(Order::Return(place, phone));
        station.loan = Some(Loan::new(phone, inbox, load, station.backlog, &self.around, done));
    }

    /// Carries out what the phone has decided.
    fn take_back(&mut self, place: usize, mut phone: Box<Phone>) {
        let station = &mut self.stations[place];
        let home = station.region;
        for (mut at, action) in phone.take_actions() {
            let (class, poor_link, lines) = station.split(&self.around);
            let round_trip = |region| self.around.round_trip(class, home, region);
            match action {
                Action::Dial { .. } if poor_link.as_ref().is_some_and(|it| it.is_silent) => {}
                Action::Dial { link: id, to: relay, .. } => {
                    if let Some(link) = poor_link {
                        let passage = link.shake_hands(id, at);
                        self.around.down_bytes[link.class]
                            .fetch_add(passage.wire_bytes as u64, Relaxed);
                        at = passage.end;
                    }
                    let (region, relay) = (Region(relay.region as u8), Box::new(relay));
                    let link = Link::Down;
                    station.lines.push(Line { id, region, link, brimming: false, pump_at: None });
                    // A round trip for the Retry, and the ClientHello on its way. Or else one for
                    // TCP, one for TLS, and the upgrade request on its way.
                    let crossings = if station.is_quic { 3 } else { 5 };
                    let due = at + round_trip(region) * crossings / 2;
                    self.timers.set(due, (place, Due::Dial(id, relay)));
                }
                Action::Send { link: id, frame } => {
                    let Some(line) = lines.iter().find(|line| line.id == id) else { continue };
                    if let Some(link) = poor_link {
                        let passage = link.carry(id, Way::Up, frame.len(), at);
                        at = report_activity(&passage, place, id, &mut self.timers);
                    }
                    let due = at + round_trip(line.region) / 2;
                    self.timers.set(due, (place, Due::Upload(id, frame)));
                }
                Action::Close { link: id } => station.lines.retain(|line| line.id != id),
            }
        }
        if let Some(at) = phone.wake_at().filter(|&at| station.wake_at.is_none_or(|set| at < set)) {
            station.wake_at = Some(at);
            self.timers.set(at, (place, Due::Wake));
        }
        if phone.testify(&mut self.recorder) && !station.on_shift {
            self.around.news.note();
        }
        station.backlog.take_if(|_| phone.is_settled());
        (station.expectant, station.throngs) = (phone.has_operations(), phone.throngs());
        (station.phone, station.loan) = (Some(phone), None);
    }
}

impl Line {
    fn set_timer(&mut self, place: usize, timers: &mut Timers<(usize, Due)>) {
        if let Some(at) = self.link.deadline()
            && self.pump_at.is_none_or(|set| at < set)
        {
            self.pump_at = Some(at);
            timers.set(at, (place, Due::Pump(self.id)));
        }
    }
}

/// Has the phone told as each part of a frame moves. Returns when all of it has.
fn report_activity(
    passage: &Passage,
    place: usize,
    id: LinkId,
    timers: &mut Timers<(usize, Due)>,
) -> Instant {
    for at in passage.activity() {
        timers.set(at, (place, Due::Download(id, Input::Activity(id))));
    }
    passage.end
}

impl Station {
    /// The class of its poor link, that link once set-up is over, and its lines.
    fn split(
        &mut self,
        around: &Surroundings,
    ) -> (Option<usize>, Option<&mut PoorLink>, &mut [Line]) {
        let mut link = self.poor_link.as_deref_mut().filter(|_| around.distant.load(Relaxed));
        if let Some(link) = &mut link {
            link.retain(|id| self.lines.iter().any(|line| line.id == id));
        }
        (link.as_ref().map(|it| it.class), link, &mut self.lines)
    }

    fn line(&mut self, id: LinkId) -> Option<&mut Line> {
        self.lines.iter_mut().find(|line| line.id == id)
    }
}
