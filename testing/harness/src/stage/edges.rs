//! The stage's edges, and the faults that strike them.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Context;
use hawser_relay::federation::{EdgePlan, NodePlan};
use hawser_workload::{EdgeTarget, Fault, FaultKind, Plan, Region, Target};

use super::network::Network;
use super::node::{Launcher, Node, Role};
use crate::cores::Cores;

#[derive(clap::Args)]
pub(crate) struct EdgeOptions {
    /// Add these lines to every edge's configuration
    #[arg(long, value_name = "TOML")]
    edge_toml: Vec<String>,
    /// Confine the edges to these cores [default: those of the relays]
    // This keeps edges off the relays' cores. The gain was not measured. It is off because the right
    // cores depend on the machine. Give it with `--relay-cores` to measure capacity. See
    // journal/decisions/an-edge-is-a-relay-without-its-node.md.
    #[arg(long, value_name = "LIST")]
    edge_cores: Option<Cores>,
}

/// Edges that have their ports and their ways to the relays, but no files yet.
pub(super) struct Layout {
    pub(super) plans: Vec<EdgePlan>,
    places: Vec<(Region, NodePlan)>,
    network: Network,
    relays: usize,
}

impl Layout {
    pub(super) fn new(
        plan: &Plan,
        host: IpAddr,
        relays: &[(Region, NodePlan)],
        mut places: Vec<(Region, NodePlan)>,
    ) -> io::Result<Self> {
        let cuts =
            |it: &Fault| it.kind == FaultKind::Partition && matches!(it.target, Target::Edges(_));
        let all = Vec::from_iter(relays.iter().chain(&places));
        let ports = Vec::from_iter(all.iter().map(|(_, node)| node.listen_admin));
        let network = Network::start(host, &ports, |from, to| {
            let delay = plan.workload().cluster.rtt(all[from].0, all[to].0) / 2;
            let is_uplink = from >= relays.len() && to < relays.len();
            (is_uplink && (!delay.is_zero() || plan.faults().iter().any(cuts))).then_some(delay)
        })?;
        for (from, (_, edge)) in (relays.len()..).zip(&mut places) {
            let way = |(to, (_, relay)): (usize, &(Region, NodePlan))| {
                (relay.name.clone(), network.address(from, to).to_string())
            };
            edge.dial = relays.iter().enumerate().map(way).collect();
        }
        let plans = places.iter().map(|(_, edge)| edge.clone().into()).collect();
        Ok(Self { plans, places, network, relays: relays.len() })
    }

    /// Starts them from their config files. Each has one gateway unless it is told otherwise.
    pub(super) fn start(
        self,
        configs: Vec<PathBuf>,
        options: &EdgeOptions,
        launcher: &Arc<Launcher>,
    ) -> anyhow::Result<Edges> {
        let mut settings = options.edge_toml.join("\n");
        if !settings.contains("[threads]") {
            settings += "\n[threads]\ngateways = 1";
        }
        let mut all = Vec::new();
        for ((region, plan), config) in self.places.iter().zip(configs) {
            writeln!(OpenOptions::new().append(true).open(&config)?, "{settings}")?;
            let role = Role::Edge(options.edge_cores.clone());
            let edge = Node::new(role, plan, *region, config, launcher.clone())?;
            edge.start().with_context(|| format!("starting {}", edge.name))?;
            all.push(edge);
        }
        let struck = Mutex::new(vec![false; all.len()]);
        Ok(Edges { all, network: self.network, relays: self.relays, struck })
    }
}

pub(super) struct Edges {
    pub(super) all: Vec<Node>,
    /// In it the relays come first, and then the edges.
    pub(super) network: Network,
    relays: usize,
    /// Which are under a fault.
    struck: Mutex<Vec<bool>>,
}

impl Edges {
    /// Strikes those of the fault's targets that are under no other, and returns them.
    pub(super) fn strike(&self, fault: &Fault, target: EdgeTarget) -> Vec<usize> {
        let mut struck = self.struck();
        let sound = (0..self.all.len()).filter(|&it| !struck[it] && self.all[it].is_running());
        let victims = match target {
            EdgeTarget::Any => fault.pick(sound.collect(), self.all.len()),
            EdgeTarget::Region(region) => {
                sound.filter(|&it| self.all[it].region == region).collect()
            }
            EdgeTarget::All => sound.collect(),
        };
        for &victim in &victims {
            struck[victim] = true;
            match fault.kind {
                FaultKind::Partition => {
                    self.ways(victim, fault).for_each(|(a, b)| self.network.weather().cut(a, b));
                }
                _ => self.all[victim].freeze(),
            }
        }
        if fault.kind == FaultKind::Kill {
            victims.iter().for_each(|&victim| self.all[victim].kill());
        }
        victims
    }

    pub(super) fn relent(&self, fault: &Fault, victims: &[usize]) -> io::Result<()> {
        for &victim in victims {
            let edge = &self.all[victim];
            match fault.kind {
                FaultKind::Partition => {
                    self.ways(victim, fault).for_each(|(a, b)| self.network.weather().heal(a, b));
                }
                FaultKind::Pause => edge.thaw(),
                _ => {
                    edge.kill();
                    edge.start()?;
                }
            }
            self.struck()[victim] = false;
        }
        Ok(())
    }

    /// The directions that a partition of this edge loses.
    fn ways(&self, edge: usize, fault: &Fault) -> impl Iterator<Item = (usize, usize)> {
        let (edge, directions) = (self.relays + edge, if fault.one_way { 1 } else { 2 });
        (0..self.relays).flat_map(move |it| [(edge, it), (it, edge)].into_iter().take(directions))
    }

    fn struck(&self) -> MutexGuard<'_, Vec<bool>> {
        self.struck.lock().expect("a panic ends the process")
    }
}
