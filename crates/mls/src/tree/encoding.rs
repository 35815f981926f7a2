//! A tree's three encodings: the RFC's (§12.4.3.3), a checkpoint, and one saved record a node.
//!
//! The first is followed by a vector of the epochs in which the members joined, and then by the
//! app data. Each is left out if it says nothing and nothing follows it.
//! The last two hold each member's id as well, so that loading them asks nobody anything.

use std::sync::Arc;

use super::math::NodeIndex;
use super::parent::ParentNode;
use super::ratchet_tree::{MAX_LEAVES, Tree};
use super::subtree::Subtree;
use crate::app_data::AppData;
use crate::codec::{Encode, Reader, encode_vector, wire_enum};
use crate::error::{Error, Malformed};
use crate::member::Member;
use crate::wire::{LeafIndex, LeafNode};

/// In a checkpoint, the app data follows this position, which no node has.
const APP_DATA: NodeIndex = NodeIndex(u32::MAX);

wire_enum! {
    pub(crate) enum WireNode: u8 {
        Leaf(node: LeafNode) = 1,
        Parent(node: ParentNode) = 2,
    }
}

/// The nodes that are not blank, in order, on their way to being a tree.
#[derive(Default)]
struct Nodes {
    members: Vec<Member>,
    parents: Vec<(NodeIndex, ParentNode)>,
    app_data: AppData,
}

impl Nodes {
    fn load(&mut self, at: NodeIndex, reader: &mut Reader<'_>) -> Result<(), Error> {
        check_size(at)?;
        match at.level() {
            0 => self.members.push(Member::load(at.first_leaf(), reader)?),
            _ => self.parents.push((at, reader.read()?)),
        }
        Ok(())
    }

    fn into_tree(self) -> Result<Tree, Error> {
        let last = self.members.last().ok_or(Malformed::TreeLayout)?.leaf();
        let depth = NodeIndex::common_ancestor(LeafIndex(0), last).level();
        let mut members = self.members.into_iter().peekable();
        let mut parents = self.parents.into_iter().peekable();
        let root = build(
            NodeIndex::root(depth),
            &mut |leaf| members.next_if(|member| member.leaf() == leaf),
            &mut |at| parents.next_if(|(place, _)| *place == at).map(|(_, node)| node),
        );
        // A parent is left over if the tree was not truncated, or if the order was wrong.
        if members.next().is_some() || parents.next().is_some() {
            return Err(Malformed::TreeLayout.into());
        }
        let mut tree = Tree::new(root, depth);
        tree.app_data = self.app_data;
        Ok(tree)
    }
}

fn check_size(at: NodeIndex) -> Result<(), Malformed> {
    if at.0 < 2 * MAX_LEAVES - 1 { Ok(()) } else { Err(Malformed::TooLarge) }
}

/// Asks for each node from left to right.
fn build(
    at: NodeIndex,
    member: &mut impl FnMut(LeafIndex) -> Option<Member>,
    parent: &mut impl FnMut(NodeIndex) -> Option<ParentNode>,
) -> Arc<Subtree> {
    if at.level() == 0 {
        return Subtree::leaf(member(at.first_leaf()));
    }
    let left = build(at.children()[0], member, parent);
    let node = parent(at);
    Subtree::parent(node, [left, build(at.children()[1], member, parent)])
}

/// A node's record, unless it is blank.
fn record(node: &Subtree) -> Option<Vec<u8>> {
    let leaf = node.member().map(|member| {
        let mut out = Vec::new();
        member.save(&mut out);
        out
    });
    leaf.or_else(|| node.parent_node().map(Encode::encoded))
}

impl Tree {
    /// Decodes the RFC's encoding, and lets `admit` judge each leaf.
    pub(crate) fn import(
        bytes: &[u8],
        mut admit: impl FnMut(LeafIndex, LeafNode) -> Result<Member, Error>,
    ) -> Result<Self, Error> {
        let mut rest = Reader::new(bytes);
        let mut reader = Reader::new(rest.opaque()?);
        let (mut nodes, mut at) = (Nodes::default(), NodeIndex(0));
        while !reader.is_empty() {
            check_size(at)?;
            match (reader.read()?, at.level()) {
                (Some(WireNode::Leaf(node)), 0) => {
                    nodes.members.push(admit(at.first_leaf(), node)?)
                }
                (Some(WireNode::Parent(node)), 1..) => nodes.parents.push((at, node)),
                (None, _) if !reader.is_empty() => {}
                _ => return Err(Malformed::TreeLayout.into()),
            }
            at.0 += 1;
        }
        if !rest.is_empty() {
            let mut epochs = Reader::new(rest.opaque()?);
            let dated = nodes.members.into_iter().map(|it| Ok(it.joined_in(epochs.read()?)));
            nodes.members = dated.collect::<Result<_, Error>>()?;
            if !rest.is_empty() {
                nodes.app_data = AppData::decode(&mut rest)?;
            }
            if !(epochs.is_empty() && rest.is_empty()) {
                return Err(Malformed::TreeLayout.into());
            }
        }
        nodes.into_tree()
    }

