//! Many seeds, on many threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use crate::coverage::Coverage;
use crate::run::run;
use crate::shape::Variant;
use crate::violation::Violation;

/// The sum of some runs.
#[derive(Debug, Default)]
pub struct Totals {
    /// How many have finished.
    pub runs: u64,
    /// The seeds that failed.
    pub failures: BTreeMap<u64, Violation>,
    /// What happened in those that passed.
    pub coverage: Coverage,
}

/// Runs every seed, and calls `watch` with each as it finishes.
pub fn sweep(
    seeds: Range<u64>,
    variant: Variant,
    threads: usize,
    watch: impl FnMut(u64, &Totals) + Send,
) -> Totals {
    const UNPOISONED: &str = "a run's panics are caught";
    let (seeds, shared) = (Mutex::new(seeds), Mutex::new((Totals::default(), watch)));
    let next = || seeds.lock().expect(UNPOISONED).next();
    let work = || {
        while let Some(seed) = next() {
            let outcome = run(seed, variant);
            let (totals, watch) = &mut *shared.lock().expect(UNPOISONED);
            totals.runs += 1;
            match outcome.violation {
                Some(violation) => drop(totals.failures.insert(seed, violation)),
                None => totals.coverage.merge(outcome.coverage),
            }
            watch(seed, totals);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    shared.into_inner().expect(UNPOISONED).0
}
