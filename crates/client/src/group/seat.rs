//! Gaining a seat, losing it, and getting back into one whose keys were lost.

use std::sync::Arc;

use hawser_mls::{Extensions, TreeSource, Welcome};
use hawser_protocol::DeviceId;
use hawser_protocol::rules::earlier_siblings;
use hawser_protocol::wire::{Entry, Gap, GroupName, Head, Reason, Record, Seat};

use super::consent::marked_request;
use super::doubt::Known;
use super::name::Name;
use super::{Group, Member, Standing};
use crate::context::Scope;
use crate::event::{Failure, GapCause, GroupEvent, Lie, Via};
use crate::peer::Peer;
use crate::roster::{Roster, Verdict};
use crate::shelf::{Pedigree, Shelf};
use crate::store::Part;

impl Group {
    /// A group whose first keys the device was not sent. If `creating`, the relay lacks it.
    pub(crate) fn found(
        name: &str,
        keys: hawser_mls::Group,
        roster: Roster,
        creating: bool,
        cx: &mut Scope,
    ) -> Self {
        let mut member = Member::new(keys, roster, cx.device.log_ms(), Pedigree::default(), cx);
        member.footing.creating = creating;
        if !creating {
            member.announce(0, cx.device.log_ms(), Via::Founding, cx);
        }
        cx.touch(Part::Header);
        let (standing, read_ms) = (Standing::Member(Box::new(member)), cx.device.log_ms());
        let name = Name::verified(GroupName::new(cx.group, name, &cx.device.identity));
        Self { name, standing, read_ms, ..Self::default() }
    }

    pub(crate) fn handle_head(&mut self, head: &Head) {
        if self.roster().is_some() {
            self.feed.handle_head(head.next);
        }
    }

    pub(crate) fn handle_seat(&mut self, seat: &Seat) {
        if seat.record == 0 && self.roster().is_some() {
            // The group exists now, which it may not have when it was followed.
            if !self.feed.has_head() {
                self.feed.restart();
            }
        } else if seat.record >= self.feed.cursor {
            let first = self.seats.first_key_value().is_none_or(|(first, _)| seat.record < *first);
            self.knocked &= !first || self.roster().is_some();
            self.seats.insert(seat.record, seat.epoch);
        }
    }

    pub(crate) fn handle_gap(&mut self, gap: &Gap, cx: &mut Scope) {
        if gap.first_kept > self.feed.cursor {
            self.lose(gap.first_kept, cx);
        }
    }

    /// The records before this one have expired unread.
    pub(super) fn lose(&mut self, first_kept: u64, cx: &mut Scope) {
        if let Some(epoch) = self.roster().map(Roster::epoch) {
            let retention = cx.device.retention.clone();
            let is_recent =
                |now_ms: u64, ms| now_ms.saturating_sub(ms) < retention.kept_ms(now_ms) / 2;
            if is_recent(cx.device.now_ms, self.current_ms) {
                // The device's clock may be wrong, but not if the relay's own agrees with it.
                if is_recent(cx.device.log_ms(), self.read_ms) {
                    return self.reject(self.feed.cursor, Lie::EarlyGap, cx);
                }
                cx.alarm(self.feed.cursor, Lie::EarlyGap);
            }
            self.stand_lost(epoch, self.feed.cursor, first_kept, cx);
        }
    }

    /// The Welcome into this epoch has expired, but the seat may still be there.
    pub(super) fn welcome_expired(&mut self, epoch: u64, cx: &mut Scope) {
        if let Some(seat) = self.seats.first_entry().filter(|seat| *seat.get() == epoch) {
            let (record, _) = seat.remove_entry();
            self.outbox.renumber(0, cx);
            self.stand_lost(epoch, record, record.saturating_add(1), cx);
        }
    }

    fn stand_lost(&mut self, epoch: u64, from: u64, cursor: u64, cx: &mut Scope) {
        self.remember(cx);
        self.delving = false;
        self.stand(Standing::Lost { epoch }, cx);
        self.offers.clear(cx);
        self.departing.clear();
        self.wishes.suspend(cx);
        self.restart_at(cursor);
        cx.event(GroupEvent::Gap { from, cause: GapCause::Expired });
    }

