//! The numbers that every form of the report shows, worked out once.

use hawser_workload::{ChangeKind, GroupId};

use super::days::{self, Day};
use super::judgement::{ending, evidence, judge, owed_after_overtime};
use super::units::grouped;
use crate::histogram::Spread;
use crate::laggards::{Laggard, SlowDelivery, Stall};
use crate::links::LinkWaits;
use crate::measures::{CommitCost, Counts, DeliveryWaits, SIZE_CLASSES, size_class};
use crate::observations::{Observations, Struck};
use crate::push::PushFigures;
use crate::summary::{Run, Summary};
use crate::violation::{Promise, Violation};

pub(super) struct Figures {
    pub(super) run: Run,
    /// Whether some parts of the run are left out.
    pub(super) partial: bool,
    pub(super) observed: Observations,
    pub(super) counts: Counts,
    pub(super) violations: Vec<Violation>,
    pub(super) promises: Vec<Standing>,
    pub(super) owed: u64,
    /// Whether the run is known to have forked, to have lost something, or only to be behind.
    pub(super) ending: Option<&'static str>,
    /// How many seconds the parts went on past the limit, if they did, and what was owed then.
    pub(super) overtime: Option<(f64, u64)>,
    /// Empty unless the run ended badly.
    pub(super) laggards: Vec<Laggard>,
    pub(super) slowest: Vec<SlowDelivery>,
    /// All groups; each size class; the unnamed groups; each named group.
    pub(super) deliveries: Vec<DeliveryRow>,
    pub(super) unwatched: Spread,
    pub(super) links: Vec<LinkWaits>,
    pub(super) changes: [(&'static str, Spread); 4],
    pub(super) catch_up: [(&'static str, Spread); 3],
    pub(super) morning: [(&'static str, Spread); 6],
    pub(super) lateness_p99_ms: f64,
    pub(super) held: Spread,
    pub(super) offline: [(&'static str, Spread); 3],
    /// One for each fault.
    stalls: Vec<Stall>,
    pub(super) moments: Vec<Moment>,
    /// Empty unless time was accelerated.
    pub(super) days: Vec<Day>,
    /// Each cost that did not level off in those.
    pub(super) growing: Vec<String>,
    pub(super) push: Option<PushFigures>,
    /// In order of group and epoch.
    commits: Vec<CommitCost>,
}

/// How one promise fared.
pub(super) struct Standing {
    pub(super) promise: Promise,
    pub(super) title: &'static str,
    pub(super) broken: u64,
    pub(super) evidence: Option<String>,
}

pub(super) struct DeliveryRow {
    pub(super) key: String,
    pub(super) wait: Spread,
    pub(super) excess: Spread,
}

/// One slice of the measured time.
pub(super) struct Moment {
    pub(super) at_s: f64,
    pub(super) wait: Spread,
    pub(super) slow: u64,
    pub(super) live_per_s: f64,
    pub(super) catch_up_per_s: f64,
}

impl Figures {
    pub(super) fn new(summary: &Summary) -> Self {
        let Summary { run, observations, .. } = summary;
        let measures = &summary.findings.measures;
        let (violations, owed) = judge(summary);
        let ending = ending(&violations, owed);
        let standing = |(promise, title)| Standing {
            promise,
            title,
            broken: violations.count(promise),
            evidence: evidence(summary, promise),
        };
        let slice_s = run.duration_s.max(1e-6) / measures.slices.len() as f64;
        let moments = measures.slices.iter().enumerate().map(|(index, slice)| Moment {
            at_s: (index as f64 + 0.5) * slice_s,
            wait: slice.waits.spread(),
            slow: slice.slow,
            live_per_s: slice.live as f64 / slice_s,
            catch_up_per_s: slice.catch_up as f64 / slice_s,
        });
        let days = (1..).zip(observations.days.iter().zip(&measures.slices));
        let days = Vec::from_iter(days.map(|(day, (footprint, slice))| Day {
            day,
            footprint: *footprint,
            deliveries: slice.live + slice.catch_up,
            wait_p50_ms: slice.waits.spread().p50,
            wait_p99_ms: slice.waits.spread().p99,
        }));
        let mut commits = measures.commits.clone();
        commits.sort_by_key(|commit| (commit.group, commit.epoch));
        Self {
            run: run.clone(),
            partial: summary.parts.len() < run.parts as usize,
            observed: observations.clone(),
            counts: measures.counts,
            violations: violations.list(),
            promises: Promise::TITLED.into_iter().map(standing).collect(),
            owed,
            ending,
            overtime: owed_after_overtime(summary)
                .map(|(_, owed)| (summary.overtime.lasted.as_secs_f64(), owed)),
            laggards: ending.map_or(Vec::new(), |_| summary.laggards.clone()),
            slowest: measures.slowest.0.clone(),
            deliveries: delivery_rows(run, &measures.deliveries),
            unwatched: measures.unwatched.spread(),
            links: measures.links.clone(),
            changes: ChangeKind::ALL.map(|k| (k.name(), measures.changes[k as usize].spread())),
            catch_up: [
                ("all", measures.catch_up.spread()),
                ("returning", measures.returning.spread()),
                ("newest", measures.newest.spread()),
            ],
            morning: measures.morning.rows(),
            lateness_p99_ms: measures.lateness.spread().p99,
            held: measures.held.spread(),
            offline: [
                ("catch_up", measures.offline_in_catch_up.spread()),
                ("change", measures.offline_in_change.spread()),
                ("delivery", measures.offline_in_delivery.spread()),
            ],
            stalls: measures.stalls.clone(),
            moments: moments.collect(),
            growing: days::growing(&days),
            push: None,
            days,
            commits,
        }
    }

    /// Each fault, and its stall.
    pub(super) fn faults(&self) -> impl Iterator<Item = (&Struck, &Stall)> {
        self.observed.faults.iter().zip(&self.stalls)
    }

    pub(super) fn commits(&self, group: GroupId) -> impl Iterator<Item = &CommitCost> + Clone {
        self.commits.iter().filter(move |commit| commit.group == group)
    }

    pub(super) fn uploads_per_rotation(&self) -> f64 {
        self.counts.rotation_uploads as f64 / self.counts.rotations.max(1) as f64
    }

    /// Over relays and edges together. `None` if their CPU time is not known.
    pub(super) fn deliveries_per_cpu_s(&self) -> Option<u64> {
        let deliveries = self.counts.live + self.counts.catch_up;
        let cpu_s = self.observed.relay.cpu_s + self.observed.edges.map_or(0.0, |it| it.cpu_s);
        (cpu_s > 0.0).then(|| (deliveries as f64 / cpu_s) as u64)
    }

    /// The run in one line.
    pub(super) fn setting(&self) -> String {
        let Run { devices, groups, nodes, duration_s, seed, scale, parts, .. } = self.run;
        let (devices, groups) = (grouped(devices.into()), grouped(groups.into()));
        let mut line = format!(
            "{devices} devices, {groups} groups, {nodes} relays, {duration_s} s, seed {seed}"
        );
        if scale != 1.0 {
            line += &format!(", scaled down by {scale}");
        }
        if parts > 1 {
            line += &format!(", in {parts} parts");
        }
        line
    }

    pub(super) fn has_failed_pushes(&self) -> bool {
        self.push.as_ref().is_some_and(PushFigures::has_failed)
    }

    /// The outcome in one line.
    pub(super) fn headline(&self) -> String {
        let broken = self.promises.iter().filter(|standing| standing.broken > 0);
        let broken: Vec<String> = broken.map(|standing| standing.promise.to_string()).collect();
        match (broken.is_empty(), self.partial) {
            (true, false) if self.observed.keyless => {
                "Every message arrived, once and in order".into()
            }
            (true, false) if self.has_failed_pushes() => "Some pushes were missed or stray".into(),
            (true, false) if !self.growing.is_empty() => {
                "Nothing was lost, but not every cost levelled off".into()
            }
            (true, false) if days::can_level_off(&self.days) => {
                "Every promise held, and every cost levelled off".into()
            }
            (true, false) => "Every promise held".into(),
            (true, true) => "Nothing broke among these parts; merge all for a verdict".into(),
            (false, _) => {
                let ending = self.ending.map(|word| format!(" ({word})")).unwrap_or_default();
                format!("Broken: {}{ending}", broken.join(", "))
            }
        }
    }
}

fn delivery_rows(run: &Run, measured: &[DeliveryWaits]) -> Vec<DeliveryRow> {
    let unnamed = SIZE_CLASSES.len();
    let class_of = |index: usize| {
        index.checked_sub(unnamed).map_or(index, |named| size_class(run.named[named].2))
    };
    let row = |key: &str, includes: &dyn Fn(usize) -> bool| {
        let mut sum = DeliveryWaits::default();
        (0..measured.len()).filter(|&i| includes(i)).for_each(|i| sum.merge(&measured[i]));
        DeliveryRow { key: key.into(), wait: sum.wait.spread(), excess: sum.excess.spread() }
    };
    let mut rows = vec![row("all", &|_| true)];
    rows.extend((0..).zip(SIZE_CLASSES).map(|(class, key)| row(key, &|i| class_of(i) == class)));
    rows.push(row("unnamed", &|i| i < unnamed));
    rows.extend((unnamed..).zip(&run.named).map(|(own, (_, name, _))| row(name, &|i| i == own)));
    rows
}
