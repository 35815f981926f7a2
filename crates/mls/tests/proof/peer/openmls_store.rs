//! Storage for `openmls`, in memory and in CBOR, that counts and times what is written.
//!
//! The library's own store uses JSON, which would make its writes look several times larger.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use openmls_traits::storage::{CURRENT_VERSION as V, StorageProvider, traits};
use serde::{Serialize, de::DeserializeOwned};

/// Each key of each table holds a list of values, most often of one.
#[derive(Default)]
pub(super) struct Store {
    records: RefCell<BTreeMap<Vec<u8>, Vec<Vec<u8>>>>,
    pub(super) written: Cell<usize>,
    pub(super) time_writing: Cell<Duration>,
}

fn cbor(value: impl Serialize) -> Vec<u8> {
    let mut bytes = vec![];
    ciborium::into_writer(&value, &mut bytes).expect("writing to memory");
    bytes
}

impl Store {
    fn write(&self, key: impl Serialize, value: impl Serialize, append: bool) {
        let (start, mut records) = (Instant::now(), self.records.borrow_mut());
        let (values, value) = (records.entry(cbor(key)).or_default(), cbor(value));
        if !append {
            values.clear();
        }
        self.written.update(|bytes| bytes + value.len());
        values.push(value);
        self.time_writing.update(|time| time + start.elapsed());
    }

    fn read<T: DeserializeOwned>(&self, key: impl Serialize) -> Vec<T> {
        let records = self.records.borrow();
        let values = records.get(&cbor(key)).into_iter().flatten();
        values.map(|value| ciborium::from_reader(&value[..]).expect("what we wrote")).collect()
    }

    fn delete(&self, key: impl Serialize) -> Done {
        self.records.borrow_mut().remove(&cbor(key));
        Ok(())
    }
}

type Done = Result<(), Infallible>;

/// Defines the write, read and delete methods of tables that hold one value for a key. The type
/// parameters are listed in the order that the trait declares them.
macro_rules! tables {
    ($($key:ident => $value:ident:
        $write:ident<$($w:ident),*>, $read:ident<$($r:ident),*>, $delete:ident;)*) => {$(
        fn $write<$($w: traits::$w<V>),*>(&self, key: &$key, value: &$value) -> Done {
            self.write((stringify!($read), key), value, false);
            Ok(())
        }

        fn $read<$($r: traits::$r<V>),*>(&self, key: &$key) -> Result<Option<$value>, Infallible> {
            Ok(self.read((stringify!($read), key)).pop())
        }

        fn $delete<$key: traits::$key<V>>(&self, key: &$key) -> Done {
            self.delete((stringify!($read), key))
        }
    )*};
}

/// The same, for the usual case of one value for each group.
macro_rules! group_tables {
    ($($value:ident: $write:ident, $read:ident, $delete:ident;)*) => {
        tables! { $(GroupId => $value: $write<GroupId, $value>, $read<GroupId, $value>, $delete;)* }
    };
}

#[rustfmt::skip]
impl StorageProvider<V> for Store {
    type Error = Infallible;

    group_tables! {
        MlsGroupJoinConfig: write_mls_join_config, mls_group_join_config, delete_group_config;
        TreeSync: write_tree, tree, delete_tree;
        InterimTranscriptHash:
            write_interim_transcript_hash, interim_transcript_hash, delete_interim_transcript_hash;
        GroupContext: write_context, group_context, delete_context;
        ConfirmationTag: write_confirmation_tag, confirmation_tag, delete_confirmation_tag;
        MessageSecrets: write_message_secrets, message_secrets, delete_message_secrets;
        ResumptionPskStore:
            write_resumption_psk_store, resumption_psk_store, delete_all_resumption_psk_secrets;
        LeafNodeIndex: write_own_leaf_index, own_leaf_index, delete_own_leaf_index;
        GroupEpochSecrets:
            write_group_epoch_secrets, group_epoch_secrets, delete_group_epoch_secrets;
    }

