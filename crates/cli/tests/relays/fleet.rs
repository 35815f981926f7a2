//! A federation made by `hawser init`, with each relay a process of its own.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output};
use std::sync::LazyLock;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use hawser_protocol::GroupId;
use hawser_protocol::wire::Invitation;
use hawser_relay::federation::Federation;
use serde_json::Value;
use tempfile::TempDir;

pub(crate) const HAWSER: &str = env!("CARGO_BIN_EXE_hawser");
/// Far longer than anything should take, even on a busy machine.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);

/// Settings under which history is soon nowhere but in the archive's fragments.
pub(crate) const FORGETFUL: &str = "[limits]\npage_cache_mib = 0\nrequest_kib_per_s = 999999
[cluster]\nsnapshot_kib = 1\ntrim_delay_s = 0
[archive]\nrecent_mib = 0\ncache_mib = 1\nkeeper_mib = 0\nseal_age_s = 1\n";

/// Takes any restart for a possible restore, as by default. Other fleets trust their disks, so that
/// they can grow, and be invited to, with no operator's word.
pub(crate) const ATTENDED: &str = "# list_lifetime_s is unset\n";
/// The same with room to grow, so that every cold start waits for the operator.
pub(crate) const UNCAPPED: &str = "[cluster]\nplanned_nodes = 40\n# list_lifetime_s is unset\n";

/// Fleets take loopback addresses in turn, from a random place below those of the load harness.
static NEXT_HOST: LazyLock<AtomicU32> =
    LazyLock::new(|| AtomicU32::new(127 << 24 | rand::random_range(1 << 16..127 << 16)));

pub(crate) struct Fleet {
    pub(crate) federation: Federation,
    pub(crate) dir: TempDir,
    /// What every relay and member is started with.
    pub(crate) environment: Vec<(&'static str, PathBuf)>,
    tables: String,
    confirms_leaps: bool,
    /// The handles that have an account.
    invited: Mutex<BTreeSet<String>>,
    /// A loopback address of its own, so that no port is contended.
    host: String,
    processes: Vec<Option<Child>>,
}

impl Fleet {
    /// Relays that are ready, one to a region, with `tables` added to each one's config.
    pub(crate) fn start(count: usize, tables: &str) -> Self {
        Self::init(count, tables).launched()
    }

    pub(crate) fn init(count: usize, tables: &str) -> Self {
        Self::init_in(count, count, tables)
    }

    /// Relays that take the regions in turn.
    pub(crate) fn init_in(count: usize, regions: usize, tables: &str) -> Self {
        let host = Ipv4Addr::from_bits(NEXT_HOST.fetch_add(1, Ordering::Relaxed));
        let (dir, host) = (TempDir::new().unwrap(), host.to_string());
        let nodes = (0..count).map(|it| format!("--node={}", spec(it, regions, &host)));
        let init =
            Command::new(HAWSER).args(["init", "--name=test"]).arg(dir.path()).args(nodes).output();
        assert!(init.as_ref().unwrap().status.success(), "{init:?}");
        let federation = Federation::load(&dir.path().join("federation.toml")).unwrap();
        let (environment, processes, invited, confirms_leaps) = Default::default();
        let mut fleet = Self {
            federation,
            dir,
            environment,
            tables: tables.into(),
            confirms_leaps,
            host,
            processes,
            invited,
        };
        (0..count).for_each(|node| fleet.configure(node));
        fleet
    }

    /// The relays of a federation that is already laid out and configured.
    pub(crate) fn in_folder(dir: TempDir) -> Self {
        let host = Ipv4Addr::from_bits(NEXT_HOST.fetch_add(1, Ordering::Relaxed)).to_string();
        let federation = Federation::load(&dir.path().join("federation.toml")).unwrap();
        let processes = federation.nodes.iter().map(|_| None).collect();
        let (environment, tables, invited, confirms_leaps) = Default::default();
        Self { federation, dir, environment, tables, confirms_leaps, host, processes, invited }
    }

