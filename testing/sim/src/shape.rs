//! The sizes and settings of one run.
//!
//! Most are far smaller than in production, so that a few hundred messages fill segments, trim
//! logs, overflow caches and run out of credit.

use std::num::NonZeroU8;
use std::time::Duration;

use hawser_client::{Limit, Quota};
use hawser_cluster::Timing;
use hawser_relay::Layout;

use crate::dice::{Dice, ms};
use crate::geography::Geography;

/// In place of production's 4,096, so that a stranger can found more groups than that in a cheap run.
const SUBSCRIPTIONS: usize = 96;

/// A bug to put in on purpose, to show that the checks can fail.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Plant {
    /// A restarted node goes on voting under the replica ids of its former self.
    VoteUnderOldId,
    /// The log's disk answers writes at once, and syncs them only every second.
    AckBeforeSync,
    /// A restarted node votes and serves as soon as its logs have caught up.
    ReadyBeforeRepair,
    /// With `--edges`: an edge goes on from a new relay without having its devices greet it.
    EdgeKeepsSessions,
    /// With `--edges`: some messages do not reach an edge that follows their group.
    EdgeMissesMessages,
}

/// What a run is, besides its seed.
#[derive(Debug, Clone, Copy, Default, clap::Args)]
pub struct Variant {
    /// Put in a bug, to see it caught.
    // This shows that the checks can fail: of 300 seeds, 66 caught an acknowledgement before the
    // sync, and 50 a vote under an old id (docs/reliability.md). It is off because it breaks
    // promises. Give it after changing the checker or the faults. See "Wrong guesses" in
    // journal/decisions/simulate-the-whole-system.md.
    #[arg(long, global = true)]
    pub plant: Option<Plant>,
    /// Put dozens of phones in one group, so that it folds and repairs, and tear files too.
    // With this, 189 runs of 400 folded and 85 repaired, where small groups folded in 27 of 6,000
    // and never repaired. It is off because it costs five times as much, and so that other seeds do
    // what they did. Give it after changing how commits are made. See
    // journal/decisions/simulate-the-whole-system.md.
    #[arg(long, global = true)]
    pub crowd: bool,
    /// Add hostile members and strangers, and hold honest members' work to a time limit.
    // In 1,000 seeds this found all four of the known ways to stop a group or silence a phone,
    // which 100,000 honest seeds had passed. It is off so that ordinary seeds have only honest
    // devices. Give it after changing what a member may ask for. See
    // journal/decisions/attacks-are-drawn-from-a-grammar.md.
    #[arg(long, global = true)]
    pub hostile: bool,
    /// Give the servers small disks, which other programs keep filling.
    // With this, a log waited for room in 4,318 of 6,000 seeds, and a later soak lost acknowledged
    // history in 4 of 6,000. It is off so that ordinary seeds have room. Give it after changing
    // storage or expiry. See journal/decisions/full-disks-are-waited-out.md.
    #[arg(long, global = true)]
    pub small_disks: bool,
    /// Have people block each other, link and recover devices, be hired and off-boarded, and be pushed to.
    // This checks who is seated, and who leaves. It is off because the usual checks assume two
    // fixed phones for each person. Give it after changing consent, the roll or push. See
    // journal/decisions/simulate-the-whole-system.md.
    #[arg(long, global = true, conflicts_with_all = ["crowd", "hostile"])]
    pub people: bool,
    /// With `--people`: have them start, end and write in direct conversations too.
    // This checks that each pair has one, and that nothing is lost in it. It is off so that the
    // seeds of `--people` tell the stories that they did. Give it after changing consent, creation
    // or the roll. See journal/decisions/direct-conversations.md.
    #[arg(long, global = true, requires = "people")]
    pub direct: bool,
    /// Put edges in front of the relays, and kill, pause, slow and cut off those too.
    // This holds edges to every promise. It is off so that other seeds do what they did. Give it
    // after changing gateways or edges. See journal/decisions/edges.md.
    #[arg(long, global = true)]
    pub edges: bool,
    /// Upgrade relays and phones, and roll relays back. Only with `planted-bugs` do the formats change.
    // This checks that two releases run together. It is off so that other seeds tell the stories
    // that they did. Give it after changing a format. See journal/decisions/rolling-upgrades.md.
    #[arg(long, global = true)]
    pub upgrade: bool,
}

