//! Files that are written whole or not at all, and outlast a loss of power.
//!
//! Every such file is first a [`Draft`]. It is synced, then gets its name, and then its folder is synced.

mod draft;
mod folder;
mod naming;

pub use draft::{Draft, PRIVATE, PUBLIC, create, replace};
pub use folder::{sync_above, sync_folder};
