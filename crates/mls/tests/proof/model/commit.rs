//! Making a commit (§12.4.1), with a place to interfere at every step.

use super::crypto::{Sealed, derive, expand, extract, fresh, fresh_key, hash, key_pair};
use super::group::Model;
use super::leaf::{KeyPackage, Leaf, Source};
use super::message::{COMMIT, Frame, Proposed, Sender};
use super::proposal::Proposal;
use super::wire::{Edit, cat, list, opaque, optional};

#[derive(Clone)]
pub(crate) struct PathNode {
    pub(crate) key: Vec<u8>,
    pub(crate) secrets: Vec<Sealed>,
}

/// What to commit. The default is an honest rotation by leaf 0.
#[derive(Default)]
pub(crate) struct Draft<'a> {
    pub(crate) committer: u32,
    /// Makes this an external commit, by the owner of this leaf.
    pub(crate) outsider: Option<Leaf>,
    pub(crate) by_reference: Vec<Proposed>,
    pub(crate) by_value: Vec<Proposal>,
    pub(crate) omit_path: bool,
    /// Edits the path's public keys, lowest first, before parent hashes are computed.
    pub(crate) keys: Edit<'a, Vec<Vec<u8>>>,
    /// Edits the committer's new leaf before it is signed.
    pub(crate) leaf: Edit<'a, Leaf>,
    /// Edits that leaf after it is signed, and before the tree is hashed.
    pub(crate) signed_leaf: Edit<'a, Leaf>,
    /// Edits each path secret as it is encrypted.
    pub(crate) path_secret: Edit<'a, Vec<u8>>,
    /// Edits the group context that the path secrets are encrypted under.
    pub(crate) path_context: Edit<'a, Vec<u8>>,
    pub(crate) path: Edit<'a, Vec<PathNode>>,
    /// Edits the frame before it is signed and enters the transcript.
    pub(crate) frame: Edit<'a, Frame>,
    pub(crate) confirmation_tag: Edit<'a, Vec<u8>>,
}

impl Draft<'_> {
    pub(crate) fn by(committer: u32) -> Self {
        Self { committer, ..Self::default() }
    }

    pub(crate) fn of(by_value: impl Into<Vec<Proposal>>) -> Self {
        Self { by_value: by_value.into(), ..Self::default() }
    }

    pub(crate) fn citing(by_reference: impl Into<Vec<Proposed>>) -> Self {
        Self { by_reference: by_reference.into(), ..Self::default() }
    }

    /// Every proposal, with the leaf that proposed it.
    fn proposals(&self) -> impl Iterator<Item = (u32, &Proposal)> {
        let cited = self.by_reference.iter().map(|cited| match cited.sender {
            Sender::Member(leaf) => (leaf, &cited.proposal),
            _ => (u32::MAX, &cited.proposal),
        });
        cited.chain(self.by_value.iter().map(|proposal| (self.committer, proposal)))
    }
}

/// A commit, and the epoch that it begins.
#[derive(Clone)]
pub(crate) struct Forged {
    /// The messages of the proposals that it cites.
    pub(crate) proposals: Vec<Vec<u8>>,
    pub(crate) message: Vec<u8>,
    pub(crate) next: Model,
    pub(crate) committer: u32,
    pub(crate) added: Vec<(u32, KeyPackage)>,
    /// Each node of the committer's filtered path, with its path secret.
    pub(crate) path_secrets: Vec<(usize, Vec<u8>)>,
    pub(crate) commit_secret: Vec<u8>,
}

