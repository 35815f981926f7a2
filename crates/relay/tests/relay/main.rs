//! The gateway on a virtual clock, and the files that a relay starts from. Whole relays are tested
//! as processes, in `crates/cli/tests`.

mod chunks;
mod costs;
mod delivery;
mod edge_answers;
mod edges;
mod evictions;
mod files;
mod gathering;
mod hoards;
mod impostors;
mod opened;
mod reads;
mod referrals;
mod rejoining;
mod rig;
mod sessions;
mod uplinks;
