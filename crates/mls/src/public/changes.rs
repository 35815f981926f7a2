//! What a commit does to the roster and the extensions, and at whose request.

use std::sync::Arc;

use crate::member::Member;
use crate::wire::{Extensions, KeyPackageRef, LeafIndex};

/// Who asked for a change. A proposal that a commit carries by value is its author's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Proposer {
    /// A member, as it was before the commit.
    Member(Member),
    /// This entry of the group's `external_senders` extension (§12.1.8.1).
    External(u32),
    /// The client that is joining: by proposing its own Add, or by an external commit.
    NewMember,
}

impl Proposer {
    /// The member that proposed, if it was one.
    pub fn member(&self) -> Option<&Member> {
        match self {
            Self::Member(member) => Some(member),
            Self::External(_) | Self::NewMember => None,
        }
    }
}

/// A client that an Add brought in.
#[derive(Clone, Debug)]
pub struct Added {
    /// The new member.
    pub member: Member,
    /// The key package that it came in by.
    pub key_package: KeyPackageRef,
    /// That package's key for the Welcome.
    pub init_key: Vec<u8>,
    /// Who asked.
    pub proposer: Proposer,
}

/// A member that a Remove took out.
#[derive(Clone, Debug)]
pub struct Removed {
    /// The member as it last was.
    pub member: Member,
    /// Who asked.
    pub proposer: Proposer,
}

/// A member whose Update was applied.
#[derive(Clone, Debug)]
pub struct Updated {
    /// Its leaf before.
    pub before: Member,
    /// Its leaf after.
    pub after: Member,
}

/// A replacement of the group context's extensions.
#[derive(Clone, Debug)]
pub struct ExtensionChange {
    /// The new extensions, in full.
    pub extensions: Extensions,
    /// Who asked.
    pub proposer: Proposer,
}

/// Each leaf that a commit changed, in order, with its occupant before. With the tree after the
/// commit, this is enough to know the roster before it.
pub(crate) type FormerLeaves = Arc<[(LeafIndex, Option<Member>)]>;
