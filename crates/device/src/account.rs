//! The device's own account: its copy of the device list, and the changes that it is asking for.
//!
//! The relay sends the list on connecting, and each new entry as it is appended. Every entry is
//! checked, so the relay can delay news of another device, but cannot invent or rewrite any.

pub(crate) mod push;
pub(crate) mod sibling_additions;

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::list_entry::Event as ListEvent;
use hawser_protocol::wire::{
    DeviceList, Found, Hello, ListEntry, ListHead, Lookup, Message, Reason, Recovery, Refusal,
    Renew,
};
use hawser_protocol::{Account, AccountId, Denial, DeviceId, GroupId, ListedDevice};
use serde::{Deserialize, Serialize};

use crate::account::sibling_additions::Shares;
use crate::base::event::{Event, LookupId};
use crate::base::retry_timer::RetryTimer;
use crate::context::Context;
use crate::group::Asked;
use crate::store::{Key, LoadError, decode, encode};

/// What a person must be told about their account. It stands until it is
/// [dismissed](crate::Device::dismiss_announcements).
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Announcement {
    /// A device has enrolled that this one did not invite. If the person does not know it, they
    /// should revoke it.
    NewDevice {
        /// Which.
        device: DeviceId,
        /// The device that linked it, unless the federation's authority invited it.
        sponsor: Option<DeviceId>,
        /// When, by the log's time.
        time_ms: u64,
    },
    /// The relays now show a device list that lacks something which they showed or confirmed before.
    ListRewritten,
}

/// What is saved besides the list.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Saved {
    /// The devices that are to be revoked, and the display name that is to be set.
    revocations: BTreeSet<DeviceId>,
    display_name: Option<String>,
    /// The other devices that the user has been shown.
    announced: BTreeSet<DeviceId>,
    is_rewritten: bool,
}

#[derive(Debug)]
pub(crate) struct OwnAccount {
    list: Account,
    saved: Saved,
    /// When the display name was asked for, unless that was in an earlier run.
    name_asked: Option<Asked>,
    /// The amendment that has been sent on this connection, with its number. One goes at a time.
    sent: Option<(Action, u64)>,
    /// A renewal was refused for good, so there is no other until the next connection.
    is_renewal_refused: bool,
    /// The Lookup of the whole list, if it is in doubt, and whether that has been sent.
    refresh: Option<(LookupId, bool)>,
    /// The list's length when that was asked for.
    refreshed_from: u64,
    /// Revocations that have just been refused, until the groups are told.
    refused: Vec<(DeviceId, Denial)>,
    /// The revocations that have been confirmed on this connection. To repeat them here would gain nothing.
    confirmed: BTreeSet<DeviceId>,
    /// This connection's Hello, while the device has yet to enrol with a recovery code.
    recovering: Option<Box<Hello>>,
    pub(crate) repeat: RetryTimer,
    pub(crate) shares: Shares,
    /// Whether the device has asked for its own revocation, and must not send that yet.
    pub(crate) is_own_revocation_held: bool,
    /// Whether it has asked for its seats on this connection, to know which places are at stake.
    pub(crate) has_sought_seats: bool,
    /// Whether the app may have more to queue before it.
    pub(crate) awaits_app: bool,
    /// Why the app says that it must not be sent.
    pub(crate) app_obstacle: Option<String>,
    /// The additions that have been tried on this connection, so that it ends no place.
    pub(crate) heirs_added: BTreeSet<(GroupId, DeviceId)>,
}

impl OwnAccount {
    pub(crate) fn new(id: AccountId) -> Self {
        let (saved, sent, is_renewal_refused, refresh, refused, confirmed, repeat) =
            Default::default();
        Self {
            list: Account::new(id),
            saved,
            name_asked: None,
            refreshed_from: 0,
            recovering: None,
            sent,
            is_renewal_refused,
            refresh,
            refused,
            confirmed,
            repeat,
            shares: Shares::default(),
            is_own_revocation_held: false,
            has_sought_seats: false,
            awaits_app: false,
            app_obstacle: None,
            heirs_added: BTreeSet::new(),
        }
    }

