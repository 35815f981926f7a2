//! What a group does about its user's [`Consent`].

use hawser_mls::wire::{Content, PublicMessage};
use hawser_mls::{Extensions, Proposal};
use hawser_protocol::wire::notice::Kind;
use hawser_protocol::wire::{Ask, Chunk, Entry, Follow, Message, Reason, Seat, Turn};
use hawser_protocol::{AccountId, DeviceId};

use crate::base::consent::Consent;
use crate::base::error::CommandError;
use crate::base::event::{Failure, GroupEvent};
use crate::base::intent::Outcome;
use crate::base::peer::Peer;
use crate::context::{Context, Scope};
use crate::group::changes::targets::sign_removal;
use crate::group::membership::unseating::Unseating;
use crate::group::{Group, Membership, Status};
use crate::store::Part;
use crate::trust::roster::Roster;

/// What storing a record costs besides its length.
const RECORD_OVERHEAD_BYTES: usize = 128;
/// The most memberships of one request that are remembered before they are entered.
const QUEUED_SEATS: usize = 16;
/// In a Welcome, it says that the group is only a request on the committer's device. It holds an
/// encoded Seat, of which only the adder is set.
const REQUEST_EXTENSION: u16 = 0xF0A3;

/// The stranger whose request this is on the device that wrote these extensions, if it is one.
pub(super) fn marked_request(extensions: &Extensions) -> Option<Peer> {
    Seat::decode(extensions.get(REQUEST_EXTENSION)?).ok().map(|seat| Peer::adder(&seat))
}

impl Group {
    /// Whose doing it is that the device has just entered, if this member committed that. `None` if the
    /// roll gives no better answer than the offer did.
    pub(crate) fn responsible_for_seat(&self, committer: Peer, cx: &Context) -> Option<Peer> {
        let (roster, me) = (self.roster()?, cx.identity.account());
        let place = roster
            .roll()
            .place(me)
            .filter(|it| it.since < roster.epoch() && committer.account != me);
        match place.map(|place| place.adder) {
            Some(Some(reserver)) => roster.peer(reserver),
            Some(None) if self.consent.is_inherited(cx.id) => None,
            _ => Some(committer),
        }
    }

    /// Whether this is the Entry of the next membership that is on offer.
    pub(in crate::group) fn is_offered(&self, entry: &Entry) -> bool {
        let is_outside = self.standing.is_outside();
        // Without a Welcome, it answers a request to rejoin that this seat has overtaken.
        let is_welcomed = !entry.welcome.is_empty() || entry.record == 0;
        is_outside && is_welcomed && self.seats.first_offer() == Some((entry.record, entry.epoch))
    }

    /// When the user's place began, as far as that is known. It is never too early.
    pub(crate) fn place_since(&self, account: AccountId) -> u64 {
        let offered = if let Consent::Pending(it) = &self.consent { it.since } else { None };
        let place = self.roster().and_then(|it| it.roll().place(account));
        place.map(|it| it.since).or(offered).unwrap_or(self.open_epochs().0)
    }

    /// The first and the last epoch that the device is in or has been offered. If there is none, the
    /// last that it was in.
    pub(crate) fn open_epochs(&self) -> (u64, u64) {
        let mut epochs = self
            .roster()
            .map(Roster::epoch)
            .into_iter()
            .chain(self.seats.offers().values().copied());
        let first = epochs.next().unwrap_or(self.seats.past().ended.unwrap_or(0).saturating_sub(1));
        (first, epochs.last().unwrap_or(first))
    }

    /// Whether it is a request whose seat has ended, and whose adder may not have given the next.
    pub(crate) fn is_between_seats(&self) -> bool {
        self.roster().is_none()
            && self.seats.past().ended.is_some()
            && matches!(&self.consent, Consent::Pending(it) if it.since.is_none())
    }

    /// Whether it is a request that the user has declined here, so that nothing is left of it.
    pub(crate) fn is_hidden(&self) -> bool {
        matches!(self.consent, Consent::Withdrawn { hidden: true, .. })
    }

    pub(crate) fn has_member(&self, device: DeviceId) -> bool {
        self.roster().is_some_and(|roster| roster.contains(device))
    }

    /// Whether this person is on the roll, with whichever devices, or none.
    pub(crate) fn has_place(&self, account: AccountId) -> bool {
        self.roster().is_some_and(|roster| roster.roll().contains(account))
    }

