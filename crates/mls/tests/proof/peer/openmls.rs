//! `openmls` on its RustCrypto provider, keeping no past epochs and saving as CBOR.

use std::time::Duration;

use openmls::prelude::tls_codec::{Deserialize, Serialize};
use openmls::prelude::*;
use openmls::schedule::PreSharedKeyId;
use openmls::schedule::psk::ResumptionPskUsage;
use openmls_basic_credential::SignatureKeyPair;
use openmls_rust_crypto::RustCrypto;

use super::contract::{Change, Committed, EXPORT, Outcome, PSKS, Peer, Received};
use super::openmls_store::Store;
use crate::model::crypto::{fresh, hash};
use crate::model::leaf::TOPIC;

const SUITE: Ciphersuite = Ciphersuite::MLS_128_DHKEMX25519_AES128GCM_SHA256_Ed25519;

#[derive(Default)]
struct Provider {
    crypto: RustCrypto,
    store: Store,
}

impl OpenMlsProvider for Provider {
    type CryptoProvider = RustCrypto;
    type RandProvider = RustCrypto;
    type StorageProvider = Store;

    fn storage(&self) -> &Store {
        &self.store
    }

    fn crypto(&self) -> &RustCrypto {
        &self.crypto
    }

    fn rand(&self) -> &RustCrypto {
        &self.crypto
    }
}

pub(crate) struct OpenMls {
    provider: Provider,
    signer: SignatureKeyPair,
    credential: CredentialWithKey,
    group: Option<MlsGroup>,
}

impl OpenMls {
    pub(crate) fn new(identity: &[u8]) -> Self {
        let signer = SignatureKeyPair::new(SUITE.signature_algorithm()).unwrap();
        let credential = CredentialWithKey {
            credential: BasicCredential::new(identity.to_vec()).into(),
            signature_key: signer.public().into(),
        };
        let provider = Provider::default();
        for name in PSKS {
            external_psk(name).store(&provider, &hash(name)).unwrap();
        }
        Self { provider, signer, credential, group: None }
    }

    fn group(&self) -> &MlsGroup {
        self.group.as_ref().expect("a member")
    }

    fn parts(&mut self) -> (&mut MlsGroup, &Provider, &SignatureKeyPair) {
        (self.group.as_mut().expect("a member"), &self.provider, &self.signer)
    }
}

fn capabilities() -> Capabilities {
    Capabilities::new(None, Some(&[SUITE]), Some(&[ExtensionType::Unknown(TOPIC)]), None, None)
}

fn config() -> MlsGroupCreateConfig {
    MlsGroupCreateConfig::builder()
        .ciphersuite(SUITE)
        .capabilities(capabilities())
        .wire_format_policy(MIXED_PLAINTEXT_WIRE_FORMAT_POLICY)
        .number_of_resumption_psks(4)
        .build()
}

fn body(message: &[u8]) -> Outcome<MlsMessageBodyIn> {
    Ok(MlsMessageIn::tls_deserialize_exact(message)?.extract())
}

fn key_package(message: &[u8], provider: &Provider) -> Outcome<KeyPackage> {
    let MlsMessageBodyIn::KeyPackage(package) = body(message)? else {
        return Err("not a key package".into());
    };
    Ok(package.validate(provider.crypto(), ProtocolVersion::Mls10)?)
}

fn external_psk(name: &[u8]) -> PreSharedKeyId {
    PreSharedKeyId::external(name.to_vec(), fresh())
}

fn resumption_psk(group_id: &GroupId, epoch: u64) -> PreSharedKeyId {
    let usage = ResumptionPskUsage::Application;
    PreSharedKeyId::resumption(usage, group_id.clone(), epoch.into(), fresh())
}

fn topic(text: &[u8]) -> Outcome<Extensions<GroupContext>> {
    let required = RequiredCapabilitiesExtension::new(&[ExtensionType::Unknown(TOPIC)], &[], &[]);
    let topic = Extension::Unknown(TOPIC, UnknownExtension(text.to_vec()));
    Ok(Extensions::from_vec(vec![Extension::RequiredCapabilities(required), topic])?)
}

