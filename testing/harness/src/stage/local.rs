//! Founds a federation on this machine, starts its nodes, and measures them.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use hawser_checker::{Footprint, RelayUse};
use hawser_protocol::GroupId;
use hawser_protocol::limits::DEFAULT_RETENTION_MS;
use hawser_relay::Layout;
use hawser_relay::admin::{Operator, Order};
use hawser_relay::federation::{self, Directory, NodePlan};
use hawser_workload::{FaultKind, Plan, Region};

use super::edges::{self, EdgeOptions, Edges};
use super::network::Network;
use super::node::{Launcher, Node, Role};
use super::probe::Probe;
use super::shim::{Ailment, Shim};
use super::status::{self, Status};
use crate::cores::Cores;
use crate::progress::Phase;

const REGIONS: [&str; 3] = ["r0", "r1", "r2"];
/// Below the range that the kernel hands out, so nothing takes a node's port while it is down.
pub(crate) const PORTS: std::ops::Range<u16> = 20_000..32_000;
const STARTING: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(crate) struct StageOptions {
    /// The relay to test [default: the `hawser` beside this program]
    #[arg(long, value_name = "PATH")]
    pub(crate) relay_binary: Option<PathBuf>,
    /// Add these lines to every relay's configuration
    #[arg(long, value_name = "TOML")]
    relay_toml: Vec<String>,
    /// Confine the relays to these cores, as in 0-7
    // This keeps relays and phones off each other's cores. The gain was not measured. It is off
    // because the right cores depend on the machine. Give it with `--client-cores` to measure
    // capacity, or to overload the relays as in
    // journal/decisions/the-backlog-waits-on-the-phones.md.
    #[arg(long, value_name = "LIST")]
    pub(crate) relay_cores: Option<Cores>,
    #[command(flatten)]
    edges: EdgeOptions,
    /// Put the relays' archives in this new folder, apart from their logs, and leave them there
    // With --out on a tmpfs, this spares the disk the logs' writes (gain not measured).
    // It is off because a real relay has one file system, and faults do not follow it. Give it only
    // to `catch-up`. See journal/decisions/a-region-keeps-the-night.md.
    #[arg(long, value_name = "DIR")]
    archives: Option<PathBuf>,
    /// Leave the relays' data in DIR/relays
    // This lets you examine what the relays stored. It is off because that takes disk space. Give
    // it to trace a failure.
    #[arg(long)]
    pub(crate) keep_disks: bool,
    /// By default, as many as the largest region has nodes.
    #[arg(skip)]
    pub(crate) shards_per_region: Option<u16>,
}

impl StageOptions {
    /// Adds a table to every relay's configuration, unless the user has given one with that heading.
    pub(crate) fn add_default_table(&mut self, heading: &str, lines: &str) {
        if !self.relay_toml.iter().any(|given| given.contains(heading)) {
            self.relay_toml.push(format!("{heading}\n{lines}"));
        }
    }

    /// What is added to each relay's configuration. A relay takes the whole machine to be its own,
    /// so unless told otherwise it is given the gateways that its share of the cores would have.
    fn settings(&self, plan: &Plan, nodes: usize) -> String {
        let mut lines = self.relay_toml.join("\n");
        // The usual reserve, a share of the whole disk, may be more than a workstation has free.
        if !lines.contains("[disk]") {
            lines += "\n[disk]\nreserve_mib = 64";
        }
        if plan.workload().population.push > 0.0 && !lines.contains("[push]") {
            lines += "\n[push]\nallow_networks = [\"127.0.0.1/32\"]";
        }
        let cores = self.relay_cores.clone().unwrap_or_default().count();
        let gateways = cores.div_ceil(2 * nodes).min(4);
        match lines.contains("[threads]") {
            true => lines,
            false => format!("{lines}\n[threads]\ngateways = {gateways}"),
        }
    }
}

/// Dropping it kills the relays.
pub(crate) struct Stage {
    pub(super) nodes: Vec<Node>,
    pub(super) network: Network,
    pub(super) edges: Edges,
    launcher: Arc<Launcher>,
    /// How far back the nodes' agreed time stood when they were last asked.
    known_behind: Duration,
    layout: Layout,
    home: PathBuf,
    keep_disks: bool,
}

