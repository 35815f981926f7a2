//! Simulated phones: the product's client core, on real connections, watched by the checker.

mod attacker;
mod habits;
mod handset;
mod input;
mod link;
mod loan;
mod poison;
mod pool;
mod poor_link;
mod seat;
mod shifts;
mod siege;
mod socket;
mod store;
mod surroundings;
mod switchboard;
mod trail;

pub(crate) use attacker::drive_attacker;
pub(crate) use handset::Phone;
pub(crate) use input::{Input, Operation};
pub(crate) use link::{Directory, Link};
pub(crate) use poison::Poison;
pub(crate) use pool::Pool;
pub(crate) use siege::Siege;
pub(crate) use socket::Thirst;
pub(crate) use surroundings::{Clock, Counters, News, Surroundings};
pub(crate) use switchboard::{Handle, Order, Switchboard};
