//! The memory that unread records and trees keep alive, for everybody together.
//!
//! One session takes only so many, but there may be thousands of sessions. Readers of one group share
//! its records, and a whole crowd may honestly wait for one of 24 MiB, so a large one counts once.
//! Over that budget, whoever holds most loses a session. Small records are too many to tell apart, so
//! each counts for each reader. Over that budget nobody is cut off, but queues are kept short, and
//! readers fall back on history.

use std::cmp::Reverse;

use foldhash::HashMap;

use super::session::Sessions;
use super::session_memory::Holder;
use crate::link::SessionId;

const LARGE_BYTES: usize = 256 << 20;
const SMALL_BYTES: usize = 128 << 20;

/// Holds the sessions to both budgets. Returns those that must go.
pub(super) fn review(sessions: &mut Sessions) -> Vec<SessionId> {
    let (mut small, mut large) = (0, 0);
    for session in sessions.iter_mut() {
        small += session.outbox.small_record_bytes();
        large += session.outbox.large_bytes();
    }
    sessions.iter_mut().for_each(|session| session.is_rationed = small > SMALL_BYTES);
    if large <= LARGE_BYTES {
        return Vec::new();
    }

    let (mut readers, mut total) = (HashMap::<usize, usize>::default(), 0);
    let mut holding = Vec::from_iter(sessions.iter_mut().filter(|it| it.outbox.large_bytes() > 0));
    for (address, bytes) in holding.iter().flat_map(|it| it.outbox.large_pieces()) {
        let count = readers.entry(address).or_default();
        total += if *count == 0 { bytes } else { 0 };
        *count += 1;
    }
    if total <= LARGE_BYTES {
        return Vec::new();
    }

    // Of one person's sessions, those of the device that holds most records come last, so that a thief's
    // go before the owner's. Trees are left out, as a person is given only so many.
    let mut devices = HashMap::<_, usize>::default();
    for session in &holding {
        *devices.entry(session.device).or_default() += session.outbox.large_record_bytes();
    }
    holding.sort_by_key(|session| devices[&session.device]);

    // A session ranks by its own share and those of its holder's sessions before it. So the holder with
    // most is cut down to the next, and a crowd that shares one record comes last.
    let mut queue_quota = HashMap::<Holder, usize>::default();
    let mut ranked = Vec::from_iter(holding.into_iter().map(|session| {
        let share = queue_quota.entry(session.holder).or_default();
        let pieces = session.outbox.large_pieces();
        *share += pieces.map(|(address, bytes)| bytes / readers[&address]).sum::<usize>();
        (*share, session)
    }));
    ranked.sort_by_key(|(share, _)| Reverse(*share));
    let mut excess = Vec::new();
    for (_, session) in ranked {
        if total <= LARGE_BYTES {
            break;
        }
        excess.push(session.id);
        for (address, bytes) in session.outbox.large_pieces() {
            let count = readers.entry(address).and_modify(|count| *count -= 1).or_default();
            total -= if *count == 0 { bytes } else { 0 };
        }
    }
    excess
}
