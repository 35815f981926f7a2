//! Who asked for the changes in a commit, which its committer may only have carried.

use std::collections::{BTreeMap, BTreeSet};

use hawser_mls::{Member, PublicGroup, ValidatedCommit};
use hawser_protocol::roll::Roll;
use hawser_protocol::rules::{Change, adders};
use hawser_protocol::wire::Certificate;
use hawser_protocol::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};

use crate::base::peer::Peer;

/// Who asked for a commit's changes to a group's people and rules. Nobody asks for a seat that the roll
/// makes due, a revocation or a succession. An entry that an earlier release stored names nobody.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Askers {
    /// Who added people, with or without devices.
    pub added_by: Vec<AskedBy>,
    /// Who removed other people.
    pub removed_by: Vec<AskedBy>,
    /// The handles of those who left of their own accord.
    pub left: Vec<String>,
    /// Who chose the new rules.
    pub policy_by: Option<Peer>,
}

/// The people whom one member asked to have added, or removed.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct AskedBy {
    /// That member.
    pub by: Peer,
    /// Their handles, in order.
    pub people: Vec<String>,
}

impl Askers {
    /// `group` is as it was before the commit.
    pub(crate) fn of(
        group: &PublicGroup,
        commit: &ValidatedCommit,
        change: &Change,
        removers: &BTreeMap<AccountId, DeviceId>,
    ) -> Self {
        let (before, after) = (Roll::of(group), Roll::of(commit.next()));
        let peer = |member: &Member| Peer::from(Certificate::of(member));
        let member = |device: DeviceId| group.member_by_id(device.into()).map(peer);
        let is_new = |account: AccountId| {
            !before.contains(account) || change.roll.struck.binary_search(&account).is_ok()
        };
        let (mut added, mut removed, mut left) = (Vec::new(), Vec::new(), Vec::new());
        for (device, adder) in adders(group, commit) {
            let newcomer = commit.next().member_by_id(device.into()).map(peer);
            added.extend(newcomer.filter(|it| is_new(it.account)).map(|it| (adder, it.person)));
        }
        let reserved = change.roll.reserved.iter().filter_map(|it| after.place(*it));
        let vacant = reserved.filter(|it| it.devices.is_empty());
        added.extend(vacant.map(|it| (change.committer, it.handle)));
        for place in change.roll.struck.iter().filter_map(|it| before.place(*it)) {
            match removers.get(&place.account) {
                Some(remover) if place.devices.contains(remover) => left.push(place.handle),
                Some(remover) => removed.push((*remover, place.handle)),
                None => {}
            }
        }
        left.sort_unstable();
        let by_asker = |asked: Vec<(DeviceId, String)>| {
            let mut all = BTreeMap::<_, BTreeSet<_>>::new();
            asked
                .into_iter()
                .for_each(|(by, person)| _ = all.entry(by).or_default().insert(person));
            let list =
                |(by, people)| Some(AskedBy { by: member(by)?, people: Vec::from_iter(people) });
            all.into_iter().filter_map(list).collect()
        };
        let is_chosen =
            change.policy.is_some() && change.chooses_policy && change.succession.is_none();
        let chosen = commit.extension_change().filter(|_| is_chosen);
        let policy_by = chosen.and_then(|it| it.proposer.member()).map(peer);
        Self { added_by: by_asker(added), removed_by: by_asker(removed), left, policy_by }
    }

    /// The handles of everybody whose coming or going it explains.
    pub fn explained(&self) -> BTreeSet<&String> {
        let asked = self.added_by.iter().chain(&self.removed_by);
        asked.flat_map(|it| &it.people).chain(&self.left).collect()
    }
}
