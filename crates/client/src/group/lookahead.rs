//! Learning a group's present name without reading its backlog of messages.
//!
//! A new name is encrypted under the epoch in which it was set. So a copy of the keys follows the
//! commits as they are [fetched](super::prefetch). It encrypts nothing, and is never saved.

use hawser_protocol::wire::{Record, record::Body};

use super::name::Name;
use super::pending_commits::PendingCommits;
use crate::context::Scope;
use crate::roster::Roster;

pub(super) struct Lookahead {
    /// `None` once there is a commit that they cannot follow.
    pub(super) keys: Option<hawser_mls::Group>,
    pub(super) roster: Roster,
    pub(super) name: Name,
}

impl Lookahead {
    /// The epoch after which it needs the commits, unless it has stopped.
    pub(super) fn epoch(&self) -> Option<u64> {
        self.keys.is_some().then(|| self.roster.epoch())
    }

    pub(super) fn follow(&mut self, records: &[Record], pending: &PendingCommits, cx: &Scope) {
        for record in records {
            if let Some(Body::Commit(commit)) = &record.body
                && commit.epoch == self.roster.epoch() + 1
                && let Some(mut keys) = self.keys.take()
                && let Ok(verdict) = cx.judge(&self.roster, commit, record.time_ms)
            {
                self.name.learn_from_commit(&verdict, Some(&keys), cx.group);
                self.roster = verdict.next.clone();
                let is_applied = matches!(keys.apply(&verdict.commit, pending.held()), Ok(true));
                keys.forget_epochs_before(keys.epoch());
                self.keys = is_applied.then_some(keys);
            }
        }
    }
}
