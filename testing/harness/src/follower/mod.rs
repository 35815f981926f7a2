//! `hawser-load follower`: what a record costs a relay that leads nothing and writes to no device.
//!
//! It needs only the devices' protocol, two metrics and `/proc`, so it can compare any two builds.

mod generator;
mod poster;
mod subscriber;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, ensure};
use hawser_workload::{Plan, Workload};
use serde_json::{Value, json};

use self::generator::{GROUPS_PER_POSTER, Generator, THREADS};
use self::subscriber::FOLLOWED_EVERY;
use crate::cores::Cores;
use crate::progress::Phase;
use crate::stage::{Probe, Stage, StageOptions};

/// The smallest cluster of three regions that has a node to spare. Only its nodes are used.
const WORKLOAD: &str = "seed = 0\nduration_s = 0\n[cluster]\nnodes = [2, 1, 1]\nrtt_ms = [0, 0, 0]\n\
    [population]\ndevices = 3\ngroups = 1\nsize_max = 3\n[traffic]\nrate = 0";
const TICK: Duration = Duration::from_millis(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A count that stands still for this long will never be reached.
const STUCK: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Where follower.json and the relays' logs go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// How many groups the records are spread over, rounded up to a multiple of 250
    #[arg(long, default_value_t = 60_000, value_parser = clap::value_parser!(u64).range(1..))]
    groups: u64,
    /// How many shards each of the three regions has
    #[arg(long, default_value_t = 14, value_parser = clap::value_parser!(u16).range(1..=1000))]
    shards_per_region: u16,
    /// Records a second, while the follower's CPU time is measured
    #[arg(long, default_value_t = 150_000, value_parser = clap::value_parser!(u64).range(1..))]
    rate: u64,
    /// For how long
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// Before that, and reported apart: seconds at the same rate, in which memory grows to its working size
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    warm_up: u64,
    /// How many records are then logged while the follower is paused, for it to apply at full speed
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    backlog: u64,
    /// Confine the follower to these cores
    #[arg(long, value_name = "LIST", default_value = "0-7")]
    follower_cores: Cores,
    #[command(flatten)]
    stage: StageOptions,
}

pub(crate) fn run(mut options: Options) -> anyhow::Result<()> {
    // A few people post for millions, and a relay has the threads that it would choose by itself.
    options
        .stage
        .add_default_table("[limits]", "requests_per_s = 1000000\nrequest_kib_per_s = 1000000");
    // One of four relays already stores far more of each segment than one of forty, keeper or not.
    options.stage.add_default_table("[archive]", "person_mib_per_day = 1000000\nkeeper_mib = 0");
    options.stage.add_default_table("[threads]", "");
    // The backlog must not be trimmed, or the follower would be sent a snapshot in its place.
    // The pulse is the shortest that forty relays have.
    options.stage.add_default_table("[cluster]", "trim_delay_s = 3600\npulse_ms = 10");
    options.stage.shards_per_region = Some(options.shards_per_region);
    fs::create_dir_all(&options.out).with_context(|| options.out.display().to_string())?;
    let out = options.out.canonicalize()?;
    _ = fs::remove_file(out.join("follower.json"));
    let plan = Plan::new(Workload::parse(WORKLOAD, &[])?);
    let stage = Stage::start(&plan, &options.stage, &out.join("relays"), Duration::ZERO)?;
    stage.await_readiness()?;
    await_count(1, || Ok(stage.follower().is_some().into())).context("every relay leads")?;
    let follower = stage.follower().context("the leaders have changed")?;
    follower.confine(&options.follower_cores)?;

    let (generator, posters) = (&Generator::default(), options.groups.div_ceil(GROUPS_PER_POSTER));
    let (home, name) = (stage.federation(), follower.name());
    let figures = thread::scope(|scope| {
        for first in 0..THREADS {
            scope.spawn(move || {
                generator.run(home, name, (first..posters).step_by(THREADS as usize))
            });
        }
        let figures = measure(&options, posters * GROUPS_PER_POSTER, generator, &follower);
        generator.stop();
        figures
    });
    stage.stop();
    let figures =
        figures.with_context(|| format!("last refusal {:?}", generator.last_refusal()))?;
    println!("{figures:#}");
    Ok(fs::write(out.join("follower.json"), format!("{figures:#}\n"))?)
}

