//! All that a node can say of itself, at one instant.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hawser_archive::{DiskSpace, Health, Inventory, Share, SpaceLevel, Spreads};
use hawser_cluster::{ColdStart, Driver, NodeId, PeerTraffic};
use hawser_protocol::wire::Retention;
use rustls::pki_types::UnixTime;

use crate::admin::{
    ArchiveStatus, HaltCounts, NodeStatus, Phase, Rollback, ShardStatus, Status, is_indispensable,
};
use crate::config::Config;
use crate::federation::{Member, short_edge_name};
use crate::flow::PacketCounters;
use crate::node::{self, Node};
use crate::runtime::edge_state::LinkFigures;
use crate::runtime::kernel::packet_counters;
use crate::runtime::shared::{Figures, Shared};
use crate::runtime::tls::Certificate;

pub(super) struct Report {
    pub(super) status: Status,
    pub(super) node: node::Stats,
    pub(super) archive: hawser_archive::Stats,
    pub(super) gateways: Vec<Figures>,
    pub(super) shut_out: u64,
    pub(super) log_blocked: bool,
    pub(super) has_damaged_log: bool,
    pub(super) machine: Machine,
    pub(super) egress_delay: Duration,
    pub(super) regional_delay: Duration,
    pub(super) peer_traffic: PeerTraffic,
    pub(super) write_limit: Option<f64>,
    pub(super) device_delay: Duration,
}

/// All that an edge can say of itself, at one instant.
pub(super) struct EdgeReport {
    pub(super) link: LinkFigures,
    /// Why it takes no devices, if it does not.
    pub(super) waiting_for: Option<String>,
    pub(super) gateways: Vec<Figures>,
    pub(super) certificate_expires_s: u64,
    pub(super) web_certificate: Option<crate::admin::WebCertificate>,
    pub(super) write_limit: Option<f64>,
    pub(super) device_delay: Duration,
    pub(super) machine: Machine,
}

/// What the operating system says. Whatever it will not say is zero.
pub(super) struct Machine {
    pub(super) resident_bytes: u64,
    pub(super) tcp: PacketCounters,
}

/// What only the node's thread can see.
struct Inside {
    serving: bool,
    ready: bool,
    share: Share,
    space: SpaceLevel,
    retention: Retention,
    counted_nodes: u32,
    attestations_wanted: u32,
    signed_quorum: u32,
    /// For each shard.
    retention_serials: Vec<u64>,
    archiving_stalled: Vec<bool>,
    stored_at: Vec<BTreeMap<u16, u64>>,
    spreads: Vec<Spreads>,
    unheard_holders: Vec<Vec<u32>>,
    lacking_needs: Vec<Option<Vec<u16>>>,
    is_restoring: bool,
    phase: Phase,
    is_restored: bool,
    inventory: Inventory,
    exposed_bytes: u64,
    own_disk: Option<DiskSpace>,
    log_blocked: bool,
    time_ms: u64,
    logged_ms: u64,
    clocks_agree: bool,
    unconfirmed_leap: Duration,
    egress_delay: Duration,
    regional_delay: Duration,
    peer_traffic: PeerTraffic,
    cluster: hawser_cluster::Status,
    history: Vec<Option<(Health, Duration)>>,
    nodes: Vec<NodeStatus>,
    /// In order of shard.
    rollbacks: Vec<Option<Rollback>>,
    halts: HaltCounts,
    barred_devices: Vec<String>,
    draining_edges: BTreeSet<String>,
    revoked_edges: BTreeSet<String>,
    node: node::Stats,
    archive: hawser_archive::Stats,
}

pub(super) const STUCK: &str = "a thread that serves devices is stuck";

fn short_names(edges: &BTreeSet<String>) -> BTreeSet<String> {
    edges.iter().filter_map(|it| short_edge_name(it)).map(String::from).collect()
}

