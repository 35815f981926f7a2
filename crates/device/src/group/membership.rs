//! Whether a device is a member of a group, and with which keys.

pub(super) mod continuation;
pub(super) mod member;
pub(super) mod read_keys;
mod reading;
pub(super) mod restart;
pub(super) mod seating;
pub(super) mod seats;
pub(super) mod suspects;
pub(super) mod unadded;
pub(super) mod unseating;
pub(super) mod welcome;

use hawser_mls::{PublicGroup, Write};
use hawser_protocol::wire::Revocation;
use serde::{Deserialize, Serialize};

use super::changes::name::Name;
use crate::context::Scope;
use crate::store::LoadError;
use crate::trust::roster::{Roster, Verdict};
use member::{Member, MemberMetadata};
use read_keys::{Exit, ReadKeys, Reader};

#[derive(Default)]
pub(super) enum Membership {
    /// It has been offered its first seat.
    #[default]
    Invited,
    Member(Box<Member>),
    Watching(Watching),
    /// Its cursor has expired, and it needs the current tree before it can watch. It last knew of
    /// this epoch.
    Lost {
        epoch: u64,
    },
    Removed,
}

/// A device that has a seat but may not send, and follows the commits until it can rejoin.
pub(super) struct Watching {
    roster: Roster,
    /// Whether it has skipped records, and so does not know its own next sequence number.
    blind: bool,
    /// Whether that is only because a commit or Welcome was unsound, so that a reseat ends it.
    unreadable: bool,
    reader: Option<ReadKeys>,
    /// Set from skipping records that have expired until it is known whether a commit was among
    /// them. If one was, the log is taken up again at this record.
    skipped: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum SavedMembership {
    Invited,
    Member(MemberMetadata),
    Watching { blind: bool, unreadable: bool, reader: Option<MemberMetadata>, skipped: Option<u64> },
    Lost { epoch: u64 },
    Removed,
}

impl Membership {
    pub(super) fn watching(roster: Roster, blind: bool, unreadable: bool) -> Self {
        Self::Watching(Watching { roster, blind, unreadable, reader: None, skipped: None })
    }

    /// Of a device that does not know its own next sequence number.
    pub(super) fn blind(roster: Roster) -> Self {
        Self::watching(roster, true, false)
    }
}

/// A device's membership. It changes only here, so that no key outlives it in the store.
#[derive(Default)]
pub(super) struct Standing {
    membership: Membership,
    /// Deletions for the keys of a seat that has ended, until the next batch.
    erased: Vec<Write>,
}

impl Standing {
    pub(super) fn new(membership: Membership) -> Self {
        Self { membership, erased: Vec::new() }
    }

    pub(super) fn membership(&self) -> &Membership {
        &self.membership
    }

    /// Changes the membership. A device that is to watch keeps the keys that it can still read with.
    pub(super) fn change(&mut self, next: Membership) {
        let (reader, skipped) = match std::mem::replace(&mut self.membership, next) {
            Membership::Member(member) => (Some(ReadKeys::new(member)), None),
            Membership::Watching(before) => (before.reader, before.skipped),
            Membership::Invited | Membership::Lost { .. } | Membership::Removed => (None, None),
        };
        match &mut self.membership {
            Membership::Watching(it) => (it.reader, it.skipped) = (reader, skipped),
            _ => self.erased.extend(reader.into_iter().flat_map(ReadKeys::erase)),
        }
    }

    /// Gives a device that is watching other keys to read with, or none, and wipes those that it had.
    pub(super) fn replace_read_keys(&mut self, keys: Option<Box<Member>>) {
        if let Membership::Watching(it) = &mut self.membership {
            let old = std::mem::replace(&mut it.reader, keys.map(ReadKeys::new));
            self.erased.extend(old.into_iter().flat_map(ReadKeys::erase));
        }
    }

    pub(super) fn roster(&self) -> Option<&Roster> {
        match &self.membership {
            Membership::Member(member) => Some(&member.roster),
            Membership::Watching(watching) => Some(&watching.roster),
            Membership::Invited | Membership::Lost { .. } | Membership::Removed => None,
        }
    }

    /// The keys, if the device may send with them.
    pub(super) fn member(&self) -> Option<&Member> {
        if let Membership::Member(member) = &self.membership { Some(member) } else { None }
    }

    pub(super) fn member_mut(&mut self) -> Option<&mut Member> {
        if let Membership::Member(member) = &mut self.membership { Some(member) } else { None }
    }

    /// The roster, if the device is watching.
    pub(super) fn watched(&self) -> Option<&Roster> {
        self.watching().map(|it| &it.roster)
    }

    pub(super) fn read_keys(&self) -> Option<&ReadKeys> {
        self.watching()?.reader.as_ref()
    }

    pub(super) fn read_keys_mut(&mut self) -> Option<&mut ReadKeys> {
        self.watching_mut()?.reader.as_mut()
    }

    /// The keys to read with, whether or not it may send.
    pub(super) fn reader(&mut self) -> Option<Reader<'_>> {
        match &mut self.membership {
            Membership::Member(member) => Some(Reader::of(member)),
            Membership::Watching(watching) => watching.reader.as_mut().map(ReadKeys::reader),
            Membership::Invited | Membership::Lost { .. } | Membership::Removed => None,
        }
    }

