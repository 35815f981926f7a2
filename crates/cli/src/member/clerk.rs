//! `hawser clerk`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use hawser_client::native::{ClerkSession, Mark};
use hawser_protocol::{Account, AccountId, InvitationState, Terms, handle};
use serde_json::{Value, json};

use super::session::Session;
use super::text::line;
use crate::admin::{date, invitation_id};
use crate::exit::usage;
use crate::invite::Wanted;

const REPEAT: &str = "Repeat it. `hawser clerk person` shows how things stand.";

/// Invite people and revoke their devices, with a clerk's key
///
/// Nothing here is queued. A command that is interrupted is safe to repeat.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    key: ClerkKey,
}

#[derive(clap::Args)]
pub(super) struct ClerkKey {
    /// The key that `hawser admin appoint-clerk` made
    #[arg(long, global = true, value_name = "FILE", env = "HAWSER_CLERK")]
    clerk: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Invite a person, as `hawser invite` does. The groups that you add them to need no accepting
    Invite(Wanted),
    /// Show a person's valid devices and open invitations
    Person { person: String },
    /// Cancel an invitation that has not been used
    Cancel {
        person: String,
        /// Its id, as `hawser clerk person` lists it
        invitation: String,
    },
    /// End a device for good: it is cut off, and removed from all its groups
    Revoke {
        person: String,
        /// Its id, or the first eight digits of that
        device: String,
    },
}

impl ClerkKey {
    pub(super) async fn open(&self, session: &Session) -> Result<Option<ClerkSession>> {
        let Some(path) = &self.clerk else { return Ok(None) };
        let bytes = std::fs::read(path).with_context(|| path.display().to_string())?;
        let clerk = encoding_rs::UTF_8.decode(&bytes).0.parse();
        let clerk = clerk.map_err(|why| usage(format!("{}: {why}", path.display())))?;
        let opened = ClerkSession::new(session.client.clone(), clerk).await;
        opened.map(Some).with_context(|| path.display().to_string())
    }
}

/// The time by the relays' clock, once one has answered. They judge an invitation by its date.
pub(super) fn now_ms(session: &Session) -> u64 {
    let skew_ms = session.client.state().borrow().clock_skew_ms.unwrap_or(0);
    millis(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()).saturating_add_signed(skew_ms)
}

pub(super) fn millis(span: Duration) -> u64 {
    span.as_millis().try_into().unwrap_or(u64::MAX)
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    let clerk = args.key.open(session).await?;
    let clerk = clerk.ok_or_else(|| usage("give the clerk's key with --clerk FILE"))?;
    match args.command {
        Command::Invite(wanted) => invite(&wanted, &clerk, session).await,
        Command::Person { person } => show(&account(&person, session).await?, session),
        Command::Cancel { person, invitation: id } => {
            let account = account(&person, session).await?;
            let mut keys = account.invitations(0).map(|(it, _)| it.key.clone());
            let key = keys
                .find(|key| invitation_id(key) == id)
                .ok_or_else(|| lacks(&account, "invitation"))?;
            session.order(clerk.cancel(&account, key), REPEAT).await?;
            let text = format!("Cancelled invitation {id} for {}.", line(account.handle()));
            session.say(json!({ "cancelled": id, "person": account.handle() }), text)
        }
        Command::Revoke { person, device } => {
            let account = account(&person, session).await?;
            let ids = account.devices().iter().map(|it| it.id);
            let fitting = Vec::from_iter(
                ids.filter(|id| device.len() >= 8 && id.to_string().starts_with(&device)),
            );
            let [id] = fitting[..] else { return Err(lacks(&account, "device")) };
            session.order(clerk.revoke(&account, id), REPEAT).await?;
            let text = format!("Revoked device {id} of {}.", line(account.handle()));
            session.say(json!({ "revoked": id.to_string(), "person": account.handle() }), text)
        }
    }
}

