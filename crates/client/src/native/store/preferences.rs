//! Preferences among the store's notes. Each has its own, so two processes never undo each other's.
//!
//! A read mark goes by its group, and a mute or a lifetime by its conversation.

use hawser_chat::preferences::{Continuation, GroupPreferences};
use hawser_chat::timeline::Position;
use hawser_device::ConversationId;
use hawser_protocol::{AccountId, GroupId};
use rusqlite::{OptionalExtension, params};

use super::Store;
use crate::native::Error;

const READ: &str = "bookmark";
/// The read mark from when it has been put back among the earlier history, until the other is beyond that.
const READ_EARLIER: &str = "earlier bookmark";
/// The last position that a program on this device has [marked as read](Preference::Read).
const SHOWN: &str = "shown";
const MUTED: &str = "muted";
const LIFETIME: &str = "lifetime";

/// A change to a group's [`GroupPreferences`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Preference {
    /// The entry here, and all that was unread before it, has been [shown](super::Client::mark_shown)
    /// and read. This never moves the mark back, nor beyond the newest entry.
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
    /// A tag of the person from whom the user has accepted a group, if she named one.
    AcceptedFrom(GroupId),
}

impl Mark {
    pub(in crate::native) fn note(self) -> String {
        match self {
            Self::Notified => "bookmark/notify".into(),
            Self::NotifiedEarly(group) => format!("notified early/{group}"),
            Self::Failures => "bookmark/failures".into(),
            Self::UntoldInvitation(account) => format!("untold invitation/{account}"),
            Self::ApprovedName(group) => format!("approved name/{group}"),
            Self::AcceptedFrom(group) => format!("accepted from/{group}"),
        }
    }
}

pub(in crate::native) fn load(store: &Store, group: GroupId) -> Result<GroupPreferences, Error> {
    let conversation = conversation(store, group)?;
    let setting =
        |name| store.note(&format!("{name}/{conversation}")).map(Option::unwrap_or_default);
    Ok(GroupPreferences {
        read: read_mark(store, group)?,
        muted: setting(MUTED)? != 0,
        lifetime_s: setting(LIFETIME)? as u32,
    })
}

/// Moves a read mark on. That starts no lifetime.
pub(in crate::native) fn set_read(
    store: &Store,
    group: GroupId,
    position: Position,
) -> Result<(), Error> {
    let floor = store.floor()?;
    if position > floor {
        return raise(store, &format!("{READ}/{group}"), position.min(store.newest()?));
    }
    let raise = "UPDATE notes SET number = max(number, ?) WHERE name = ?";
    let terms = params![position, format!("{READ_EARLIER}/{group}")];
    Ok(store.db.prepare_cached(raise)?.execute(terms).map(drop)?)
}

/// The same for a caller that has shown all since the mark was `known`. If unread history has come in
/// before that, the mark stays.
pub(in crate::native) fn read_on(
    store: &Store,
    group: GroupId,
    known: Position,
    position: Position,
) -> Result<(), Error> {
    let is_put_back = read_mark(store, group)? < known.min(store.floor()?);
    if is_put_back { Ok(()) } else { set_read(store, group, position) }
}

/// See [`Store::set_unread`](hawser_chat::earlier::Store::set_unread).
pub(super) fn set_unread(
    store: &Store,
    group: GroupId,
    old: Position,
    new: Position,
) -> Result<bool, Error> {
    let is_unmoved = read_mark(store, group)? == old;
    if is_unmoved {
        store.set_note(&format!("{READ_EARLIER}/{group}"), new)?;
    }
    Ok(is_unmoved)
}

fn read_mark(store: &Store, group: GroupId) -> Result<Position, Error> {
    let floor = store.floor()?;
    match store.note(&format!("{READ}/{group}"))?.filter(|it| *it > floor) {
        Some(read) => Ok(read),
        None => Ok(store.note(&format!("{READ_EARLIER}/{group}"))?.unwrap_or(floor)),
    }
}

/// See [`Preference::Read`]. What a sibling's mark has passed may never have been on this screen.
pub(in crate::native) fn show_and_read(
    store: &Store,
    group: GroupId,
    position: Position,
    now_ms: u64,
) -> Result<(), Error> {
    let position = position.min(store.newest()?);
    let first = position.min(load(store, group)?.read + 1);
    store.mark_shown(group, [first..=position], now_ms)?;
    raise(store, &format!("{SHOWN}/{group}"), position)?;
    set_read(store, group, position)
}

