//! A group's intents, to and from the store.

use super::Intents;
use crate::base::intent::IntentId;
use crate::store::{LoadError, Part, decode, encode};

impl Intents {
    pub(in crate::group) fn resume(last_id: IntentId, is_failure_untold: bool) -> Self {
        Self { last_id, is_failure_untold, ..Self::default() }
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
