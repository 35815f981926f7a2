//! Shows on standard error how far a run has come: a bar on a terminal, and otherwise a line as
//! each phase ends.

use std::io::{IsTerminal, stderr};
use std::time::Instant;

const WIDTH: usize = 30;

/// One phase of a run, which ends when this is dropped.
pub(crate) struct Phase {
    name: String,
    began: Instant,
}

impl Phase {
    pub(crate) fn begin(name: impl Into<String>) -> Self {
        let phase = Self { name: name.into(), began: Instant::now() };
        phase.show(0.0, "");
        phase
    }

    /// `done` runs from 0 to 1.
    pub(crate) fn show(&self, done: f64, remark: &str) {
        if stderr().is_terminal() {
            let filled = (done.clamp(0.0, 1.0) * WIDTH as f64) as usize;
            let bar = format!("{}{}", "█".repeat(filled), "░".repeat(WIDTH - filled));
            eprint!("\r\x1b[K{:<28} {bar} {remark}", self.name);
        }
    }
}

impl Drop for Phase {
    fn drop(&mut self) {
        let clear = if stderr().is_terminal() { "\r\x1b[K" } else { "" };
        eprintln!("{clear}{:<28} {:>6.1} s", self.name, self.began.elapsed().as_secs_f64());
    }
}
