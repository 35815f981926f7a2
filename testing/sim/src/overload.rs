//! An experiment: offer a cluster some multiple of its capacity, and see what it still gets done.
//!
//! Nine nodes in three regions have one shard to a region. Each sender writes in a group of its own,
//! and a few are far busier than the rest. Meanwhile one person sends a message now and then, and
//! another removes members. All times are virtual, so a trial is the same on any machine.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use hawser_client::{Event, GroupEvent, Intent};
use hawser_cluster::NodeId;
use hawser_protocol::GroupId;

use crate::dice::{Dice, ms};
use crate::shape::Shape;
use crate::users::{accept_requests, open_policy};
use crate::world::World;

const NODES: u16 = 9;
/// The phones, of which each person has two.
const REMOVER: usize = 0;
const LIGHT: usize = 2;
const FLOODER: Range<usize> = 4..6;
const SENDERS: Range<usize> = 6..126;
/// One is removed every two seconds.
const REMOVED: Range<usize> = 96..126;

const PAYLOAD_BYTES: usize = 200;
const STEP_MS: u64 = 20;
/// Goodput is counted over intervals of this length.
const INTERVAL_MS: u64 = 2000;
/// As many messages a second as a relay takes from one device.
const FLOOD_PER_S: u64 = 1000;

/// What the cluster is short of.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Bottleneck {
    /// Each node can send the others a megabyte a second.
    Links,
    /// Each node's thread takes a millisecond to apply a record, and half of one over a request.
    Thread,
    /// Each sync takes 400 ms, whatever its size. That should limit nothing.
    Disks,
    /// Two nodes, of which one leads, stop for up to 400 ms twice a second. Nor should that.
    Pauses,
    /// Each round of each node's thread takes 330 ms, however little it does. Nor should that.
    Lag,
}

impl Bottleneck {
    /// The messages a second that the cluster could log if it did nothing else.
    pub fn capacity(self) -> f64 {
        match self {
            // Three leaders each send an entry of about 390 bytes to two neighbours and two
            // forwarders. The nodes that do not lead have room to do all the forwarding.
            Self::Links => 3.0 * 1e6 / 4.0 / 390.0,
            // A leader gates a third of the messages, and forwards a ninth of the others.
            Self::Thread => 1000.0 / (1.0 + 0.5 * (1.0 / 3.0 + 2.0 / 27.0)),
            Self::Disks | Self::Pauses | Self::Lag => 2000.0,
        }
    }

    fn impose(self, world: &mut World) {
        for node in 0..NODES {
            let server = &mut world.servers[usize::from(node)];
            match self {
                Self::Links => {
                    let routes = (0..NODES).map(|to| (NodeId(node), NodeId(to)));
                    world.hardware.narrow(routes, 1_000_000);
                }
                Self::Thread => (server.record_time, server.request_time) = (ms(1), ms(1) / 2),
                Self::Disks => world.log_disk(node.into()).sync_time = ms(400),
                Self::Lag => server.round_time = ms(330),
                Self::Pauses => {}
            }
        }
    }
}

/// One run of the experiment.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Trial {
    /// What the cluster is short of.
    pub bottleneck: Bottleneck,
    /// The load, as a multiple of the capacity.
    pub load: f64,
    /// How long it is offered for. The trial goes on until the backlog has cleared.
    #[arg(long, default_value_t = 10)]
    pub seconds: u64,
    /// Have one more person send as much as two devices may.
    #[arg(long)]
    pub flooder: bool,
    /// What the traffic and the delays are drawn from.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// What a [`Trial`] showed. A wait is from a user's command to its record.
