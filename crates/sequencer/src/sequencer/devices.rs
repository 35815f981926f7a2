//! The directory: enrolment, changes to accounts, and key packages.
//!
//! These need no gate. The log's order decides each one as it is applied, and the leader then
//! answers from the state. It never refuses a device as unknown or unstocked before that, as it may
//! have been deposed without knowing it.

use std::time::Duration;

use bytes::Bytes;
use hawser_mls::KeyPackage;
use hawser_protocol::limits::{
    GROUP_MEMBERS, KEY_PACKAGE_BYTES, LIST_EVENT_BYTES, STOCK_PACKAGES, last_batch,
};
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{
    Amendment, Certificate, Claim, Claimed, Enrolment, Hello, ListEntry, Message, NodeCount, Ready,
    Reason, Revocation, Stock, amendment,
};
use hawser_protocol::{About, Denial, DeviceId, Ending, V7};

use super::list_gate::{Admission, forgotten};
use super::lookups::list_from;
use super::{Sequencer, not_leading};
use crate::entry::Action;
use crate::history::Stream;
use crate::job::{DeviceRequest, GivenBack, ListRequest, Payer, Work};
use crate::layout::ShardId;
use crate::origin::{Now, Origin};
use crate::output::{Output, Purpose, Ticket};
use crate::owner::Owner;
use crate::state::{Appended, ClaimId, Device};

/// How many of a shard's devices are expired in one round of upkeep.
const EXPIRIES: usize = 64;
/// Every Claim is logged. A person gets one this often in a shard, and enough at once to fill a group.
const CLAIM: Duration = Duration::from_millis(2);
const CLAIM_BURST: Duration = CLAIM.saturating_mul(GROUP_MEMBERS as u32);

impl Sequencer {
    /// The answer to a Hello from a device that has proved that it holds its certificate's key.
    /// `None` if this node does not know the device: send the Hello to its shard's leader.
    pub fn greet(&self, now: Now, id: DeviceId, hello: &Hello) -> Option<Result<Ready, Denial>> {
        if let Err(denial) = self.phase().check_open() {
            return Some(Err(denial));
        }
        self.state.device(id)?;
        Some(self.state.active(id).and_then(|device| {
            let directory = self.state.directory(device.account);
            if directory.certificate(device) != hello.certificate {
                return Err(Reason::BadCredential.because("this key has another certificate"));
            }
            let shard = self.state.shard(self.state.layout.device_shard(id));
            if shard.roll_index.superseded_owner(id).is_some() && directory.is_replaced(device) {
                return Err(Reason::Revoked.because("a recovery code has replaced this device"));
            }
            // The last entry that the device has is repeated, so that it can compare the two lists.
            let entries = directory.entries(device.account);
            let from = hello.list_length.min(entries.len() as u64).saturating_sub(1);
            let list = list_from(device.account, entries, from);
            let blocks = self.state.block_list(device.account);
            let differs = blocks.map_or(0, |it| it.version) != hello.block_version;
            let lost = self.state.lost_span().unwrap_or_default();
            Ok(Ready {
                lost_from_ms: lost.start,
                lost_until_ms: lost.end,
                lag_ms: self.renewal_lag_ms(),
                block_list: differs.then(|| blocks.cloned().unwrap_or_default()),
                held_ms: Some(self.state.held_ms(id).unwrap_or(0)),
                time_ms: now.wall_ms,
                shelf: self.confirmed_shelf(id, now.wall_ms),
                awaited: self.awaited_by(id, now.wall_ms),
                list,
                node_counts: self.decrees().node_counts.after(hello.node_count.as_deref()),
                push_subscribed: self.state.subscriber(id).is_some_and(|it| !it.is_dropped),
                ..Ready::default()
            })
        }))
    }

