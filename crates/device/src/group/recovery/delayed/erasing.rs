//! Erasing words that wait behind a delayed message, as soon as their deletion has been read.
//!
//! That may be two months before either can be shown.

use bytes::Bytes;
use hawser_protocol::traits::{Aspect, Sender, Target};
use hawser_protocol::wire::Payload;

use super::Delayed;
use crate::context::Scope;
use crate::group::delayed_message::{Heading, State};
use crate::store::Part;

impl Delayed {
    /// Takes a payload that is about to wait. A deletion acts on what is held all the same.
    pub(super) fn note_held(&mut self, at: &Heading, payload: &Bytes, cx: &mut Scope) {
        if Target::of(payload).is_some_and(|it| it.aspect == Aspect::Whole) {
            self.note_shown(at, payload, cx);
        }
    }

    /// Empties the waiting edits of whatever this payload deletes.
    pub(super) fn erase_edits(&mut self, at: &Heading, payload: &[u8], cx: &mut Scope) {
        let Some(payload) = Payload::parse(payload) else { return };
        let traits = payload.traits();
        let Some(Target { record: target, aspect: Aspect::Whole }) = traits.target else { return };
        let held = &mut self.held;
        let is_meant = |(_, record): &(u64, u64)| {
            traits.sender == Sender::Admin || held[record].at.author.account == at.author.account
        };
        let edits =
            Vec::from_iter(self.edits.extract_if((target, 0)..=(target, u64::MAX), is_meant));
        for (_, record) in edits {
            let edit = held.get_mut(&record).expect("it has just been looked at");
            let before = edit.size();
            edit.state = State::Read(Payload::edit(target, "").to_bytes());
            let bytes = self.bytes.entry(edit.at.author.account).or_default();
            *bytes = *bytes + edit.size() - before;
            self.held_bytes = self.held_bytes + edit.size() - before;
            cx.touch(Part::Held(record));
        }
    }
}
