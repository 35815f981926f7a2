//! Connects libFuzzer to the hostile-input tests of `hawser-mls`, whose sources it shares.

#![allow(dead_code, unused_imports, reason = "the tests use the rest")]

pub mod cast;
#[path = "../../crates/mls/tests/proof/dice.rs"]
mod dice;
pub mod history;
#[path = "../../crates/mls/tests/proof/hostile/inlets.rs"]
mod inlets;
mod kem;
#[path = "../../crates/mls/tests/proof/hostile/mischief.rs"]
mod mischief;
#[path = "../../crates/mls/tests/proof/model/mod.rs"]
mod model;
#[path = "../../crates/mls/tests/proof/peer"]
mod peer {
    mod contract;
    mod hawser;

    pub(crate) use contract::*;
    pub(crate) use hawser::{Hawser, Registry};
}
#[path = "../../crates/mls/tests/proof/scene.rs"]
mod scene;

use inlets::{Inlet, Target};
use kem::X25519;

thread_local!(static TARGET: Target = Target::new());

/// A set of inlets, of which an input's first byte picks one.
#[derive(Clone, Copy)]
pub enum Inlets {
    /// Bytes as they come from the wire or the disk.
    Decoders,
    /// What a hostile member signs or encrypts.
    Resigned,
}

impl Inlets {
    fn list(self) -> Vec<Inlet> {
        match self {
            Self::Decoders => [&Inlet::WIRE[..], &Inlet::DISK].concat(),
            Self::Resigned => Inlet::INSIDE.into(),
        }
    }

    /// Writes the honest inputs into the corpus of the fuzzer called `name`.
    pub fn seed(self, name: &str) {
        for (inlet, first) in self.list().into_iter().zip(0u8..) {
            for (at, input) in TARGET.with(|target| target.honest(inlet)).iter().enumerate() {
                sow(name, &format!("{inlet:?}-{at}"), &[&[first], &input[..]].concat());
            }
        }
    }

    /// Any result will do: a failure is a panic, a hang or a large allocation.
    pub fn feed(self, data: &[u8]) {
        let (Some((&first, input)), list) = (data.split_first(), self.list()) else { return };
        TARGET.with(|target| target.feed(list[usize::from(first) % list.len()], input)).ok();
    }
}

/// Writes an honest input into the corpus of the fuzzer called `name`.
pub fn sow(name: &str, label: &str, input: &[u8]) {
    let corpus = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name);
    std::fs::create_dir_all(&corpus).unwrap();
    std::fs::write(corpus.join(format!("honest-{label}")), input).unwrap();
}
