//! A device for programs with a disk and sockets: tokio, SQLite, and WebSocket over TLS.
//!
//! ```no_run
//! # use hawser_client::native::{Client, Error, Secret};
//! # use hawser_client::Intent;
//! # use hawser_protocol::wire::{Payload, Policy};
//! # async fn example() -> Result<(), Error> {
//! let client = Client::open("ada", Secret::KeyFile("ada.key".into())).await?;
//! let group = client.create_group("Night shift", Policy::default()).await?.group;
//! client.request_change(group, Intent::AddPeople(vec!["bram".into()])).await?;
//! let ticket = client.send(group, &Payload::text("Berth 4 at ten")).await?;
//! client.outcome(ticket).await?;
//!
//! let mut reader = client.follow(Some(group), 0);
//! loop {
//!     let (position, entry) = reader.next().await?;
//!     println!("{position}: {entry:?}");
//! }
//! # }
//! ```
//!
//! - **A command that has returned is on disk**, online or not. It will be carried out once, by
//!   this process or by the next that opens the device.
//! - **Nothing is sent or shown before it is saved.** Keys, cursors and the
//!   [timeline](hawser_chat::timeline) change in one transaction.
//! - **The database is sealed** with a [`Secret`], and a key that has been used cannot be had
//!   from its files even with that secret.
//! - **Several processes may open one device.** One at a time runs it, and hands it to any other
//!   that has a command. All of them read the timeline throughout.
//!
//! Waiting for the relay has no time limit. Every future here is safe to drop, so wrap it in
//! [`tokio::time::timeout`].

mod actions;
mod alerts;
mod arrivals;
mod blocks;
mod catch_up;
mod clerk;
mod client;
mod clock;
mod conversations;
mod dial_failures;
mod direct;
mod driver;
mod earlier;
mod enrolment;
mod error;
mod files;
mod freshness;
mod handle;
mod history;
mod lease;
mod links;
mod lock;
mod overdue;
mod presence;
mod push;
mod reader;
mod restart;
mod seal;
mod session;
mod state;
mod store;
mod tls;
mod wall_clock;

pub use alerts::Alerts;
pub use catch_up::CatchUp;
pub use clerk::ClerkSession;
pub use client::{Client, Ticket};
pub use dial_failures::PROXY_SILENCE;
pub use enrolment::{Enrolment, InvitationError};
pub use error::Error;
pub use files::{Draft, describe_file};
pub use history::Search;
pub use reader::Reader;
pub use seal::Secret;
pub use state::State;
pub use store::preferences::{Mark, Preference};
