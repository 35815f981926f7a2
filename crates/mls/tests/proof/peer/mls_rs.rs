//! `mls-rs` on aws-lc, its fastest provider, with its tree index and without padding.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use mls_rs::client_builder::{
    BaseConfig, PaddingMode, WithCryptoProvider, WithGroupStateStorage, WithIdentityProvider,
    WithMlsRules,
};
use mls_rs::extension::built_in::RequiredCapabilitiesExt;
use mls_rs::group::{CommitEffect, ExportedTree, ReceivedMessage};
use mls_rs::identity::SigningIdentity;
use mls_rs::identity::basic::{BasicCredential, BasicIdentityProvider};
use mls_rs::mls_rules::{CommitOptions, DefaultMlsRules, EncryptionOptions};
use mls_rs::psk::ExternalPskId;
use mls_rs::storage_provider::in_memory::InMemoryGroupStateStorage;
use mls_rs::{
    CipherSuite, CipherSuiteProvider, Client, CryptoProvider, Extension, ExtensionList, Group,
    GroupStateStorage, MlsMessage,
};
use mls_rs_core::group::{EpochRecord, GroupState};
use mls_rs_crypto_awslc::AwsLcCryptoProvider;
use zeroize::Zeroizing;

use super::contract::{Change, Committed, EXPORT, Outcome, PSKS, Peer, Received, now};
use crate::model::{crypto::hash, leaf::TOPIC};

const SUITE: CipherSuite = CipherSuite::CURVE25519_AES128;

type Config = WithMlsRules<
    DefaultMlsRules,
    WithGroupStateStorage<
        Store,
        WithIdentityProvider<
            BasicIdentityProvider,
            WithCryptoProvider<AwsLcCryptoProvider, BaseConfig>,
        >,
    >,
>;

pub(crate) struct MlsRs {
    client: Client<Config>,
    group: Option<Group<Config>>,
}

impl MlsRs {
    pub(crate) fn new(identity: &[u8]) -> Self {
        let crypto = AwsLcCryptoProvider::default();
        let suite = crypto.cipher_suite_provider(SUITE).unwrap();
        let (secret, public) = suite.signature_key_generate().unwrap();
        let credential = BasicCredential::new(identity.to_vec()).into_credential();
        let rules = DefaultMlsRules::new()
            .with_commit_options(CommitOptions::new().with_ratchet_tree_extension(false))
            .with_encryption_options(EncryptionOptions::new(false, PaddingMode::None));
        let client = Client::builder()
            .crypto_provider(crypto)
            .identity_provider(BasicIdentityProvider)
            .group_state_storage(Store::default())
            .mls_rules(rules)
            .extension_type(TOPIC.into())
            .signing_identity(SigningIdentity::new(credential, public), secret, SUITE)
            .build();
        for name in PSKS {
            client.secret_store().insert(psk_id(name), hash(name).into());
        }
        Self { client, group: None }
    }

    fn group(&self) -> &Group<Config> {
        self.group.as_ref().expect("a member")
    }

    fn group_mut(&mut self) -> &mut Group<Config> {
        self.group.as_mut().expect("a member")
    }
}

fn psk_id(name: &[u8]) -> ExternalPskId {
    ExternalPskId::new(name.to_vec())
}

fn topic(text: &[u8]) -> Outcome<ExtensionList> {
    let mut list = ExtensionList::new();
    list.set_from(RequiredCapabilitiesExt::new(vec![TOPIC.into()], vec![], vec![]))?;
    list.set(Extension::new(TOPIC.into(), text.to_vec()));
    Ok(list)
}

