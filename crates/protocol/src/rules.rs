//! Which commits a group accepts, beyond RFC 9420's rules.
//!
//! The relay and every member call [`judge_commit`] with the same bytes and the same time. It
//! depends on nothing else, so they reach the same verdict, and a relay cannot slip one past.

mod askers;
mod places;

use std::collections::{BTreeMap, BTreeSet};

use hawser_mls::wire::{LeafNode, LeafSource, PublicMessage};
use hawser_mls::{
    Added, Digest, Member, Proposer, PublicGroup, UnixTime, ValidatedCommit, ValidatedProposal,
};

pub use self::askers::{adders, removers};
pub use self::places::{RollChange, no_room};
use crate::limits::GROUP_MEMBERS;
use crate::refusal::Denial;
use crate::roll::Roll;
use crate::statement::Statement;
use crate::succession::Succession;
use crate::trust::Trust;
use crate::wire::{
    AccountId, Addition, Certificate, DeviceId, GroupId, LabelDigests, Policy, Reason, Removal,
    Warrants, Who,
};

/// What a commit does, in the product's terms. Each list is sorted.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Change {
    /// Its author.
    pub committer: DeviceId,
    /// Whether it is an external commit, by which the author replaces its own leaf.
    pub rejoin: bool,
    /// The devices that gain a seat.
    pub added: Vec<DeviceId>,
    /// The devices that lose theirs.
    pub removed: Vec<DeviceId>,
    /// The devices that it removes and adds again. They get new leaves, and keep their seats.
    pub reseated: Vec<DeviceId>,
    /// The devices whose Updates it folds in.
    pub updated: Vec<DeviceId>,
    /// The author, every device whose proposal it cites, and every device that it reseats.
    pub served: Vec<DeviceId>,
    /// The targets of the Removals that it relies on, each with the epoch of that request.
    pub warranted: Vec<(DeviceId, u64)>,
    /// The devices that it removes as Siblings in those, each with the epoch of that request.
    pub siblings: Vec<(DeviceId, u64)>,
    /// What it does to the roll.
    pub roll: RollChange,
    /// The devices that it may remove only by those Removals, each with the member that made the request.
    pub askers: Vec<(DeviceId, DeviceId)>,
    /// The other members whose proposals to add or remove devices, or to change the policy, it cites.
    pub cited_authorities: Vec<DeviceId>,
    /// The devices that it may remove only because they have expired, which only the relay knows.
    pub expired: Vec<DeviceId>,
    /// The new policy, if it sets one.
    pub policy: Option<Policy>,
    /// Whether it sets a name, a topic or a policy by choice, and not just [what its removals require](Policy::after_removing).
    pub chooses_policy: bool,
    /// Set if it leaves the last admin without a successor, or names one afterwards.
    pub succession: Option<Succession>,
    /// Whether it shuts every earlier epoch out of the [`Window`](crate::Window).
    pub closes_window: bool,
    /// It would be refused at any later time than this.
    pub valid_until_ms: u64,
}

/// What some removals rest on, where a signature alone does not settle it. Each list is sorted.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Grounds {
    /// See [`Change::warranted`].
    pub warranted: Vec<(DeviceId, u64)>,
    /// See [`Change::siblings`].
    pub siblings: Vec<(DeviceId, u64)>,
    /// See [`Change::askers`].
    pub askers: Vec<(DeviceId, DeviceId)>,
    /// See [`Change::expired`].
    pub expired: Vec<DeviceId>,
}

/// A commit that the group accepts.
#[derive(Debug)]
pub struct Judged {
    /// For members to stage.
    pub commit: ValidatedCommit,
    /// What it does.
    pub change: Change,
}

/// MLS's time for a time in the log.
pub fn unix_time(time_ms: u64) -> UnixTime {
    UnixTime(time_ms / 1000)
}

/// Judges a commit at the time of its record.
pub fn judge_commit(
    trust: &Trust,
    group: &PublicGroup,
    commit: &[u8],
    proposals: &[impl AsRef<[u8]>],
    time_ms: u64,
) -> Result<Judged, Denial> {
    let data = PublicMessage::peek_authenticated_data(commit).unwrap_or_default();
    places::verify_reservations(trust, data)?;
    let commit = group.validate_commit(commit, proposals, unix_time(time_ms), trust)?;
    let change = judge_change(trust, group, &commit, time_ms)?;
    Ok(Judged { commit, change })
}

