//! Seeded runs of random faults under load.
//!
//! A run is a few episodes. In each, one minority has its disks wiped, rolled back, corrupted and
//! filled, while any node may crash, pause or go deaf and the node list may change. Reads are
//! checked throughout. At random instants the cluster is copied without that minority, and
//! everything must be readable from the copy. Between episodes it must heal by itself.
//!
//! `ARCHIVE_SEEDS=1000..9000 cargo test -p hawser-archive chaos -- --nocapture` runs other seeds.

use std::{collections::BTreeMap, panic, sync::Mutex, time::Duration};

use hawser_archive::{Config, Fault, NodeId, Read, Role, SimDisk, Stats, Ticket};

use crate::world::{Ask, DAY_MS, Question, World, seconds, stream, uncached};

/// How often each fault and each path of recovery was hit.
type Tally = BTreeMap<&'static str, u64>;

struct Run {
    world: World,
    pending: Vec<(Question, Ticket)>,
    backups: BTreeMap<NodeId, SimDisk>,
    next_node: u32,
    tally: Tally,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let nodes = [1, 2, 3, 3, 4, 5, 5, 7, 9, 9, 14, 40][(seed % 12) as usize];
        let mut size = |sizes: [usize; 3]| sizes[rng.usize(..3)];
        let config = Config {
            seal_bytes: size([2 << 10, 20 << 10, 100 << 10]),
            recent_bytes: size([0, 50 << 10, 1 << 20]),
            cache_bytes: size([0, 10 << 10, 1 << 20]),
            keeper_bytes: size([0, 100 << 10, 1 << 30]) as u64,
            fetch_bytes: size([128 << 10, 1 << 20, 64 << 20]),
            ..uncached()
        };
        let world = World::new(nodes, rng.u16(1..=2), config, seed);
        Self {
            world,
            pending: Vec::new(),
            backups: BTreeMap::new(),
            next_node: nodes,
            tally: Tally::new(),
        }
    }

    fn rng(&mut self) -> &mut fastrand::Rng {
        &mut self.world.cluster.rng
    }

    fn count(&mut self, what: &'static str, times: u64) {
        *self.tally.entry(what).or_default() += times;
    }

    fn episode(&mut self) {
        self.world.cluster.loss = [0.0, 0.02, 0.15][self.rng().usize(..3)];
        let mut victims = self.world.voters();
        self.rng().shuffle(&mut victims);
        let smallest_list = victims.len().min(self.maybe_change_list());
        victims.truncate((smallest_list - 1) / 2);
        for _ in 0..120 {
            self.load();
            if self.rng().u8(..6) == 0 {
                self.fault(&victims);
            }
            if self.rng().u8(..40) == 0 {
                self.count("minority losses checked", 1);
                self.world.check_minority_loss(&victims);
            }
            let step = Duration::from_millis(self.rng().u64(..400));
            self.world.cluster.run_for(step);
            self.collect();
            self.finish_change_if_settled();
        }
        self.heal();
        self.world.check_minority_loss(&[]);
    }

    /// No datagram arrives anywhere, for longer than any read or placement will wait.
    fn blackout(&mut self) {
        self.world.cluster.deaf = self.world.cluster.nodes();
        for _ in 0..10 {
            self.load();
            self.world.cluster.run_for(seconds(4));
        }
        self.world.check_minority_loss(&[]);
        self.heal();
    }

    /// Returns the length of the next list.
    fn maybe_change_list(&mut self) -> usize {
        let mut nodes = self.world.voters();
        if self.rng().bool() {
            return nodes.len();
        }
        self.rng().shuffle(&mut nodes);
        let (leaving, joining) = (self.rng().usize(..nodes.len().min(7)), self.rng().u32(..7));
        for node in &nodes[..leaving] {
            self.world.cluster.roles.insert(*node, Role::Leaving);
        }
        (0..joining).for_each(|n| self.world.join(NodeId(self.next_node + n)));
        self.next_node += joining;
        self.world.cluster.gossip();
        // Until it has heard of the change, a node vouches only for the old list.
        self.world.cluster.run_for(seconds(1));
        nodes.len() - leaving + joining as usize
    }

    fn finish_change_if_settled(&mut self) {
        let changing = self.world.cluster.roles.values().any(|role| *role != Role::Member);
        if changing && self.world.is_settled() {
            for (node, role) in self.world.cluster.roles.clone() {
                if role == Role::Leaving {
                    self.forget(node);
                }
            }
            self.world.finish_change();
            self.count("node lists changed", 1);
        }
    }

    fn load(&mut self) {
        let shards: Vec<_> = self.world.cluster.shards().collect();
        let shard = self.rng().choice(shards).unwrap();
        let (count, length) = (self.rng().usize(1..20), self.rng().usize(..400_000));
        self.world.time_ms += self.rng().u64(..60_000);
        match self.rng().u8(..100) {
            0 => self.world.append(shard, &[(stream(count as u8), length)]),
            1 => self.world.time_ms += self.rng().u64(..20 * DAY_MS),
            2..=4 => self.world.expire(self.world.time_ms - 30 * DAY_MS),
            _ => self.world.chatter(shard, count),
        }

        let (nodes, stream) = (self.world.cluster.nodes(), stream(self.rng().u8(..13)));
        let Some(node) = self.rng().choice(nodes) else { return };
        let last = self.world.history.streams.get(&(shard, stream)).and_then(|it| it.last());
        let end = last.map_or(0, |(_, record)| record.number) + 2;
        let (number, max_bytes) = (self.rng().u64(..end), self.rng().usize(..50_000));
        let ask = match self.rng().u8(..4) {
            0 => Ask::Last { at_most: number },
            _ => Ask::From { number, max_bytes },
        };
        let question = Question { node, shard, stream, ask };
        match self.world.ask(&question) {
            Read::Ready(page) => {
                self.count("reads of expired records", page.expired_through.is_some().into())
            }
            Read::Pending(ticket) => self.pending.push((question, ticket)),
        }
    }

    fn collect(&mut self) {
        self.pending.retain(|(question, ticket)| self.world.collect(question, *ticket).is_none());
    }

    fn fault(&mut self, victims: &[NodeId]) {
        let listed: Vec<_> = self.world.cluster.roles.keys().copied().collect();
        let victims: Vec<_> = victims.iter().copied().filter(|it| listed.contains(it)).collect();
        let (node, victim) =
            (self.rng().choice(listed).unwrap(), self.rng().choice(victims.clone()));
        let (draw, cluster) = (self.rng().u64(..), &mut self.world.cluster);
        let running = cluster.running.contains_key(&node);
        let name = match (cluster.rng.u8(..11), victim) {
            (0 | 1, _) if !running => {
                cluster.start(node);
                "restarts"
            }
            (0, _) if cluster.running.len() > 1 => {
                self.forget(node);
                self.world.crash(node);
                "crashes"
            }
            (2, _) if running => {
                cluster.process(node).paused_until =
                    cluster.now + Duration::from_millis(draw % 15_000);
                "pauses"
            }
            (3, _) => {
                cluster.deaf =
                    victims.into_iter().chain([node]).filter(|_| cluster.rng.bool()).collect();
                "one-way cuts"
            }
            (4, _) => {
                cluster.leaders.fill(None);
                cluster.elect();
                "elections"
            }
            (5, Some(victim)) => {
                self.forget(victim);
                self.world.swap_disk(victim, SimDisk::default());
                "wipes"
            }
            (6 | 7, Some(victim)) => {
                let Some(old) = self.backups.insert(victim, cluster.disks[&victim].clone()) else {
                    return;
                };
                self.forget(victim);
                self.world.swap_disk(victim, old);
                "rollbacks"
            }
            (8, Some(victim)) if cluster.disks[&victim].corrupt(draw) => "corruptions",
            (9, Some(victim)) => {
                cluster.disks[&victim].set_full(true);
                "full disks"
            }
            (10, Some(_)) if cluster.running.len() > victims.len() => {
                for victim in victims {
                    self.forget(victim);
                    self.world.crash(victim);
                }
                "minorities down at once"
            }
            _ => return,
        };
        self.count(name, 1);
    }

    /// Closes the books on a process that is about to end.
    fn forget(&mut self, node: NodeId) {
        self.collect();
        self.pending.retain(|(question, _)| question.node != node);
        let Some(process) = self.world.cluster.running.get(&node) else { return };
        let stats: Stats = process.stats();
        self.count("reads from memory", stats.reads_ready);
        self.count("reads that waited", stats.reads_waited);
        self.count("reads unavailable", stats.reads_failed);
        self.count("fetches from keepers", stats.fetches_kept);
        self.count("fetches from plain fragments", stats.fetches_direct);
        self.count("fetches decoded", stats.fetches_decoded);
        self.count("damaged fragments found", stats.fragments_damaged);
        self.count("repairs", stats.repairs);
        self.count("recodes", stats.recodes);
        self.count("layouts given up", stats.replans);
    }

    fn heal(&mut self) {
        let cluster = &mut self.world.cluster;
        (cluster.loss, cluster.deaf) = (0.0, Vec::new());
        for node in cluster.roles.keys().copied().collect::<Vec<_>>() {
            cluster.disks[&node].set_full(false);
            if !cluster.running.contains_key(&node) {
                cluster.start(node);
            }
        }
        if cluster.leaders.contains(&None) {
            cluster.elect();
        }
        // Long enough for every pause to end and for a whole pass of the scrubber.
        cluster.run_for(seconds(40));
        self.world.run_until("the cluster has healed", |world| {
            let unfinished =
                |it: &Stats| it.lacking_fragments + it.unstored_bytes + it.pending_reads;
            world.is_settled() && world.total(unfinished) == 0
        });
        self.collect();
        assert!(self.pending.is_empty(), "a read was never answered");
        self.finish_change_if_settled();
        assert!(self.world.cluster.faults.drain(..).all(|fault| matches!(fault, Fault::Disk(_))));
    }

    fn finish(mut self) -> Tally {
        (0..3).for_each(|_| self.episode());
        self.blackout();
        self.world.read_everything().unwrap();
        self.world.expire(u64::MAX - DAY_MS);
        self.world.cluster.run_for(seconds(15));
        let files = |disk: &SimDisk| disk.corrupt(0);
        assert!(!self.world.cluster.disks.values().any(files), "a file outlived its expiry");
        self.world.cluster.nodes().into_iter().for_each(|node| self.forget(node));
        self.tally
    }
}

