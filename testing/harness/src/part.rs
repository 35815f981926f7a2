//! `hawser-load play` and `merge`: a workload in parts, against a cluster that is already running.
//!
//! Parts never speak to each other. All derive the same keys from the authority's key and the start
//! time, and keep in step by their wall clocks.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use hawser_checker::{Observations, Positions, RelayMetrics, Report, Struck, Summary};
use hawser_workload::{Fault, Part, Plan, Time};

use crate::assault::Assault;
use crate::conductor::Conductor;
use crate::cores::Cores;
use crate::cue::{Casting, Cue, Moment};
use crate::progress::Phase;
use crate::script::{Script, Zero};
use crate::{past, performance};

/// The past ends this long before the start, for all to catch up with it.
const REST: Duration = Duration::from_secs(3);
/// Operations for seats that never came are given up this long before the limit, so that it counts.
const LAST_CALL: Duration = Duration::from_millis(300);
/// The file beside a part's summary with which a merge names every device that is behind.
const POSITIONS: &str = "positions.bin";

#[derive(clap::Args)]
pub(crate) struct Options {
    #[command(flatten)]
    script: Script,
    /// Where this part's record and summary.bin go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Which share of the devices to play, from 0/N
    #[arg(long, value_name = "I/N")]
    part: Part,
    /// The directory that `hawser init` made, with the authority's key
    #[arg(long, value_name = "DIR")]
    federation: PathBuf,
    /// Reach this relay at another address than the federation lists
    #[arg(long, value_name = "NAME=HOST:PORT")]
    relay: Vec<String>,
    /// When warm-up starts, in seconds since 1970: the same for all parts, and after their set-up
    #[arg(long, value_name = "SECONDS")]
    start: u64,
    /// The time allowed for each round of the groups' pasts, which end just before the start
    #[arg(long, value_name = "MS", default_value_t = 600)]
    round_ms: u64,
    /// Add no delay to devices' links, because the network has its own
    // This keeps distance from being counted twice. It is off because a local network lacks the
    // workload's delays. Give it if the network has them.
    #[arg(long)]
    real_distance: bool,
    /// In set-up and the drain, connect this part's offline devices only so many at a time
    // This let a run have 2 million devices, where connecting all would put 50,000 on a relay that
    // may hold 20,000 descriptors. No other gain was measured. It is off because devices that keep
    // dialling hide a stall that a new connection cures. Give it if the relays cannot hold every
    // device at once. See journal/runs/forty-machines.md.
    #[arg(long, value_name = "COUNT")]
    shift: Option<NonZeroUsize>,
    /// Go on for this long after the drain's limit. A run that was behind at the limit
    /// fails all the same, but the merge can tell what was late from what was lost
    // This tells late from lost: in one rehearsal, 381,291 deliveries were owed at the limit, and
    // 317 after 40 s more. It is off because it lengthens every run. Give it
    // in large runs that may fall behind. See journal/decisions/overtime-and-lost-parts.md.
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    overtime: u64,
    /// While dealing, enrol the next part's devices too, so that groups need not wait for a part
    /// that is slow or lost
    // Enrolling a neighbour's devices took 11 s where dealing took 90, so one slow machine does not
    // hold up the large groups. The gain for a whole run was not measured. It is off because every
    // device is then enrolled twice. Give it with hundreds of parts. See
    // journal/decisions/overtime-and-lost-parts.md.
    #[arg(long)]
    stand_in: bool,
    /// Put a hostile member in the largest group. Give every part the same
    // This tests that one member cannot stop a group. At 8,000 members, seven of eight attacks met
    // every goal, and `large-messages` took other groups' excess p99 to 241 ms, against 100. It is
    // off because a workload describes honest load. Give it with `workloads/siege.toml`. See
    // journal/decisions/attacks-are-drawn-from-a-grammar.md.
    #[arg(long, value_name = "KIND")]
    attack: Option<Assault>,
}

