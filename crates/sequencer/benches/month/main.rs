//! Ages Harborline's whole population by 31 days of its mean churn, through one node's sequencer.
//!
//! Every hour each shard is swept, and one is snapshotted. Every tenth day one is replaced by a
//! peer's snapshot, and on the last day all are. On the first and last days the node also leads
//! every shard through a sweep, and snapshots them all while every group speaks. A new process then
//! restores them from files. Each of those days prints a line:
//!
//! | Field | Meaning |
//! |---|---|
//! | `longest_pause_ms` | The longest round on the node's thread since the last report |
//! | `longest_in` | What that round was doing |
//! | `resident_mb` | The node's memory as the day began, without the benchmark's own at the start |
//! | `peak_mb` | The most that it has ever been |
//! | `restore_s` | From a new process's start until it has read, decoded and installed every shard |
//! | `snapshots_mb` | The size of those files |
//! | `encode_s` | Encoding them, one at a time |
//! | `message_ns` | Applying one message |
//! | `post_ns` | Gating and encoding one, as its leader |
//! | `seats_us` | Listing what one device may read |
//!
//! It panics if a sample of devices is ever told wrongly what they may read. It needs about 10 GB of
//! memory and 4 GB of disk. `SCALE=20` divides the population, `SEED=2` draws another, and `DAYS=0`
//! stops after the first report. With `REPLACED=10`, a tenth of all people begin on their second phone.

mod node;
mod population;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;
use std::time::Instant;
use std::{env, fs};

use hawser_protocol::DeviceId;
use hawser_sequencer::{Layout, ShardId, Span};

use self::node::Node;
use self::population::Population;

/// The relay's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HOUR_MS: u64 = 60 * 60 * 1000;
const START_MS: u64 = 1_800_000_000_000;
const LAYOUT: Layout = Layout { regions: 1, shards_per_region: 42 };
const DEVICES: u32 = 2_000_000;
const GROUPS: u32 = 60_000;
/// The share of all memberships that end in a day.
const DAILY_CHURN: f64 = 0.2;
const TIMED_MESSAGES: u32 = 1_000_000;
/// About what one of the peak's leaders is sent in 2 ms.
const ROUND_POSTS: u32 = 20;
/// Set in the new process, to the folder that it restores from.
const RESTORE_FROM: &str = "MONTH_RESTORE_FROM";

struct Month {
    node: Node,
    population: Population,
    groups: u32,
    /// The process's memory before the node had any state.
    base_mb: u64,
}

fn main() {
    if let Some(folder) = env::var_os(RESTORE_FROM) {
        return restore(Path::new(&folder));
    }
    let setting = |name, default| env::var(name).map_or(default, |it| it.parse().expect(name));
    let scale = setting("SCALE", 1);
    let mut month = Month::new(
        DEVICES / scale,
        GROUPS / scale,
        setting("REPLACED", 0),
        setting("SEED", 1).into(),
    );
    let days = setting("DAYS", 31).into();
    for day in 0..=days {
        if [0, days].contains(&day) {
            month.report(day);
        }
        if day < days {
            let (pause, what) = month.node.longest;
            eprintln!("day {day}: {} MB, longest pause {pause:.0?} {what}", month.resident_mb());
            if day % 10 == 0 {
                month.install_from_peer(day as u16);
            }
            (24 * day..24 * (day + 1)).for_each(|hour| month.pass_hour(hour));
        }
    }
}

impl Month {
    fn new(devices: u32, groups: u32, replaced_percent: u32, seed: u64) -> Self {
        let mut population = Population::new(devices, groups, seed);
        eprintln!("{devices} devices, {groups} groups, {} memberships", population.seats());
        let base_mb = memory_mb("VmRSS");
        let mut node = Node::new(LAYOUT, START_MS - 2 * HOUR_MS);
        for index in 0..devices {
            node.set_time(START_MS - 2 * HOUR_MS + HOUR_MS * u64::from(index) / u64::from(devices));
            let entries = population.enrol(index, node.log());
            entries.into_iter().for_each(|entry| node.push("enrolment", entry, 1));
        }
        for index in 0..groups {
            // A founder's leaf in the real entry is larger than a message, so it counts as one.
            let (entry, founders) = population.create(index, node.log());
            node.push("creation", entry, founders);
            if replaced_percent > 0 {
                node.push(
                    "creation",
                    population.replace(index, replaced_percent, node.log()),
                    founders,
                );
            }
        }
        node.flush("creation");
        node.set_time(START_MS);
        Self { node, population, groups, base_mb }
    }

