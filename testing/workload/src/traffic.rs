//! Messages, drawn as a stream against the finished timeline.
//!
//! Every reader draws every turn's instant and group, so that all agree. The rest of a turn comes
//! from a generator of its own, so a reader skips it unless one of its devices could be the sender.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::ops::Range;

use crate::action::{Action, ActionKind};
use crate::ids::{DeviceId, GroupId};
use crate::population::Group;
use crate::random::{REDRAWS, Random, Stream, Weights, quantile};
use crate::time::Time;
use crate::timeline::Timeline;
use crate::workload::{EventKind, Workload};

/// How many messages each device has sent to each group.
pub(crate) type Counters = HashMap<(DeviceId, GroupId), u32>;

/// All that is needed to draw the traffic.
#[derive(Debug)]
pub(crate) struct Talk {
    seed: u64,
    start_s: f64,
    duration_s: f64,
    turn_mean: f64,
    turn_gap_s: f64,
    /// The mean time between the starts of turns, in all groups together.
    turn_every_s: f64,
    /// The rate of the unnamed groups together, and then of each named one.
    sources: Weights,
    unnamed: Weights,
    /// For each group, the weight of each seat that it ever has.
    senders: Vec<Weights>,
    /// The messages of `send` events, and the replies of those who return from the night.
    bursts: Vec<(Time, DeviceId, GroupId)>,
    skipped: u64,
}

impl Talk {
    pub(crate) fn new(
        workload: &Workload,
        groups: &[Group],
        loudness: &[f64],
        timeline: &Timeline,
    ) -> Self {
        let traffic = &workload.traffic;
        let rates = || std::iter::once(traffic.rate).chain(workload.groups.iter().map(|g| g.rate));
        let unnamed = groups.iter().zip(1..=workload.population.groups).map(|(group, i)| {
            let luck = quantile((f64::from(i) * 0.618_033_988_7).fract());
            libm::pow(group.founders.len() as f64, traffic.size_exponent)
                * libm::exp(traffic.group_sigma * luck)
        });
        let senders = (0..groups.len() as u32).map(|group| {
            Weights::new(timeline.seats(GroupId(group)).iter().map(|s| loudness[s.device.index()]))
        });
        let mut talk = Self {
            seed: workload.seed,
            start_s: -workload.warmup_s,
            duration_s: workload.duration_s,
            turn_mean: traffic.turn_mean,
            turn_gap_s: traffic.turn_gap_ms / 1e3,
            turn_every_s: traffic.turn_mean / rates().sum::<f64>(),
            sources: Weights::new(rates()),
            unnamed: Weights::new(unnamed),
            senders: senders.collect(),
            bursts: Vec::new(),
            skipped: 0,
        };
        talk.draw_bursts(workload, timeline);
        let replies =
            workload.wakings().filter(|it| timeline.seated(it.device, it.group, it.at, it.at));
        talk.bursts.extend(replies.map(|it| (it.at, it.device, it.group)));
        talk
    }

    /// A group's messages a second, apart from events.
    pub(crate) fn rate(&self, workload: &Workload, group: GroupId) -> f64 {
        match group.index().checked_sub(self.unnamed.len()) {
            Some(named) => workload.groups[named].rate,
            None => workload.traffic.rate * self.unnamed.share(group.index()),
        }
    }

    /// How many messages of `send` events could not be placed.
    pub(crate) fn skipped(&self) -> u64 {
        self.skipped
    }

