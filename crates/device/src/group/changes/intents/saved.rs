//! A group's intents, to and from the store.

use super::Intents;
use crate::base::intent::IntentId;
use crate::context::Scope;
use crate::store::{LoadError, Part, decode, encode};

impl Intents {
    pub(in crate::group) fn resume(last_id: IntentId, is_failure_untold: bool) -> Self {
        Self { last_id, is_failure_untold, ..Self::default() }
    }

    /// Takes them all, for another group. None of their ids is given again here.
    pub(in crate::group) fn hand_over(&mut self, cx: &mut Scope) -> Self {
        self.touch_all(cx);
        std::mem::replace(self, Self::resume(self.last_id, false))
    }

    pub(in crate::group) fn touch_all(&self, cx: &mut Scope) {
        self.pending.iter().for_each(|it| cx.touch(Part::Intent(it.id)));
        cx.touch(Part::Header);
    }

    pub(in crate::group) fn save(&self, part: &Part) -> Option<Vec<u8>> {
        match part {
            Part::Intent(id) => self.pending.iter().find(|intent| intent.id == *id).map(encode),
            _ => self.succession.as_ref().map(encode),
        }
    }

    pub(in crate::group) fn load(&mut self, part: &Part, value: &[u8]) -> Result<(), LoadError> {
        match part {
            Part::Intent(_) => self.pending.push(decode(value)?),
            _ => self.succession = Some(decode(value)?),
        }
        Ok(())
    }
}