    pub(super) fn enrol(
        &mut self,
        origin: Origin,
        about: About,
        hello: Hello,
    ) -> Result<(), Denial> {
        match self.greet(self.now, origin.device, &hello) {
            Some(answer) => self.notify(origin, answer?),
            None => {
                let Hello { certificate, link, list_length, recovery, .. } = hello;
                let grant = Certificate::parse(certificate.clone())?.grant;
                let enrol_by_ms = link.as_ref().map_or(grant.enrol_by_ms, |it| it.enrol_by_ms);
                // The relays may have lost it. If it were told that it has expired, it would give up its queue.
                let has_outlived = list_length > 0 && enrol_by_ms < self.now.wall_ms;
                if has_outlived && self.state.is_directory_empty() && !self.is_restored() {
                    return Err(forgotten());
                }
                // A device that has had its list was enrolled once, and offers no second recovery.
                let refusal = || match list_length {
                    0 => Reason::UnsupportedVersion
                        .because("this program is too old to use a recovery code"),
                    _ => forgotten(),
                };
                let recovery = (grant.recovery && link.is_none())
                    .then(|| recovery.ok_or_else(refusal))
                    .transpose()?;
                let payer = Payer::Newcomers(grant.account);
                if self.job_quota.is_spent(payer) {
                    return Err(Reason::Overloaded.because("too many devices are enrolling"));
                }
                let event = Event::Enrolled(Enrolment { certificate, link });
                let (request, time_ms) =
                    (DeviceRequest::list(event, list_length, recovery), self.now.wall_ms);
                let debt = Some((payer, origin.device, 0));
                self.job_quota.lend(debt);
                self.start_charged(Work::Check { origin, about, request, time_ms }, debt);
            }
        }
        Ok(())
    }

    /// Takes an Amendment or a Grant. Its signer's authority counts, and its sender's does not.
    pub(super) fn amend(
        &mut self,
        origin: Origin,
        about: About,
        event: Event,
    ) -> Result<(), Denial> {
        self.check(origin, about, DeviceRequest::list(event, 0, None));
        Ok(())
    }

    /// A device can have the authority's revocation only from a list, so that is evidence by itself.
    pub(super) fn take_amendment(
        &mut self,
        origin: Origin,
        about: About,
        amendment: Amendment,
    ) -> Result<(), Denial> {
        let is_given_back = amendment.signer_key.is_empty() && origin.device != DeviceId::default();
        match amendment.revoked().filter(|_| is_given_back) {
            Some(device) => {
                let amendment = Some(amendment);
                self.take_back(origin, about, Revocation { device, amendment, ..<_>::default() })
            }
            None => self.amend(origin, about, Event::Amended(amendment)),
        }
    }

    /// Takes a revocation that a restore or a rollback may have lost. Where there can have been none,
    /// it is only its amendment.
    pub(super) fn take_back(
        &mut self,
        origin: Origin,
        about: About,
        evidence: Revocation,
    ) -> Result<(), Denial> {
        if evidence.encoded_len() > 2 * LIST_EVENT_BYTES {
            return Err(
                Reason::TooLarge.because("that is more than an amendment and a certificate")
            );
        }
        let amendment = evidence.amendment.clone();
        let amendment = amendment.filter(|it| it.revoked() == Some(evidence.device));
        let amendment = amendment.ok_or_else(|| Reason::Malformed.because("it revokes nothing"))?;
        let shard = self.state.layout.device_shard(evidence.device);
        let resumed_ms = self.state.resumed_ms(shard).filter(|_| self.versions.in_force >= V7);
        let target = self.state.device(evidence.device).map(|it| self.state.certificate(it));
        let mut request = DeviceRequest::list(Event::Amended(amendment), 0, None);
        if let (DeviceRequest::List(request), Some(target), Some(resumed_ms)) =
            (&mut request, target, resumed_ms)
        {
            request.given_back = Some(GivenBack { evidence, target, resumed_ms });
        }
        self.check(origin, about, request);
        Ok(())
    }