    tables! {
        GroupId => GroupState: write_group_state<GroupState, GroupId>,
            group_state<GroupState, GroupId>, delete_group_state;
        SignaturePublicKey => SignatureKeyPair:
            write_signature_key_pair<SignaturePublicKey, SignatureKeyPair>,
            signature_key_pair<SignaturePublicKey, SignatureKeyPair>, delete_signature_key_pair;
        EncryptionKey => HpkeKeyPair: write_encryption_key_pair<EncryptionKey, HpkeKeyPair>,
            encryption_key_pair<HpkeKeyPair, EncryptionKey>, delete_encryption_key_pair;
        HashReference => KeyPackage: write_key_package<HashReference, KeyPackage>,
            key_package<HashReference, KeyPackage>, delete_key_package;
        PskId => PskBundle: write_psk<PskId, PskBundle>, psk<PskBundle, PskId>, delete_psk;
    }

    fn append_own_leaf_node<G: traits::GroupId<V>, L: traits::LeafNode<V>>(
        &self, group: &G, leaf: &L,
    ) -> Done {
        self.write(("leaves", group), leaf, true);
        Ok(())
    }

    fn own_leaf_nodes<G: traits::GroupId<V>, L: traits::LeafNode<V>>(
        &self, group: &G,
    ) -> Result<Vec<L>, Infallible> {
        Ok(self.read(("leaves", group)))
    }

    fn delete_own_leaf_nodes<G: traits::GroupId<V>>(&self, group: &G) -> Done {
        self.delete(("leaves", group))
    }

    fn queue_proposal<
        G: traits::GroupId<V>, R: traits::ProposalRef<V>, P: traits::QueuedProposal<V>,
    >(&self, group: &G, reference: &R, proposal: &P) -> Done {
        self.write(("proposals", group), (reference, proposal), true);
        Ok(())
    }

    fn queued_proposal_refs<G: traits::GroupId<V>, R: traits::ProposalRef<V>>(
        &self, group: &G,
    ) -> Result<Vec<R>, Infallible> {
        let queued = self.read::<(R, ciborium::Value)>(("proposals", group));
        Ok(queued.into_iter().map(|(reference, _)| reference).collect())
    }

    fn queued_proposals<
        G: traits::GroupId<V>, R: traits::ProposalRef<V>, P: traits::QueuedProposal<V>,
    >(&self, group: &G) -> Result<Vec<(R, P)>, Infallible> {
        Ok(self.read(("proposals", group)))
    }

    fn remove_proposal<G: traits::GroupId<V>, R: traits::ProposalRef<V>>(
        &self, group: &G, reference: &R,
    ) -> Done {
        if let Some(queued) = self.records.borrow_mut().get_mut(&cbor(("proposals", group))) {
            // The first byte is the header of the pair.
            queued.retain(|pair| !pair[1..].starts_with(&cbor(reference)));
        }
        Ok(())
    }

    fn clear_proposal_queue<G: traits::GroupId<V>, R: traits::ProposalRef<V>>(
        &self, group: &G,
    ) -> Done {
        self.delete(("proposals", group))
    }

    fn write_encryption_epoch_key_pairs<
        G: traits::GroupId<V>, E: traits::EpochKey<V>, K: traits::HpkeKeyPair<V>,
    >(&self, group: &G, epoch: &E, leaf: u32, pairs: &[K]) -> Done {
        self.write(("keys", group, epoch, leaf), pairs, false);
        Ok(())
    }

    fn encryption_epoch_key_pairs<
        G: traits::GroupId<V>, E: traits::EpochKey<V>, K: traits::HpkeKeyPair<V>,
    >(&self, group: &G, epoch: &E, leaf: u32) -> Result<Vec<K>, Infallible> {
        Ok(self.read(("keys", group, epoch, leaf)).pop().unwrap_or_default())
    }

    fn delete_encryption_epoch_key_pairs<G: traits::GroupId<V>, E: traits::EpochKey<V>>(
        &self, group: &G, epoch: &E, leaf: u32,
    ) -> Done {
        self.delete(("keys", group, epoch, leaf))
    }
}
