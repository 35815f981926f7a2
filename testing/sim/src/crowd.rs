//! An experiment: a crowd of phones returns at once, with more to read than the links between nodes carry.
//!
//! Thirteen nodes in three regions each have one thin link, for both directions. Each phone of the crowd
//! has a group of its own to catch up with, and none of that is in memory. Meanwhile a phone in each region
//! keeps sending. All times are virtual, so a trial is the same on any machine.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use hawser_client::{Event, GroupEvent, Intent};
use hawser_cluster::NodeId;
use hawser_cluster::sim::Interface;
use hawser_protocol::GroupId;

use crate::dice::{Dice, ms};
use crate::overload::pass;
use crate::shape::Shape;
use crate::users::{accept_requests, open_policy, request_change};
use crate::world::{End, World};

const NODES: usize = 13;
/// The largest minority, which takes two nodes of each region.
const LOST: std::ops::Range<usize> = 7..NODES;
const LINK_BYTES_PER_S: u32 = 600_000;

/// The first phones keep sending, and wrote all the backlogs.
const WRITERS: usize = 6;
/// Each backlog has this many messages of this size.
const BACKLOG: (usize, usize) = (40, 6000);
const STEP_MS: u64 = 500;
const LONGEST_MS: u64 = 150_000;

/// One run of the experiment.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Crowd {
    /// How many phones return.
    pub readers: usize,
    /// Lose the largest minority of the nodes just before.
    #[arg(long)]
    pub minority_lost: bool,
    /// Give one node a link of a quarter of the others'.
    #[arg(long)]
    pub thin_node: bool,
    /// What the delays are drawn from.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// What a [`Crowd`] showed.
#[derive(Debug, Clone, Copy)]
pub struct CrowdReport {
    /// The messages that were still unread at the end.
    pub unread: usize,
    /// How long the crowd took.
    pub cleared: Duration,
    /// The bytes of backlog that were read each second, until nine tenths had been.
    pub goodput: f64,
    /// All that nodes sent each other meanwhile, for each of those bytes.
    pub cost: f64,
    /// The mean wait of the others' messages. One that was never acknowledged counts until the end.
    pub mean_wait: Duration,
    /// The longest.
    pub longest_wait: Duration,
}

impl fmt::Display for CrowdReport {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { unread, cleared, goodput, cost, mean_wait, longest_wait } = self;
        write!(out, "cleared in {cleared:.1?}, {unread} unread; {:.0} kB/s, ", goodput / 1e3)?;
        write!(
            out,
            "at {cost:.2} bytes for each; sends waited {mean_wait:.2?}, at most {longest_wait:.2?}"
        )
    }
}

impl Crowd {
    /// Runs it with no home copies, so that history crosses the thin links, as another region's does.
    pub fn run(self) -> CrowdReport {
        self.run_with(false)
    }

    /// Runs it on relays that may keep their region's shards.
    pub fn run_with(self, keeps_home_copies: bool) -> CrowdReport {
        let (mut world, groups) = self.prepare(keeps_home_copies);
        let readers = WRITERS..WRITERS + self.readers;
        readers.clone().for_each(|phone| world.set_online(phone, true));
        let (total, sent_before) = (self.readers * BACKLOG.0, world.hardware.sent().1);
        let (mut sends, mut read, mut time_ms, mut busy) = (Vec::new(), 0, 0, (0, 0, 0));
        while read < total && time_ms < LONGEST_MS {
            for (phone, &group) in groups.iter().enumerate().take(3) {
                sends.push((phone, send(&mut world, phone, group, 200), world.latest_ms()));
            }
            pass(&mut world, STEP_MS);
            time_ms += STEP_MS;
            let was_busy = 10 * read < 9 * total;
            for phone in &mut world.phones[readers.clone()] {
                let events = phone.diary.events.drain(..);
                read += events
                    .filter(|it| matches!(it.1, Event::Group(_, GroupEvent::Received(_))))
                    .count();
            }
            if was_busy {
                busy = (time_ms, read * BACKLOG.1, world.hardware.sent().1 - sent_before);
            }
        }
        pass(&mut world, 5000);
        let wait = |&(phone, id, at_ms): &(usize, u64, u64)| {
            let is_it = |it: &Event| matches!(it, Event::Group(_, GroupEvent::Saved { id: its, .. }) if *its == id);
            let saved = world.phones[phone].diary.events.iter().find(|(_, it)| is_it(it));
            ms(saved.map_or(world.latest_ms(), |(at_ms, _)| *at_ms) - at_ms)
        };
        let waits = Vec::from_iter(sends.iter().map(wait));
        let (busy_ms, read_bytes, sent_bytes) = busy;
        CrowdReport {
            unread: total - read,
            cleared: ms(time_ms),
            goodput: 1000.0 * read_bytes as f64 / busy_ms as f64,
            cost: sent_bytes as f64 / read_bytes as f64,
            mean_wait: waits.iter().sum::<Duration>() / waits.len() as u32,
            longest_wait: waits.into_iter().max().unwrap_or_default(),
        }
    }

    /// A world whose crowd is offline and has its backlogs, and each phone's group.
    fn prepare(self, keeps_home_copies: bool) -> (World, Vec<GroupId>) {
        let phones = WRITERS + self.readers;
        let archive = hawser_archive::Config {
            seal_age: ms(1000),
            recent_bytes: 0,
            keeps_home_copies,
            ..Default::default()
        };
        let shape = Shape { archive, ..Shape::production(NODES, phones) };
        let mut world = World::new(shape, Dice::new(self.seed));
        pass(&mut world, 10_000);
        let groups = Vec::from_iter((0..phones).map(|phone| {
            let (writer, reader) = (phone % WRITERS, world.phones[phone].device.id());
            let policy = open_policy(&world, writer);
            let group =
                world.with_device(writer, |it, now| it.device.create_group("", policy, now));
            let group = group.expect("the phone is enrolled");
            if phone >= WRITERS {
                request_change(&mut world, writer, group, Intent::Add(vec![reader]));
            }
            group
        }));
        pass(&mut world, 5000);
        (WRITERS..phones).for_each(|phone| accept_requests(&mut world, phone));
        pass(&mut world, 2000);
        (WRITERS..phones).for_each(|phone| world.set_online(phone, false));
        for _ in 0..BACKLOG.0 {
            for (phone, &group) in groups.iter().enumerate().skip(WRITERS) {
                send(&mut world, phone % WRITERS, group, BACKLOG.1);
            }
            pass(&mut world, 1000);
        }
        pass(&mut world, 5000);
        LOST.filter(|_| self.minority_lost).for_each(|node| world.stop(node, End::PowerCut));
        pass(&mut world, 8000);
        for node in 0..NODES {
            let bytes_per_s = LINK_BYTES_PER_S / if self.thin_node && node == 0 { 4 } else { 1 };
            let per_megabyte = Duration::from_secs(1_000_000) / bytes_per_s;
            let link = Interface::new(Duration::ZERO, per_megabyte, 9000);
            *world.hardware.interface(NodeId(node as u16)) = Some(link);
        }
        world.phones.iter_mut().for_each(|phone| phone.diary.events.clear());
        (world, groups)
    }
}

fn send(world: &mut World, phone: usize, group: GroupId, bytes: usize) -> u64 {
    let payload = Bytes::from(vec![0; bytes]);
    world.with_device(phone, |it, now| it.device.send(group, payload, now)).expect("it is a member")
}