    pub(super) fn stock(
        &mut self,
        origin: Origin,
        about: About,
        stock: Stock,
    ) -> Result<(), Denial> {
        let largest = stock.one_time.iter().chain([&stock.last_resort]).map(Bytes::len).max();
        if stock.one_time.len() > STOCK_PACKAGES || largest > Some(KEY_PACKAGE_BYTES) {
            return Err(Reason::TooLarge.because("too many key packages, or too large a one"));
        }
        let shard = self.state.layout.device_shard(origin.device);
        if stock.batch > last_batch(self.log_time_ms(shard)) {
            return Err(Reason::Invalid.because("the batch's number is too high"));
        }
        let certificate = self.state.certificate(self.state.vouched(origin.device)?);
        self.check(origin, about, DeviceRequest::Stock(stock, certificate.into()));
        Ok(())
    }

    pub(super) fn claim(
        &mut self,
        origin: Origin,
        about: About,
        claim: Claim,
    ) -> Result<(), Denial> {
        let (person, now) = (Owner::from(self.owner(origin.device)?), self.now.instant);
        let claims = &mut self.leadership(self.state.layout.device_shard(claim.device))?.claims;
        if claims.wait(person, CLAIM_BURST, now).is_some() {
            return Err(
                Reason::Unavailable.because("this person is claiming too many key packages")
            );
        }
        claims.charge(person, CLAIM, CLAIM_BURST + CLAIM, now);
        self.check_unblocked(self.state.person(claim.device), origin.device)?;
        self.note_devices_count(claim.node_count.as_deref());
        self.log(origin, about, DeviceRequest::Claim(claim))
    }

    /// Checks that these devices are valid, and enrolled with these certificates.
    pub(super) fn check_enrolled(&self, devices: &[(DeviceId, Certificate)]) -> Result<(), Denial> {
        for (id, certificate) in devices {
            if self.state.certificate(self.state.vouched(*id)?) != *certificate {
                return Err(Reason::BadCredential.because(format!("{id} has another certificate")));
            }
        }
        Ok(())
    }

    /// How far the time may be behind, if the logs can keep a renewal until it has caught up.
    fn renewal_lag_ms(&self) -> u64 {
        if self.versions.in_force >= V7 { self.clock_lag_ms } else { 0 }
    }

    /// The entry that keeps a renewal which is due by the clocks, but not by the log's time.
    fn early_renewal(&self, shard: ShardId, request: &ListRequest) -> Option<Action> {
        let Event::Amended(amendment) = &request.event else { return None };
        let is_renewal = matches!(amendment.action, Some(amendment::Action::Renew(_)));
        let device = amendment.signer().filter(|_| is_renewal && self.renewal_lag_ms() > 0)?;
        let due_ms = self.state.account(request.account).device(device)?.renew_from_ms();
        let time_ms = self.log_time_ms(shard);
        let made_ms = time_ms.saturating_add(self.renewal_lag_ms());
        let entry = ListEntry { event: Some(request.event.clone()), ..ListEntry::default() };
        let entry = entry.encode_to_vec().into();
        (time_ms < due_ms && due_ms <= made_ms).then_some(Action::KeepRenewal {
            device,
            made_ms,
            entry,
        })
    }

    /// Logs the expiry of some of a shard's devices whose terms are over.
    pub(super) fn expire_devices(&mut self, shard: ShardId) {
        let overdue = self.state.shard(shard).directory.overdue(self.log_time_ms(shard));
        for device in Vec::from_iter(overdue.take(EXPIRIES)) {
            let Some(account) = self.state.person(device) else { continue };
            let entry = ListEntry { event: Some(Event::Expired(device)), ..ListEntry::default() };
            let (entry, skeleton) = (entry.encode_to_vec().into(), String::new());
            self.propose(shard, Action::List { account, entry, skeleton });
        }
    }

