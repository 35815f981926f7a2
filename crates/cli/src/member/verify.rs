//! `hawser verify`.

use anyhow::Result;
use hawser_client::native::{Client, Error};
use hawser_client::timeline::{Kind, Position};
use hawser_client::{CommandError, GroupView, agreement_code};
use hawser_protocol::GroupId;
use serde_json::json;

use super::json::hex;
use super::naming::Which;
use super::pages::PAGE;
use super::session::Session;
use super::text::{BOLD, line};
use crate::exit::{Stop, usage};

/// Print a code by which two members can check that they hold the same keys
///
/// Read it to each other in person or on a call. It is the same for all members in one epoch, and
/// gives away no secret. If it matches, the relays have shown you both the same members and the
/// same changes.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    which: Which,
    /// The code of an earlier epoch, if the group has moved on since the other person looked
    #[arg(long)]
    epoch: Option<u64>,
    /// The other person's code, to be compared for you
    #[arg(long, value_name = "CODE", requires = "epoch")]
    against: Option<String>,
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    let group = args.which.find_to_read(session).await?;
    session.freshen().await?;
    let (name, current) = session.view(group, |it| (line(it.name()), current(it))).await?;
    let (epoch, agreement) = match args.epoch {
        None => current.ok_or(Error::Command(CommandError::NotAMember))?,
        Some(epoch) => (epoch, earlier(&session.client, group, epoch).await?),
    };
    let code = agreement_code(&agreement);
    let digits =
        |code: &str| hawser_protocol::text::code(code).replace(|it: char| !it.is_ascii_digit(), "");
    let matches = args.against.map(|theirs| digits(&theirs) == digits(&code));
    let verdict = match matches {
        None => {
            format!("Every member has these digits for epoch {epoch}. Read them to each other.")
        }
        Some(true) => "The codes match.".into(),
        Some(false) => String::new(),
    };
    session.say(
        json!({
            "group": group.to_string(),
            "epoch": epoch,
            "agreement": hex(&agreement),
            "code": code,
            "matches": matches,
        }),
        format!("{name}, {}\n\n{verdict}", display(epoch, &agreement)).trim_end(),
    )?;
    if matches == Some(false) { Err(Stop::Mismatch.into()) } else { Ok(()) }
}

pub(super) fn current(group: GroupView) -> Option<(u64, [u8; 32])> {
    group.epoch().zip(group.agreement())
}

pub(super) fn display(epoch: u64, agreement: &[u8; 32]) -> String {
    let code = agreement_code(agreement);
    let (top, bottom) = code.split_at(code.len() / 2);
    format!("epoch {epoch}:\n\n    {BOLD}{top}{BOLD:#}\n   {BOLD}{bottom}{BOLD:#}")
}

async fn earlier(client: &Client, group: GroupId, wanted: u64) -> Result<[u8; 32]> {
    let mut before = Position::MAX;
    loop {
        let page = client.entries_before(Some(group), before, PAGE).await?;
        let Some((first, _)) = page.first() else {
            return Err(usage(format!(
                "this device has not been in epoch {wanted}, or no longer stores it"
            )));
        };
        before = *first;
        for (_, entry) in page {
            match entry.kind {
                Kind::Epoch { epoch, agreement, .. } if epoch == wanted => return Ok(agreement),
                _ => {}
            }
        }
    }
}