/// Judges a proposal that a Turn asks a member to fold in: only an Update or a permitted Add.
/// Returns its author.
pub fn judge_proposal(
    trust: &Trust,
    group: &PublicGroup,
    proposal: &[u8],
    time_ms: u64,
) -> Result<ValidatedProposal, Denial> {
    let proposal = group.validate_proposal(proposal, unix_time(time_ms), trust)?;
    match &proposal.change {
        hawser_mls::Change::Update(_) => {}
        hawser_mls::Change::Add(_, package) => {
            check_addition(
                &Policy::of(group.extensions())?,
                &proposal.proposer,
                &package.leaf_node,
            )?;
        }
        _ => return Err(Reason::Invalid.because("only updates and additions are folded in")),
    }
    Ok(proposal)
}

/// Checks that warrants cover every member that the relay says is going. A Turn's holder must, even
/// if it could remove them in its own name: otherwise the relay could.
pub fn judge_warrants(
    trust: &Trust,
    group: &PublicGroup,
    warrants: &Warrants,
    going: &[DeviceId],
    time_ms: u64,
) -> Result<Grounds, Denial> {
    let owner = |id: &DeviceId| Some((*id, Certificate::of(group.member_by_id((*id).into())?)));
    let (policy, going) = (Policy::of(group.extensions())?, going.iter().filter_map(owner));
    check_warrants(trust, group, &policy, warrants.clone(), going.collect(), time_ms)
}

/// Checks that a member which may add others asked for this under its present leaf, and that the
/// device has no seat. The caller must know that it has had none since.
pub fn judge_addition(group: &PublicGroup, addition: &Addition) -> Result<(), Denial> {
    let (id, policy) = judge_group(group)?;
    let is_sound = |member: &Member| {
        let asker = Certificate::of(member);
        policy.may_add_others(asker.account())
            && Statement::addition(id, addition, member.encryption_key())
                .is_signed_by(&asker.device_key, &addition.signature)
    };
    let stands = addition.epoch <= group.epoch().0
        && group.member_by_id(addition.device.into()).is_none()
        && group.member_by_id(addition.asker.into()).is_some_and(is_sound);
    if stands { Ok(()) } else { Err(Reason::Forbidden.because("no member asks for this addition")) }
}

/// Checks a group that is new to the caller, and returns its id and policy.
pub fn judge_group(group: &PublicGroup) -> Result<(GroupId, Policy), Denial> {
    if 1 << group.depth() > GROUP_MEMBERS {
        return Err(places::no_room());
    }
    let id = GroupId::try_from(group.group_id()).map_err(|e| Reason::Invalid.because(e))?;
    let policy = Policy::of(group.extensions())?;
    if id.is_direct() {
        crate::direct::judge(id, group, &policy)?;
    }
    Ok((id, policy))
}

