//! A group in one epoch, as anyone may know it: its members and its policy.
//!
//! A roster comes only from checking a whole tree, or from judging a commit by the same rules as
//! the relay. So the relay's word is never enough to seat a reader.

mod direct;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hawser_mls::{GroupInfo, Member, PublicGroup, ValidatedCommit};
use hawser_protocol::roll::Roll;
use hawser_protocol::rules::{self, Judged};
use hawser_protocol::wire::{
    Certificate, CommitBody, Entry, Grant, LabelDigests, Policy, Reason, Warrants,
};
use hawser_protocol::{AccountId, Denial, DeviceId, Trust};

use crate::base::askers::Askers;
use crate::base::event::{Change, Peer, Person};

/// Cloning is O(1).
#[derive(Debug, Clone)]
pub(crate) struct Roster {
    public: PublicGroup,
    policy: Arc<Policy>,
}

/// A commit that the group's rules accept.
#[derive(Debug)]
pub(crate) struct Verdict {
    pub(crate) commit: ValidatedCommit,
    pub(crate) next: Roster,
    /// See [`Entered::commit`](crate::Entered::commit).
    pub(crate) name: [u8; 32],
    pub(crate) change: Arc<Change>,
    pub(crate) closes_window: bool,
    pub(crate) is_rejoin: bool,
    /// The devices that it removes only because the relay says that they have expired.
    pub(crate) expired: Vec<DeviceId>,
    /// See [`rules::Change::siblings`].
    pub(crate) siblings: Vec<(DeviceId, u64)>,
    /// The accounts for which it holds Reservations, with or without devices, in order.
    pub(crate) reservations: Vec<AccountId>,
    /// The first epoch of each place that goes on with other devices.
    pub(crate) places: BTreeMap<AccountId, u64>,
    /// See [`rules::removers`].
    pub(crate) removers: BTreeMap<AccountId, DeviceId>,
}

impl Verdict {
    /// Whether it neither removes nor recovers. The relay takes such a commit only if nobody is departing.
    pub(crate) fn is_plain(&self) -> bool {
        self.change.removed.is_empty() && self.change.reseated.is_empty() && !self.is_rejoin
    }
}

impl Roster {
    /// The roster of a group whose tree is already trusted.
    pub(crate) fn new(public: PublicGroup) -> Result<Self, Denial> {
        let (_, policy) = rules::judge_group(&public)?;
        Ok(Self { public, policy: Arc::new(policy) })
    }

    /// Checks every leaf and credential of an Entry's tree, in O(n).
    pub(crate) fn import(entry: &Entry, trust: &Trust) -> Result<Self, Denial> {
        let info = GroupInfo::from_bytes(&entry.group_info)?;
        let roster = Self::new(PublicGroup::new(&info, Some(&entry.tree), trust)?)?;
        if roster.is_of(entry) {
            Ok(roster)
        } else {
            Err(Reason::Invalid.because("it is of another group or epoch"))
        }
    }

    /// Whether an Entry's signed GroupInfo describes exactly this roster.
    pub(crate) fn is_of(&self, entry: &Entry) -> bool {
        let signed = |info: GroupInfo| self.public.verify_group_info(&info).is_ok();
        self.public.group_id() == entry.group.to_bytes()
            && self.epoch() == entry.epoch
            && GroupInfo::from_bytes(&entry.group_info).is_ok_and(signed)
    }

    /// Judges a commit at the time of its record. Nothing that the relay says of it is believed.
    pub(crate) fn judge(
        &self,
        body: &CommitBody,
        time_ms: u64,
        trust: &Trust,
    ) -> Result<Verdict, Denial> {
        let Judged { commit, change } =
            rules::judge_commit(trust, &self.public, &body.commit, &body.proposals, time_ms)?;
        if !body.is_signed_by(commit.committer().node().signature_key()) {
            return Err(
                Reason::Invalid.because("these are not the bytes that its committer signed")
            );
        }
        let removers = rules::removers(&self.public, &self.policy, &commit, &change);
        let askers = Askers::of(&self.public, &commit, &change, &removers);
        let rules::Change {
            committer,
            added,
            removed,
            reseated,
            mut updated,
            policy,
            closes_window,
            expired,
            siblings,
            roll,
            rejoin,
            ..
        } = change;
        updated.extend(commit.has_path().then_some(committer));
        let next = Self {
            public: commit.next().clone(),
            policy: policy.clone().map_or_else(|| Arc::clone(&self.policy), Arc::new),
        };
        let places = roll.places.iter().map(|place| (place.account, place.since)).collect();
        let vacant = roll.places.into_iter().filter(|place| place.devices.is_empty());
        let (reserved, vacated) = vacant
            .map(Person::from)
            .partition(|it| roll.reserved.binary_search(&it.account).is_ok());
        let struck = roll.struck.iter().filter_map(|it| self.roll().place(*it)).map(Person::from);
        let is_first = |device: &DeviceId| {
            let place = next.peer(*device).and_then(|it| self.roll().place(it.account));
            place.is_some_and(|it| it.adder.is_some() && it.devices.is_empty())
        };
        let change = Arc::new(Change {
            committer,
            askers,
            newcomers: added.iter().filter_map(|device| next.peer(*device)).collect(),
            added,
            first_seated: roll.seated.iter().copied().filter(is_first).collect(),
            seated: roll.seated,
            reserved,
            vacated,
            struck: struck.collect(),
            removed,
            reseated,
            updated,
            policy,
            members: next.public.member_count(),
            encryptions: commit.path_encryptions(),
            bytes: body.commit.len() + body.proposals.iter().map(|p| p.len()).sum::<usize>(),
            repair: body.repair,
        });
        Ok(Verdict {
            name: next.public.state_hash(),
            commit,
            next,
            change,
            closes_window,
            is_rejoin: rejoin,
            expired,
            siblings,
            reservations: roll.reserved,
            places,
            removers,
        })
    }

