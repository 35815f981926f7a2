//! The report of a run: `report.json` for programs, `report.html` and a short verdict for people.

mod chart;
mod days;
mod figures;
mod html;
mod json;
mod judgement;
mod units;
mod verdict;

use std::fs;
use std::path::Path;

use self::figures::Figures;
use crate::error::Error;
use crate::push::PushFigures;
use crate::summary::Summary;
use crate::violation::Violation;

/// The outcome of a run. It prints as a short verdict.
pub struct Report(Figures);

impl Report {
    /// Judges a run. The summary of one part of several is judged only as far as that part can tell.
    pub fn new(summary: &Summary) -> Self {
        Self(Figures::new(summary))
    }

    /// Adds what came of `population.push`.
    pub fn add_pushes(&mut self, pushes: PushFigures) {
        self.0.push = Some(pushes);
    }

    /// Whether every promise held, no push was missed or stray, and in accelerated time every cost
    /// levelled off.
    pub fn held(&self) -> bool {
        self.0.violations.is_empty() && self.0.growing.is_empty() && !self.0.has_failed_pushes()
    }

    /// Some examples of each broken promise.
    pub fn violations(&self) -> &[Violation] {
        &self.0.violations
    }

    /// What `report.json` holds, as `workloads/REPORT.md` says.
    pub fn json(&self) -> serde_json::Value {
        json::render(&self.0)
    }

    /// Writes `report.json` and `report.html` into `dir`.
    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let json = format!("{:#}\n", self.json());
        for (name, text) in [("report.json", json), ("report.html", html::render(&self.0))] {
            let path = dir.join(name);
            fs::write(&path, text).map_err(Error::at(&path))?;
        }
        Ok(())
    }
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        verdict::render(&self.0, f)
    }
}
