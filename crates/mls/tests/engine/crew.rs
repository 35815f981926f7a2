//! Members for tests to work with, and a store for each to be saved in.

use std::collections::{BTreeMap, BTreeSet};

use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::rand_core::SeedableRng;
use hawser_mls::*;
use rand_chacha::ChaCha8Rng;

pub(crate) const NOW: UnixTime = UnixTime(1_800_000_000);
pub(crate) const POLICY: u16 = 0xF001;

pub(crate) fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub(crate) fn identity(number: usize) -> Identity {
    let key = SigningKey::from_seed(&hash(&[&number.to_be_bytes()]));
    Identity { extension_types: vec![POLICY], ..Identity::new(key, format!("device {number:09}")) }
}

pub(crate) fn key_package(identity: &Identity, rng: &mut ChaCha8Rng) -> KeyPackageSecrets {
    KeyPackageSecrets::generate(identity, Lifetime::starting(NOW, 3600), rng)
}

/// Leaf `i` holds `identity(i)`.
pub(crate) fn deal(members: usize, shape: Shape) -> Deal {
    let members: Vec<_> = (0..members).map(identity).collect();
    let extensions = Extensions::default().with(POLICY, *b"open");
    let order = Order { group_id: b"dock", epoch: Epoch(1), extensions, members: &members, shape };
    Deal::new(&order, &AnyCredential, &mut rng(0)).unwrap()
}

/// Has `author` commit `proposals` and enter the epoch.
pub(crate) fn commit(
    author: &mut Group,
    proposals: Vec<Proposal>,
    rng: &mut ChaCha8Rng,
) -> ValidatedCommit {
    let request = CommitRequest { proposals, ..CommitRequest::default() };
    let built = author.commit(request, NOW, &AnyCredential, rng).unwrap();
    let valid =
        author.public().validate_commit(&built.commit, NO_PROPOSALS, NOW, &AnyCredential).unwrap();
    assert!(author.apply(&valid, Held { commits: &[built.pending], ..Held::default() }).unwrap());
    valid
}

#[derive(Clone, Default, PartialEq, Eq, Debug)]
pub(crate) struct Store(pub(crate) BTreeMap<Vec<u8>, Vec<u8>>);

impl Store {
    /// Returns the bytes written, keys included.
    pub(crate) fn apply(&mut self, writes: Vec<Write>) -> usize {
        let (mut bytes, mut seen) = (0, BTreeSet::new());
        for write in writes {
            let (Write::Put(key, _) | Write::Delete(key)) = &write;
            assert!(seen.insert(key.clone()), "a key was written twice");
            bytes += key.len();
            match write {
                Write::Put(key, value) => {
                    bytes += value.len();
                    self.0.insert(key, value.to_vec())
                }
                Write::Delete(key) => self.0.remove(&key),
            };
        }
        bytes
    }

    pub(crate) fn load(&self, identity: &Identity) -> Result<Group, Error> {
        Group::load(identity.signing_key.clone(), &self.0)
    }
}
