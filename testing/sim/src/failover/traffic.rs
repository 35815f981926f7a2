//! Steady and uneven sends, from every region to groups in every region, each timed until its record.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hawser_client::{Event, GroupEvent, Intent};
use hawser_protocol::GroupId;

use super::Scene;
use crate::dice::ms;
use crate::overload::pass;
use crate::users::{accept_requests, open_policy};
use crate::world::World;

pub(super) const STEP_MS: u64 = 10;
/// It is in region 2, and sends to the group of the phone before it, in region 1.
const HOT_PHONE: usize = 2;
/// Most messages are short. The rest are so long that a region's relays forward them.
const SHORT_BYTES: usize = 100;
const LONG_BYTES: usize = 5000;
/// How long the last messages are waited for.
const DRAIN_MS: u64 = 60_000;

/// How long a message waited, whose it was, and when it was sent.
pub(super) type Wait = (Duration, usize, u64);

pub(super) struct Traffic {
    scene: Scene,
    /// Each phone has founded one, in its own region, and added the next two phones.
    groups: Vec<GroupId>,
    elapsed_ms: u64,
    /// When each unacknowledged message was sent.
    open: BTreeMap<(usize, GroupId, u64), u64>,
    waits: Vec<Wait>,
    /// How often a phone has connected.
    pub(super) moves: u64,
    messages: u64,
    requests_before: u64,
}

impl Traffic {
    pub(super) fn new(world: &mut World, scene: Scene) -> Self {
        let phones = world.phones.len();
        let groups = Vec::from_iter((0..phones).map(|phone| {
            let policy = open_policy(world, phone);
            let others = [1, 2].map(|step| world.phones[(phone + step) % phones].device.id());
            world.with_device(phone, |it, now| {
                let group = it.device.create_group("", policy, now).expect("it is enrolled");
                let added = it.device.request_change(group, Intent::Add(others.into()), now);
                added.map(|_| group).expect("it is the group's admin")
            })
        }));
        pass(world, 3000);
        (0..phones).for_each(|phone| accept_requests(world, phone));
        let (elapsed_ms, open, waits, messages, requests_before) = Default::default();
        Self { scene, groups, elapsed_ms, open, waits, moves: 0, messages, requests_before }
    }

    /// Forgets all earlier sends.
    pub(super) fn start_timing(&mut self, world: &World) {
        (self.open, self.waits, self.messages) = Default::default();
        self.requests_before = world.requests_taken();
    }

    pub(super) fn run(&mut self, world: &mut World, time_ms: u64) {
        let phones = world.phones.len();
        for _ in 0..time_ms / STEP_MS {
            let from_ms = self.elapsed_ms;
            let due = |rate| rate * from_ms / 1000..rate * (from_ms + STEP_MS) / 1000;
            for _ in due(self.scene.rate) {
                let dice = &mut world.dice;
                let founder = (dice.fraction().powi(2) * phones as f64) as usize;
                let phone = (founder + dice.of([0, 0, 1, 2])) % phones;
                let bytes = if dice.one_in(10) { LONG_BYTES } else { SHORT_BYTES };
                self.send(world, phone, self.groups[founder], bytes);
            }
            for _ in due(self.scene.hot_rate) {
                self.send(world, HOT_PHONE, self.groups[HOT_PHONE - 1], SHORT_BYTES);
            }
            self.step(world);
        }
    }

    /// Waits for the last records. Returns every wait, the shortest first.
    pub(super) fn finish(&mut self, world: &mut World) -> Vec<Wait> {
        let end_ms = self.elapsed_ms + DRAIN_MS;
        while !self.open.is_empty() && self.elapsed_ms < end_ms {
            self.step(world);
        }
        let lost = self.open.iter().map(|(key, at)| (ms(world.latest_ms() - at), key.0, *at));
        self.waits.extend(lost);
        self.waits.sort_unstable();
        std::mem::take(&mut self.waits)
    }

    pub(super) fn requests_per_message(&self, world: &World) -> f64 {
        world.requests_taken().saturating_sub(self.requests_before) as f64 / self.messages as f64
    }

    fn send(&mut self, world: &mut World, phone: usize, group: GroupId, bytes: usize) {
        let payload = Bytes::from(vec![0; bytes]);
        let id = world.with_device(phone, |it, now| it.device.send(group, payload, now));
        self.open.insert((phone, group, id.expect("it is a member")), world.latest_ms());
        self.messages += 1;
    }

    fn step(&mut self, world: &mut World) {
        pass(world, STEP_MS);
        self.elapsed_ms += STEP_MS;
        for (phone, it) in world.phones.iter_mut().enumerate() {
            for (at_ms, event) in it.diary.events.drain(..) {
                self.moves += u64::from(matches!(event, Event::Connected { .. }));
                if let Event::Group(group, GroupEvent::Saved { id, .. }) = event
                    && let Some(sent_ms) = self.open.remove(&(phone, group, id))
                {
                    self.waits.push((ms(at_ms - sent_ms), phone, sent_ms));
                }
            }
        }
    }
}