    /// What a device that is lost asks to enter: 0 for the current epoch. It goes back as far as
    /// it can to look for a witness, or for letters that another copy of it may have sent.
    pub(super) fn wanted_epoch(&self) -> u64 {
        match self.standing {
            Standing::Lost { epoch } if self.delving || self.outbox.is_copied() => epoch.max(1),
            _ => 0,
        }
    }

    /// Returns who added the device, if this begins a membership.
    pub(crate) fn handle_entry(
        &mut self,
        entry: &Entry,
        shelf: &mut Shelf,
        cx: &mut Scope,
    ) -> Option<Peer> {
        let lost = matches!(self.standing, Standing::Lost { epoch } if epoch <= entry.epoch)
            && entry.asked == self.wanted_epoch();
        let outside = matches!(self.standing, Standing::Invited | Standing::Removed);
        let offered = self.seats.first_key_value() == Some((&entry.record, &entry.epoch));
        // Without a Welcome, it answers a request to rejoin that this seat has overtaken.
        let welcomed = !entry.welcome.is_empty() || entry.record == 0;
        if !(lost || (outside && offered && welcomed)) {
            return None;
        }
        let roster = match cx.import(entry) {
            Ok(roster) => roster,
            Err(denial) => {
                self.reject(entry.record, Lie::BadEntry(denial), cx);
                return None;
            }
        };
        let is_old = |known: &Known| entry.epoch < known.epoch() + u64::from(!lost);
        if self.known.as_deref().is_some_and(is_old) {
            let denial = Reason::Invalid.because("it is older than what this device has seen");
            self.reject(entry.record, Lie::BadEntry(denial), cx);
            return None;
        }
        self.believe_if(|known| known.accepts(entry, &roster), cx);
        if lost && self.known.is_some() && entry.asked == 0 {
            self.delving = true;
            self.restart_at(self.feed.cursor);
            return None;
        }
        self.restart_at(self.feed.cursor.max(entry.record.saturating_add(1)));
        (self.read_ms, self.feed.last.time_ms) = (entry.time_ms, entry.time_ms);
        if lost {
            self.stand(Standing::Watching { roster, blind: true, unreadable: false }, cx);
            return None;
        }
        self.outbox.renumber(0, cx);
        let signer = roster.signer_of(&entry.group_info);
        let Some((member, extensions)) =
            open_welcome(&entry.welcome, &roster, entry.time_ms, shelf, cx)
        else {
            self.watch(roster, entry.record, unopened(entry.time_ms, cx), cx);
            return signer;
        };
        member.announce(entry.record, entry.time_ms, Via::Welcome, cx);
        self.name = Name::from_welcome(&extensions, cx.group, &roster);
        self.stand(Standing::Member(Box::new(member)), cx);
        // A newcomer cannot tell when the other devices of its account came.
        let is_first = earlier_siblings(roster.public(), &[cx.device.id]).is_empty();
        self.senders.seat(cx.device.id, entry.epoch, if is_first { entry.epoch } else { 0 }, cx);
        let is_own = signer.as_ref().is_some_and(|it| it.account == cx.device.identity.account());
        marked_request(&extensions).filter(|_| is_own).or(signer)
    }

    /// The keys are of no more use from this record on, so the device will rejoin.
    pub(super) fn watch(&mut self, roster: Roster, from: u64, cause: GapCause, cx: &mut Scope) {
        let unreadable = cause == GapCause::Unreadable;
        self.stand(Standing::Watching { roster, blind: false, unreadable }, cx);
        cx.event(GroupEvent::Gap { from, cause });
    }

