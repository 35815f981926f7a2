//! How each kind of payload reads. This is a conversation's only match on kinds.
//!
//! Whether a payload counts, and which of two wins, is for its
//! [`Traits`](hawser_protocol::traits::Traits) to say. A new kind gets an arm here that calls a file of its
//! own in `kinds/`, and keeps what it needs in [`MessageView::extras`].

use hawser_protocol::traits::{Aspect, Response};
use hawser_protocol::wire::{Attachment, Payload, payload::Kind};

use super::{MessageView, Words};

impl MessageView {
    /// Has it read as this person's payload says, without asking whether that counts.
    #[doc(hidden)]
    pub fn apply(&mut self, person: &str, payload: Payload) {
        let Payload { kind: Some(kind), not_mentioned, proof, .. } = payload else { return };
        match kind {
            Kind::Text(text) => {
                (self.words, self.not_mentioned) = (Words::Text(text.body), not_mentioned);
                self.file = text.file.filter(Attachment::is_sound).map(Box::new);
                self.reply_to = (text.reply_to != 0).then_some(text.reply_to);
            }
            Kind::Reaction(it) if it.emoji.is_empty() => _ = self.reactions.remove(person),
            Kind::Reaction(it) => _ = self.reactions.insert(person.into(), it.emoji),
            Kind::Edit(edit) => {
                (self.words, self.not_mentioned) = (Words::Text(edit.body), not_mentioned);
                self.keep_proof(proof);
            }
            Kind::Deletion(it) => {
                (self.words, self.file, self.reply_to) = (Words::left_by(it), None, None);
                self.reactions.clear();
                self.extras.clear();
                self.keep_proof(proof);
            }
        }
    }

    /// The record of the amendment that this person's next of an aspect contends with, or 0.
    /// An erasure contends with none that could win.
    pub(super) fn amended_in(&mut self, aspect: Aspect, person: &str) -> Option<&mut u64> {
        match aspect {
            Aspect::Words => Some(&mut self.edited_in),
            Aspect::Response(sort) => {
                // These keys are stored, and no handle has a line feed.
                let is_reaction = sort == Response::Reaction;
                let key =
                    if is_reaction { person.into() } else { format!("{person}\n{}", sort as u8) };
                Some(self.reacted_in.entry(key).or_default())
            }
            Aspect::Whole => None,
        }
    }
}
