//! Finding a file of vectors, and reading a case's fields.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde_json::Value;

use crate::codec::{Decode, Encode};
use crate::public::Context;
use crate::secrets::KeyPackageSecrets;
use crate::suite::{CIPHER_SUITE, Secret};
use crate::wire::{Epoch, Extensions, GroupContext, KeyPackage};

/// The cases of one file that are for our suite, or for none.
pub(super) fn cases(name: &str) -> Vec<Case> {
    let beside = || Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/mls-vectors");
    let folder = std::env::var_os("MLS_TEST_VECTORS").map_or_else(beside, PathBuf::from);
    if !folder.is_dir() {
        let notice = format!("NOT TESTED: {name}, as {folder:?} is absent. Set MLS_TEST_VECTORS.");
        // With CI set, a missing folder fails the test, so that it cannot pass untried. It is off
        // so that a checkout without the vectors can run the other tests. Set it on a machine that
        // must run every test.
        assert!(std::env::var_os("CI").is_none(), "{notice}");
        // Unlike `eprintln!`, this gets past the test runner's capture.
        writeln!(std::io::stderr(), "\n!!! {notice}").unwrap();
        return Vec::new();
    }
    let text = std::fs::read(folder.join(name).with_extension("json")).unwrap();
    let all: Vec<Value> = serde_json::from_slice(&text).unwrap();
    let ours = |case: &Value| case.get("cipher_suite").is_none_or(|suite| *suite == CIPHER_SUITE);
    let cases: Vec<_> = all.into_iter().filter(ours).map(Case).collect();
    assert!(!cases.is_empty(), "{name} has no case for the suite");
    cases
}

/// A case, or a part of one.
pub(super) struct Case(pub(super) Value);

impl Case {
    pub(super) fn part(&self, key: &str) -> Self {
        Self(self.0[key].clone())
    }

    pub(super) fn items(&self) -> Vec<Self> {
        self.0.as_array().unwrap().iter().cloned().map(Self).collect()
    }

    pub(super) fn list(&self, key: &str) -> Vec<Self> {
        self.part(key).items()
    }

    pub(super) fn text(&self, key: &str) -> &str {
        self.0[key].as_str().unwrap()
    }

    pub(super) fn number(&self, key: &str) -> u32 {
        self.0[key].as_u64().unwrap().try_into().unwrap()
    }

    /// `None` for a null.
    pub(super) fn hex(&self) -> Option<Vec<u8>> {
        self.0.as_str().map(|text| hex::decode(text).unwrap())
    }

    pub(super) fn bytes(&self, key: &str) -> Vec<u8> {
        self.part(key).hex().unwrap()
    }

    /// A field that is a bare structure.
    pub(super) fn decoded<T: Decode>(&self, key: &str) -> T {
        T::decode_all(&self.bytes(key)).unwrap()
    }

    /// A field that is a key or a secret, without its length.
    pub(super) fn key<T: Decode>(&self, key: &str) -> T {
        T::decode_all(&self.bytes(key).encoded()).unwrap()
    }

    #[track_caller]
    pub(super) fn expect(&self, key: &str, found: impl AsRef<[u8]>) {
        assert_eq!(hex::encode(found), self.text(key), "{key}");
    }

    #[track_caller]
    pub(super) fn expect_secret(&self, key: &str, found: &Secret) {
        self.expect(key, found.expose());
    }

    /// The case's key package, with `leaf_key` naming the field for that private key.
    pub(super) fn key_package_secrets(&self, leaf_key: &str) -> KeyPackageSecrets {
        let package = KeyPackage::from_bytes(&self.bytes("key_package")).unwrap();
        let saved = (package, (self.bytes("init_priv"), self.bytes(leaf_key))).encoded();
        KeyPackageSecrets::from_bytes(&saved).unwrap()
    }

    /// A context without extensions, with this part's transcript hash.
    pub(super) fn context(&self, group_id: Vec<u8>, epoch: u32, tree_hash: &[u8]) -> Arc<Context> {
        Context::new(GroupContext {
            cipher_suite: CIPHER_SUITE,
            group_id,
            epoch: Epoch(epoch.into()),
            tree_hash: tree_hash.to_vec(),
            confirmed_transcript_hash: self.bytes("confirmed_transcript_hash"),
            extensions: Extensions::default(),
        })
    }
}

pub(super) fn rng() -> rand_chacha::ChaCha8Rng {
    rand_core::SeedableRng::seed_from_u64(9420)
}
