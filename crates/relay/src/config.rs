//! One node's settings. `federation/relay.toml` is the commented file that explains each.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroU8;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hawser_cluster::{NodeId, Timing};
use hawser_protocol::DirectoryKey;
use hawser_sequencer::DirectoryKeys;
use ipnet::IpNet;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

pub use self::edge::{EdgeConfig, EdgeFile, EdgeListen, EdgeThreads};
use crate::credentials::Identity;
use crate::federation::{Federation, Member, load_directory_key, split_address};
use crate::file::{self, FileError};
use crate::founding::Permit;
use crate::gateway::{self, Limits};
use crate::learned_nodes::LearnedNodes;
use crate::node;
use crate::push::{EndpointPolicy, KEY_FILE, VapidKey};

/// A node's config file, checked, with the federation that it names.
#[derive(Debug, Clone)]
pub struct Config {
    /// What the file says, with every path made to start from its folder.
    pub file: File,
    /// The federation that the node belongs to.
    pub federation: Federation,
    /// Whether the node follows a leap of most clocks with no operator's word. Loading leaves it off.
    pub follows_clock_leaps: bool,
    /// Whether it [offers](crate::Node::offer_own_clock) its own clock. Loading leaves it off.
    pub offers_own_clock: bool,
    id: u16,
    pub(crate) permit: Permit,
}

/// The keys of `relay.toml`.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the commented file explains every key")]
pub struct File {
    pub name: String,
    pub federation: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
    pub directory_key: PathBuf,
    pub data_dir: PathBuf,
    pub listen: Listen,
    #[serde(default, deserialize_with = "addresses")]
    pub dial: BTreeMap<String, String>,
    #[serde(default)]
    pub log: Log,
    #[serde(default)]
    pub threads: Threads,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub cluster: Cluster,
    #[serde(default)]
    pub archive: Archive,
    #[serde(default)]
    pub disk: Disk,
    #[serde(default)]
    pub files: node::FileLimits,
    #[serde(default)]
    pub web: Web,
    #[serde(default)]
    pub push: Push,
}

/// The `[listen]` table.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the commented file explains every key")]
pub struct Listen {
    pub devices: SocketAddr,
    pub peers: SocketAddr,
    pub admin: SocketAddr,
    // This lets other machines read `/metrics` and `/status` over plain HTTP. It is off because
    // they need no certificate for that. Turn it on if Prometheus runs on another machine and the
    // port is on a trusted network. The port's plain HTTP is described in
    // journal/decisions/operators-have-a-certificate.md, and no entry covers the setting itself.
    #[serde(default)]
    pub open_metrics: bool,
}

/// Declares a table whose keys are all optional.
macro_rules! table {
    ($name:ident, $doc:literal: $($key:ident: $type:ty = $default:expr,)+) => {
        #[doc = $doc]
        #[derive(Debug, Clone, PartialEq, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        #[allow(missing_docs, reason = "the commented file explains every key")]
        pub struct $name {
            $(pub $key: $type,)+
        }

        impl Default for $name {
            fn default() -> Self {
                Self { $($key: $default,)+ }
            }
        }
    };
}

mod edge;

table!(Log, "The `[log]` table.":
    level: String = "info".into(),
    // This logs one JSON object a line, for programs to parse. It is off because text is easier for
    // people to read. Turn it on to feed a log collector.
    json: bool = false,
);

table!(Threads, "The `[threads]` table.":
    gateways: u8 = 0,
    workers: u8 = 0,
    rest_us: u32 = 1000,
);

