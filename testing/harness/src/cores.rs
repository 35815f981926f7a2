//! Lists of cores, as `taskset` writes them.

use std::str::FromStr;

use anyhow::ensure;
use rustix::thread::CpuSet;

/// The cores that a process is confined to. By default it is not confined.
#[derive(Clone, Default)]
pub(crate) struct Cores(pub(crate) Option<CpuSet>);

impl Cores {
    pub(crate) fn count(&self) -> usize {
        let all = || std::thread::available_parallelism().map_or(1, usize::from);
        self.0.as_ref().map_or_else(all, |set| set.count() as usize)
    }
}

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(list: &str) -> anyhow::Result<Self> {
        let mut set = CpuSet::new();
        for range in list.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last): (usize, usize) = (first.parse()?, last.parse()?);
            ensure!(first <= last && last < CpuSet::MAX_CPU, "{range} is no range of cores");
            (first..=last).for_each(|core| set.set(core));
        }
        Ok(Self(Some(set)))
    }
}