#[derive(Debug, Clone)]
pub(crate) struct Shape {
    pub(crate) plant: Option<Plant>,
    pub(crate) crowd: bool,
    pub(crate) hostile: bool,
    pub(crate) people: bool,
    pub(crate) direct: bool,
    pub(crate) upgrade: bool,
    /// How many groups a connection may follow, in a run with attackers.
    pub(crate) subscriptions: Option<usize>,
    /// The nodes that found the cluster.
    pub(crate) nodes: usize,
    /// Machines that the operator may add later.
    pub(crate) spares: usize,
    pub(crate) layout: Layout,
    pub(crate) geography: Geography,
    pub(crate) gateways: usize,
    /// They take the regions in turn.
    pub(crate) edges: usize,
    /// The most devices that a relay takes.
    pub(crate) connections: usize,
    pub(crate) phones: usize,
    pub(crate) storm: Duration,
    /// The most that a thread takes to wake, a job to start, and a phone to save.
    pub(crate) lag: Duration,
    pub(crate) job_time: Duration,
    pub(crate) save_time: Duration,
    /// The most that a sound clock is off.
    pub(crate) skew_ms: u64,
    pub(crate) timing: Timing,
    pub(crate) snapshot_bytes: usize,
    pub(crate) uncommitted_bytes: usize,
    pub(crate) backlog_bytes: usize,
    pub(crate) pulse_ms: u32,
    pub(crate) archive: hawser_archive::Config,
    /// The size of the file system that holds a server's log and archive, if that is limited.
    pub(crate) volume_bytes: Option<u64>,
    pub(crate) page_cache_mib: usize,
    pub(crate) credit_bytes: u64,
    /// How many times the default rates of requests a device is allowed.
    pub(crate) rate_multiple: u32,
    pub(crate) key_packages: u32,
}

impl Shape {
    pub(crate) fn draw(dice: &mut Dice, variant: Variant) -> Self {
        let mut shape = Self::draw_honest(dice, variant);
        if crate::harsh::on("long") {
            shape.storm *= 6;
            shape.nodes = shape.nodes.min(9);
        }
        if crate::harsh::on("churn") {
            shape.phones = dice.between(3, 8);
            shape.nodes = shape.nodes.min(3);
        }
        if crate::harsh::on("tiny") {
            shape.volume_bytes = Some(dice.of([512 << 10, 1 << 20, 2 << 20, 4 << 20, 8 << 20]));
        }
        if crate::harsh::on("wide") {
            shape.nodes = dice.between(4, 9);
            shape.phones = shape.phones.min(4);
        }
        if crate::harsh::on("members") || crate::harsh::on("replace") {
            shape.spares = 4;
        }
        if variant.edges {
            shape.edges = usize::from(shape.layout.regions) * dice.between(1, 2);
        }
        if variant.people {
            (shape.nodes, shape.phones) = (shape.nodes.min(5), 7);
        }
        if variant.hostile { shape.with_attackers(dice) } else { shape }
    }

    /// One shard, with no limit that is much smaller than production's. Phones 0 and 1 are one person's, and so on.
    pub(crate) fn plain(nodes: usize, phones: usize) -> Self {
        let drawn = Self::draw(&mut Dice::new(1), Variant { hostile: true, ..Variant::default() });
        Self {
            nodes,
            phones,
            layout: Layout { regions: 1, shards_per_region: 1 },
            hostile: false,
            lag: ms(1),
            job_time: ms(2),
            save_time: ms(5),
            skew_ms: 0,
            key_packages: 3,
            archive: hawser_archive::Config { seal_age: ms(3000), ..Default::default() },
            ..drawn
        }
    }

    /// Three regions of one shard each, with production's timers and sizes.
    pub(crate) fn production(nodes: usize, phones: usize) -> Self {
        Self {
            layout: Layout { regions: 3, shards_per_region: 1 },
            page_cache_mib: 1,
            pulse_ms: 10,
            snapshot_bytes: 16 << 20,
            archive: Default::default(),
            timing: Timing { trusts_disks: false, ..Timing::default() },
            ..Self::plain(nodes, phones)
        }
    }

    /// Progress is timed in such a run, so nothing that limits a rate is smaller than in production.
    fn with_attackers(self, dice: &mut Dice) -> Self {
        let seal_bytes = dice.of([32 << 10, 1 << 20, 16 << 20]);
        let (cache_bytes, fetch_bytes) = (64 << 20, 64 << 20);
        Self {
            nodes: self.nodes.min(5),
            phones: self.phones.max(4),
            subscriptions: Some(SUBSCRIPTIONS),
            snapshot_bytes: self.snapshot_bytes.max(64 << 10),
            uncommitted_bytes: 4 << 20,
            backlog_bytes: 1 << 30,
            credit_bytes: 1 << 20,
            archive: hawser_archive::Config {
                seal_bytes,
                cache_bytes,
                fetch_bytes,
                ..self.archive
            },
            ..self
        }
    }

