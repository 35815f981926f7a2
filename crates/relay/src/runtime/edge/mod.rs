//! Threads and sockets for an edge, and for a relay's end of its links to edges.
//!
//! ```text
//!            an edge                                     a relay
//! gateways ◀──▶ uplink ◀──── mutual TLS ────▶ edges ◀──▶ node, history
//! acceptor      admin                         admin (takes the handshake)
//! ```
//!
//! The gateways' threads are a relay's own. To them the uplink's thread stands in the node's place.

pub(crate) mod control;
mod dial;
pub(super) mod feeding;
mod uplink;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::admin;
use super::devices::Front;
use super::edge_state::State;
use super::error::RelayError;
use super::listener::Listener;
use super::mailbox::{self, Mailbox};
use super::shared::{Shared, now};
use super::threads::Threads;
use super::tls::Certificate;
use crate::config::EdgeConfig;
use crate::file::FileError;
use crate::gateway::Gateway;

/// A running edge. Dropping it stops it without warning its devices.
pub struct Edge {
    threads: Threads,
    remote: EdgeRemote,
}

/// Controls an [`Edge`] from any thread.
#[derive(Clone)]
pub struct EdgeRemote {
    shared: Arc<Shared>,
    state: Arc<State>,
}

impl Edge {
    /// Opens its ports and starts its threads. It takes devices once a relay has taken it.
    pub fn start(config: EdgeConfig) -> Result<Self, RelayError> {
        let (certificate, file) = (Certificate::load(config.identity())?, &config.file);
        let mut front =
            Front::open(file.listen.devices, &file.limits, &file.web, certificate.clone())?;
        let listener = Listener::bind("admin", file.listen.admin)?;
        let gateway = |index| Gateway::new(now(), config.gateway(index), rand::random());
        let posts = front.add_all((0..config.gateways()).map(gateway).collect())?;
        let (poll, mailbox) = mailbox::with_poll()?;
        let mut threads = Threads::new(Shared::new(mailbox, Mailbox::new(|| {}), posts));

        let (name, devices, gateways) = (&file.name, file.listen.devices, config.gateways());
        tracing::info!(name, %devices, admin = %file.listen.admin, gateways, "started");
        let (is_told_to_stop, link) = Default::default();
        let state = Arc::new(State { config, certificate, is_told_to_stop, link });
        let remote = EdgeRemote { shared: threads.shared.clone(), state };
        let (EdgeRemote { shared, state }, places) = (remote.clone(), front.places.clone());
        let uplink = uplink::Thread::new(poll, state.clone(), shared.clone(), places)?;
        threads.spawn("uplink", |_| Ok(uplink.run()?))?;
        front.start(&mut threads)?;
        let runtime = admin::runtime()?;
        threads.spawn("admin", move |_| {
            admin::serve_edge(listener, &runtime, &shared, &state);
            Ok(())
        })?;
        Ok(Self { threads, remote })
    }

    /// A handle by which to control it.
    pub fn remote(&self) -> EdgeRemote {
        self.remote.clone()
    }

    /// Waits until the edge has been stopped, or until any of its threads fails.
    pub fn wait(mut self) -> Result<(), RelayError> {
        self.threads.join()
    }
}

impl EdgeRemote {
    /// Has the edge send its devices elsewhere, and stop.
    pub fn stop(&self) {
        self.state.is_told_to_stop.store(true, Relaxed);
        self.shared.node.wake();
    }

    /// Has it read its certificate and key again. If they are not sound, it keeps the old ones.
    pub fn renew(&self) -> Result<(), FileError> {
        self.state.certificate.reload()?;
        let expires_s = self.state.certificate.expires_s();
        tracing::info!(expires_s, "using a renewed certificate");
        Ok(())
    }
}