table!(Cluster, "The `[cluster]` table.":
    // This founds a cluster whenever every disk is empty, even without the file `may-found`. It is
    // off because emptied founders could then form a second cluster, in which groups fork. Turn it
    // on only to start again from nothing, and then turn it off. See
    // journal/bugs/r3-restored-founders-formed-a-second-cluster.md.
    may_found: bool = false,
    run_dir: PathBuf = "/run/hawser".into(),
    // Zero spares a test the operator: no cold start waits or holds up invitations, and no change waits.
    // That is not the default because restored disks could then fork groups, and let revoked devices
    // back in. Set it only where the data does not matter. See journal/decisions/a-power-cut-ends-by-itself.md.
    list_lifetime_s: Option<u32> = None,
    // This lets the cluster grow to so many nodes with no wait for its cap. It is off because a power
    // cut needs the operator while the cluster is smaller. Set it if you will grow soon, or if every
    // cold start should wait for you. See journal/decisions/a-power-cut-ends-by-itself.md.
    planned_nodes: u16 = 0,
    balance: bool = true,
    nodes_per_leader: NonZeroU8 = const { NonZeroU8::new(3).unwrap() },
    pulse_ms: u32 = 5,
    longest_pulse_ms: u32 = 40,
    tick_us: u32 = 500,
    sync_gap_us: u32 = 500,
    heartbeat_ms: u32 = Timing::default().heartbeat.as_millis() as u32,
    election_timeout_ms: u32 = Timing::default().election_timeout.as_millis() as u32,
    trim_delay_s: u32 = Timing::default().trim_delay.as_secs() as u32,
    snapshot_kib: u32 = 16 << 10,
    uncommitted_kib: u32 = 4 << 10,
);

table!(Archive, "The `[archive]` table.":
    seal_kib: u32 = 16 << 10,
    seal_age_s: u32 = 3600,
    backlog_mib: u32 = 64,
    person_mib_per_day: u32 = (hawser_sequencer::DAILY_BYTES >> 20) as u32,
    recent_mib: u32 = 256,
    cache_mib: u32 = 128,
    file_cache_mib: u32 = 128,
    keeper_hours: u32 = 16,
    keeper_mib: u32 = 1 << 20,
    presume_lost_s: u32 = 60,
    repair_mib_per_s: u32 = 32,
    scrub_mib_per_s: u32 = 8,
);

table!(Disk, "The `[disk]` table.":
    reserve_mib: u32 = 0,
    // This lets a relay upgrade a disk that lacks room for the history that the upgrade holds. It is
    // off because files and then messages may wait for weeks. Turn it on if you will add room in time.
    // See journal/bugs/sd4-an-upgrade-held-no-paused-request.md.
    upgrade_without_room: bool = false,
);

table!(Web, "The `[web]` table.":
    // This has the relay serve the web app, so that no other host is needed. It is off because a
    // separate host is the safer choice (SECURITY.md). Set it to the built app if there is no such
    // host.
    root: Option<PathBuf> = None,
    // With `key`, this lets browsers connect, as they do not trust the federation's root. It is off
    // because the operator must get it from an authority that browsers trust. Set both on every
    // relay if people use the web app. See journal/decisions/one-tab-holds-the-keys.md.
    certificate: Option<PathBuf> = None,
    key: Option<PathBuf> = None,
    // This lets a browser use a relay on loopback with no certificate. It is off because it speaks
    // HTTP without TLS. Turn it on only for development. See "Reaching a relay" in
    // journal/decisions/one-tab-holds-the-keys.md.
    plain: bool = false,
);

table!(Push, "The `[push]` table.":
    key: PathBuf = KEY_FILE.into(),
    contact: String = String::new(),
    // This keeps the relay to the push services that are named. It is off because UnifiedPush lets
    // each user choose a service. Set it if all use known ones. See
    // journal/decisions/push-is-derived-from-the-log.md.
    allow_hosts: Vec<String> = Vec::new(),
    // This lets a push service be at an internal address. It is off because any device could then
    // make the relay post to that network. Set it to the address of a service of your own. See
    // journal/decisions/push-is-derived-from-the-log.md.
    allow_networks: Vec<IpNet> = Vec::new(),
);

