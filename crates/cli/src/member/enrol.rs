//! `hawser enrol`.

use std::io::{IsTerminal, stdin};

use anyhow::Result;
use hawser_client::Device;
use hawser_client::native::{Client, Enrolment, InvitationError, Secret, State};
use indicatif::{ProgressBar, ProgressFinish};
use serde_json::json;

use super::offline::explained;
use super::options::{Options, passphrase};
use super::session::TIMEOUT;
use super::text::{line, names, short};
use crate::exit::{Stop, usage};

/// Join a federation with an invitation, making this device's keys
#[derive(clap::Args)]
#[command(alias = "enroll")]
pub(crate) struct Args {
    /// The invitation, or a link with one, whose passcode is then asked for. Leave it out to paste it, which keeps it from the shell's history
    code: Option<String>,
    /// The region whose relays to prefer [default: the federation's first]
    #[arg(long)]
    region: Option<String>,
    /// Seal the device with a passphrase, typed or in HAWSER_PASSPHRASE, in place of a key file
    // This leaves no key file to be stolen with the device. It is off because every command then
    // needs the passphrase. Give it if a key file cannot be kept apart from the home. What sealing
    // cannot do is in journal/decisions/seeds-that-never-move.md.
    #[arg(long)]
    passphrase: bool,
}

pub(super) async fn run(args: Args, options: Options) -> Result<()> {
    let code = args.code.map_or_else(paste_invitation, Ok)?;
    let parse = |passcode: Option<&str>| Enrolment::parse(&code, passcode, args.region.as_deref());
    let enrolment = match parse(None) {
        Err(InvitationError::NeedsPasscode) => {
            parse(Some(paste("Passcode")?.trim_start_matches("Passcode:")))
        }
        parsed => parsed,
    };
    let Enrolment { invitation, region } = enrolment.map_err(|why| match why {
        InvitationError::Region(regions) => usage(format!("the regions are {}", names(&regions))),
        why => usage(why.to_string()),
    })?;
    let (home, key_file) = (options.home()?, options.key_file()?);
    let (secret, sealed) = match args.passphrase {
        true => (passphrase(true)?, "your passphrase".into()),
        false => (Secret::KeyFile(key_file.clone()), key_file.display().to_string()),
    };

    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    spinner.set_message("Enrolling");
    spinner.enable_steady_tick(std::time::Duration::from_millis(100));
    let (_, mut state) = tokio::sync::watch::channel(Default::default());
    let enrolling = Client::enrol_watched(&home, secret, &invitation, region, |it| state = it);
    let client = tokio::time::timeout(options.timeout.unwrap_or(TIMEOUT), enrolling).await;
    drop(spinner);
    let client = client.map_err(|_| time_out(&state.borrow()))??;
    if client.state().borrow().relays_full {
        eprintln!(
            "hawser: the relays' disks are full, so this device can join groups only once there is room"
        );
    }
    let device = client.inspect(|it| it.id().to_string()).await?;
    if client.inspect(Device::is_passed_over).await? {
        eprintln!(
            "A later invitation of yours was used first, so this device joins your present groups when \
             that invitation's device or a member who may add people next connects, or \
             you run `hawser devices share {}` on another.",
            short(&device)
        );
    }
    client.close().await;

    let (person, federation) = (&invitation.grant.handle, &invitation.federation.name);
    let account = invitation.grant.account.to_string();
    let next = match invitation.grant.recovery && invitation.link.is_none() {
        true => {
            "Your other devices are revoked, and this one joins each of your groups when a member is online.\n\
             The recovery code is used up, so ask for a new one."
        }
        false => {
            "Others can now add you to their groups. To make one: hawser create NAME PERSON..."
        }
    };
    options.say(
        json!({ "person": person, "account": account, "device": device, "federation": federation }),
        format!(
            "You are {} in {}, on device {}.\nIts keys are in {}, sealed with {sealed}.\n{next}",
            line(person),
            line(federation),
            short(&device),
            home.display(),
        ),
    )
}

fn time_out(state: &State) -> anyhow::Error {
    let advice = "Repeat it with the same code and the same --home. The code may be used up for any \
        other, and a recovery code may have revoked your other devices.";
    match state.has_reached {
        true => explained(Stop::Unanswered(advice), state),
        false => {
            explained(Stop::Offline, state).context("not enrolled yet; the same code will still do")
        }
    }
}

/// A code that was kept on paper has many lines, and perhaps a label. This reads until it is whole.
fn paste_invitation() -> Result<String> {
    let mut text = paste("Invitation, and then an empty line if it is not taken")?;
    while let Err(InvitationError::Code(_)) = Enrolment::parse(&text, None, None) {
        let Some(line) = stdin().lines().next().transpose()? else { break };
        if line.is_empty() && stdin().is_terminal() && text.contains("hawser1") {
            break;
        }
        text = format!("{text}\n{line}");
    }
    Ok(text)
}

fn paste(what: &str) -> Result<String> {
    if stdin().is_terminal() {
        eprint!("{what}: ");
    }
    Ok(stdin().lines().next().transpose()?.unwrap_or_default())
}