    /// Whether the device has left or been removed, and has not been added again.
    pub(crate) fn is_over(&self) -> bool {
        matches!(self.standing.membership(), Membership::Removed) && !self.seats.has_offer()
    }

    /// Whether it is a request of which nothing has been fetched or saved.
    pub(crate) fn is_only_offered(&self) -> bool {
        self.is_blank() && matches!(&self.consent, Consent::Pending(it) if it.bytes.is_none())
    }

    /// Whether the next thing that it needs is an Entry, and that is not in trouble.
    pub(crate) fn is_fetching_tree(&self) -> bool {
        let needs_tree = match *self.standing.membership() {
            Membership::Invited | Membership::Removed => self.seats.has_offer(),
            Membership::Lost { .. } => true,
            Membership::Member(_) | Membership::Watching(_) => self.needs_current_epoch(),
        };
        needs_tree && !self.breaker.is_open() && self.breaker.trouble().is_none()
    }

    /// Whether this offer begins something that the user has not consented to yet.
    pub(crate) fn needs_consent_for(&self, seat: &Seat) -> bool {
        let is_outside = self.standing.is_outside();
        let is_first = is_outside && !self.seats.has_offer();
        !self.knows_seat(seat.record)
            && match self.consent {
                Consent::Given | Consent::Implied(_) | Consent::Answering(_) => {
                    is_first && !self.has_operations()
                }
                // A request is from whoever gave the present seat, however much of earlier ones is
                // unread. The relays know who that was only while it lasts.
                Consent::Pending(_) => !seat.ended,
                Consent::Withdrawn { .. } => is_first,
            }
    }

    /// Whether the seat that has been entered is an old one, and the user's present one is on offer.
    pub(crate) fn has_later_present_seat(&self) -> bool {
        self.seats.has_present_offer_from(self.feed.cursor())
    }

    /// Takes the consent for a new seat. A request that stays one keeps what it has used of the quota.
    pub(crate) fn renew_consent(&mut self, consent: Consent) {
        match (&mut self.consent, consent) {
            (Consent::Pending(old), Consent::Pending(new)) => {
                (old.adder, old.since, old.paused) = (new.adder, new.since, None);
            }
            (old, new) => *old = new,
        }
    }

    /// Whether the membership that began at this record has been entered, or waits to be.
    pub(crate) fn knows_seat(&self, record: u64) -> bool {
        record < self.feed.cursor()
            || self.seats.offers().contains_key(&record)
            || (record == 0 && self.roster().is_some())
    }

    /// Whether it has been offered a membership that it has not entered.
    pub(crate) fn has_seats(&self) -> bool {
        self.seats.has_offer()
    }

    /// Whether it is paused or reading a backlog. What it has not read may hold a reseat's Welcome.
    pub(crate) fn is_behind(&self) -> bool {
        self.roster().is_some() && !(self.feed.is_refused() || self.feed.is_caught_up())
    }

    /// Whether a request has so many memberships to work through that the next can be left for later.
    pub(crate) fn has_seats_enough(&self) -> bool {
        matches!(self.consent, Consent::Pending(_)) && self.seats.offers().len() >= QUEUED_SEATS
    }

    /// Counts something that was downloaded against the quota.
    pub(crate) fn charge(&mut self, notice: &Kind) {
        if let Consent::Pending(pending) = &mut self.consent
            && matches!(notice, Kind::Record(_) | Kind::Range(_) | Kind::Entry(_) | Kind::Turn(_))
        {
            let bytes = notice.encoded_len();
            pending.bytes = Some(pending.bytes.unwrap_or(0) + bytes + RECORD_OVERHEAD_BYTES);
        }
    }

    /// Counts a chunk as it comes, whether or not its download is ever finished. A tree's are counted
    /// once it ends or begins again, as pausing before then would waste them.
    pub(crate) fn charge_chunk(&mut self, chunk: &Chunk) {
        let is_last = chunk.offset as usize + chunk.bytes.len() >= chunk.size as usize;
        let is_deferred = self.is_fetching_tree() && !is_last;
        let Consent::Pending(pending) = &mut self.consent else { return };
        let Some(bytes) = &mut pending.bytes else { return };
        if chunk.offset == 0 || !is_deferred {
            *bytes += std::mem::take(&mut pending.arriving);
        }
        *(if is_deferred { &mut pending.arriving } else { bytes }) += chunk.encoded_len();
    }

