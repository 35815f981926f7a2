//! The engine, with the little that it leaves to its caller: a store, and this epoch's proposals.

use std::collections::BTreeMap;

use hawser_mls::{
    AnyCredential, CommitRequest, CredentialCheck, Epoch, Extensions, ExternalPsk, Group,
    GroupInfo, Held, Identity, KeyPackage, KeyPackageSecrets, LeafIndex, Lifetime, MemberId,
    NO_PROPOSALS, Padding, PendingCommit, Proposal, PublicGroup, SignaturePublicKey, SigningKey,
    TreeSource, UnixTime, UpdateSecret, Welcome, Write,
    wire::{Psk, PskId, ResumptionUsage},
};
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;

use super::contract::{Change, Committed, EXPORT, Outcome, PSKS, Peer, Received};
use crate::model::crypto::{fresh, hash};
use crate::model::leaf::TOPIC;
use crate::model::message::{COMMIT, PRIVATE, content_type};
use crate::model::proposal::required;

/// An authentication service with something to refuse. A client is named by its credential up to
/// any `#`. The name `revoked` is refused, and the suffix `#stale` may not succeed anything.
pub(crate) struct Registry;

impl CredentialCheck for Registry {
    fn identify(
        &self,
        credential: &[u8],
        key: &SignaturePublicKey,
        now: Option<UnixTime>,
    ) -> Option<MemberId> {
        let name = credential.split(|&byte| byte == b'#').next()?;
        AnyCredential.identify(name, key, now).filter(|_| name != b"revoked")
    }

    fn may_succeed(&self, _: &[u8], new: &[u8]) -> bool {
        !new.ends_with(b"#stale")
    }

    fn max_lifetime_seconds(&self) -> u64 {
        400 * 86_400
    }
}

#[derive(Clone)]
pub(crate) struct Hawser {
    pub(crate) identity: Identity,
    pub(crate) package: Option<KeyPackageSecrets>,
    pub(crate) group: Option<Group>,
    pub(crate) store: BTreeMap<Vec<u8>, Vec<u8>>,
    pub(crate) psks: Vec<ExternalPsk>,
    /// The proposals of this epoch, and this member's own secrets for it.
    pub(crate) proposals: Vec<Vec<u8>>,
    pub(crate) updates: Vec<UpdateSecret>,
    pub(crate) pending: Option<(Vec<u8>, PendingCommit)>,
    pending_unsaved: bool,
    now: UnixTime,
    rng: ChaCha8Rng,
}

impl Hawser {
    /// A client whose keys depend on `identity` alone, and whose clock stands at `now`.
    pub(crate) fn new(identity: &[u8], now: u64) -> Self {
        let mut rng = ChaCha8Rng::from_seed(hash(identity).try_into().unwrap());
        let mut identity = Identity::new(SigningKey::generate(&mut rng), identity);
        identity.extension_types.push(TOPIC);
        Self {
            identity,
            package: None,
            group: None,
            store: BTreeMap::new(),
            psks: PSKS
                .map(|name| ExternalPsk { id: name.to_vec(), secret: hash(name).into() })
                .into(),
            proposals: vec![],
            updates: vec![],
            pending: None,
            pending_unsaved: false,
            now: UnixTime(now),
            rng,
        }
    }

    pub(crate) fn group(&self) -> &Group {
        self.group.as_ref().expect("a member")
    }

    pub(crate) fn group_mut(&mut self) -> &mut Group {
        self.group.as_mut().expect("a member")
    }

    fn proposal(&self, change: &Change) -> Outcome<Proposal> {
        let psk = |psk| Proposal::PreSharedKey(PskId { psk, nonce: fresh() });
        Ok(match change {
            Change::Add(package) => Proposal::Add(KeyPackage::from_bytes(package)?),
            Change::Update => return Err("an Update cannot go in by value".into()),
            Change::Remove(leaf) => Proposal::Remove(LeafIndex(*leaf)),
            Change::ExternalPsk(name) => psk(Psk::External(name.to_vec())),
            Change::ResumptionPsk(epoch) => psk(Psk::Resumption {
                usage: ResumptionUsage::Application,
                group_id: self.group().public().group_id().to_vec(),
                epoch: Epoch(*epoch),
            }),
            Change::Topic(text) => {
                let (kind, data) = required(&[TOPIC], &[], &[]);
                Proposal::GroupContextExtensions(
                    Extensions::default().with(kind, data).with(TOPIC, &text[..]),
                )
            }
        })
    }

    fn apply(&mut self, commit: &[u8]) -> Outcome<Received> {
        let group = self.group.as_mut().expect("a member");
        let commit =
            group.public().validate_commit(commit, &self.proposals, self.now, &Registry)?;
        let commits = self.pending.as_ref().map_or(&[][..], |own| std::slice::from_ref(&own.1));
        if !group.apply(&commit, Held { commits, updates: &self.updates, psks: &self.psks })? {
            return Ok(Received::Removal);
        }
        (self.proposals, self.updates, self.pending) = (vec![], vec![], None);
        Ok(Received::Commit)
    }
}

