//! `hawser invite`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use hawser_protocol::Terms;
use hawser_relay::federation::{self, Federation};

/// Invite one of a person's devices, as the federation's authority
///
/// Prints a code that works once. Whoever holds it can enrol as that person, so pass it privately.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The person's name, by which others will find them
    person: String,
    /// The directory that `hawser init` made
    #[arg(long, value_name = "DIR", env = "HAWSER_FEDERATION", default_value = ".")]
    federation: PathBuf,
    /// How soon the invitation must be used
    #[arg(long, value_name = "TIME", default_value = "7days", value_parser = humantime::parse_duration)]
    expires_in: Duration,
    /// How long the device may belong to the federation
    #[arg(long, value_name = "TIME", default_value = "5years", value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let federation = Federation::load(&args.federation.join(federation::FILE))
        .context("--federation must name the directory that `hawser init` made")?;
    let authority = federation::load_authority(&args.federation, &federation)?;
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let after = |span| now.saturating_add(span).as_millis().try_into().unwrap_or(u64::MAX);
    let terms = Terms {
        person: args.person,
        enrol_by_ms: after(args.expires_in),
        valid_until_ms: after(args.valid_for),
    };
    println!("{}", authority.invite(federation.for_devices(), terms, &mut rand::rng())?.to_code());
    Ok(())
}