    fn configure(&mut self, node: usize) {
        let mut config = File::options().append(true).open(self.path(node, "relay.toml")).unwrap();
        let unattended = "[cluster]\nlist_lifetime_s = 0";
        let tables = match &self.tables {
            it if it.contains("list_lifetime_s") => it.clone(),
            it if it.contains("[cluster]") => it.replace("[cluster]", unattended),
            it => format!("{it}\n{unattended}"),
        };
        writeln!(config, "[threads]\ngateways = 2\nworkers = 1\n{tables}").unwrap();
        // The usual reserve, a share of the whole disk, may be more than a workstation has free.
        if !self.tables.contains("[disk]") {
            writeln!(config, "[disk]\nreserve_mib = 6").unwrap();
        }
        self.processes.push(None);
    }

    pub(crate) fn launched(mut self) -> Self {
        (0..self.processes.len()).for_each(|node| self.launch(node));
        (0..self.processes.len()).for_each(|node| self.await_resumed(node));
        self
    }

    /// Waits until a relay is ready, and tells the cluster that it was not restored if it asks.
    pub(crate) fn await_resumed(&self, node: usize) {
        eventually("the relay to be ready", || {
            let (status, why) = self.get(node, "/readyz")?;
            let is_held = status == 200 && self.status(node)["invitations_held"] == true;
            if why.contains("admin resume") || is_held {
                let mut command = self.admin_command(&["resume", "--keep-invitations"]);
                let output = command.envs(self.environment.clone()).output().unwrap();
                assert!(output.status.success(), "{output:?}");
            }
            (status == 200).then_some(())
        });
        self.confirm_leap();
    }

    /// Certifies the next relay and starts it, but does not add it.
    pub(crate) fn spare(&mut self) {
        self.spare_at(self.processes.len());
    }

    /// The same, at the addresses of the node numbered `place`.
    pub(crate) fn spare_at(&mut self, place: usize) {
        let node = self.processes.len();
        let spec = spec(node, self.federation.regions.len(), &self.host);
        self.admin(&["certify", &spec.replace(&self.address(node), &self.address(place))]);
        self.federation = Federation::load(&self.dir.path().join("federation.toml")).unwrap();
        self.configure(node);
        self.launch(node);
        eventually("the new relay", || self.get(place, "/healthz"));
    }

    /// Has the processes that start from now on follow [`Self::skip_to`], by the harness's shim. The
    /// operator's clock does too, and she confirms each leap.
    pub(crate) fn with_movable_clock(mut self) -> Self {
        self.confirms_leaps = true;
        self.with_wrong_clock()
    }

    /// The same, but nobody confirms any.
    pub(crate) fn with_wrong_clock(mut self) -> Self {
        let [library, clock] = ["shim.so", "clock"].map(|name| self.dir.path().join(name));
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/harness/shim/shim.c");
        let flags = ["-shared", "-fPIC", "-U_FORTIFY_SOURCE", source, "-ldl", "-o"];
        assert!(Command::new("cc").args(flags).arg(&library).status().unwrap().success());
        fs::write(&clock, [0; 8]).unwrap();
        let earlier = self.environment.extract_if(.., |it| it.0 == "LD_PRELOAD").map(|it| it.1);
        let libraries = std::env::join_paths(earlier.chain([library])).unwrap();
        self.environment.extend([("LD_PRELOAD", libraries.into()), ("HAWSER_SHIM_CLOCK", clock)]);
        self
    }

    /// Puts every clock this many days ahead of the true time.
    pub(crate) fn skip_to(&self, days: f64) {
        let clock = File::options().write(true).open(self.dir.path().join("clock")).unwrap();
        clock.write_all_at(&((days * 86_400e9) as i64).to_ne_bytes(), 0).unwrap();
        self.confirm_leap();
    }

    /// Plays the operator, until each relay that takes devices has seen the clocks and goes by them.
    fn confirm_leap(&self) {
        let running = self.processes.iter().enumerate().filter(|(_, it)| it.is_some());
        for (node, _) in running.filter(|_| self.confirms_leaps) {
            eventually("the time to be confirmed", || {
                let Some((200, page)) = self.get(node, "/status") else { return Some(()) };
                let status: Value = serde_json::from_str(&page).unwrap();
                let ms = |name: &str| status[name].as_u64().unwrap();
                if ms("unconfirmed_leap_ms") > 0 {
                    let mut command = self.admin_command(&["confirm-time"]);
                    command.envs(self.environment.clone()).output().unwrap();
                }
                (status["serving"] != true || ms("clock_ms") < ms("time_ms") + 60_000).then_some(())
            });
        }
    }

