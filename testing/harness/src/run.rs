//! `hawser-load run`: a whole workload on this machine.

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use hawser_checker::{Besieged, Observations, RelayMetrics, Report, Search};
use hawser_workload::{Part, Time};

use crate::assault::Assault;
use crate::cast::Keys;
use crate::conductor::Conductor;
use crate::cores::Cores;
use crate::cue::{Casting, Cue, Spoil};
use crate::progress::Phase;
use crate::push_service::PushService;
use crate::script::{Script, Zero};
use crate::stage::{Director, Stage, StageOptions};
use crate::{calendar, past, performance};

/// Between the last cue and the first action, for the crowds to start on their plans.
pub(crate) const LEAD_IN: Duration = Duration::from_millis(700);

#[derive(clap::Args)]
pub(crate) struct Options {
    #[command(flatten)]
    pub(crate) script: Script,
    /// Where the report, the record and the relays' logs go
    #[arg(long, value_name = "DIR")]
    pub(crate) out: PathBuf,
    #[command(flatten)]
    pub(crate) stage: StageOptions,
    /// Confine the phones to these cores, as in 8-31
    // This keeps relays and phones off each other's cores. The gain was not measured. It is off
    // because the right cores depend on the machine. Give it with `--relay-cores` to measure
    // capacity, or to overload the relays as in
    // journal/decisions/the-backlog-waits-on-the-phones.md.
    #[arg(long, value_name = "LIST")]
    pub(crate) client_cores: Option<Cores>,
    /// In set-up and the drain, connect the offline devices only so many at a time
    // This lets a run end on relays whose `limits.connections` cannot hold every device at once. It
    // is off because devices that keep dialling hide a stall that a new connection cures. See
    // journal/bugs/n436-full-relays-shut-out-senders.md.
    #[arg(long, value_name = "COUNT", conflicts_with = "peer")]
    shift: Option<NonZeroUsize>,
    /// Poison a commit to the largest group after this many seconds, and time the recovery
    // This tests the recovery from poison. With `path-secrets` at 8,000 members, those online had
    // keys again in 11.4 s, and in 31 and 52 s on a loaded machine. It is off because the checker
    // must then let victims skip epochs. Give it with `workloads/poison.toml`. See
    // journal/runs/checking-that-poison-loses-nothing.md.
    #[arg(long, value_name = "SECONDS")]
    poison: Option<u64>,
    /// What to spoil in that commit
    #[arg(long, value_name = "PART", requires = "poison", default_value = "membership-tag")]
    spoil: Spoil,
    /// Put a hostile member in the largest group, and time its removal near the end
    // This tests that one member cannot stop a group. At 8,000 members, seven of eight attacks met
    // every goal, and `large-messages` took other groups' excess p99 to 241 ms, against 100. It is
    // off because a workload describes honest load. Give it with `workloads/siege.toml`. See
    // journal/decisions/attacks-are-drawn-from-a-grammar.md.
    #[arg(long, value_name = "KIND", conflicts_with = "poison")]
    attack: Option<Assault>,
    /// Play the workload's messages through another system, for comparison
    // This gives a yardstick: NATS made 11,600 to 18,500 deliveries a CPU-second where Hawser made
    // 40,800 to 46,000, on one shared machine. It is off because it needs a NATS server, and leaves
    // the promises about keys untested. Give it to repeat that comparison. See
    // journal/runs/nats-as-a-yardstick.md.
    #[arg(long, conflicts_with_all = ["poison", "attack", "relay_toml"])]
    pub(crate) peer: Option<Peer>,
    /// How many of the peer's streams each region leads
    #[arg(long, value_name = "N", requires = "peer", default_value_t = 24)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) peer_streams: u32,
}

/// A system to compare Hawser with.
#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum Peer {
    /// NATS JetStream: three replicas, synced, over TLS
    Nats,
}