impl Peer for MlsRs {
    fn name(&self) -> &'static str {
        "mls-rs"
    }

    fn key_package(&mut self) -> Outcome<Vec<u8>> {
        let none = ExtensionList::new;
        // Its lifetime starts an hour ago, as our own and those of `openmls` do.
        let start = Some((now() - 3600).into());
        Ok(self.client.generate_key_package_message(none(), none(), start)?.to_bytes()?)
    }

    fn create(&mut self, group_id: &[u8]) -> Outcome<()> {
        let none = ExtensionList::new;
        self.group =
            Some(self.client.create_group_with_id(group_id.to_vec(), none(), none(), None)?);
        Ok(())
    }

    fn join(&mut self, welcome: &[u8], tree: &[u8]) -> Outcome<()> {
        let (tree, welcome) = (ExportedTree::from_bytes(tree)?, MlsMessage::from_bytes(welcome)?);
        self.group = Some(self.client.join_group(Some(tree), &welcome, None)?.0);
        Ok(())
    }

    fn join_externally(
        &mut self,
        info: &[u8],
        tree: &[u8],
        psk: Option<&[u8]>,
    ) -> Outcome<Vec<u8>> {
        let tree = ExportedTree::from_bytes(tree)?;
        let mut builder = self.client.external_commit_builder()?.with_tree_data(tree);
        if let Some(old) = self.group.take() {
            builder = builder.with_removal(old.current_member_index());
            self.client.group_state_storage().records.delete_group(old.group_id());
        }
        if let Some(name) = psk {
            builder = builder.with_external_psk(psk_id(name));
        }
        let (group, commit) = builder.build(MlsMessage::from_bytes(info)?)?;
        self.group = Some(group);
        Ok(commit.to_bytes()?)
    }

    fn propose(&mut self, change: &Change) -> Outcome<Vec<u8>> {
        let group = self.group_mut();
        let message = match change {
            Change::Add(package) => group.propose_add(MlsMessage::from_bytes(package)?, vec![]),
            Change::Update => group.propose_update(vec![]),
            Change::Remove(leaf) => group.propose_remove(*leaf, vec![]),
            Change::ExternalPsk(name) => group.propose_external_psk(psk_id(name), vec![]),
            Change::ResumptionPsk(epoch) => group.propose_resumption_psk(*epoch, vec![]),
            Change::Topic(text) => group.propose_group_context_extensions(topic(text)?, vec![]),
        };
        Ok(message?.to_bytes()?)
    }

    fn commit(&mut self, changes: &[Change]) -> Outcome<Committed> {
        let mut builder = self.group_mut().commit_builder();
        for change in changes {
            builder = match change {
                Change::Add(package) => builder.add_member(MlsMessage::from_bytes(package)?)?,
                Change::Update => builder,
                Change::Remove(leaf) => builder.remove_member(*leaf)?,
                Change::ExternalPsk(name) => builder.add_external_psk(psk_id(name))?,
                Change::ResumptionPsk(epoch) => builder.add_resumption_psk(*epoch)?,
                Change::Topic(text) => builder.set_group_context_ext(topic(text)?)?,
            };
        }
        let output = builder.build()?;
        let welcome = output.welcome_messages.first().map(MlsMessage::to_bytes).transpose()?;
        Ok(Committed { commit: output.commit_message.to_bytes()?, welcome })
    }

    fn merge(&mut self) -> Outcome<()> {
        self.group_mut().apply_pending_commit()?;
        Ok(())
    }

    fn discard(&mut self) -> Outcome<()> {
        self.group_mut().clear_pending_commit();
        Ok(())
    }

    fn encrypt(&mut self, text: &[u8], aad: &[u8]) -> Outcome<Vec<u8>> {
        Ok(self.group_mut().encrypt_application_message(text, aad.to_vec())?.to_bytes()?)
    }

    fn receive(&mut self, message: &[u8]) -> Outcome<Received> {
        Ok(match self.group_mut().process_incoming_message(MlsMessage::from_bytes(message)?)? {
            ReceivedMessage::ApplicationMessage(message) => Received::Text {
                sender: message.sender_index,
                text: message.data().to_vec(),
                aad: message.authenticated_data,
            },
            ReceivedMessage::Proposal(_) => Received::Proposal,
            ReceivedMessage::Commit(commit) => match commit.effect {
                CommitEffect::Removed { .. } => Received::Removal,
                _ => Received::Commit,
            },
            _ => return Err("not a message to a group".into()),
        })
    }

    fn leaf(&self) -> u32 {
        self.group().current_member_index()
    }

    fn export(&self) -> Outcome<Vec<u8>> {
        Ok(self.group().export_secret(EXPORT.0.as_bytes(), EXPORT.1, EXPORT.2.into())?.to_vec())
    }

    fn authenticator(&self) -> Outcome<Vec<u8>> {
        Ok(self.group().epoch_authenticator()?.to_vec())
    }

    fn tree(&self) -> Outcome<Vec<u8>> {
        Ok(self.group().export_tree().to_bytes()?)
    }

    fn group_info(&self) -> Outcome<Vec<u8>> {
        Ok(self.group().group_info_message_allowing_ext_commit(false)?.to_bytes()?)
    }

    fn save(&mut self) -> Outcome<usize> {
        self.group_mut().write_to_storage()?;
        Ok(self.client.group_state_storage().written.swap(0, Relaxed))
    }

    fn unload(&mut self) {
        self.group = None;
    }

    fn load(&mut self, group_id: &[u8]) -> Outcome<()> {
        self.group = Some(self.client.load_group(group_id)?);
        Ok(())
    }
}

/// The library's own store in memory, counting the bytes that it is handed.
#[derive(Clone, Default)]
struct Store {
    records: InMemoryGroupStateStorage,
    written: Arc<AtomicUsize>,
}

impl GroupStateStorage for Store {
    type Error = Infallible;

    fn state(&self, group_id: &[u8]) -> Result<Option<Zeroizing<Vec<u8>>>, Infallible> {
        self.records.state(group_id)
    }

    fn epoch(&self, group_id: &[u8], epoch: u64) -> Result<Option<Zeroizing<Vec<u8>>>, Infallible> {
        self.records.epoch(group_id, epoch)
    }

    fn write(
        &mut self,
        state: GroupState,
        inserts: Vec<EpochRecord>,
        updates: Vec<EpochRecord>,
    ) -> Result<(), Infallible> {
        let epochs: usize = inserts.iter().chain(&updates).map(|epoch| epoch.data.len()).sum();
        self.written.fetch_add(state.data.len() + epochs, Relaxed);
        self.records.write(state, inserts, updates)
    }

    fn max_epoch_id(&self, group_id: &[u8]) -> Result<Option<u64>, Infallible> {
        self.records.max_epoch_id(group_id)
    }
}
