//! Preferences among the store's notes. Each has its own, so two processes never undo each other's.

use hawser_chat::preferences::GroupPreferences;
use hawser_chat::timeline::Position;
use hawser_protocol::{AccountId, GroupId};

use super::Store;
use crate::native::Error;

const READ: &str = "bookmark";
/// The first position that a sibling's mark has passed and this device's user has not, or 0.
const UNSHOWN: &str = "unshown";
const MUTED: &str = "muted";
const LIFETIME: &str = "lifetime";

/// A change to a group's [`GroupPreferences`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Preference {
    /// All up to here has been read, and so [shown](super::Client::mark_shown). The mark never
    /// moves back, nor beyond the newest entry.
    Read(Position),
    /// See [`GroupPreferences::muted`].
    Muted(bool),
    /// See [`GroupPreferences::lifetime_s`].
    LifetimeS(u32),
}

/// How far the device's user has been told of something, in all groups.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mark {
    /// The last message that a notification told of.
    Notified,
    /// How far notifications have told of this group, [ahead](crate::native::Alerts::next_or_early) of another's backlog.
    NotifiedEarly(GroupId),
    /// The last entry that was searched for [failures](super::Client::failures_after).
    Failures,
    /// 1 from before a clerk opens this account until she has been shown its invitation.
    UntoldInvitation(AccountId),
    /// A number for the name under which the user last accepted this group, or that she gave it.
    ApprovedName(GroupId),
}

impl Mark {
    pub(in crate::native) fn note(self) -> String {
        match self {
            Self::Notified => "bookmark/notify".into(),
            Self::NotifiedEarly(group) => format!("notified early/{group}"),
            Self::Failures => "bookmark/failures".into(),
            Self::UntoldInvitation(account) => format!("untold invitation/{account}"),
            Self::ApprovedName(group) => format!("approved name/{group}"),
        }
    }
}

pub(in crate::native) fn load(store: &Store, group: GroupId) -> Result<GroupPreferences, Error> {
    let note = |name| store.note(&format!("{name}/{group}")).map(Option::unwrap_or_default);
    Ok(GroupPreferences {
        read: note(READ)?.max(store.floor()?),
        muted: note(MUTED)? != 0,
        lifetime_s: note(LIFETIME)? as u32,
    })
}

pub(in crate::native) fn save(
    store: &Store,
    group: GroupId,
    preference: Preference,
) -> Result<(), Error> {
    let (name, number) = match preference {
        Preference::Read(position) if position <= load(store, group)?.read => return Ok(()),
        Preference::Read(position) => (READ, position),
        Preference::Muted(muted) => (MUTED, muted.into()),
        Preference::LifetimeS(seconds) => (LIFETIME, seconds.into()),
    };
    store.set_note(&format!("{name}/{group}"), number)
}

/// Moves the read mark to where the user has read on another device.
pub(super) fn follow_sibling(
    store: &Store,
    group: GroupId,
    position: Position,
) -> Result<(), Error> {
    store.set_note(&format!("{UNSHOWN}/{group}"), first_unshown(store, group)?)?;
    save(store, group, Preference::Read(position))
}

/// Starts the lifetimes of what the user has now read here, up to a position.
pub(in crate::native) fn show_up_to(
    store: &Store,
    group: GroupId,
    position: Position,
    now_ms: u64,
) -> Result<(), Error> {
    let (first, read) = (first_unshown(store, group)?, load(store, group)?.read);
    store.mark_shown(group, [first..=position], now_ms)?;
    if first > read || first > position {
        return Ok(());
    }
    store.set_note(&format!("{UNSHOWN}/{group}"), if position < read { position + 1 } else { 0 })
}

fn first_unshown(store: &Store, group: GroupId) -> Result<Position, Error> {
    let passed = store.note(&format!("{UNSHOWN}/{group}"))?.filter(|it| *it > 0);
    Ok(passed.unwrap_or(load(store, group)?.read + 1))
}

/// Has a restarted group go on with the old one's settings, when these notes are saved.
pub(in crate::native) fn inherit(
    store: &Store,
    (old, new): (GroupId, GroupId),
    notes: &mut super::Notes,
) -> Result<(), Error> {
    for name in [MUTED, LIFETIME] {
        notes.extend(store.note(&format!("{name}/{old}"))?.map(|it| (format!("{name}/{new}"), it)));
    }
    Ok(())
}
