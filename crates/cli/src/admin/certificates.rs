//! `hawser admin certify` and `renew`, which only write to the federation's directory.

use std::time::Duration;

use anyhow::{Context, Result};
use hawser_relay::federation::Directory;

use super::console::member;
use crate::init;

pub(super) fn certify(
    mut directory: Directory,
    specs: &[String],
    lifetime: Duration,
) -> Result<()> {
    let plans = specs.iter().map(|spec| init::node(spec, 7400).context(format!("node \"{spec}\"")));
    let plans = plans.collect::<Result<Vec<_>>>()?;
    let configs = plans.iter().map(|plan| directory.certify(plan, lifetime));
    let configs = configs.collect::<Result<Vec<_>, _>>()?;
    println!("Copy each new node's folder to its machine, and start it:");
    for config in configs {
        println!("  hawser relay --config {}", config.display());
    }
    let names: Vec<_> = plans.iter().map(|plan| plan.name.as_str()).collect();
    println!("\nThen:\n  hawser admin add {}", names.join(" "));
    Ok(())
}

pub(super) fn renew(directory: &Directory, names: &[String], lifetime: Duration) -> Result<()> {
    let federation = &directory.federation;
    let nodes: Vec<_> = match names {
        [] => federation.nodes.iter().filter(|node| node.listed).collect(),
        _ => names.iter().map(|name| member(federation, name)).collect::<Result<_>>()?,
    };
    if names.is_empty() {
        directory.renew_operator(lifetime)?;
    }
    nodes.iter().try_for_each(|node| directory.renew(node, lifetime))?;
    println!(
        "Copy node.crt and node.key to each node, and send it SIGHUP (systemctl reload hawser):"
    );
    nodes.iter().for_each(|node| println!("  {}", directory.folder(&node.name).display()));
    Ok(())
}