impl Peer for Hawser {
    fn name(&self) -> &'static str {
        "hawser"
    }

    fn key_package(&mut self) -> Outcome<Vec<u8>> {
        let lifetime = Lifetime::starting(UnixTime(self.now.0 - 3600), 86_400);
        let secrets = KeyPackageSecrets::generate(&self.identity, lifetime, &mut self.rng);
        Ok(self.package.insert(secrets).key_package().to_bytes())
    }

    fn create(&mut self, group_id: &[u8]) -> Outcome<()> {
        let none = Extensions::default();
        self.group = Some(Group::create(group_id, none, &self.identity, &Registry, &mut self.rng)?);
        Ok(())
    }

    fn join(&mut self, welcome: &[u8], tree: &[u8]) -> Outcome<()> {
        let (welcome, tree) = (Welcome::from_bytes(welcome)?, TreeSource::Bytes(tree));
        let (package, key) =
            (self.package.as_ref().expect("a key package"), &self.identity.signing_key);
        self.group =
            Some(Group::join(&welcome, package, key.clone(), tree, &self.psks, &Registry)?.0);
        self.package = None;
        Ok(())
    }

    /// The engine follows external commits that carry a pre-shared key, but makes none.
    fn join_externally(&mut self, info: &[u8], tree: &[u8], _: Option<&[u8]>) -> Outcome<Vec<u8>> {
        let (info, identity, now) = (GroupInfo::from_bytes(info)?, &self.identity, self.now);
        let public = PublicGroup::new(&info, Some(tree), &Registry)?;
        let built =
            Group::external_commit(&public, &info, identity, &[], now, &Registry, &mut self.rng)?;
        let commit = public.validate_commit(&built.commit, NO_PROPOSALS, now, &Registry)?;
        self.group =
            Some(Group::join_by_commit(&commit, &built.pending, identity.signing_key.clone())?);
        self.store.clear();
        Ok(built.commit)
    }

    fn propose(&mut self, change: &Change) -> Outcome<Vec<u8>> {
        let group = self.group.as_ref().expect("a member");
        let message = if let Change::Update = change {
            let (message, secret) = group.propose_update(None, &[], &mut self.rng);
            self.updates.push(secret);
            message
        } else {
            group.propose(self.proposal(change)?, &[])
        };
        self.proposals.push(message.clone());
        Ok(message)
    }

    fn commit(&mut self, changes: &[Change]) -> Outcome<Committed> {
        let request = CommitRequest {
            proposals: changes
                .iter()
                .map(|change| self.proposal(change))
                .collect::<Outcome<_>>()?,
            cited: self.proposals.iter().map(Vec::as_slice).collect(),
            // The libraries leave the path out whenever they may. We do so half the time.
            omit_path: self.group().epoch().0.is_multiple_of(2),
            psks: &self.psks,
            ..CommitRequest::default()
        };
        let group = self.group.as_ref().expect("a member");
        let built = group.commit(request, self.now, &Registry, &mut self.rng)?;
        (self.pending, self.pending_unsaved) = (Some((built.commit.clone(), built.pending)), true);
        Ok(Committed { commit: built.commit, welcome: built.welcome })
    }

    fn merge(&mut self) -> Outcome<()> {
        let commit = self.pending.as_ref().expect("a commit").0.clone();
        self.apply(&commit).map(drop)
    }

    fn discard(&mut self) -> Outcome<()> {
        self.pending = None;
        Ok(())
    }

    fn encrypt(&mut self, text: &[u8], aad: &[u8]) -> Outcome<Vec<u8>> {
        let padding = [Padding::None, Padding::Bytes(7), Padding::Block(64)][text.len() % 3];
        Ok(self.group.as_mut().expect("a member").encrypt(text, aad, padding, &mut self.rng)?)
    }

    fn receive(&mut self, message: &[u8]) -> Outcome<Received> {
        if message[3] == PRIVATE {
            let text = self.group_mut().decrypt(message)?;
            let (sender, aad) = (text.sender.leaf().0, text.authenticated_data);
            return Ok(Received::Text { sender, text: text.plaintext, aad });
        }
        if content_type(message) == COMMIT {
            return self.apply(message);
        }
        self.group().public().validate_proposal(message, self.now, &Registry)?;
        self.proposals.push(message.to_vec());
        Ok(Received::Proposal)
    }

    fn leaf(&self) -> u32 {
        self.group().own_leaf().0
    }

    fn export(&self) -> Outcome<Vec<u8>> {
        Ok(self
            .group()
            .export_secret(EXPORT.0.as_bytes(), EXPORT.1, EXPORT.2.into())?
            .as_ref()
            .to_vec())
    }

    fn authenticator(&self) -> Outcome<Vec<u8>> {
        Ok(self.group().epoch_authenticator().to_vec())
    }

    fn tree(&self) -> Outcome<Vec<u8>> {
        Ok(self.group().public().export_tree())
    }

    fn group_info(&self) -> Outcome<Vec<u8>> {
        Ok(self.group().group_info().to_bytes())
    }

    /// Counts keys as well as values, and a pending commit with its message.
    fn save(&mut self) -> Outcome<usize> {
        let pending = self.pending.as_ref().filter(|_| std::mem::take(&mut self.pending_unsaved));
        let mut bytes = pending.map_or(0, |own| own.0.len() + own.1.to_bytes().as_ref().len());
        for write in self.group_mut().drain_writes() {
            match write {
                Write::Put(key, value) => {
                    bytes += key.len() + value.as_ref().len();
                    self.store.insert(key, value.as_ref().to_vec());
                }
                Write::Delete(key) => {
                    bytes += key.len();
                    self.store.remove(&key);
                }
            }
        }
        Ok(bytes)
    }

    fn unload(&mut self) {
        self.group = None;
    }

    fn load(&mut self, _: &[u8]) -> Outcome<()> {
        self.group = Some(Group::load(self.identity.signing_key.clone(), &self.store)?);
        for update in &mut self.updates {
            *update = UpdateSecret::from_bytes(update.to_bytes().as_ref())?;
        }
        if let Some((_, pending)) = &mut self.pending {
            *pending = PendingCommit::from_bytes(pending.to_bytes().as_ref())?;
        }
        Ok(())
    }
}
