//! An experiment: the earlier controller takes turns with an integrator on three different signals.

use std::time::{Duration, Instant};

pub use super::old_controller::{Signals, TcpCounters};

/// The experiment.
#[derive(Debug, Default)]
pub struct Controller {
    old: super::old_controller::Controller,
    limit: Option<f64>,
    last: Option<(Instant, u64)>,
    rate: f64,
    queued: u32,
    clear: u32,
}

impl Controller {
    /// As before.
    pub fn review(&mut self, now: Instant, signals: Signals, read_tcp: impl FnOnce() -> TcpCounters, mut paths: Vec<[u64; 2]>) -> Option<f64> {
        static FROM: std::sync::LazyLock<Option<u64>> =
            std::sync::LazyLock::new(|| std::env::var("HAWSER_TRIAL_FROM").ok()?.parse().ok());
        let (then, before) = *self.last.get_or_insert((now, signals.spent));
        if now < then + Duration::from_millis(100) {
            return self.limit;
        }
        self.last = Some((now, signals.spent));
        let wall = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        let step = FROM.and_then(|from| wall.as_secs().checked_sub(from)).map_or(0, |it| it / 15 % 4);
        let rate = (signals.spent - before) as f64 / (now - then).as_secs_f64();
        self.rate += (rate - self.rate) * if rate > self.rate { 0.5 } else { 0.1 };
        let line = format!("trial [{},{rate:.0},{:.0},{paths:?}]\n", wall.as_millis(), self.limit.unwrap_or(0.0));
        eprint!("{line}");
        if step == 0 || paths.len() < 2 {
            self.old.limit = self.limit;
            self.limit = self.old.review(now, signals, read_tcp);
            return self.limit;
        }
        paths.sort_by_key(|[a, b]| a + b);
        let trip = |at: usize| (paths[at][0] + paths[at][1]) as f64;
        let (delay, target) = match step {
            1 => (signals.egress_delay.as_millis() as f64, 4.0),
            2 => (trip((paths.len() - 1) / 4), 8.0),
            _ => (trip((paths.len() - 1) / 2), 14.0),
        };
        (self.queued, self.clear) = if delay > target { (self.queued + 1, 0) } else { (0, self.clear + 1) };
        if self.queued >= 2 {
            self.limit = Some(self.limit.map_or(self.rate, |it| it.min(self.rate * 1.1)));
        }
        let haste = f64::from(self.clear.saturating_sub(30)) * 0.002;
        let change = (0.012 * (1.0 - delay / target) + haste).clamp(-0.1, 0.1);
        self.limit = self.limit.map(|it| (it * (1.0 + change)).clamp(10_000.0, 200_000.0));
        self.limit
    }
}