#[test]
fn any_minority_can_be_lost_at_any_instant() {
    let chosen = std::env::var("ARCHIVE_SEEDS").ok();
    let seeds = chosen.as_deref().unwrap_or("0..60");
    let (first, end) = seeds.split_once("..").expect("ARCHIVE_SEEDS is a range");
    let seeds = Mutex::new(first.parse::<u64>().unwrap()..end.parse().unwrap());
    let (total, failed) = (Mutex::new(Tally::new()), Mutex::new(Vec::new()));
    let next_seed = || seeds.lock().unwrap().next();
    let work = || {
        while let Some(seed) = next_seed() {
            let Ok(tally) = panic::catch_unwind(|| Run::new(seed).finish()) else {
                failed.lock().unwrap().push(seed);
                continue;
            };
            let mut total = total.lock().unwrap();
            tally.into_iter().for_each(|(what, times)| *total.entry(what).or_default() += times);
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));

    let total = total.into_inner().unwrap();
    println!("{total:#?}");
    assert_eq!(failed.into_inner().unwrap(), [0u64; 0], "these seeds failed");
    let hit = total.values().filter(|&&times| times > 0).count();
    assert!(hit == 23 || chosen.is_some(), "a fault or a path of recovery was never hit");
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(Run::new(8).finish(), Run::new(8).finish());
}