    pub(crate) fn export(&self) -> Vec<u8> {
        let mut out = Vec::new();
        encode_vector(&mut out, |out| {
            let mut end = 0;
            self.root.visit(self.top(), &mut |_, node| {
                match (node.member(), node.parent_node()) {
                    (Some(member), _) => ([1, 1], member.node()).encode(out),
                    (_, Some(parent)) => ([1, 2], parent).encode(out),
                    (None, None) => return out.push(0),
                }
                end = out.len();
            });
            out.truncate(end);
        });
        if self.seniority_hash().is_some() || !self.app_data.is_empty() {
            encode_vector(&mut out, |out| self.members().for_each(|it| it.since().encode(out)));
        }
        if !self.app_data.is_empty() {
            self.app_data.encode(&mut out);
        }
        out
    }

    /// Appends every record, each after its position.
    pub(crate) fn save(&self, out: &mut Vec<u8>) {
        self.save_changes(None, |at, record| {
            at.encode(out);
            out.extend(record.unwrap_or_default());
        });
        if !self.app_data.is_empty() {
            APP_DATA.encode(out);
            self.app_data.encode(out);
        }
    }

    /// Reads what `save` wrote, which must end the input.
    pub(crate) fn load(reader: &mut Reader<'_>) -> Result<Self, Error> {
        let mut nodes = Nodes::default();
        while !reader.is_empty() {
            match reader.read()? {
                APP_DATA => nodes.app_data = AppData::decode(reader)?,
                at => nodes.load(at, reader)?,
            }
        }
        nodes.into_tree()
    }

    /// Gives `write`, in order, the record of each node that differs from `saved`, or `None` where
    /// one has become blank. Subtrees with equal hashes are not entered.
    pub(crate) fn save_changes(
        &self,
        saved: Option<&Self>,
        mut write: impl FnMut(NodeIndex, Option<Vec<u8>>),
    ) {
        let depth = self.depth().max(saved.map_or(0, Self::depth));
        compare(NodeIndex::root(depth), saved.map(View::of), Some(View::of(self)), &mut write);
    }

    /// Builds the tree from its records, in order.
    pub(crate) fn load_nodes(
        records: Vec<(NodeIndex, &[u8])>,
        app_data: AppData,
    ) -> Result<Self, Error> {
        let mut nodes = Nodes { app_data, ..Nodes::default() };
        for (at, record) in records {
            Reader::whole(record, |reader| nodes.load(at, reader))?;
        }
        nodes.into_tree()
    }
}

/// A subtree with its place, seen from that place or, if its tree is the shallower, from above.
#[derive(Clone, Copy)]
struct View<'a>(NodeIndex, &'a Subtree);

impl<'a> View<'a> {
    fn of(tree: &'a Tree) -> Self {
        Self(tree.top(), &tree.root)
    }

    fn node(self, at: NodeIndex) -> Option<&'a Subtree> {
        (self.0 == at).then_some(self.1)
    }

    fn child(self, at: NodeIndex, side: usize) -> Option<Self> {
        match self.node(at) {
            Some(node) => Some(Self(at.children()[side], &node.children()[side])),
            None => (side == 0).then_some(self),
        }
    }
}

fn compare(
    at: NodeIndex,
    old: Option<View<'_>>,
    new: Option<View<'_>>,
    write: &mut impl FnMut(NodeIndex, Option<Vec<u8>>),
) {
    let [old_node, new_node] = [old, new].map(|view| view?.node(at));
    let is_same = |(old, new): (&Subtree, &Subtree)| {
        old.hash(at) == new.hash(at) && old.seniority_hash() == new.seniority_hash()
    };
    if old_node.zip(new_node).is_some_and(is_same) {
        return;
    }
    let descend = |side, write: &mut _| {
        if at.level() > 0 {
            let [old, new] = [old, new].map(|view| view?.child(at, side));
            compare(at.children()[side], old, new, write);
        }
    };
    descend(0, write);
    let record_now = new_node.and_then(record);
    if record_now != old_node.and_then(record) {
        write(at, record_now);
    }
    descend(1, write);
}