impl Report {
    /// `None` if the node is stuck.
    pub(super) fn gather(
        config: &Config,
        certificate: &Certificate,
        push_key: Option<String>,
        shared: &Shared,
    ) -> Option<Self> {
        // The node has then applied at least as much as the cluster's status says.
        let (cluster, traffic, dead, changed) = shared.visit_consensus(|it| {
            let cluster = it.cluster();
            (
                cluster.status(),
                cluster.peer_traffic(),
                cluster.declared_dead(),
                cluster.changed_at(),
            )
        })?;
        let mut inside = shared.visit(move |node| Inside::of(node, cluster, traffic))?;
        for node in &mut inside.nodes {
            let at = changed.get(&NodeId(node.id));
            node.changed_ms_ago = at.map(|at| at.elapsed().as_millis() as u64);
        }
        inside.archive.add_reader(&shared.history_stats());
        inside.peer_traffic.all.bytes += inside.archive.reader_sent_bytes;
        inside.peer_traffic.wide_area.bytes += inside.archive.reader_wide_area_bytes;
        let gateways: Vec<_> = shared.gateways.iter().map(|gateway| gateway.figures()).collect();
        // Connections that are open outlast the certificate, but no new one can be made.
        let expired = UnixTime::now().as_secs() > certificate.expires_s();
        let waiting_for = match expired {
            true => Some("its certificate has expired: renew it".into()),
            false if shared.is_any_thread_stuck() => Some(STUCK.into()),
            false => (!inside.ready).then(|| inside.why_not_ready(config)),
        };
        let listen = &config.file.listen;
        let own = inside.nodes.iter().find(|it| it.name == config.file.name);
        let address = own.map_or(&config.member().address, |it| &it.entry.address);
        let status = Status {
            name: config.file.name.clone(),
            uid: config.member().uid,
            federation: config.federation.name.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            cluster_version: inside.cluster.cluster_version,
            listening: vec![listen.devices, listen.peers, listen.admin],
            time_ms: inside.time_ms,
            clocks_disagree: !inside.clocks_agree,
            unconfirmed_leap_ms: inside.unconfirmed_leap.as_millis() as u64,
            clock_ms: UnixTime::now().as_secs() * 1000,
            serving: inside.serving && !expired && !shared.is_any_thread_stuck(),
            ready: waiting_for.is_none(),
            waiting_for,
            awaited: inside.awaited(config),
            declared_dead: dead.into_iter().map(|id| inside.name(id, config)).collect(),
            spare_nodes: inside.cluster.spare_nodes,
            restart_would_stop_cluster: inside.cluster.spare_nodes >= 0
                && is_indispensable(config.member().id, &inside.nodes),
            space: inside.space,
            retention: inside.retention.clone(),
            operator_generation: 0,
            counted_nodes: inside.counted_nodes,
            attestations_wanted: inside.attestations_wanted,
            signed_quorum: inside.signed_quorum,
            archive: ArchiveStatus {
                inventory: inside.inventory.clone(),
                short_of_space: inside.archive.short_of_space,
                exposed_bytes: Some(inside.exposed_bytes),
                unreadable_shards: inside.archive.unreadable_shards,
                lacking_fragments: inside.archive.lacking_fragments,
                holds_share: inside.share == Share::Held,
                audited: inside.archive.audited && !inside.is_restoring,
                lost_fragments: inside.archive.lost_fragments,
                disk: inside.own_disk,
                repair_bytes_per_s: u64::from(config.file.archive.repair_mib_per_s) << 20,
            },
            connections: gateways.iter().map(|it| it.gateway.sessions).sum(),
            edges: shared.edges.edges(),
            draining_edges: inside.draining_edges.clone(),
            revoked_edges: inside.revoked_edges.clone(),
            halts: inside.halts,
            barred_devices: std::mem::take(&mut inside.barred_devices),
            certificate_expires_s: certificate.expires_s(),
            web_certificate: certificate.web_status(address),
            push_key,
            nodes_per_leader: config.file.cluster.nodes_per_leader.get(),
            list_version: inside.cluster.list_version,
            called_off_in: inside.cluster.called_off_in,
            list_term_ms: inside.list_term_ms(config),
            list_expired: inside.cluster.cold_start == Some(ColdStart::Expired)
                && (inside.list_term_ms(config).is_none() || inside.knows_when_it_ran()),
            phase: inside.phase,
            restored: inside.is_restored,
            invitations_held: inside.cluster.has_hold,
            restart_nonce: inside.cluster.restart_nonce,
            completion_delay_s: inside.cluster.completion_delay.as_secs(),
            nodes: inside.nodes.clone(),
            shards: inside.shards(config),
        };
        let Inside { node, archive, egress_delay, peer_traffic, log_blocked, .. } = inside;
        let (machine, write_limit) = (Machine::measure(), shared.write_limit());
        let has_damaged_log = Driver::has_damaged_log(&config.log_dir());
        let shut_out = shared.shut_out.load(Relaxed);
        Some(Self {
            status,
            node,
            archive,
            gateways,
            shut_out,
            log_blocked,
            has_damaged_log,
            machine,
            egress_delay,
            regional_delay: inside.regional_delay,
            peer_traffic,
            write_limit,
            device_delay: shared.device_delay(),
        })
    }
}

