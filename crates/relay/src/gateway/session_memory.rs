//! The memory that sessions hold, by person: unread answers, subscriptions, and Hellos that wait.
//!
//! Each session is bounded, but one person may have hundreds. So a person has a budget, and the
//! gateway has one for everybody. Over either, the largest holder loses a session.
//! Records have [a budget of their own](super::pins), as their readers share them.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hawser_protocol::{AccountId, DeviceId};

use crate::link::SessionId;

/// A session that holds no more than this is not counted.
const FREE_BYTES: usize = 16 << 10;
/// A person who holds this much is given no more large answers, and with that much besides trees and
/// Welcomes loses a session. Those are large answers, so they cannot be piled up.
const ANSWERED_BYTES: usize = 48 << 20;
const PERSON_BYTES: usize = 64 << 20;
/// The most that everybody may hold of what is [`Held::unread`].
const GATEWAY_BYTES: usize = 256 << 20;

/// Whom a session counts against.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Holder {
    Stranger,
    /// It has a certificate of this account, as a revoked phone does too.
    Claimant(AccountId),
    Person(AccountId),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Held {
    /// Notices that the device has not read, and a Hello that the node has not.
    pub(super) unread: usize,
    /// Those, and subscriptions, which a whole crowd may honestly hold at once.
    pub(super) own: usize,
    /// Trees and Welcomes.
    pub(super) entries: usize,
}

impl Held {
    pub(super) fn is_counted(self) -> bool {
        self.total() > FREE_BYTES
    }

    fn total(self) -> usize {
        self.own + self.entries
    }
}

#[derive(Debug, Default)]
struct Holding {
    sum: Held,
    sessions: BTreeMap<SessionId, Held>,
}

#[derive(Debug, Default)]
pub(super) struct SessionMemory {
    holders: BTreeMap<Holder, Holding>,
    unread: usize,
}

impl SessionMemory {
    pub(super) fn insert(&mut self, holder: Holder, id: SessionId, held: Held) {
        let Holding { sum, sessions } = self.holders.entry(holder).or_default();
        sum.unread += held.unread;
        sum.own += held.own;
        sum.entries += held.entries;
        self.unread += held.unread;
        sessions.insert(id, held);
    }

    pub(super) fn remove(&mut self, holder: Holder, id: SessionId) {
        let Some(Holding { sum, sessions }) = self.holders.get_mut(&holder) else { return };
        let held = sessions.remove(&id).unwrap_or_default();
        sum.unread -= held.unread;
        sum.own -= held.own;
        sum.entries -= held.entries;
        self.unread -= held.unread;
        if sessions.is_empty() {
            self.holders.remove(&holder);
        }
    }

    pub(super) fn takes_large_answers(&self, holder: Holder) -> bool {
        self.holders.get(&holder).is_none_or(|it| it.sum.total() < ANSWERED_BYTES)
    }

    /// The session that must go, if any must now that this holder has more. `describe` gives a
    /// session's device, and whether the node has put off its Hello.
    ///
    /// Were it simply the largest, a thief could have the owner's ended by opening many smaller ones.
    /// So it is one whose Hello has been put off, which an enrolled device's is not, or else one of the
    /// device that holds most. Of those it is the oldest, which is the likeliest to be dead.
    pub(super) fn excess(
        &self,
        holder: Holder,
        mut describe: impl FnMut(SessionId) -> (Option<DeviceId>, bool),
    ) -> Option<SessionId> {
        let (holding, measure): (_, fn(&Held) -> usize) = match self.holders.get(&holder) {
            Some(it) if it.sum.own > PERSON_BYTES => (it, |held| held.own),
            _ if self.unread > GATEWAY_BYTES => {
                (self.holders.values().max_by_key(|it| it.sum.unread)?, |held| held.unread)
            }
            _ => return None,
        };
        let mut devices = HashMap::<_, (usize, SessionId)>::default();
        for (&id, held) in holding.sessions.iter().filter(|(_, held)| measure(held) > 0) {
            let (sum, oldest) = devices.entry(describe(id)).or_insert((0, id));
            *sum += measure(held);
            *oldest = std::cmp::min_by_key(*oldest, id, |id| id.serial());
        }
        let rank = |((_, is_put_off), (sum, oldest))| (is_put_off, sum, oldest);
        devices.into_iter().map(rank).max().map(|(.., oldest)| oldest)
    }
}
