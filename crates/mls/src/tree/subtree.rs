//! A node with all that is below it. It does not know its own position, so callers pass that in.

use std::fmt;
use std::sync::{Arc, OnceLock};

use super::math::NodeIndex;
use super::parent::ParentNode;
use crate::codec::Encode;
use crate::member::Member;
use crate::suite::{Digest, hash};
use crate::wire::{LeafIndex, LeafNode};

#[derive(Clone)]
pub(crate) struct Subtree {
    /// Computed when first wanted, so a commit of many changes hashes each node once.
    hash: OnceLock<Digest>,
    seniority_hash: OnceLock<Digest>,
    pub(super) sums: Sums,
    pub(super) body: Body,
}

#[derive(Clone)]
pub(super) enum Body {
    Leaf(Option<Member>),
    Parent(Option<Arc<ParentNode>>, [Arc<Subtree>; 2]),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Sums {
    pub(super) members: u32,
    /// The size of the node's resolution (§4.1.1).
    pub(super) resolution: u32,
    /// The encryptions that each member below would need to reach this node, summed.
    pub(super) path_costs: u64,
}

impl Body {
    fn sums(&self) -> Sums {
        match self {
            Self::Leaf(member) => {
                let members = member.is_some().into();
                Sums { members, resolution: members, path_costs: 0 }
            }
            Self::Parent(node, children) => {
                let [left, right] = children.each_ref().map(|child| child.sums);
                let across =
                    |from: Sums, to: Sums| u64::from(from.members) * u64::from(to.resolution);
                Sums {
                    members: left.members + right.members,
                    resolution: match node {
                        Some(node) => 1 + node.unmerged_leaves.len() as u32,
                        None => left.resolution + right.resolution,
                    },
                    path_costs: left.path_costs
                        + right.path_costs
                        + across(left, right)
                        + across(right, left),
                }
            }
        }
    }
}

impl Subtree {
    fn new(body: Body) -> Arc<Self> {
        Arc::new(Self {
            hash: OnceLock::new(),
            seniority_hash: OnceLock::new(),
            sums: body.sums(),
            body,
        })
    }

    pub(crate) fn leaf(member: Option<Member>) -> Arc<Self> {
        Self::new(Body::Leaf(member))
    }

    pub(crate) fn parent(node: Option<ParentNode>, children: [Arc<Self>; 2]) -> Arc<Self> {
        Self::new(Body::Parent(node.map(Arc::new), children))
    }

    /// Even blank leaves differ in their hashes, so they cannot be shared.
    pub(crate) fn blank(level: u32) -> Arc<Self> {
        match level.checked_sub(1) {
            None => Self::leaf(None),
            Some(below) => Self::parent(None, [Self::blank(below), Self::blank(below)]),
        }
    }

    pub(super) fn member(&self) -> Option<&Member> {
        match &self.body {
            Body::Leaf(member) => member.as_ref(),
            Body::Parent(..) => None,
        }
    }

    pub(super) fn parent_node(&self) -> Option<&ParentNode> {
        match &self.body {
            Body::Leaf(_) => None,
            Body::Parent(node, _) => node.as_deref(),
        }
    }

    /// Empty for a leaf.
    pub(super) fn children(&self) -> &[Arc<Self>] {
        match &self.body {
            Body::Leaf(_) => &[],
            Body::Parent(_, children) => children,
        }
    }

    /// `None` exactly when the node is blank.
    pub(super) fn encryption_key(&self) -> Option<&[u8]> {
        let parent_key = || self.parent_node().map(|node| node.encryption_key.as_bytes());
        self.member().map(Member::encryption_key).or_else(parent_key)
    }

    /// The tree hash (§7.8).
    pub(crate) fn hash(&self, at: NodeIndex) -> &Digest {
        self.hash.get_or_init(|| match &self.body {
            Body::Leaf(member) => leaf_hash(at.first_leaf(), member.as_ref()),
            Body::Parent(node, children) => {
                let hashes = [0, 1].map(|side| *children[side].hash(at.children()[side]));
                parent_hash(node.as_deref(), hashes)
            }
        })
    }

    /// A Merkle hash of [when each member joined](Member::since), which the tree hash does not
    /// cover. It is all zeros if all of those epochs are.
    pub(crate) fn seniority_hash(&self) -> &Digest {
        self.seniority_hash.get_or_init(|| {
            let mut digest = Digest::default();
            match &self.body {
                Body::Leaf(member) => {
                    let since = member.as_ref().map_or(0, |member| member.since().0);
                    digest[..8].copy_from_slice(&since.to_be_bytes());
                }
                Body::Parent(_, children) => {
                    let [left, right] = children.each_ref().map(|child| child.seniority_hash());
                    if [left, right] != [&digest; 2] {
                        digest = hash(&[left, right]);
                    }
                }
            }
            digest
        })
    }

    /// Puts `member` at `leaf`, and lets `edit` change each parent above it. Only nodes that are
    /// shared with another tree are copied.
    pub(super) fn rewrite(
        self: &mut Arc<Self>,
        at: NodeIndex,
        leaf: LeafIndex,
        member: Option<Member>,
        edit: &mut impl FnMut(NodeIndex, &mut Option<Arc<ParentNode>>),
    ) {
        let this = Arc::make_mut(self);
        match &mut this.body {
            Body::Leaf(old) => *old = member,
            Body::Parent(node, children) => {
                edit(at, node);
                let side = at.side_of(leaf);
                children[side].rewrite(at.children()[side], leaf, member, edit);
            }
        }
        this.hash.take();
        this.seniority_hash.take();
        this.sums = this.body.sums();
    }

    /// Visits every node from left to right.
    pub(super) fn visit<'a>(
        &'a self,
        at: NodeIndex,
        visitor: &mut impl FnMut(NodeIndex, &'a Self),
    ) {
        match &self.body {
            Body::Leaf(_) => visitor(at, self),
            Body::Parent(_, [left, right]) => {
                left.visit(at.children()[0], visitor);
                visitor(at, self);
                right.visit(at.children()[1], visitor);
            }
        }
    }

    /// Appends the resolution (§4.1.1).
    pub(super) fn resolve(&self, at: NodeIndex, out: &mut Vec<NodeIndex>) {
        match &self.body {
            _ if self.sums.resolution == 0 => {}
            Body::Leaf(_) => out.push(at),
            Body::Parent(Some(node), _) => {
                out.push(at);
                out.extend(node.unmerged_leaves.iter().map(|&leaf| NodeIndex::above(leaf, 0)));
            }
            Body::Parent(None, children) => {
                children.iter().zip(at.children()).for_each(|(child, at)| child.resolve(at, out));
            }
        }
    }
}

impl fmt::Debug for Subtree {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.sums.fmt(f)
    }
}

pub(super) fn leaf_hash(leaf: LeafIndex, member: Option<&Member>) -> Digest {
    leaf_node_hash(leaf, member.map(Member::node))
}

pub(super) fn leaf_node_hash(leaf: LeafIndex, node: Option<&LeafNode>) -> Digest {
    let bytes = node.map_or(&[][..], LeafNode::as_bytes);
    hash(&[&[1], &leaf.0.to_be_bytes(), &[node.is_some().into()], bytes])
}

pub(super) fn parent_hash(node: Option<&ParentNode>, [left, right]: [Digest; 2]) -> Digest {
    let mut input = Vec::with_capacity(160);
    (([2], node), (&left[..], &right[..])).encode(&mut input);
    hash(&[&input])
}