    pub(crate) fn public(&self) -> &PublicGroup {
        &self.public
    }

    pub(crate) fn roll(&self) -> Roll<'_> {
        Roll::of(&self.public)
    }

    pub(crate) fn policy(&self) -> &Policy {
        &self.policy
    }

    pub(crate) fn label_digests(&self) -> LabelDigests {
        LabelDigests::of(self.public.extensions())
    }

    /// The policy once these departures have been committed, if they may change it. It is taken that
    /// nobody who loses her last device keeps her place.
    pub(crate) fn policy_after(
        &self,
        departing: &BTreeSet<DeviceId>,
        striking: &BTreeSet<AccountId>,
    ) -> Option<Policy> {
        let going = Vec::from_iter(departing.iter().copied());
        let mut struck = self.roll().settle(&going, &Warrants::default()).struck;
        struck.extend(striking);
        struck.sort_unstable();
        struck.dedup();
        self.policy.after_removing(&self.public, &going, &struck)
    }

    /// Whether these departures may let anyone post who cannot now. The last admin's closure can
    /// name any member to succeed her.
    pub(crate) fn may_come_to_post(
        &self,
        departing: &BTreeSet<DeviceId>,
        striking: &BTreeSet<AccountId>,
    ) -> bool {
        self.policy_after(departing, striking).is_some_and(|next| {
            next.post != self.policy.post || next.admins.iter().any(|it| !self.policy.is_admin(*it))
        })
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.public.epoch().0
    }

    pub(crate) fn member(&self, device: DeviceId) -> Option<&Member> {
        self.public.member_by_id(device.into())
    }

    pub(crate) fn contains(&self, device: DeviceId) -> bool {
        self.member(device).is_some()
    }

    pub(crate) fn peer(&self, device: DeviceId) -> Option<Peer> {
        self.member(device).map(peer)
    }

    /// The member that signed this epoch's GroupInfo. For an epoch that a commit began, the relay
    /// keeps only the committer's.
    pub(crate) fn signer_of(&self, group_info: &[u8]) -> Option<Peer> {
        self.public.verify_group_info(&GroupInfo::from_bytes(group_info).ok()?).ok().map(peer)
    }

    /// Admins name a group, or anyone if it has none.
    pub(crate) fn may_rename(&self, device: DeviceId) -> bool {
        self.policy.admins.is_empty()
            || self.peer(device).is_some_and(|peer| self.may_moderate(peer.account))
    }

    /// The members that belong to this device's account.
    pub(crate) fn devices_of(&self, owner: &Peer) -> impl Iterator<Item = DeviceId> + use<> {
        self.roll().place(owner.account).into_iter().flat_map(|place| place.devices)
    }

    /// Whether an account is on the roll with no device.
    pub(crate) fn is_vacant(&self, account: AccountId) -> bool {
        self.roll().place(account).is_some_and(|place| place.devices.is_empty())
    }

    /// An [absent](Peer::absent) peer for each such account.
    pub(crate) fn absentees(&self) -> impl Iterator<Item = Peer> {
        self.roll().vacancies().map(Peer::absent)
    }

    /// Every member, and then the absentees.
    pub(crate) fn everyone(&self) -> impl Iterator<Item = Peer> {
        self.peers().chain(self.absentees())
    }

    /// The members whose ids are in these partitions. No other's certificate is read.
    pub(crate) fn peers_in(&self, partitions: &BTreeSet<u16>) -> impl Iterator<Item = Peer> {
        let is_in = |it: &&Member| partitions.contains(&DeviceId::from(it.id()).partition());
        self.public.members().filter(is_in).map(peer)
    }

    pub(crate) fn peers(&self) -> impl Iterator<Item = Peer> {
        self.public.members().map(peer)
    }
}

pub(crate) fn peer(member: &Member) -> Peer {
    let Grant { account, handle, .. } = Certificate::of(member).grant;
    Peer { device: member.id().into(), account, person: handle }
}
