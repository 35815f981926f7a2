//! Draws every change of seats, keys and connections, from warm-up to the drain, in order of time.

use std::collections::HashSet;

use crate::action::{Action, ActionKind, Change, ChangeKind};
use crate::ids::{DeviceId, GroupId};
use crate::population::{Subjects, Wish, World};
use crate::presence::{Presence, State};
use crate::random::{REDRAWS, Weights};
use crate::time::Time;
use crate::timeline::{Arrival, Timeline};
use crate::workload::{EventEntry, EventKind, Workload};

/// Something due at an instant, whose devices are drawn when that instant comes.
enum Due<'a> {
    /// `batch` subjects of a key change, in a named group or one to be drawn.
    Change { kind: ChangeKind, group: Option<GroupId>, batch: u32 },
    /// The return of a device picked in set-up.
    KeptBack(DeviceId),
    /// One device's part in a return, drop or stall, and when the last two release it.
    Device { entry: &'a EventEntry, until: Time },
}

struct Item<'a> {
    at: Time,
    due: Due<'a>,
    /// Which repetition of which event it belongs to, if any. Subjects are distinct within one.
    occasion: Option<usize>,
}

/// Who has been a subject on one occasion.
#[derive(Default)]
struct Occasion {
    seats: Subjects,
    devices: HashSet<DeviceId>,
}

/// Gives every action but sends, in order of time, and the timeline that they make.
pub(crate) fn play(
    workload: &Workload,
    world: &mut World,
    kept_back: &[Vec<DeviceId>],
) -> (Vec<Action>, Timeline) {
    let mut agenda = arrivals(workload, world);
    let mut occasions = Vec::new();
    for (entry, kept_back) in workload.events.iter().zip(kept_back) {
        let mut kept_back = kept_back.iter().copied();
        for repeat in 0..entry.times {
            let start_s = entry.at_s + f64::from(repeat) * entry.every_s;
            let occasion = Some(occasions.len());
            occasions.push(Occasion::default());
            let items = expand(workload, world, entry, start_s, &mut kept_back);
            agenda.extend(items.into_iter().map(|(at, due)| Item { at, due, occasion }));
        }
    }
    let wakings = workload.wakings().map(|it| (it.at, Due::KeptBack(it.device)));
    agenda.extend(wakings.map(|(at, due)| Item { at, due, occasion: None }));
    agenda.sort_by_key(|item| item.at);

    let timeline = Timeline::new(world.devices.len(), &world.members);
    let presence = Presence::new(workload, &world.devices, timeline, world.random.fork());
    let sizes = Weights::new(world.groups.iter().map(|group| group.founders.len() as f64));
    let mut stage = Stage { workload, world, presence, sizes };
    for Item { at, due, occasion } in agenda {
        let mut alone = Occasion::default();
        stage.perform(at, due, occasion.map_or(&mut alone, |i| &mut occasions[i]));
    }
    stage.presence.drain(workload.drain_s / 10.0);
    (stage.presence.actions, stage.presence.timeline.sealed())
}

/// The four Poisson processes of `[churn]`.
fn arrivals<'a>(workload: &Workload, world: &mut World) -> Vec<Item<'a>> {
    let seats: usize = world.groups.iter().map(|group| group.founders.len()).sum();
    let mut agenda = Vec::new();
    for (kind, rate) in ChangeKind::ALL.into_iter().zip(workload.churn.rates) {
        let gap_s = 86_400.0 / (rate * seats as f64);
        let mut at_s = world.random.exponential(gap_s) - workload.warmup_s;
        while at_s < workload.duration_s {
            let due = Due::Change { kind, group: None, batch: 1 };
            agenda.push(Item { at: Time::from_secs(at_s), due, occasion: None });
            at_s += world.random.exponential(gap_s);
        }
    }
    agenda
}

