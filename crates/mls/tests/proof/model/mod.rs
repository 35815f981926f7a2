//! A second, naive reading of RFC 9420 that shares no code with the engine and validates nothing.
//!
//! A [`Model`] plays every member of a group but those under test, so it knows each epoch's
//! secrets. It signs, encrypts and confirms whatever it is told to, and so can make a message that
//! breaks one rule and is right in every other way. `mls-rs` and `openmls` accept what it makes
//! when told to break nothing, which is how we know that it is right.
//!
//! Its randomness is a stream for each thread, restarted by [`Model::new`]. Its X25519 is the one at
//! the root of whichever crate includes it.

pub(crate) mod commit;
pub(crate) mod crypto;
pub(crate) mod group;
pub(crate) mod leaf;
pub(crate) mod message;
pub(crate) mod proposal;
pub(crate) mod tree;
pub(crate) mod welcome;
pub(crate) mod wire;

pub(crate) use group::Model;