async fn invite(wanted: &Wanted, clerk: &ClerkSession, session: &Session) -> Result<()> {
    let invitee = wanted.invitee();
    let name = handle::normalize(invitee.name);
    handle::check(&name).map_err(|why| usage(why.to_string()))?;
    clerk.check(&name)?;
    let (id, serial) = if invitee.is_another_device || invitee.is_recovery {
        let it = account(&name, session).await?;
        if it.handle() != name {
            return Err(usage(format!("nobody is {name:?}, but there is {:?}", it.handle())));
        }
        (
            it.id(),
            if invitee.is_recovery {
                it.next_recovery_serial()
            } else {
                it.next_serial(now_ms(session))
            },
        )
    } else {
        let found = session.ask(session.client.account(&name)).await?;
        match found.filter(|it| handle::selects(&name, it.handle())) {
            None => {
                let id = AccountId::random(&name, &mut rand::rng());
                session.client.set_mark(Mark::UntoldInvitation(id), 1).await?;
                (id, 1)
            }
            Some(it) if is_left_unfinished(&it, &name, session).await? => {
                (it.id(), it.next_serial(now_ms(session)))
            }
            Some(_) => {
                return Err(usage(format!(
                    "{name:?} is taken. Choose another, or for that same person add --another-device"
                )));
            }
        }
    };
    let advice = match invitee.is_recovery {
        true => {
            "Repeat it until it prints a code: their last recovery code may have been cancelled."
        }
        false => REPEAT,
    };
    let terms = Terms {
        enrol_within_ms: millis(invitee.expires_in),
        term_ms: millis(invitee.valid_for),
        serial,
        is_recovery: invitee.is_recovery,
        ..Terms::new(id, &name, now_ms(session))
    };
    let invitation = session.order(clerk.invite(terms, &mut rand::rng()), advice).await?;
    wanted.print(&invitation, session.options.json, &format!("clerk cancel {name:?}"))?;
    Ok(session.client.set_mark(Mark::UntoldInvitation(id), 0).await?)
}

/// Whether this device opened the account, and was interrupted before anybody had its invitation.
async fn is_left_unfinished(account: &Account, name: &str, session: &Session) -> Result<bool> {
    let is_untold = session.client.mark(Mark::UntoldInvitation(account.id())).await? == 1;
    Ok(is_untold && account.handle() == name && account.devices().is_empty())
}

async fn account(person: &str, session: &Session) -> Result<Account> {
    let found = session.ask(session.client.account(person)).await?;
    found.ok_or_else(|| usage(format!("nobody is {person:?}")))
}

fn lacks(account: &Account, what: &str) -> anyhow::Error {
    let handle = account.handle();
    usage(format!("{handle:?} has no such {what}; see `hawser clerk person {handle:?}`"))
}

fn show(account: &Account, session: &Session) -> Result<()> {
    let closed = if account.is_closed() { "  OFF-BOARDED" } else { "" };
    let mut text = line(format!("{}  {}{closed}", account.handle(), account.display_name()).trim());
    let devices = Value::from_iter(account.valid_devices().map(|it| {
        text += &format!("\nDevice {}, enrolled {}", it.id, date(it.enrolled_ms));
        json!({ "device": it.id.to_string(), "enrolled_ms": it.enrolled_ms })
    }));
    let open =
        account.invitations(now_ms(session)).filter(|(_, state)| *state == InvitationState::Open);
    let invitations = Value::from_iter(open.map(|(it, _)| {
        let (id, kind) =
            (invitation_id(&it.key), if it.is_recovery { "Recovery code" } else { "Invitation" });
        text += &format!("\n{kind} {id}, open until {}", date(it.enrol_by_ms));
        json!({ "invitation": id, "expires_ms": it.enrol_by_ms, "recovery": it.is_recovery })
    }));
    let object = json!({
        "account": account.id().to_string(),
        "person": account.handle(),
        "display_name": account.display_name(),
        "offboarded": account.is_closed(),
        "devices": devices,
        "invitations": invitations,
    });
    session.say(object, text)
}
