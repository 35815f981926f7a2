//! A federation made by `hawser init`, with each relay a process of its own.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Output};
use std::time::{Duration, Instant};

use hawser_protocol::GroupId;
use hawser_protocol::wire::Invitation;
use hawser_relay::federation::Federation;
use serde_json::Value;
use tempfile::TempDir;

pub(crate) const HAWSER: &str = env!("CARGO_BIN_EXE_hawser");
/// Far longer than anything should take, even on a busy machine.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

pub(crate) struct Fleet {
    pub(crate) federation: Federation,
    pub(crate) dir: TempDir,
    /// A loopback address of its own, so that no port is contended.
    host: String,
    processes: Vec<Option<Child>>,
}

impl Fleet {
    /// Relays that are ready, one to a region, with `tables` added to each one's config.
    pub(crate) fn start(count: usize, tables: &str) -> Self {
        let mut fleet = Self::init(count, tables);
        (0..count).for_each(|node| fleet.launch(node));
        (0..count).for_each(|node| fleet.await_ready(node));
        fleet
    }

    pub(crate) fn init(count: usize, tables: &str) -> Self {
        let [a, b, c] = [0; 3].map(|_| rand::random_range(1..255));
        let (dir, host) = (TempDir::new().unwrap(), format!("127.{a}.{b}.{c}"));
        let nodes = (0..count).map(|it| format!("--node=n{it},r{it},{host}:{}", 7400 + 10 * it));
        let init =
            Command::new(HAWSER).args(["init", "--name=test"]).arg(dir.path()).args(nodes).output();
        assert!(init.as_ref().unwrap().status.success(), "{init:?}");
        let federation = Federation::load(&dir.path().join("federation.toml")).unwrap();
        let fleet = Self { federation, dir, host, processes: (0..count).map(|_| None).collect() };
        for node in 0..count {
            let mut config =
                File::options().append(true).open(fleet.path(node, "relay.toml")).unwrap();
            writeln!(config, "[threads]\ngateways = 2\nworkers = 1\n{tables}").unwrap();
        }
        fleet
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

    pub(crate) fn invite(&self, args: &[&str]) -> Invitation {
        let output = self.hawser(&[&["invite"], args].concat());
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
        let process = self.processes[node].as_mut().unwrap();
        let status = eventually("the relay to exit", || process.try_wait().unwrap());
        self.processes[node] = None;
        status
    }

    /// The status code and body of an administrative request.
    pub(crate) fn get(&self, node: usize, path: &str) -> Option<(u16, String)> {
        let mut socket = TcpStream::connect(format!("{}:{}", self.host, 7402 + 10 * node)).ok()?;
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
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

    pub(crate) fn metric(&self, node: usize, name: &str) -> u64 {
        let (_, text) = self.get(node, "/metrics").unwrap();
        let prefix = format!("hawser_{name} ");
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
            let log = fs::read_to_string(self.path(node, "log.txt")).unwrap_or_default();
            eprintln!("--- n{node}\n{log}");
        }
        assert!(!died || std::thread::panicking(), "a relay exited by itself");
    }
}

#[track_caller]
pub(crate) fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