impl Peer for OpenMls {
    fn name(&self) -> &'static str {
        "openmls"
    }

    fn key_package(&mut self) -> Outcome<Vec<u8>> {
        let builder = KeyPackage::builder().leaf_node_capabilities(capabilities());
        let bundle = builder.build(SUITE, &self.provider, &self.signer, self.credential.clone())?;
        Ok(MlsMessageOut::from(bundle.into_key_package()).to_bytes()?)
    }

    fn create(&mut self, group_id: &[u8]) -> Outcome<()> {
        let (id, credential) = (GroupId::from_slice(group_id), self.credential.clone());
        let group =
            MlsGroup::new_with_group_id(&self.provider, &self.signer, &config(), id, credential);
        self.group = Some(group?);
        Ok(())
    }

    fn join(&mut self, welcome: &[u8], tree: &[u8]) -> Outcome<()> {
        let MlsMessageBodyIn::Welcome(welcome) = body(welcome)? else {
            return Err("not a Welcome".into());
        };
        let staged =
            StagedWelcome::build_from_welcome(&self.provider, config().join_config(), welcome)?
                .with_ratchet_tree(RatchetTreeIn::tls_deserialize_exact(tree)?)
                .build()?;
        self.group = Some(staged.into_group(&self.provider)?);
        Ok(())
    }

    fn join_externally(
        &mut self,
        info: &[u8],
        tree: &[u8],
        psk: Option<&[u8]>,
    ) -> Outcome<Vec<u8>> {
        let MlsMessageBodyIn::GroupInfo(info) = body(info)? else {
            return Err("not a GroupInfo".into());
        };
        let provider = &self.provider;
        if let Some(mut old) = self.group.take() {
            old.delete(provider.storage())?;
        }
        let (group, bundle) = MlsGroup::external_commit_builder()
            .with_ratchet_tree(RatchetTreeIn::tls_deserialize_exact(tree)?)
            .with_config(config().join_config().clone())
            .build_group(provider, info, self.credential.clone())?
            .leaf_node_parameters(
                LeafNodeParameters::builder().with_capabilities(capabilities()).build(),
            )
            .add_psk_proposals(psk.map(external_psk).map(PreSharedKeyProposal::new))
            .load_psks(provider.storage())?
            .build(provider.rand(), provider.crypto(), &self.signer, |_| true)?
            .finalize(provider)?;
        self.group = Some(group);
        Ok(bundle.into_commit().to_bytes()?)
    }

    fn propose(&mut self, change: &Change) -> Outcome<Vec<u8>> {
        let (group, provider, signer) = self.parts();
        let (message, _) = match change {
            Change::Add(package) => {
                group.propose_add_member(provider, signer, &key_package(package, provider)?)?
            }
            Change::Update => group.propose_self_update(provider, signer, Default::default())?,
            Change::Remove(leaf) => {
                group.propose_remove_member(provider, signer, LeafNodeIndex::new(*leaf))?
            }
            Change::ExternalPsk(name) => {
                group.propose_pre_shared_key(provider, signer, external_psk(name))?
            }
            Change::ResumptionPsk(epoch) => {
                let psk = resumption_psk(group.group_id(), *epoch);
                group.propose_pre_shared_key(provider, signer, psk)?
            }
            Change::Topic(text) => {
                group.propose_group_context_extensions(provider, topic(text)?, signer)?
            }
        };
        Ok(message.to_bytes()?)
    }

    fn commit(&mut self, changes: &[Change]) -> Outcome<Committed> {
        let (group, provider, signer) = self.parts();
        let group_id = group.group_id().clone();
        let psk = |id| Proposal::PreSharedKey(Box::new(PreSharedKeyProposal::new(id)));
        let mut builder = group.commit_builder();
        for change in changes {
            builder = match change {
                Change::Add(package) => builder.propose_adds([key_package(package, provider)?]),
                Change::Update => builder,
                Change::Remove(leaf) => builder.propose_removals([LeafNodeIndex::new(*leaf)]),
                Change::ExternalPsk(name) => builder.add_proposal(psk(external_psk(name))),
                Change::ResumptionPsk(epoch) => {
                    builder.add_proposal(psk(resumption_psk(&group_id, *epoch)))
                }
                Change::Topic(text) => builder.propose_group_context_extensions(topic(text)?)?,
            };
        }
        let (commit, welcome, _) = builder
            .load_psks(provider.storage())?
            .build(provider.rand(), provider.crypto(), signer, |_| true)?
            .stage_commit(provider)?
            .into_messages();
        let welcome = welcome.map(|welcome| welcome.to_bytes()).transpose()?;
        Ok(Committed { commit: commit.to_bytes()?, welcome })
    }

    fn merge(&mut self) -> Outcome<()> {
        let (group, provider, _) = self.parts();
        Ok(group.merge_pending_commit(provider)?)
    }

    fn discard(&mut self) -> Outcome<()> {
        let (group, provider, _) = self.parts();
        Ok(group.clear_pending_commit(provider.storage())?)
    }

    fn encrypt(&mut self, text: &[u8], aad: &[u8]) -> Outcome<Vec<u8>> {
        let (group, provider, signer) = self.parts();
        group.set_aad(aad.to_vec());
        Ok(group.create_message(provider, signer, text)?.to_bytes()?)
    }

    fn receive(&mut self, message: &[u8]) -> Outcome<Received> {
        let (group, provider, _) = self.parts();
        let message = MlsMessageIn::tls_deserialize_exact(message)?.try_into_protocol_message()?;
        let message = group.process_message(provider, message)?;
        let (sender, aad) = (message.sender().clone(), message.aad().to_vec());
        Ok(match (message.into_content(), sender) {
            (ProcessedMessageContent::ApplicationMessage(text), Sender::Member(leaf)) => {
                Received::Text { sender: leaf.u32(), text: text.into_bytes(), aad }
            }
            (ProcessedMessageContent::ProposalMessage(proposal), _) => {
                group.store_pending_proposal(provider.storage(), *proposal)?;
                Received::Proposal
            }
            (ProcessedMessageContent::StagedCommitMessage(staged), _) => {
                let removed = staged.self_removed();
                group.merge_staged_commit(provider, *staged)?;
                if removed { Received::Removal } else { Received::Commit }
            }
            _ => return Err("not a message from a member".into()),
        })
    }

    fn leaf(&self) -> u32 {
        self.group().own_leaf_index().u32()
    }

    fn export(&self) -> Outcome<Vec<u8>> {
        Ok(self.group().export_secret(
            self.provider.crypto(),
            EXPORT.0,
            EXPORT.1,
            EXPORT.2.into(),
        )?)
    }

    fn authenticator(&self) -> Outcome<Vec<u8>> {
        Ok(self.group().epoch_authenticator().as_slice().to_vec())
    }

    fn tree(&self) -> Outcome<Vec<u8>> {
        Ok(self.group().export_ratchet_tree().tls_serialize_detached()?)
    }

    fn group_info(&self) -> Outcome<Vec<u8>> {
        Ok(self
            .group()
            .export_group_info(self.provider.crypto(), &self.signer, false)?
            .to_bytes()?)
    }

    fn save(&mut self) -> Outcome<usize> {
        Ok(self.provider.store.written.take())
    }

    fn time_spent_saving(&self) -> Duration {
        self.provider.store.time_writing.get()
    }

    fn unload(&mut self) {
        self.group = None;
    }

    fn load(&mut self, group_id: &[u8]) -> Outcome<()> {
        self.group = MlsGroup::load(self.provider.storage(), &GroupId::from_slice(group_id))?;
        Ok(())
    }
}
