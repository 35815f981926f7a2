//! A removed node's proof that it has been added again.
//!
//! No node believes a list from one that it knows as removed, whose key may have been thrown away.
//! A node that is put back from before the addition would then never hear of it. So the leader that
//! logs the addition adds a MAC under its own key, which it still recognises after a restore.

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use crate::branch::Branch;
use crate::codec::Writer;
use crate::ids::NodeId;
use crate::node_list::{NodeList, NodeState};

/// Known to one node alone, and kept outside its log. The first signs, and any may have signed.
pub(crate) struct ReadmissionKey(Vec<Hmac<Sha256>>);

impl ReadmissionKey {
    pub(crate) fn new(secret: &[u8]) -> Self {
        let mac = Hmac::<Sha256>::new_from_slice(secret).expect("HMAC takes a key of any length");
        Self(vec![mac.chain_update("hawser readmission")])
    }

    /// Also takes the proofs that were stored under this secret, as release 0.2.0 used its TLS key.
    pub(crate) fn or_earlier(mut self, secret: &[u8]) -> Self {
        self.0.extend(Self::new(secret).0);
        self
    }

    /// Gives a proof to each node that `next` adds again. `branch` is that of shard 0's log.
    pub(crate) fn sign(&self, current: &NodeList, next: &mut NodeList, branch: &Branch) {
        for node in Vec::from_iter(current.removed().filter(|it| next.is_member(*it))) {
            let tag = Self::tag(&self.0[0], next.lineage, node, next.version, branch);
            next.readmitted.insert(node, (next.version, tag));
        }
    }

    /// Whether `offered` proves that this node has added `node` since `own` had it as removed.
    pub(crate) fn verify(
        &self,
        node: NodeId,
        (own, offered): (&NodeList, &NodeList),
        branch: &Branch,
    ) -> bool {
        offered.readmitted.get(&node).is_some_and(|&(version, tag)| {
            own.standing(node) == Some(NodeState::Removed)
                && version > own.version
                && self
                    .0
                    .iter()
                    .any(|key| tag == Self::tag(key, own.lineage, node, version, branch))
        })
    }

    /// Truncated to 64 bits, since a forger can only guess online. It covers the branch, so that an
    /// addition which a restore of every disk has lost proves nothing.
    fn tag(key: &Hmac<Sha256>, lineage: u64, node: NodeId, version: u64, branch: &Branch) -> u64 {
        let mut message = Writer::default();
        message.varint(lineage);
        message.node(node);
        message.varint(version);
        branch.encode(&mut message);
        let digest = key.clone().chain_update(message.finish()).finalize().into_bytes();
        u64::from_be_bytes(*digest.first_chunk().expect("a digest is 32 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::branch::Mark;
    use crate::node_list::{Change, Node};

    #[test]
    fn a_proof_holds_only_for_its_signer_its_node_its_branch_and_earlier_lists() {
        let node = |id: u16| Node {
            id: NodeId(id),
            uid: id.into(),
            name: id.to_string(),
            region: String::new(),
            address: String::new(),
            client_address: String::new(),
            admin_address: String::new(),
        };
        let after = |list: &NodeList, change| {
            let mut next = list.successor();
            next.apply(&change).unwrap();
            next
        };
        let (key, id, branch) = (ReadmissionKey::new(b"0"), NodeId(1), Branch::default());
        let joining = after(&NodeList::configured(&[node(0)]), Change::Add(node(1)));
        let removed = after(&joining, Change::Remove(id));
        let mut added = after(&removed, Change::Add(node(1)));
        assert!(!key.verify(id, (&removed, &added), &branch));
        key.sign(&removed, &mut added, &branch);
        assert!(key.verify(id, (&removed, &added), &branch));

        // Bug KA23.
        for [lasting, tls] in [[b"0", b"r"], [b"l", b"0"]] {
            let key = ReadmissionKey::new(lasting).or_earlier(tls);
            assert!(key.verify(id, (&removed, &added), &branch));
        }
        assert!(!ReadmissionKey::new(b"2").verify(id, (&removed, &added), &branch));
        let (removed_again, mut forged) = (after(&added, Change::Remove(id)), added.clone());
        forged.version = 9;
        assert!(!key.verify(id, (&removed_again, &forged), &branch));
        forged.readmitted.entry(id).and_modify(|it| it.0 = 9);
        assert!(!key.verify(id, (&removed_again, &forged), &branch));
        let mut restored = Branch::default();
        restored.push(Mark { id: 1, term: 2, index: 3, list_version: 2 });
        assert!(!key.verify(id, (&removed, &added), &restored));
    }
}
