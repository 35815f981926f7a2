//! Making and accepting connections, for devices, nodes and operators alike.
//!
//! A host's addresses are raced as in Happy Eyeballs (RFC 8305), so a silent one hides no other.
//! A [`Route`] also honours the proxy that the environment names. TLS is left to the caller.
//! All of that is TCP. Native devices prefer [`quic`].

mod failure;
mod listener;
pub mod quic;
mod racing;
mod resolver;
mod route;

pub use failure::explain;
pub use listener::listen;
pub use racing::{ATTEMPT_DELAY, race};
pub use resolver::Resolver;
pub use route::{Route, is_loopback};