impl Config {
    /// Reads and checks a config file.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Self::parse(path, &file::read(path)?, Federation::load)
    }

    pub(crate) fn parse(
        path: &Path,
        text: &str,
        load: impl FnOnce(&Path) -> Result<Federation, FileError>,
    ) -> Result<Self, FileError> {
        let mut file: File = file::parse_toml(path, text)?;
        let File { federation, certificate, key, directory_key, data_dir, web, .. } = &mut file;
        let optional = [&mut web.root, &mut web.certificate, &mut web.key].into_iter().flatten();
        for relative in
            [federation, certificate, key, directory_key, data_dir].into_iter().chain(optional)
        {
            *relative = path.with_file_name("").join(&relative);
        }
        file.cluster.run_dir = path.with_file_name("").join(&file.cluster.run_dir);
        file.push.key = path.with_file_name("").join(&file.push.key);
        let contact = &file.push.contact;
        if !(contact.is_empty()
            || contact.starts_with("mailto:")
            || contact.starts_with("https://"))
        {
            return Err(FileError::invalid(path, "`push.contact` must be a mailto: or https: URL"));
        }
        if let Some(host) = file.push.allow_hosts.iter().find(|it| !EndpointPolicy::is_host(it)) {
            let rule = "must be a bare host in ASCII, such as \"push.example.org\", which covers its subdomains and ports";
            return Err(FileError::invalid(path, format!("{host:?} in `push.allow_hosts` {rule}")));
        }
        let federation = load(&file.federation)?;
        let id = file.check(&federation).map_err(|problem| FileError::invalid(path, problem))?;
        let permit = Permit::new(path, &file.data_dir);
        Ok(Self {
            file,
            federation,
            follows_clock_leaps: false,
            offers_own_clock: false,
            id,
            permit,
        })
    }

    /// This node, as the federation's file describes it.
    pub fn member(&self) -> &Member {
        self.federation.node(&self.file.name).expect("loading has checked the name")
    }

    /// The directory for the cluster's logs.
    pub fn log_dir(&self) -> PathBuf {
        self.file.data_dir.join("log")
    }

    /// The disk's reserve, unless it is left to the default.
    pub(crate) fn reserve_bytes(&self) -> Option<u64> {
        Some(u64::from(self.file.disk.reserve_mib) << 20).filter(|it| *it > 0)
    }

    pub(crate) fn identity(&self) -> Identity {
        let File { name, certificate, key, web, .. } = self.file.clone();
        let web = web.certificate.zip(web.key);
        Identity { federation: self.federation.clone(), name, certificate, key, web }
    }

    pub(crate) fn learned_nodes(&self) -> LearnedNodes {
        LearnedNodes::beside(&self.file.key)
    }

    /// How many gateway threads to run.
    pub fn gateways(&self) -> u8 {
        or_cores(self.file.threads.gateways, 2, 4)
    }

    /// How many threads to run for each class of computing.
    pub fn workers(&self) -> u8 {
        or_cores(self.file.threads.workers, 1, 8)
    }

    /// The cluster's settings.
    pub fn cluster(&self) -> hawser_cluster::Config {
        let (Federation { nodes, regions, .. }, table) = (&self.federation, &self.file.cluster);
        let known = nodes.iter().filter(|node| node.listed || node.id == self.id);
        let may_found = self.member().listed && (table.may_found || self.permit.is_held());
        // Founders must all go by one list, and an earlier cluster's members are no part of it.
        let mut learned =
            self.learned_nodes().missing_from(&self.federation, &self.file.federation);
        learned.retain(|node| !may_found && node.id != self.id);
        let usual_lifetime_s = if self.federation.is_on_loopback() { 0 } else { 86_400 };
        let layout = self.federation.layout();
        let homes =
            (0..layout.shards()).map(|shard| regions[usize::from(layout.home(shard))].clone());
        hawser_cluster::Config {
            id: NodeId(self.id),
            nodes: known.chain(&learned).map(Into::into).collect(),
            homes: homes.collect(),
            nodes_per_leader: table.nodes_per_leader,
            may_found,
            timing: Timing {
                tick: Duration::from_micros(table.tick_us.into()),
                sync_gap: Duration::from_micros(table.sync_gap_us.into()),
                heartbeat: Duration::from_millis(table.heartbeat_ms.into()),
                election_timeout: Duration::from_millis(table.election_timeout_ms.into()),
                trim_delay: Duration::from_secs(table.trim_delay_s.into()),
                list_lifetime: Duration::from_secs(
                    table.list_lifetime_s.unwrap_or(usual_lifetime_s).into(),
                ),
                planned_nodes: table.planned_nodes,
                trusts_disks: table.list_lifetime_s == Some(0),
                ..Timing::default()
            },
        }
    }

    /// Reads the key with which the node countersigns revocations.
    pub fn directory_key(&self) -> Result<DirectoryKey, FileError> {
        load_directory_key(&self.file.directory_key, &self.federation)
    }

    /// Reads the key with which the node signs pushes, if it has one.
    pub(crate) fn push_key(&self) -> Result<Option<VapidKey>, FileError> {
        VapidKey::load(&self.file.push.key)
    }

    /// Some push services refuse a sender that names no contact.
    pub(crate) fn push_contact(&self) -> String {
        match self.file.push.contact.as_str() {
            "" => format!("https://{}", self.member().address),
            contact => contact.into(),
        }
    }

    pub(crate) fn push_policy(&self) -> EndpointPolicy {
        let Push { allow_hosts, allow_networks, .. } = self.file.push.clone();
        EndpointPolicy { hosts: allow_hosts, networks: allow_networks }
    }

    /// The node core's settings.
    pub fn node(&self, key: DirectoryKey) -> node::Settings {
        let File { cluster, archive, files, .. } = &self.file;
        // Frames grow with the square of the nodes.
        let least_ms = if self.federation.nodes.len() > 12 { 10 } else { 0 };
        let pulse_ms = cluster.pulse_ms.max(least_ms);
        node::Settings {
            layout: self.federation.layout(),
            regions: self.federation.regions.clone(),
            keys: DirectoryKeys { trust: self.federation.trust(), key },
            gateways: self.gateways().into(),
            pulse_ms: pulse_ms..=cluster.longest_pulse_ms.max(pulse_ms),
            snapshot_bytes: (cluster.snapshot_kib as usize) << 10,
            flight_time: Duration::from_millis(self.file.limits.flight_ms.into()),
            flight_messages: self.file.limits.flight_messages,
            uncommitted_bytes: (cluster.uncommitted_kib as usize) << 10,
            backlog_bytes: ((archive.backlog_mib as usize) << 20)
                .max((archive.seal_kib as usize) << 11),
            files: files.clone(),
            stamp_key: hawser_sequencer::StampKey(rand::random()),
            daily_bytes: u64::from(archive.person_mib_per_day) << 20,
            group_bytes_per_s: (u64::from(self.file.limits.request_kib_per_s) << 10) / 8,
            archive: hawser_archive::Config {
                seal_bytes: (archive.seal_kib as usize) << 10,
                seal_age: Duration::from_secs(archive.seal_age_s.into()),
                recent_bytes: (archive.recent_mib as usize) << 20,
                cache_bytes: (archive.cache_mib as usize) << 20,
                blob_cache_bytes: (archive.file_cache_mib as usize) << 20,
                keeper_bytes: u64::from(archive.keeper_mib) << 20,
                keeper_age: Duration::from_hours(archive.keeper_hours.into()),
                presume_lost_after: Duration::from_secs(archive.presume_lost_s.into()),
                repair_bytes_per_s: u64::from(archive.repair_mib_per_s) << 20,
                is_disk_suspect: hawser_cluster::Driver::has_damaged_log(&self.log_dir()),
                scrub_bytes_per_s: u64::from(archive.scrub_mib_per_s) << 20,
                ..Default::default()
            },
        }
    }

    /// The settings of one gateway.
    pub fn gateway(&self, index: u8) -> gateway::Settings {
        gateway::Settings {
            index,
            node: self.file.name.clone(),
            trust: self.federation.trust(),
            connections: self.file.limits.connections,
            limits: self.file.limits.clone(),
        }
    }
}