    pub(crate) fn save(&self) -> Vec<u8> {
        encode(&(self.list.entries(), &self.saved))
    }

    pub(crate) fn load(&mut self, bytes: &[u8]) -> Result<(), LoadError> {
        let (entries, saved): (Vec<Bytes>, _) = decode(bytes)?;
        self.list = Account::replay(self.list.id(), &entries).map_err(|_| LoadError::Damaged)?;
        self.saved = saved;
        Ok(())
    }

    pub(crate) fn list(&self) -> &Account {
        &self.list
    }

    /// Whether the user is waiting for something here.
    pub(crate) fn has_operations(&self) -> bool {
        self.amendments() > usize::from(self.is_own_revocation_held) || !self.shares.is_settled()
    }

    pub(crate) fn operations(&self) -> usize {
        self.amendments() + self.shares.unbegun().count()
    }

    fn amendments(&self) -> usize {
        self.saved.revocations.len() + usize::from(self.saved.display_name.is_some())
    }

    pub(crate) fn is_settled(&self) -> bool {
        !self.has_operations() && self.sent.is_none() && self.refresh.is_none()
    }

    pub(crate) fn revoke(&mut self, device: DeviceId, cx: &mut Context) {
        self.saved.revocations.insert(device);
        // A revocation does not wait behind anything else.
        self.sent.take_if(|(action, _)| !matches!(action, Action::Revoke(_)));
        cx.output.touch(Key::Account);
    }

    pub(crate) fn call_off_own_revocation(&mut self, cx: &mut Context) {
        self.saved.revocations.remove(&cx.id);
        self.heirs_added.clear();
        cx.output.touch(Key::Account);
    }

    pub(crate) fn advance_shares(&mut self, cx: &mut Context) {
        self.shares.advance(&self.list, cx);
    }

    /// The devices whose revocation has been asked for, and not answered.
    pub(crate) fn revoking(&self) -> &BTreeSet<DeviceId> {
        &self.saved.revocations
    }

    pub(crate) fn take_refused(&mut self) -> Vec<(DeviceId, Denial)> {
        std::mem::take(&mut self.refused)
    }

    pub(crate) fn set_display_name(&mut self, name: &str, cx: &mut Context) {
        self.saved.display_name = Some(name.into());
        let length = self.list.head().length;
        let asked =
            if cx.connected { Asked::at(length) } else { Asked::on_present_links(length, cx) };
        self.name_asked = Some(asked);
        cx.output.touch(Key::Account);
    }

    pub(crate) fn announcements(&self, me: DeviceId) -> impl Iterator<Item = Announcement> {
        let devices = self.unannounced(me).map(|it| Announcement::NewDevice {
            device: it.id,
            sponsor: it.sponsor,
            time_ms: it.enrolled_ms,
        });
        devices.chain(self.saved.is_rewritten.then_some(Announcement::ListRewritten))
    }

    pub(crate) fn dismiss(&mut self, shown: &[Announcement], cx: &mut Context) {
        for announcement in shown {
            match announcement {
                Announcement::NewDevice { device, .. } => _ = self.saved.announced.insert(*device),
                Announcement::ListRewritten => self.saved.is_rewritten = false,
            }
            cx.output.touch(Key::Account);
        }
    }

    pub(crate) fn unannounced(&self, me: DeviceId) -> impl Iterator<Item = &ListedDevice> {
        let later = self.list.devices().iter().skip_while(move |it| it.id != me).skip(1);
        later.filter(move |it| it.sponsor != Some(me) && !self.saved.announced.contains(&it.id))
    }

    /// Forgets what has been sent, so that it is sent again.
    pub(crate) fn rewind(&mut self) {
        self.shares.rewind();
        self.sent = None;
        self.refresh.iter_mut().for_each(|(_, sent)| *sent = false);
    }

    pub(crate) fn reconnect(&mut self) {
        self.rewind();
        self.repeat.reset();
        self.is_renewal_refused = false;
        self.confirmed.clear();
        self.shares.repeat.reset();
        self.has_sought_seats = false;
        self.heirs_added.clear();
    }

