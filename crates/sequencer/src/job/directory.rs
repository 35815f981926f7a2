//! Checking the signatures on what is put in the directory.

use hawser_mls::KeyPackage;
use hawser_protocol::limits::LIST_EVENT_BYTES;
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{
    Certificate, Claim, Grant, ListEntry, Message, Reason, Recovery, Revocation, Stock,
};
use hawser_protocol::{AccountId, BadCredential, Denial, DeviceId, DirectoryKey, Trust, handle};

use crate::entry::Action;

/// What the directory's checks need of the federation.
#[derive(Debug, Clone)]
pub struct DirectoryKeys {
    /// The authority, to which every certificate must lead.
    pub trust: Trust,
    /// This node's key, for countersigning revocations.
    pub key: DirectoryKey,
}

impl From<&hawser_protocol::Authority> for DirectoryKeys {
    /// For tests and simulations, in which every node may have the same key.
    fn from(authority: &hawser_protocol::Authority) -> Self {
        let key = authority.endorse(hawser_mls::SigningKey::from_seed(&[1; 32]));
        Self { trust: authority.trust(), key }
    }
}

/// A request that changes the directory.
#[derive(Clone)]
pub(crate) enum DeviceRequest {
    /// An event for a device list.
    List(Box<ListRequest>),
    /// With the certificate that the device enrolled with.
    Stock(Stock, Box<Certificate>),
    Claim(Claim),
}

#[derive(Clone)]
pub(crate) struct ListRequest {
    pub(crate) event: Event,
    /// For a Hello: how much of its list the device has.
    pub(crate) known: u64,
    /// For a Hello with a recovery code: what the device has signed.
    pub(crate) recovery: Option<Box<Recovery>>,
    /// For an Amendment that may have been lost.
    pub(crate) given_back: Option<GivenBack>,
    /// Filled in by the check.
    pub(crate) account: AccountId,
    entry: ListEntry,
    pub(crate) revocations: Vec<ListEntry>,
    pub(crate) skeleton: String,
}

#[derive(Clone)]
pub(crate) struct GivenBack {
    pub(crate) evidence: Revocation,
    /// The certificate of the device that it revokes.
    pub(crate) target: Certificate,
    /// When the relays resumed after whatever they have lost.
    pub(crate) resumed_ms: u64,
}

impl DeviceRequest {
    pub(crate) fn list(event: Event, known: u64, recovery: Option<Box<Recovery>>) -> Self {
        let (account, entry, revocations, skeleton) = Default::default();
        Self::List(Box::new(ListRequest {
            event,
            known,
            recovery,
            given_back: None,
            account,
            entry,
            revocations,
            skeleton,
        }))
    }

    pub(super) fn check(
        &mut self,
        keys: &DirectoryKeys,
        device: DeviceId,
        time_ms: u64,
    ) -> Result<(), Denial> {
        match self {
            Self::List(request) => request.check(keys, device)?,
            Self::Stock(stock, certificate) => {
                let last_resort = Some(&stock.last_resort).filter(|package| !package.is_empty());
                for package in stock.one_time.iter().chain(last_resort) {
                    let package = KeyPackage::from_bytes(package)?;
                    package.validate(unix_time(time_ms), &keys.trust)?;
                    if Certificate::in_leaf(&package.leaf_node) != **certificate {
                        return Err(Reason::BadCredential.because("it is another's key package"));
                    }
                }
            }
            Self::Claim(_) => {}
        }
        Ok(())
    }
}

impl ListRequest {
    fn check(&mut self, keys: &DirectoryKeys, sender: DeviceId) -> Result<(), Denial> {
        // Any key can sign an event, and one that its list refuses is still an entry in the log.
        if self.event.encoded_len() > LIST_EVENT_BYTES {
            return Err(Reason::TooLarge.because(format!("the limit is {LIST_EVENT_BYTES} bytes")));
        }
        keys.trust.verify_event(&self.event)?;
        self.entry.event = Some(self.event.clone());
        match self.event.clone() {
            Event::Invited(grant) => self.take_turn_terms(&grant),
            Event::Enrolled(enrolment) => {
                let certificate = Certificate::parse(enrolment.certificate)?;
                if certificate.device() != sender {
                    return Err(Reason::BadCredential.because("it is another device's certificate"));
                }
                for amendment in self.recovery.iter().flat_map(|it| it.amendments(&certificate)) {
                    let event = Event::Amended(amendment.clone());
                    keys.trust.verify_event(&event)?;
                    let countersignature = Some(keys.key.countersign(&amendment));
                    let entry =
                        ListEntry { event: Some(event), countersignature, ..ListEntry::default() };
                    self.revocations.push(entry);
                }
                self.take_turn_terms(&certificate.grant)
            }
            Event::Amended(amendment) => {
                self.account = amendment.account;
                if let Some(GivenBack { evidence, target, .. }) = &mut self.given_back {
                    keys.trust.verify_revocation(evidence, target, 0)?;
                    // What that has not checked is not kept.
                    evidence.countersignature.take_if(|_| !amendment.needs_countersignature());
                    amendment.signer().is_none().then(|| evidence.revoker.clear());
                    return Ok(());
                }
                self.entry.countersignature =
                    amendment.needs_countersignature().then(|| keys.key.countersign(&amendment));
                Ok(())
            }
            Event::Expired(_) => Err(Reason::Invalid.because("only a leader logs an expiry")),
        }
    }

    /// An account outside its handle's partition would escape the test for look-alikes.
    fn take_turn_terms(&mut self, grant: &Grant) -> Result<(), Denial> {
        handle::check(&grant.handle)?;
        (self.account, self.skeleton) = (grant.account, handle::skeleton(&grant.handle));
        match grant.account.partition() == handle::partition(&self.skeleton) {
            true => Ok(()),
            false => Err(BadCredential::Malformed.into()),
        }
    }

    /// The entry for the log, once the request has been checked.
    pub(crate) fn action(&self) -> Action {
        if let Some(GivenBack { evidence, resumed_ms, .. }) = &self.given_back {
            let (evidence, resumed_ms) = (evidence.encode_to_vec().into(), *resumed_ms);
            return Action::TakeBack { evidence, resumed_ms };
        }
        let (entry, skeleton) = (self.entry.encode_to_vec().into(), self.skeleton.clone());
        let (account, revocations) =
            (self.account, self.revocations.iter().map(|it| it.encode_to_vec().into()).collect());
        Action::Admit { account, entry, revocations, skeleton }
    }
}
