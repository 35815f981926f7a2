//! Threads that stand or fall together.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use super::error::RelayError;
use super::shared::Shared;
use crate::node::NodeError;

/// How long the others are waited for once a thread has failed. One may be stuck on the same disk.
const GRACE: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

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

    /// Waits for every thread, though not for long once one has failed, and returns that failure.
    pub(super) fn join(&mut self) -> Result<(), RelayError> {
        let (mut handles, mut failure) = (std::mem::take(&mut self.handles), None);
        while !handles.is_empty() && failure.as_ref().is_none_or(|(by, _)| Instant::now() < *by) {
            std::thread::sleep(POLL_INTERVAL);
            for ended in handles.extract_if(.., |handle| handle.is_finished()) {
                if let Ok(Err(error)) = ended.join() {
                    // After a setback the others' timers are far off, and one may never wake.
                    let is_setback = matches!(error, RelayError::Node(NodeError::ClockWentBack(_)));
                    let grace = if is_setback { Duration::ZERO } else { GRACE };
                    failure.get_or_insert((Instant::now() + grace, error));
                }
            }
        }
        failure.map_or(Ok(()), |(_, error)| Err(error))
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.shared.stop();
        drop(self.join());
    }
}

#[cfg(test)]
mod tests {
    use hawser_sequencer::Now;

    use super::*;
    use crate::clock::LocalClock;
    use crate::runtime::mailbox::Mailbox;

    #[test]
    fn a_failure_is_returned_though_another_thread_hangs() {
        fail_beside_a_hung_thread(RelayError::Panicked("node"), 24 * GRACE);
    }

    #[test]
    fn no_thread_is_waited_for_once_the_clock_has_gone_back() {
        let now = Now { instant: Instant::now(), wall_ms: 0 };
        let mut clock = LocalClock::new(now.instant + Duration::from_hours(1));
        clock.read(now);
        fail_beside_a_hung_thread(NodeError::from(clock.check().unwrap_err()).into(), GRACE);
    }

    fn fail_beside_a_hung_thread(error: RelayError, hangs_for: Duration) {
        let mut threads =
            Threads::new(Shared::new(Mailbox::new(|| {}), Mailbox::new(|| {}), Vec::new()));
        let (release, hang) = std::sync::mpsc::channel();
        let storing = move |_: &Shared| {
            _ = hang.recv_timeout(hangs_for);
            Ok(())
        };
        threads.spawn("storing", storing).unwrap();
        threads.spawn("node", |_| Err(error)).unwrap();
        assert!(threads.join().is_err());
        assert!(release.send(()).is_ok(), "the hung thread was waited for");
    }
}
