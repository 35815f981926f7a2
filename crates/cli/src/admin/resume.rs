//! `hawser admin resume`.

use std::thread::sleep;

use anyhow::{Result, ensure};
use hawser_relay::admin::{Order, Standing, Status};
use hawser_relay::federation::{Federation, load_authority};
use serde_json::json;

use super::accounts::Accounts;
use super::console::{Console, Survey};
use super::nodes::PAUSE;

#[derive(clap::Args)]
pub(super) struct Args {
    /// Then cancel every open invitation. A restore from backups reopens those that were used since
    // This keeps a revoked device from enrolling again. It is off because after a mere power cut
    // it would only void honest invitations. Give it after a restore. See journal/old-lists-expire.md.
    #[arg(long)]
    cancel_invitations: bool,
}

pub(super) fn run(console: Console, args: &Args) -> Result<()> {
    if args.cancel_invitations {
        load_authority(&console.directory.path, &console.directory.federation)?;
    }
    let (mut has_ordered, mut said) = (false, None);
    loop {
        // The folder is the evidence, so it is not brought into line with the nodes.
        let survey = console.survey(&[]);
        let (_, view) = survey.best()?;
        let is_expired = |name: &String| survey.of(name).is_some_and(|it| it.list_expired);
        for status in survey.statuses().filter(|it| it.list_expired) {
            check_is_latest(status, &survey, &console.directory.federation)?;
        }
        if view.ready {
            break;
        }
        for (node, _) in survey.0.iter().filter(|(node, _)| is_expired(&node.name)) {
            has_ordered |= console.order::<()>(node, &Order::Resume).is_ok();
        }
        if !view.list_expired && said != view.waiting_for {
            said.clone_from(&view.waiting_for);
            said.iter().for_each(|why| eprintln!("Waiting: {why}."));
        }
        sleep(PAUSE);
    }
    let text = if has_ordered { "The cluster has resumed." } else { "The cluster is running." };
    console.say(json!({ "resumed": has_ordered }), text)?;
    if args.cancel_invitations {
        return Accounts::new(console)?.cancel_all();
    }
    if has_ordered {
        eprintln!(
            "If its disks were restored from backups, repeat this with --cancel-invitations."
        );
    }
    Ok(())
}

/// Fails if the folder or another node knows of a later list than the one that this node would resume.
fn check_is_latest(waiting: &Status, survey: &Survey, federation: &Federation) -> Result<()> {
    let is_lacking = |name| waiting.node(name).is_none_or(|it| it.standing == Standing::Removed);
    let listed = federation.nodes.iter().filter(|node| node.listed).map(|node| node.name.as_str());
    let lacking = Vec::from_iter(listed.filter(|name| is_lacking(name)));
    let remedy = "Resuming could make a second cluster. Stop the nodes that were restored, empty \
                  their `data_dir`, and start them with the present federation.toml";
    ensure!(
        lacking.is_empty(),
        "this folder lists {}, which {} does not know as members. {remedy}. If it is this folder \
         that is out of date, give it the present federation.toml",
        lacking.join(", "),
        waiting.name
    );
    let mut ready = survey.statuses().filter(|it| it.ready);
    ensure!(
        ready.all(|it| it.list_version <= waiting.list_version),
        "the cluster is running, with a later list of nodes than {} has. {remedy}",
        waiting.name
    );
    Ok(())
}