impl Inside {
    fn of(node: &Node, cluster: hawser_cluster::Status, peer_traffic: PeerTraffic) -> Self {
        let archive = node.archive();
        let shards = cluster.shards.iter().map(|it| hawser_archive::ShardId(it.shard.0));
        let spreads = shards.clone().map(|shard| archive.spreads(shard)).collect();
        let unheard_holders = shards.clone().map(|shard| archive.unheard_holders(shard)).collect();
        let lacking_needs = shards.clone().map(|shard| archive.lacking_needs(shard)).collect();
        let history = shards.map(|shard| archive.health(shard).zip(archive.health_age(shard)));
        Self {
            serving: node.is_serving() && cluster.serving,
            ready: node.is_ready() && cluster.serving,
            share: archive.share(),
            space: node.space_level(),
            retention: node.retention().clone(),
            counted_nodes: node.counted_nodes(),
            attestations_wanted: node.attestations_wanted(),
            signed_quorum: node.signed_quorum(),
            retention_serials: Vec::from_iter(
                cluster.shards.iter().map(|it| node.shard_retention(it.shard.0).serial),
            ),
            archiving_stalled: Vec::from_iter(
                cluster.shards.iter().map(|it| node.is_archiving_stalled(it.shard.0)),
            ),
            stored_at: cluster.shards.iter().map(|it| node.stored_at(it.shard.0).clone()).collect(),
            spreads,
            unheard_holders,
            lacking_needs,
            is_restoring: node.is_restoring(),
            phase: node.phase(),
            is_restored: node.is_restored(),
            inventory: archive.inventory(),
            exposed_bytes: archive.exposed_bytes(),
            own_disk: node.disk_space(node.cluster().id()),
            log_blocked: node.cluster().is_disk_full(),
            time_ms: node.time_ms(),
            logged_ms: node.logged_ms(),
            clocks_agree: node.cluster().clocks_agree(),
            unconfirmed_leap: node.unconfirmed_leap(),
            egress_delay: node.cluster().egress_delay(),
            regional_delay: node.cluster().regional_delay(),
            peer_traffic,
            history: history.collect(),
            rollbacks: cluster.shards.iter().map(|it| node.rollback(it.shard.0)).collect(),
            nodes: nodes(node, &cluster),
            cluster,
            halts: node.count_halts(),
            barred_devices: node.barred_devices().iter().map(ToString::to_string).collect(),
            draining_edges: short_names(node.draining_edges()),
            revoked_edges: short_names(&node.decrees().revoked_edges),
            node: node.stats(),
            archive: archive.stats(),
        }
    }

    /// Release 0.1.0 never dated its list, so the logs' last time stands in.
    fn list_term_ms(&self, config: &Config) -> Option<std::ops::Range<u64>> {
        let lifetime_ms = config.cluster().timing.list_lifetime.as_millis() as u64;
        let dated_ms = self.cluster.list_term.as_ref().map(|term| term.start.as_millis() as u64);
        let start_ms = dated_ms.unwrap_or(self.logged_ms);
        (lifetime_ms > 0).then(|| start_ms..start_ms + lifetime_ms)
    }

    fn knows_when_it_ran(&self) -> bool {
        let has_read_its_logs = self.cluster.shards.iter().all(|it| it.lag == 0);
        self.cluster.list_term.is_some() || has_read_its_logs && self.logged_ms > 0
    }

    fn name(&self, id: NodeId, config: &Config) -> String {
        let listed = self.cluster.nodes.iter().find(|it| it.node.id == id).map(|it| &it.node.name);
        let configured = config.federation.nodes.iter().find(|it| it.id == id.0).map(|it| &it.name);
        listed.or(configured).map_or_else(|| id.to_string(), Clone::clone)
    }