pub(crate) fn run(options: &Options) -> anyhow::Result<Report> {
    let plan = options.script.plan()?;
    let rounds = past::rounds(&plan);
    ensure!(
        options.shift.is_none()
            || past::allows_shifts(&plan) && plan.workload().population.push == 0.0,
        "neither a named group's past nor push can be set up in shifts"
    );
    fs::create_dir_all(&options.out).with_context(|| options.out.display().to_string())?;
    let out = options.out.canonicalize()?;
    for stale in ["report.json", "report.html"] {
        let _ = fs::remove_file(out.join(stale));
    }
    let span = past::span(&plan) + calendar::span(&plan);
    let mut stage = Stage::start(&plan, &options.stage, &out.join("relays"), span)?;
    let cores = options.client_cores.clone().unwrap_or_default();
    let casting = Casting {
        script: options.script.clone(),
        part: (0, 1),
        federation: stage.federation().to_owned(),
        addresses: Vec::new(),
        run_id: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
        out: out.clone(),
        cores: cores.count(),
        clock_behind: span,
        add_distance: true,
        poison: options.poison.map(|after| (Duration::from_secs(after), options.spoil)),
        assault: options.attack,
        shift: options.shift.map(NonZeroUsize::get),
        deadline: None,
        stand_in: false,
    };
    let mut conductor = Conductor::start(&plan, &casting, &cores)?;

    stage.await_readiness()?;
    performance::enrol(&mut conductor)?;
    let push = (plan.workload().population.push > 0.0).then(PushService::start).transpose()?;
    if let Some(service) = &push {
        conductor.cue(&Cue::Subscribe(service.subscription()?))?;
        performance::settle(&mut conductor)?;
    }
    performance::play_past(&mut conductor, &rounds, |at| {
        stage.set_clock_back(rounds[at].age + calendar::span(&plan))
    })?;
    performance::settle(&mut conductor)?;
    stage.set_clock_back(calendar::span(&plan))?;
    conductor.cue(&Cue::Present)?;
    performance::settle(&mut conductor)?;

    if plan.workload().night.is_some() {
        stage.evict_from_page_cache()?;
    }
    stage.start_delays();
    let zero = Zero(Instant::now() + LEAD_IN + Time::ZERO.since(plan.start()));
    conductor.cue(&Cue::Play(zero.0.into()))?;
    let keys = Keys::load(&casting)?;
    let group_id = |group| keys.group_id(&plan, group);
    let director = Director::new(&stage, conductor.commits.clone(), &group_id, zero);
    let tiers = [stage.relays(), stage.edges()];
    let (([relay_cpu, edge_cpu], client_cpu, days, ended, [relay_metrics, edge_metrics]), faults) =
        director.during(plan.faults(), || {
            performance::watch("Warming up", zero, Time::ZERO, || stage.notice_exits());
            let (servers, clients) = (tiers.map(|it| it.cpu()), conductor.usage().cpu);
            let (before, mut days) = (tiers.map(|it| it.metrics()), Vec::new());
            match plan.workload().days {
                0 => performance::watch("Measuring", zero, plan.end(), || stage.notice_exits()),
                _ => days = calendar::play(&stage, &plan, zero)?,
            }
            let servers = [0, 1].map(|tier| tiers[tier].cpu() - servers[tier]);
            let used = (servers, conductor.usage().cpu.saturating_sub(clients));
            let metrics = [0, 1].map(|tier| {
                let mut metrics = RelayMetrics::default();
                for (before, after) in before[tier].iter().zip(tiers[tier].metrics()) {
                    metrics.add(before.as_deref(), after.as_deref());
                }
                metrics
            });
            let ended = performance::drain(&mut conductor, &plan, zero, || stage.notice_exits())?;
            Ok((used.0, used.1, days, ended, metrics))
        })?;

    let unsettled_devices = conductor.count()?.unsettled();
    conductor.cue(&Cue::Stop { ended: ended.into() })?;
    stage.stop();
    let client_memory = conductor.usage().peak_rss_bytes;
    let phase = Phase::begin("Attacking and searching");
    let findings = conductor.finish()?;
    if let Some(Besieged { requests, bytes, commits, removal_ms }) = findings.besieged {
        let removed =
            removal_ms.map_or("never removed".into(), |ms| format!("removed in {ms:.0} ms"));
        let megabytes = bytes as f64 / 1e6;
        eprintln!(
            "Attacker: {requests} requests, {megabytes:.1} MB, {commits} commits taken; {removed}"
        );
    }
    let mut places = stage.disks_and_logs();
    places.push(out.join("wire"));
    let searched = Search::new(plan.mark(), &findings.secrets).run(&places)?;
    let observations = Observations {
        faults,
        days,
        relay_metrics,
        unsettled_devices,
        relay: stage.relays().usage(relay_cpu),
        edges: (plan.workload().cluster.edges != [0; 3]).then(|| stage.edges().usage(edge_cpu)),
        edge_metrics,
        searched: Some(searched),
        ..findings.observations(options.script.name(), client_cpu)
    };
    let memory =
        [client_memory, tiers.iter().map(|it| it.memory()).sum()].map(|bytes| bytes as f64 / 1e9);
    drop((stage, phase));
    eprintln!(
        "Peak memory: {:.1} GB of phones, {:.1} GB of relays and edges",
        memory[0], memory[1]
    );

    let _phase = Phase::begin("Checking");
    let mut summary = hawser_checker::check(&out, &plan, Part::WHOLE, observations)?;
    summary.name_laggards(&findings.positions);
    let mut report = Report::new(&summary);
    if let Some(service) = push {
        let pushes = service.finish(&plan, &keys, zero)?;
        report.add_pushes(hawser_checker::check_pushes(&out, &plan, &pushes)?);
    }
    report.write(&out)?;
    Ok(report)
}
