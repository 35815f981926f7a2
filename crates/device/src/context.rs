//! What every part of a device works with: who it is, the time, chance, and the way out.

pub(crate) mod config;
pub(crate) mod flights;
pub(crate) mod skew;

use std::collections::BTreeMap;
use std::sync::Arc;

use hawser_mls::{KeyPackage, Unverified};
use hawser_protocol::wire::{
    Certificate, Claim, CommitBody, Entry, Lookup, MessageBody, NodeCount, Refusal, Request,
    Retention,
};
use hawser_protocol::{AccountId, Denial, DeviceId, GroupId, Identity, Trust};

use crate::base::event::{Event, GroupEvent, RelayMisbehaviour};
use crate::base::retry_timer::RetryTimer;
use crate::base::rng::DeviceRng;
use crate::context::config::Config;
use crate::context::flights::Flights;
use crate::context::skew::Skew;
use crate::files::uploads::Uploads;
use crate::store::output::DurableOutput;
use crate::store::{Key, Part};
use crate::trust::attested::{OpenLookups, Verdicts};
use crate::trust::checked::CheckedAhead;
use crate::trust::retention::KnownRetention;
use crate::trust::revocations::Revocations;
use crate::trust::roster::{Roster, Verdict};

pub(crate) struct Context {
    pub(crate) id: DeviceId,
    pub(crate) identity: Identity,
    pub(crate) trust: Trust,
    pub(crate) config: Config,
    pub(crate) rng: DeviceRng,
    pub(crate) output: DurableOutput,
    pub(crate) revoked: Revocations,
    pub(crate) node_count: NodeCount,
    pub(crate) lookups: OpenLookups,
    pub(crate) verdicts: Verdicts,
    /// Groups' Lookups, until the directory takes them.
    pub(crate) inquiries: Vec<(GroupId, Lookup)>,
    pub(crate) retention: KnownRetention,
    pub(crate) now_ms: u64,
    pub(crate) skew: Skew,
    /// Whether a relay has accepted the device. If not, there is no point in making requests.
    pub(crate) connected: bool,
    pub(crate) link: LinkFacts,
    /// The files of the groups' queued messages.
    pub(crate) uploads: Uploads,
    /// When each person's token bucket for requests of missed epochs will be full again. It is one for
    /// all groups, as the answers count against one daily quota. This is not saved.
    pub(crate) rations: BTreeMap<AccountId, u64>,
    pub(crate) conversations: crate::base::conversation::Conversations,
    /// Set while a [`FrameQueue`](crate::FrameQueue) delivers a frame.
    pub(crate) checked: Option<Box<CheckedAhead>>,
}

/// What the device has learnt of its link and its relay, by which the layers above pace their requests.
#[derive(Debug, Default)]
pub(crate) struct LinkFacts {
    /// When the last Hello was sent.
    pub(crate) hello_ms: u64,
    pub(crate) reach: Reach,
    pub(crate) flights: Flights,
    /// Whether its relay has long been silent. No further message is then posted, so that the user
    /// can still correct or cancel it.
    pub(crate) is_relay_silent: bool,
    /// How much longer than usual the relay has said that its answers may take.
    pub(crate) busy_ms: u64,
    /// Whether a Turn would probably lapse before a commit came back over the current link.
    pub(crate) has_slow_link: bool,
    /// The most that a page of commits may take of the receive window.
    pub(crate) page_bytes: u64,
    /// Whether some group had gone unread for days when this connection began.
    pub(crate) has_old_backlog: bool,
    /// The version of the protocol that the link speaks.
    pub(crate) version: u32,
    /// The time in the last Ready, from which packed messages are dated.
    pub(crate) ready_ms: u64,
    /// How far that may be behind.
    pub(crate) lag_ms: u64,
    /// The nonce in the last Ready, which new codes must bear.
    pub(crate) restart_nonce: u64,
    /// How far the relays' clock was ahead at the last Ready without one, as others may be old images'.
    pub(crate) vouched_skew_ms: i64,
    /// What the last [`Event::RelaysFull`] said.
    pub(crate) relays_full: bool,
}

/// Counters that show whether the device has lost touch with the relays between two moments.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Reach {
    /// The link in use, and how many have been dialled. Links are numbered from 0.
    pub(crate) link: Option<u32>,
    pub(crate) links_made: u32,
    /// When the relay of the link in use first spoke.
    pub(crate) challenged_ms: u64,
}