fn judge_change(
    trust: &Trust,
    group: &PublicGroup,
    commit: &ValidatedCommit,
    time_ms: u64,
) -> Result<Change, Denial> {
    let policy = Policy::of(group.extensions())?;
    let (id, next_policy) = judge_group(commit.next())?;
    let (committer, rejoin) = (DeviceId::from(commit.committer().id()), commit.is_external());
    if !commit.psks().is_empty() {
        return Err(Reason::Invalid.because("pre-shared keys are not used"));
    }
    if rejoin && commit.removed().is_empty() {
        return Err(Reason::Forbidden.because("only a member may rejoin by an external commit"));
    }
    let mut removed = sorted(commit.removed().iter().filter(|_| !rejoin).map(|gone| &gone.member));
    let mut added = sorted(commit.added().iter().map(|added| &added.member));
    let (mut reseated, mut grounds) = (Vec::new(), Grounds::default());
    if added.iter().any(|device| removed.binary_search(device).is_ok()) {
        check_reseat(group, commit)?;
        (reseated, added, removed) = (added, Vec::new(), Vec::new());
    }
    let roll = places::judge(trust, (group, &policy), commit, (&removed, &added), time_ms)?;
    let mut seat_by_ms = u64::MAX;
    if !rejoin && reseated.is_empty() {
        for Added { member, proposer, .. } in commit.added() {
            let by_right = check_addition(&policy, proposer, member.node());
            let is_due = roll.seated.binary_search(&member.id().into()).is_ok();
            if by_right.is_err() && is_due && proposer.member().is_some() {
                seat_by_ms = seat_by_ms.min(Certificate::of(member).grant.seat_by_ms());
            } else {
                by_right?;
            }
        }
        check_proposers_stay(commit, &removed)?;
        grounds = check_removals(trust, group, &policy, commit, &roll.vacating, time_ms)?;
    } else if !(roll.struck.is_empty() && roll.reserved.is_empty()) {
        return Err(Reason::Invalid.because("a rejoin or a reseat may not change the roll"));
    }
    let only_renames = only_renames(group, &policy, commit);
    let is_late = names_late_successor(trust, group, (&policy, &next_policy), commit);
    let chooses_policy =
        is_late || check_policy(group, &policy, &next_policy, commit, &removed, &roll)?;
    if chooses_policy && id.is_direct() {
        return Err(Denial::fixed_in_direct());
    }
    let sets_policy = commit.extension_change().is_some() && !only_renames;
    let succession = if !sets_policy || chooses_policy || next_policy.has_admin_in(commit.next()) {
        is_late.then_some(Succession::Late)
    } else {
        Some(Succession::Omitted)
    };

    let updaters = commit.updated().iter().map(|update| &update.after);
    let entering = commit.added().iter().map(|added| &added.member);
    let returning = entering.clone().filter(|_| !reseated.is_empty());
    let entering = entering.chain(rejoin.then(|| commit.committer()));
    Ok(Change {
        committer,
        rejoin,
        roll,
        added,
        removed,
        updated: sorted(updaters.clone()),
        served: sorted(
            updaters.chain(proposers(commit)).chain(returning).chain([commit.committer()]),
        ),
        reseated,
        warranted: grounds.warranted,
        siblings: grounds.siblings,
        askers: grounds.askers,
        cited_authorities: sorted(
            proposers(commit).filter(|it| DeviceId::from(it.id()) != committer),
        ),
        expired: grounds.expired,
        policy: sets_policy.then_some(next_policy),
        chooses_policy,
        succession,
        closes_window: !commit.removed().is_empty() || sets_policy,
        valid_until_ms: entering
            .map(|member| valid_until_ms(member.node()))
            .fold(seat_by_ms, u64::min),
    })
}

/// Whether a commit sets the name or the topic, and leaves the rest of the group context as it is.
fn only_renames(group: &PublicGroup, policy: &Policy, commit: &ValidatedCommit) -> bool {
    commit.extension_change().is_some_and(|change| {
        let next = LabelDigests::of(&change.extensions);
        next != LabelDigests::of(group.extensions())
            && change.extensions == next.to_extensions(policy)
    })
}

/// Whether a commit sets the policy of a [late](Succession::Late) succession. The last revocation in
/// its warrants may be the closure that names the successor.
fn names_late_successor(
    trust: &Trust,
    group: &PublicGroup,
    (policy, proposed): (&Policy, &Policy),
    commit: &ValidatedCommit,
) -> bool {
    let Some(change) = commit.extension_change() else { return false };
    let closure = Warrants::carried_by(commit).revocations.pop();
    let is_set = |closure| {
        policy.with_late_successor(group, closure, proposed.post()).is_some_and(|next| {
            change.extensions == LabelDigests::of(group.extensions()).to_extensions(&next)
                && next.has_admin_in(commit.next())
        })
    };
    is_set(None)
        || closure.as_ref().is_some_and(|it| is_set(Some(it)) && trust.verify_closure(it).is_ok())
}

