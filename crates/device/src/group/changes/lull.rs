//! When a commit may go ahead of its Ask.
//!
//! The relay takes a commit without a Turn if nobody else is waiting, which saves a round trip. The Ask
//! follows it at once. So if the group is not quiet after all, the device has lost only the work of one
//! small commit, and a removal stands whatever becomes of that.

use super::agenda::Agenda;
use crate::context::Scope;
use crate::trust::roster::Roster;

/// After a commit, others may be waiting for this long. It also keeps such commits within the relay's rate limits.
const LULL_MS: u64 = 1000;
/// The most encryptions, and the most devices added or removed, in a commit that may be wasted.
const ENCRYPTIONS: u32 = 128;
const DEVICES: usize = 8;

/// How long the group's epoch has lasted, as far as this process has seen.
#[derive(Debug, Default)]
pub(in crate::group) struct Lull {
    epoch: Option<u64>,
    began_ms: Option<u64>,
}

impl Lull {
    /// Notes the present epoch, and returns whether it is old enough.
    pub(in crate::group) fn review(&mut self, epoch: u64, now_ms: u64) -> bool {
        if self.epoch.replace(epoch).is_some_and(|earlier| earlier != epoch) {
            self.began_ms = Some(now_ms);
        }
        self.began_ms.is_none_or(|it| now_ms.abs_diff(it) >= LULL_MS)
    }
}

/// Whether this makes a small commit that somebody is waiting for. Rotations come in storms, in which
/// such commits would be wasted. The removal of one's own devices is left to an Ask, which is charged for it.
pub(in crate::group) fn is_worth_trying(
    agenda: &Agenda,
    has_messages: bool,
    roster: &Roster,
    cx: &Scope,
) -> bool {
    let is_own =
        |it: &_| roster.peer(*it).is_none_or(|it| it.account == cx.device.identity.account());
    let own_leaf = roster.member(cx.device.id).map(|it| it.leaf());
    let changes = agenda.newcomers() + agenda.remove.len().max(agenda.strike.len());
    (changes > 0 || agenda.rotate && has_messages)
        && changes <= DEVICES
        && !(agenda.alone || cx.device.link.has_slow_link)
        && !agenda.remove.iter().any(is_own)
        && own_leaf.is_some_and(|it| roster.public().path_cost(it) <= ENCRYPTIONS)
}
