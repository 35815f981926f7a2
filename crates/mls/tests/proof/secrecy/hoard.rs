//! An attacker who keeps every byte that a member ever stored, and tries all of it on the wire.
//!
//! It does not know how the engine lays out its state, so it takes every run of 32 bytes for a
//! secret of every kind. It computes with the model, and never with the engine.

use std::collections::{BTreeSet, HashSet};

use crate::model::crypto::{Cipher, Sealed, derive, expand, extract, key_pair, public_key};
use crate::model::leaf::Leaf;
use crate::model::message::{APPLICATION, descend, ratchet};
use crate::model::wire::{Reader, cat, opaque};

/// All that crossed the wire to begin one epoch, and the first message sent in it.
pub(super) struct Epoch {
    pub(super) commit: Vec<u8>,
    pub(super) provisional_context: Vec<u8>,
    pub(super) context: Vec<u8>,
    pub(super) tree: Vec<u8>,
    pub(super) depth: u32,
    pub(super) message: Vec<u8>,
}

impl Epoch {
    /// Every ciphertext in the path of a member's commit.
    fn path(&self) -> Vec<Sealed> {
        let input = &mut Reader(&self.commit[4..]);
        let _header = (input.opaque(), input.take(13), input.opaque(), input.take(1));
        let _proposals = input.opaque();
        if input.take(1) == [0] {
            return vec![];
        }
        Leaf::read(input);
        let nodes = input.list(|node| {
            let _key = node.opaque();
            node.list(|item| Sealed { kem_output: item.opaque(), ciphertext: item.opaque() })
        });
        nodes.concat()
    }

    /// The message's header, authenticated data, sender data and ciphertext.
    fn parts(&self) -> [Vec<u8>; 4] {
        let input = &mut Reader(&self.message[4..]);
        let head = cat![opaque(&input.opaque()), input.take(9)];
        [head, input.opaque(), input.opaque(), input.opaque()]
    }
}

#[derive(Clone, Default)]
pub(super) struct Hoard {
    secrets: BTreeSet<Vec<u8>>,
    /// Those that came out of a path, and may be commit secrets.
    path_secrets: BTreeSet<Vec<u8>>,
    /// The private keys that the secrets are or yield, with their public keys.
    keys: BTreeSet<(Vec<u8>, Vec<u8>)>,
}

impl Hoard {
    /// Takes every run of `stored` but those that overlap something public.
    pub(super) fn keep<'a>(&mut self, stored: impl Iterator<Item = &'a [u8]>, wire: &[Epoch]) {
        let public = wire.iter().flat_map(|epoch| [&epoch.tree, &epoch.context, &epoch.commit]);
        let public: HashSet<_> = public.flat_map(|bytes| bytes.windows(8)).collect();
        for run in stored.flat_map(|bytes| bytes.windows(32)) {
            if !run.windows(8).any(|part| public.contains(part)) {
                self.learn(run.to_vec());
            }
        }
    }

    fn learn(&mut self, secret: Vec<u8>) {
        if self.secrets.insert(secret.clone()) {
            self.keys.insert(key_pair(&derive(&secret, "node")));
            self.keys.insert((secret.clone(), public_key(&secret)));
        }
    }

    /// Tries each key that was ever in a tree on each ciphertext of `epoch`'s path, and learns all
    /// that follows from those that open. Returns how many did.
    pub(super) fn open_path(&mut self, epoch: &Epoch, wire: &[Epoch]) -> usize {
        let public: HashSet<_> = wire.iter().flat_map(|epoch| epoch.tree.windows(32)).collect();
        let keys: Vec<_> = self.keys.iter().filter(|key| public.contains(&key.1[..])).collect();
        assert!(!keys.is_empty(), "the hoard holds no key of any tree");
        let open = |sealed: Sealed| {
            let context = &epoch.provisional_context;
            keys.iter().find_map(|key| sealed.open(&key.0, "UpdatePathNode", context))
        };
        let opened: Vec<_> = epoch.path().into_iter().filter_map(open).collect();
        for mut secret in opened.clone() {
            for _ in 0..=epoch.depth {
                self.path_secrets.insert(secret.clone());
                self.learn(secret.clone());
                secret = derive(&secret, "path");
            }
        }
        opened.len()
    }

    /// Runs the key schedule from each secret at each of its stages, with each path secret or none
    /// as the commit secret. Returns the message's sender data if any result opens it.
    pub(super) fn open_sender_data(&mut self, epoch: &Epoch) -> Option<Vec<u8>> {
        let [head, _, sender_data, ciphertext] = epoch.parts();
        let open = |secret: &[u8]| Cipher::new(secret, &ciphertext[..32]).open(&head, &sender_data);
        if let Some(opened) = self.secrets.iter().find_map(|secret| open(secret)) {
            return Some(opened);
        }
        let commit_secrets: Vec<_> =
            self.path_secrets.iter().cloned().chain([vec![0; 32]]).collect();
        let joiner =
            |init: &[u8], commit| expand(&extract(init, commit), "joiner", &epoch.context, 32);
        let from_joiner =
            |joiner: &[u8]| expand(&extract(joiner, &[0; 32]), "epoch", &epoch.context, 32);
        let (epoch_secret, opened) = self.secrets.iter().find_map(|secret| {
            let from_init =
                commit_secrets.iter().map(|commit| from_joiner(&joiner(secret, commit)));
            let mut guesses = from_init.chain([from_joiner(secret), secret.clone()]);
            guesses.find_map(|guess| open(&derive(&guess, "sender data")).map(|data| (guess, data)))
        })?;
        for label in ["encryption", "init"] {
            self.learn(derive(&epoch_secret, label));
        }
        Some(opened)
    }

    /// Given the sender data, tries each secret as each node above the sender and as its ratchet.
    pub(super) fn open_message(&self, epoch: &Epoch, sender_data: &[u8]) -> Option<Vec<u8>> {
        let [head, aad, _, ciphertext] = epoch.parts();
        let mut input = Reader(sender_data);
        let (leaf, generation) = (input.number(4) as u32, input.number(4) as u32);
        let ratchets = self.secrets.iter().flat_map(|secret| {
            let leaves =
                (0..=epoch.depth).filter_map(|level| descend(secret, 1 << level, leaf).pop());
            leaves.map(|leaf| ratchet(&leaf, APPLICATION, generation)).chain([secret.clone()])
        });
        let body = ratchets.into_iter().find_map(|secret| {
            let mut cipher = Cipher::new(&secret, &generation.to_be_bytes());
            cipher.nonce.iter_mut().zip(input.0).for_each(|(byte, guard)| *byte ^= guard);
            cipher.open(&cat![head, opaque(&aad)], &ciphertext)
        })?;
        Some(Reader(&body).opaque())
    }
}