fn measure(
    options: &Options,
    groups: u64,
    generator: &Generator,
    follower: &Probe<'_>,
) -> anyhow::Result<Value> {
    let phase = Phase::begin("Creating groups");
    await_count(groups, || generator.logged())?;
    await_count(groups, || follower.records())?;
    let subscriptions = groups / FOLLOWED_EVERY as u64;
    await_count(subscriptions, || Ok(generator.subscriptions()))?;
    drop(phase);
    let warm_up = steady("Warming up", options.rate, options.warm_up, generator, follower)?;
    let steady =
        steady("Posting at a steady rate", options.rate, options.seconds, generator, follower)?;
    ensure!(generator.subscriptions() == subscriptions, "the follower has lost subscriptions");
    let backlog = backlog(options.backlog, generator, follower)?;
    let load = fs::read_to_string("/proc/loadavg")?.split(' ').next().map(str::parse::<f64>);
    Ok(
        json!({"groups": groups, "warm_up": warm_up, "steady": steady, "backlog": backlog, "machine_load": load.transpose()?}),
    )
}

fn steady(
    phase: &'static str,
    rate: u64,
    seconds: u64,
    generator: &Generator,
    follower: &Probe<'_>,
) -> anyhow::Result<Value> {
    let _phase = Phase::begin(phase);
    let records = rate * seconds;
    let (goal, mut allowed) = (generator.logged()? + records, 0);
    let (began, cpu_before, threads_before) =
        (Instant::now(), follower.cpu(), follower.cpu_by_thread());
    while allowed < records {
        thread::sleep(TICK);
        let due = records.min((began.elapsed().as_secs_f64() * rate as f64) as u64);
        generator.allow(due - std::mem::replace(&mut allowed, due));
    }
    await_count(goal, || generator.logged())?;
    await_count(goal, || follower.records())?;
    let us_per_record = |cpu: Duration| (cpu.as_nanos() as u64 / records) as f64 / 1e3;
    let by_thread = follower.cpu_by_thread().into_iter().map(|(name, cpu)| {
        let used = cpu.saturating_sub(threads_before.get(&name).copied().unwrap_or_default());
        (name, us_per_record(used))
    });
    let figures = json!({
        "records": records,
        "records_per_s": per_second(records, began.elapsed()),
        "cpu_us_per_record": us_per_record(follower.cpu().saturating_sub(cpu_before)),
        "cpu_us_per_record_by_thread": BTreeMap::from_iter(by_thread),
    });
    ensure!(follower.leads_nothing(), "the follower has become a leader");
    Ok(figures)
}

/// The clock starts at the last reading before the first record, so finding the leaders is left out.
fn backlog(records: u64, generator: &Generator, follower: &Probe<'_>) -> anyhow::Result<Value> {
    let (phase, start) = (Phase::begin("Logging a backlog"), generator.logged()?);
    follower.while_paused(|| {
        generator.allow(records);
        await_count(start + records, || generator.logged())
    })?;
    drop(phase);
    let _phase = Phase::begin("Applying it");
    let (mut began, cpu_before) = (Instant::now(), follower.cpu());
    let applied = await_count(start + records, || {
        let (asked, applied) = (Instant::now(), follower.records()?);
        if applied == start {
            began = asked;
        }
        Ok(applied)
    });
    applied.context("the follower may have been sent a snapshot: try a smaller --backlog")?;
    let (took, cpu) = (began.elapsed(), follower.cpu().saturating_sub(cpu_before));
    let cores = (cpu.div_duration_f64(took) * 100.0).round() / 100.0;
    Ok(json!({"records": records, "records_per_s": per_second(records, took), "cores_used": cores}))
}

fn per_second(count: u64, time: Duration) -> u64 {
    (count as f64 / time.as_secs_f64()) as u64
}

/// Waits until `read` gives exactly `goal`.
fn await_count(goal: u64, mut read: impl FnMut() -> anyhow::Result<u64>) -> anyhow::Result<()> {
    let (mut last, mut changed) = (read()?, Instant::now());
    while last != goal {
        ensure!(last < goal && changed.elapsed() < STUCK, "a count stands at {last}, not {goal}");
        thread::sleep(POLL_INTERVAL);
        if std::mem::replace(&mut last, read()?) != last {
            changed = Instant::now();
        }
    }
    Ok(())
}