    /// Completes a connection's first Hello.
    pub(crate) fn greet(&mut self, mut hello: Hello, cx: &Context) -> Hello {
        let is_recovering = cx.identity.certificate().grant.recovery
            && hello.link.is_none()
            && self.list.device(cx.id).is_none();
        (hello.list_length, hello.recovery) =
            (self.list.head().length, is_recovering.then(Box::default));
        self.recovering = is_recovering.then(|| hello.clone().into());
        hello
    }

    /// The Hello again, now revoking the devices that its recovery code replaces.
    pub(crate) fn handle_recovery(&self, wanted: Recovery, cx: &Context) -> Option<Hello> {
        let hello = self.recovering.clone().filter(|_| wanted.check_form(cx.id).is_ok())?;
        Some(Hello { recovery: Some(wanted.signed_by(&cx.identity).into()), ..*hello })
    }

    /// When the device should renew, by its own clock, if that is still to come.
    pub(crate) fn renewal_ms(&self, cx: &Context) -> Option<u64> {
        let wait_ms = self.list.device(cx.id)?.renew_from_ms().checked_sub(cx.log_ms())?;
        (wait_ms > 0).then(|| cx.now_ms.saturating_add(wait_ms))
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        if let Some((id, sent @ false)) = &mut self.refresh {
            *sent = true;
            let lookup =
                Lookup { id: *id, handle: cx.identity.handle().into(), ..Lookup::default() };
            cx.look_up(lookup);
        }
        if self.sent.is_none()
            && let Some(action) = self.next_action(cx)
            && (self.refresh.is_none() || matches!(action, Action::Revoke(it) if it != cx.id))
        {
            // A revocation does not wait for a list in doubt to be attested. Every list has the empty prefix.
            let seen = if self.refresh.is_none() { self.list.head() } else { ListHead::default() };
            let amendment = cx.identity.amend(action.clone(), seen);
            self.sent = Some((action, amendment.number()));
            cx.request(amendment, &mut self.repeat);
        }
        if !self.is_settled() {
            cx.arm(&mut self.repeat);
        }
    }

    fn next_action(&self, cx: &Context) -> Option<Action> {
        let revocation =
            self.revoking().iter().find(|it| **it != cx.id).copied().map(Action::Revoke);
        let renewal = self.is_renewal_due(cx).then_some(Action::Renew(Renew {}));
        let name = || self.saved.display_name.clone().map(Action::DisplayName);
        let own = self.revoking().get(&cx.id).filter(|_| !self.is_own_revocation_held);
        revocation.or(renewal).or_else(name).or(own.copied().map(Action::Revoke))
    }

    /// If the relays' time lags, it goes by its own clock, as far as theirs bear that out.
    fn is_renewal_due(&self, cx: &Context) -> bool {
        let time_ms = cx.now_ms.clamp(cx.log_ms(), cx.log_ms().saturating_add(cx.link.lag_ms));
        !self.is_renewal_refused && self.is_due_at(time_ms, cx)
    }

    fn is_due_at(&self, time_ms: u64, cx: &Context) -> bool {
        self.list.device(cx.id).is_some_and(|it| it.renew_from_ms() <= time_ms)
    }

    /// Takes some of the list. If that does not fit what the device has, it asks for the whole.
    pub(crate) fn handle_list(&mut self, list: &DeviceList, cx: &mut Context) {
        let known = self.list.head().length;
        if list.account == self.list.id() && !self.extend(list, cx) {
            self.ask_for_list(cx);
        }
        if cx.revoked.lists.has_new_revocation(&self.list) {
            self.ask_for_list(cx);
        }
        self.learn(known, false, cx);
        self.review(known, cx);
    }

