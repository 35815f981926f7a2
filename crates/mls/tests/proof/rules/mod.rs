//! One test for each validation rule of RFC 9420, named for its section and the rule.
//!
//! Each sends something that breaks that rule alone, and is signed, encrypted and confirmed as if
//! it broke none. It expects that rule's error, and that nothing changed. Where a rule has an
//! edge, the test also sends what lies just inside it.
//!
//! The RFC leaves some rules to the application, and so does the engine: a group id is unique
//! among a client's groups (§12.4.3), a key package is used once (§10), proposals from outside are
//! authorised (§12.1.8), a member commits pending proposals before it sends (§12.4), and a removed
//! member stops sending (§12.4.2).

mod authors;
mod encoding;
mod external_commits;
mod framing;
mod key_packages;
mod leaves;
mod paths;
mod private_messages;
mod proposal_lists;
mod proposals;
mod trees;
mod welcomes;

mod prelude {
    pub(super) use hawser_mls::{Error, Malformed, Missing, Unreadable, Violation};

    pub(super) use crate::model::Model;
    pub(super) use crate::model::commit::{Draft, Forged, PathNode};
    pub(super) use crate::model::crypto::{fresh, fresh_key, signer};
    pub(super) use crate::model::leaf::{KeyPackage, Leaf, Source, TOPIC};
    pub(super) use crate::model::message::{
        APPLICATION, COMMIT, Frame, PRIVATE, PROPOSAL, PUBLIC, Sealing, Sender,
    };
    pub(super) use crate::model::proposal::Proposal::{self, *};
    pub(super) use crate::model::proposal::{Psk as Key, external_sender, required};
    pub(super) use crate::model::welcome::{GroupInfo, Invitation};
    pub(super) use crate::model::wire::{cat, edit, flip, opaque};
    pub(super) use crate::peer::{PSKS, Peer};
    pub(super) use crate::scene::{BLANK, Doorstep, ME, NOW, Scene, refusal};

    /// An extension, proposal or credential type that no leaf supports unless altered.
    pub(super) const NOVEL: u16 = 0xF0B2;
}
