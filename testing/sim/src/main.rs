//! `hawser-sim`: soak many seeds, or replay one.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::{Parser, Subcommand};
use hawser_sim::changes::Churn;
use hawser_sim::failover::Choices;
use hawser_sim::{Crowd, Totals, Trial, Variant, run, sweep};

const PROGRESS: Duration = Duration::from_secs(10);

/// Runs Hawser's production cores under faults drawn from a seed, and checks the promises.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    variant: Variant,
}

#[derive(Subcommand)]
enum Command {
    /// Run many seeds, and print what they covered.
    Soak {
        /// How many.
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
        /// The first. The default is a fresh one.
        #[arg(long)]
        from: Option<u64>,
        /// The default is one for each core.
        #[arg(long)]
        threads: Option<usize>,
    },
    /// Run one seed, and tell its story.
    Replay {
        seed: u64,
        /// `info` has faults and the nodes' logs, `debug` devices' events, `trace` their frames.
        #[arg(long, default_value = "info")]
        log: tracing::Level,
    },
    /// Offer a cluster more than it can carry, and print what it still gets done.
    Overload(Trial),
    /// Have more phones return at once than the links can serve, and print how their backlogs go.
    Crowd(Crowd),
    /// Time joins, removals, rotations and Lookups under steady traffic.
    Changes(Churn),
    /// Have relays fail under steady traffic, and hold every send to a time limit.
    Failover {
        /// How many seeds.
        #[arg(long, default_value_t = 1)]
        seeds: u64,
        /// The first.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// Tell the story, as `replay` does.
        #[arg(long)]
        log: Option<tracing::Level>,
        #[command(flatten)]
        choices: Choices,
    },
}

fn main() -> ExitCode {
    let Arguments { command, variant } = Arguments::parse();
    let passed = match command {
        Command::Soak { seeds, from, threads } => {
            let from = from.unwrap_or_else(|| fastrand::u64(..1 << 48));
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            soak(from, seeds, variant, threads.unwrap_or(cores))
        }
        Command::Replay { seed, log } => replay(seed, variant, log),
        Command::Overload(trial) => {
            let report = trial.run();
            println!("{report}");
            report.lost == 0
        }
        Command::Crowd(crowd) => {
            let report = crowd.run();
            println!("{report}");
            report.unread == 0
        }
        Command::Changes(churn) => {
            let timings = churn.run();
            println!("{timings}");
            timings.lost == 0
        }
        Command::Failover { seeds, from, log, choices } => {
            log.into_iter().for_each(start_logging);
            let outcomes = (from..from + seeds).map(|seed| choices.draw(seed).run());
            outcomes.inspect(|it| println!("{it}")).filter(|it| !it.passed()).count() == 0
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn soak(from: u64, seeds: u64, variant: Variant, threads: usize) -> bool {
    // The failure's own line has the message, and a replay has the rest.
    std::panic::set_hook(Box::new(|_| {}));
    let (began, mut next) = (Instant::now(), PROGRESS);
    let totals =
        sweep(from..from + seeds, variant, threads, |seed, Totals { runs, failures, .. }| {
            if let Some(violation) = failures.get(&seed) {
                println!("seed {seed} FAILED {violation}");
            }
            if began.elapsed() >= next {
                next += PROGRESS;
                let rate = *runs as f64 / began.elapsed().as_secs_f64();
                eprintln!("{runs} of {seeds} seeds, {} failed, {rate:.1} a second", failures.len());
            }
        });
    let (end, failed, took) = (from + seeds, totals.failures.len(), began.elapsed());
    println!("\n{}", totals.coverage);
    println!(
        "seeds {from}..{end}: {} run, {failed} failed, in {took:.0?} on {threads} threads",
        totals.runs
    );
    failed == 0
}

fn start_logging(log: tracing::Level) {
    tracing_subscriber::fmt()
        .without_time()
        .with_ansi(false)
        .log_internal_errors(false)
        .with_max_level(log)
        .init();
}

fn replay(seed: u64, variant: Variant, log: tracing::Level) -> bool {
    start_logging(log);
    let outcome = run(seed, variant);
    let verdict = outcome.violation.as_ref().map_or("passed".into(), |it| format!("FAILED {it}"));
    println!("seed {seed}, trace {:016x}: {verdict}", outcome.trace);
    outcome.violation.is_none()
}