impl Stage {
    /// Starts the plan's cluster in `home`, which is emptied, with its clocks `behind`.
    pub(crate) fn start(
        plan: &Plan,
        options: &StageOptions,
        home: &Path,
        behind: Duration,
    ) -> anyhow::Result<Self> {
        let _ = fs::remove_dir_all(home);
        fs::create_dir_all(home)?;
        let beside = std::env::current_exe()?.with_file_name("hawser");
        let binary = options.relay_binary.clone().unwrap_or(beside);
        ensure!(binary.is_file(), "there is no relay at {}: build it first", binary.display());
        let loses_writes = |kind| matches!(kind, FaultKind::PowerLoss | FaultKind::Restore);
        let ails = plan.faults().iter().any(|fault| Ailment::of(fault.kind).is_some());
        let launcher = Arc::new(Launcher {
            binary,
            cores: options.relay_cores.clone().unwrap_or_default(),
            shim: Shim::new(home)?,
            watch_disk: ails
                || plan.faults().iter().any(|f| loses_writes(f.kind) && f.lasts.is_some()),
            move_clock: !behind.is_zero(),
            ails,
        });
        launcher.shim.set_clock_back(behind)?;

        let (regions, plans, network, edges) = lay_out(plan)?;
        let description = federation::Plan {
            name: "Harborline".into(),
            regions: REGIONS.map(Into::into).into(),
            shards_per_region: options.shards_per_region,
            nodes: plans,
        };
        let founded = federation::found_with_edges(home, &description, &edges.plans)?;
        let settings = options.settings(plan, description.nodes.len());
        let mut nodes = Vec::new();
        for ((node, region), config) in description.nodes.iter().zip(regions).zip(founded.configs) {
            writeln!(OpenOptions::new().append(true).open(&config)?, "{settings}")?;
            let node = Node::new(Role::Relay, node, region, config, launcher.clone())?;
            if let Some(archives) = &options.archives {
                let (archive, data) = (archives.join(&node.name), node.home().join("data"));
                fs::create_dir_all(archives).and_then(|()| fs::create_dir_all(&data))?;
                fs::create_dir(&archive).with_context(|| archive.display().to_string())?;
                std::os::unix::fs::symlink(archive.canonicalize()?, data.join("archive"))?;
            }
            node.start().with_context(|| format!("starting {}", node.name))?;
            nodes.push(node);
        }
        let edges = edges.start(founded.edge_configs, &options.edges, &launcher)?;
        let (layout, keep_disks) = (founded.federation.layout(), options.keep_disks);
        Ok(Self {
            nodes,
            network,
            edges,
            launcher,
            known_behind: behind,
            layout,
            home: home.to_owned(),
            keep_disks,
        })
    }

    /// The federation's directory.
    pub(crate) fn federation(&self) -> &Path {
        &self.home
    }

    /// Waits until every node is ready and knows a leader for every shard, and every edge is ready.
    pub(crate) fn await_readiness(&self) -> anyhow::Result<()> {
        let _phase = Phase::begin("Starting relays");
        self.await_all(|status| status.ready && status.shards.iter().all(|s| s.leader.is_some()))?;
        self.await_each(&self.edges.all, |it| {
            status::get(it.admin, "/readyz").is_some_and(|it| it == "ready\n")
        })
    }

