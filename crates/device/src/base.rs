//! Plain types, which know nothing of a device's state.

pub(crate) mod absence;
pub(crate) mod agreement;
pub(crate) mod askers;
pub(crate) mod consent;
pub(crate) mod conversation;
pub(crate) mod direct;
pub(crate) mod error;
pub(crate) mod event;
pub(crate) mod handle_set;
pub(crate) mod intent;
pub(crate) mod label;
pub(crate) mod mentions;
pub(crate) mod peer;
pub(crate) mod restart;
pub(crate) mod retry_timer;
pub(crate) mod rng;
pub(crate) mod wait;