impl File {
    /// Returns the node's id, or says what is wrong, naming the key.
    fn check(&self, federation: &Federation) -> Result<u16, String> {
        let id = |name: &str| federation.node(name).map(|it| it.id);
        let Self { limits, cluster, archive, threads, files, .. } = self;
        check_dial(&self.dial, federation)?;
        check_serving(&self.log, &self.web, self.listen.devices, limits, threads.rest_us)?;
        let any = u32::MAX.into();
        let elections = 3 * u64::from(cluster.heartbeat_ms)..=any;
        check_ranges([
            ("cluster.pulse_ms", cluster.pulse_ms.into(), 0..=1000),
            ("cluster.longest_pulse_ms", cluster.longest_pulse_ms.into(), 0..=1000),
            ("cluster.heartbeat_ms", cluster.heartbeat_ms.into(), 1..=60_000),
            ("cluster.election_timeout_ms", cluster.election_timeout_ms.into(), elections),
            ("cluster.snapshot_kib", cluster.snapshot_kib.into(), 1..=any),
            ("cluster.uncommitted_kib", cluster.uncommitted_kib.into(), 1..=any),
            ("files.person_mib_per_day", files.person_mib_per_day.into(), 1..=any),
            ("files.upload_mib", files.upload_mib.into(), 1..=any),
            ("archive.file_cache_mib", archive.file_cache_mib.into(), 2..=any),
            ("archive.keeper_hours", archive.keeper_hours.into(), 1..=any),
            ("archive.seal_kib", archive.seal_kib.into(), 1..=1 << 20),
            ("archive.person_mib_per_day", archive.person_mib_per_day.into(), 1..=any),
            ("archive.repair_mib_per_s", archive.repair_mib_per_s.into(), 1..=any),
            ("archive.scrub_mib_per_s", archive.scrub_mib_per_s.into(), 1..=any),
        ])?;
        let problem =
            || format!("`name` \"{}\" is not in {}", self.name, self.federation.display());
        id(&self.name).ok_or_else(problem)
    }
}

