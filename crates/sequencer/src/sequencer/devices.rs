//! The directory: enrolment, key packages and revocation.
//!
//! These need no gate. The log's order decides each one as it is applied, and the leader then
//! answers from the state. It never refuses a device as unknown or unstocked before that, as it may
//! have been deposed without knowing it.

use bytes::Bytes;
use hawser_mls::KeyPackage;
use hawser_protocol::limits::{KEY_PACKAGE_BYTES, PERSON_DEVICES, STOCK_PACKAGES};
use hawser_protocol::wire::{Claim, Claimed, Ready, Reason, Revocation, Revoked, Stock};
use hawser_protocol::{About, Denial, DeviceId};

use super::Sequencer;
use crate::entry::Action;
use crate::history::Stream;
use crate::job::{DeviceRequest, Work};
use crate::layout::ShardId;
use crate::origin::{Now, Origin};
use crate::output::{Output, Purpose, Ticket};
use crate::state::Device;

impl Sequencer {
    /// The answer to a Hello from a device that has proved that it holds this certificate's key.
    /// `None` if this node does not know the device: send the Hello to its shard's leader.
    pub fn greet(
        &self,
        now: Now,
        device: DeviceId,
        certificate: &[u8],
    ) -> Option<Result<Ready, Denial>> {
        let known = self.state.device(device).is_some() || self.state.revocation(device).is_some();
        known.then(|| {
            let device = self.state.active(device)?;
            if device.certificate != certificate {
                return Err(
                    Reason::InvitationUsed.because("another device has used this invitation")
                );
            }
            device.parsed().check_valid_at(now.wall_ms)?;
            Ok(Ready { time_ms: now.wall_ms, shelf: device.shelf(now.wall_ms) })
        })
    }

    pub(super) fn enrol(
        &mut self,
        origin: Origin,
        about: About,
        certificate: Bytes,
    ) -> Result<(), Denial> {
        match self.greet(self.now, origin.device, &certificate) {
            Some(answer) => self.notify(origin, answer?),
            None => self.check(origin, about, DeviceRequest::Enrol(certificate)),
        }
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
        let certificate = self.state.vouched(origin.device)?.certificate.clone();
        self.check(origin, about, DeviceRequest::Stock(stock, certificate));
        Ok(())
    }

    pub(super) fn revoke(
        &mut self,
        origin: Origin,
        about: About,
        revocation: Revocation,
    ) -> Result<(), Denial> {
        if self.state.device(revocation.device).is_none() {
            return self.log(origin, about, DeviceRequest::Trace(revocation));
        }
        self.check_revocation(origin, about, revocation);
        Ok(())
    }

    fn check_revocation(&mut self, origin: Origin, about: About, revocation: Revocation) {
        let target = self.state.device(revocation.device).map(|device| device.certificate.clone());
        self.check(origin, about, DeviceRequest::Revoke(revocation, target));
    }

    pub(super) fn claim(
        &mut self,
        origin: Origin,
        about: About,
        claim: Claim,
    ) -> Result<(), Denial> {
        self.log(origin, about, DeviceRequest::Claim(claim))
    }

    /// Checks that these are the certificates that their devices enrolled with.
    pub(super) fn check_enrolled(&self, certificates: &[(DeviceId, Bytes)]) -> Result<(), Denial> {
        for (id, certificate) in certificates {
            if self.state.vouched(*id)?.certificate != certificate {
                return Err(Reason::BadCredential.because(format!("{id} has another certificate")));
            }
        }
        Ok(())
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
        if let Some(backer) = request.backer() {
            let person = self.owner(backer)?;
            let enrolling = matches!(request, DeviceRequest::Enrol(_));
            if enrolling && self.state.devices_of(&person).count() >= PERSON_DEVICES {
                let detail = format!("after {PERSON_DEVICES} devices, ask for an invitation");
                return Err(Reason::TooLarge.because(detail));
            }
        }
        let (device, action) = match request.clone() {
            DeviceRequest::Enrol(certificate) => (origin.device, Action::Enrol(certificate)),
            DeviceRequest::Stock(Stock { batch, one_time, last_resort }, _) => {
                let (device, expires_ms) = (origin.device, first_expiry_ms(&one_time));
                (device, Action::Stock { device, batch, one_time, last_resort, expires_ms })
            }
            DeviceRequest::Claim(Claim { id, device }) => {
                let person = self.owner(origin.device)?;
                (device, Action::Claim { device, claimer: origin.device, person, id })
            }
            DeviceRequest::Revoke(revocation, _) => (revocation.device, Action::Revoke(revocation)),
            DeviceRequest::Trace(revocation) => (revocation.device, Action::Barrier),
        };
        let shard = self.state.layout.device_shard(device);
        self.propose(shard, action);
        let reign = self.reign(shard)?;
        reign.unanswered.push_back((reign.proposed, origin, about, request));
        Ok(())
    }

    /// Counts an applied entry, and answers the request that it came from, if one is waiting.
    pub(super) fn answer_applied(&mut self, shard: ShardId) {
        let Some(reign) = &mut self.reigns[usize::from(shard)] else { return };
        reign.applied += 1;
        let applied = reign.applied;
        if let Some((_, origin, about, request)) = reign.unanswered.pop_front_if(|u| u.0 == applied)
            && let Err(denial) = self.answer(origin, about, request)
        {
            self.refuse(origin, about, denial);
        }
    }

    fn answer(&mut self, to: Origin, about: About, request: DeviceRequest) -> Result<(), Denial> {
        match request {
            DeviceRequest::Enrol(certificate) => {
                if let Some(answer) = self.greet(self.now, to.device, &certificate) {
                    self.notify(to, answer?);
                }
            }
            DeviceRequest::Stock(..) => {
                self.notify(to, self.state.active(to.device)?.shelf(self.now.wall_ms));
            }
            DeviceRequest::Revoke(Revocation { device, .. }, _) => {
                self.revoking.retain(|(old, of)| (old.device, *of) != (to.device, device));
                self.revoking.push((to, device));
            }
            DeviceRequest::Trace(revocation) => self.check_revocation(to, about, revocation),
            DeviceRequest::Claim(Claim { id, device }) => {
                let claimed = self.state.active(device)?.claimed(to.device, id, self.now.wall_ms);
                let Some(number) = claimed else {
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

    /// Answers each Revocation whose device's groups have all halted. They are in other shards,
    /// whose leaders hear of it only when this one does.
    pub(super) fn answer_revokers(&mut self) {
        while let Some(place) = self.revoking.iter().position(|it| self.state.is_shut_out(it.1)) {
            let (to, device) = self.revoking.remove(place);
            self.notify(to, Revoked { device });
        }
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