/// How far a program on this device has said that it has shown a group.
pub(in crate::native) fn shown(store: &Store, group: GroupId) -> Result<Position, Error> {
    Ok(store.note(&format!("{SHOWN}/{group}"))?.unwrap_or(0))
}

pub(super) fn set_muted(store: &Store, group: GroupId, muted: bool) -> Result<(), Error> {
    store.set_note(&format!("{MUTED}/{}", conversation(store, group)?), muted.into())
}

pub(in crate::native) fn set_lifetime_s(
    store: &Store,
    group: GroupId,
    seconds: u32,
) -> Result<(), Error> {
    store.set_note(&format!("{LIFETIME}/{}", conversation(store, group)?), seconds.into())
}

/// See [`Continuation`]. If this is cut short, doing it again completes it.
pub(in crate::native) fn continue_in(
    store: &Store,
    continuation: Continuation,
) -> Result<(), Error> {
    let Continuation { group, conversation } = continuation;
    for name in [MUTED, LIFETIME] {
        let names = params![format!("{name}/{conversation}"), format!("{name}/{group}")];
        store
            .db
            .prepare_cached("UPDATE OR REPLACE notes SET name = ? WHERE name = ?")?
            .execute(names)?;
    }
    if continuation.is_restart() {
        let row = params![group.to_bytes(), conversation.first().to_bytes()];
        store.db.prepare_cached("REPLACE INTO restarts VALUES (?, ?)")?.execute(row)?;
    }
    Ok(())
}

/// The groups of this one's conversation that may have entries, in no order. It needs no device, so a
/// process that only reads can ask.
pub(in crate::native) fn groups_with(store: &Store, group: GroupId) -> Result<Vec<GroupId>, Error> {
    if !group.is_direct() {
        let first = conversation(store, group)?.first();
        let mut select =
            store.db.prepare_cached("SELECT group_id FROM restarts WHERE conversation = ?")?;
        let later = select
            .query_and_then([first.to_bytes()], |row| Ok(GroupId::from_bytes(row.get(0)?)))?;
        return [Ok(first)].into_iter().chain(later).collect();
    }
    let (latest, first) = group.generations().into_inner();
    let mut next = store.db.prepare_cached(
        "SELECT group_id FROM timeline WHERE group_id BETWEEN ? AND ? ORDER BY group_id LIMIT 1",
    )?;
    let mut groups = Vec::<GroupId>::new();
    loop {
        // Each step is one seek, where `DISTINCT` would walk every entry.
        let from = match groups.last() {
            None => latest,
            Some(last) if *last == first => return Ok(groups),
            Some(last) => last.with_generation(last.generation() - 1),
        };
        let range = params![from.to_bytes(), first.to_bytes()];
        match next.query_one(range, |row| row.get(0)).optional()? {
            Some(id) => groups.push(GroupId::from_bytes(id)),
            None => return Ok(groups),
        }
    }
}

/// Before format 6 settings went by group, and a read mark stood for what had been shown.
pub(super) fn migrate(store: &Store, continuations: Vec<Continuation>) -> Result<(), Error> {
    store.db.execute_batch(&format!(
        "INSERT INTO notes SELECT '{SHOWN}' || substr(name, length('{READ}') + 1), number FROM notes
         WHERE name GLOB '{READ}/*' AND length(name) = length('{READ}/') + 32;
         DELETE FROM notes WHERE name GLOB 'unshown/*'"
    ))?;
    continuations.into_iter().try_for_each(|it| continue_in(store, it))
}

fn conversation(store: &Store, group: GroupId) -> Result<ConversationId, Error> {
    let mut select =
        store.db.prepare_cached("SELECT conversation FROM restarts WHERE group_id = ?")?;
    let own = ConversationId::of(group).first();
    let first = select.query_one([own.to_bytes()], |row| row.get(0)).optional()?;
    Ok(ConversationId::of(first.map_or(group, GroupId::from_bytes)))
}

/// Sets a note, unless it is greater already. Another process may be doing the same.
fn raise(store: &Store, name: &str, number: u64) -> Result<(), Error> {
    if store.note(name)? < Some(number) {
        let mut upsert = store.db.prepare_cached(
            "INSERT INTO notes VALUES (?, ?)
             ON CONFLICT (name) DO UPDATE SET number = max(number, excluded.number)",
        )?;
        upsert.execute(params![name, number])?;
    }
    Ok(())
}