#[derive(Debug, Clone)]
pub struct Report {
    /// Messages logged, as a share of the capacity, in each two seconds after the first two, for as
    /// long as the load or a quarter of its backlog lasted.
    pub goodput: Vec<f64>,
    /// The same in the first two.
    pub first_goodput: f64,
    /// From the start until the last message was logged, the flooder's apart.
    pub cleared: Duration,
    /// How many never were.
    pub lost: usize,
    /// The 99th percentile of the senders' waits.
    pub wait: Duration,
    /// The longest wait of the person who sends little.
    pub light_wait: Duration,
    /// The longest wait for a removal.
    pub removal_wait: Duration,
    /// The requests that gateways took, for each message that was logged.
    pub requests_per_message: f64,
    /// How many were refused for each reason.
    pub refusals: BTreeMap<&'static str, u64>,
    /// For how long some node was out of touch.
    pub out_of_touch: Duration,
}

impl Report {
    /// The mean of [`Self::goodput`].
    pub fn mean_goodput(&self) -> f64 {
        self.goodput.iter().sum::<f64>() / self.goodput.len() as f64
    }

    /// The least of [`Self::goodput`].
    pub fn least_goodput(&self) -> f64 {
        self.goodput.iter().copied().fold(f64::INFINITY, f64::min)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { cleared, lost, wait, light_wait, removal_wait, out_of_touch, .. } = self;
        let mean = 100.0 * self.mean_goodput();
        write!(out, "goodput {mean:.0}%, least {:.0}%; ", 100.0 * self.least_goodput())?;
        write!(out, "cleared in {cleared:.1?}, {lost} lost; p99 {wait:.2?}, ")?;
        write!(out, "light sender {light_wait:.2?}, removal {removal_wait:.2?}; ")?;
        write!(out, "out of touch {out_of_touch:.1?}; ")?;
        write!(out, "{:.2} requests a message; {:?}", self.requests_per_message, self.refusals)
    }
}

/// When each message or removal was asked for, by its phone and id, and when those that have
/// ended were, and how long they took.
#[derive(Default)]
struct Waits {
    open: BTreeMap<(usize, u64), u64>,
    ended: Vec<(usize, u64, Duration)>,
}

impl Waits {
    fn collect(&mut self, world: &mut World) {
        for (phone, it) in world.phones.iter_mut().enumerate() {
            for (at_ms, event) in it.diary.events.drain(..) {
                let id = match event {
                    Event::Group(_, GroupEvent::Saved { id, .. }) => id,
                    Event::Group(_, GroupEvent::Ended { intent, .. }) if phone == REMOVER => intent,
                    _ => continue,
                };
                let began_ms = self.open.remove(&(phone, id));
                self.ended.extend(began_ms.map(|it| (phone, at_ms, ms(at_ms - it))));
            }
        }
    }

    fn open_honest(&self) -> usize {
        self.open.len() - self.open.range((FLOODER.start, 0)..(FLOODER.end, 0)).count()
    }

