//! Changing one's mind about a message that is still queued.

use bytes::Bytes;
use hawser_protocol::wire::payload::Kind;
use hawser_protocol::wire::{Payload, Reason};

use super::Group;
use super::content::Content;
use super::outbox::PendingMessage;
use crate::context::Scope;
use crate::event::{MessageId, Received};
use crate::store::Part;

impl Group {
    /// See [`Device::revise_message`](crate::Device::revise_message).
    pub(crate) fn revise(
        &mut self,
        id: MessageId,
        payload: Bytes,
        is_paused: bool,
        cx: &mut Scope,
    ) -> bool {
        let is_open = self.is_unposted(id) && self.means_to_send(id);
        let pending = self.outbox.pending_messages.iter_mut().find(|it| it.id == id);
        let Some(pending) = pending.filter(|_| is_open) else { return false };
        if !matches!(&pending.content, Content::Payload(it) if *it == payload) {
            // Another copy of the device may have sent the old words, which must not pass for these.
            (pending.content, pending.tag) = (Content::Payload(payload), cx.device.rng.number());
            cx.touch(Part::PendingMessage(id));
        }
        pending.is_paused = is_paused;
        true
    }

    /// Fails each queued edit that would undo this one, which its author made later on another device.
    pub(super) fn yield_to_edit(&mut self, received: &Received, cx: &mut Scope) {
        if received.author.account != cx.device.identity.account() {
            return;
        }
        let Some(record) = edited_record(&received.payload) else { return };
        let is_stale = |pending: &PendingMessage| {
            pending.queued_ms < received.time_ms
                && matches!(&pending.content, Content::Payload(it) if edited_record(it) == Some(record))
        };
        let denial = Reason::Invalid.because("you edited that message later, on another device");
        self.outbox.withdraw_if(is_stale, &denial, cx);
    }
}

fn edited_record(payload: &[u8]) -> Option<u64> {
    if let Kind::Edit(edit) = Payload::parse(payload)?.kind? { Some(edit.record) } else { None }
}
