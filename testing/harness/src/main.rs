//! `hawser-load` plays a workload against real relays with real devices, and checks the promises.
//!
//! `docs/load.md` is its manual. One process, the conductor, starts the relays (`stage`) and a few
//! crowds of phones (`crowd`, `phone`), takes them through the run (`performance`), and hands what
//! the phones saw to `hawser-checker`.

mod assault;
mod attack;
mod calendar;
mod cast;
mod catch_up;
mod census;
mod conductor;
mod cores;
mod crowd;
mod cue;
mod follower;
mod lag;
mod part;
mod past;
mod peer;
mod performance;
mod phone;
mod process;
mod progress;
mod push_service;
mod run;
mod script;
mod stage;
mod timers;
mod tls;

use std::io::{BufWriter, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use hawser_checker::Report;

/// Phones move between threads and allocate as they go, which the system's allocator takes badly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROMISE_BROKEN: u8 = 1;
const COULD_NOT_RUN: u8 = 2;

/// Plays workloads against Hawser, and checks its promises.
///
/// Exits 0 if every promise held, 1 if one broke, and 2 if it could not run.
#[derive(Parser)]
#[command(name = "hawser-load", version)]
enum Command {
    /// Start a local cluster, play a workload against it, and write a report
    Run(Box<run::Options>),
    /// Print what the devices of a run saw, one JSON object a line
    History {
        /// The run's --out
        dir: PathBuf,
    },
    /// Play one part of a workload against a cluster that is already running
    Play(part::Options),
    /// Check the parts of a run against each other, and write a report
    Merge {
        /// Every part's summary.bin
        #[arg(required = true)]
        summaries: Vec<PathBuf>,
        /// Check these parts against each other even if others are lost
        // This saves some checks from a run that has lost a part. It is off because the result is
        // no verdict on the run. Give it only if a part is lost. See
        // journal/decisions/overtime-and-lost-parts.md.
        #[arg(long)]
        partial: bool,
        /// Add the relays' counters, from each one's /metrics in DIR/NAME/before and DIR/NAME/after
        #[arg(long, value_name = "DIR")]
        relay_metrics: Option<PathBuf>,
        /// The same for the edges
        #[arg(long, value_name = "DIR")]
        edge_metrics: Option<PathBuf>,
        /// Where the report goes
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Measure what a record costs a relay that only follows, with no phones
    Follower(Box<follower::Options>),
    /// Measure how fast one relay serves cold history, with no phones
    CatchUp(Box<catch_up::Options>),
    /// Play a share of the phones for the process that started this one
    #[command(hide = true)]
    Crowd,
    /// Likewise, as clients of a peer
    #[command(hide = true)]
    PeerCrowd,
}

fn main() -> ExitCode {
    // A run with a thread missing would hang, or report on less than it claims.
    let explain = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        explain(panic);
        std::process::exit(COULD_NOT_RUN.into());
    }));
    perform(Command::parse()).unwrap_or_else(|error| {
        eprintln!("hawser-load: {error:#}");
        COULD_NOT_RUN.into()
    })
}

fn perform(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Run(options) if options.peer.is_some() => {
            return peer::run(&options).map(pronounce);
        }
        Command::Run(options) => return run::run(&options).map(pronounce),
        Command::Merge { summaries, partial, relay_metrics, edge_metrics, out } => {
            let metrics = [relay_metrics.as_deref(), edge_metrics.as_deref()];
            return part::merge(&summaries, partial, metrics, &out).map(pronounce);
        }
        Command::Follower(options) => follower::run(*options)?,
        Command::CatchUp(options) => catch_up::run(*options)?,
        Command::Play(options) => part::play(&options)?,
        Command::History { dir } => hawser_checker::history(&dir, BufWriter::new(stdout().lock()))?,
        Command::Crowd => crowd::serve()?,
        Command::PeerCrowd => peer::serve()?,
    }
    Ok(ExitCode::SUCCESS)
}

fn pronounce(report: Report) -> ExitCode {
    println!("{report}");
    if report.held() { ExitCode::SUCCESS } else { PROMISE_BROKEN.into() }
}
