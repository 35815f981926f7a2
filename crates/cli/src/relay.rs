//! `hawser relay`.

pub(crate) mod logging;
pub(crate) mod resets;

use std::io::{IsTerminal, stderr, stdin, stdout};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result};
use clap::builder::BoolishValueParser;
use hawser_relay::{Config, FileError, Relay, RelayError, divergence};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::output::say;

/// How long the allocator keeps freed memory. With its default of a second, segments were built in pages
/// that the kernel had just taken back and had to zero: see journal/decisions/messages-are-applied-in-runs.md.
const PURGE_DELAY_MS: std::ffi::c_long = 15_000;

/// Run one relay
///
/// SIGTERM or Ctrl-C makes it hand over its devices and its shards, and exit. SIGHUP makes it read
/// its certificate and key again.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The relay.toml that `hawser init` made for it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Only say whether it could start with this config. This is safe while it is running
    // This finds what would stop the next start while the relay still runs. It is off because it
    // starts no relay. Give it before every restart. See
    // journal/bugs/r19-the-check-skipped-the-directory-key.md.
    #[arg(long)]
    check: bool,
    /// Follow any leap of most nodes' clocks without `hawser admin confirm-time`. Only for tests
    // This lets a test skip days with no operator. It is off because one bad time server could then
    // expire every message. See journal/decisions/a-leap-waits-for-the-operator.md.
    #[arg(long, env = "HAWSER_FOLLOW_CLOCK_LEAPS", value_parser = BoolishValueParser::new())]
    follow_clock_leaps: bool,
}

pub(crate) fn run(args: Args, json: bool) -> Result<()> {
    let mut config = Config::load(&args.config)?;
    config.follows_clock_leaps = args.follow_clock_leaps;
    if args.check {
        let (node, warnings) = (&config.file.name, hawser_relay::check(&config)?);
        warnings.iter().filter(|_| !json).for_each(|warning| eprintln!("Warning: {warning}."));
        let text = format!("{node} can start with {}.", args.config.display());
        return say(json, serde_json::json!({ "node": node, "warnings": warnings }), text);
    }
    run_until_stopped(&config, false, || Ok(()))
}

/// Runs a relay, and once it has started runs `beside` too, whose failure stops it. So does the
/// closing of its terminal, if it `ends_with_terminal`.
pub(crate) fn run_until_stopped(
    config: &Config,
    ends_with_terminal: bool,
    beside: impl FnOnce() -> Result<()> + Send + 'static,
) -> Result<()> {
    // Once an upgrade has replaced the file, the kernel no longer gives this path.
    let program = std::env::current_exe()?;
    logging::start(&config.file.log)?;
    let outcome = serve(config, ends_with_terminal, beside);
    let error = outcome.as_ref().err().and_then(|error| error.downcast_ref());
    if error.is_some_and(divergence::has_diverged) {
        return start_afresh(&program, config);
    }
    logging::finish(outcome.is_err().into());
    outcome
}

/// Replaces this process with a relay that has an empty disk. It returns only if that fails.
fn start_afresh(program: &Path, config: &Config) -> Result<()> {
    let moved = divergence::set_data_aside(config).inspect(|place| {
        tracing::error!(moved_to = %place.display(), "rejoining with an empty log and archive");
    });
    logging::finish(1);
    moved.context("this node's history is not the cluster's, so empty its `data_dir`")?;
    let error = Command::new(program).args(std::env::args_os().skip(1)).exec();
    Err(error).context("cannot start the relay again")
}

fn serve(
    config: &Config,
    ends_with_terminal: bool,
    beside: impl FnOnce() -> Result<()> + Send + 'static,
) -> Result<()> {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    let mut supervisor = Supervisor::new()?;
    supervisor.terminals = if ends_with_terminal { terminals() } else { 0 };
    let Some(relay) = start_when_there_is_room(config, &mut supervisor)? else {
        return Ok(());
    };
    // This comes after the start, which recovers from a damaged log that makes its engine panic.
    let ([stopping, renewing], witness) =
        ([relay.remote(), relay.remote()], relay.restart_marker());
    let _resets = supervisor.watch(witness, move || stopping.stop(), move || renewing.renew());
    let (remote, (failed, failure)) = (relay.remote(), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        if let Err(error) = beside() {
            drop(failed.send(error));
            remote.stop();
        }
    });
    relay.wait()?;
    tracing::info!("stopped");
    failure.try_recv().map_or(Ok(()), Err)
}

/// What a relay's process and an edge's do about signals, panics and their own death.
pub(crate) struct Supervisor {
    signals: Signals,
    resets: Option<Child>,
    /// A SIGHUP stops it if fewer of its standard streams than this are still a terminal.
    terminals: usize,
}

impl Supervisor {
    /// Call this before opening any file or port.
    pub(crate) fn new() -> Result<Self> {
        let signals = Signals::new([SIGTERM, SIGINT, SIGHUP])?;
        let resets = resets::start().inspect_err(|error| {
            tracing::warn!(%error, "if this process dies, its idle QUIC devices will be slow to notice");
        });
        Ok(Self { signals, resets: resets.ok(), terminals: 0 })
    }

    /// Obeys signals from now on. Keep the result for as long as there may be connections.
    pub(crate) fn watch(
        self,
        restart_marker: Option<PathBuf>,
        stop: impl Fn() + Send + 'static,
        renew: impl Fn() -> Result<(), FileError> + Send + 'static,
    ) -> Option<Child> {
        // A process that limps on without one of its threads is worse than one that is down.
        let (report, mut signals, had) = (std::panic::take_hook(), self.signals, self.terminals);
        std::panic::set_hook(Box::new(move |panic| {
            restart_marker.iter().for_each(|path| _ = std::fs::remove_file(path));
            report(panic);
            logging::finish(101);
            std::process::exit(101);
        }));
        std::thread::spawn(move || {
            for signal in signals.forever() {
                if is_stop(signal, had) {
                    stop();
                } else if let Err(error) = renew() {
                    tracing::error!(%error, "keeping the old certificate");
                }
            }
        });
        self.resets
    }
}

/// A stream whose terminal has hung up no longer counts as one.
fn terminals() -> usize {
    let streams = [stdin().is_terminal(), stdout().is_terminal(), stderr().is_terminal()];
    streams.into_iter().filter(|it| *it).count()
}

fn is_stop(signal: std::ffi::c_int, had_terminals: usize) -> bool {
    signal != SIGHUP || terminals() < had_terminals
}

/// Waits rather than exit, which would only be a crash loop. `None` if told to stop meanwhile.
fn start_when_there_is_room(config: &Config, supervisor: &mut Supervisor) -> Result<Option<Relay>> {
    let mut reported = false;
    while !supervisor.signals.pending().any(|signal| is_stop(signal, supervisor.terminals)) {
        match Relay::start(config.clone()) {
            Err(error @ RelayError::Full(_)) => {
                if !std::mem::replace(&mut reported, true) {
                    tracing::error!(%error, "waiting for room");
                }
                std::thread::sleep(std::time::Duration::from_secs(1));
            }
            started => return Ok(Some(started?)),
        }
    }
    Ok(None)
}
