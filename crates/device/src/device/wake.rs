//! When a device is next to be woken, and whether it may then repeat its requests.

#[derive(Default)]
pub(super) struct Wake {
    /// No later than the earliest deadline.
    due_ms: Option<u64>,
    /// Whether a frame is partly transferred.
    is_mid_frame: bool,
    holds_repeats: bool,
}

impl Wake {
    pub(super) fn due_ms(&self) -> Option<u64> {
        self.due_ms
    }

    pub(super) fn by(&mut self, deadline: Option<u64>) {
        self.due_ms = self.due_ms.into_iter().chain(deadline).min();
    }

    /// The device has been woken. An answer may be in or behind a long frame, and a repeat would only fetch another.
    pub(super) fn fire(&mut self, is_probing: bool) {
        (self.due_ms, self.holds_repeats) = (None, self.is_mid_frame || is_probing);
    }

    /// Whether repeats wait for the next whole frame, whatever their timers say.
    pub(super) fn holds_repeats(&self) -> bool {
        self.holds_repeats
    }

    pub(super) fn note_partial_frame(&mut self) {
        self.is_mid_frame = true;
    }

    /// Returns whether repeats were waiting for it.
    pub(super) fn note_whole_frame(&mut self) -> bool {
        self.is_mid_frame = false;
        std::mem::take(&mut self.holds_repeats)
    }
}
