//! `hawser confirm`.

use anyhow::Result;
use serde_json::json;

use super::naming::Which;
use super::session::Session;
use super::text::{line, strangers};

/// Accept a group that nobody you knew in it has vouched for
///
/// After a long absence, or when you are added again, a relay could offer you a group of its own
/// making. This device then sends nothing there until a member that it knew signs for the group.
/// If none is left, ask a member by other means whether the newcomers belong. The same goes
/// for a restarted group in which somebody is back, or which somebody who was no admin has made.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    which: Which,
    /// The number that this command prints without one, along with who is new
    number: Option<u32>,
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    let group = args.which.find(session).await?;
    if let Some(number) = args.number {
        session.client.confirm(group, number).await?;
    }
    session.freshen().await?;
    let (name, unverified_rejoin) =
        session.view(group, |it| (line(it.name()), it.unverified_rejoin())).await?;
    let warning = session.view(group, |it| it.restart_warning()).await?;
    let text = match &unverified_rejoin {
        None => format!("{name} needs no confirming."),
        Some(question) if let Some(warning) = warning => format!(
            "{}\nIf they belong in {name}, run: hawser confirm {group} {}",
            line(&warning),
            question.number
        ),
        Some(unverified_rejoin) => format!(
            "Nobody you knew in {name} has vouched for it. New to you: {}.\n\
             If they belong, run: hawser confirm {group} {}",
            strangers(&unverified_rejoin.strangers),
            unverified_rejoin.number
        ),
    };
    let new = unverified_rejoin
        .iter()
        .flat_map(|unverified_rejoin| &unverified_rejoin.strangers)
        .map(super::json::peer);
    let (new, number) =
        (Vec::from_iter(new), unverified_rejoin.map(|unverified_rejoin| unverified_rejoin.number));
    session.say(json!({ "group": group.to_string(), "number": number, "strangers": new }), text)
}
