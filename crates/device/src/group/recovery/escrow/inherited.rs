//! The anchors of gaps that began before this device joined, as the member that added it saw them.
//!
//! A newcomer cannot check them. With false ones, its adder could make the leaf key of a stolen phone
//! pass for a whole anchor. So they serve only for the epochs in which that adder keeps its seat and
//! its keys, and so could read everything anyway. For the same reason they are never passed on.

use hawser_mls::epoch_recovery::{link_key_pair, verify_path};
use hawser_mls::{Extensions, GroupInfo};
use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

use super::removed::Anchor;
use super::{Escrow, Leaf, SMALL_GROUP};
use crate::context::Scope;
use crate::store::{Part, decode, encode};
use crate::trust::roster::{Roster, Verdict};

/// The type of the extension that holds them in a Welcome's GroupInfo.
const EXTENSION: u16 = 0xF0A9;
/// It has at most so many, of about 66 bytes each.
const STARTS: usize = 128;

/// An epoch, with the key of the link and the tree hash of the one before.
type Start = (u64, [u8; 32], [u8; 32]);

#[derive(Serialize, Deserialize)]
pub(super) struct Inherited {
    adder: DeviceId,
    /// The first epoch for which the adder's word does not count.
    until: u64,
    starts: Vec<Start>,
}

impl Inherited {
    /// Must see every commit.
    pub(super) fn note_commit(&mut self, verdict: &Verdict, cx: &mut Scope) {
        let mut gone = verdict.commit.removed().iter().map(|it| DeviceId::from(it.member.id()));
        if verdict.next.epoch() < self.until && gone.any(|it| it == self.adder) {
            self.until = verdict.next.epoch();
            cx.touch(Part::Inherited);
        }
    }

    /// The anchor of a device's gap from this epoch on, if it had this leaf already.
    pub(super) fn anchor(&self, leaf: &Leaf, first: u64, proof: &[u8]) -> Option<Anchor> {
        let (_, link_key, tree_hash) = self.starts.iter().find(|it| it.0 == first)?;
        let (node, path) = verify_path(proof, tree_hash)?;
        let is_own = node.encryption_key() == leaf.key;
        let keys = [vec![*link_key], path, vec![leaf.key]].concat();
        is_own.then(|| (first..leaf.epochs.end.min(self.until), keys))
    }
}

impl Escrow {
    /// Adds the latest anchors that this device has seen itself to the Welcome of its next commit.
    /// A large group has enough members from before any gap.
    pub(in crate::group) fn add_to_welcome(
        &self,
        welcome: Extensions,
        keys: &hawser_mls::Group,
    ) -> Extensions {
        if !(2..=SMALL_GROUP).contains(&keys.public().member_count()) {
            return welcome;
        }
        let tree_hash = keys.public().group_context().tree_hash.clone();
        let next = link_key_pair(&keys.link()).map(|it| (keys.epoch().0 + 1, (it.1, tree_hash)));
        let seen = self.starts.iter().rev().filter_map(|(at, it)| Some((*at, it.before.clone()?)));
        let latest = next.into_iter().chain(seen).take(STARTS);
        let starts: Vec<Start> =
            latest.filter_map(|(at, (key, tree))| Some((at, key, tree.try_into().ok()?))).collect();
        welcome.with(EXTENSION, encode(&starts))
    }

    /// Keeps those of the Welcome by which the device has just joined.
    pub(in crate::group) fn inherit(&mut self, info: &GroupInfo, roster: &Roster, cx: &mut Scope) {
        let starts = info.extensions.get(EXTENSION).and_then(|it| decode::<Vec<Start>>(it).ok());
        if self.since == Some(roster.epoch())
            && let Some((starts, adder)) = starts.zip(roster.public().member(info.signer))
            && starts.len() <= STARTS
        {
            self.inherited = Some(Inherited { adder: adder.id().into(), until: u64::MAX, starts });
            cx.touch(Part::Inherited);
        }
    }
}