    fn pass_hour(&mut self, hour: u64) {
        let Self { node, population, .. } = self;
        let (shards, began_ms) = (u64::from(LAYOUT.shards()), node.log().time_ms);
        let changes = (population.seats() as f64 * DAILY_CHURN / 24.0) as u64;
        let capture = node.capture((hour % shards) as u16);
        node.encode(capture, drop);
        let mut swept = 0;
        for change in 0..changes {
            node.set_time(began_ms + HOUR_MS * change / changes);
            if change * shards >= swept * changes {
                node.flush("churn");
                node.follow_sweep(swept as u16);
                swept += 1;
            }
            let entries = population.churn(node.log(), hour < 24);
            entries.into_iter().for_each(|entry| node.push("churn", entry, 1));
        }
        node.flush("churn");
        node.set_time(began_ms + HOUR_MS);
    }

    fn resident_mb(&self) -> u64 {
        self.node.await_workers();
        memory_mb("VmRSS") - self.base_mb
    }

    fn report(&mut self, day: u64) {
        let resident_mb = self.resident_mb();
        self.check_answers();

        // A report takes an hour with no churn, after which every shard's sweep is due.
        self.node.set_time(self.node.log().time_ms + HOUR_MS);
        self.node.lead_until_swept();
        let post_ns = self.time_posts();
        self.node.resign();
        let message_ns = self.time_messages();
        if day > 0 {
            (0..LAYOUT.shards()).for_each(|shard| self.install_from_peer(shard));
        }
        let (answers, seats_us) = self.check_answers();

        let folder = PathBuf::from(env!("CARGO_TARGET_TMPDIR"))
            .join(format!("month-{}", std::process::id()));
        let (snapshots_mb, encode_s) = self.save_while_all_speak(&folder);
        let restore_s = self.restart(&folder, &answers);
        fs::remove_dir_all(&folder).unwrap();

        let (pause, longest_in) = std::mem::take(&mut self.node.longest);
        let (pause_ms, peak_mb) = (pause.as_secs_f64() * 1e3, memory_mb("VmHWM") - self.base_mb);
        println!(
            "{{\"day\":{day},\"longest_pause_ms\":{pause_ms:.1},\"resident_mb\":{resident_mb},\
             \"restore_s\":{restore_s:.1},\"longest_in\":\"{longest_in}\",\"peak_mb\":{peak_mb},\
             \"snapshots_mb\":{snapshots_mb},\"encode_s\":{encode_s:.2},\
             \"message_ns\":{message_ns},\"post_ns\":{post_ns},\"seats_us\":{seats_us}}}"
        );
    }

    /// Returns them, and the microseconds that each took.
    fn check_answers(&self) -> (Vec<Vec<Span>>, u128) {
        let began = Instant::now();
        let answers =
            Vec::from_iter(self.population.sample().map(|it| self.node.sequencer.seats(it)));
        let each_us = began.elapsed().as_micros() / answers.len() as u128;
        assert!(self.population.sample().all(|device| self.node.sequencer.owner(device).is_ok()));
        self.population.check(&answers, self.node.log().time_ms);
        (answers, each_us)
    }

    fn time_posts(&mut self) -> u128 {
        let Self { node, population, .. } = self;
        let rounds = (0..TIMED_MESSAGES / ROUND_POSTS).map(|_| {
            node.set_time(node.log().time_ms + 1);
            let groups = Vec::from_iter((0..ROUND_POSTS).map(|_| population.any_group()));
            node.post(groups.into_iter().map(|it| population.post(it)).collect()).as_nanos()
        });
        rounds.sum::<u128>() / u128::from(TIMED_MESSAGES)
    }