/// Gives each request of one repetition of an event its instant.
fn expand<'a>(
    workload: &Workload,
    world: &mut World,
    entry: &'a EventEntry,
    start_s: f64,
    kept_back: &mut impl Iterator<Item = DeviceId>,
) -> Vec<(Time, Due<'a>)> {
    let group = entry.group.map(|named| workload.group_id(named));
    let mut items = Vec::new();
    for done in (0..entry.count).step_by(entry.batch as usize) {
        let batch = entry.batch.min(entry.count - done);
        let own = Time::from_secs(start_s + world.random.unit() * entry.over_s);
        let until = own.after(entry.for_s);
        let item = match entry.kind {
            // Messages change nothing, so they are drawn later with the rest of the traffic.
            EventKind::Send => break,
            EventKind::Change(kind) => Some((own, Due::Change { kind, group, batch })),
            EventKind::Return if entry.epochs > 0 => {
                kept_back.next().map(|d| (own, Due::KeptBack(d)))
            }
            EventKind::Drop => Some((Time::from_secs(start_s), Due::Device { entry, until })),
            EventKind::Return | EventKind::Stall => Some((own, Due::Device { entry, until })),
        };
        match item.filter(|(at, _)| *at <= Time::from_secs(workload.duration_s)) {
            Some(item) => items.push(item),
            None => world.skipped += u64::from(batch),
        }
    }
    items
}

struct Stage<'a> {
    workload: &'a Workload,
    world: &'a mut World,
    presence: Presence,
    /// Each group's starting size.
    sizes: Weights,
}

impl Stage<'_> {
    fn perform(&mut self, at: Time, due: Due<'_>, occasion: &mut Occasion) {
        self.presence.advance(at);
        match due {
            Due::Change { kind, group, batch } => {
                let tries = if group.is_some() { 1 } else { REDRAWS.min(self.sizes.len() * 64) };
                let done = (0..tries).find_map(|_| {
                    let drawn = || GroupId(self.sizes.draw(&mut self.world.random) as u32);
                    let group = group.unwrap_or_else(drawn);
                    self.change(Wish { at, group, kind, batch }, &mut occasion.seats)
                });
                self.world.skipped += u64::from(batch - done.unwrap_or(0));
            }
            Due::KeptBack(device) => self.presence.connect(device, at, Arrival::Return),
            Due::Device { entry, until } => {
                let Some(device) = self.subject(entry, &occasion.devices) else {
                    self.world.skipped += 1;
                    return;
                };
                occasion.devices.insert(device);
                match entry.kind {
                    EventKind::Drop => self.presence.hold(device, State::Held, at, until),
                    EventKind::Stall => self.presence.hold(device, State::Stalled, at, until),
                    _ => self.presence.connect(device, at, Arrival::Return),
                }
            }
        }
    }

    /// Draws one request, and gives the number of its subjects.
    fn change(&mut self, wish: Wish, subjects: &mut Subjects) -> Option<u32> {
        let Wish { at, group, .. } = wish;
        let online = |device| self.presence.state(device) == State::Online;
        let (id, count) = self.world.change(wish, subjects, online, |_| true)?;
        let request = &self.world.requests[id.index()];
        let timeline = &mut self.presence.timeline;
        match &request.change {
            Change::Join(devices) => devices.iter().for_each(|&d| timeline.seat(group, d, at)),
            Change::Remove(devices) => devices.iter().for_each(|&d| timeline.unseat(group, d, at)),
            Change::Leave => timeline.unseat(group, request.asker, at),
            Change::Rotate => {}
        }
        self.presence.actions.push(Action { at, device: request.asker, kind: ActionKind::Ask(id) });
        Some(count)
    }

    /// Draws the device that a return, drop or stall befalls.
    fn subject(&mut self, entry: &EventEntry, taken: &HashSet<DeviceId>) -> Option<DeviceId> {
        let wanted = if entry.kind == EventKind::Return { State::Offline } else { State::Online };
        let range = self.world.devices_in(entry.region);
        let fits = |device: DeviceId| {
            range.contains(&device.index())
                && self.presence.state(device) == wanted
                && !taken.contains(&device)
        };
        match entry.group {
            Some(named) => self.world.member(self.workload.group_id(named), fits),
            None => {
                let id = |index| DeviceId(index as u32);
                self.world.random.pick(range.clone(), |index| fits(id(index))).map(id)
            }
        }
    }
}
