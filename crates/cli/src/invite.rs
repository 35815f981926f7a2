//! `hawser invite`.

use std::io::{IsTerminal, stdout};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anstyle::AnsiColor;
use anyhow::{Context, Result};
use hawser_protocol::Terms;
use hawser_relay::federation::{self, Federation};
use qrcode::render::unicode::Dense1x2;
use qrcode::{EcLevel, QrCode};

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
    /// Print a link to the web app at this address, and on a terminal its QR code too
    #[arg(long, value_name = "URL", env = "HAWSER_APP")]
    app: Option<String>,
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
    let code = authority.invite(federation.for_devices(), terms, &mut rand::rng())?.to_code();
    println!("{}", present(&code, args.app.as_deref()));
    Ok(())
}

/// An invitation as it is passed on: bare, or as a link to the app, on a terminal under a QR code.
pub(crate) fn present(code: &str, app: Option<&str>) -> String {
    let Some(app) = app else { return code.into() };
    // A browser sends no server what follows the `#`.
    let link = format!("{app}#{code}");
    if !stdout().is_terminal() {
        return link;
    }
    match QrCode::with_error_correction_level(&link, EcLevel::L) {
        Ok(qr) => format!("{}\n{link}", on_white(&qr.render::<Dense1x2>().build())),
        Err(_) => format!("This federation's invitations are too long for a QR code.\n{link}"),
    }
}

/// Cameras want dark on light, whatever the terminal's colours.
fn on_white(picture: &str) -> String {
    let paper = AnsiColor::Black.on(AnsiColor::BrightWhite);
    picture.lines().map(|row| format!("{paper}{row}{paper:#}\n")).collect()
}