/// Admins choose the policy, and their rights end with their membership. Returns whether the
/// commit sets a policy by choice.
fn check_policy(
    group: &PublicGroup,
    policy: &Policy,
    next: &Policy,
    commit: &ValidatedCommit,
    removed: &[DeviceId],
    roll: &RollChange,
) -> Result<bool, Denial> {
    let forbidden = |why| Err(Reason::Forbidden.because(why));
    let next_roll = Roll::of(commit.next());
    // Release 0.1.0 also counted an admin whom the same commit adds.
    let remaining = if roll.may_predate { next_roll } else { Roll::of(group) };
    let due_under =
        |it: &Policy| it.without(group, removed, &roll.struck, &roll.successors, remaining);
    let due = due_under(&policy.sparing_admins());
    let Some(change) = commit.extension_change() else {
        return match due {
            Some(_) => forbidden("a commit that removes an admin must end that admin's rights"),
            None => Ok(false),
        };
    };
    let digests = LabelDigests::of(group.extensions());
    let is_set = |due: &Policy| change.extensions == digests.to_extensions(due);
    if due.as_ref().is_some_and(is_set) || due_under(policy).as_ref().is_some_and(is_set) {
        return Ok(false);
    }
    // A longer one could leave no room in the group context for an admin's successor.
    if LabelDigests::of(&change.extensions).halves().iter().any(|it| it.len() > size_of::<Digest>())
    {
        return Err(Reason::Invalid.because("that is not the digest of a name"));
    }
    let is_admin = policy.is_admin(proposer(&change.proposer)?.account());
    if due.is_none() && only_renames(group, policy, commit) {
        let may_rename = is_admin || policy.admins.is_empty();
        return if may_rename { Ok(true) } else { forbidden("only admins may rename the group") };
    }
    if !is_admin {
        return forbidden("only admins may change the policy");
    }
    // A founder may list people whom it has yet to add, and they may stay listed.
    let is_awaited = |admin: &AccountId| policy.is_admin(*admin) && !roll.struck.contains(admin);
    if !next.admins.iter().all(|admin| next_roll.contains(*admin) || is_awaited(admin)) {
        return forbidden("only a member can be made an admin");
    }
    let has_admin = next.admins.iter().any(|admin| next_roll.contains(*admin));
    if !has_admin && [next.remove(), next.post()] != [Who::Anyone; 2] {
        return forbidden("a group in which only admins may remove or post must keep one");
    }
    Ok(true)
}

/// Any member may reseat others, as that leaves the roster just as it was.
fn check_reseat(group: &PublicGroup, commit: &ValidatedCommit) -> Result<(), Denial> {
    let was_member = |new: &Member| {
        group.member_by_id(new.id()).is_some_and(|old| old.credential() == new.credential())
    };
    let same_roster = commit.added().len() == commit.removed().len()
        && commit.added().iter().all(|added| was_member(&added.member));
    if same_roster && commit.cited().is_empty() && commit.extension_change().is_none() {
        Ok(())
    } else {
        Err(Reason::Invalid.because("a commit that reseats members may do nothing else"))
    }
}

fn check_addition(policy: &Policy, by: &Proposer, leaf: &LeafNode) -> Result<(), Denial> {
    let newcomer = Certificate::in_leaf(leaf);
    match policy.may_add(proposer(by)?.account(), newcomer.account()) {
        true => Ok(()),
        false => Err(Reason::Forbidden.because("only admins may add other people")),
    }
}

/// A member that is being removed may have been revoked, so its proposals count for nothing.
/// Otherwise it could add another device of its own in the very commit that removes it.
fn check_proposers_stay(commit: &ValidatedCommit, removed: &[DeviceId]) -> Result<(), Denial> {
    let is_removed = |member: &Member| removed.binary_search(&member.id().into()).is_ok();
    match proposers(commit).any(is_removed) {
        true => Err(Reason::Forbidden.because("it cites a proposal of a member that it removes")),
        false => Ok(()),
    }
}

/// The members in whose names a commit adds, removes or changes the policy.
fn proposers(commit: &ValidatedCommit) -> impl Iterator<Item = &Member> {
    let adders = commit.added().iter().map(|added| &added.proposer);
    let removers = commit.removed().iter().map(|gone| &gone.proposer);
    let proposers = adders.chain(removers).chain(commit.extension_change().map(|it| &it.proposer));
    proposers.filter_map(Proposer::member)
}

/// The `ended` devices, which must be sorted, need no further check.
fn check_removals(
    trust: &Trust,
    group: &PublicGroup,
    policy: &Policy,
    commit: &ValidatedCommit,
    ended: &[DeviceId],
    time_ms: u64,
) -> Result<Grounds, Denial> {
    let mut unjustified = BTreeMap::new();
    for gone in commit.removed() {
        let target = Certificate::of(&gone.member);
        if !policy.may_remove(proposer(&gone.proposer)?.account(), target.account())
            && ended.binary_search(&gone.member.id().into()).is_err()
        {
            unjustified.insert(DeviceId::from(gone.member.id()), target);
        }
    }
    if unjustified.is_empty() {
        return Ok(Grounds::default());
    }
    let warrants = Warrants::carried_by(commit);
    check_warrants(trust, group, policy, warrants, unjustified, time_ms)
}