fn check_dial(dial: &BTreeMap<String, String>, federation: &Federation) -> Result<(), String> {
    for (name, address) in dial {
        federation.node(name).ok_or(format!("`dial.{name}` is not a node of the federation"))?;
        split_address(address).ok_or(format!("`dial.{name}` must be host:port"))?;
    }
    Ok(())
}

/// Checks the settings that relays and edges have in common.
fn check_serving(
    log: &Log,
    web: &Web,
    devices: SocketAddr,
    limits: &Limits,
    rest_us: u32,
) -> Result<(), String> {
    if log.level.parse::<tracing::Level>().is_err() {
        return Err("`log.level` must be error, warn, info or debug".into());
    }
    if web.plain && !devices.ip().is_loopback() {
        return Err("`web.plain` needs `listen.devices` to be a loopback address".into());
    }
    if web.certificate.is_some() != web.key.is_some() {
        return Err("`web.certificate` and `web.key` go together".into());
    }
    let any = u32::MAX.into();
    check_ranges([
        ("threads.rest_us", rest_us.into(), 0..=100_000),
        ("limits.connections", limits.connections as u64, 1..=10_000_000),
        ("limits.handshakes", limits.handshakes as u64, 1..=any),
        ("limits.connections_per_device", limits.connections_per_device as u64, 1..=any),
        ("limits.subscriptions", limits.subscriptions as u64, 1..=8192),
        ("limits.requests_per_s", limits.requests_per_s.into(), 1..=any),
        ("limits.request_kib_per_s", limits.request_kib_per_s.into(), 1..=any),
        ("limits.file_kib_per_s", limits.file_kib_per_s.into(), 1..=any),
        ("limits.burst_s", limits.burst_s.into(), 1..=any),
        ("limits.flight_ms", limits.flight_ms.into(), 1..=any),
        ("limits.flight_messages", limits.flight_messages as u64, 1..=1 << 30),
        ("limits.handshake_s", limits.handshake_s.into(), 1..=any),
        ("limits.idle_s", limits.idle_s.into(), 1..=any),
        ("limits.page_cache_mib", limits.page_cache_mib as u64, 0..=any),
    ])
}

fn check_ranges<const N: usize>(keys: [(&str, u64, RangeInclusive<u64>); N]) -> Result<(), String> {
    for (key, value, range) in keys {
        if !range.contains(&value) {
            let (least, most) = range.into_inner();
            return Err(format!("`{key}` must be from {least} to {most}, not {value}"));
        }
    }
    Ok(())
}

/// Reads `[dial]`, where a setting also lands if it is uncommented without its heading.
fn addresses<'de, D: Deserializer<'de>>(table: D) -> Result<BTreeMap<String, String>, D::Error> {
    let address = |(key, value)| match value {
        toml::Value::String(address) => Ok((key, address)),
        _ => Err(Error::custom(format!(
            "`{key}` needs its table's heading above it, uncommented: `[dial]` takes only addresses"
        ))),
    };
    toml::Table::deserialize(table)?.into_iter().map(address).collect()
}

/// `chosen`, or if that is zero, one for every `share` cores.
fn or_cores(chosen: u8, share: usize, most: usize) -> u8 {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    if chosen == 0 { (cores / share).clamp(1, most) as u8 } else { chosen }
}
