//! How a group's reader and its [lead](super::lead) share a backlog.

use super::lead::Reader;
use super::{Group, Membership};
use crate::context::Scope;
use crate::event::{MessageId, RelayMisbehaviour};
use crate::preview::PREVIEW_RECORDS;
use crate::shelf::Shelf;

impl Group {
    pub(crate) fn want_preview(&mut self) {
        self.lead.is_preview_wanted = true;
    }

    /// Whether the user is waiting for answers to the lead, which would queue behind any backlog.
    pub(crate) fn is_lead_urgent(&self) -> bool {
        self.lead.goes_first(&self.prefetch)
    }

    /// Whether its own backlog should wait while any group's lead is urgent.
    pub(crate) fn yields_to_leads(&self) -> bool {
        self.is_lead_urgent() || self.feed.known_end() - self.feed.cursor > PREVIEW_RECORDS as u64
    }

    /// When the lead next has something to do, other than to repeat a request.
    pub(crate) fn lead_deadline(&self) -> Option<u64> {
        self.lead.deadline()
    }

    /// Whether a queued message's file has yet to be stored, or may have to be again.
    pub(crate) fn needs_file(&self, id: MessageId) -> bool {
        self.means_to_send(id) && self.lead.ledger.acknowledgement(id).is_none()
    }

    /// Takes a page of saved commits from the store, or the news that it is not there.
    pub(super) fn take_commit_page(
        &mut self,
        first_epoch: u64,
        page: Option<&[u8]>,
        shelf: &mut Shelf,
        cx: &mut Scope,
    ) {
        let saved = &mut self.prefetch.saved;
        match page {
            Some(page) if self.lead.wanted_page(saved) == Some(first_epoch) => {
                self.lead.handle_page(first_epoch, page);
            }
            Some(page) => saved.load_page(first_epoch, page),
            None => self.forget_saved_commits(cx),
        }
        self.replay(shelf, cx);
    }

    /// The lead goes with them, as its keys may have come from them.
    pub(super) fn forget_saved_commits(&mut self, cx: &mut Scope) {
        self.prefetch.saved.clear(cx);
        self.lead.discard(&mut self.outbox);
    }

    /// Gives the reader what the lead has left for its epoch. This must precede any encryption by the
    /// reader, and any commit that it applies.
    pub(super) fn take_over_from_lead(&mut self, cx: &mut Scope) {
        let epoch = self.roster().map_or(u64::MAX, |roster| roster.epoch());
        let ledger = &mut self.lead.ledger;
        ledger.hand_over(epoch, &mut self.pending_commits, cx);
        ledger.forget_ended(&self.outbox, cx);
        if let Membership::Member(member) = &mut self.membership {
            ledger.skip_used_keys(&mut member.keys, cx);
            ledger.forget_used_keys(&member.keys, &self.outbox, cx);
        }
    }

    /// Runs the lead of a reader that is behind, unless that is in an unusual state.
    pub(super) fn advance_lead(&mut self, cx: &mut Scope) {
        let is_usual = self.known.is_none()
            && self.provenance.is_none()
            && self.seats.is_empty()
            && self.consent.request().is_none()
            && !self.delayed.is_active()
            && !self.feed.is_refused()
            && self.prefetch.replays_until.is_none()
            && (self.was_current(cx) || !cx.device.may_have_expired(self.read_ms));
        let (Membership::Member(member), true) = (&self.membership, is_usual) else {
            return self.lead.discard(&mut self.outbox);
        };
        let Self {
            pending_commits,
            departing,
            intents,
            name,
            feed,
            prefetch,
            outbox,
            turns,
            recheck,
            ..
        } = self;
        let reader = Reader {
            member,
            pending_commits,
            departing,
            intents,
            name,
            feed,
            prefetch,
            outbox,
            turns,
            recheck,
        };
        self.lead.advance(reader, cx);
        self.take_over_from_lead(cx);
    }

    /// The reader has come to a message that the lead may have encrypted. The gate would not have
    /// taken that if an earlier record showed a member to be going.
    pub(super) fn check_sent_ahead(&self, record: u64, epoch: u64, cx: &mut Scope) {
        if let Membership::Member(member) = &self.membership
            && self.lead.ledger.has_encrypted_in(epoch)
        {
            let departing = self.departing.iter().copied().filter(|_| !self.doubts_departure);
            let mut going = departing.chain(member.revoked.announced());
            if let Some(device) = going.find(|it| member.roster.contains(*it)) {
                cx.alarm(record, RelayMisbehaviour::IgnoredRemoval { device });
            }
        }
    }
}