    /// Tells an account's devices of a new entry in its list, and shuts out those that it ended.
    pub(super) fn listed(&mut self, Appended { news, audience, ended, is_closed, .. }: Appended) {
        if is_closed || !ended.is_empty() {
            self.visit_places_of(news.account);
        }
        for to in audience {
            self.out.push_back(Output::Push { to, notice: Box::new(news.clone().into()) });
        }
        if !ended.is_empty() {
            self.end_grace_of(self.state.layout.account_shard(news.account));
            self.acknowledge_endings_everywhere();
        }
        for &device in &ended {
            let ending = self.state.device(device).and_then(|it| it.ended);
            self.out.push_back(Output::Revoked(device, ending.unwrap_or(Ending::Revoked)));
        }
        (0..self.state.layout.shards()).for_each(|shard| self.expel(shard, &ended));
    }

    pub(super) fn acknowledge_endings_everywhere(&mut self) {
        (0..self.state.layout.shards()).for_each(|shard| self.acknowledge_endings(shard));
    }

    /// Logs which endings this node has applied, if it leads the shard. One such entry is in flight
    /// at a time, so many endings at once cost no more than a few.
    pub(super) fn acknowledge_endings(&mut self, shard: ShardId) {
        let leadership = self.leaderships[usize::from(shard)].as_mut();
        let Some(leadership) = leadership.filter(|leadership| !leadership.is_acknowledging) else {
            return;
        };
        let marks =
            self.state.unacknowledged_endings(shard, |source| leadership.grace.limit(source));
        if !marks.is_empty() {
            leadership.is_acknowledging = true;
            self.propose(shard, Action::AcknowledgeEndings(marks));
        }
    }

    pub(super) fn endings_acknowledged(&mut self, shard: ShardId) {
        self.answer_arrivals();
        if let Ok(leadership) = self.leadership(shard) {
            leadership.is_acknowledging = false;
            self.acknowledge_endings(shard);
        }
    }

    fn check(&mut self, origin: Origin, about: About, request: DeviceRequest) {
        self.start(Work::Check { origin, about, request, time_ms: self.now.wall_ms });
    }

    /// A request's signatures have been checked.
    pub(super) fn checked(&mut self, origin: Origin, about: About, request: DeviceRequest) {
        if let Err(denial) = self.log(origin, about, request) {
            self.refuse(origin, about, denial);
        }
    }

    fn log(&mut self, origin: Origin, about: About, request: DeviceRequest) -> Result<(), Denial> {
        // A restore may have begun while the signatures were checked.
        self.phase().check_open()?;
        let layout = self.state.layout;
        let (shard, action) = match request.clone() {
            DeviceRequest::List(request) => {
                let shard = layout.account_shard(request.account);
                let voided_ms = self.voided_ms(shard);
                let leadership =
                    self.leaderships[usize::from(shard)].as_mut().ok_or_else(not_leading)?;
                match leadership.lists.admit(
                    origin.device,
                    &request,
                    &self.state,
                    voided_ms,
                    self.now,
                )? {
                    Admission::Log => (
                        shard,
                        self.early_renewal(shard, &request).unwrap_or_else(|| request.action()),
                    ),
                    Admission::Repeat => {
                        self.answer_listed(origin, *request)?;
                        self.answer_revokers();
                        return Ok(());
                    }
                    Admission::Unsigned(recovery) => {
                        self.notify(origin, recovery);
                        return Ok(());
                    }
                }
            }
            DeviceRequest::Stock(Stock { batch, one_time, last_resort }, _) => {
                let (device, expires_ms) = (origin.device, first_expiry_ms(&one_time));
                let action = Action::Stock { device, batch, one_time, last_resort, expires_ms };
                (layout.device_shard(device), action)
            }
            DeviceRequest::Claim(Claim { id, device, nonce, node_count }) => {
                let (claimer, person) = (origin.device, self.owner(origin.device)?);
                let shard = layout.device_shard(device);
                if nonce != 0 {
                    let node_count =
                        node_count.map(|it| NodeCount { signature: Bytes::new(), ..*it });
                    self.propose(
                        shard,
                        Action::LookUpOwner { asker: origin, device, nonce, node_count },
                    );
                }
                (shard, Action::Claim { device, claimer, person, id })
            }
        };
        self.propose(shard, action);
        let leadership = self.leadership(shard)?;
        leadership.unanswered.push_back((leadership.proposed, origin, about, request));
        Ok(())
    }

