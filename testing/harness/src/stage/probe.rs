//! One relay, as a benchmark sees it from outside.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use rustix::io::Errno;
use rustix::process::Pid;
use rustix::thread::sched_setaffinity;

use super::node::Node;
use super::status;
use crate::cores::Cores;

pub(crate) struct Probe<'a>(pub(super) &'a Node);

impl Probe<'_> {
    pub(crate) fn name(&self) -> &str {
        &self.0.name
    }

    pub(crate) fn leads_nothing(&self) -> bool {
        self.metric("hawser_led_shards ").is_ok_and(|shards| shards == 0)
    }

    /// How many it has applied.
    pub(crate) fn records(&self) -> anyhow::Result<u64> {
        self.metric("hawser_records_total ")
    }

    pub(crate) fn metric(&self, prefix: &str) -> anyhow::Result<u64> {
        let page = status::metrics(self.0.admin).context("the relay does not answer")?;
        let value = page.lines().find_map(|line| line.strip_prefix(prefix));
        Ok(value.with_context(|| format!("the relay has no metric {prefix}"))?.parse()?)
    }

    pub(crate) fn kill(&self) {
        self.0.kill();
    }

    pub(crate) fn restart(&self) -> std::io::Result<()> {
        self.0.kill();
        self.0.start()
    }

    pub(crate) fn while_paused<T>(&self, work: impl FnOnce() -> T) -> T {
        self.0.freeze();
        let outcome = work();
        self.0.thaw();
        outcome
    }

    /// Over all its threads, those that have ended included.
    pub(crate) fn cpu(&self) -> Duration {
        self.0.cpu()
    }

    /// Threads with one name are added together.
    pub(crate) fn cpu_by_thread(&self) -> BTreeMap<String, Duration> {
        let read = |(_, task): (Pid, PathBuf)| {
            let [name, times] =
                ["comm", "schedstat"].map(|it| fs::read_to_string(task.join(it)).ok());
            Some((name?.trim().to_owned(), times?.split(' ').next()?.parse().ok()?))
        };
        let mut times = BTreeMap::<_, Duration>::new();
        for (name, nanos) in self.threads().filter_map(read) {
            *times.entry(name).or_default() += Duration::from_nanos(nanos);
        }
        times
    }

    pub(crate) fn confine(&self, cores: &Cores) -> anyhow::Result<()> {
        let Cores(Some(set)) = cores else { return Ok(()) };
        self.threads().try_for_each(|(id, _)| match sched_setaffinity(Some(id), set) {
            Err(Errno::SRCH) => Ok(()),
            outcome => outcome.context("cannot confine the relay to those cores"),
        })
    }

    fn threads(&self) -> impl Iterator<Item = (Pid, PathBuf)> {
        let tasks = self.0.pid().and_then(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok());
        tasks.into_iter().flatten().flatten().filter_map(|task| {
            Some((Pid::from_raw(task.file_name().to_str()?.parse().ok()?)?, task.path()))
        })
    }
}