impl Context {
    pub(crate) fn scope(&mut self, group: GroupId) -> Scope<'_> {
        Scope { group, device: self }
    }

    /// The time by the relays' clock, which is what lifetimes are judged by.
    pub(crate) fn log_ms(&self) -> u64 {
        self.now_ms.saturating_add_signed(self.skew.ms())
    }

    /// The relays have handed out this key package. They took it only while it was valid.
    pub(crate) fn note_stocked(&mut self, package: &KeyPackage) {
        if let Some(lifetime) = package.lifetime() {
            self.note_passed(lifetime.not_before.0.saturating_mul(1000));
        }
    }

    /// The relays' clock is known to have passed this time. The skew is too small if the device
    /// slept between a Ready's arrival and its reading.
    pub(crate) fn note_passed(&mut self, time_ms: u64) {
        self.skew.raise(time_ms.saturating_sub(self.log_ms()));
    }

    /// So many bytes of a backlog's first step, or fewer if that is old. The device's connections
    /// may then be too short for a whole step, and each must still save some commits.
    pub(crate) fn first_step_bytes(&self, bytes: u32) -> u32 {
        const DIVISOR: u32 = 8;
        if self.link.has_old_backlog { bytes / DIVISOR } else { bytes }
    }

    /// Whether a record of this time may have expired, by the relays' clock.
    pub(crate) fn may_have_expired(&self, time_ms: u64) -> bool {
        time_ms < self.retention.presented.horizon_ms(self.log_ms())
    }

    /// Takes the period that the relay presents, unless it is forged. With none, that is the default.
    pub(crate) fn learn_retention(&mut self, retention: Option<Retention>) {
        if retention.iter().all(|it| self.trust.verify_retention(it).is_ok()) {
            self.retention.present(retention.unwrap_or_default(), self.now_ms, &mut self.output);
        }
    }

    /// The period by which keys are erased.
    pub(crate) fn longest_retention(&self) -> &Retention {
        self.retention.longest(self.now_ms)
    }

    /// Makes a request, and starts the timer for repeating it.
    pub(crate) fn request(&mut self, request: impl Into<Request>, repeat: &mut RetryTimer) {
        self.output.request(request.into());
        self.arm(repeat);
    }

    /// Sends a Lookup, or repeats it. No other's answer is taken.
    pub(crate) fn look_up(&mut self, lookup: Lookup) {
        let lookup = self.lookups.ask(lookup, &mut self.rng, self.now_ms);
        let node_count = Some(self.node_count.clone().into());
        self.output.request(Lookup { node_count, ..lookup }.into());
    }

    /// Sends a Claim for a device that is to be added, or repeats it. Unless that is known to be valid,
    /// the nodes are to attest its owner's list too.
    pub(crate) fn claim(&mut self, id: u64, device: DeviceId) {
        let mut claim = Claim { id, device, ..Claim::default() };
        if !self.verdicts.has_cleared(device, self.now_ms) {
            claim.nonce = self.lookups.ask_with_claim(id, &mut self.rng, self.now_ms);
            claim.node_count = Some(self.node_count.clone().into());
        }
        self.output.request(claim.into());
    }

    /// Whether a majority of the nodes has lately shown this package's device as valid. `None` until
    /// they have answered, which this asks them to.
    pub(crate) fn is_valid(&mut self, package: &KeyPackage) -> Option<bool> {
        let certificate = Certificate::in_leaf(&package.leaf_node);
        self.verdict(certificate.device(), certificate.handle())
    }

    /// The same for a device whose certificate has this handle.
    pub(crate) fn verdict(&mut self, device: DeviceId, handle: &str) -> Option<bool> {
        self.verdicts.ask(device, handle, self.revoked.contains(&device), self.now_ms)
    }

    pub(crate) fn arm(&mut self, repeat: &mut RetryTimer) {
        repeat.arm(&mut self.rng, self.now_ms + self.link.busy_ms);
    }

    /// Takes a "not now".
    pub(crate) fn put_off(&mut self, refusal: &Refusal, repeat: &mut RetryTimer) {
        repeat.refused(refusal, &mut self.rng, self.now_ms);
    }
}

/// The context, while working on one group.
pub(crate) struct Scope<'a> {
    pub(crate) group: GroupId,
    pub(crate) device: &'a mut Context,
}

impl Scope<'_> {
    pub(crate) fn touch(&mut self, part: Part) {
        self.device.output.touch(Key::Group(self.group, part));
    }

    /// Puts a question to a majority of the nodes, and repeats it until they have answered. Returns its id.
    pub(crate) fn inquire(&mut self, lookup: Lookup) -> u64 {
        let id = self.device.rng.number();
        self.device.inquiries.push((self.group, Lookup { id, ..lookup }));
        id
    }

    pub(crate) fn event(&mut self, event: GroupEvent) {
        if let GroupEvent::Saved { .. } = event {
            self.note_written();
        }
        self.device.output.event(Event::Group(self.group, event));
    }

    /// The log has taken a message, a removal or a name from this device.
    pub(crate) fn note_written(&mut self) {
        self.device.conversations.written.insert(self.group);
    }

    /// This record's message, if it has been decrypted ahead and its signature is valid.
    pub(crate) fn take_verified(
        &mut self,
        record: u64,
        message: &MessageBody,
    ) -> Option<Box<Unverified>> {
        self.device.checked.as_mut()?.take_verified(self.group, record, &message.ciphertext)
    }

    /// [`Roster::judge`], shared if the device shares.
    pub(crate) fn judge(
        &self,
        roster: &Roster,
        body: &CommitBody,
        time_ms: u64,
    ) -> Result<Arc<Verdict>, Denial> {
        if let Some(verdict) =
            self.device.checked.as_ref().and_then(|it| it.verdict(roster, body, time_ms))
        {
            return Ok(verdict);
        }
        let trust = &self.device.trust;
        match &self.device.config.shared {
            Some(shared) => shared.judge(self.group, roster, body, time_ms, trust),
            None => roster.judge(body, time_ms, trust).map(Arc::new),
        }
    }

    /// [`Roster::import`], shared if the device shares.
    pub(crate) fn import(&self, entry: &Entry) -> Result<Roster, Denial> {
        match &self.device.config.shared {
            Some(shared) => shared.import(entry, &self.device.trust),
            None => Roster::import(entry, &self.device.trust),
        }
    }

    /// Exposes the relay. This always makes a batch, so that the driver can keep the evidence.
    pub(crate) fn alarm(&mut self, record: u64, misbehaviour: RelayMisbehaviour) {
        self.touch(Part::Header);
        self.event(GroupEvent::Alarm { record, misbehaviour });
    }
}
