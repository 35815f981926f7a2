//! `hawser init`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use hawser_relay::federation::{Directory, EdgePlan, NodePlan, Plan, found_with_edges};
use serde_json::json;

use crate::output::say;

/// Make a federation: its authority, its certificates and each relay's config
///
/// With no --node, the relays are laid out on this machine, for trying things out.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  hawser init harborline --node east-1,east,10.0.0.1 \
    --node west-1,west,10.1.0.1 --node south-1,south,10.2.0.1")]
pub(crate) struct Args {
    /// The directory to make it in
    dir: PathBuf,
    /// What people will call it [default: the directory's name]
    #[arg(long)]
    name: Option<String>,
    /// A relay. It takes devices at PORT, peers at PORT+1 and administration at PORT+2
    #[arg(long = "node", value_name = "NAME,REGION,HOST[:PORT]")]
    nodes: Vec<String>,
    /// An edge, which takes devices off the relays. It takes them at PORT, and monitoring at PORT+2
    #[arg(long = "edge", value_name = "NAME,REGION,HOST[:PORT]")]
    edges: Vec<String>,
    /// How many relays to lay out on this machine
    #[arg(long, default_value_t = 3, conflicts_with = "nodes")]
    local: u8,
    /// The port of a relay or an edge that names none. Relays on this machine are ten apart from here up
    #[arg(long, default_value_t = 7400)]
    port: u16,
    /// Fixed for good, so allow for growth [default: the relays in the largest region]
    #[arg(long, value_name = "COUNT")]
    shards_per_region: Option<u16>,
    /// A name that you will always keep pointing at some relay, for devices whose relays have all gone
    // This lets a device that was away find a cluster whose nodes have all been replaced. It is off
    // because only the operator can supply such a name. Give it for any lasting cluster. See
    // journal/decisions/draining-is-advice.md.
    #[arg(long, value_name = "HOST[:PORT]")]
    fallback_address: Option<String>,
}

pub(crate) fn run(args: Args, json: bool) -> Result<()> {
    let local = (0..u32::from(args.local)).map(|index| {
        format!("relay-{},local,127.0.0.1:{}", index + 1, u32::from(args.port) + 10 * index)
    });
    let specs = if args.nodes.is_empty() { local.collect() } else { args.nodes };
    let nodes = specs.iter().map(|spec| node(spec, args.port).context(format!("node \"{spec}\"")));
    let nodes = nodes.collect::<Result<Vec<_>>>()?;
    let mut regions = Vec::new();
    for node in &nodes {
        if !regions.contains(&node.region) {
            regions.push(node.region.clone());
        }
    }
    let folder = args.dir.file_name().map(|name| name.to_string_lossy().into());
    let name = args.name.or(folder).context("give the federation a --name")?;
    let plan = Plan { name, regions, shards_per_region: args.shards_per_region, nodes };
    let fallback = args.fallback_address.map(|address| node_at("", "", &address, args.port));
    let fallback = fallback.transpose().context("--fallback-address")?;
    ensure!(
        fallback.iter().all(|it| !it.address.starts_with(':')),
        "--fallback-address needs a host"
    );
    let founded = found_with_edges(&args.dir, &plan, &edges(&args.edges, args.port)?)?;
    if let Some(fallback) = fallback {
        Directory::open(&args.dir)?.set_fallback_address(fallback.address)?;
    }

    let dir = args.dir.display();
    let configs = Vec::from_iter(founded.configs.iter().map(|it| it.display().to_string()));
    let edges = Vec::from_iter(founded.edge_configs.iter().map(|it| it.display().to_string()));
    let text = format!(
        "Made the federation \"{}\" in {dir}.\n\n\
         Start each relay. Each needs only its own folder, and all must be up the first time:\n{}\n\
         Then invite someone:\n  hawser invite --federation {dir} NAME\n\n\
         Keep {dir}/authority off the relays, and back it up: it decides who belongs.\n\
         Keep {dir}/operator off them too: `hawser admin` proves itself with that.",
        plan.name,
        start_commands("relay", &configs) + &start_commands("edge", &edges),
    );
    let object = json!({ "federation": plan.name, "directory": dir.to_string(), "configs": configs, "edge_configs": edges });
    say(json, object, text)
}

/// A line for each relay or edge, with the command that starts it.
pub(crate) fn start_commands(kind: &str, configs: &[String]) -> String {
    configs.iter().map(|config| format!("  hawser {kind} --config {config}\n")).collect()
}

pub(crate) fn edges(specs: &[String], default_port: u16) -> Result<Vec<EdgePlan>> {
    let edge = |spec: &String| node(spec, default_port).context(format!("edge \"{spec}\""));
    specs.iter().map(|spec| edge(spec).map(EdgePlan::from)).collect()
}

pub(crate) fn node(spec: &str, default_port: u16) -> Result<NodePlan> {
    let [name, region, address] = spec.split(',').collect::<Vec<_>>()[..] else {
        bail!("write a node as NAME,REGION,HOST or NAME,REGION,HOST:PORT");
    };
    node_at(name, region, address, default_port)
}

/// A node at `HOST` or `HOST:PORT`.
pub(crate) fn node_at(
    name: &str,
    region: &str,
    address: &str,
    default_port: u16,
) -> Result<NodePlan> {
    let (host, port) = match address.rsplit_once(':').filter(|_| !address.ends_with(']')) {
        Some((host, port)) => (host, port.parse().ok()),
        None => (address, Some(default_port)),
    };
    ensure!(
        !host.contains(':') || host.starts_with('[') && host.ends_with(']'),
        "write an IPv6 address in brackets, as in [2001:db8::1] or [2001:db8::1]:7400"
    );
    let port =
        port.filter(|port| (1..=65533).contains(port)).context("a port is from 1 to 65533")?;
    Ok(NodePlan::new(name, region, host, [port, port + 1, port + 2]))
}
