//! The RFC's structures, with their encodings and signatures. Decoding one does not validate it.
//!
//! `to_bytes` and `from_bytes` use the whole `MLSMessage`; [`codec`](crate::codec)'s traits use
//! the bare structure.

#![allow(missing_docs, reason = "fields and variants have the RFC's names and meanings")]

mod commit;
mod extension;
mod framing;
mod group_info;
mod key_package;
mod leaf_node;
mod message;
mod numbers;
mod private_message;
mod proposal;
mod welcome;

pub use commit::{Commit, HpkeCiphertext, ProposalOrRef, UpdatePath, UpdatePathNode};
pub use extension::{Extension, Extensions, ExternalSender, RequiredCapabilities};
pub use framing::{AuthData, Content, ContentType, FramedContent, PublicMessage, Sender};
pub use group_info::{GroupContext, GroupInfo};
pub use key_package::{KeyPackage, KeyPackageRef};
pub use leaf_node::{BASIC_CREDENTIAL, Capabilities, CodePoints, LeafFields, LeafNode, LeafSource};
pub use message::WireFormat;
pub use numbers::{Epoch, LeafIndex, Lifetime, UnixTime};
pub use private_message::PrivateMessage;
pub use proposal::{Proposal, Psk, PskId, ReInit, ResumptionUsage};
pub use welcome::{EncryptedGroupSecrets, Welcome};

pub(crate) use framing::{CONTENT_LABEL, SignedContent, content_to_sign};
pub(crate) use message::MLS_10;
