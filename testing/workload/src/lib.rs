//! Workload files, and the deterministic plan that each one fixes.
//!
//! A [`Workload`] is a parsed file (`workloads/FORMAT.md` is the contract). Its [`Plan`] says who
//! sits in which group, what happened before the run, and what every device does when. The plan
//! depends on the file alone, so every machine of a large run computes the same one, and nothing
//! that the system under test answers can change it.
//!
//! ```
//! use hawser_workload::{Part, Plan, Workload};
//!
//! let text = "seed = 1\nduration_s = 5\npopulation = { devices = 99, groups = 3 }\ntraffic.rate = 9";
//! let plan = Plan::new(Workload::parse(text, &["traffic.rate=20".into()])?);
//! for action in plan.actions(Part::WHOLE) {
//!     println!("at {}, {} does {:?}", action.at, action.device, action.kind);
//! }
//! # Ok::<(), hawser_workload::Error>(())
//! ```

mod action;
mod churn;
mod error;
mod fault;
mod habits;
mod ids;
mod link;
mod night;
mod overrides;
mod parse;
mod past;
mod plaintext;
mod plan;
mod population;
mod presence;
mod random;
mod scale;
mod section;
mod time;
mod timeline;
mod traffic;
mod workload;

pub use action::{Action, ActionKind, Change, ChangeKind, Request};
pub use error::Error;
pub use fault::{Fault, MidCommit};
pub use habits::Preparation;
pub use ids::{DeviceId, GroupId, Part, Region, RequestId};
pub use night::Waking;
pub use past::{PastKind, PastStep};
pub use plaintext::{Mark, Stamp};
pub use plan::Plan;
pub use population::{Device, Group, KeptBack};
pub use time::Time;
pub use timeline::{Arrival, Seat, Session};
pub use workload::{
    Churn, Cluster, EdgeTarget, EventEntry, EventKind, FaultEntry, FaultKind, Link, NamedGroup,
    Night, Population, Target, Traffic, Tree, Workload,
};
