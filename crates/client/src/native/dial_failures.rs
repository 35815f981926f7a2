//! Why each relay's address could not be reached, since any relay last answered a dial.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// How the [reason](super::State::dial_failures) begins for a dial that may yet succeed.
pub const PROXY_SILENCE: &str = "no answer yet through the proxy";

/// The latest reason for each address. Clones share it.
#[derive(Clone, Default)]
pub(super) struct DialFailures {
    reasons: Arc<Mutex<BTreeMap<String, String>>>,
    has_succeeded: Arc<AtomicBool>,
}

/// One link's part in that.
pub(super) struct Dial {
    failures: DialFailures,
    /// `None` once the relay has answered: a link that breaks later is no failed dial.
    address: Option<String>,
}

impl DialFailures {
    pub(super) fn begin(self, address: &str) -> Dial {
        Dial { failures: self, address: Some(address.into()) }
    }

    pub(super) fn reasons(&self) -> MutexGuard<'_, BTreeMap<String, String>> {
        self.reasons.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether any dial has ever been answered.
    pub(super) fn has_succeeded(&self) -> bool {
        self.has_succeeded.load(Ordering::Relaxed)
    }
}

impl Dial {
    /// A silent proxy causes no error, and its user may not know that it is in the way.
    pub(super) fn goes_through(&self, proxy: &str) {
        if let Some(address) = self.address.clone() {
            let silence = format!("{PROXY_SILENCE} {proxy}");
            self.failures.reasons().entry(address).or_insert(silence);
        }
    }

    pub(super) fn succeeded(&mut self) {
        if self.address.take().is_some() {
            self.failures.reasons().clear();
            self.failures.has_succeeded.store(true, Ordering::Relaxed);
        }
    }

    pub(super) fn failed(self, reason: String) {
        self.failures.reasons().extend(self.address.map(|address| (address, reason)));
    }
}
