//! The window of epochs whose messages a member can read.
//!
//! A past epoch keeps no tree. Each epoch records the leaves that its opening commit changed, so
//! an old roster is the current one with those changes undone.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::codec::wire_struct;
use crate::member::Member;
use crate::public::{Context, FormerLeaves, PublicGroup};
use crate::secrets::{MessageSecrets, RatchetLimits, SecretTree, Slot};
use crate::suite::Secret;
use crate::wire::{Epoch, LeafIndex};

wire_struct! {
    /// Bounds on the keys that a member keeps and derives for reading messages (§15.3).
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Limits {
        /// How many epochs before the current one stay readable. The default is 16.
        pub past_epochs: u32,
        /// How many of a sender's messages may be skipped at once. The default is 16,384.
        pub generation_gap: u32,
        /// How far behind a sender's latest message a skipped one stays readable. The default is 32.
        pub reordering: u32,
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self { past_epochs: 16, generation_gap: 16_384, reordering: 32 }
    }
}

impl Limits {
    pub(super) fn ratchet(self) -> RatchetLimits {
        RatchetLimits { ahead: self.generation_gap, behind: self.reordering }
    }
}

/// What it takes to read one epoch's messages.
#[derive(Clone, Debug)]
pub(super) struct EpochKeys {
    pub(super) context: Arc<Context>,
    pub(super) former_leaves: FormerLeaves,
    pub(super) sender_data_secret: Secret,
    pub(super) resumption_psk: Secret,
    pub(super) secret_tree: SecretTree,
}

impl EpochKeys {
    /// Boxed, so that the secrets stay where they are until they are wiped.
    pub(super) fn new(
        public: &PublicGroup,
        secrets: MessageSecrets,
        former_leaves: FormerLeaves,
    ) -> Box<Self> {
        Box::new(Self {
            context: public.context().clone(),
            former_leaves,
            secret_tree: SecretTree::new(&secrets.encryption_secret, public.depth()),
            sender_data_secret: secrets.sender_data_secret.clone(),
            resumption_psk: secrets.resumption_psk.clone(),
        })
    }
}

/// Consecutive epochs, oldest first, ending with the current one.
#[derive(Clone, Debug)]
pub(super) struct Epochs {
    pub(super) window: VecDeque<Box<EpochKeys>>,
    limits: Limits,
    pub(super) limits_unsaved: bool,
    /// Epochs that were saved and have since been wiped, with the slots to delete.
    pub(super) forgotten: Vec<(Epoch, Vec<Slot>)>,
}

impl Epochs {
    pub(super) fn new(first: Box<EpochKeys>) -> Self {
        Self::restore(VecDeque::from([first]), Limits::default())
    }

    /// `window` must be consecutive and not empty.
    pub(super) fn restore(window: VecDeque<Box<EpochKeys>>, limits: Limits) -> Self {
        Self { window, limits, limits_unsaved: false, forgotten: Vec::new() }
    }

    pub(super) fn limits(&self) -> Limits {
        self.limits
    }

    pub(super) fn set_limits(&mut self, limits: Limits) {
        self.limits_unsaved |= limits != self.limits;
        self.limits = limits;
        self.trim();
    }

    pub(super) fn oldest(&self) -> Epoch {
        self.window[0].context.epoch
    }

    fn position(&self, epoch: Epoch) -> Option<usize> {
        usize::try_from(epoch.0.checked_sub(self.oldest().0)?).ok()
    }

    pub(super) fn get(&self, epoch: Epoch) -> Option<&EpochKeys> {
        Some(self.window.get(self.position(epoch)?)?)
    }

    pub(super) fn get_mut(&mut self, epoch: Epoch) -> Option<&mut EpochKeys> {
        let position = self.position(epoch)?;
        Some(self.window.get_mut(position)?)
    }

    pub(super) fn current_mut(&mut self) -> &mut EpochKeys {
        self.window.back_mut().expect("the current epoch is always kept")
    }

    /// Who was at `leaf` in `epoch`, which is in the window.
    pub(super) fn member_in<'a>(
        &'a self,
        epoch: Epoch,
        leaf: LeafIndex,
        current: &'a PublicGroup,
    ) -> Option<&'a Member> {
        for later in self.window.iter().skip(self.position(epoch)? + 1) {
            if let Ok(at) = later.former_leaves.binary_search_by_key(&leaf, |(leaf, _)| *leaf) {
                return later.former_leaves[at].1.as_ref();
            }
        }
        current.member(leaf)
    }

    pub(super) fn push(&mut self, next: Box<EpochKeys>) {
        self.window.push_back(next);
        self.trim();
    }

    fn trim(&mut self) {
        let current = self.current_mut().context.epoch;
        self.forget_before(Epoch(current.0.saturating_sub(self.limits.past_epochs.into())));
    }

    pub(super) fn forget_before(&mut self, epoch: Epoch) {
        while self.window.len() > 1 && self.oldest() < epoch {
            if let Some(slots) = self.window[0].secret_tree.saved_slots() {
                self.forgotten.push((self.oldest(), slots));
            }
            self.window.pop_front();
        }
    }

    #[cfg(feature = "dealer")]
    pub(super) fn exposed(&self) -> impl Iterator<Item = &[u8]> {
        self.window.iter().flat_map(|keys| {
            let own = [&keys.sender_data_secret, &keys.resumption_psk];
            own.into_iter().chain(keys.secret_tree.secrets()).map(|secret| &secret.expose()[..])
        })
    }
}
