//! Intents for a new name or topic. They are edits of the group context, as changes of policy are.

use hawser_protocol::Denial;

use super::{IntentKind, Intents};
use crate::base::event::MessageId;
use crate::base::intent::IntentId;
use crate::context::Scope;
use crate::group::changes::asked::Asked;
use crate::group::changes::edit::Edit;
use crate::group::changes::name::salt_edit;
use crate::group::send::outbox::Outbox;
use crate::store::Part;

impl Intents {
    /// Asks for an [edit](crate::Label::edit).
    pub(in crate::group) fn push_rename(
        &mut self,
        edit: &str,
        asked: Asked,
        after: MessageId,
        cx: &mut Scope,
    ) -> IntentId {
        let texts = salt_edit(edit, cx.device);
        self.push(IntentKind::Policy(Edit::Label(texts.into())), asked, after, cx)
    }

    /// Makes intents of the names that release 0.1.0 left queued as messages. Blanks keep their
    /// numbers.
    pub(in crate::group) fn adopt_queued_names(&mut self, outbox: &mut Outbox, cx: &mut Scope) {
        for (id, name) in outbox.take_queued_names(cx) {
            self.push_rename(&name, Asked::at(0), id, cx);
        }
    }

    /// Another copy of the device has sent a message that this one never had. Under release 0.1.0
    /// that may have been a later name, so the adopted ones are given up.
    pub(in crate::group) fn note_unknown_own_message(&mut self, cx: &mut Scope) {
        for intent in
            self.pending.iter_mut().filter(|it| it.aim.is_rename() && it.asked.precedes(0))
        {
            (intent.is_blind, intent.may_be_sent) = (true, true);
            cx.touch(Part::Intent(intent.id));
        }
    }

    pub(in crate::group) fn renames(&self) -> impl Iterator<Item = IntentId> {
        self.pending.iter().filter(|it| it.aim.is_rename()).map(|it| it.id)
    }

    /// Refuses the renames that pass this test, given the id and each half that is to be set.
    pub(in crate::group) fn refuse_renames(
        &mut self,
        test: impl Fn(IntentId, usize) -> bool,
        denial: &Denial,
        cx: &mut Scope,
    ) {
        for intent in self.pending.iter_mut().filter(|it| it.begun.is_none()) {
            if let IntentKind::Policy(Edit::Label(texts)) = &intent.aim
                && (0..2).any(|half| texts.halves()[half].is_some() && test(intent.id, half))
            {
                intent.partial_failure.get_or_insert_with(|| denial.clone());
                cx.touch(Part::Intent(intent.id));
            }
        }
    }
}
