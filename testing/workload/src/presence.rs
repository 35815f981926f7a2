//! Who is online as the plan is drawn, and when each device's state next changes by itself.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use crate::action::{Action, ActionKind};
use crate::ids::DeviceId;
use crate::population::Device;
use crate::random::{Random, Stream};
use crate::time::Time;
use crate::timeline::{Arrival, Timeline};
use crate::workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    Online,
    Offline,
    /// Offline until a `return` or the end of a `drop`.
    Held,
    Stalled,
    InOutage,
}

/// Every device's state, and the actions and timeline that its changes have produced so far.
pub(crate) struct Presence {
    pub(crate) actions: Vec<Action>,
    pub(crate) timeline: Timeline,
    states: Vec<State>,
    /// When each device next changes by itself. An entry of `timers` that differs is stale.
    due: Vec<Time>,
    timers: BinaryHeap<Reverse<(Time, DeviceId)>>,
    end: Time,
    online_s: f64,
    offline_s: f64,
    random: Random,
    /// For the devices whose links have outages.
    outages: HashMap<DeviceId, Outages>,
    outage_random: Random,
}

struct Outages {
    every_s: f64,
    for_s: f64,
    next: Time,
}

impl Presence {
    pub(crate) fn new(
        workload: &Workload,
        devices: &[Device],
        timeline: Timeline,
        random: Random,
    ) -> Self {
        let (online_s, share) = (workload.churn.online_s, workload.population.online);
        let outages = (0..devices.len() as u32).map(DeviceId).filter_map(|device| {
            let link = &workload.links[workload.link_of(device)?];
            let (every_s, for_s) = (link.outage_every_s, link.outage_s);
            every_s.is_finite().then_some((device, Outages { every_s, for_s, next: Time::NEVER }))
        });
        let mut presence = Self {
            outages: outages.collect(),
            outage_random: Random::new(workload.seed, Stream::Outages),
            actions: Vec::new(),
            timeline,
            states: vec![State::Held; devices.len()],
            due: vec![Time::NEVER; devices.len()],
            timers: BinaryHeap::new(),
            end: Time::from_secs(workload.duration_s),
            online_s,
            offline_s: online_s * (1.0 - share) / share,
            random,
        };
        let start = Time::from_secs(-workload.warmup_s);
        for (id, device) in (0..).map(DeviceId).zip(devices) {
            if device.online {
                presence.timeline.arrive(id, Time::PAST, Arrival::Start);
                presence.enter_freely(id, State::Online, start);
            } else if device.kept_back.is_none() {
                presence.enter_freely(id, State::Offline, start);
            }
        }
        presence
    }

    pub(crate) fn state(&self, device: DeviceId) -> State {
        self.states[device.index()]
    }

    /// Lets every device come and go by itself, up to and including `now`.
    pub(crate) fn advance(&mut self, now: Time) {
        while let Some(&Reverse((at, device))) = self.timers.peek().filter(|t| t.0.0 <= now) {
            self.timers.pop();
            if self.due[device.index()] != at {
                continue;
            }
            let is_online = self.state(device) == State::Online;
            let outage = self.outages.get(&device).filter(|it| is_online && it.next == at);
            if let Some(&Outages { for_s, .. }) = outage {
                self.go_offline(device, at, ActionKind::Outage);
                self.enter(device, State::InOutage, at.after(for_s));
            } else if is_online {
                self.go_offline(device, at, ActionKind::Disconnect);
                self.enter_freely(device, State::Offline, at);
            } else {
                self.connect(device, at, Arrival::Connect);
            }
        }
    }

    /// Brings a device online, or ends its stall.
    pub(crate) fn connect(&mut self, device: DeviceId, at: Time, arrival: Arrival) {
        let (kind, arrival) = match self.state(device) {
            State::Stalled | State::InOutage => (ActionKind::Resume, Arrival::Resume),
            _ => (ActionKind::Connect, arrival),
        };
        self.actions.push(Action { at, device, kind });
        self.timeline.arrive(device, at, arrival);
        self.enter_freely(device, State::Online, at);
    }

    /// Drops or stalls an online device, and leaves it alone until `until`.
    pub(crate) fn hold(&mut self, device: DeviceId, state: State, at: Time, until: Time) {
        let kind = if state == State::Stalled { ActionKind::Stall } else { ActionKind::Disconnect };
        self.go_offline(device, at, kind);
        self.enter(device, state, until);
    }

    /// Runs to the end of traffic, and then brings everyone online within `spread_s`.
    pub(crate) fn drain(&mut self, spread_s: f64) {
        self.advance(self.end);
        let mut arrivals = Vec::new();
        for device in (0..self.states.len() as u32).map(DeviceId) {
            let drawn = self.end.after(self.random.unit() * spread_s);
            match self.state(device) {
                State::Online => {}
                State::Offline => arrivals.push((drawn, device)),
                _ => arrivals.push((drawn.min(self.due[device.index()]), device)),
            }
        }
        arrivals.sort_unstable();
        for (at, device) in arrivals {
            self.connect(device, at, Arrival::Connect);
        }
    }

    fn go_offline(&mut self, device: DeviceId, at: Time, kind: ActionKind) {
        self.actions.push(Action { at, device, kind });
        self.timeline.depart(device, at);
    }

    /// Enters a state that `online_s` will end.
    fn enter_freely(&mut self, device: DeviceId, state: State, at: Time) {
        let mean_s = if state == State::Online { self.online_s } else { self.offline_s };
        let churns = self.online_s > 0.0 && mean_s.is_finite();
        let mut until =
            if churns { at.after(self.random.exponential(mean_s)) } else { Time::NEVER };
        if let Some(outages) = self.outages.get_mut(&device).filter(|_| state == State::Online) {
            outages.next = at.after(self.outage_random.exponential(outages.every_s));
            until = until.min(outages.next);
        }
        self.enter(device, state, until);
    }

    fn enter(&mut self, device: DeviceId, state: State, until: Time) {
        self.states[device.index()] = state;
        self.due[device.index()] = until;
        if until <= self.end {
            self.timers.push(Reverse((until, device)));
        }
    }
}
