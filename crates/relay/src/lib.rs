//! A Hawser relay node, in six parts.
//!
//! | Part | What it does | I/O |
//! |---|---|---|
//! | [`consensus`] | Holds the cluster, and appends what the node proposes | none |
//! | [`node`] | Wires the cluster's logs, the sequencer and the archive together | none |
//! | [`gateway`] | Holds devices' sessions, and feeds them records | none |
//! | [`history`] | Reads sealed history for the gateways | none |
//! | [`edge`] | Links gateways on other machines to a node | none |
//! | [`Relay`] | Runs them all on threads, sockets and a disk | all |
//!
//! A node and its gateways speak only through [`link`]. The first five run unchanged in a simulator,
//! as does the [`round`] in which requests take turns at a node. [`flow`] is the
//! congestion control for the node's network link. [`federation`]
//! makes the keys and files that nodes start from, and [`Config`] reads them. [`admin`] is how
//! an operator speaks to a running node.

#[cfg(all(feature = "planted-bugs", not(debug_assertions)))]
compile_error!("the `planted-bugs` feature loses data on purpose, and is for debug builds only");

pub mod admin;
mod answer_quota;
mod archive_job;
pub mod backlogs;
mod balance;
mod clock;
pub mod config;
pub mod consensus;
mod credentials;
pub mod divergence;
pub mod edge;
pub mod federation;
mod file;
pub mod flow;
mod formats;
mod founding;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
pub mod gateway;
pub mod history;
pub mod latency;
mod learned_nodes;
pub mod link;
pub mod node;
mod overload;
mod push;
mod queue_quota;
pub mod round;
mod runtime;
pub mod sizing;
mod stored_messages;
mod trusted_time;

pub use hawser_net::quic::send_resets;

pub use archive_job::ArchiveJob;
pub use config::{Config, EdgeConfig};
pub use file::FileError;
pub use hawser_sequencer::{DAILY_BYTES, GROUP_BYTES_PER_S, Layout, Now, StampKey};
pub use overload::Refusals;
pub use queue_quota::Charge;
pub use runtime::{Edge, EdgeRemote, Relay, RelayError, Remote, check};
