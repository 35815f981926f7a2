//! Threads that stand or fall together.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{Builder, JoinHandle};

use super::error::RelayError;
use super::shared::Shared;

/// When any of these threads ends, for whatever reason, the rest are told to.
pub(super) struct Threads {
    pub(super) shared: Arc<Shared>,
    handles: Vec<JoinHandle<Result<(), RelayError>>>,
}

impl Threads {
    pub(super) fn new(shared: Shared) -> Self {
        Self { shared: shared.into(), handles: Vec::new() }
    }

    pub(super) fn spawn(
        &mut self,
        name: &'static str,
        work: impl FnOnce(&Shared) -> Result<(), RelayError> + Send + 'static,
    ) -> io::Result<()> {
        let shared = self.shared.clone();
        self.handles.push(Builder::new().name(name.into()).spawn(move || {
            let outcome = catch_unwind(AssertUnwindSafe(|| work(&shared)));
            shared.stop();
            outcome.unwrap_or(Err(RelayError::Panicked(name)))
        })?);
        Ok(())
    }

    /// Waits for every thread, and returns the first failure.
    pub(super) fn join(&mut self) -> Result<(), RelayError> {
        let outcomes: Vec<_> = self.handles.drain(..).map(JoinHandle::join).collect();
        outcomes.into_iter().flatten().collect()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.shared.stop();
        drop(self.join());
    }
}
