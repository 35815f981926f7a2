//! The RFC's derivations of secrets, each apart from the group that holds them.

mod envelope;
mod key_package;
mod key_schedule;
mod psk;
mod secret_tree;
mod treekem;
mod welcome;
mod wiped_map;

pub use key_package::KeyPackageSecrets;
pub use psk::ExternalPsk;

pub(crate) use envelope::{Envelope, SenderData};
pub(crate) use key_package::LeafTemplate;
pub(crate) use key_schedule::{
    EpochSecrets, KeySchedule, MessageSecrets, joiner_secret, send_init_secret,
};
pub(crate) use psk::{find_external_psk, psk_secret};
pub(crate) use secret_tree::{RatchetLimits, SecretTree, Slot, Step};
#[cfg(feature = "dealer")]
pub(crate) use treekem::open_path_secret;
pub(crate) use treekem::{OwnPath, PathKeys, node_key_pair};
pub(crate) use welcome::{GroupSecrets, open_welcome, seal_welcome};

#[cfg(feature = "dealer")]
pub use secret_tree::skipped_generations;
#[cfg(test)]
pub(crate) use {envelope::sender_data_key, key_schedule::welcome_secret, secret_tree::Ratchet};
