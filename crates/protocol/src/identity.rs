//! A device's own keys and certificate, and what it signs with them.

use bytes::Bytes;
use hawser_mls::SigningKey;
use hawser_mls::rand_core::CryptoRng;

use crate::VERSION;
use crate::certificate::BadCredential;
use crate::policy::POLICY_EXTENSION;
use crate::statement::{Statement, public_key};
use crate::tags::Tags;
use crate::trust::Trust;
use crate::wire::amendment::Action;
use crate::wire::list_entry::Event;
use crate::wire::{
    AccountId, Addition, Amendment, Answer, Block, Certificate, Challenge, DeviceId, Enrolment,
    Federation, GroupId, Hello, Invitation, Link, ListHead, Message, Removal,
};

/// One device, as it knows itself.
#[derive(Debug, Clone)]
pub struct Identity {
    key: SigningKey,
    device: DeviceId,
    certificate: Certificate,
    /// What it shows in order to enrol.
    enrolment: Enrolment,
    /// The seed of the grant key, which the devices that this one links will need.
    grant_secret: GrantSecret,
}

#[derive(Clone, Default)]
struct GrantSecret(Bytes);

impl std::fmt::Debug for GrantSecret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("..")
    }
}

impl Identity {
    /// Certifies a new key with an invitation. The device is enrolled by its first Hello.
    pub fn enrol(invitation: &Invitation, key: SigningKey) -> Result<Self, BadCredential> {
        let identity = Self::enrol_unchecked(invitation, key)?;
        let event = Event::Enrolled(identity.enrolment.clone());
        Trust::from(&invitation.federation).verify_event(&event).map(|()| identity)
    }

    /// The same in half the time, for an invitation that the caller has made itself. If that is
    /// unsound after all, relays and members will refuse the device.
    pub fn enrol_unchecked(
        invitation: &Invitation,
        key: SigningKey,
    ) -> Result<Self, BadCredential> {
        let from_seed = |seed: &[u8]| {
            seed.try_into().map(SigningKey::from_seed).map_err(|_| BadCredential::Malformed)
        };
        let (grant, device_key) = (invitation.grant.clone(), public_key(&key));
        let mut certificate = Certificate { grant, device_key, signature: Bytes::new() };
        certificate.signature =
            Statement::certificate(&certificate).sign(&from_seed(&invitation.secret)?);
        let mut link = invitation.link.clone().map(Box::new);
        if let Some(link) = &mut link {
            let one_time_key = from_seed(&invitation.link_secret)?;
            link.proof = Statement::link_proof(certificate.device()).sign(&one_time_key);
        }
        let enrolment = Enrolment { certificate: certificate.encode_to_vec().into(), link };
        Self::restore(key, enrolment, invitation.secret.clone())
    }

    /// A device with this key and [encoded certificate](Self::encoded), which can link no other.
    pub fn new(key: SigningKey, certificate: Bytes) -> Result<Self, BadCredential> {
        Self::restore(key, Enrolment { certificate, link: None }, Bytes::new())
    }

    /// The device that saved its [key](Self::key), [enrolment](Self::enrolment) and
    /// [grant secret](Self::grant_secret).
    pub fn restore(
        key: SigningKey,
        enrolment: Enrolment,
        grant_secret: Bytes,
    ) -> Result<Self, BadCredential> {
        let certificate = Certificate::parse(enrolment.certificate.clone())?;
        if certificate.device_key != public_key(&key) {
            return Err(BadCredential::Malformed);
        }
        let (device, grant_secret) = (certificate.device(), GrantSecret(grant_secret));
        Ok(Self { key, device, certificate, enrolment, grant_secret })
    }

    /// Its id.
    pub fn device(&self) -> DeviceId {
        self.device
    }

    /// Whose it is.
    pub fn account(&self) -> AccountId {
        self.certificate.account()
    }

    /// Its account's handle.
    pub fn handle(&self) -> &str {
        self.certificate.handle()
    }

    /// Its certificate.
    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// Its certificate as it travels.
    pub fn encoded(&self) -> &Bytes {
        &self.enrolment.certificate
    }

    /// Its entry in its account's device list.
    pub fn enrolment(&self) -> &Enrolment {
        &self.enrolment
    }

    /// Its signing key.
    pub fn key(&self) -> &SigningKey {
        &self.key
    }

    /// The seed of the key that signed its certificate.
    pub fn grant_secret(&self) -> &[u8] {
        &self.grant_secret.0
    }

    /// Whether it was made from this invitation.
    pub fn is_from(&self, invitation: &Invitation) -> bool {
        let link = self.enrolment.link.as_ref();
        link.map_or(&self.certificate.grant.key, |it| &it.invitation_key) == invitation.key()
    }

    /// What it puts in its MLS leaves.
    pub fn mls(&self) -> hawser_mls::Identity {
        hawser_mls::Identity {
            signing_key: self.key.clone(),
            credential: self.certificate.to_credential(),
            extension_types: vec![POLICY_EXTENSION],
        }
    }