    /// The same, unless a message of this epoch must wait for other keys.
    pub(super) fn reader_for(&mut self, epoch: u64) -> Option<Reader<'_>> {
        let is_current = self.has_current_keys() && self.skipped().is_none();
        let is_entered = self.read_keys().is_some_and(|it| epoch <= it.epoch());
        self.reader().filter(|_| is_current || is_entered)
    }

    /// Whether it can read the latest epoch that it knows of.
    pub(super) fn has_current_keys(&self) -> bool {
        match self.watching() {
            Some(it) => it.reader.as_ref().is_some_and(|keys| keys.epoch() == it.roster.epoch()),
            None => self.member().is_some(),
        }
    }

    /// `None` if the device has no keys for the current epoch.
    pub(super) fn exit(&mut self) -> Option<Exit> {
        let is_current = self.has_current_keys();
        self.reader().filter(|_| is_current).map(Reader::exit)
    }

    /// Shows a commit to the name, with the keys of the epoch that it ends if the device has those.
    pub(super) fn open_name(&mut self, name: &mut Name, verdict: &Verdict, cx: &mut Scope) {
        let is_behind = self.read_keys().is_some_and(|it| it.epoch() + 1 != verdict.next.epoch());
        match self.reader().filter(|_| !is_behind) {
            Some(reader) => reader.open_name(name, verdict, cx),
            None => name.note_commit(verdict, None, cx),
        }
    }

    pub(super) fn hear_of(&mut self, revocations: &[Revocation], cx: &mut Scope) {
        if let Some(reader) = self.reader() {
            reader.hear_of(revocations, cx);
        }
    }

    /// Wipes the keys for which the gate takes no message by this time.
    pub(super) fn forget_old_epochs(&mut self, time_ms: u64) {
        if self.reader().is_some_and(|it| it.forget_old_epochs(time_ms)) {
            self.replace_read_keys(None);
        }
    }

    /// Whether it has no seat, as far as it knows.
    pub(super) fn is_outside(&self) -> bool {
        matches!(self.membership, Membership::Invited | Membership::Removed)
    }

    /// Whether it does not know its own next sequence number.
    pub(super) fn is_blind(&self) -> bool {
        matches!(self.membership, Membership::Lost { .. })
            || self.watching().is_some_and(|it| it.blind)
    }

    /// The relay has told it that number. Returns whether it was blind.
    pub(super) fn end_blindness(&mut self) -> bool {
        self.watching_mut().is_some_and(|it| std::mem::take(&mut it.blind))
    }

    /// The log has shown it that number, in a message that another copy of it may have sealed.
    pub(super) fn note_own_message(&mut self, is_sealed_here: bool) {
        if let Some(it) = self.watching_mut() {
            (it.blind, it.unreadable) = (false, it.unreadable && is_sealed_here);
        }
    }

    /// Whether it has lost count of its messages, or may have a twin, so that new keys from
    /// another member would not let it send.
    pub(super) fn must_rejoin(&self) -> bool {
        self.watching().is_some_and(|it| !it.unreadable)
    }

    /// Where the log is taken up again, if a commit was among the records that it has skipped.
    pub(super) fn skipped(&self) -> Option<u64> {
        self.watching()?.skipped
    }

    pub(super) fn skip_to(&mut self, next: u64) {
        self.watching_mut().into_iter().for_each(|it| it.skipped = Some(next));
    }

    /// No commit was among them. Returns whether that was in question.
    pub(super) fn end_skip(&mut self) -> bool {
        self.watching_mut().is_some_and(|it| it.skipped.take().is_some())
    }

    /// Whether it has met a commit that shows an earlier one to have expired. A message of its own
    /// epoch may have lost the race to both, so it reads others' messages until that epoch leaves
    /// the window. It takes the log up again from before the commit.
    pub(super) fn is_reading_ahead(&self) -> bool {
        let reached = self.read_keys().map(ReadKeys::reached_epoch);
        self.skipped().is_some() && reached > self.roster().map(Roster::epoch)
    }

    /// What has changed in the keys since the last call. The engine keeps track of this itself.
    pub(super) fn take_writes(&mut self) -> Vec<Write> {
        let mut writes = std::mem::take(&mut self.erased);
        self.reader().into_iter().for_each(|it| it.drain_writes(&mut writes));
        writes
    }

    pub(super) fn save(&self) -> SavedMembership {
        match &self.membership {
            Membership::Invited => SavedMembership::Invited,
            Membership::Member(member) => SavedMembership::Member(member.metadata.clone()),
            &Membership::Watching(Watching { blind, unreadable, ref reader, skipped, .. }) => {
                let reader = reader.as_ref().map(|it| it.metadata().clone());
                SavedMembership::Watching { blind, unreadable, reader, skipped }
            }
            &Membership::Lost { epoch } => SavedMembership::Lost { epoch },
            Membership::Removed => SavedMembership::Removed,
        }
    }

    /// `resume` loads the keys, and `watched` is the roster's checkpoint.
    pub(super) fn load(
        saved: SavedMembership,
        watched: &[u8],
        resume: impl FnOnce(MemberMetadata) -> Result<Box<Member>, LoadError>,
    ) -> Result<Self, LoadError> {
        Ok(Self::new(match saved {
            SavedMembership::Invited => Membership::Invited,
            SavedMembership::Member(metadata) => Membership::Member(resume(metadata)?),
            SavedMembership::Watching { blind, unreadable, reader, skipped } => {
                let reader = reader.map(resume).transpose()?.map(ReadKeys::new);
                let roster = Roster::new(PublicGroup::from_checkpoint(watched)?)
                    .map_err(|_| LoadError::Damaged)?;
                Membership::Watching(Watching { roster, blind, unreadable, reader, skipped })
            }
            SavedMembership::Lost { epoch } => Membership::Lost { epoch },
            SavedMembership::Removed => Membership::Removed,
        }))
    }

    fn watching(&self) -> Option<&Watching> {
        if let Membership::Watching(watching) = &self.membership { Some(watching) } else { None }
    }

    fn watching_mut(&mut self) -> Option<&mut Watching> {
        if let Membership::Watching(watching) = &mut self.membership {
            Some(watching)
        } else {
            None
        }
    }
}
