//! One thread's devices: their sockets, their distance from the servers, and their part of the plan.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use hawser_checker::Recorder;
use hawser_workload::{Action, ActionKind, Plan, Stamp};
use mio::{Events, Poll, Token};
use rustls::ClientConfig;

use super::link::Link;
use super::site::Site;
use super::subscriber::Subscriber;
use crate::census::Census;
use crate::lag::Lag;
use crate::script::Zero;
use crate::timers::Timers;

const ALARM: Token = Token(usize::MAX);
/// How often it looks for orders, and how long a device waits before it dials again.
const GLANCE: Duration = Duration::from_millis(50);
/// Set-up connects the devices of all boards this far apart.
const PACE: Duration = Duration::from_micros(100);

/// What all the boards of a process share.
pub(super) struct Setting {
    pub(super) plan: Plan,
    pub(super) site: Site,
    pub(super) tls: Arc<ClientConfig>,
    pub(super) lag: Lag,
}

pub(super) enum Order {
    /// Each action comes with its device's place on this board.
    Play(Zero, Vec<(usize, Action)>),
    Count(mpsc::Sender<Census>),
    Stop,
}

enum Due {
    Dial,
    Write(Vec<u8>),
    Arrive(Vec<u8>),
    Wake,
}

struct Line {
    subscriber: Subscriber,
    online: bool,
    link: Option<Link>,
    /// Counts its connections, so that what was due on an earlier one is dropped.
    life: u32,
    wake_at: Option<Instant>,
}

pub(super) struct Board {
    setting: Arc<Setting>,
    lines: Vec<Line>,
    recorder: Recorder,
    poll: Poll,
    /// Place, life, and what to do.
    timers: Timers<(usize, u32, Due)>,
    /// `None` during set-up, when links have no length.
    zero: Option<Zero>,
    actions: std::vec::IntoIter<(usize, Action)>,
}

impl Board {
    /// Connects the devices that start online, and serves until it is told to stop.
    pub(super) fn run(
        setting: Arc<Setting>,
        subscribers: Vec<Subscriber>,
        recorder: Recorder,
        orders: &mpsc::Receiver<Order>,
    ) -> anyhow::Result<()> {
        let poll = Poll::new()?;
        let mut timers = Timers::new(poll.registry(), ALARM)?;
        let (mut lines, now) = (Vec::new(), Instant::now());
        for subscriber in subscribers {
            let online = setting.plan.devices()[subscriber.number.index()].online;
            if online {
                timers.set(now + PACE * subscriber.number.0, (lines.len(), 0, Due::Dial));
            }
            lines.push(Line { subscriber, online, link: None, life: 0, wake_at: None });
        }
        let actions = Vec::new().into_iter();
        let mut board = Self { setting, lines, recorder, poll, timers, zero: None, actions };
        let mut events = Events::with_capacity(256);
        loop {
            match orders.try_recv() {
                Ok(Order::Play(zero, actions)) => {
                    (board.zero, board.actions) = (Some(zero), actions.into_iter());
                    board.expect_action();
                }
                Ok(Order::Count(answer)) => _ = answer.send(board.count()),
                Ok(Order::Stop) => return Ok(board.recorder.finish()?),
                Err(_) => {}
            }
            board.turn(&mut events)?;
        }
    }