    fn time_messages(&mut self) -> u128 {
        let Self { node, population, .. } = self;
        let (before, began_ms) = (node.busy, node.log().time_ms);
        for sent in 0..TIMED_MESSAGES {
            node.set_time(began_ms + u64::from(sent) / 150);
            let group = population.any_group();
            node.push("messages", population.message(group, node.log()), 1);
        }
        node.flush("messages");
        (node.busy - before).as_nanos() / u128::from(TIMED_MESSAGES)
    }

    /// A peer at the same entry would send the same bytes as these.
    fn install_from_peer(&mut self, shard: ShardId) {
        let (peer, received) = mpsc::channel();
        let capture = self.node.capture(shard);
        self.node.encode(capture, move |bytes| peer.send(bytes).unwrap());
        let decoded = self.node.decode(received.recv().unwrap());
        self.node.install(shard, decoded.recv().unwrap());
    }

    /// The worst case for copy-on-write: every shard is captured, and then every group changes
    /// before any is encoded. Returns the files' megabytes, and the seconds of encoding.
    fn save_while_all_speak(&mut self, folder: &Path) -> (u64, f64) {
        let Self { node, population, .. } = self;
        fs::create_dir_all(folder).unwrap();
        let captures = Vec::from_iter((0..LAYOUT.shards()).map(|shard| node.capture(shard)));
        for group in 0..self.groups {
            node.push("copying", population.message(group, node.log()), 1);
        }
        node.flush("copying");
        let (mut size, mut encode_s) = (0, 0.0);
        for (shard, capture) in captures.into_iter().enumerate() {
            let began = Instant::now();
            let bytes = capture.encode();
            drop(capture);
            (size, encode_s) =
                (size + bytes.len() as u64, encode_s + began.elapsed().as_secs_f64());
            fs::write(folder.join(shard.to_string()), bytes).unwrap();
        }
        (size >> 20, encode_s)
    }

    /// Returns how long a new process took to restore, having checked that it gives these answers.
    fn restart(&self, folder: &Path, answers: &[Vec<Span>]) -> f64 {
        let sample = Vec::from_iter(self.population.sample().flat_map(DeviceId::to_bytes));
        fs::write(folder.join("sample"), sample).unwrap();
        let child = Command::new(env::current_exe().unwrap()).env(RESTORE_FROM, folder).output();
        let printed = String::from_utf8(child.unwrap().stdout).unwrap();
        let (seconds, theirs) = printed.trim().split_once(' ').expect("the restore succeeds");
        assert_eq!(theirs, digest(answers), "the restored node answers differently");
        seconds.parse().unwrap()
    }
}

/// The new process. Like a relay, it reads all the files before it decodes any.
fn restore(folder: &Path) {
    let began = Instant::now();
    let mut node = Node::new(LAYOUT, START_MS);
    let read = |name: &str| fs::read(folder.join(name)).unwrap();
    let files = Vec::from_iter((0..LAYOUT.shards()).map(|shard| read(&shard.to_string())));
    let decoding = Vec::from_iter(files.into_iter().map(|bytes| node.decode(bytes.into())));
    for (shard, decoded) in (0..).zip(decoding) {
        node.install(shard, decoded.recv().unwrap());
    }
    let seconds = began.elapsed().as_secs_f64();
    let sample = read("sample");
    let devices = sample.as_chunks().0.iter().map(|bytes| DeviceId::from_bytes(*bytes));
    let answers = Vec::from_iter(devices.map(|device| node.sequencer.seats(device)));
    println!("{seconds} {}", digest(&answers));
}

fn digest(answers: &[Vec<Span>]) -> String {
    let mut hasher = DefaultHasher::new();
    format!("{answers:?}").hash(&mut hasher);
    hasher.finish().to_string()
}

/// A field of `/proc/self/status`.
fn memory_mb(field: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").expect("this benchmark needs Linux");
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}
