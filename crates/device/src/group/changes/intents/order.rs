//! What an intent waits for before it begins.

use std::collections::BTreeSet;

use hawser_protocol::DeviceId;

use super::{IntentKind, Pending};
use crate::base::event::MessageId;
use crate::group::changes::edit::Edit;
use crate::trust::roster::Roster;

impl Pending {
    pub(super) fn must_wait(
        &self,
        earlier: &[Self],
        later: &[Self],
        first_pending_message: Option<MessageId>,
    ) -> bool {
        let in_the_way = |other: &Self| match (&other.aim, &self.aim) {
            // A relay may put off anything but a removal, for as long as its disks are full.
            (_, IntentKind::Remove(_)) | (IntentKind::Rotate, IntentKind::Leave) => false,
            // Only a name that release 0.1.0 queued, before the leave, can come after one.
            (IntentKind::Leave, aim) if aim.is_rename() => false,
            (IntentKind::Leave | IntentKind::Policy(_), _)
            | (_, IntentKind::Leave | IntentKind::Policy(_)) => true,
            (IntentKind::Remove(leavers), IntentKind::Add(entrants)) => leavers.may_meet(entrants),
            // Giving up a device does so for every addition that has begun.
            (IntentKind::Add(entrants), IntentKind::Add(_)) => entrants.has_bars(),
            _ => false,
        };
        let unsent = first_pending_message.is_some_and(|pending| pending <= self.after);
        let waits = match self.aim {
            // Otherwise its devices would read what was written before they were asked for.
            IntentKind::Add(_) => unsent,
            // A device that is going removes nobody.
            IntentKind::Leave => {
                unsent
                    || later
                        .iter()
                        .any(|it| matches!(it.aim, IntentKind::Remove(_)) || it.aim.is_rename())
            }
            _ => false,
        };
        waits || earlier.iter().any(in_the_way)
    }

    /// A device that has left is still in the roster, and can be added only once it is out.
    /// Likewise, a person who `succeeds` the last admin has the rights only then.
    pub(super) fn awaits_departure(
        &self,
        roster: &Roster,
        departing: &BTreeSet<DeviceId>,
        succeeds: bool,
    ) -> bool {
        if succeeds && !matches!(self.aim, IntentKind::Leave | IntentKind::Rotate) {
            return true;
        }
        // Who is the last admin is known only once all who are going have gone.
        if matches!(self.aim, IntentKind::Policy(Edit::Elder { .. })) {
            return !departing.is_empty();
        }
        let mut going = departing.iter().filter_map(|device| roster.peer(*device));
        self.entrants().is_some_and(|entrants| going.any(|peer| entrants.names(&peer)))
    }
}
