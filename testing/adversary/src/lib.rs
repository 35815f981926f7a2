//! Hostile devices, for testing P16: no member can stop a group, and no stranger a device.
//!
//! An [`Attacker`] controls several enrolled devices. It speaks the device protocol itself, follows
//! its groups with real MLS keys, and plays a list of [`Tactic`]s. The simulator draws those at
//! random for each seed, and the load generator plays fixed ones against real relays.
//!
//! Like the product's cores it does no I/O, and a seed fixes all that it does.

mod attacker;
mod device;
mod draw;
mod forge;
mod foundry;
mod keyring;
mod membership;
mod mutation;
mod schedule;
mod tactic;

pub use attacker::{Attacker, Output, Setup};
pub use foundry::is_hostile_group;
pub use keyring::Keyring;
pub use schedule::Rate;
pub use tactic::{
    Action, Actors, Amend, Ask, Change, Commit, Found, Package, Post, Query, Removal, Spoil,
    Tactic, Trigger, Whom,
};
