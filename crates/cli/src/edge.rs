//! `hawser edge`.

use std::path::PathBuf;

use anyhow::Result;
use hawser_relay::{Edge, EdgeConfig};

use crate::relay::{Supervisor, logging};

/// Run one edge, which takes devices off the relays and stores no messages
///
/// SIGTERM or Ctrl-C makes it send its devices elsewhere, and exit. SIGHUP makes it read its
/// certificate and key again.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The edge.toml that `hawser init` or `hawser admin certify-edge` made for it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let config = EdgeConfig::load(&args.config)?;
    logging::start(&config.file.log)?;
    let outcome = serve(config);
    logging::finish(outcome.is_err().into());
    outcome
}

fn serve(config: EdgeConfig) -> Result<()> {
    let supervisor = Supervisor::new()?;
    let edge = Edge::start(config)?;
    let [stopping, renewing] = [edge.remote(), edge.remote()];
    let _resets = supervisor.watch(None, move || stopping.stop(), move || renewing.renew());
    edge.wait()?;
    tracing::info!("stopped");
    Ok(())
}
