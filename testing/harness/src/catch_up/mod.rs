//! `hawser-load catch-up`: how fast one relay serves history that is in nobody's memory.
//!
//! It writes a long history into one shard, and has every group read back through one relay while
//! other devices chat there. Each record is checked and none is decrypted. Segments are as much
//! smaller than real ones as the groups are fewer, so runs and the index have their real shape.

mod device;
mod scripts;
mod session;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use anyhow::{Context, ensure};
use hawser_mls::SigningKey;
use hawser_mls::rand_core::{Rng, SeedableRng};
use hawser_protocol::{AccountId, GroupId, Identity, Terms, wire};
use hawser_relay::federation::{self, Federation};
use hawser_workload::{Plan, Workload};
use rand_chacha::ChaCha20Rng;
use serde_json::{Value, json};

use self::device::Device;
use self::scripts::{Chatting, Reading, Writing};
use crate::progress::Phase;
use crate::stage::{Stage, StageOptions};

/// The mean records of a group in a segment, at Harborline's size, and what each adds to a tail.
const RUN_RECORDS: u64 = 28;
const RECORD_BYTES: u64 = 420;
const CHATTERS: usize = 32;
/// How long they have to connect before their waits count.
const SETTLING: Duration = Duration::from_millis(500);
const WRITING_LIMIT: Duration = Duration::from_secs(1200);

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Where catch-up.json and the relays' logs go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// How many relays each of the three regions has
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..))]
    nodes_per_region: u8,
    /// How many groups there are, each with one reader. A real shard has 1,500
    #[arg(long, default_value_t = 170, value_parser = clap::value_parser!(u16).range(1..))]
    groups: u16,
    /// How many segments they fill. A real shard fills 870 in eight hours
    #[arg(long, default_value_t = 870, value_parser = clap::value_parser!(u64).range(1..100_000))]
    segments: u64,
    /// Live messages a second, while history is read
    #[arg(long, default_value_t = 5000)]
    live_rate: u32,
    /// The longest that each reading lasts
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    /// Decides how busy each group is
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    stage: StageOptions,
}

struct Benchmark<'a> {
    options: &'a Options,
    stage: &'a Stage,
    federation: wire::Federation,
    readers: Vec<Device>,
    chatters: Vec<Device>,
}

pub(crate) fn run(mut options: Options) -> anyhow::Result<()> {
    let seal_kib = (u64::from(options.groups) * RUN_RECORDS * RECORD_BYTES).div_ceil(1024);
    let archive = format!("person_mib_per_day = 1000000\nseal_kib = {seal_kib}\nrecent_mib = 0");
    let limits = "requests_per_s = 1000000\nrequest_kib_per_s = 1000000";
    options.stage.add_default_table("[archive]", &archive);
    options.stage.add_default_table("[limits]", limits);
    options.stage.add_default_table("[threads]", "");
    options.stage.add_default_table("[cluster]", "trim_delay_s = 5\nbalance = false");
    fs::create_dir_all(&options.out).with_context(|| options.out.display().to_string())?;
    let out = options.out.canonicalize()?;
    _ = fs::remove_file(out.join("catch-up.json"));
    // Only the workload's nodes, and the usual distances between them, are used.
    let workload = format!(
        "seed = 0\nduration_s = 0\n[cluster]\nnodes = {:?}\n\
         [population]\ndevices = 3\ngroups = 1\nsize_max = 3\n[traffic]\nrate = 0",
        [options.nodes_per_region; 3]
    );
    let plan = Plan::new(Workload::parse(&workload, &[])?);
    let stage = Stage::start(&plan, &options.stage, &out.join("relays"), Duration::ZERO)?;
    stage.await_readiness()?;
    let figures = Benchmark::new(&options, &stage).and_then(Benchmark::measure);
    stage.stop();
    let figures = figures?;
    println!("{figures:#}");
    Ok(fs::write(out.join("catch-up.json"), format!("{figures:#}\n"))?)
}

impl<'a> Benchmark<'a> {
    fn new(options: &'a Options, stage: &'a Stage) -> anyhow::Result<Self> {
        let described = Federation::load(&stage.federation().join(federation::FILE))?;
        let authority = federation::load_authority(stage.federation(), &described)?;
        let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let mut rng = ChaCha20Rng::seed_from_u64(now_ms);
        let enrol = |number| {
            let handle = format!("device{number}");
            let terms = Terms::new(AccountId::from_seed(&handle, &rng.get_seed()), &handle, now_ms);
            let invitation = authority.invite(wire::Federation::default(), terms, &mut rng)?;
            let identity = Identity::enrol_unchecked(&invitation, SigningKey::generate(&mut rng))?;
            let mut groups = std::iter::repeat_with(|| GroupId::random(0, &mut rng));
            let group = groups.find(|it| described.layout().group_shard(*it) == 0);
            Device::new(identity, group.expect("it is endless"), &described.trust(), &mut rng)
        };
        let devices = (0..usize::from(options.groups) + CHATTERS).map(enrol);
        let mut readers = devices.collect::<anyhow::Result<Vec<_>>>()?;
        let chatters = readers.split_off(options.groups.into());
        Ok(Self { options, stage, federation: described.for_devices(), readers, chatters })
    }

