//! A group's parts, to and from the store.

use std::collections::{BTreeMap, BTreeSet};

use hawser_mls::Write;
use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

use super::changes::intents::Intents;
use super::changes::name::Name;
use super::changes::pending_commits::PendingCommits;
use super::changes::pending_removals::PendingRemovals;
use super::checks::blame::Blame;
use super::checks::unverified_rejoin::TreeDoubt;
use super::log::breaker::{Breaker, Failures};
use super::log::feed::{Feed, Position};
use super::membership::member::Member;
use super::membership::seats::Seats;
use super::membership::{SavedMembership, Standing};
use super::recovery::EpochRecovery;
use super::send::outbox::{Counters, Outbox};
use super::{Group, Membership};
use crate::base::consent::{Consent, Past};
use crate::base::intent::IntentId;
use crate::context::Scope;
use crate::directory::shelf::Shelf;
use crate::store::{LoadError, PageId, Part, decode, encode};
use crate::trust::roster::Roster;

#[derive(Serialize, Deserialize)]
struct Header {
    name: Name,
    position: Position,
    counters: Counters,
    last_intent: IntentId,
    is_failure_untold: bool,
    departing: BTreeSet<DeviceId>,
    blame: Blame,
    failures: Option<Box<Failures>>,
    consent: Consent,
    past: Past,
    escrow_since: Option<u64>,
    /// The offers that a device outside the group has yet to take up.
    seats: BTreeMap<u64, u64>,
    membership: SavedMembership,
}

impl Group {
    /// The value of a part, or `None` if there is no longer such a part.
    pub(crate) fn save(&self, part: &Part) -> Option<Vec<u8>> {
        match part {
            Part::Header => Some(encode(&self.header())),
            Part::Watched => self.standing.watched().map(|it| it.public().to_checkpoint()),
            Part::Keys(_) | Part::EarlyGap => None,
            Part::Provenance
            | Part::Attested(_)
            | Part::Vouchers
            | Part::Recheck
            | Part::GapCheck
            | Part::Ousted => self.checks.save(part),

            Part::Known => self.doubt.save(),
            Part::Epochs(_)
            | Part::Debts(_)
            | Part::Want(_)
            | Part::Start(_)
            | Part::Inherited
            | Part::Skipped
            | Part::Removed(_)
            | Part::Delayed
            | Part::Missed(_)
            | Part::Held(_)
            | Part::Anchor(_)
            | Part::GapNotes => self.recovery.save(part),
            Part::SavedCommits => self.prefetch.saved().save_index(),
            Part::SentAhead | Part::Logged(_) => self.sent_ahead.save(part),
            Part::PendingCommits => self.pending_commits.save(),
            Part::PendingMessage(id) => self.outbox.pending(*id).map(encode),
            Part::Intent(_) | Part::Succession => self.intents.save(part),
            Part::Restart => self.seats.restart.as_ref().map(encode),
            Part::LastRoll => self.seats.last_roll.as_ref().map(encode),
            Part::Suspects => self.seats.suspects.save(),
            Part::Origin => self.seats.continuation.origin.as_ref().map(encode),
            Part::Elders => self.seats.continuation.elders.as_ref().map(encode),
            Part::Unadded => self.seats.continuation.unadded.as_ref().map(encode),
            Part::Striking => self.removals.save_striking(),
            Part::Sender(device) => self.senders.save(*device),
        }
    }

    /// The same for a page. It then leaves memory.
    pub(crate) fn save_page(&mut self, id: PageId) -> Option<Vec<u8>> {
        match id {
            PageId::Commits(first_epoch) => self.prefetch.save_page(first_epoch),
            PageId::Held(record) => self.recovery.save_page(record),
        }
    }

    /// The page that the group is waiting for.
    pub(crate) fn wanted_page(&self) -> Option<PageId> {
        let commits = self.prefetch.wanted_page().map(PageId::Commits);
        commits.or(self.recovery.wanted_page().map(PageId::Held))
    }

    /// Takes a page from the store, or the news that it is not there.
    pub(crate) fn handle_page(
        &mut self,
        id: PageId,
        page: Option<&[u8]>,
        shelf: &mut Shelf,
        cx: &mut Scope,
    ) {
        match id {
            PageId::Commits(first_epoch) => self.take_commit_page(first_epoch, page, shelf, cx),
            PageId::Held(record) => self.recovering().take_held_page(record, page, cx),
        }
    }

    /// What has changed in the keys since the last call.
    pub(crate) fn save_keys(&mut self) -> impl Iterator<Item = (Part, Option<Vec<u8>>)> + use<> {
        self.standing.take_writes().into_iter().map(|write| match write {
            Write::Put(key, value) => (Part::Keys(key), Some(value.to_vec())),
            Write::Delete(key) => (Part::Keys(key), None),
        })
    }

