//! Making proposals and commits.
//!
//! A commit is judged here by the same rules as in the log, so that an intent that cannot be
//! carried out costs the group nothing. An invitation that is repeated gets the same bytes again.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_mls::wire::{Content, PublicMessage};
use hawser_mls::{
    BuiltCommit, CommitRequest, Error, Extensions, GroupInfo, KeyPackage, Proposal,
    ValidatedProposal, hash,
};
use hawser_protocol::roll::Settlement;
use hawser_protocol::rules::{judge_proposal, unix_time};
use hawser_protocol::wire::{
    Addition, AdditionNote, Certificate, Commit, CommitBody, Message, Need, Policy, Propose,
    Reservation, Turn, Warrants,
};
use hawser_protocol::{AccountId, Denial, DeviceId};

use super::changes::agenda::Agenda;
use super::changes::name::Name;
use super::changes::newcomers::seatings;
use super::changes::pending_commits::{PendingCommits, SentCommit};
use super::changes::targets::sign_removal;
use super::checks::provenance::check_note;
use super::membership::member::Member;
use crate::base::event::Upload;
use crate::base::intent::IntentId;
use crate::context::Scope;
use crate::trust::roster::Roster;

/// Why a Turn yielded no commit.
pub(super) enum Pass {
    /// There is nothing that this device can do with it.
    Idle,
    /// These devices' key packages are unfit.
    Unfit(Vec<(DeviceId, Error)>),
    /// It says to remove a member, and shows no authority for that.
    Unwarranted,
    Failed(Denial),
}

impl Member {
    /// Answers a Collect, unless these devices' key packages are unfit (RFC 9420 §10.1).
    pub(super) fn propose(
        &self,
        agenda: &Agenda,
        pending_commits: &mut PendingCommits,
        cx: &mut Scope,
    ) -> Result<(), Vec<(DeviceId, Error)>> {
        let (group, epoch) = (cx.group, self.roster.epoch());
        let basis = basis(agenda, None);
        if pending_commits.proposals().is_none_or(|offer| offer.basis != basis) {
            let (now, trust) = (unix_time(cx.device.log_ms()), &cx.device.trust);
            let unfit: Vec<_> = (agenda.add.iter())
                .filter_map(|(device, package)| {
                    Some((*device, package.validate(now, trust).err()?))
                })
                .collect();
            if !unfit.is_empty() {
                return Err(unfit);
            }
            let add = |package: &&hawser_mls::KeyPackage| Proposal::Add((*package).clone());
            let additions = agenda.add.values().map(|package| self.keys.propose(add(package), &[]));
            let mut proposals: Vec<Bytes> = additions.map(Bytes::from).collect();
            if agenda.rotate {
                let (update, secret) = self.keys.propose_update(None, &[], cx.device.rng.rng());
                pending_commits.hold_update(secret, cx);
                proposals.push(update.into());
            }
            let intents = agenda.intents.iter().filter(|intent| !agenda.removals.contains(intent));
            let intents = intents.copied().collect();
            let upload = Upload { epoch: epoch + 1, commit: None, intents, repair: false };
            let request = Propose { group, epoch, proposals }.into();
            pending_commits.keep_proposals(SentCommit { basis, request, upload });
        }
        pending_commits.proposals().iter().for_each(|offer| offer.send(cx));
        Ok(())
    }

