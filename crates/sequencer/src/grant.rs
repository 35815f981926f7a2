//! The terms of a turn, which the desk sets and a commit is held to.

use bytes::Bytes;
use hawser_protocol::DeviceId;

/// What a turn obliges its holder to do.
#[derive(Clone, Default)]
pub(crate) struct Grant {
    pub(crate) remove: Vec<DeviceId>,
    pub(crate) repair: bool,
    pub(crate) reseat: bool,
    /// The only key packages that a reseat may use.
    pub(crate) packages: Vec<Bytes>,
    /// Its holder may have good reason to give it back.
    pub(crate) optional: bool,
}
