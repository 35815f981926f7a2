//! Child processes that cannot outlive us, and what the operating system says that they use.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;
use std::{fs, io, thread};

use rustix::process::{
    Pid, Resource, Rlimit, Signal, getrlimit, kill_process, set_parent_process_death_signal,
    setrlimit,
};
use rustix::thread::sched_setaffinity;

use crate::cores::Cores;

/// A child, killed when this is dropped or when we die, however we die.
pub(crate) struct Process {
    pub(crate) child: Child,
}

type Order = (Command, mpsc::Sender<io::Result<Child>>);

/// The kernel kills a child when the *thread* that started it ends, so one that never does starts
/// them all.
static PARENT: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
    let (sender, orders) = mpsc::channel::<Order>();
    thread::spawn(move || {
        for (mut command, answer) in orders {
            let _ = answer.send(command.spawn());
        }
    });
    sender
});

impl Process {
    /// Starts `command` on `cores`.
    #[expect(unsafe_code, reason = "only the child itself can ask to die with its parent")]
    pub(crate) fn spawn(mut command: Command, cores: &Cores) -> io::Result<Self> {
        let Cores(set) = cores.clone();
        // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
        unsafe {
            command.pre_exec(move || {
                set_parent_process_death_signal(Some(Signal::KILL))?;
                if let Some(set) = &set {
                    sched_setaffinity(None, set)?;
                }
                Ok(())
            });
        }
        let (answer, child) = mpsc::channel();
        PARENT
            .send((command, answer))
            .map_err(|_| io::Error::other("no thread starts children"))?;
        Ok(Self { child: child.recv().map_err(io::Error::other)?? })
    }

    pub(crate) fn freeze(&self) {
        let _ = kill_process(Pid::from_child(&self.child), Signal::STOP);
    }

    pub(crate) fn thaw(&self) {
        let _ = kill_process(Pid::from_child(&self.child), Signal::CONT);
    }

    /// How it ended, if it has.
    pub(crate) fn ended(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    pub(crate) fn rss_bytes(&self) -> u64 {
        memory_bytes(self.child.id(), "VmRSS:")
    }

    /// How many descriptors it has, apart from those that [`lasting`] leaves out.
    pub(crate) fn open_files(&self, devices: SocketAddr) -> u64 {
        let process = format!("/proc/{}", self.child.id());
        let descriptors = || -> HashSet<_> {
            let entries = fs::read_dir(format!("{process}/fd")).into_iter().flatten().flatten();
            entries.filter_map(|it| Some((it.path(), fs::read_link(it.path()).ok()?))).collect()
        };
        // Devices come and go while the table is read, so only what is open throughout counts.
        let before = descriptors();
        let table = fs::read_to_string(format!("{process}/net/tcp")).unwrap_or_default();
        let after = descriptors();
        let targets = before.intersection(&after).filter_map(|(_, target)| target.to_str());
        lasting(targets, &table, devices.port())
    }

    pub(crate) fn usage(&self) -> Usage {
        Usage::of(self.child.id())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// What a process has used so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    /// User and system time, over all its threads.
    pub(crate) cpu: Duration,
    pub(crate) peak_rss_bytes: u64,
}

impl Usage {
    pub(crate) fn own() -> Self {
        Self::of(std::process::id())
    }

    /// Zero for a process that is gone.
    fn of(pid: u32) -> Self {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        let after_name = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let ticks: u64 = after_name.skip(11).take(2).filter_map(|n| n.parse::<u64>().ok()).sum();
        Self {
            cpu: Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()),
            peak_rss_bytes: memory_bytes(pid, "VmHWM:"),
        }
    }
}

/// One of the sizes in a process's status, or zero if the process is gone.
fn memory_bytes(pid: u32, label: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix(label));
    line.and_then(|rest| rest.split_whitespace().next()?.parse::<u64>().ok()).unwrap_or(0) * 1024
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, one| Self {
            cpu: sum.cpu + one.cpu,
            peak_rss_bytes: sum.peak_rss_bytes + one.peak_rss_bytes,
        })
    }
}

/// Takes up the descriptors that the hard limit already allows us, and says how many that is.
pub(crate) fn descriptor_allowance() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Counts the descriptors whose number ought to be steady. That leaves out one for each established
/// connection to the devices' port in `table`, which is `/proc/net/tcp`, and one for each file of
/// the logs, whose size is judged apart.
fn lasting<'a>(targets: impl Iterator<Item = &'a str>, table: &str, devices: u16) -> u64 {
    let port = format!(":{devices:04X}");
    let device = |line: &str| match Vec::from_iter(line.split_whitespace().take(10))[..] {
        [_, local, _, "01", .., inode] if local.ends_with(&port) => {
            Some(format!("socket:[{inode}]"))
        }
        _ => None,
    };
    let connected: HashSet<_> = table.lines().filter_map(device).collect();
    let mut seen = HashSet::new();
    let counts = |target: &&'a str| {
        let is_log = target.ends_with(".raftlog") || target.ends_with(".rewrite");
        !((is_log || connected.contains(*target)) && seen.insert(*target))
    };
    targets.filter(counts).count() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_devices_that_are_connected_and_the_logs_own_files_go_uncounted() {
        let table = "0: 0100007F:4E20 0100007F:9000 01 0:0 0:0 0 0 0 11 1\n\
                     1: 0100007F:4E20 0100007F:9001 08 0:0 0:0 0 0 0 12 1\n\
                     2: 0100007F:4E21 0100007F:9002 01 0:0 0:0 0 0 0 13 1\n";
        let count = |targets: &[&str]| lasting(targets.iter().copied(), table, 20_000);
        assert_eq!(count(&["socket:[11]", "/log/1.raftlog", "/log/1.rewrite"]), 0);
        // Half closed, a peer's, and wholly closed.
        assert_eq!(count(&["socket:[12]", "socket:[13]", "socket:[14]"]), 3);
        assert_eq!(count(&["/log/1.raftlog", "/log/1.raftlog", "/log/2.raftlog (deleted)"]), 2);
    }
}