/// Checks that warrants cover each of these devices, given with its certificate.
fn check_warrants(
    trust: &Trust,
    group: &PublicGroup,
    policy: &Policy,
    mut warrants: Warrants,
    mut unjustified: BTreeMap<DeviceId, Certificate>,
    time_ms: u64,
) -> Result<Grounds, Denial> {
    let mut grounds = Grounds::default();
    for revocation in &warrants.revocations {
        if let Some(target) = unjustified.get(&revocation.device)
            && trust.verify_revocation(revocation, target, time_ms).is_ok()
        {
            unjustified.remove(&revocation.device);
            grounds.expired.extend(revocation.amendment.is_none().then_some(revocation.device));
        }
    }
    // The latest first, as the relay refuses a request that is older than its target's seat.
    warrants.removals.sort_by_key(|removal| std::cmp::Reverse(removal.epoch));
    let signed = warrants.removals.iter().filter_map(|it| Some((it, it.signer_in(group)?)));
    let signed = Vec::from_iter(signed);
    let mut justify = |device: DeviceId, removal: &Removal, asker: &Certificate| {
        let may_remove = |it: &Certificate| policy.may_remove(asker.account(), it.account());
        let is_justified = unjustified.get(&device).is_some_and(may_remove);
        if is_justified {
            unjustified.remove(&device);
            grounds.askers.push((device, removal.asker));
        }
        is_justified.then_some((device, removal.epoch))
    };
    // Siblings come first, as any Removal may name one as a target from before its seat began.
    for (removal, asker) in &signed {
        let siblings = siblings(removal, asker, group);
        grounds.siblings.extend(siblings.filter_map(|it| justify(it, removal, asker)));
    }
    for (removal, asker) in &signed {
        let targets = removal.targets.iter();
        grounds.warranted.extend(targets.filter_map(|it| justify(*it, removal, asker)));
    }
    if !unjustified.is_empty() {
        return Err(Reason::Forbidden.because("only admins may remove other people"));
    }
    grounds.warranted.sort_unstable();
    grounds.siblings.sort_unstable();
    grounds.expired.sort_unstable();
    grounds.askers.sort_unstable();
    Ok(grounds)
}

/// Those of a Removal's Siblings whose places it names. Its asker's own counts only if the asker leaves.
fn siblings<'a>(
    removal: &'a Removal,
    asker: &'a Certificate,
    group: &'a PublicGroup,
) -> impl Iterator<Item = DeviceId> {
    let any = !removal.siblings.is_empty();
    let accounts = BTreeSet::from_iter(removal.accounts.iter().filter(|_| any));
    let targets =
        BTreeSet::from_iter(removal.targets.iter().filter(|_| any && removal.whole_accounts));
    removal.siblings.iter().filter_map(move |it| {
        let account = Certificate::of(group.member_by_id(it.device.into())?).account();
        let is_named =
            accounts.contains(&account) && Roll::of(group).place(account)?.since <= removal.epoch;
        // Release 0.1.0 named an account by one of its devices.
        let owns_target =
            targets.contains(&it.target) && DeviceId::of(account, &it.target_key) == it.target;
        let is_meant = match account == asker.account() {
            true => is_named && removal.is_leave(),
            false => is_named || owns_target,
        };
        is_meant.then_some(it.device)
    })
}

fn proposer(proposer: &Proposer) -> Result<Certificate, Denial> {
    let outsider = || Reason::Forbidden.because("only members may propose changes");
    proposer.member().map(Certificate::of).ok_or_else(outsider)
}

/// The last time at which a leaf may enter a group.
pub fn valid_until_ms(leaf: &LeafNode) -> u64 {
    match leaf.fields().source {
        LeafSource::KeyPackage(lifetime) => lifetime.not_after.0.saturating_mul(1000),
        _ => u64::MAX,
    }
}

fn sorted<'a>(members: impl Iterator<Item = &'a Member>) -> Vec<DeviceId> {
    let mut devices: Vec<DeviceId> = members.map(|member| member.id().into()).collect();
    devices.sort_unstable();
    devices.dedup();
    devices
}
