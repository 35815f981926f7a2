//! Running through a group's records before the device does, to find work that can be done early.
//!
//! It changes nothing in the device. Whatever it misjudges or passes over costs only time.

use hawser_mls::{Lookahead, SignatureBatch};
use hawser_protocol::Trust;
use hawser_protocol::wire::Record;
use hawser_protocol::wire::record::Body;

use crate::group::Group;
use crate::trust::checked::CheckedAhead;
use crate::trust::roster::Roster;

/// A copy of a member's keys, at a record that the device has received but not yet handled.
pub(crate) struct ReadAhead {
    keys: Lookahead,
    roster: Roster,
    cursor: u64,
}

impl ReadAhead {
    /// `None` unless the group is a member's, and is about to read this record.
    pub(crate) fn at(group: &Group, record: u64) -> Option<Box<Self>> {
        let member = group.standing.member()?;
        (group.feed.cursor() == record && !group.is_paused()).then(|| {
            Box::new(Self {
                keys: Lookahead::new(&member.keys),
                roster: member.roster.clone(),
                cursor: record,
            })
        })
    }

    /// Takes the next record. Returns whether it can go on.
    pub(crate) fn read(
        &mut self,
        record: Record,
        group: &Group,
        trust: &Trust,
        batch: &mut SignatureBatch,
        checked: &mut CheckedAhead,
    ) -> bool {
        if record.number != self.cursor {
            return false;
        }
        self.cursor += 1;
        match record.body {
            Some(Body::Message(message)) => {
                if let Some(decrypted) = self.keys.collect(&message.ciphertext, batch) {
                    checked.note_message(
                        record.group,
                        record.number,
                        message.ciphertext,
                        decrypted,
                    );
                }
            }
            Some(Body::Commit(commit)) => {
                let Ok(verdict) = self.roster.judge(&commit, record.time_ms, trust) else {
                    return false;
                };
                let follows = self.keys.apply(&verdict.commit, group.pending_commits.held());
                let before = std::mem::replace(&mut self.roster, verdict.next.clone());
                checked.note_verdict(&before, commit, record.time_ms, verdict);
                return follows;
            }
            _ => {}
        }
        true
    }
}
