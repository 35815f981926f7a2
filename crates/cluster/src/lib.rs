//! Replicated logs of opaque bytes, in which every node votes.
//!
//! A cluster holds a fixed number of *shards*. Each is a Raft log with a replica on every node, so
//! whatever was committed survives the loss of any minority of nodes. On top of Raft come three
//! rules of our own:
//!
//! - **Every restart is suspect.** A disk put back from a backup looks like a good one, so a
//!   replica's id lives only in memory. A restarted node catches up under a new id, and joint
//!   consensus then swaps that id for the old. A process keeps its ids only if a [file in memory](Site::run_dir)
//!   shows that its log has lost nothing.
//! - **A cold start waits for everyone.** If too few ids survive to elect a leader, the node with
//!   the best log takes over, once every node not declared dead has pledged to it. Founding a
//!   cluster is the same thing with empty logs.
//! - **Leaders live at home.** Each shard has an order of preference, its home region first.
//!   Candidates stand in that order, and leadership drifts back up it.
//!
//! [`Cluster`] is one node's part in this. It opens no file or socket and reads no clock.
//! [`Driver`] gives it real ones:
//!
//! ```no_run
//! # use hawser_cluster::*;
//! # use std::time::{Instant, SystemTime};
//! # fn run(config: Config, site: Site) -> Result<(), Box<dyn std::error::Error>> {
//! let (mut driver, mut cluster) = Driver::open(config, site)?;
//! loop {
//!     driver.turn(&mut cluster, None)?;
//!     cluster.handle_wall_clock(Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
//!     while let Some(event) = cluster.poll_event() {
//!         match event {
//!             Event::Leading(shard) => drop(cluster.propose(shard, "hello".into())?),
//!             Event::Applied { shard, index, data } => println!("{shard} {index} {data:?}"),
//!             _ => {}
//!         }
//!     }
//! }
//! # }
//! ```

#[cfg(all(feature = "planted-bugs", not(debug_assertions)))]
compile_error!("the `planted-bugs` feature loses data on purpose, and is for debug builds only");

mod adaptive_timeout;
mod branch;
mod cap;
mod clock;
mod cluster;
mod codec;
mod config;
mod connectivity;
mod context;
mod driver;
mod egress;
mod event;
mod expiry;
mod fetch_windows;
mod forwarders;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod gathering;
mod ids;
mod lane;
mod log;
mod membership;
mod node_list;
mod offer;
mod participation;
mod payload;
mod peer;
mod placement;
mod promise;
mod read_times;
mod readmission;
mod recovered;
mod replica;
mod request;
mod restart_marker;
mod rewind;
#[cfg(feature = "sim")]
pub mod sim;
mod slowness;
mod status;
mod storage;
mod sync_times;
mod traffic;
mod urgency;
mod version;
mod wire;

pub use cluster::{Cluster, Frame, Stall, StartError};
pub use codec::Malformed;
pub use config::{Config, ConfigError, Timing};
pub use driver::{Datagrams, DirectLinks, DirectSender, Driver, DriverError, Site, Tls, Waker};
pub use driver::{OPERATOR_NAME, is_reserved_name};
pub use egress::CROWDED;
pub use event::Event;
pub use expiry::ENDLESS_WAIT;
pub use forwarders::forwarding_pays;
pub use ids::{NodeId, ShardId};
pub use lane::{Lane, LinkState, MAX_DATAGRAM_BYTES, SendError, SendQueue};
pub use node_list::{Change, ChangeError, Node, NodeState};
pub use recovered::Recovered;
pub use replica::{MAX_ENTRY_BYTES, ProposeError, Round};
pub use status::{ColdStart, NodeStatus, ShardStatus, Status};
pub use storage::{DiskError, Done, Job, LogReader, Read, Write};
pub use traffic::{PeerTraffic, Sent};
pub use urgency::Urgency;
pub use version::FIRST_VERSION;
