//! `hawser policy`.

use anyhow::Result;
use hawser_client::action::GroupAction;
use hawser_client::native::Error;
use hawser_client::{CommandError, Intent, PolicyEdit};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Who};

use super::changes::{check_members, respell};
use super::naming::Which;
use super::session::Session;
use super::{json, text};

/// Show or change a group's admins, and who may add, remove and post
#[derive(clap::Args)]
#[command(
    after_help = "Example, for announcements:\n  hawser policy News --post admins --promote bram"
)]
pub(crate) struct Args {
    #[command(flatten)]
    which: Which,
    /// Who may add other people
    #[arg(long, value_name = "WHO")]
    add: Option<Allowed>,
    /// Who may remove other people
    #[arg(long, value_name = "WHO")]
    remove: Option<Allowed>,
    /// Who may send messages
    #[arg(long, value_name = "WHO")]
    post: Option<Allowed>,
    /// Make a member an admin
    #[arg(long, value_name = "PERSON")]
    promote: Vec<String>,
    /// Make an admin an ordinary member
    #[arg(long, value_name = "PERSON")]
    demote: Vec<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Allowed {
    Anyone,
    Admins,
}

pub(super) async fn run(mut args: Args, session: &Session) -> Result<()> {
    let group = args.which.find_to_change(session).await?;
    let rules = [args.add, args.remove, args.post];
    let asking =
        rules.iter().all(Option::is_none) && args.promote.is_empty() && args.demote.is_empty();
    match asking {
        true => session.freshen().await?,
        // The names are checked against the group as it is.
        false => session.catch_up().await?,
    }
    let (policy, admins) = shown(group, session).await?;
    if asking {
        return session.say(json::policy(&policy, &admins), text::rules(group, &policy, &admins));
    }

    args.promote = respell(group, args.promote, session).await?;
    args.demote = respell(group, args.demote, session).await?;
    check_members(group, &args.promote, session).await?;
    let [add, remove, post] = rules.map(|rule| {
        rule.map(|allowed| match allowed {
            Allowed::Anyone => Who::Anyone,
            Allowed::Admins => Who::Admins,
        })
    });
    let edit = PolicyEdit { add, remove, post, promote: args.promote, demote: args.demote };
    let ticket = session.client.act(group, GroupAction::Change(Intent::EditPolicy(edit))).await?;
    session.finish(session.outcome(ticket)).await?;
    // Others may have changed the rest of it meanwhile, or removed this device.
    let done = match shown(group, session).await {
        Ok((policy, admins)) => format!("Now {}", text::policy(&policy, &admins)),
        Err(_) => "The rules are changed".into(),
    };
    session.announce(ticket, &done, "Those are the rules already.").await
}

/// The policy, and the handles of its admins.
async fn shown(group: GroupId, session: &Session) -> Result<(Policy, Vec<String>)> {
    let (policy, admins) = session.view(group, |it| (it.policy().cloned(), it.admins())).await?;
    Ok((policy.ok_or(Error::Command(CommandError::NotAMember))?, admins))
}