    fn why_not_ready(&self, config: &Config) -> String {
        use hawser_cluster::NodeState::{Dead, Draining, Joining, Leaving, Removed};
        let me = self.cluster.nodes.iter().find(|it| it.node.name == config.file.name);
        let slow = self.cluster.nodes.iter().filter(|it| it.slow_disk);
        let slow = Vec::from_iter(slow.map(|it| it.node.name.as_str()));
        match (&self.cluster.cold_start, me.map(|me| me.standing)) {
            (_, Some(Removed | Dead)) => "no longer in the cluster".into(),
            _ if (self.log_blocked || !self.takes_fragments(config))
                && Driver::has_damaged_log(&config.log_dir()) =>
            {
                "its disk is full: move or delete `log/damaged` in its `data_dir`".into()
            }
            _ if self.log_blocked => "its disk is full: the log is waiting for room".into(),
            (Some(cold_start), _) => cold_start.explain(|id| self.name(id, config)),
            (_, Some(Joining | Leaving)) if !self.cluster.completion_delay.is_zero() => {
                "the change waits, as images of the old nodes could start: see `--skip-wait`".into()
            }
            (_, Some(Joining)) => "joining: history is being spread to it".into(),
            (_, Some(Leaving)) => "leaving: history is being moved off it".into(),
            (_, Some(Draining)) => "drained by an operator".into(),
            _ if !self.takes_fragments(config) => "its disk is full: it cannot catch up".into(),
            _ if self.share == Share::Lacking => {
                let left =
                    self.archive.lacking_fragments.saturating_sub(self.archive.lost_fragments);
                format!("rebuilding its share of history: {left} fragments to go")
            }
            _ if self.serving => "checking its share of history".into(),
            _ if !slow.is_empty() && self.is_in_touch() => {
                format!("catching up or electing, with a slow disk on {}", slow.join(", "))
            }
            _ => "catching up, stopping, or out of touch with a majority".into(),
        }
    }

    /// Whether it is in touch with a majority of the nodes that vote.
    fn is_in_touch(&self) -> bool {
        let voters = self.cluster.nodes.iter().filter(|it| it.votes > 0);
        2 * voters.clone().filter(|it| it.live).count() > voters.count()
    }

    fn takes_fragments(&self, config: &Config) -> bool {
        let own = self.nodes.iter().find(|it| it.name == config.file.name);
        own.and_then(|it| it.disk).is_none_or(|disk| disk.takes_fragments())
    }

    fn awaited(&self, config: &Config) -> Vec<String> {
        match &self.cluster.cold_start {
            Some(ColdStart::Missing(nodes) | ColdStart::Emptied(nodes)) => {
                nodes.iter().map(|id| self.name(*id, config)).collect()
            }
            _ => Vec::new(),
        }
    }

    fn shards(&self, config: &Config) -> Vec<ShardStatus> {
        let (regions, layout) = (&config.federation.regions, config.federation.layout());
        let shards =
            self.cluster.shards.iter().zip(&self.history).map(|(it, history)| ShardStatus {
                shard: it.shard.0,
                rollback: self.rollbacks[usize::from(it.shard.0)],
                home: regions[usize::from(layout.home(it.shard.0))].clone(),
                leader: it.leader.map(|id| self.name(id, config)),
                term: it.term,
                voter: it.voter,
                first_index: it.first_index,
                last_index: it.last_index,
                stored_at: self.stored_at[usize::from(it.shard.0)].clone(),
                spreads: self.spreads[usize::from(it.shard.0)].clone(),
                unheard_holders: self.unheard_holders[usize::from(it.shard.0)].clone(),
                lacking_needs: self.lacking_needs[usize::from(it.shard.0)].clone(),
                applied: it.applied,
                lag: it.lag,
                archiving_stalled: self.archiving_stalled[usize::from(it.shard.0)],
                retention_serial: self.retention_serials[usize::from(it.shard.0)],
                history: history.map(|(health, _)| health),
                history_age_ms: history.map(|(_, age)| age.as_millis() as u64 + 1),
            });
        shards.collect()
    }
}

/// Every node, as the cluster sees it and as it has described itself.
pub(in crate::runtime) fn nodes(node: &Node, cluster: &hawser_cluster::Status) -> Vec<NodeStatus> {
    let nodes = cluster.nodes.iter().map(|it| NodeStatus {
        id: it.node.id.0,
        name: it.node.name.clone(),
        region: it.node.region.clone(),
        entry: Member::from_cluster(&it.node, it.standing.votes()),
        standing: it.standing.into(),
        change_aborted: it.change_aborted,
        live: it.live,
        serving: it.serving,
        current: it.current,
        slow_disk: it.slow_disk,
        newest_version: it.newest_version,
        votes: it.votes,
        disk: node.disk_space(it.node.id),
        condition: node.condition(it.node.id),
        changed_ms_ago: None,
    });
    nodes.collect()
}

impl Machine {
    pub(super) fn measure() -> Self {
        let process = fs::read_to_string("/proc/self/status").unwrap_or_default();
        let resident = process.lines().find_map(|line| line.strip_prefix("VmRSS:"));
        let kib = resident.and_then(|it| it.trim_end_matches("kB").trim().parse().ok());
        Self { resident_bytes: kib.unwrap_or(0u64) << 10, tcp: packet_counters() }
    }
}
