//! When each device is online and when it holds each seat, according to the plan.

use std::ops::Range;

use crate::ids::{DeviceId, GroupId};
use crate::time::Time;

/// A period in which a device is online and not stalled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session {
    /// Its first instant; [`Time::PAST`] if the device starts online.
    pub from: Time,
    /// The first instant after it; [`Time::NEVER`] for a device's last.
    pub until: Time,
    /// How it began.
    pub arrival: Arrival,
}

/// How a session began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// The device started online.
    Start,
    /// It connected: by churn, after a drop, or for the drain.
    Connect,
    /// A `return` event connected it.
    Return,
    /// Its stall or its outage ended.
    Resume,
}

/// A period in which a device is a member of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat {
    /// The member.
    pub device: DeviceId,
    /// Its first instant; [`Time::PAST`] if it is held when warm-up starts.
    pub from: Time,
    /// The first instant after it; [`Time::NEVER`] if it is held to the end.
    pub until: Time,
}

/// Built in order of time, then sealed, then queried.
#[derive(Debug)]
pub(crate) struct Timeline {
    sessions: Vec<Vec<Session>>,
    seats: Vec<Vec<Seat>>,
    /// For each group, the periods in which no member is online. Most groups have none.
    silences: Vec<Vec<Range<Time>>>,
}

impl Timeline {
    /// Everyone is offline, and each group has these members.
    pub(crate) fn new(devices: usize, members: &[Vec<DeviceId>]) -> Self {
        let seat = |&device| Seat { device, from: Time::PAST, until: Time::NEVER };
        let seats = members.iter().map(|members| members.iter().map(seat).collect()).collect();
        Self { sessions: vec![Vec::new(); devices], seats, silences: Vec::new() }
    }

    pub(crate) fn arrive(&mut self, device: DeviceId, from: Time, arrival: Arrival) {
        let sessions = &mut self.sessions[device.index()];
        // Most devices have one or two, and there may be millions of devices.
        sessions.reserve_exact(1);
        sessions.push(Session { from, until: Time::NEVER, arrival });
    }

    pub(crate) fn depart(&mut self, device: DeviceId, at: Time) {
        self.sessions[device.index()].last_mut().expect("it was online").until = at;
    }

    pub(crate) fn seat(&mut self, group: GroupId, device: DeviceId, from: Time) {
        self.seats[group.index()].push(Seat { device, from, until: Time::NEVER });
    }

    pub(crate) fn unseat(&mut self, group: GroupId, device: DeviceId, at: Time) {
        let seat = self.seats[group.index()].iter_mut().rfind(|seat| seat.device == device);
        seat.expect("it was seated").until = at;
    }

    pub(crate) fn sealed(mut self) -> Self {
        for seats in &mut self.seats {
            seats.sort_by_key(|seat| seat.device);
            seats.shrink_to_fit();
        }
        self.silences = self.seats.iter().map(|seats| self.silences_among(seats)).collect();
        self
    }

    fn silences_among(&self, seats: &[Seat]) -> Vec<Range<Time>> {
        let mut present = Vec::new();
        for seat in seats {
            let overlap = |s: &Session| (s.from.max(seat.from), s.until.min(seat.until));
            present.extend(self.sessions(seat.device).iter().map(overlap).filter(|p| p.0 < p.1));
        }
        present.sort_unstable();
        let (mut silences, mut covered) = (Vec::new(), Time::PAST);
        for (from, until) in present.into_iter().chain([(Time::NEVER, Time::NEVER)]) {
            if covered < from {
                silences.push(covered..from);
            }
            covered = covered.max(until);
        }
        silences
    }

    /// Whether no member of `group` is online at `at`.
    pub(crate) fn silent(&self, group: GroupId, at: Time) -> bool {
        let silences = &self.silences[group.index()];
        let next = silences.get(silences.partition_point(|silence| silence.end <= at));
        next.is_some_and(|silence| silence.start <= at)
    }

    pub(crate) fn sessions(&self, device: DeviceId) -> &[Session] {
        &self.sessions[device.index()]
    }

    pub(crate) fn seats(&self, group: GroupId) -> &[Seat] {
        &self.seats[group.index()]
    }

    pub(crate) fn online(&self, device: DeviceId, from: Time, to: Time) -> bool {
        let sessions = self.sessions(device);
        let begun = &sessions[..sessions.partition_point(|session| session.from <= from)];
        begun.last().is_some_and(|session| to < session.until)
    }

    pub(crate) fn seated(&self, device: DeviceId, group: GroupId, from: Time, to: Time) -> bool {
        let seats = self.seats(group);
        let begun =
            &seats[..seats.partition_point(|seat| (seat.device, seat.from) <= (device, from))];
        begun.last().is_some_and(|seat| seat.device == device && to < seat.until)
    }
}
