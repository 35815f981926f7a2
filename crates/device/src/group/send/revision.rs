//! Changing one's mind about a message that is still queued.

use bytes::Bytes;
use hawser_protocol::limits::PAYLOAD_BYTES;
use hawser_protocol::wire::{Payload, Reason};

use super::content::{Change, Content};
use super::outbox::{Outbox, PendingMessage};
use crate::base::event::{MessageId, Received};
use crate::base::intent::IntentId;
use crate::context::Scope;
use crate::store::Part;

impl Outbox {
    /// Whether a revision would write in the group: it has new words, or lets a paused message go.
    pub(in crate::group) fn is_writing(
        &self,
        id: MessageId,
        payload: &Bytes,
        is_paused: bool,
    ) -> bool {
        self.pending(id).is_some_and(|it| !has_payload(it, payload) || (it.is_paused && !is_paused))
    }

    /// See [`Device::revise_message`](crate::Device::revise_message). `last_intent` is the newest.
    pub(in crate::group) fn revise(
        &mut self,
        id: MessageId,
        payload: Bytes,
        is_paused: bool,
        last_intent: IntentId,
        cx: &mut Scope,
    ) -> bool {
        let is_open = self.is_unposted(id) && self.means_to_send(id);
        let is_writing = self.is_writing(id, &payload, is_paused);
        let pending = self.pending_messages.iter_mut().find(|it| it.id == id);
        let Some(pending) = pending.filter(|_| is_open) else { return false };
        if !has_payload(pending, &payload) {
            // Another copy of the device may have sent the old words, which must not pass for these.
            (pending.content, pending.tag) = (Content::Payload(payload), cx.device.rng.number());
        }
        if is_writing {
            pending.after = last_intent;
            cx.touch(Part::PendingMessage(id));
        }
        pending.is_paused = is_paused;
        true
    }

    /// Dates the edits and reactions that have waited for this connection, which has told the time.
    pub(in crate::group) fn date_changes(&mut self, cx: &mut Scope) {
        let unposted = self.pending_messages.iter_mut().filter(|it| it.fingerprints.is_empty());
        unposted.for_each(|pending| date(pending, cx));
    }

    /// Dates what has just been queued, as even a live link may be dead, and deliver it much later.
    pub(in crate::group) fn date_newest(&mut self, cx: &mut Scope) {
        if let Some(pending) = self.pending_messages.back_mut().filter(|_| cx.device.connected) {
            date(pending, cx);
        }
    }

    /// Fails each queued edit or reaction that would undo this one, which its author made later on
    /// another device.
    pub(in crate::group) fn yield_to_change(&mut self, received: &Received, cx: &mut Scope) {
        if received.author.account != cx.device.identity.account() {
            return;
        }
        let Some((change, payload)) = Change::parse(&received.payload) else { return };
        let other_ms = if payload.made_ms > 0 { payload.made_ms } else { received.time_ms };
        let skew_ms = cx.device.skew.ms();
        let is_stale = |pending: &PendingMessage| {
            made_ms(pending, skew_ms) < other_ms.min(received.time_ms)
                && Change::of(&pending.content).is_some_and(|(it, _)| it == change)
        };
        let verb = change.0.aspect.verb();
        let denial =
            Reason::Invalid.because(format!("you {verb} that message later, on another device"));
        self.withdraw_if(is_stale, &denial, cx);
    }

    /// Has blanks take the place of the names that release 0.1.0 left queued, and returns those.
    pub(in crate::group) fn take_queued_names(
        &mut self,
        cx: &mut Scope,
    ) -> Vec<(MessageId, String)> {
        let mut names = Vec::new();
        for pending in self.pending_messages.iter_mut().filter(|it| it.refused.is_none()) {
            if let Content::Name(name) = &pending.content
                && name.record == 0
            {
                names.push((pending.id, name.text.clone()));
                pending.blank_out();
                cx.touch(Part::PendingMessage(pending.id));
            }
        }
        names
    }
}

fn has_payload(pending: &PendingMessage, payload: &Bytes) -> bool {
    matches!(&pending.content, Content::Payload(it) if it == payload)
}

/// Has an edit or a reaction say when it was made.
fn date(pending: &mut PendingMessage, cx: &mut Scope) {
    let Some((_, payload)) = Change::of(&pending.content) else { return };
    let dated = Payload { made_ms: made_ms(pending, cx.device.skew.ms()), ..payload }.to_bytes();
    if dated.len() <= PAYLOAD_BYTES {
        pending.content = Content::Payload(dated);
        cx.touch(Part::PendingMessage(pending.id));
    }
}

/// When a change was queued, by the relays' clock.
fn made_ms(change: &PendingMessage, skew_ms: i64) -> u64 {
    change.queued_ms.saturating_add_signed(skew_ms)
}