    /// The fields of a Hello that say who the device is, and prove it. If the challenge is an edge's,
    /// the session's requests must then be [framed](Tags::frame) with these tags.
    pub fn greet(&self, challenge: &Challenge) -> (Hello, Option<Tags>) {
        let (proof, tags) = Tags::prove(&self.key, challenge);
        (self.hello_with(proof), tags)
    }

    /// The same for a program that tags nothing. An edge that it greets can add requests in its name.
    pub fn hello(&self, challenge: &Challenge) -> Hello {
        self.hello_with(self.prove(challenge))
    }

    fn hello_with(&self, proof: Bytes) -> Hello {
        let Enrolment { certificate, link } = self.enrolment.clone();
        Hello { version: VERSION, certificate, link, proof, ..Hello::default() }
    }

    /// The proof for such a Hello.
    pub fn prove(&self, challenge: &Challenge) -> Bytes {
        Statement::hello(challenge).sign(&self.key)
    }

    /// A request to remove these devices from the seats that they hold in this epoch.
    pub fn removal(&self, group: GroupId, epoch: u64, targets: Vec<DeviceId>) -> Removal {
        self.sign_removal(group, Removal { epoch, targets, ..Removal::default() })
    }

    /// The same, and to strike these accounts from the roll, with whatever devices they have by then.
    pub fn removal_of_people(
        &self,
        group: GroupId,
        epoch: u64,
        targets: Vec<DeviceId>,
        accounts: Vec<AccountId>,
    ) -> Removal {
        self.sign_removal(group, Removal { epoch, targets, accounts, ..Removal::default() })
    }

    /// Signs an entry for its account's block list.
    pub fn sign_block(&self, block: Block) -> Block {
        Block { signature: Statement::block(self.account(), &block).sign(&self.key), ..block }
    }

    /// Signs an answer for that list.
    pub fn sign_answer(&self, answer: Answer) -> Answer {
        Answer { signature: Statement::answer(self.account(), &answer).sign(&self.key), ..answer }
    }

    fn sign_removal(&self, group: GroupId, removal: Removal) -> Removal {
        let removal = Removal { asker: self.device(), ..removal };
        Removal { signature: Statement::removal(group, &removal).sign(&self.key), ..removal }
    }

    /// A request to add a device, which stands while this one's leaf has this encryption key.
    pub fn addition(
        &self,
        group: GroupId,
        epoch: u64,
        device: DeviceId,
        leaf_key: &[u8],
    ) -> Addition {
        let mut addition = Addition { asker: self.device(), epoch, device, ..Addition::default() };
        addition.signature = Statement::addition(group, &addition, leaf_key).sign(&self.key);
        addition
    }

    /// [`sponsor_at`](Self::sponsor_at) with no date, so that any proved rollback voids the link.
    pub fn sponsor(
        &self,
        federation: Federation,
        enrol_by_ms: u64,
        seen: ListHead,
        rng: &mut impl CryptoRng,
    ) -> Invitation {
        self.sponsor_at(0, federation, enrol_by_ms, seen, rng)
    }

    /// An invitation for another device of the same account, from a device that has seen so much of
    /// the account's list. It is worth nothing once this device has ended.
    pub fn sponsor_at(
        &self,
        issued_ms: u64,
        federation: Federation,
        enrol_by_ms: u64,
        seen: ListHead,
        rng: &mut impl CryptoRng,
    ) -> Invitation {
        self.sign_link(Link { issued_ms, enrol_by_ms, seen, ..Link::default() }, federation, rng)
    }

    /// The same from a link that lacks only its keys and signature.
    pub fn sign_link(
        &self,
        mut link: Link,
        federation: Federation,
        rng: &mut impl CryptoRng,
    ) -> Invitation {
        let mut seed = [0; 32];
        rng.fill_bytes(&mut seed);
        link.sponsor_key = public_key(&self.key);
        link.invitation_key = public_key(&SigningKey::from_seed(&seed));
        link.signature = Statement::link(self.account(), &link).sign(&self.key);
        Invitation {
            federation,
            grant: self.certificate.grant.clone(),
            link: Some(link),
            link_secret: Bytes::copy_from_slice(&seed),
            secret: self.grant_secret.0.clone(),
        }
    }

    /// A change to the device's own account, made when it had seen so much of the list.
    pub fn amend(&self, action: Action, seen: ListHead) -> Amendment {
        let (account, signer_key) = (self.account(), public_key(&self.key));
        Amendment { account, signer_key, seen, action: Some(action), signature: Bytes::new() }
            .signed(&self.key)
    }

    /// The end of one of the same account's devices.
    pub fn revoke(&self, device: DeviceId) -> Amendment {
        self.amend(Action::Revoke(device), ListHead::default())
    }
}