    /// The group with these parts, which must be in order. If they cannot be loaded, it is a
    /// [damaged](crate::Trouble::Damaged) one that has at most a name, and must never be saved.
    pub(crate) fn load(parts: &[(Part, &[u8])], cx: &mut Scope) -> Self {
        Self::load_whole(parts, cx).unwrap_or_else(|_| {
            let header = parts.first().and_then(|(_, value)| decode::<Header>(value).ok());
            let name = header.map(|header| header.name).unwrap_or_default();
            let mut group = Self {
                name,
                standing: Standing::new(Membership::Lost { epoch: 0 }),
                ..Self::default()
            };
            group.breaker = Breaker::damaged();
            group
        })
    }

    /// What was loaded may be a backup.
    pub(crate) fn mark_copied(&mut self, cx: &mut Scope) {
        if let Some(member) = self.standing.member_mut() {
            member.metadata.copied = true;
        }
        self.outbox.mark_copied();
        self.intents.mark_copied(cx);
        self.pending_commits.mark_copied(cx);
        self.sent_ahead.mark_copied(cx);
        cx.touch(Part::Header);
    }

    #[cfg(feature = "dealer")]
    pub(crate) fn feign_absence(&mut self, is_loaded: bool, is_new_day: bool) {
        self.standing.member_mut().into_iter().for_each(|it| it.metadata.copied |= is_loaded);
        if is_new_day {
            self.checks.make_due();
        }
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.breaker.is_damaged()
    }

    fn load_whole(parts: &[(Part, &[u8])], cx: &mut Scope) -> Result<Self, LoadError> {
        let [(Part::Header, header), parts @ ..] = parts else { return Err(LoadError::Damaged) };
        let Header {
            name,
            position,
            counters,
            last_intent,
            is_failure_untold,
            departing,
            blame,
            failures,
            consent,
            past,
            escrow_since,
            seats,
            membership,
        } = decode(header)?;
        let mut group = Self {
            consent,
            seats: Seats::resume(seats, past),
            name,
            feed: Feed::load(position),
            removals: PendingRemovals::resume(departing),
            blame,
            ..Self::default()
        };

        group.outbox = Outbox::resume(counters);
        group.intents = Intents::resume(last_intent, is_failure_untold);
        group.recovery = EpochRecovery::supplying_since(escrow_since);
        group.breaker = Breaker::resume(failures);
        let (mut keys, mut watched) = (Vec::new(), &[][..]);
        for (part, value) in parts {
            match part {
                Part::Header => return Err(LoadError::Damaged),
                Part::Keys(key) => keys.push((key, value)),
                Part::Watched => watched = value,
                Part::Provenance
                | Part::Attested(_)
                | Part::Vouchers
                | Part::Recheck
                | Part::GapCheck
                | Part::Ousted => group.checks.load(part, value)?,
                Part::EarlyGap => {}

                Part::Known => group.doubt = TreeDoubt::load(value)?,
                Part::Epochs(_)
                | Part::Debts(_)
                | Part::Want(_)
                | Part::Start(_)
                | Part::Inherited
                | Part::Skipped
                | Part::Removed(_)
                | Part::Delayed
                | Part::Missed(_)
                | Part::Held(_)
                | Part::Anchor(_)
                | Part::GapNotes => group.recovery.load(part, value)?,
                Part::SavedCommits => group.prefetch.load_index(value)?,
                Part::SentAhead | Part::Logged(_) => group.sent_ahead.load(part, value)?,
                Part::PendingCommits => group.pending_commits = PendingCommits::load(value)?,
                Part::PendingMessage(_) => group.outbox.load_message(decode(value)?),
                Part::Intent(_) | Part::Succession => group.intents.load(part, value)?,
                Part::Restart => group.seats.restart = Some(decode(value)?),
                Part::LastRoll => group.seats.last_roll = Some(decode(value)?),
                Part::Suspects => group.seats.suspects = decode(value)?,
                Part::Origin => group.seats.continuation.origin = Some(decode(value)?),
                Part::Elders => group.seats.continuation.elders = Some(decode(value)?),
                Part::Unadded => group.seats.continuation.unadded = Some(decode(value)?),
                Part::Striking => group.removals.load_striking(value)?,
                Part::Sender(device) => group.senders.load(*device, value)?,
            }
        }

        let resume = |metadata| {
            let keys = hawser_mls::Group::load(cx.device.identity.key().clone(), keys)?;
            let roster = Roster::new(keys.public().clone()).map_err(|_| LoadError::Damaged)?;
            Ok::<_, LoadError>(Box::new(Member::resume(keys, roster, metadata, cx)))
        };
        group.standing = Standing::load(membership, watched, resume)?;
        group.intents.adopt_queued_names(&mut group.outbox, cx);
        Ok(group)
    }

    fn header(&self) -> Header {
        Header {
            name: self.name.clone(),
            position: self.feed.save(),
            counters: self.outbox.counters(),
            last_intent: self.intents.last_id(),
            is_failure_untold: self.intents.is_failure_untold(),
            departing: self.removals.departing().clone(),
            blame: self.blame,
            consent: self.consent.clone(),
            past: self.seats.past(),
            escrow_since: self.recovery.supplies_since(),
            seats: if self.roster().is_none() {
                self.seats.offers().clone()
            } else {
                BTreeMap::new()
            },
            failures: self.breaker.save(),
            membership: self.standing.save(),
        }
    }
}