    fn processes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().chain(&self.edges.all)
    }

    fn await_all(&self, ready: impl Fn(Status) -> bool) -> anyhow::Result<()> {
        self.await_each(&self.nodes, |node| Status::of(node.admin).is_some_and(&ready))
    }

    fn await_each(&self, nodes: &[Node], ready: impl Fn(&Node) -> bool) -> anyhow::Result<()> {
        let began = Instant::now();
        for node in nodes {
            while !ready(node) {
                ensure!(self.processes().all(Node::is_running), "a relay ended during set-up");
                ensure!(
                    began.elapsed() < STARTING,
                    "{} is not ready after {STARTING:?}",
                    node.name
                );
                thread::sleep(Duration::from_millis(30));
            }
        }
        Ok(())
    }

    /// Nodes go by the median of their clocks, and so follow a leap only after a heartbeat. This
    /// waits for them whenever they might be more than [`slack`] behind.
    pub(crate) fn set_clock_back(&mut self, by: Duration) -> anyhow::Result<()> {
        self.step_clock(by)?;
        if self.known_behind > by + slack(by) {
            let earliest = SystemTime::UNIX_EPOCH.elapsed()? - by - Duration::from_secs(1);
            self.await_all(|status| {
                let has_followed = u128::from(status.time_ms) >= earliest.as_millis();
                if !has_followed && status.unconfirmed_leap_ms > 0 {
                    drop(self.confirm_time(by));
                }
                has_followed
            })?;
            self.known_behind = by;
        }
        Ok(())
    }

    /// Like [`Self::set_clock_back`], but without waiting for the nodes to follow.
    pub(crate) fn step_clock(&self, back_by: Duration) -> std::io::Result<()> {
        self.launcher.shim.set_clock_back(back_by)?;
        if self.launcher.move_clock { self.confirm_time(back_by) } else { Ok(()) }
    }

    /// Does what `hawser admin confirm-time` does, without waiting for a node that is down.
    fn confirm_time(&self, back_by: Duration) -> std::io::Result<()> {
        let directory = Directory::open(&self.home).map_err(std::io::Error::other)?;
        let operator = Arc::new(Operator::load(&directory).map_err(std::io::Error::other)?);
        for node in directory.federation.nodes {
            let operator = operator.clone();
            thread::spawn(move || {
                let time =
                    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(back_by);
                drop(operator.order::<()>(&node, &Order::ConfirmTime(time.as_millis() as u64)));
            });
        }
        Ok(())
    }

    /// What the nodes hold just now.
    pub(crate) fn footprint(&self) -> Footprint {
        self.nodes.iter().map(Node::footprint).fold(Footprint::default(), |all, one| Footprint {
            rss_bytes: all.rss_bytes.max(one.rss_bytes),
            history_bytes: all.history_bytes + one.history_bytes,
            key_history_bytes: all.key_history_bytes + one.key_history_bytes,
            key_history_files: all.key_history_files + one.key_history_files,
            log_bytes: all.log_bytes + one.log_bytes,
            files: all.files + one.files,
            open_files: all.open_files + one.open_files,
        })
    }

    pub(crate) fn start_delays(&self) {
        self.network.start_delays();
        self.edges.network.start_delays();
    }

    /// The node that orders a group's commits, according to the first `sound` one that knows.
    pub(super) fn orderer(&self, group: GroupId, sound: impl Fn(usize) -> bool) -> Option<usize> {
        let shard = self.layout.group_shard(group);
        let leader = (0..self.nodes.len()).filter(|&node| sound(node)).find_map(|node| {
            Status::of(self.nodes[node].admin)?
                .shards
                .into_iter()
                .find(|s| s.shard == shard)?
                .leader
        })?;
        self.nodes.iter().position(|node| node.name == leader)
    }

    pub(crate) fn relay(&self, index: usize) -> Probe<'_> {
        Probe(&self.nodes[index])
    }

    pub(crate) fn follower(&self) -> Option<Probe<'_>> {
        self.nodes.iter().map(Probe).find(Probe::leads_nothing)
    }

    /// Reports any node that has ended by itself.
    pub(crate) fn notice_exits(&self) {
        self.processes().for_each(|node| _ = node.is_running());
    }

    /// Saves each node's last status and metrics beside its log, and kills it.
    pub(crate) fn stop(&self) {
        thread::scope(|scope| {
            for node in self.processes() {
                scope.spawn(|| {
                    for page in ["status", "metrics"] {
                        let text = status::get(node.admin, &format!("/{page}"));
                        let _ = text.map(|text| fs::write(node.home().join(page), text));
                    }
                });
            }
        });
        self.processes().for_each(Node::kill);
    }

    /// All that the relays have written, and what they have since overwritten if that was kept.
    pub(crate) fn disks_and_logs(&self) -> Vec<PathBuf> {
        self.processes().map(|node| node.home().to_owned()).collect()
    }

    /// Has the kernel forget the relays' history, so that it is read from their disks.
    pub(crate) fn evict_from_page_cache(&self) -> std::io::Result<()> {
        let mut archives = self.nodes.iter().map(|node| node.home().join("data/archive"));
        archives.try_for_each(|archive| super::disk::evict_from_page_cache(&archive))
    }

    pub(crate) fn relays(&self) -> Tier<'_> {
        Tier(&self.nodes)
    }

    pub(crate) fn edges(&self) -> Tier<'_> {
        Tier(&self.edges.all)
    }
}