    /// The address for devices that the node with this number has, or would have.
    pub(crate) fn address(&self, node: usize) -> String {
        format!("{}:{}", self.host, 7400 + 10 * node)
    }

    /// Has a node listen, when it next starts, where the node numbered `place` would.
    pub(crate) fn relocate(&self, node: usize, place: usize) {
        let config = fs::read_to_string(self.path(node, "relay.toml")).unwrap();
        let config = config.replace(&format!(":74{node}"), &format!(":74{place}"));
        fs::write(self.path(node, "relay.toml"), config).unwrap();
    }

    pub(crate) fn admin_address(&self, node: usize) -> String {
        format!("{}:{}", self.host, 7402 + 10 * node)
    }

    pub(crate) fn log(&self, node: usize) -> String {
        fs::read_to_string(self.path(node, "log.txt")).unwrap_or_default()
    }

    pub(crate) fn path(&self, node: usize, name: &str) -> PathBuf {
        self.dir.path().join(format!("nodes/n{node}/{name}"))
    }

    /// Runs `hawser` in the federation's directory.
    pub(crate) fn hawser(&self, args: &[&str]) -> Output {
        Command::new(HAWSER)
            .args(args)
            .env_remove("HAWSER_FEDERATION")
            .current_dir(&self.dir)
            .output()
            .unwrap()
    }

    /// `hawser admin`, which would otherwise wait for ever for a change that cannot finish.
    fn admin_command(&self, args: &[&str]) -> Command {
        let mut command = Command::new("timeout");
        command.args([&(3 * TIMEOUT).as_secs().to_string(), HAWSER, "admin"]).args(args);
        command.env_remove("HAWSER_FEDERATION").current_dir(&self.dir);
        command
    }

    fn run_admin(&self, args: &[&str]) -> Output {
        self.admin_command(args).output().unwrap()
    }

    /// What a `hawser admin` that must succeed prints.
    #[track_caller]
    pub(crate) fn admin(&self, args: &[&str]) -> String {
        let output = self.run_admin(args);
        assert!(output.status.success(), "{args:?}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub(crate) fn admin_refuses(&self, args: &[&str], saying: &str) {
        let output = self.run_admin(args);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(saying), "{args:?}: {output:?}");
    }

    pub(crate) fn invite(&self, args: &[&str]) -> Invitation {
        let is_new = self.invited.lock().unwrap().insert(args[0].into());
        let flag: &[&str] = if is_new { &[] } else { &["--another-device"] };
        let output = self.hawser(&[&["invite"], args, flag].concat());
        String::from_utf8_lossy(&output.stdout).parse().unwrap_or_else(|_| panic!("{output:?}"))
    }

    pub(crate) fn launch(&mut self, node: usize) {
        self.launch_after(node, ":");
    }

    /// Starts a relay from a shell that has first run `prelude`.
    pub(crate) fn launch_after(&mut self, node: usize, prelude: &str) {
        let log =
            File::options().create(true).append(true).open(self.path(node, "log.txt")).unwrap();
        let mut command = Command::new("sh");
        command.envs(self.environment.clone());
        command.args(["-c", &format!("{prelude} && exec \"$0\" relay --config \"$1\""), HAWSER]);
        self.processes[node] =
            Some(command.arg(self.path(node, "relay.toml")).stderr(log).spawn().unwrap());
    }

    pub(crate) fn signal(&self, node: usize, signal: &str) {
        let id = self.processes[node].as_ref().unwrap().id();
        assert!(
            Command::new("sh")
                .args(["-c", &format!("kill -{signal} {id}")])
                .status()
                .unwrap()
                .success()
        );
    }

    /// Sends a signal, and waits for the relay to exit.
    pub(crate) fn end(&mut self, node: usize, signal: &str) -> ExitStatus {
        self.signal(node, signal);
        eventually("the relay to exit", || self.exit(node))
    }