    /// The same for the list in a Ready, which should reach at least as far as the device's own.
    pub(crate) fn handle_ready(&mut self, list: &DeviceList, cx: &mut Context) {
        if let Some(asked) = &mut self.name_asked {
            asked.advance(list.from.saturating_add(list.entries.len() as u64), cx);
            asked.fix();
        }
        if list.from.saturating_add(list.entries.len() as u64) < self.list.head().length {
            self.ask_for_list(cx);
        }
        self.handle_list(list, cx);
    }

    fn extend(&mut self, list: &DeviceList, cx: &mut Context) -> bool {
        let Some(known) =
            usize::try_from(list.from).ok().and_then(|at| self.list.entries().get(at..))
        else {
            return false;
        };
        let overlap = known.len().min(list.entries.len());
        if known[..overlap] != list.entries[..overlap] {
            return false;
        }
        list.entries[overlap..].iter().all(|entry| {
            cx.output.touch(Key::Account);
            self.list.extend(entry.clone(), &cx.trust).is_ok()
        })
    }

    /// A node may only be behind, so the verdict waits for a Lookup, whose answer is up to date.
    fn ask_for_list(&mut self, cx: &mut Context) {
        if self.refresh.is_none() {
            self.refresh = Some((cx.rng.number(), false));
            self.refreshed_from = self.list.head().length;
        }
    }

    pub(crate) fn is_asking(&self, id: LookupId) -> bool {
        self.refresh.is_some_and(|(asked, _)| asked == id)
    }

    /// Takes the answer to its own Lookup. Only amendments over the relay's list can succeed, so a
    /// sound list that differs is adopted, and the revocations that it lacks are made again.
    pub(crate) fn handle_found(&mut self, found: &Found, cx: &mut Context) {
        self.refresh = None;
        self.repeat.progress();
        let known = self.list.head().length;
        // News may have overtaken a true answer while that waited for its signatures.
        let is_behind = |it: &DeviceList| (it.entries.len() as u64) < known;
        if self.refreshed_from < known && found.lists.iter().any(is_behind) {
            return self.ask_for_list(cx);
        }
        let own = found.lists.iter().find(|list| list.account == self.list.id());
        let list = own.and_then(|list| Account::verify(list, &cx.trust).ok());
        let is_whole = |list: &Account| {
            list.entries().starts_with(self.list.entries())
                && !list.valid_devices().any(|device| cx.revoked.contains(&device.id))
        };
        if !list.as_ref().is_some_and(is_whole) {
            self.saved.is_rewritten = true;
        }
        if let Some(list) = list {
            // Other accounts' lists may have crowded out what the old one showed.
            if !cx.revoked.lists.remembers(list.id()) {
                cx.revoked.lists.take(&self.list, &BTreeSet::new(), &mut cx.output);
            }
            self.list = list;
            self.learn(0, true, cx);
        }
        cx.output.touch(Key::Account);
        self.review(known, cx);
    }

    /// Learns from the list from this position on. It revokes what a dead credential has provably
    /// enrolled, what a recovery code has replaced, what an earlier list showed as revoked, and what its
    /// user has asked it to. An expiry is only the relay's word, and a revocation by a dead credential
    /// only the thief's, so neither is made again.
    fn learn(&mut self, from: u64, is_attested: bool, cx: &mut Context) {
        let impostors = cx
            .revoked
            .learn_from(&self.list, from, is_attested, cx.log_ms(), &mut cx.output)
            .proved;
        let was_revoked =
            |id| cx.revoked.lists.has_revoked(self.list.id(), id) || cx.revoked.was_asked_for(id);
        let valid = self.list.valid_devices().map(|it| it.id);
        let valid = valid.filter(|it| *it != cx.id && !self.confirmed.contains(it));
        let replaced = BTreeSet::from_iter(self.list.replaced_devices().map(|it| it.id));
        let is_replaced = |id: &_| replaced.contains(id) && !replaced.contains(&cx.id);
        for device in
            valid.filter(|it| impostors.contains(it) || was_revoked(*it) || is_replaced(it))
        {
            if self.saved.revocations.insert(device) {
                cx.output.touch(Key::Account);
            }
        }
    }

