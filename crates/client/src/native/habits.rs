//! Habits among the store's notes. Each has its own, so two processes never undo each other's.

use hawser_protocol::GroupId;

use super::Error;
use super::store::Store;
use crate::habits::Habits;
use crate::timeline::Position;

const READ: &str = "bookmark";
const MUTED: &str = "muted";
const LIFETIME: &str = "lifetime";

/// A change to a group's [`Habits`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Habit {
    /// All up to here has been read, and so [shown](super::Client::mark_shown). The mark never
    /// moves back.
    Read(Position),
    /// See [`Habits::muted`].
    Muted(bool),
    /// See [`Habits::lifetime_s`].
    LifetimeS(u32),
}

pub(super) fn load(store: &Store, group: GroupId) -> Result<Habits, Error> {
    let note = |name| store.note(&format!("{name}/{group}")).map(Option::unwrap_or_default);
    Ok(Habits { read: note(READ)?, muted: note(MUTED)? != 0, lifetime_s: note(LIFETIME)? as u32 })
}

pub(super) fn save(store: &Store, group: GroupId, habit: Habit) -> Result<(), Error> {
    let (name, number) = match habit {
        Habit::Read(position) if position <= load(store, group)?.read => return Ok(()),
        Habit::Read(position) => (READ, position),
        Habit::Muted(muted) => (MUTED, muted.into()),
        Habit::LifetimeS(seconds) => (LIFETIME, seconds.into()),
    };
    store.set_note(&format!("{name}/{group}"), number)
}
