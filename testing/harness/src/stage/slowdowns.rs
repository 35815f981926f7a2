//! The faults that only slow a node. They may overlap, and the worst of each kind then holds.

use std::io;
use std::sync::Mutex;
use std::time::Duration;

use hawser_workload::{Fault, FaultKind};

use super::local::Stage;

/// A node with a slow processor runs for this long at a time, and is stopped in between.
pub(super) const TIME_SLICE: Duration = Duration::from_millis(2);

/// Those in force, each with one of its victims.
#[derive(Default)]
pub(super) struct Slowdowns(Mutex<Vec<(usize, Fault)>>);

impl Slowdowns {
    pub(super) fn begin(&self, stage: &Stage, fault: &Fault, victim: usize) -> io::Result<()> {
        self.change(stage, victim, |all| all.push((victim, fault.clone())))
    }

    pub(super) fn end(&self, stage: &Stage, fault: &Fault, victim: usize) -> io::Result<()> {
        self.change(stage, victim, |all| all.retain(|it| (it.0, &it.1) != (victim, fault)))
    }

    fn change(
        &self,
        stage: &Stage,
        victim: usize,
        edit: impl FnOnce(&mut Vec<(usize, Fault)>),
    ) -> io::Result<()> {
        let mut all = self.0.lock().expect("a panic ends the process");
        edit(&mut all);
        let of_kind =
            |kind| all.iter().filter(move |it| it.0 == victim && it.1.kind == kind).map(|it| &it.1);
        let factor = of_kind(FaultKind::SlowNetwork).map(|it| it.factor).fold(1.0, f64::max);
        stage.network.weather().stretch(victim, factor);
        let sync = of_kind(FaultKind::SlowDisk).map(|it| it.sync).max();
        stage.nodes[victim].delay_syncs(sync.unwrap_or_default())
    }
}