    /// Answers a Turn. The `gifts` are for the devices that it adds, and for those that it removes.
    pub(super) fn commit(
        &self,
        gifts: (&Extensions, &Name),
        agenda: &Agenda,
        turn: &Turn,
        pending_commits: &mut PendingCommits,
        cx: &mut Scope,
    ) -> Result<(), Pass> {
        let me = cx.device.id;
        // An addition of somebody who is being removed is judged again once she has been.
        let (nothing, going) = (Agenda::default(), turn.warrants.removals.iter());
        let going = BTreeSet::from_iter(going.flat_map(|removal| &removal.accounts));
        let clashes = !going.is_empty() && agenda.add.values().any(|it| going.contains(&owner(it)));
        let agenda = if clashes { &nothing } else { agenda };
        let own = agenda.need() != Need::Nothing
            || !agenda.strike.is_empty()
            || agenda.remove.iter().any(|device| *device != me);
        let mut newcomers = self.memory.newcomers(turn, agenda, &self.roster, cx);
        if !agenda.alone {
            let seatings = seatings(turn, cx).into_iter();
            // Its own addition may be of another device with that grant, and only one is due.
            let added = BTreeSet::from_iter(
                agenda.add.values().filter(|_| !turn.seat.is_empty()).map(|it| owner(it)),
            );
            newcomers.extend(seatings.filter(|(_, package)| !added.contains(&owner(package))));
        }
        let newcomers = Vec::from_iter(newcomers.into_values());
        let asked = turn.repair
            || turn.warrants != Warrants::default()
            || !(turn.remove.is_empty() && turn.proposals.is_empty());
        let is_for_newcomers = !(own || asked);
        if (is_for_newcomers && newcomers.is_empty()) || turn.remove.contains(&me) {
            return Err(Pass::Idle);
        }
        let basis = basis(agenda, Some(turn));
        if pending_commits.commit().is_none_or(|offer| offer.basis != basis) {
            let cited = if agenda.alone { &[][..] } else { &turn.proposals };
            let built = match self.build(gifts, agenda, turn, cited, &newcomers, cx) {
                // The engine leaves out what breaks MLS. Only now is the policy worth checking too.
                Err(Pass::Failed(_)) if !cited.is_empty() => {
                    let (trust, public) = (&cx.device.trust, self.roster.public());
                    let is_going = |by| turn.remove.contains(&by) || agenda.remove.contains(&by);
                    let stays = |it: ValidatedProposal| {
                        !it.proposer.member().is_some_and(|by| is_going(by.id().into()))
                    };
                    let fit = |p: &&Bytes| {
                        judge_proposal(trust, public, p, cx.device.log_ms()).is_ok_and(stays)
                    };
                    let cited: Vec<Bytes> = cited.iter().filter(fit).cloned().collect();
                    self.build(gifts, agenda, turn, &cited, &newcomers, cx)
                }
                built => built,
            };
            let draft = built?;
            // The engine has found every one of them unfit.
            if is_for_newcomers && draft.built.welcome.is_none() {
                return Err(Pass::Idle);
            }
            draft.offer(basis, agenda.intents.clone(), turn, pending_commits, cx);
        }
        pending_commits.commit().iter().for_each(|offer| offer.send(cx));
        Ok(())
    }

    fn build(
        &self,
        (welcome, name): (&Extensions, &Name),
        agenda: &Agenda,
        turn: &Turn,
        cited: &[Bytes],
        newcomers: &[KeyPackage],
        cx: &mut Scope,
    ) -> Result<Draft, Pass> {
        let mut going = agenda.remove.clone();
        going.extend(&turn.remove);
        going.remove(&cx.device.id);
        let additions = agenda.add.values().map(|package| Proposal::Add((*package).clone()));
        let removals = going.iter().filter_map(|device| self.roster.member(*device));
        let removed = Vec::from_iter(going.iter().copied());
        let (warrants, struck) = self.warrants(agenda, turn, &removed, cx);
        let policy = self.next_policy(agenda, &removed, &struck, &warrants);
        let (cited, newcomers) = without_dismissed(&struck, cited, newcomers);
        // Those who go could read the new name, so it waits for the next commit.
        let (digests, rename) =
            (self.roster.label_digests(), agenda.rename.filter(|_| going.is_empty()));
        let extensions = match rename {
            Some(texts) => Some(digests.with(texts).to_extensions(self.roster.policy())),
            None => policy.map(|new| digests.to_extensions(&new)),
        };
        let policy = extensions.map(Proposal::GroupContextExtensions);
        let label = name.commit_data(rename.map(|texts| (texts, &self.keys)));
        let roll = self.roster.roll();
        let new = agenda.reserve.iter().filter(|(account, _)| !roll.contains(**account));
        let note = roll.note(new.filter_map(|(_, it)| Reservation::decode(*it).ok()).collect());
        let is_plain = removed.is_empty() && struck.is_empty() && turn.seat.is_empty();
        let note = if is_plain && note.reservations.is_empty() {
            Vec::new()
        } else {
            note.encode_to_vec()
        };
        let carried = BTreeSet::from_iter(
            newcomers.iter().map(|it| Certificate::in_leaf(&it.leaf_node).device()),
        );
        let asked = turn.newcomers.iter().map(|it| &it.addition);
        let asked = asked.filter(|it| carried.contains(&it.device));
        let asked = asked.map(|it| Addition { claim: 0, ..it.clone() }).collect();
        let asked = AdditionNote { additions: asked }.encode_to_vec();
        let data = [warrants.encode_to_vec(), note, label, asked, check_note(welcome)].concat();
        let mut proposals: Vec<Proposal> =
            additions.chain(removals.map(|m| Proposal::Remove(m.leaf()))).chain(policy).collect();
        let needed = proposals.len();
        proposals.extend(newcomers.into_iter().map(Proposal::Add));
        let request = CommitRequest {
            proposals,
            cited: cited.iter().map(|proposal| &proposal[..]).collect(),
            authenticated_data: &data,
            skip_invalid_proposals: true,
            omit_path: agenda.may_omit_path() && !turn.repair,
            welcome_extensions: name.add_to_welcome(welcome.clone(), rename, &self.roster, cx),
            ..CommitRequest::default()
        };
        #[cfg(feature = "dealer")]
        let request = CommitRequest {
            poison: cx.device.config.poison.filter(|it| it.0 == cx.group).map(|it| it.1),
            ..request
        };
        let (now, device) = (unix_time(cx.device.log_ms()), &mut *cx.device);
        let built = self.keys.commit(request, now, &device.trust, device.rng.rng());
        let mut built = built.map_err(|error| Pass::Failed(error.into()))?;
        built.refused.retain(|(at, _)| *at < needed);
        if let Some((_, error)) = built.refused.iter().find(|(at, _)| *at >= agenda.add.len()) {
            return Err(Pass::Failed((*error).into()));
        }
        if !built.refused.is_empty() {
            let devices: Vec<DeviceId> = agenda.add.keys().copied().collect();
            let unfit = built.refused.iter().map(|(at, error)| (devices[*at], *error));
            return Err(Pass::Unfit(unfit.collect()));
        }
        let proposals = built.used.iter().map(|at| cited[*at].clone()).collect();
        Draft::check(built, proposals, false, &self.roster, cx).map_err(Pass::Failed)
    }