    /// Returns whether consent had yet to be given.
    pub(crate) fn accept(&mut self, cx: &mut Scope) -> bool {
        let is_open = self.consent.is_open();
        if is_open {
            self.set_consent(Consent::Given, cx);
        }
        is_open
    }

    /// The user has queued something here.
    pub(crate) fn begin_answer(&mut self, cx: &mut Scope) {
        if let Consent::Implied(_) | Consent::Pending(_) = self.consent {
            self.consent = Consent::Answering(Box::new(std::mem::take(&mut self.consent)));
            cx.touch(Part::Header);
        }
    }

    /// Whether all that she had queued has failed.
    pub(crate) fn has_answer_failed(&self) -> bool {
        matches!(self.consent, Consent::Answering(_))
            && self.outbox.first().is_none()
            && self.intents.is_empty()
    }

    /// Makes the group what it was before she queued anything.
    pub(crate) fn undo_answer(&mut self, cx: &mut Scope) {
        let Consent::Answering(before) = &self.consent else { return };
        let joined = self.has_member(cx.device.id).then_some(0);
        self.consent = match &**before {
            Consent::Pending(it) => Consent::pending(it.adder.clone(), it.bytes.or(joined)),
            before => before.clone(),
        };
        cx.touch(Part::Header);
    }

    /// The group is no longer a request, so all that has been read in it is the user's to keep.
    pub(crate) fn set_consent(&mut self, consent: Consent, cx: &mut Scope) {
        self.consent = consent;
        self.seats.keep_past();
        cx.touch(Part::Header);
    }

    /// The group has turned out to be a request.
    pub(crate) fn demote(&mut self, request: Consent, cx: &mut Scope) {
        self.consent = request;
        if !self.is_blank() {
            cx.touch(Part::Header);
        }
    }

    /// Tells the user that the seat has ended.
    pub(in crate::group) fn note_removal(&mut self, epoch: u64, how: Unseating, cx: &mut Scope) {
        self.sent_ahead.end_before(u64::MAX, &mut self.outbox, cx);
        self.seats.note_end(epoch, matches!(self.consent, Consent::Pending(_)));
        cx.event(how.event(epoch));
    }

    /// Takes this device out at once.
    pub(crate) fn decline(&mut self, cx: &mut Scope) {
        if let Some(epoch) = self.withdraw_consent(cx).filter(|_| cx.device.connected) {
            let removals =
                Vec::from_iter(sign_removal(&[cx.device.id].into(), &[].into(), epoch, cx));
            cx.device.output.request(Ask { group: cx.group, removals, ..Ask::default() }.into());
        }
    }

    /// Gives the group up, and returns the epoch for a Removal if there is a seat to end. Nothing is
    /// read any more, so the log cannot confirm that: instead the device repeats its Removal whenever
    /// the relay still [offers](Self::handle_declined_seat) the seat.
    pub(crate) fn withdraw_consent(&mut self, cx: &mut Scope) -> Option<u64> {
        let is_request = match self.consent {
            Consent::Withdrawn { .. } => return None,
            Consent::Pending(_) => true,
            Consent::Given | Consent::Implied(_) | Consent::Answering(_) => false,
        };
        let confirmed = self.is_over();
        if self.status() == Status::Creating {
            let why = "it was declined before the relays had confirmed it";
            cx.event(GroupEvent::NotCreated(Reason::NotAMember.because(why)));
        }
        // In a log that has been rolled back, this is how a leave is made.
        if !self.removals.is_departing(cx.device.id) && !self.feed.is_refused() {
            let outcome = if self.is_deserted() { Outcome::Moot } else { Outcome::Unknown };
            self.intents.give_up_leave(outcome, cx);
        }
        let offered = self.seats.last_offer();
        let epoch = offered.map(|(_, epoch)| epoch).or(self.view(cx.group, cx.device).epoch());

        // A founder's seat begins at record 0, which its cursor may not have passed.
        self.feed.abandon(offered.map_or(0, |it| it.0), cx);
        self.seats.forget_offers();
        let next_epoch = epoch.map_or(0, |epoch| epoch.saturating_add(1));
        self.recovering().discard(cx);
        if is_request {
            self.seats.discard_request();
            cx.event(GroupEvent::Declined { kept: self.seats.past().kept });
        } else if !self.is_over() {
            self.note_removal(next_epoch, Unseating::Uncommitted, cx);
        }
        let hidden = is_request && self.seats.past().kept.is_none();
        self.close(next_epoch, &Failure::Unknown, cx);
        self.breaker.reset();
        self.feed.note_read(cx.device.log_ms());
        self.consent = Consent::Withdrawn { hidden, confirmed };
        if hidden {
            self.name = <_>::default();
            self.doubt.forget(cx);
            self.forget_last_roll(cx);
        }
        epoch.filter(|_| !confirmed)
    }

