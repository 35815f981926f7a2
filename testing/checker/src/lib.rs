//! Records what devices saw, checks it against the promises, and reports.
//!
//! ```no_run
//! # use std::{path::Path, time::Instant};
//! # use hawser_checker::*;
//! # use hawser_workload::*;
//! # fn run(plan: &Plan, dir: &Path, device: DeviceId, group: GroupId, event: Event, zero: Instant,
//! #     ended: Instant, secrets: Vec<Vec<u8>>) -> Result<(), Box<dyn std::error::Error>> {
//! Record::clear(dir)?;
//! let record = Record::create(dir, plan, Part::WHOLE)?; // One for each process.
//! let mut recorder = record.recorder()?; // One for each thread.
//! recorder.record(Instant::now(), device, group, &event);
//!
//! // When the drain is over:
//! recorder.finish()?;
//! record.finish(zero, ended)?;
//!
//! let searched = Search::new(plan.mark(), &secrets).run(&[dir.join("relays")])?;
//! let observations = Observations { searched: Some(searched), ..Observations::default() };
//! let summary = check(dir, plan, Part::WHOLE, observations)?;
//! let report = Report::new(&summary);
//! report.write(dir)?; // report.json and report.html
//! println!("{report}"); // The verdict; `report.held()` gives the exit code.
//!
//! history(dir, std::io::stdout().lock())?;
//!
//! // On many machines, each part checks its own record, and one command merges the summaries.
//! summary.save(&dir.join("summary.bin"))?;
//! let report = Report::new(&Summary::merge([Summary::load(&dir.join("summary.bin"))?])?);
//! # Ok(())
//! # }
//! ```
//!
//! `docs/checker.md` says what each check demands and how each figure is read from the record.

mod balance;
mod checks;
mod error;
mod event;
mod fingerprints;
mod histogram;
mod history;
mod laggards;
mod links;
mod measures;
mod morning;
mod observations;
mod overtime;
mod pairs;
mod push;
mod record;
mod relay_metrics;
mod replication;
mod report;
mod search;
mod summary;
mod violation;

pub use checks::check;
pub use error::Error;
pub use event::{Commit, Content, Digest, Entry, Event, Flaw, Roster};
pub use histogram::Spread;
pub use history::history;
pub use laggards::{Cursor, Position, Positions, Server, Step};
pub use observations::{Attack, Besieged, Footprint, Observations, RelayUse, Struck};
pub use push::{Push, PushFigures, check_pushes};
pub use record::{Record, Recorder};
pub use relay_metrics::RelayMetrics;
pub use report::Report;
pub use search::{Search, Searched};
pub use summary::Summary;
pub use violation::{Promise, Violation};