    /// The warrants for a commit that removes these devices, and the accounts that it then strikes.
    fn warrants(
        &self,
        agenda: &Agenda,
        turn: &Turn,
        removed: &[DeviceId],
        cx: &Scope,
    ) -> (Warrants, Vec<AccountId>) {
        let (mut warrants, roll) = (turn.warrants.clone(), self.roster.roll());
        warrants.revocations.extend(agenda.closure.clone());
        let Settlement { mut struck, vacating, .. } = roll.settle(removed, &warrants);
        // A device that only an old request names would look as if removed on the relay's word.
        let named = warrants.removals.iter().flat_map(|removal| &removal.targets);
        let own = |it: &&DeviceId| removed.binary_search(it).is_ok() && !turn.remove.contains(it);
        // A revocation of a device that this one removes would otherwise keep its owner's place.
        let revoked = vacating.iter().filter(|device| agenda.remove.contains(device));
        let devices = named.filter(own).chain(revoked).copied().collect();
        let accounts =
            agenda.strike.iter().copied().filter(|it| struck.binary_search(it).is_err()).collect();
        if let Some(removal) = sign_removal(&devices, &accounts, self.roster.epoch(), cx) {
            warrants.removals.push(removal);
            struck = roll.settle(removed, &warrants).struck;
        }
        (warrants, struck)
    }

    /// The policy that such a commit must or should set.
    fn next_policy(
        &self,
        agenda: &Agenda,
        removed: &[DeviceId],
        struck: &[AccountId],
        warrants: &Warrants,
    ) -> Option<Policy> {
        let (public, present) = (self.roster.public(), self.roster.policy());
        let is_struck = |admin: &AccountId| struck.binary_search(admin).is_ok();
        // One that counts on an admin who goes, or overlooks one who stays, is judged again afterwards.
        let is_current = |it: &&Policy| {
            it.admins_among(public, removed).is_empty()
                && !it.admins.iter().any(is_struck)
                && present.admins_among(public, removed).iter().all(is_struck)
        };
        let requested = agenda.policy.filter(is_current);
        let successors = warrants.successors(present, struck);
        let due = requested.unwrap_or(present).after_closing(public, removed, struck, &successors);
        due.or(requested.cloned())
    }
}

