//! Whether a device is to be connected: what its user wants, and what stands in the way.

use hawser_protocol::Denial;

#[derive(Default)]
pub(super) struct Presence {
    is_online: bool,
    /// A Hello spends the invitation, so nothing is dialled until the key is safe.
    is_identity_unsaved: bool,
    is_expectant: bool,
    rejection: Option<Denial>,
    /// How many relays have held it back since it was last accepted or rejected.
    holds: usize,
}

impl Presence {
    /// Of a new device.
    pub(super) fn new(is_saved: bool) -> Self {
        Self { is_identity_unsaved: !is_saved, ..Self::default() }
    }

    pub(super) fn is_online(&self) -> bool {
        self.is_online
    }

    /// Returns whether to begin dialling.
    pub(super) fn go_online(&mut self) -> bool {
        !std::mem::replace(&mut self.is_online, true) && !self.is_identity_unsaved
    }

    /// Likewise.
    pub(super) fn note_saved(&mut self) -> bool {
        std::mem::take(&mut self.is_identity_unsaved) && self.is_online
    }

    pub(super) fn go_offline(&mut self) {
        self.is_online = false;
    }

    /// Whether the user is waiting to hear from a relay at all.
    pub(super) fn is_expectant(&self) -> bool {
        self.is_expectant
    }

    pub(super) fn expect_if(&mut self, is_waiting: bool) {
        self.is_expectant |= is_waiting;
    }

    pub(super) fn note_frame(&mut self, is_connected: bool) {
        self.is_expectant &= !is_connected;
    }

    /// Why the relays last refused the device, unless one has accepted it since.
    pub(super) fn rejection(&self) -> Option<&Denial> {
        self.rejection.as_ref()
    }

    pub(super) fn note_rejection(&mut self, denial: Denial) -> &Denial {
        self.holds = 0;
        self.rejection.insert(denial)
    }

    /// A relay has held it back. Returns whether any of so many is still to be tried.
    pub(super) fn note_hold(&mut self, relays: usize) -> bool {
        self.holds += 1;
        self.holds < relays
    }

    /// Returns whether it had been rejected.
    pub(super) fn note_acceptance(&mut self) -> bool {
        self.holds = 0;
        self.rejection.take().is_some()
    }
}