impl Model {
    pub(crate) fn commit(&self, draft: &Draft) -> Forged {
        let mut forged = self.apply_proposals(draft);
        let path = (!draft.omit_path).then(|| forged.make_path(draft));
        let next = &mut forged.next;
        next.context.tree_hash = next.tree.hash();

        let cited = draft.by_reference.iter().map(|cited| cat![[2], opaque(&cited.reference)]);
        let inline = draft.by_value.iter().map(|proposal| cat![[1], proposal.encode()]);
        let proposals: Vec<u8> = cited.chain(inline).flatten().collect();
        let content = cat![opaque(&proposals), optional(path)];
        let frame = draft.frame.apply(match &draft.outsider {
            None => self.frame(Sender::Member(draft.committer), COMMIT, content),
            Some(_) => Frame {
                signer: next.tree.leaf(forged.committer).signer.clone(),
                ..self.frame(Sender::NewMemberCommit, COMMIT, content)
            },
        });
        let signature = frame.signature();

        let interim = hash(&cat![self.context.transcript, opaque(&self.tag)]);
        next.context.transcript = hash(&cat![interim, frame.encode(), signature]);
        let external = draft.proposals().find_map(|(_, proposal)| match proposal {
            Proposal::ExternalInit { init_secret, .. } => Some(init_secret.clone()),
            _ => None,
        });
        let seed = extract(&external.unwrap_or_else(|| self.secret("init")), &forged.commit_secret);
        next.joiner_secret = expand(&seed, "joiner", &next.context.encode(), 32);
        next.tag = draft.confirmation_tag.apply(next.confirmation());
        forged.message = self.protect(&frame, &cat![signature, opaque(&next.tag)]);
        forged
    }

    /// Applies the proposals in the order of §12.3, valid or not.
    fn apply_proposals(&self, draft: &Draft) -> Forged {
        let mut next = Model { psks: vec![], ..self.clone() };
        next.context.epoch = self.context.epoch.wrapping_add(1);
        let mut proposals: Vec<_> = draft.proposals().collect();
        proposals.sort_by_key(|(_, proposal)| match proposal {
            Proposal::Remove(_) => 1,
            Proposal::Add(_) => 2,
            _ => 0,
        });
        let mut added = vec![];
        for (proposer, proposal) in proposals {
            match proposal.clone() {
                Proposal::Extensions(extensions) => next.context.extensions = extensions,
                Proposal::Update(leaf) => next.tree.replace(proposer, Some(leaf)),
                Proposal::Remove(index) => next.tree.remove(index),
                Proposal::Add(package) => {
                    added.push((next.tree.add(package.leaf.clone()), package))
                }
                Proposal::Psk(psk) => next.psks.push(psk),
                _ => {}
            }
        }
        let committer = draft.outsider.clone().map_or(draft.committer, |leaf| next.tree.add(leaf));
        Forged {
            proposals: draft.by_reference.iter().map(|cited| cited.message.clone()).collect(),
            message: vec![],
            next,
            committer,
            added,
            path_secrets: vec![],
            commit_secret: vec![0; 32],
        }
    }
}

impl Forged {
    /// Gives the committer a new path, and returns it as an encoded `UpdatePath`.
    fn make_path(&mut self, draft: &Draft) -> Vec<u8> {
        let (next, index) = (&mut self.next, self.committer);
        let steps = next.tree.filtered_path(index);
        self.commit_secret = fresh();
        for (node, _) in &steps {
            self.path_secrets.push((*node, self.commit_secret.clone()));
            self.commit_secret = derive(&self.commit_secret, "path");
        }
        let keys = self.path_secrets.iter().map(|(_, secret)| key_pair(&derive(secret, "node")).1);
        let keys = draft.keys.apply(keys.collect());

        let source = Source::Commit { parent_hash: next.tree.merge(index, &keys) };
        let old = next.tree.leaves[index as usize].take().unwrap_or_else(|| next.stranger());
        let mut leaf = draft.leaf.apply(Leaf { encryption_key: fresh_key(), source, ..old });
        leaf.sign(&next.context.group_id, index);
        let leaf = draft.signed_leaf.apply(leaf);
        next.tree.leaves[index as usize] = Some(leaf.clone());

        next.context.tree_hash = next.tree.hash();
        let context = draft.path_context.apply(next.context.encode());
        let is_old = |node: &usize| self.added.iter().all(|(new, _)| 2 * *new as usize != *node);
        let nodes =
            steps.iter().zip(keys).zip(&self.path_secrets).map(|((step, key), (_, secret))| {
                let secret = draft.path_secret.apply(secret.clone());
                let readers = next.tree.resolution(step.1).into_iter().filter(is_old);
                let keys = readers.filter_map(|node| next.tree.key(node));
                let secrets =
                    keys.map(|key| Sealed::new(&key, "UpdatePathNode", &context, &secret));
                PathNode { key, secrets: secrets.collect() }
            });
        let encode = |node: &PathNode| cat![opaque(&node.key), list(&node.secrets, Sealed::encode)];
        cat![leaf.encode(), list(&draft.path.apply(nodes.collect()), encode)]
    }
}