    /// How a relay ended, if it has.
    pub(crate) fn exit(&mut self, node: usize) -> Option<ExitStatus> {
        let status = self.processes[node].as_mut().unwrap().try_wait().unwrap()?;
        self.processes[node] = None;
        Some(status)
    }

    /// The status code and body of an administrative request.
    pub(crate) fn get(&self, node: usize, path: &str) -> Option<(u16, String)> {
        let mut socket = TcpStream::connect(self.admin_address(node)).ok()?;
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).ok()?;
        let mut response = String::new();
        socket.read_to_string(&mut response).ok()?;
        Some((response.get(9..12)?.parse().ok()?, response.split_once("\r\n\r\n")?.1.into()))
    }

    pub(crate) fn await_ready(&self, node: usize) {
        eventually("readiness", || self.get(node, "/readyz").filter(|(status, _)| *status == 200));
    }

    pub(crate) fn status(&self, node: usize) -> Value {
        eventually("a status", || serde_json::from_str(&self.get(node, "/status")?.1).ok())
    }

    /// How the shard that orders a group looks from a node.
    pub(crate) fn shard(&self, node: usize, group: GroupId) -> Value {
        self.status(node)["shards"][usize::from(self.federation.layout().group_shard(group))].take()
    }

    pub(crate) fn leader(&self, asked: usize, group: GroupId) -> usize {
        eventually("a leader", || self.shard(asked, group)["leader"].as_str()?[1..].parse().ok())
    }

    pub(crate) fn resident_kib(&self, node: usize) -> u64 {
        let id = self.processes[node].as_ref().unwrap().id();
        let status = fs::read_to_string(format!("/proc/{id}/status")).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
        line.trim_end_matches("kB").trim().parse().unwrap()
    }

    pub(crate) fn descriptors(&self, node: usize) -> usize {
        let id = self.processes[node].as_ref().unwrap().id();
        fs::read_dir(format!("/proc/{id}/fd")).unwrap().count()
    }

    /// The files that are open in the one process which a relay starts.
    pub(crate) fn childs_files(&self, node: usize) -> Vec<PathBuf> {
        let parent = format!("PPid:\t{}\n", self.processes[node].as_ref().unwrap().id());
        let mut all = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path());
        let child = all
            .find(|it| fs::read_to_string(it.join("status")).is_ok_and(|it| it.contains(&parent)));
        let open = fs::read_dir(child.unwrap().join("fd")).unwrap().flatten();
        open.flat_map(|it| it.path().read_link()).collect()
    }

    /// The space that a folder of a node's data takes, in whole blocks.
    pub(crate) fn disk_bytes(&self, node: usize, folder: &str) -> u64 {
        disk_bytes(&self.path(node, "data").join(folder))
    }

    pub(crate) fn metrics(&self, node: usize) -> String {
        // A node that is too busy to be visited says 503.
        let page = || Some(self.get(node, "/metrics").unwrap()).filter(|(code, _)| *code != 503);
        eventually("the metrics", page).1
    }

    pub(crate) fn metric(&self, node: usize, name: &str) -> u64 {
        let (text, prefix) = (self.metrics(node), format!("hawser_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        let died = self.processes.iter_mut().flatten().any(|it| it.try_wait().unwrap().is_some());
        for process in self.processes.iter_mut().flatten() {
            drop((process.kill(), process.wait()));
        }
        for node in (0..self.processes.len()).filter(|_| died || std::thread::panicking()) {
            eprintln!("--- n{node}\n{}", self.log(node));
        }
        assert!(!died || std::thread::panicking(), "a relay exited by itself");
    }
}

fn spec(node: usize, regions: usize, host: &str) -> String {
    format!("n{node},r{},{host}:{}", node % regions, 7400 + 10 * node)
}

fn disk_bytes(path: &Path) -> u64 {
    let inside = fs::read_dir(path).into_iter().flatten().flatten();
    let own = path.metadata().map_or(0, |it| it.blocks() * 512);
    own + inside.map(|entry| disk_bytes(&entry.path())).sum::<u64>()
}

#[track_caller]
pub(crate) fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(began.elapsed() < TIMEOUT, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