    /// Takes an offer of a membership that the user has declined. Returns whether it was one.
    /// If the group `is_left` for good, even a later seat is.
    pub(crate) fn handle_declined_seat(
        &mut self,
        seat: &Seat,
        is_left: bool,
        cx: &mut Scope,
    ) -> bool {
        let Consent::Withdrawn { confirmed, .. } = &mut self.consent else { return false };
        if seat.record >= self.feed.cursor() {
            if !is_left {
                return false;
            }
            self.feed.abandon(seat.record, cx);
            cx.touch(Part::Header);
        }
        if seat.ended {
            *confirmed = true;
            cx.touch(Part::Header);
        }
        true
    }

    /// A cursor that tells the relay which seats not to offer, with how much that matters: groups
    /// that the device is in come first, and then those that it left most recently.
    pub(crate) fn covering_cursor(&self, cx: &Scope) -> Option<(u64, Follow)> {
        let unconfirmed = matches!(self.consent, Consent::Withdrawn { confirmed: false, .. });
        let has_entered = self.feed.cursor() > 0 || self.roster().is_some();
        let rank = if self.roster().is_some() { u64::MAX } else { self.feed.read_ms() };
        let was_removed = self.is_over() && !matches!(self.consent, Consent::Withdrawn { .. });
        let last = if was_removed { self.feed.last() } else { <_>::default() };
        let cursor =
            Follow { group: cx.group, next: self.feed.cursor(), last, ..Follow::default() };
        (has_entered && !unconfirmed).then_some((rank, cursor))
    }

    pub(crate) fn confirm(&mut self, number: u32, cx: &mut Scope) -> Result<(), CommandError> {
        match self.seats.restart.as_mut().filter(|it| it.wanted.is_some()) {
            _ if self.doubt.is_open() => self.doubt.confirm(number, cx),
            Some(restart) => restart.confirm(number),
            None => self.seats.suspects.confirm(number, cx),
        }
    }

    pub(crate) fn offered_ms(&self) -> u64 {
        self.seats.offered_ms()
    }

    /// Whether the device has gone from here, or is going, unknown to somebody who was at this epoch.
    pub(crate) fn has_gone_since(&self, epoch: u64) -> bool {
        let was_continued = self.seats.restart.as_ref().is_some_and(|it| it.done.is_some());
        let has_ended = self.is_over() && self.seats.past().ended > Some(epoch);
        // If the old log had it, whoever had read further has added her again since.
        let was_logged = self.seats.restart.as_ref().is_some_and(|it| it.may_have_left)
            && self.seats.past().ended < Some(epoch);
        let has_declined =
            matches!(self.consent, Consent::Withdrawn { confirmed: false, .. }) && !was_logged;
        !was_continued && (has_ended || has_declined || self.intents.has_leave())
    }
}

/// Notes in a Welcome's extensions that the group is a request, so that it stays one on a new
/// device of the same person.
pub(super) fn mark_request(consent: &Consent, extensions: Extensions) -> Extensions {
    let Some(request) = consent.request() else { return extensions };
    let Peer { device: adder, account, person: handle } = request.adder;
    extensions
        .with(REQUEST_EXTENSION, Seat { adder, account, handle, ..Seat::default() }.encode_to_vec())
}

/// A device commits no other member's addition in a group that is only a request. Otherwise a
/// stranger could have it add its own contacts, to whom it would look like this user's doing.
pub(super) fn drop_additions_unless_wanted(consent: &Consent, turn: &mut Turn) {
    if matches!(consent, Consent::Pending(_)) {
        let is_add = |message: PublicMessage| {
            matches!(message.content.content, Content::Proposal(Proposal::Add(_)))
        };
        turn.proposals.retain(|proposal| !PublicMessage::from_bytes(proposal).is_ok_and(is_add));
        turn.newcomers.clear();
    }
}