    fn measure(mut self) -> anyhow::Result<Value> {
        let history = self.write()?;
        self.stage.start_delays();
        let ((), idle) = self.chat_during(|_, _| {
            thread::sleep(Duration::from_secs(3));
            Ok(())
        })?;
        let cold = self.read("Reading it")?;
        for node in 0..self.options.nodes_per_region.into() {
            self.stage.relay(node).restart()?;
            self.stage.await_readiness()?;
        }
        let restarted = self.read("Reading after the region's restart")?;
        self.stage.relay(1).kill();
        thread::sleep(Duration::from_secs(4));
        let degraded = self.read("Reading with a keeper dead")?;
        let load = fs::read_to_string("/proc/loadavg")?.split(' ').next().map(str::parse::<f64>);
        Ok(json!({
            "history": history,
            "live_p99_ms_with_no_readers": idle.as_millis(),
            "cold": cold,
            "restarted": restarted,
            "keeper_dead": degraded,
            "machine_load": load.transpose()?,
        }))
    }

    fn write(&mut self) -> anyhow::Result<Value> {
        let _phase = Phase::begin("Writing a history");
        let sizes = group_sizes(self.options);
        let (total, deadline) = (sizes.iter().sum(), Instant::now() + WRITING_LIMIT);
        let writing = Writing { sizes: &sizes, total, logged: 0.into(), deadline };
        session::play(&self.federation, &self.federation.relays, &mut self.readers, &writing)?;
        ensure!(writing.logged.into_inner() == total, "the history could not be written in time");
        let relay = self.stage.relay(0);
        Ok(json!({
            "records": total,
            "largest_group": sizes.iter().max(),
            "segments": relay.metric("hawser_archive_segments ")?,
            "bytes": relay.metric("hawser_archive_stored_bytes ")?,
        }))
    }

    fn read(&mut self, title: &'static str) -> anyhow::Result<Value> {
        let _phase = Phase::begin(title);
        self.stage.evict_from_page_cache()?;
        self.readers.iter_mut().for_each(|device| device.cursor = 0);
        let total = self.readers.iter().map(|device| device.posted).sum();
        let (relay, limit) = (self.stage.relay(0), Duration::from_secs(self.options.seconds));
        // An older relay lacks these metrics.
        let fetches = |kind| relay.metric(&format!("hawser_archive_{kind}_fetches_total ")).ok();
        let (mut figures, live_p99) = self.chat_during(|federation, readers| {
            let (threads, before) = (relay.cpu_by_thread(), ["keeper", "fragment"].map(fetches));
            let (began, reading) = (Instant::now(), Reading::new(total, limit));
            session::play(federation, &federation.relays[..1], readers, &reading)?;
            let took = began.elapsed();
            let by_thread = relay.cpu_by_thread().into_iter().map(|(name, cpu)| {
                let used = cpu.saturating_sub(threads.get(&name).copied().unwrap_or_default());
                (name, used.as_millis())
            });
            Ok(json!({
                "records": reading.records(),
                "ms": took.as_millis(),
                "records_per_s": reading.records_per_s() as u64,
                "cpu_ms_by_thread": BTreeMap::from_iter(by_thread.filter(|(_, ms)| *ms >= 10)),
                "keeper_fetches": fetches("keeper").zip(before[0]).map(|(now, then)| now - then),
                "fragment_fetches": fetches("fragment").zip(before[1]).map(|(now, then)| now - then),
            }))
        })?;
        figures["live_p99_ms"] = json!(live_p99.as_millis());
        Ok(figures)
    }

    /// Does something with the readers, and gives the p99 of the wait for live messages meanwhile.
    fn chat_during<T>(
        &mut self,
        work: impl FnOnce(&wire::Federation, &mut [Device]) -> anyhow::Result<T>,
    ) -> anyhow::Result<(T, Duration)> {
        let Self { options, federation, readers, chatters, .. } = self;
        let chatting = Chatting {
            posted: chatters.iter().map(|device| device.posted).collect(),
            each_per_s: f64::from(options.live_rate) / CHATTERS as f64,
            began: Instant::now(),
            is_stopped: false.into(),
        };
        let settled = chatting.began + SETTLING;
        let outcome = thread::scope(|scope| {
            let chat = || session::play(federation, &federation.relays[..1], chatters, &chatting);
            let chat = scope.spawn(chat);
            thread::sleep(SETTLING);
            let outcome = work(federation, readers);
            chatting.is_stopped.store(true, Relaxed);
            chat.join().expect("a panic ends the process").and(outcome)
        })?;
        let waits = chatters.iter_mut().flat_map(|device| device.waits.drain(..));
        let mut waits = Vec::from_iter(waits.filter(|it| it.0 >= settled).map(|it| it.1));
        waits.sort_unstable();
        Ok((outcome, waits.get(waits.len() * 99 / 100).copied().unwrap_or_default()))
    }
}

/// How many records each group has. They are lognormal, as Harborline's groups' rates are.
fn group_sizes(options: &Options) -> Vec<u64> {
    let mut rng = ChaCha20Rng::seed_from_u64(options.seed);
    let mut uniform = || (f64::from(rng.next_u32()) + 0.5) / 2f64.powi(32);
    // The Box-Muller transform.
    let mut normal = || (-2.0 * uniform().ln()).sqrt() * (std::f64::consts::TAU * uniform()).cos();
    let rates = Vec::from_iter((0..options.groups).map(|_| (1.05 * normal()).exp()));
    let records = u64::from(options.groups) * options.segments * RUN_RECORDS;
    let scale = records as f64 / rates.iter().sum::<f64>();
    rates.into_iter().map(|rate| 1 + (rate * scale) as u64).collect()
}
