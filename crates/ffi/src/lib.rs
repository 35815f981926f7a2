//! The [native client](hawser_client::native) for other languages, through UniFFI.
//!
//! This crate only converts types. Every rule is the client library's, which the command line uses
//! too. Its doc comments become the generated code's, and `docs/bindings.md` is the guide.

mod actions;
mod client;
mod earlier;
mod error;
mod event;
mod group;
mod ids;
mod message;
mod status;
mod wakeups;

pub use client::{Client, Secret};
pub use earlier::{Exchange, Restored};
pub use error::HawserError;
pub use event::{Event, EventKind, Outcome};
pub use group::{Group, Wait};
pub use message::{Attachment, Message};
pub use status::{Connection, Progress};

uniffi::setup_scaffolding!("hawser");
