//! `hawser admin certify`, `certify-edge`, `forget`, `renew` and `enable-push`, which change the federation's directory.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hawser_relay::federation::{Directory, Member, is_edge_name};
use serde_json::json;

use super::addresses;
use super::console::{Console, Survey, member};
use crate::init;
use crate::output::say;

pub(super) fn certify(
    mut directory: Directory,
    specs: &[String],
    lifetime: Duration,
    json: bool,
) -> Result<()> {
    let plans = specs.iter().map(|spec| init::node(spec, 7400).context(format!("node \"{spec}\"")));
    let plans = plans.collect::<Result<Vec<_>>>()?;
    let unlisted = |name: &&String| directory.federation.node(name).is_some_and(|it| !it.listed);
    if let Some(name) = plans.iter().map(|plan| &plan.name).find(unlisted) {
        bail!(
            "{name} is certified already; if it was never added, `hawser admin forget {name}` frees the name"
        );
    }
    let configs = directory.certify(&plans, lifetime)?;
    let configs = Vec::from_iter(configs.iter().map(|it| it.display().to_string()));
    let names: Vec<_> = plans.iter().map(|plan| plan.name.as_str()).collect();
    let text = format!(
        "Copy each new node's folder to its machine, and start it:\n{}\nThen:\n  hawser admin add {}",
        init::start_commands("relay", &configs),
        names.join(" ")
    );
    say(json, json!({ "nodes": names, "configs": configs }), text)
}

pub(super) fn certify_edges(
    directory: &Directory,
    specs: &[String],
    lifetime: Duration,
    json: bool,
) -> Result<()> {
    let plans = init::edges(specs, 7400)?;
    let configs = directory.certify_edges(&plans, Some(lifetime))?;
    let configs = Vec::from_iter(configs.iter().map(|it| it.display().to_string()));
    let names = Vec::from_iter(plans.iter().map(|plan| &plan.name));
    let commands = init::start_commands("edge", &configs);
    let text =
        format!("Copy each edge's folder to its machine, and start it:\n{}", commands.trim_end());
    say(json, json!({ "edges": names, "configs": configs }), text)
}

pub(super) fn forget(mut console: Console, names: &[String]) -> Result<()> {
    let (since, nodes) = never_added(&mut console, names)?;
    addresses::record(&mut console, since, &nodes, Console::reconcile)?;
    // An addition that was waiting has now been either recorded or cancelled.
    never_added(&mut console, names)?;
    for name in names {
        console.directory.forget(name)?;
        console.say(
            json!({ "node": name, "outcome": "is forgotten" }),
            format!("{name} is forgotten."),
        )?;
    }
    console.reconcile(&[]).map(drop)
}

/// These nodes, and a version of the list that has never had any of them.
fn never_added(console: &mut Console, names: &[String]) -> Result<(u64, Vec<Member>)> {
    let survey = console.reconcile(&[])?;
    let (_, view) = survey.best().context("only the cluster knows which nodes it has had")?;
    let check = |name: &String| {
        let node = member(&console.directory.federation, name)?;
        let was_added = node.listed || view.nodes.iter().any(|it| it.entry.uid == node.uid);
        ensure!(!was_added, "{name} is or was a member, so its name and id stay taken");
        Ok(node.clone())
    };
    Ok((view.list_version, names.iter().map(check).collect::<Result<_>>()?))
}

pub(super) fn renew(
    directory: &Directory,
    survey: &Survey,
    joining: &[Member],
    names: &[String],
    lifetime: Duration,
    json: bool,
) -> Result<()> {
    let federation = &directory.federation;
    let mut edges = directory.edges();
    let linked = survey.statuses().flat_map(|it| &it.edges).map(|it| it.name.clone());
    edges.extend(linked.filter(|it| is_edge_name(it)));
    edges.retain(|edge| names.is_empty() || names.contains(edge));
    let is_revoked = |edge: &str| survey.is_edge_revoked(edge) || directory.is_edge_revoked(edge);
    if let Some(name) = edges.iter().find(|it| !names.is_empty() && is_revoked(it)) {
        bail!("edge {name} is revoked for good; certify its replacement under another name");
    }
    edges.retain(|edge| !is_revoked(edge));
    let nodes: Vec<_> = match names {
        [] => federation.nodes.iter().filter(|node| node.listed).chain(joining).collect(),
        _ => names
            .iter()
            .filter(|name| !edges.contains(*name))
            .map(|name| member(federation, name))
            .collect::<Result<_>>()?,
    };
    if names.is_empty() {
        directory.renew_operator(lifetime)?;
    }
    nodes.iter().try_for_each(|node| directory.renew(node, lifetime))?;
    // A node that answers has its own directory key, and a second would only be one more to steal.
    let mut remade = Vec::new();
    for node in nodes.iter().filter(|it| survey.of(&it.name).is_none()) {
        remade.extend(directory.complete(node)?.then_some(node.name.as_str()));
    }
    let names = Vec::from_iter(nodes.iter().map(|node| &node.name));
    edges.iter().try_for_each(|edge| directory.renew_edge(edge, lifetime))?;
    let folders = names.iter().map(|it| directory.folder(it));
    let folders = folders.chain(edges.iter().map(|it| directory.edge_folder(it)));
    let folders = Vec::from_iter(folders.map(|it| it.display().to_string()));
    let mut text = format!(
        "Copy the .crt file and its key to each machine, and send it SIGHUP (systemctl reload hawser):\n  {}",
        folders.join("\n  ")
    );
    if !remade.is_empty() {
        text += &format!(
            "\nThese did not answer, so their whole folders were made again, with the default settings: {}.\n\
             Install such a folder only if the node's own is lost.",
            remade.join(", ")
        );
    }
    say(json, json!({ "nodes": names, "edges": edges, "folders": folders, "remade": remade }), text)
}

/// Fails if the nodes have a key for Web Push, and this directory has none or another.
pub(super) fn check_push_key(directory: &Directory, survey: &Survey) -> Result<()> {
    let (ours, mut holders) =
        (directory.public_push_key()?, survey.statuses().filter(|it| it.push_key.is_some()));
    if let Some(holder) = holders.clone().next() {
        ensure!(
            holders.any(|it| it.push_key == ours),
            "this directory lacks the push.key that the nodes use, and no other key can wake their \
             devices. Copy it from beside the relay.toml of {} to {}",
            holder.name,
            directory.path.display()
        );
    }
    Ok(())
}

pub(super) fn enable_push(directory: &Directory, json: bool) -> Result<()> {
    let files = Vec::from_iter(directory.enable_push()?.iter().map(|it| it.display().to_string()));
    let text = format!(
        "Copy push.key to each node, beside its relay.toml, and restart the nodes one at a time:\n  {}",
        files.join("\n  ")
    );
    say(json, json!({ "files": files }), text)
}
