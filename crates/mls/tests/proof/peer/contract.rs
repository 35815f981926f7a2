//! What a test may ask of one client, whichever implementation it runs.

use std::time::{Duration, SystemTime};

pub(crate) type Outcome<T> = Result<T, Box<dyn std::error::Error>>;

/// The external pre-shared keys that every client holds. Each is the SHA-256 of its name.
pub(crate) const PSKS: [&[u8]; 2] = [b"first key", b"second key"];

/// What an exported secret is asked for by: label, context and length.
pub(crate) const EXPORT: (&str, &[u8], u16) = ("proof", b"context", 48);

/// Seconds since 1970. `openmls` reads the wall clock, so the others must agree with it.
pub(crate) fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("a clock past 1970").as_secs()
}

#[derive(Clone, Debug)]
pub(crate) enum Change {
    Add(Vec<u8>),
    /// Only as a proposal.
    Update,
    Remove(u32),
    ExternalPsk(&'static [u8]),
    ResumptionPsk(u64),
    /// Replaces the group's extensions by this topic and a requirement to support topics.
    Topic(Vec<u8>),
}

pub(crate) struct Committed {
    pub(crate) commit: Vec<u8>,
    pub(crate) welcome: Option<Vec<u8>>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Received {
    Text { sender: u32, text: Vec<u8>, aad: Vec<u8> },
    Proposal,
    Commit,
    Removal,
}

/// Makes a client with this identity.
pub(crate) type New = fn(&[u8]) -> Box<dyn Peer>;

/// One client, in at most one group.
pub(crate) trait Peer {
    fn name(&self) -> &'static str;
    fn key_package(&mut self) -> Outcome<Vec<u8>>;
    fn create(&mut self, group_id: &[u8]) -> Outcome<()>;
    fn join(&mut self, welcome: &[u8], tree: &[u8]) -> Outcome<()>;
    /// Joins by an external commit, which it returns. A member replaces its old leaf.
    fn join_externally(&mut self, info: &[u8], tree: &[u8], psk: Option<&[u8]>)
    -> Outcome<Vec<u8>>;
    fn propose(&mut self, change: &Change) -> Outcome<Vec<u8>>;
    /// Stages a commit of `changes` and of every proposal seen in this epoch.
    fn commit(&mut self, changes: &[Change]) -> Outcome<Committed>;
    fn merge(&mut self) -> Outcome<()>;
    fn discard(&mut self) -> Outcome<()>;
    fn encrypt(&mut self, text: &[u8], aad: &[u8]) -> Outcome<Vec<u8>>;
    /// Takes any message from another client, and applies it if it is a commit.
    fn receive(&mut self, message: &[u8]) -> Outcome<Received>;

    fn leaf(&self) -> u32;
    fn export(&self) -> Outcome<Vec<u8>>;
    fn authenticator(&self) -> Outcome<Vec<u8>>;
    fn tree(&self) -> Outcome<Vec<u8>>;
    fn group_info(&self) -> Outcome<Vec<u8>>;

    /// Saves what has changed, and returns the bytes written since the last save.
    fn save(&mut self) -> Outcome<usize>;
    /// All the time spent saving inside other calls, by an implementation that cannot put it off.
    #[allow(dead_code, reason = "for the benchmark")]
    fn time_spent_saving(&self) -> Duration {
        Duration::ZERO
    }
    /// Drops the group from memory, and keeps what was saved.
    fn unload(&mut self);
    fn load(&mut self, group_id: &[u8]) -> Outcome<()>;
}