    /// Ends whatever the list now shows to be done, or overtaken. It is new from this position on.
    fn review(&mut self, from: u64, cx: &mut Context) {
        self.shares.order_for_passed_over(&self.list, from, cx);
        if let Some(name) = self.saved.display_name.take_if(|it| it == self.list.display_name()) {
            cx.output.touch(Key::Account);
            cx.output.event(Event::Named { name, result: Ok(()) });
        }
        if self.is_name_overtaken(from, cx)
            && let Some(name) = self.saved.display_name.take()
        {
            // If it has been sent, the relay refuses it likewise.
            if matches!(self.sent, Some((Action::DisplayName(_), _))) {
                self.answered();
            }
            let denial = Reason::Invalid.because("the display name has been changed since");
            cx.output.touch(Key::Account);
            cx.output.event(Event::Named { name, result: Err(denial) });
        }
        let is_done = match &self.sent {
            Some((Action::Renew(_), _)) => !self.is_renewal_due(cx),
            Some((Action::DisplayName(name), _)) => name == self.list.display_name(),
            _ => false,
        };
        if is_done {
            self.answered();
        }
    }

    /// Whether an entry from this position on may have set a display name after the queued one was
    /// asked for. After a restart even the device's own may have, as it may have been restored.
    fn is_name_overtaken(&self, from: u64, cx: &Context) -> bool {
        let is_later = |position: u64, entry: ListEntry| {
            let Some(ListEvent::Amended(amendment)) = &entry.event else { return false };
            let follows =
                |asked: Asked| amendment.signer() == Some(cx.id) || !asked.precedes(position);
            matches!(amendment.action, Some(Action::DisplayName(_)))
                && !self.name_asked.is_some_and(follows)
        };
        let mut unread = (0..).zip(self.list.entries()).skip(from as usize);
        self.saved.display_name.is_some()
            && unread.any(|(at, it)| ListEntry::decode(it.clone()).is_ok_and(|it| is_later(at, it)))
    }

    pub(crate) fn handle_revoked(
        &mut self,
        device: DeviceId,
        result: Result<(), Denial>,
        cx: &mut Context,
    ) {
        if self.saved.revocations.remove(&device) {
            self.answered();
            cx.output.touch(Key::Account);
            if let Err(denial) = &result {
                self.refused.push((device, denial.clone()));
                // That the list lacks it is only the relay's word. An id ends as its account's does.
                if device.partition() == self.list.id().partition() {
                    cx.revoked.learn(device, None, cx.log_ms(), &mut cx.output);
                }
            } else {
                self.confirmed.insert(device);
                cx.revoked.learn(device, None, cx.log_ms(), &mut cx.output);
                if self.list.device(device).is_none_or(|it| it.ended.is_none()) {
                    self.ask_for_list(cx);
                }
            }
            cx.output.event(Event::Revoked { device, result });
        }
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Context) {
        let denial = refusal.reason().because(&refusal.detail);
        // No honest relay refuses a valid device that, and whoever asked may no longer be listening.
        let is_due = matches!(self.sent, Some((Action::Revoke(device), number))
            if number == refusal.number && self.list.device(device).is_some());
        // The lag may have ended with the clocks going back.
        let is_early = matches!(self.sent, Some((Action::Renew(_), number))
            if number == refusal.number && !self.is_due_at(cx.log_ms(), cx));
        if is_due || !(denial.reason.is_final() || is_early) {
            return cx.put_off(refusal, &mut self.repeat);
        }
        if self.is_asking(refusal.number) {
            self.refresh = None;
        }
        match self.sent.take_if(|(_, number)| *number == refusal.number) {
            Some((Action::Revoke(device), _)) => self.handle_revoked(device, Err(denial), cx),
            Some((Action::DisplayName(name), _)) => {
                self.saved.display_name.take_if(|wanted| *wanted == name);
                cx.output.touch(Key::Account);
                cx.output.event(Event::Named { name, result: Err(denial) });
            }
            Some(_) => self.is_renewal_refused = true,
            None => {}
        }
    }

    fn answered(&mut self) {
        self.sent = None;
        self.repeat.reset();
    }
}
