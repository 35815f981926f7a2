//! Stolen keys, tried by brute force, for showing that a removed member is locked out by the
//! cryptography and not by this crate's manners.

use super::state::Group;
use crate::public::ValidatedCommit;
use crate::secrets::{SenderData, open_path_secret};
use crate::suite::{HpkePrivateKey, Secret};
use crate::wire::PrivateMessage;

/// Every key that opens anything, from any number of a member's states.
#[derive(Debug, Default)]
pub struct Loot {
    private_keys: Vec<HpkePrivateKey>,
    sender_data_secrets: Vec<Secret>,
}

impl Loot {
    /// Adds the keys of the member's path and of its current epoch.
    pub fn take_from(&mut self, member: &Group) {
        for key in member.keys.held() {
            if !self.private_keys.iter().any(|had| had.expose() == key.expose()) {
                self.private_keys.push(key.clone());
            }
        }
        let current = member.epochs.get(member.epoch());
        self.sender_data_secrets.extend(current.map(|keys| keys.sender_data_secret.clone()));
    }

    /// How many guesses each ciphertext of a commit takes.
    pub fn private_keys(&self) -> usize {
        self.private_keys.len()
    }

    /// Whether any key opens any ciphertext of the commit's path, whomever it was meant for.
    pub fn opens_commit(&self, commit: &ValidatedCommit) -> bool {
        commit.path.iter().any(|path| {
            path.ciphertexts.iter().flat_map(|(_, sealed)| sealed).any(|sealed| {
                self.private_keys.iter().any(|key| open_path_secret(key, path, sealed).is_some())
            })
        })
    }

    /// Whether any epoch's keys open the message's outer layer, whatever epoch it names. That
    /// layer and the content are keyed from the same secret.
    pub fn opens_message(&self, message: &[u8]) -> bool {
        PrivateMessage::parse(message).is_ok_and(|message| {
            self.sender_data_secrets.iter().any(|secret| SenderData::open(&message, secret).is_ok())
        })
    }
}
