//! The whole of Hawser on one thread and a virtual clock, with everything drawn from one seed.
//!
//! The nodes, gateways and devices are the production cores, with real MLS. Only disks, sockets,
//! threads and clocks are simulated. A [`run()`] has three parts:
//!
//! 1. **The storm.** Users talk and change their groups, while faults strike and an operator
//!    changes the list of nodes.
//! 2. **The drain.** The faults end, though what was lost for good stays lost. Everything that
//!    was pending must finish, and every group must take a new message.
//! 3. **The check.** What the devices saw is held to the promises, and every group's history is
//!    read back from the archive.
//!
//! With [`Variant::hostile`], attackers join a group first and attack through the storm. A **siege**
//! then comes before the drain: the faults end but the attacks do not, and honest work is timed.
//!
//! `docs/reliability.md` has the fault model and the results.

mod agenda;
pub mod changes;
mod check;
mod coverage;
mod crowd;
mod dice;
pub mod failover;
mod faults;
mod files;
mod geography;
mod harsh;
mod operator;
mod overload;
mod people;
mod requests;
mod run;
mod shape;
mod siege;
mod sweep;
mod users;
mod violation;
mod world;

pub use coverage::Coverage;
pub use crowd::{Crowd, CrowdReport};
pub use overload::{Bottleneck, Report, Trial};
pub use run::{Outcome, run};
pub use shape::{Plant, Variant};
pub use sweep::{Totals, sweep};
pub use violation::{Promise, Violation};
