//! The steps of a run, and what was measured in each.

use std::str::FromStr;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};

use anyhow::{Context, bail};

/// How long a step sends for, and how far apart steps begin, which lets queues empty.
const SENDING: Duration = Duration::from_secs(6);
const PERIOD: Duration = Duration::from_secs(9);

#[derive(Debug, Clone)]
pub(crate) struct Step {
    name: String,
    pub(crate) is_udp: bool,
    pub(crate) writes: f64,
    pub(crate) bytes: usize,
    pub(crate) log_bytes: f64,
    pub(crate) pulse: Duration,
}

impl FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let [transport @ ("tcp" | "udp"), writes, bytes, log_mb, pulse_ms] =
            Vec::from_iter(text.split(':'))[..]
        else {
            bail!("a step is tcp or udp, and four numbers");
        };
        Ok(Self {
            name: text.into(),
            is_udp: transport == "udp",
            writes: writes.parse()?,
            bytes: bytes.parse()?,
            log_bytes: log_mb.parse::<f64>()? * 1e6,
            pulse: Duration::from_millis(pulse_ms.parse::<std::num::NonZeroU64>()?.get()),
        })
    }
}

#[derive(Default)]
pub(crate) struct Tally {
    pub(crate) writes: u64,
    pub(crate) stamps: u64,
    pub(crate) echoes: Vec<Duration>,
    pub(crate) appends: Vec<Duration>,
}

pub(crate) struct Plan {
    start: Instant,
    steps: Vec<(Step, Mutex<Tally>)>,
}

impl Plan {
    pub(crate) fn new(start: SystemTime, steps: Vec<Step>) -> anyhow::Result<Self> {
        let wait = start.duration_since(SystemTime::now()).context("the start has passed")?;
        let steps = steps.into_iter().map(|step| (step, Mutex::default())).collect();
        Ok(Self { start: Instant::now() + wait, steps })
    }

    /// How long ago this time of the run was.
    pub(crate) fn since(&self, time: Duration) -> Duration {
        (self.start + time).elapsed()
    }

    /// That of the step which this time of the run is in.
    pub(crate) fn tally(&self, time: Duration) -> MutexGuard<'_, Tally> {
        self.steps[time.div_duration_f64(PERIOD) as usize].1.lock().expect("no holder panics")
    }

    /// Calls `act` on each pulse of each step, with the time at which it was due. Waits count from
    /// then. A sender that is still behind when its step ends drops the rest.
    pub(crate) fn each_pulse(
        &self,
        mut act: impl FnMut(&Step, Duration) -> io::Result<()>,
    ) -> io::Result<()> {
        for (index, (step, _)) in (0..).zip(&self.steps) {
            let (mut due, end) = (PERIOD * index, PERIOD * index + SENDING);
            while due.max(self.start.elapsed()) < end {
                self.sleep_until(due);
                act(step, due)?;
                due += step.pulse;
            }
        }
        Ok(())
    }

    /// Waits for the run's end, and prints a line of JSON for each step.
    pub(crate) fn report(&self) {
        self.sleep_until(PERIOD * self.steps.len() as u32);
        for (index, (step, _)) in (0..).zip(&self.steps) {
            let tally = &mut *self.tally(PERIOD * index);
            println!(
                r#"{{"step":"{}","writes":{},"lost":{:.4},"echo_ms":{:?},"append_ms":{:?}}}"#,
                step.name,
                tally.writes / SENDING.as_secs(),
                (tally.stamps as f64 - tally.echoes.len() as f64) / tally.stamps.max(1) as f64,
                p50_p99(&mut tally.echoes),
                p50_p99(&mut tally.appends),
            );
        }
    }

    fn sleep_until(&self, time: Duration) {
        thread::sleep((self.start + time).saturating_duration_since(Instant::now()));
    }
}

fn p50_p99(waits: &mut [Duration]) -> [u128; 2] {
    waits.sort_unstable();
    [50, 99].map(|rank| waits.get(waits.len() * rank / 100).map_or(0, Duration::as_millis))
}