/// Plays one part, and saves its summary. Only the merged summaries have a verdict.
pub(crate) fn play(options: &Options) -> anyhow::Result<()> {
    let plan = options.script.plan()?;
    anyhow::ensure!(
        plan.workload().population.push == 0.0,
        "population.push needs `run`, as parts listen on no port"
    );
    anyhow::ensure!(
        plan.workload().days == 0,
        "only `run` on Hawser's own relays can accelerate time"
    );
    if !plan.faults().is_empty() || !past::span(&plan).is_zero() {
        eprintln!("A part leaves the relays alone: faults and past_days are up to you.");
    }
    let rounds = past::rounds(&plan);
    ensure!(
        past::allows_shifts(&plan) || options.shift.is_none(),
        "a named group's past cannot be played in shifts"
    );
    fs::create_dir_all(&options.out).with_context(|| options.out.display().to_string())?;
    let start = Instant::from(Moment(SystemTime::UNIX_EPOCH + Duration::from_secs(options.start)));
    let zero = Zero(start + Time::ZERO.since(plan.start()));
    let casting = Casting {
        poison: None,
        assault: options.attack,
        script: options.script.clone(),
        part: (options.part.index, options.part.count),
        federation: options.federation.clone(),
        addresses: options.relay.clone(),
        run_id: options.start * 1000,
        out: options.out.clone(),
        cores: Cores::default().count(),
        clock_behind: Duration::ZERO,
        add_distance: !options.real_distance,
        shift: options.shift.map(NonZeroUsize::get),
        deadline: rounds.is_empty().then(|| (start - REST / 3).into()),
        stand_in: false,
    };
    let mut conductor = thread::scope(|scope| {
        if options.stand_in {
            scope.spawn(|| {
                stand_in(&plan, &casting).inspect_err(|error| eprintln!("Standing in: {error:#}"))
            });
        }
        Conductor::start(&plan, &casting, &Cores::default())
    })?;

    performance::enrol(&mut conductor)?;
    performance::play_past(&mut conductor, &rounds, |round| {
        let left = Duration::from_millis(options.round_ms * (rounds.len() - round) as u64);
        thread::sleep(zero.until(plan.start() - REST - left));
        Ok(())
    })?;
    // One part that gave up would waste all the others. Its lateness counts in the waits.
    if Instant::now() > start {
        eprintln!("Set-up ended {:.0?} after --start.", start.elapsed());
    }
    performance::watch("Waiting for the start", zero, plan.start() - REST / 3, || {});
    conductor.cue(&Cue::Present)?;
    conductor.cue(&Cue::Play(zero.0.into()))?;

    performance::watch("Warming up", zero, Time::ZERO, || {});
    let before = conductor.usage().cpu;
    performance::watch("Measuring", zero, plan.end(), || {});
    let client_cpu = conductor.usage().cpu.saturating_sub(before);
    // No part can know that the others have nothing more to send.
    performance::watch("Draining", zero, plan.limit() - LAST_CALL, || {});
    conductor.cue(&Cue::GiveUp)?;
    thread::sleep(zero.until(plan.limit()));
    let ended = plan.limit() + Duration::from_secs(options.overtime);
    if options.overtime > 0 {
        performance::watch("Overtime", zero, ended, || {});
    }

    let unsettled_devices = conductor.count()?.unsettled();

    let _phase = Phase::begin("Checking");
    conductor.cue(&Cue::Stop { ended: zero.instant(ended).into() })?;
    let findings = conductor.finish()?;
    let observations = Observations {
        unsettled_devices,
        faults: plan.faults().iter().map(as_planned).collect(),
        ..findings.observations(options.script.name(), client_cpu)
    };
    let mut summary = hawser_checker::check(&options.out, &plan, options.part, observations)?;
    summary.name_laggards(&findings.positions);
    findings.positions.save(&options.out.join(POSITIONS))?;
    Ok(summary.save(&options.out.join("summary.bin"))?)
}

fn stand_in(plan: &Plan, own: &Casting) -> anyhow::Result<()> {
    let _phase = Phase::begin("Standing in");
    let (part, out) = (((own.part.0 + 1) % own.part.1, own.part.1), own.out.join("stand-in"));
    let casting = Casting { part, out, stand_in: true, assault: None, ..own.clone() };
    Conductor::start_as("crowd", plan, &casting, &Cores::default())?.cue(&Cue::Enrol).map(drop)
}

/// Someone else strikes it, so a part knows only when that was meant to be.
fn as_planned(fault: &Fault) -> Struck {
    let until = fault.lasts.map(|lasts| fault.at + lasts);
    Struck { at: fault.at, until, kind: fault.kind, edges: Vec::new(), nodes: Vec::new() }
}

pub(crate) fn merge(
    summaries: &[PathBuf],
    partial: bool,
    [relay_metrics, edge_metrics]: [Option<&Path>; 2],
    out: &Path,
) -> anyhow::Result<Report> {
    let load = |path: &PathBuf| Summary::load(path).with_context(|| path.display().to_string());
    let positions = Vec::from_iter(summaries.iter().map(|path| path.with_file_name(POSITIONS)));
    let summaries = summaries.iter().map(load).collect::<anyhow::Result<Vec<_>>>()?;
    let merge = if partial { Summary::merge_some } else { Summary::merge };
    let mut summary = merge(summaries)?;
    if positions.iter().all(|path| path.exists()) {
        let mut all = Positions::default();
        for path in positions {
            all.merge(Positions::load(&path)?);
        }
        summary.name_laggards(&all);
    }
    if let Some(dir) = relay_metrics {
        summary.set_relay_metrics(read_metrics(dir).with_context(|| dir.display().to_string())?);
    }
    if let Some(dir) = edge_metrics {
        summary.set_edge_metrics(read_metrics(dir).with_context(|| dir.display().to_string())?);
    }
    let report = Report::new(&summary);
    fs::create_dir_all(out)?;
    report.write(out)?;
    Ok(report)
}

/// Takes the nodes in order of name. One with a page missing or empty did not answer.
fn read_metrics(dir: &Path) -> anyhow::Result<RelayMetrics> {
    let mut nodes = Vec::new();
    for entry in fs::read_dir(dir)? {
        nodes.extend(Some(entry?.path()).filter(|path| path.is_dir()));
    }
    ensure!(!nodes.is_empty(), "it needs a folder for each relay or edge");
    nodes.sort();
    let mut metrics = RelayMetrics::default();
    for node in nodes {
        let [before, after] = ["before", "after"].map(|name| {
            let path = node.join(name);
            let page = fs::read_to_string(&path).ok().filter(|page| page.starts_with('#'));
            if page.is_none() {
                eprintln!("There are no metrics in {}.", path.display());
            }
            page
        });
        metrics.add(before.as_deref(), after.as_deref());
    }
    Ok(metrics)
}