    /// Follows a commit without keys, unless it is the one by which this device gets them.
    pub(super) fn watch_commit(&mut self, record: &Record, verdict: &Verdict, cx: &mut Scope) {
        let (roster, key) = (verdict.next.clone(), cx.device.identity.key());
        let join = |own| hawser_mls::Group::join_by_commit(&verdict.commit, own, key.clone()).ok();
        let standing = match self.offers.held().commits.iter().find_map(join) {
            Some(keys) => {
                let pedigree = Pedigree { copied: self.offers.copied, last_resort: false };
                let member = Member::new(keys, roster, record.time_ms, pedigree, cx);
                let via = Via::Rejoining(Arc::clone(&verdict.change));
                member.announce(record.number, record.time_ms, via, cx);
                Standing::Member(Box::new(member))
            }
            None => Standing::Watching {
                roster,
                blind: self.is_blind(),
                unreadable: self.is_unreadable(),
            },
        };
        self.stand(standing, cx);
    }

    /// The seat has ended. The cursor stays, so that the relay does not offer it again.
    pub(super) fn unseat(&mut self, epoch: u64, by: Option<DeviceId>, cx: &mut Scope) {
        let sent = if self.is_blind() { Failure::Unknown } else { Failure::Moot };
        self.note_removal(epoch, by, cx);
        self.close(epoch, &sent, cx);
    }

    /// Ends everything that was waiting, and wipes the keys.
    pub(super) fn close(&mut self, epoch: u64, sent: &Failure, cx: &mut Scope) {
        self.outbox.fail_all(sent, &Failure::Moot, cx);
        self.wishes.end_all(epoch, cx);
        self.offers.clear(cx);
        self.departing.clear();
        self.remember(cx);
        self.stand(Standing::Removed, cx);
        self.feed.finish(cx);
        self.restart_at(self.feed.cursor);
    }

    fn is_blind(&self) -> bool {
        matches!(self.standing, Standing::Lost { .. } | Standing::Watching { blind: true, .. })
    }

    pub(super) fn is_unreadable(&self) -> bool {
        matches!(self.standing, Standing::Watching { unreadable: true, .. })
    }

    fn restart_at(&mut self, cursor: u64) {
        self.feed = super::Feed::at(cursor);
        self.knocked = false;
    }

    /// Drops all that belonged to the old standing.
    pub(super) fn stand(&mut self, standing: Standing, cx: &mut Scope) {
        match standing {
            Standing::Member(_) | Standing::Watching { .. } => self.senders.lose_count(cx),
            Standing::Invited | Standing::Lost { .. } | Standing::Removed => self.senders.clear(cx),
        }
        if let Standing::Member(member) = std::mem::replace(&mut self.standing, standing) {
            self.erased.extend(member.keys.erase());
        }
        self.claims = super::Claims::default();
        self.turns.next_epoch();
        self.outbox.rewind();
        self.outbox.repeat.reset();
        cx.touch(Part::Header);
        cx.touch(Part::Watched);
    }
}

/// The membership and the extensions that a Welcome holds for one of the device's packages.
pub(super) fn open_welcome(
    welcome: &[u8],
    roster: &Roster,
    time_ms: u64,
    shelf: &mut Shelf,
    cx: &mut Scope,
) -> Option<(Member, Extensions)> {
    let welcome = Welcome::from_bytes(welcome).ok()?;
    let (key, tree) = (cx.device.identity.key(), TreeSource::Shared(roster.public()));
    let (number, (keys, info)) = shelf.secrets().find_map(|(number, package)| {
        let joined =
            hawser_mls::Group::join(&welcome, package, key.clone(), tree, &[], &cx.device.trust);
        Some((number, joined.ok()?))
    })?;
    let pedigree = shelf.spend(number, time_ms, cx.device);
    let member = Member::new(keys, roster.clone(), time_ms, pedigree, cx);
    Some((member, info.extensions))
}

/// Why a Welcome of this time would not open. The relay may keep one a little past retention, but
/// its key package's secret need not last that long, and then the committer is not to blame.
pub(super) fn unopened(time_ms: u64, cx: &Scope) -> GapCause {
    if cx.device.may_have_expired(time_ms) { GapCause::Expired } else { GapCause::Unreadable }
}
