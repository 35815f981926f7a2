//! One relay or edge, through all its lives.

use std::fs::{self, OpenOptions};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use hawser_checker::Footprint;
use hawser_relay::federation::NodePlan;
use hawser_workload::Region;

use super::disk::Disk;
use super::shim::{self, Ailment, Shim};
use crate::cores::Cores;
use crate::process::{Process, Usage};

/// How every node is started.
pub(super) struct Launcher {
    pub(super) binary: PathBuf,
    pub(super) cores: Cores,
    pub(super) shim: Shim,
    /// The shim is loaded only for what the workload needs of it.
    pub(super) watch_disk: bool,
    pub(super) move_clock: bool,
    pub(super) ails: bool,
}

pub(super) enum Role {
    Relay,
    /// With its cores, unless they are the relays'.
    Edge(Option<Cores>),
}

pub(super) struct Node {
    role: Role,
    pub(super) name: String,
    pub(super) region: Region,
    pub(super) admin: SocketAddr,
    devices: SocketAddr,
    pub(super) disk: Disk,
    config: PathBuf,
    log: PathBuf,
    launcher: Arc<Launcher>,
    life: Mutex<Life>,
}

#[derive(Default)]
struct Life {
    process: Option<Process>,
    /// Earlier processes' CPU time, and the largest of their peaks.
    spent: Usage,
    unplanned_exits: u32,
    /// Whether it has an ailment on which it ought to exit with an error.
    doomed: bool,
    /// Whether a fault has frozen its process.
    frozen: bool,
}

impl Node {
    /// A node whose files are all beside its `config`.
    pub(super) fn new(
        role: Role,
        plan: &NodePlan,
        region: Region,
        config: PathBuf,
        launcher: Arc<Launcher>,
    ) -> io::Result<Self> {
        let (name, admin, log) =
            (plan.name.clone(), plan.listen_admin, config.with_file_name("log"));
        let disk = Disk::new(config.parent().expect("a file is in a directory"))?;
        let (devices, life) = (plan.listen_devices, Mutex::default());
        Ok(Self { role, name, region, admin, devices, disk, config, log, launcher, life })
    }

    pub(super) fn home(&self) -> &Path {
        self.config.parent().expect("a file is in a directory")
    }

    fn life(&self) -> MutexGuard<'_, Life> {
        self.life.lock().expect("a panic ends the process")
    }

    pub(super) fn start(&self) -> io::Result<()> {
        let Launcher { binary, cores, shim, watch_disk, move_clock, ails } = &*self.launcher;
        let log = OpenOptions::new().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(binary);
        let (verb, cores) = match &self.role {
            Role::Relay => ("relay", cores),
            Role::Edge(own) => ("edge", own.as_ref().unwrap_or(cores)),
        };
        command.arg(verb).arg("--config").arg(&self.config);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        if *watch_disk {
            shim.watch_disk(&mut command, &self.disk.journal());
        }
        if *move_clock {
            shim.follow_clock(&mut command);
        }
        if *ails {
            shim.follow_ailments(&mut command, &self.ailments())?;
        }
        self.life().process = Some(Process::spawn(command, cores)?);
        Ok(())
    }

    fn ailments(&self) -> PathBuf {
        self.config.with_file_name("ailments")
    }

    pub(super) fn set_ailing(&self, ailment: Ailment, on: bool) -> io::Result<()> {
        if ailment.is_fatal() {
            self.life().doomed = on;
        }
        ailment.set(on, &self.ailments())
    }

    pub(super) fn delay_syncs(&self, delay: Duration) -> io::Result<()> {
        if self.launcher.ails { shim::delay_syncs(delay, &self.ailments()) } else { Ok(()) }
    }

    pub(super) fn kill(&self) {
        self.is_running();
        self.life().bury();
    }

    pub(super) fn freeze(&self) {
        let mut life = self.life();
        life.frozen = true;
        life.process.iter().for_each(Process::freeze);
    }

    pub(super) fn thaw(&self) {
        self.life().frozen = false;
        self.set_scheduled(true);
    }

    /// Gives its process the processor, or takes it away. A frozen one stays frozen.
    pub(super) fn set_scheduled(&self, is_scheduled: bool) {
        let life = self.life();
        let runs = is_scheduled && !life.frozen;
        life.process.iter().for_each(if runs { Process::thaw } else { Process::freeze });
    }

    /// Whether it has a process, frozen or not. One that ended by itself is counted, and stays down.
    pub(super) fn is_running(&self) -> bool {
        let mut life = self.life();
        let last_usage = life.usage();
        if let Some(status) = life.process.as_mut().and_then(Process::ended) {
            (life.process, life.spent) = (None, last_usage);
            if !(life.doomed && status.code() == Some(1)) {
                life.unplanned_exits += 1;
                eprintln!("\n{} ended by itself ({status}):\n{}", self.name, self.last_words());
            }
        }
        life.process.is_some()
    }

    fn last_words(&self) -> String {
        let log = String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(8)..].join("\n")
    }

    pub(super) fn pid(&self) -> Option<u32> {
        self.life().process.as_ref().map(|process| process.child.id())
    }

    pub(super) fn cpu(&self) -> Duration {
        self.life().usage().cpu
    }

    pub(super) fn peak_rss_bytes(&self) -> u64 {
        self.life().usage().peak_rss_bytes
    }

    pub(super) fn footprint(&self) -> Footprint {
        let [(history_files, history_bytes), (key_history_files, key_history_bytes)] =
            self.disk.usage_by_tier("archive");
        let (log_files, log_bytes) = self.disk.usage("log");
        let files = history_files + log_files;
        let life = self.life();
        let process = life.process.as_ref();
        let rss_bytes = process.map_or(0, Process::rss_bytes);
        Footprint {
            rss_bytes,
            history_bytes,
            key_history_bytes,
            key_history_files,
            log_bytes,
            files,
            open_files: process.map_or(0, |it| it.open_files(self.devices)),
        }
    }

    pub(super) fn unplanned_exits(&self) -> u32 {
        self.life().unplanned_exits
    }
}

impl Life {
    fn usage(&self) -> Usage {
        let now = self.process.as_ref().map(Process::usage).unwrap_or_default();
        let peak_rss_bytes = self.spent.peak_rss_bytes.max(now.peak_rss_bytes);
        Usage { cpu: self.spent.cpu + now.cpu, peak_rss_bytes }
    }

    fn bury(&mut self) {
        self.spent = self.usage();
        (self.process, self.frozen) = (None, false);
    }
}