    fn turn(&mut self, events: &mut Events) -> anyhow::Result<()> {
        let now = Instant::now();
        while let Some((place, action)) = self.take_action(now) {
            self.act(place, action);
        }
        while let Some((at, (place, life, due))) = self.timers.pop(now) {
            if self.lines[place].life == life {
                self.carry_out(place, at, due)?;
            }
        }
        self.timers.arm()?;
        match self.poll.poll(events, Some(GLANCE)) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
            polled => polled?,
        }
        for Token(place) in events.iter().map(|event| event.token()).filter(|&t| t != ALARM) {
            match self.lines[place].link.as_mut().map(Link::pump) {
                Some(Ok(bytes)) if !bytes.is_empty() => {
                    self.after(self.one_way(), place, Due::Arrive(bytes));
                }
                Some(Err(_)) => self.redial(place),
                _ => {}
            }
        }
        Ok(())
    }

    fn take_action(&mut self, now: Instant) -> Option<(usize, Action)> {
        let zero = self.zero?;
        self.actions.as_slice().first().filter(|(_, next)| zero.instant(next.at) <= now)?;
        let action = self.actions.next();
        self.expect_action();
        action
    }

    /// Makes sure that the loop turns when the next action is due.
    fn expect_action(&mut self) {
        if let (Some(zero), Some(&(place, next))) = (self.zero, self.actions.as_slice().first()) {
            self.timers.set(zero.instant(next.at), (place, self.lines[place].life, Due::Wake));
        }
    }

    fn act(&mut self, place: usize, action: Action) {
        match action.kind {
            ActionKind::Connect => {
                self.lines[place].online = true;
                // TCP's round trip and TLS's.
                self.after(self.one_way() * 4, place, Due::Dial);
            }
            ActionKind::Disconnect => {
                self.lines[place].online = false;
                self.hang_up(place);
            }
            ActionKind::Send { group, n } => {
                let (stamp, plan) = (Stamp { n, at: action.at }, &self.setting.plan);
                self.lines[place].subscriber.send(group, stamp, plan, &mut self.recorder);
                self.listen(place);
            }
            kind => unreachable!("a plan with {kind:?} is refused"),
        }
    }

    fn carry_out(&mut self, place: usize, at: Instant, due: Due) -> anyhow::Result<()> {
        let (line, Setting { plan, site, tls, lag }) = (&mut self.lines[place], &*self.setting);
        match due {
            Due::Dial => {
                let server = site.server(plan, line.subscriber.number);
                line.link =
                    Some(Link::dial(server, tls.clone(), self.poll.registry(), Token(place))?);
                line.subscriber.greet(Instant::now());
            }
            Due::Write(bytes) => {
                if line.link.as_mut().is_some_and(|link| link.send(&bytes).is_err()) {
                    self.redial(place);
                }
            }
            Due::Arrive(bytes) => {
                if self.zero.is_some_and(|zero| (zero.0..zero.instant(plan.end())).contains(&at)) {
                    lag.record(at.elapsed());
                }
                line.subscriber.receive(&bytes, plan, &mut self.recorder);
            }
            Due::Wake => line.wake_at = line.wake_at.filter(|&wake_at| wake_at > at),
        }
        self.listen(place);
        Ok(())
    }

    /// Takes all that a connected device has to say.
    fn listen(&mut self, place: usize) {
        let line = &mut self.lines[place];
        if line.link.is_none() {
            return;
        }
        if let Some(next) = line.subscriber.poll(Instant::now())
            && line.wake_at.is_none_or(|at| next < at)
        {
            line.wake_at = Some(next);
            self.timers.set(next, (place, line.life, Due::Wake));
        }
        let output = std::mem::take(&mut line.subscriber.output);
        if !output.is_empty() {
            self.after(self.one_way(), place, Due::Write(output));
        }
    }

    fn hang_up(&mut self, place: usize) {
        let line = &mut self.lines[place];
        (line.link, line.wake_at, line.life) = (None, None, line.life + 1);
    }

    fn redial(&mut self, place: usize) {
        self.hang_up(place);
        self.after(GLANCE + self.one_way() * 4, place, Due::Dial);
    }

    fn after(&mut self, delay: Duration, place: usize, due: Due) {
        self.timers.set(Instant::now() + delay, (place, self.lines[place].life, due));
    }

    fn one_way(&self) -> Duration {
        let round_trip_ms = self.setting.plan.workload().cluster.client_rtt_ms;
        self.zero.map_or(Duration::ZERO, |_| Duration::from_secs_f64(round_trip_ms / 2e3))
    }

    fn count(&self) -> Census {
        let mut census = Census::default();
        for line in self.lines.iter().filter(|line| line.online) {
            census.busy += u64::from(line.link.is_none());
            line.subscriber.count(&self.setting.plan, &mut census);
        }
        census
    }
}
