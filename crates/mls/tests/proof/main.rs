//! Evidence that the engine is right, gathered from outside through its public interface.
//!
//! - [`mixed`]: it agrees with `mls-rs` and `openmls` through long random histories.
//! - [`rules`]: it refuses what breaks each rule of RFC 9420.
//! - [`secrecy`]: a removed member reads nothing more, and spent secrets are not kept.
//! - [`hostile`]: no input makes it panic or allocate out of proportion.
//!
//! These rest on a [`model`] of the RFC that shares no code with the engine, and on [`peer`].

mod dice;
mod hostile;
mod mixed;
mod model;
mod peer;
mod rules;
mod scene;
mod secrecy;

use hpke::kem::X25519HkdfSha256 as X25519;