    /// The sends of the devices in `own`, in order of time, numbered on from `counters`.
    pub(crate) fn sends<'a>(
        &'a self,
        timeline: &'a Timeline,
        own: Range<u32>,
        counters: Counters,
    ) -> Sends<'a> {
        let mut random = Random::new(self.seed, Stream::Turns);
        let bursts = self.bursts.iter().filter(|(_, sender, _)| own.contains(&sender.0));
        let sits_in =
            |group| timeline.seats(GroupId(group)).iter().any(|s| own.contains(&s.device.0));
        Sends {
            own_groups: (0..self.senders.len() as u32).map(sits_in).collect(),
            talk: self,
            timeline,
            next_turn_s: self.start_s + random.exponential(self.turn_every_s),
            waiting: bursts.copied().map(Reverse).collect(),
            own,
            counters,
            random,
        }
    }

    fn draw_bursts(&mut self, workload: &Workload, timeline: &Timeline) {
        let mut random = Random::new(self.seed, Stream::Bursts);
        for entry in workload.events.iter().filter(|entry| entry.kind == EventKind::Send) {
            let named = entry.group.map(|named| workload.group_id(named));
            for repeat in 0..entry.times {
                let start_s = entry.at_s + f64::from(repeat) * entry.every_s;
                for _ in 0..entry.count {
                    let at = Time::from_secs(start_s + random.unit() * entry.over_s);
                    match self.venue(timeline, &mut random, named, at) {
                        Some(group) if at <= Time::from_secs(self.duration_s) => {
                            self.bursts.push((
                                at,
                                self.sender(timeline, &mut random, group, at),
                                group,
                            ));
                        }
                        _ => self.skipped += 1,
                    }
                }
            }
        }
    }

    /// The `named` group, or else a draw of an unnamed one, provided that a member is online.
    fn venue(
        &self,
        timeline: &Timeline,
        random: &mut Random,
        named: Option<GroupId>,
        at: Time,
    ) -> Option<GroupId> {
        let tries = if named.is_some() { 1 } else { REDRAWS.min(self.unnamed.len() * 64) };
        (0..tries)
            .map(|_| named.unwrap_or_else(|| GroupId(self.unnamed.draw(random) as u32)))
            .find(|&group| !timeline.silent(group, at))
    }

    /// Draws an online member of a group that has one.
    fn sender(
        &self,
        timeline: &Timeline,
        random: &mut Random,
        group: GroupId,
        at: Time,
    ) -> DeviceId {
        let seats = timeline.seats(group);
        let present = |i: usize| {
            (seats[i].from..seats[i].until).contains(&at)
                && timeline.online(seats[i].device, at, at)
        };
        let seat = self.senders[group.index()].pick(random, 0..seats.len(), present);
        seats[seat.expect("the group is not silent")].device
    }
}

/// Some devices' sends, in order of time.
pub(crate) struct Sends<'a> {
    talk: &'a Talk,
    timeline: &'a Timeline,
    own: Range<u32>,
    /// By group, whether any of those devices ever sits in it.
    own_groups: Vec<bool>,
    counters: Counters,
    random: Random,
    next_turn_s: f64,
    /// Messages of turns that have started, and of bursts.
    waiting: BinaryHeap<Reverse<(Time, DeviceId, GroupId)>>,
}

impl Sends<'_> {
    fn start_turn(&mut self) {
        let Self { talk, timeline, .. } = *self;
        let start = Time::from_secs(self.next_turn_s);
        self.next_turn_s += self.random.exponential(talk.turn_every_s);
        let mut random = self.random.fork();
        let named = talk.sources.draw(&mut random).checked_sub(1);
        let named = named.map(|named| GroupId((talk.unnamed.len() + named) as u32));
        let group = talk.venue(timeline, &mut random, named, start);
        let Some(group) = group.filter(|group| self.own_groups[group.index()]) else { return };
        let sender = talk.sender(timeline, &mut random, group, start);
        if !self.own.contains(&sender.0) {
            return;
        }
        let mut at = start;
        loop {
            self.waiting.push(Reverse((at, sender, group)));
            if random.unit() * talk.turn_mean < 1.0 {
                return;
            }
            at = at.after(random.exponential(talk.turn_gap_s));
            if at > Time::from_secs(talk.duration_s)
                || !timeline.online(sender, start, at)
                || !timeline.seated(sender, group, start, at)
            {
                return;
            }
        }
    }
}

impl Iterator for Sends<'_> {
    type Item = Action;

    fn next(&mut self) -> Option<Action> {
        while self.next_turn_s < self.talk.duration_s
            && self.waiting.peek().is_none_or(|next| Time::from_secs(self.next_turn_s) <= next.0.0)
        {
            self.start_turn();
        }
        let Reverse((at, device, group)) = self.waiting.pop()?;
        let n = *self.counters.entry((device, group)).and_modify(|n| *n += 1).or_insert(1);
        Some(Action { at, device, kind: ActionKind::Send { group, n } })
    }
}