/// A stage's relays, or its edges.
#[derive(Clone, Copy)]
pub(crate) struct Tier<'a>(&'a [Node]);

impl Tier<'_> {
    /// Each one's `/metrics`, or nothing from one that does not answer promptly.
    pub(crate) fn metrics(&self) -> Vec<Option<String>> {
        thread::scope(|scope| {
            let ask = |node: &Node| {
                let admin = node.admin;
                scope.spawn(move || status::metrics(admin))
            };
            let asked = Vec::from_iter(self.0.iter().map(ask));
            asked.into_iter().map(|it| it.join().ok().flatten()).collect()
        })
    }

    pub(crate) fn cpu(&self) -> Duration {
        self.0.iter().map(Node::cpu).sum()
    }

    /// The sum of the nodes' peaks.
    pub(crate) fn memory(&self) -> u64 {
        self.0.iter().map(Node::peak_rss_bytes).sum()
    }

    pub(crate) fn usage(&self, cpu: Duration) -> RelayUse {
        let peak = self.0.iter().map(Node::peak_rss_bytes).max().unwrap_or(0);
        RelayUse {
            cpu_s: cpu.as_secs_f64(),
            peak_rss_mb: peak as f64 / 1e6,
            disk_bytes: self.0.iter().map(|node| node.disk.usage("").1).sum(),
            unplanned_exits: self.0.iter().map(Node::unplanned_exits).sum(),
        }
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        for node in self.processes() {
            node.kill();
            if !self.keep_disks {
                node.disk.discard();
            }
        }
    }
}

/// How much older than `age` a step of the past may be dated: never enough to expire it.
fn slack(age: Duration) -> Duration {
    let (day, retention) =
        (Duration::from_secs(86_400), Duration::from_millis(DEFAULT_RETENTION_MS));
    retention.checked_sub(age).map_or(day, |left| day.min(left / 4).min(age))
}

/// Gives each node and edge its region, its ports, and its ways to the others.
fn lay_out(plan: &Plan) -> anyhow::Result<(Vec<Region>, Vec<NodePlan>, Network, edges::Layout)> {
    let cluster = &plan.workload().cluster;
    // No other process has our id, so no other run has this loopback address.
    let host = IpAddr::from(Ipv4Addr::from_bits(127 << 24 | 1 << 23 | std::process::id()));
    let mut free = PORTS.filter(|&port| TcpListener::bind((host, port)).is_ok());
    let mut place = |counts: [u32; 3], letter| {
        let mut places = Vec::new();
        for ((region, name), count) in (0..).map(Region).zip(REGIONS).zip(counts) {
            for number in 0..count {
                let ports: Vec<u16> = free.by_ref().take(3).collect();
                let ports =
                    ports.try_into().ok().with_context(|| format!("no port is free on {host}"))?;
                let own = format!("{name}{letter}{number}");
                places.push((region, NodePlan::new(&own, name, &host.to_string(), ports)));
            }
        }
        anyhow::Ok(places)
    };
    let relays = place(cluster.nodes, 'n')?;
    let edges = edges::Layout::new(plan, host, &relays, place(cluster.edges, 'e')?)?;
    let (regions, mut nodes): (Vec<_>, Vec<_>) = relays.into_iter().unzip();
    let peers: Vec<_> = nodes.iter().map(|node| node.listen_peers).collect();
    let network = Network::start(host, &peers, |from, to| {
        let delay = cluster.rtt(regions[from], regions[to]) / 2;
        (!delay.is_zero() || !plan.faults().is_empty()).then_some(delay)
    })?;
    let names: Vec<_> = nodes.iter().map(|node| node.name.clone()).collect();
    for (from, node) in nodes.iter_mut().enumerate() {
        let others = names.iter().enumerate().filter(|&(to, _)| to != from);
        node.dial = others
            .map(|(to, name)| (name.clone(), network.address(from, to).to_string()))
            .collect();
    }
    Ok((regions, nodes, network, edges))
}