/// Those of others' proposals and newcomers that do not bring back a person whom the commit removes.
fn without_dismissed(
    struck: &[AccountId],
    cited: &[Bytes],
    newcomers: &[KeyPackage],
) -> (Vec<Bytes>, Vec<KeyPackage>) {
    let stays = |package: &KeyPackage| struck.binary_search(&owner(package)).is_err();
    let newcomers = newcomers.iter().filter(|it| stays(it)).cloned();
    let adds_struck = |message: PublicMessage| matches!(message.content.content, Content::Proposal(Proposal::Add(it)) if !stays(&it));
    let cited = cited
        .iter()
        .filter(|it| struck.is_empty() || !PublicMessage::from_bytes(it).is_ok_and(adds_struck));
    (cited.cloned().collect(), newcomers.collect())
}

fn owner(package: &KeyPackage) -> AccountId {
    Certificate::in_leaf(&package.leaf_node).account()
}

/// A commit that this device would accept if it found it in the log.
pub(super) struct Draft {
    built: BuiltCommit,
    body: CommitBody,
    name: [u8; 32],
}

impl Draft {
    pub(super) fn check(
        mut built: BuiltCommit,
        proposals: Vec<Bytes>,
        reseats: bool,
        roster: &Roster,
        cx: &Scope,
    ) -> Result<Self, Denial> {
        let commit = std::mem::take(&mut built.commit).into();
        let welcome = built.welcome.clone().filter(|_| reseats).unwrap_or_default().into();
        let body = CommitBody { commit, proposals, welcome, ..CommitBody::default() };
        let body = body.signed(cx.device.identity.key());
        let name = roster.judge(&body, cx.device.log_ms(), &cx.device.trust)?.name;
        Ok(Self { built, body, name })
    }

    pub(super) fn offer(
        self,
        basis: [u8; 32],
        intents: Vec<IntentId>,
        turn: &Turn,
        pending_commits: &mut PendingCommits,
        cx: &mut Scope,
    ) {
        let Self { built, body, name } = self;
        let request = Commit {
            group: cx.group,
            epoch: turn.epoch,
            commit: body.commit,
            proposals: body.proposals,
            welcome: built.welcome.unwrap_or_default().into(),
            group_info: built.group_info.into(),
            signature: body.signature,
        };
        let upload =
            Upload { epoch: turn.epoch + 1, commit: Some(name), intents, repair: turn.repair };
        pending_commits.hold_commit(built.pending, cx);
        pending_commits.keep_commit(SentCommit { basis, request: request.into(), upload });
    }
}

/// Answers the Turn of a device that is rejoining.
pub(super) fn external_commit(
    roster: &Roster,
    name: &Name,
    turn: &Turn,
    pending_commits: &mut PendingCommits,
    cx: &mut Scope,
) -> Result<(), Denial> {
    let basis = hash(&[&turn.group_info]);
    if pending_commits.commit().is_none_or(|offer| offer.basis != basis) {
        let info = GroupInfo::from_bytes(&turn.group_info)?;
        let (now, device) = (unix_time(cx.device.log_ms()), &mut *cx.device);
        let (me, trust, rng) = (device.identity.mls(), &device.trust, device.rng.rng());
        let (public, data) = (roster.public(), name.rejoin_data());
        let built = hawser_mls::Group::external_commit(public, &info, &me, &data, now, trust, rng)?;
        Draft::check(built, Vec::new(), false, roster, cx)?.offer(
            basis,
            Vec::new(),
            turn,
            pending_commits,
            cx,
        );
    }
    pending_commits.commit().iter().for_each(|offer| offer.send(cx));
    Ok(())
}

/// A digest of all that an offer depends on, within one epoch.
fn basis(agenda: &Agenda, turn: Option<&Turn>) -> [u8; 32] {
    let counts = [
        agenda.rotate.into(),
        agenda.alone.into(),
        agenda.may_omit_path().into(),
        agenda.reserve.len() as u64,
        agenda.add.len() as u64,
        agenda.remove.len() as u64,
    ];
    let own: Vec<u8> = counts.iter().chain(&agenda.intents).flat_map(|n| n.to_be_bytes()).collect();
    let turn = turn.map(|turn| Turn { lease_ms: 0, ..turn.clone() }.encode_to_vec());
    // A package that was claimed again must take the place of the old one, whose secret may be gone.
    let packages = Vec::from_iter(agenda.add.values().map(|package| &package.signature[..]));
    hash(&[&hash(&[&own]), &hash(&packages), &turn.unwrap_or_default()])
}
