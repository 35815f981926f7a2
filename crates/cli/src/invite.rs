//! `hawser invite`.

use std::io::{IsTerminal, stdout};
use std::path::PathBuf;
use std::time::Duration;

use anstyle::AnsiColor;
use anyhow::Result;
use hawser_protocol::wire::Invitation;
use qrcode::render::unicode::Dense1x2;
use qrcode::{EcLevel, QrCode};
use serde_json::{Value, json};

use crate::admin::{self, Invitee, invitation_id};
use crate::output::say;

const WEEK: Duration = Duration::from_secs(7 * 24 * 60 * 60);
const TERM: &str = "730days";

/// Invite a new person, as the federation's authority
///
/// Makes an account in the running cluster, and prints a code that works once. Whoever holds it can
/// enrol as that person, so pass it privately.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    wanted: Wanted,
    /// The directory that `hawser init` made
    #[arg(long, value_name = "DIR", env = "HAWSER_FEDERATION", default_value = ".")]
    federation: PathBuf,
}

// What both the authority and a clerk can be asked for.
#[derive(clap::Args)]
pub(crate) struct Wanted {
    /// Their handle, by which others will find them. It must not look like anybody else's
    person: String,
    /// Invite another device for the person who has this handle already. It joins all their groups
    // This lets back in a person who has lost their only device. It is off because whoever uses the
    // invitation becomes that person. Give it only when you are sure who is asking.
    #[arg(long)]
    another_device: bool,
    /// Make a recovery code for the person who has this handle, and cancel their last one
    ///
    /// They keep it, apart from their phone. Enrolling with it replaces all their devices, and needs no operator.
    #[arg(long, conflicts_with = "another_device")]
    recovery: bool,
    /// Print a link to the web app at this address and its passcode, and on a terminal its QR code too
    // This lets a person join by a link, with nothing to install. It is off because the command
    // cannot know where the app is served, and a link needs a typed passcode, as browsers record
    // it. Give it for users of the web app. See
    // journal/bugs/a21-deleted-words-stayed-in-the-browser.md.
    #[arg(long, value_name = "URL", env = "HAWSER_APP")]
    app: Option<String>,
    /// The invitation must be used within this time, or within --valid-for if that is shorter [default: 7days, or --valid-for with --recovery]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    expires_in: Option<Duration>,
    /// The device expires if it is unused for too long. It renews for this time whenever it connects with less than half left
    #[arg(long, value_name = "TIME", default_value = TERM, value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

pub(crate) fn run(args: Args, json: bool) -> Result<()> {
    let invitation = admin::accounts(&args.federation)?.invite(&args.wanted.invitee())?;
    args.wanted.print(&invitation, json, "admin cancel")
}

impl Wanted {
    pub(crate) fn invitee(&self) -> Invitee<'_> {
        let Self { valid_for, another_device: is_another_device, recovery: is_recovery, .. } =
            *self;
        let expires_in = self.expires_in.unwrap_or(if is_recovery { valid_for } else { WEEK });
        Invitee { name: &self.person, is_another_device, is_recovery, expires_in, valid_for }
    }

    /// `cancel` is the command that takes it back, given its id.
    pub(crate) fn print(&self, invitation: &Invitation, json: bool, cancel: &str) -> Result<()> {
        let (grant, id) = (&invitation.grant, invitation_id(invitation.key()));
        let (mut object, text) = present(invitation, self.app.as_deref());
        (object["person"], object["account"]) =
            (json!(grant.handle), json!(grant.account.to_string()));
        (object["invitation"], object["expires_ms"]) = (json!(id), json!(grant.enrol_by_ms));
        say(json, object, text)?;
        if stdout().is_terminal() {
            eprintln!("To take it back: hawser {cancel} {id}");
        }
        Ok(())
    }
}

/// A new person, on the default terms.
pub(crate) fn usual(name: &str) -> Invitee<'_> {
    let valid_for = humantime::parse_duration(TERM).expect("it is a duration");
    Invitee { name, is_another_device: false, is_recovery: false, expires_in: WEEK, valid_for }
}

/// An invitation as it is passed on: bare, or as a link to the app and its passcode. With the text
/// goes its form in JSON.
pub(crate) fn lay_out(invitation: &Invitation, app: Option<&str>) -> (Value, String) {
    let code = invitation.to_code();
    let Some(app) = app else { return (json!({ "code": code }), code) };
    let (locked, passcode) = invitation.lock();
    // A browser sends no server what follows the `#`.
    let link = format!("{app}#{}", locked.to_code());
    let text = format!("{link}\nPasscode: {passcode}");
    (json!({ "code": code, "link": link, "passcode": passcode }), text)
}

/// The same, and on a terminal a link is under its QR code.
pub(crate) fn present(invitation: &Invitation, app: Option<&str>) -> (Value, String) {
    let (object, text) = lay_out(invitation, app);
    let Some(link) = object["link"].as_str().filter(|_| stdout().is_terminal()) else {
        return (object, text);
    };
    let text = match QrCode::with_error_correction_level(link, EcLevel::L) {
        Ok(qr) => format!("{}\n{text}", on_white(&qr.render::<Dense1x2>().build())),
        Err(_) => format!("This federation's invitations are too long for a QR code.\n{text}"),
    };
    (object, text)
}

/// Cameras want dark on light, whatever the terminal's colours.
fn on_white(picture: &str) -> String {
    let paper = AnsiColor::Black.on(AnsiColor::BrightWhite);
    picture.lines().map(|row| format!("{paper}{row}{paper:#}\n")).collect()
}
