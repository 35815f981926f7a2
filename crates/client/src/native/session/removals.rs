//! Who has yet to be told that a removal has failed.
//!
//! The device refuses messages until anybody has been told. An app and the command line can share it,
//! and have different users. So whichever of them asked is refused until it has been told itself.

use hawser_chat::timeline::{Entry, Kind, Operation};
use hawser_device::{CommandError, Intent, IntentId, Status};
use hawser_protocol::GroupId;

use super::DeviceSession;
use crate::native::Error;
use crate::native::store::Store;

/// The kind of program that a process is.
#[derive(Clone, Copy)]
pub(in crate::native) enum Program {
    App,
    CommandLine,
}

impl Program {
    /// The note that is 1 while a removal of its own has yet to end.
    fn asked(self, group: GroupId, intent: IntentId) -> String {
        format!("removing/{}/{group}/{intent}", self.name())
    }

    /// The note that is 1 from when one has failed until it dismisses that.
    fn untold(self, group: GroupId) -> String {
        format!("failed removal/{}/{group}", self.name())
    }

    fn name(self) -> &'static str {
        match self {
            Self::App => "app",
            Self::CommandLine => "command line",
        }
    }
}

impl DeviceSession {
    pub(in crate::native) fn request_change(
        &mut self,
        group: GroupId,
        intent: Intent,
    ) -> Result<IntentId, Error> {
        let (is_removal, now_ms) =
            (matches!(intent, Intent::Remove(_) | Intent::RemovePeople(_)), self.now_ms());
        let id = self.operations.request_change(&mut self.device, group, intent, now_ms)?;
        self.notes.extend(is_removal.then(|| (self.program.asked(group, id), 1)));
        Ok(id)
    }

    pub(in crate::native) fn dismiss_failed_removal(&mut self, group: GroupId) {
        self.notes.insert(self.program.untold(group), 0);
        self.device.dismiss_failed_removal(group);
    }

    /// Must precede whatever this program writes in a group.
    pub(in crate::native) fn check_told(&self, store: &Store, group: GroupId) -> Result<(), Error> {
        let is_member = self.device.group(group).is_some_and(|it| it.status() != Status::Removed);
        match self.note(store, &self.program.untold(group))? {
            Some(1) if is_member => Err(CommandError::RemovalFailed.into()),
            _ => Ok(()),
        }
    }

    /// Takes the entries that are about to be saved, whichever process asked for what they end.
    pub(super) fn note_ended_removals(
        &mut self,
        store: &Store,
        entries: &[Entry],
    ) -> Result<(), Error> {
        for &Entry { group, ends, ref kind, .. } in entries {
            let Some(Operation::Intent(id)) = ends else { continue };
            let is_untold = !matches!(kind, Kind::Done { .. })
                && self.device.group(group).is_some_and(|it| it.has_failed_removal());
            for program in [Program::App, Program::CommandLine] {
                if self.note(store, &program.asked(group, id))? == Some(1) {
                    self.notes.insert(program.asked(group, id), 0);
                    self.notes.extend(is_untold.then(|| (program.untold(group), 1)));
                }
            }
        }
        Ok(())
    }
}
