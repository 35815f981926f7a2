//! The message that brings added clients into a group (§12.4.3.1).

use super::commit::HpkeCiphertext;
use super::key_package::KeyPackageRef;
use super::message::mls_message;
use crate::codec::wire_struct;

wire_struct! {
    /// A group info that all of a commit's joiners can read, and a secret for each of them.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Welcome {
        pub cipher_suite: u16,
        pub secrets: Vec<EncryptedGroupSecrets>,
        pub encrypted_group_info: Vec<u8>,
    }
}

wire_struct! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct EncryptedGroupSecrets {
        pub new_member: Vec<u8>,
        pub encrypted_group_secrets: HpkeCiphertext,
    }
}

mls_message!(Welcome);

impl Welcome {
    /// The key packages that it has entries for, in order. An entry whose name is not a hash of
    /// this suite is left out.
    pub fn key_package_refs(&self) -> impl Iterator<Item = KeyPackageRef> {
        self.secrets
            .iter()
            .filter_map(|entry| entry.new_member[..].try_into().ok())
            .map(KeyPackageRef)
    }

    /// The same Welcome with only the entry for `joiner`, which can join by it just as well.
    pub fn for_joiner(&self, joiner: &KeyPackageRef) -> Option<Self> {
        Some(Self {
            cipher_suite: self.cipher_suite,
            secrets: vec![self.entry(joiner)?.clone()],
            encrypted_group_info: self.encrypted_group_info.clone(),
        })
    }

    pub(crate) fn entry(&self, joiner: &KeyPackageRef) -> Option<&EncryptedGroupSecrets> {
        self.secrets.iter().find(|entry| entry.new_member == joiner.0)
    }
}
