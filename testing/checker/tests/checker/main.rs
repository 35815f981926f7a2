//! The checker against a perfect messenger's record: as it is, and with each bug planted in it.

mod figures;
mod laggards;
mod leaks;
mod model;
mod planted;
mod poisoned;

use std::path::Path;
use std::time::Duration;

use hawser_checker::{Event, Observations, Promise, Report, Summary, check};
use hawser_workload::{DeviceId, GroupId, Part, Plan, Time, Workload};

use crate::model::Line;

const EXCESS: Duration = Duration::from_millis(7);
/// The named group of `smoke.toml`.
const HALL: GroupId = GroupId(20);

fn smoke(settings: &[&str]) -> Plan {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/smoke.toml");
    let settings: Vec<String> = settings.iter().map(|setting| setting.to_string()).collect();
    Plan::new(Workload::load(&file, &settings).unwrap())
}

/// A run's record, open to tampering.
struct Run {
    plan: Plan,
    lines: Vec<Line>,
    observations: Observations,
    ended: Time,
}

impl Run {
    fn sound(settings: &[&str]) -> Self {
        let plan = smoke(settings);
        let lines = model::play(&plan, &|_, _| EXCESS);
        Self { ended: plan.limit(), plan, lines, observations: Observations::default() }
    }

    /// Records it from two processes, and checks it as one.
    fn whole(&self) -> Report {
        let dir = tempfile::tempdir().unwrap();
        for part in [0, 1].map(|index| Part { index, count: 2 }) {
            model::write(dir.path(), &self.plan, part, 2, &self.lines, self.ended);
        }
        Report::new(&check(dir.path(), &self.plan, Part::WHOLE, self.observations.clone()).unwrap())
    }

    /// Records and checks each part alone, and gives what each would send off.
    fn summaries(&self, count: u32) -> Vec<Summary> {
        let summary = |index| {
            let (dir, part) = (tempfile::tempdir().unwrap(), Part { index, count });
            let file = dir.path().join("summary");
            model::write(dir.path(), &self.plan, part, 1, &self.lines, self.ended);
            let summary = check(dir.path(), &self.plan, part, self.observations.clone()).unwrap();
            summary.save(&file).unwrap();
            Summary::load(&file).unwrap()
        };
        (0..count).map(summary).collect()
    }

    fn in_parts(&self) -> Report {
        Report::new(&Summary::merge(self.summaries(4)).unwrap())
    }

    /// The index of the first line in the hall that `matches`.
    fn find(&self, matches: impl Fn(&Line) -> bool) -> usize {
        self.lines.iter().position(|line| line.group == HALL && matches(line)).unwrap()
    }

    fn add(&mut self, t: Time, device: DeviceId, event: Event) {
        let index = self.lines.partition_point(|line| line.t <= t);
        self.lines.insert(index, Line { t, device, group: HALL, event });
    }
}

fn broken(report: &Report) -> Vec<Promise> {
    let mut promises: Vec<Promise> = report.violations().iter().map(|v| v.promise).collect();
    promises.dedup();
    promises
}

#[test]
fn a_sound_run_breaks_no_promise() {
    let churn =
        "churn.join=9000 churn.leave=4000 churn.remove=4000 churn.online_s=2 population.devices=70";
    let far = "cluster.rtt_ms=[70,80,150] cluster.client_rtt_ms=40 group.hall.tree=full";
    for settings in ["seed=1", "population.groups=300", churn, far, &format!("{churn} {far}")] {
        let run = Run::sound(&settings.split(' ').collect::<Vec<_>>());
        assert_eq!(run.whole().violations(), [], "{settings}");
        assert_eq!(run.in_parts().violations(), [], "{settings}");
    }
}

#[test]
fn a_summary_stays_small_however_widely_waits_vary() {
    let mut run = Run::sound(&["duration_s=40", "cluster.rtt_ms=[70,80,150]"]);
    let scattered = |at: Time, device: DeviceId| {
        let luck = (at.0.unsigned_abs() / 1000 + u64::from(device.0) * 7919) % 9973;
        Duration::from_micros(20_000_000 / (luck + 3))
    };
    run.lines = model::play(&run.plan, &scattered);
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("summary");
    Summary::merge(run.summaries(3)).unwrap().save(&file).unwrap();
    assert!(std::fs::metadata(file).unwrap().len() < 40_000);
}

#[test]
fn a_merge_needs_every_part_of_one_workload_once() {
    let parts = Run::sound(&[]).summaries(2);
    let foreign = Run::sound(&["seed=2"]).summaries(2);
    for wrong in
        [vec![&parts[0]], vec![&parts[0], &parts[1], &parts[1]], vec![&parts[0], &foreign[1]]]
    {
        assert!(Summary::merge(wrong.into_iter().cloned()).is_err());
    }
}

#[test]
fn a_record_that_is_cut_short_or_unfinished_is_an_error() {
    let (run, dir) = (Run::sound(&[]), tempfile::tempdir().unwrap());
    let fails = || check(dir.path(), &run.plan, Part::WHOLE, Observations::default()).is_err();
    assert!(fails());
    model::write(dir.path(), &run.plan, Part::WHOLE, 1, &run.lines, run.ended);
    assert!(!fails());
    let events = dir.path().join("record/0-of-1.0.events");
    let bytes = std::fs::read(&events).unwrap();
    std::fs::write(&events, &bytes[..bytes.len() - 1]).unwrap();
    assert!(fails());
    std::fs::write(&events, &bytes).unwrap();
    std::fs::remove_file(dir.path().join("record/0-of-1.clock")).unwrap();
    assert!(fails());
}

/// Bug I5.
#[test]
fn a_relay_that_exits_by_itself_fails_the_run() {
    let mut run = Run::sound(&[]);
    run.observations.relay.unplanned_exits = 1;
    assert_eq!(broken(&run.whole()), [Promise::AnyMinority]);
}