    /// Counts an applied entry, and answers the request that it came from, if one is waiting.
    /// `refusal` is why a device list did not take the entry, if one did not.
    pub(super) fn answer_applied(&mut self, shard: ShardId, refusal: Option<Denial>) {
        let Some(leadership) = &mut self.leaderships[usize::from(shard)] else { return };
        leadership.applied += 1;
        let applied = leadership.applied;
        let waiting = leadership.unanswered.pop_front_if(|u| u.0 == applied);
        if let Some((.., DeviceRequest::List(request))) = &waiting {
            leadership.lists.note_applied(request.account);
        }
        if let Some((_, origin, about, request)) = waiting
            && let Some(denial) = refusal.or_else(|| self.answer(origin, about, request).err())
        {
            self.refuse(origin, about, denial);
        }
    }

    fn answer_listed(&mut self, to: Origin, request: ListRequest) -> Result<(), Denial> {
        match request.event {
            Event::Enrolled(Enrolment { certificate, .. }) => {
                let hello = Hello { certificate, list_length: request.known, ..Hello::default() };
                if let Some(answer) = self.greet(self.now, to.device, &hello) {
                    self.notify(to, answer?);
                }
            }
            Event::Amended(amendment) => match amendment.revoked() {
                Some(device) => self.revokers.add(to, device),
                None => {
                    let entries = self.state.directory(request.account).entries(request.account);
                    let from = amendment.seen.length.saturating_sub(1);
                    self.notify(to, list_from(request.account, entries, from));
                }
            },
            Event::Invited(_) | Event::Expired(_) => {}
        }
        Ok(())
    }

    fn answer(&mut self, to: Origin, about: About, request: DeviceRequest) -> Result<(), Denial> {
        match request {
            DeviceRequest::List(request) => self.answer_listed(to, *request)?,
            DeviceRequest::Stock(stock, _) => {
                self.answer_stock(to, !stock.last_resort.is_empty())?
            }
            DeviceRequest::Claim(Claim { id, device, .. }) => {
                self.state.active(device)?;
                let claim = ClaimId { device, claimer: to.device, id };
                let Some(number) = self.state.claimed(claim, self.now.wall_ms) else {
                    self.give_key_package(to, about, device, None);
                    return Ok(());
                };
                self.out.push_back(Output::Read {
                    ticket: Ticket(Purpose::KeyPackage { to, about, device, number }),
                    shard: self.state.layout.device_shard(device),
                    stream: Stream::KeyPackages(device),
                    numbers: number..=number,
                });
            }
        }
        Ok(())
    }

    /// Answers a claim with its one-time package, or else with the last resort.
    pub(super) fn give_key_package(
        &mut self,
        to: Origin,
        about: About,
        device: DeviceId,
        one_time: Option<Bytes>,
    ) {
        let last_resort = |device: &Device| device.last_resort.clone();
        let package = one_time.or_else(|| self.state.device(device).map(last_resort));
        match package.filter(|package| !package.is_empty()) {
            Some(key_package) => self.notify(to, Claimed { id: about.number, key_package }),
            None => self.refuse(to, about, Reason::NoKeyPackage.because("it has published none")),
        }
    }
}

/// A Stock can arrive long after it was made, with little of its packages' life left.
fn first_expiry_ms(packages: &[Bytes]) -> u64 {
    let lifetimes = packages.iter().filter_map(|it| KeyPackage::from_bytes(it).ok()?.lifetime());
    lifetimes.map(|it| it.not_after.0.saturating_mul(1000)).min().unwrap_or(u64::MAX)
}
