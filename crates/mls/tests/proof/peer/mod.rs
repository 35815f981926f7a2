//! Three implementations of MLS behind one interface of bytes in and bytes out.
//!
//! Every message is an encoded `MLSMessage`, handshakes are public, and the tree travels apart
//! from the Welcome. The libraries are unmodified and set up for speed.

mod contract;
mod hawser;
mod mls_rs;
mod openmls;
mod openmls_store;

pub(crate) use contract::*;
pub(crate) use hawser::{Hawser, Registry};
pub(crate) use mls_rs::MlsRs;
pub(crate) use openmls::OpenMls;