    /// What a phone allows the groups that its user has not accepted. Under attack that is scaled
    /// down with the gateways' subscriptions. Otherwise every third phone allows next to nothing,
    /// so that its requests pause and are read only later.
    pub(crate) fn quota(&self, phone: usize) -> Quota {
        let (one, kilobytes) = (Limit { each: 1, total: 1 }, Limit { each: 6000, total: 9000 });
        match self.subscriptions {
            Some(total) => Quota {
                requests: Limit { each: total / 12, total: total / 6 },
                bytes: Limit { each: 256 << 10, total: 512 << 10 },
                from_contacts: Limit { each: total / 8, total: total / 4 },
            },
            None if phone % 3 == 2 => Quota { requests: one, bytes: kilobytes, from_contacts: one },
            None => Quota::default(),
        }
    }

    fn draw_honest(
        dice: &mut Dice,
        Variant { plant, crowd, hostile, small_disks, people, direct, upgrade, .. }: Variant,
    ) -> Self {
        let nodes = match dice.between(1, 200) {
            1 => 40,
            2 => dice.between(13, 39),
            3..=12 => dice.between(9, 12),
            13..=70 => dice.between(1, 8),
            _ => dice.of([3, 3, 5]),
        };
        let regions = dice.between(1, 3).min(nodes) as u8;
        let mut archive = hawser_archive::Config {
            seal_bytes: dice.of([1 << 10, 4 << 10, 4 << 10, 32 << 10, 16 << 20]),
            seal_age: ms(dice.of([500, 3000, 300_000])),
            recent_bytes: dice.of([0, 0, 16 << 10, 1 << 20]),
            cache_bytes: dice.of([0, 16 << 10, 1 << 20]),
            keeper_bytes: dice.of([0, 0, 16 << 10, 1 << 20]),
            blob_cache_bytes: dice.of([0, 4 << 20]),
            fetch_bytes: dice.of([4 << 10, 64 << 20]),
            scrub_rest: ms(dice.of([3000, 3_600_000])),
            ..Default::default()
        };
        // In half of the runs, nodes are presumed lost well within the storm.
        if archive.scrub_rest < ms(10_000) {
            archive.presume_lost_after = ms(2000);
        }
        Self {
            plant,
            crowd,
            hostile,
            people,
            direct,
            upgrade,
            subscriptions: None,
            nodes,
            spares: 2,
            layout: Layout { regions, shards_per_region: dice.of([1, 1, 1, 2]) },
            geography: Geography::default(),
            gateways: dice.of([1, 1, 2]),
            edges: 0,
            connections: 50_000,
            phones: match dice.one_in(25) {
                _ if crowd => dice.between(20, 40),
                true => dice.between(8, 20),
                false => dice.between(2, 6),
            },
            storm: ms(dice.between(8, 30) as u64 * 1000),
            lag: ms(dice.of([0, 1, 1, 10])).max(ms(nodes as u64 / 8)),
            job_time: ms(dice.of([0, 2, 2, 50])),
            save_time: ms(dice.of([0, 5, 5, 100])),
            skew_ms: dice.of([0, 20, 2000]),
            timing: Timing {
                trim_delay: ms(dice.of([0, 0, 500, 15_000])),
                trusts_disks: false,
                ..Timing::default()
            },
            snapshot_bytes: dice.of([1, 1, 8 << 10, 16 << 20]),
            uncommitted_bytes: dice.of([2 << 10, 4 << 20, 4 << 20]),
            pulse_ms: dice.of([0, 10, 10, 30]),
            backlog_bytes: dice.of([2, 1000]) * archive.seal_bytes,
            archive,
            volume_bytes: small_disks.then_some(256 << 20),
            page_cache_mib: dice.of([0, 1]),
            credit_bytes: dice.of([1 << 10, 8 << 10, 1 << 20]),
            rate_multiple: 1,
            key_packages: dice.of([0, 1, 3]),
        }
    }

    /// Half of the sizes gather their shards on few leaders, and half spread them.
    pub(crate) fn nodes_per_leader(&self) -> NonZeroU8 {
        NonZeroU8::MIN.saturating_add(self.nodes as u8 % 2 * 2)
    }

    pub(crate) fn region(&self, server: usize) -> usize {
        self.geography.region(server, self.layout.regions.into())
    }

    pub(crate) fn phone_region(&self, phone: usize) -> usize {
        phone % usize::from(self.layout.regions)
    }
}
