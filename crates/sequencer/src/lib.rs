//! The rules that put a group's messages and key changes in one order.
//!
//! A [`Sequencer`] runs on every node. It turns devices' requests into entries for the shards'
//! logs, and committed entries into records for devices. It does no I/O, reads no clock and holds
//! no group's secret; its doc comment gives the calling contract.
//!
//! | Module | What it holds | Where |
//! |---|---|---|
//! | `state` | Seats, epochs and the directory: what the logs add up to | every node |
//! | `scheduler` | A group's uncommitted tip, whose turn it is, and repair | the leader |
//! | `push` | Which devices to wake, and which are awake | the leader |
//! | `trees` | Public ratchet trees, loaded from history when needed | any node |
//! | `job` | Signature checks and other slow work | worker threads |

mod continuity;
mod decree;
mod ending_mark;
mod entry;
mod format;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod generations;
mod history;
mod job;
mod layout;
mod message_entry;
mod message_run;
mod node_counts;
mod origin;
mod output;
mod owner;
mod packed_batch;
mod paged_map;
mod phase;
mod places;
mod push;
mod range_read;
mod reseats;
mod room;
mod scheduler;
mod sequencer;
#[cfg(feature = "sim")]
pub mod sim;
mod stamp_key;
mod state;
mod steps;
mod table;
mod trees;
mod turn_terms;
mod undone;

pub use continuity::{Rollback, StampVerdict};
pub use decree::{Decree, Decrees};
pub use format::{
    LAST_WITHOUT_HOLDS as LAST_FORMAT_WITHOUT_HOLDS, Unreadable, VERSION as FORMAT_VERSION,
};
pub use history::Stream;
pub use job::{DirectoryKeys, Done, Job};
pub use layout::{Layout, Route, ShardId};
pub use message_run::{LoggedMessage, MessageRun};
pub use node_counts::NodeCounts;
pub use origin::{Now, Origin};
pub use output::{Fence, Output, Published, Ticket};
pub use packed_batch::{PackedBatch, UnpackedBatch};
pub use phase::Phase;
pub use push::{Push, PushOutcome};
pub use range_read::RangeRead;
pub use scheduler::GROUP_BYTES_PER_S;
pub use sequencer::{
    AccountQuery, AccountReport, ApplyError, BackupCursor, DAILY_BYTES, DepartureReport,
    DeviceReport, FailedTurns, GroupReport, HaltCause, HaltCounts, HaltReport, InvitationReport,
    NamedDevice, OfferScan, PRESENCE_QUERY_SAMPLE, Sequencer, TreeReport,
};
pub use stamp_key::StampKey;
pub use state::{Snapshot, Span};
pub use undone::Undone;
