//! What an edge's uplink shares with its administrative port.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use super::tls::Certificate;
use crate::admin::WebCertificate;
use crate::config::EdgeConfig;

/// What an edge's own threads have in common, besides what a relay's have.
pub(super) struct State {
    pub(super) config: EdgeConfig,
    pub(super) certificate: Arc<Certificate>,
    pub(super) is_told_to_stop: AtomicBool,
    pub(super) link: Mutex<LinkFigures>,
}

/// What the uplink's thread says of itself.
#[derive(Clone, Default)]
pub(super) struct LinkFigures {
    pub(super) relay: Option<String>,
    pub(super) is_serving: bool,
    pub(super) is_draining: bool,
    /// Why the last dial or link failed.
    pub(super) failure: Option<String>,
    pub(super) links: u64,
    pub(super) received_bytes: u64,
    /// How much longer than the least a round trip to the relay takes.
    pub(super) delay: Duration,
}

impl State {
    pub(super) fn web_certificate(&self) -> Option<WebCertificate> {
        self.certificate.web_status(&self.config.file.address)
    }

    pub(super) fn link(&self) -> MutexGuard<'_, LinkFigures> {
        self.link.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
