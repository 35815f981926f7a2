//! GroupInfo and Welcome (§12.4.3).

use ed25519_dalek::SigningKey;

use super::commit::Forged;
use super::crypto::{Cipher, Sealed, derive, sign};
use super::group::{Context, Model};
use super::proposal::Psk;
use super::tree::covers;
use super::wire::{Edit, Extension, cat, envelope, extensions, list, opaque, optional};

pub(crate) struct GroupInfo {
    pub(crate) context: Context,
    pub(crate) extensions: Vec<Extension>,
    pub(crate) tag: Vec<u8>,
    pub(crate) signer_index: u32,
    pub(crate) signer: SigningKey,
}

impl GroupInfo {
    pub(crate) fn to_be_signed(&self) -> Vec<u8> {
        cat![
            self.context.encode(),
            extensions(&self.extensions),
            opaque(&self.tag),
            self.signer_index.to_be_bytes(),
        ]
    }

    pub(crate) fn sign(&self, body: &[u8]) -> Vec<u8> {
        cat![body, opaque(&sign(&self.signer, "GroupInfoTBS", body))]
    }

    fn encode(&self) -> Vec<u8> {
        self.sign(&self.to_be_signed())
    }

    pub(crate) fn to_message(&self) -> Vec<u8> {
        envelope(4, &self.encode())
    }
}

impl Model {
    /// A GroupInfo that allows external commits.
    pub(crate) fn group_info(&self, signer_index: u32) -> GroupInfo {
        GroupInfo {
            context: self.context.clone(),
            extensions: vec![(4, opaque(&self.external_pub()))],
            tag: self.tag.clone(),
            signer_index,
            signer: self.tree.leaf(signer_index).signer.clone(),
        }
    }
}

/// How to welcome those whom a commit added. The default is honest.
#[derive(Default)]
pub(crate) struct Invitation<'a> {
    /// Edits the GroupInfo before it is signed.
    pub(crate) info: Edit<'a, GroupInfo>,
    /// Edits the signed GroupInfo before it is encrypted.
    pub(crate) encoded_info: Edit<'a, Vec<u8>>,
    pub(crate) path_secret: Edit<'a, Option<Vec<u8>>>,
    /// Edits each `GroupSecrets` before it is encrypted.
    pub(crate) secrets: Edit<'a, Vec<u8>>,
}

impl Forged {
    pub(crate) fn welcome(&self, invitation: &Invitation) -> Vec<u8> {
        let next = &self.next;
        let info = invitation.info.apply(next.group_info(self.committer)).encode();
        let cipher = Cipher::new(&derive(&next.member_secret(), "welcome"), &[]);
        let info = cipher.seal(&[], &invitation.encoded_info.apply(info));
        let secrets = list(&self.added, |(leaf, package)| {
            let shared = self.path_secrets.iter().find(|(node, _)| covers(*node, *leaf));
            let path_secret = invitation.path_secret.apply(shared.map(|step| step.1.clone()));
            let secrets = invitation.secrets.apply(cat![
                opaque(&next.joiner_secret),
                optional(path_secret.map(|secret| opaque(&secret))),
                list(&next.psks, Psk::encode),
            ]);
            let sealed = Sealed::new(&package.init_key, "Welcome", &info, &secrets);
            cat![opaque(&package.reference()), sealed.encode()]
        });
        envelope(3, &cat![[0, 1], secrets, opaque(&info)])
    }

    /// Changes the epoch as a lying committer might, then makes its hash and tag fit again.
    pub(crate) fn rewrite(mut self, change: impl Fn(&mut Model)) -> Self {
        change(&mut self.next);
        self.next.context.tree_hash = self.next.tree.hash();
        self.next.tag = self.next.confirmation();
        self
    }
}
