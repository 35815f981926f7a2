//! `hawser admin resume`.

use anyhow::{Result, bail, ensure};
use hawser_relay::admin::{NodeState, Order, Status};
use hawser_relay::federation::{Federation, Member, load_authority};
use serde_json::json;

use super::accounts::Accounts;
use super::console::{Console, Survey, member};

#[derive(clap::Args)]
pub(super) struct Args {
    /// Then cancel every open invitation. A restore from backups reopens those that were used since
    // This keeps a revoked device from enrolling again. It is off because after a mere power cut
    // it would only void honest invitations. Give it after a restore. See
    // journal/decisions/old-lists-expire.md.
    #[arg(long)]
    cancel_invitations: bool,
    /// Nodes of this folder that you know were never added, or have been removed
    // This lets a folder that is out of date, or has spare nodes, resume the cluster. It is off
    // because those nodes may be running as the true cluster. Give it if you know that they are not.
    // See journal/bugs/n210-resume-made-a-second-cluster.md.
    #[arg(long, value_name = "NAME", num_args = 1..)]
    not_members: Vec<String>,
}

pub(super) fn run(mut console: Console, args: &Args) -> Result<()> {
    if args.cancel_invitations {
        load_authority(&console.directory.path, &console.directory.federation)?;
    }
    for name in &args.not_members {
        member(&console.directory.federation, name)?;
    }
    let (mut has_ordered, mut said) = (false, None);
    loop {
        // An `add` that was interrupted leaves members that the folder does not list. The folder is
        // the evidence, but it only gains entries from nodes that are not ready, and loses none.
        let names = console.directory.federation.nodes.iter().map(|node| node.name.clone());
        let survey = console.reconcile(&Vec::from_iter(names))?;
        let (_, view) = survey.best()?;
        let is_expired = |name: &String| survey.of(name).is_some_and(|it| it.list_expired);
        for status in survey.statuses().filter(|it| it.list_expired) {
            check_is_latest(status, &survey, &console.directory.federation, &args.not_members)?;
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
        console.pause()?;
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

/// Fails if there is, or by the folder may be, a later list than the one that this node would resume.
fn check_is_latest(
    waiting: &Status,
    survey: &Survey,
    federation: &Federation,
    not_members: &[String],
) -> Result<()> {
    let remedy = "stop the nodes that were restored, empty their `data_dir`, and start them with \
                  the present federation.toml";
    // The nodes on its list will give it any later one themselves, before they resume.
    let is_awaited = |name| waiting.node(name).is_some_and(|it| it.standing.is_member());
    let mut others = survey.statuses().filter(|it| it.ready || !is_awaited(&it.name));
    if let Some(later) = others.find(|it| it.list_version > waiting.list_version) {
        bail!(
            "{} has a later list of nodes than {}, so resuming would make a second cluster: {remedy}",
            later.name,
            waiting.name
        );
    }
    let is_in_doubt = |node: &&Member| {
        !not_members.contains(&node.name)
            && waiting
                .node(&node.name)
                .is_none_or(|it| it.standing == NodeState::Removed && node.listed)
    };
    let names =
        Vec::from_iter(federation.nodes.iter().filter(is_in_doubt).map(|it| it.name.as_str()));
    ensure!(
        names.is_empty(),
        "this folder lists {}, which {} does not know as members, so resuming could make a second \
         cluster.\nIf they were never added, or have been removed:\n  \
         hawser admin resume --not-members {}\nIf they are members, {remedy}",
        names.join(", "),
        waiting.name,
        names.join(" ")
    );
    Ok(())
}
