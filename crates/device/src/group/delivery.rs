//! Where an authentic message goes, whether it was read in its turn or was delayed.

use bytes::Bytes;
use hawser_protocol::{DeviceId, planted};

use super::changes::intents::{Intents, overtaken};
use super::changes::name::Name;
use super::checks::senders::Senders;
use super::delayed_message::Heading;
use super::membership::Standing;
use super::membership::seats::Seats;
use super::send::content::Content;
use super::send::outbox::Outbox;
use crate::base::consent::Consent;
use crate::base::event::{GroupEvent, Received};
use crate::base::peer::Peer;
use crate::context::Scope;
use crate::store::Part;
use crate::trust::roster::Roster;

/// The parts of a group that a message's content can change, on loan while it is read.
pub(super) struct Delivery<'a> {
    pub(super) standing: &'a mut Standing,
    pub(super) senders: &'a mut Senders,
    pub(super) consent: &'a mut Consent,
    pub(super) seats: &'a mut Seats,
    pub(super) name: &'a mut Name,
    pub(super) intents: &'a mut Intents,
    pub(super) outbox: &'a mut Outbox,
}

impl Delivery<'_> {
    pub(super) fn roster(&self) -> Option<&Roster> {
        self.standing.roster()
    }

    /// Gives the user a message, with the edits and deletions that overtook it.
    pub(super) fn show(
        &mut self,
        at: Heading,
        payload: Bytes,
        amendments: Vec<(Heading, Bytes)>,
        cx: &mut Scope,
    ) {
        let record = at.record;
        if planted("loss") && record == 20 {
            return;
        }
        self.accept_if_own(at.author.device, cx);
        let overtaken_by = amendments.into_iter().map(|(at, it)| received(at, it)).collect();
        let received = Received { overtaken_by, ..received(at, payload) };
        self.outbox.yield_to_change(&received, cx);
        if planted("duplicate") && record == 20 {
            cx.event(GroupEvent::Received(received.clone()));
        }
        cx.event(GroupEvent::Received(received));
    }

    /// Acts on what is not for the user to read, and so waits for nothing. If it was delayed,
    /// `could_rename` says whether its sender could name the group then.
    pub(super) fn take_notice(
        &mut self,
        at: &Heading,
        content: Content,
        could_rename: Option<bool>,
        cx: &mut Scope,
    ) {
        let (Some(roster), sender) = (self.roster().cloned(), at.author.device) else { return };
        match content {
            Content::Revocation(revocation) => self.standing.hear_of(&[*revocation], cx),
            Content::Label(texts) => self.name.hear(&texts, at, &roster, cx),
            Content::Name(name) if could_rename.unwrap_or_else(|| roster.may_rename(sender)) => {
                let set = self.name.hear_signed(name, at, &roster, cx);
                self.intents.refuse_renames(|_, half| Some(half) == set, &overtaken(), cx);
            }
            Content::Aside(bytes) if could_rename.is_none() => {
                let (author, is_by_admin) =
                    (at.author.account, roster.may_moderate(at.author.account));
                cx.event(GroupEvent::Aside { author, is_by_admin, bytes });
            }
            _ => {}
        }
    }

    /// The user has written here on another device, which is as good as accepting on this one.
    fn accept_if_own(&mut self, sender: DeviceId, cx: &mut Scope) {
        let is_own = |peer: Peer| peer.account == cx.device.identity.account();
        if !self.consent.is_given()
            && self.roster().and_then(|it| it.peer(sender)).is_some_and(is_own)
            && self.consent.is_open()
        {
            *self.consent = Consent::Given;
            self.seats.keep_past();
            cx.touch(Part::Header);
        }
    }
}

fn received(at: Heading, payload: Bytes) -> Received {
    let Heading { record, time_ms, author, sequence, epoch } = at;
    let (sender, overtaken_by) = (author.device, Vec::new());
    Received { record, time_ms, sender, author, sequence, epoch, payload, overtaken_by }
}
