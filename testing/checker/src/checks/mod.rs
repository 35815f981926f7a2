//! The promises, checked against the record one group at a time.
//!
//! A record of all the devices is checked exactly. A part's is checked as far as its own devices
//! can tell, and the rest is left to [`crate::balance`] when the parts are merged.

mod availability;
mod books;
mod catch_up;
mod chain;
mod deliveries;
mod entry_waits;
mod messages;
mod newest;
mod offline;
mod poison;
mod requests;
mod rosters;
mod run;
mod scope;
mod seat;
mod unseated;

pub use run::check;