    fn percentile(&self, phones: Range<usize>, percent: usize) -> Duration {
        let theirs = self.ended.iter().filter(|(phone, ..)| phones.contains(phone));
        let mut waits = Vec::from_iter(theirs.map(|(.., wait)| *wait));
        waits.sort_unstable();
        waits.get(waits.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
    }
}

impl Trial {
    /// Runs it.
    pub fn run(self) -> Report {
        let (mut world, groups) = self.prepare();
        let rate = self.load * self.bottleneck.capacity();
        let (began_ms, requests_before) = (world.latest_ms(), world.requests_taken());
        let (load_ms, mut waits) = (1000 * self.seconds, Waits::default());
        let (mut offered, mut backlog, mut busy_ms, mut out_of_touch) = (0, 0, load_ms, ms(0));
        let mut time_ms = 0;
        while time_ms < 60_000 + (3.0 * self.load * load_ms as f64) as u64 {
            let open = waits.open_honest();
            if time_ms <= load_ms {
                backlog = open;
            } else if open == 0 {
                break;
            } else if 4 * open > backlog && self.load > 1.0 {
                busy_ms = time_ms;
            }
            let mut senders = Vec::new();
            if time_ms < load_ms {
                let due = (rate * (time_ms + STEP_MS) as f64 / 1000.0) as usize;
                senders.extend((offered..due).map(|turn| draw_sender(&mut world.dice, turn)));
                offered = due;
                let flood = u64::from(self.flooder) * FLOOD_PER_S * STEP_MS / 1000;
                senders.extend((0..flood).flat_map(|_| FLOODER));
            }
            senders.extend((time_ms <= busy_ms && time_ms % 1000 == 0).then_some(LIGHT));
            for phone in senders {
                let (group, payload) = (groups[phone], Bytes::from(vec![0; PAYLOAD_BYTES]));
                let id = world.with_device(phone, |it, now| it.device.send(group, payload, now));
                waits.open.extend(id.map(|id| ((phone, id), world.latest_ms())));
            }
            if time_ms <= busy_ms
                && time_ms % 2000 == 1000
                && let Some(phone) = REMOVED.clone().nth(time_ms as usize / 2000)
            {
                let id = remove(&mut world, groups[REMOVER], phone);
                waits.open.insert((REMOVER, id), world.latest_ms());
            }
            if self.bottleneck == Bottleneck::Pauses && time_ms % 500 == 0 {
                for server in [0, 4] {
                    let pause = world.dice.up_to(ms(400));
                    world.freeze(server, pause);
                }
            }
            pass(&mut world, STEP_MS);
            time_ms += STEP_MS;
            waits.collect(&mut world);
            if world.servers.iter().filter_map(|it| it.node()).any(|it| !it.cluster().serving()) {
                out_of_touch += ms(STEP_MS);
            }
        }

        let mut goodput = vec![0.0; (busy_ms / INTERVAL_MS) as usize];
        for (_, at_ms, _) in &waits.ended {
            if let Some(share) = goodput.get_mut(((at_ms - began_ms) / INTERVAL_MS) as usize) {
                *share += 1000.0 / INTERVAL_MS as f64 / self.bottleneck.capacity();
            }
        }
        let requests = world.requests_taken() - requests_before;
        Report {
            first_goodput: goodput[0],
            goodput: goodput.split_off(1),
            cleared: ms(time_ms),
            lost: waits.open_honest(),
            wait: waits.percentile(SENDERS, 99),
            light_wait: waits.percentile(LIGHT..LIGHT + 1, 100),
            removal_wait: waits.percentile(REMOVER..REMOVER + 1, 100),
            requests_per_message: requests as f64 / waits.ended.len() as f64,
            refusals: world.refusals(),
            out_of_touch,
        }
    }

    /// A world that is at rest, and each phone's group.
    fn prepare(self) -> (World, Vec<GroupId>) {
        let shape = Shape::production(NODES.into(), SENDERS.end);
        let mut world = World::new(shape, Dice::new(self.seed));
        pass(&mut world, 10_000);
        let groups = Vec::from_iter((0..SENDERS.end).map(|phone| {
            let policy = open_policy(&world, phone);
            let group = world.with_device(phone, |it, now| it.device.create_group("", policy, now));
            group.expect("the phone is enrolled")
        }));
        let members = Intent::Add(REMOVED.map(|it| world.phones[it].device.id()).collect());
        world
            .with_device(REMOVER, |it, now| it.device.request_change(groups[REMOVER], members, now))
            .expect("it is the group's admin");
        pass(&mut world, 5000);
        REMOVED.for_each(|phone| accept_requests(&mut world, phone));
        self.bottleneck.impose(&mut world);
        pass(&mut world, 5000);
        (world, groups)
    }
}

/// The regions take turns. In each, the busiest sender has a sixth of the messages.
fn draw_sender(dice: &mut Dice, turn: usize) -> usize {
    let rank = dice.between(0, 999).pow(2) * (SENDERS.len() / 3) / 1_000_000;
    SENDERS.start + 3 * rank + turn % 3
}

fn remove(world: &mut World, group: GroupId, phone: usize) -> u64 {
    let removal = Intent::Remove(vec![world.phones[phone].device.id()]);
    let id = world.with_device(REMOVER, |it, now| it.device.request_change(group, removal, now));
    id.expect("it is the group's admin")
}

pub(crate) fn pass(world: &mut World, time_ms: u64) {
    if let Err(violation) = world.run_until(world.now() + ms(time_ms)) {
        panic!("{violation}");
    }
}
