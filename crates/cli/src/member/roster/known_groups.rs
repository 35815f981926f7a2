//! The groups that a roster may fill, and whom it must not bring back into them.

use std::collections::{BTreeMap, BTreeSet};

use hawser_client::native::{Client, Error};
use hawser_client::timeline::{Cause, Entry, Kind};
use hawser_client::{Device, GroupView, HandleSet, NAME_BYTES, RestartState, Status};
use hawser_protocol::text::fold;
use hawser_protocol::{Account, AccountId, GroupId};

/// How many entries of a timeline are read at once.
const PAGE: usize = 1024;

/// A twin would have everybody who has been removed from the first.
pub(super) const USED_NAME: &str = "a group of yours has had that name, and has been renamed, or you are no \
    longer in it; correct the name, or `hawser create` the group if you mean a new one";

/// The groups that a roster's names may mean.
pub(super) struct KnownGroups {
    /// By folded name, each with why a roster may not use it, if so.
    pub(super) named: BTreeMap<String, Result<KnownGroup, &'static str>>,
    /// Whether the user administers a group whose name this device does not know.
    has_unnamed: bool,
}

pub(super) struct KnownGroup {
    pub(super) id: GroupId,
    pub(super) roll: HandleSet,
    /// Those on the roll who have no device there.
    pub(super) awaited: HandleSet,
    /// The first epoch of the user's own place.
    since: u64,
    /// It and the frozen ones that it continues, the earliest first.
    chain: Vec<GroupId>,
    /// Everyone whom the timeline shows coming or going.
    seen: HandleSet,
    /// Those of them who were last shown going.
    gone: HandleSet,
    /// Those whom this device left out in restarting it. It may know of removals that its timeline lacks.
    left_out: HandleSet,
    /// Whether another device has restarted it, which may have left people out for a reason.
    was_restarted_elsewhere: bool,
    /// Those of the chain whose predecessors had changes that this device never read.
    after_unread: BTreeSet<GroupId>,
    /// The timeline lacks some of what happened up to this time: before a seat, in a gap, or by trimming.
    forgotten_ms: u64,
}

impl KnownGroups {
    /// `administered` is the relay's list of the groups that the user is an admin of.
    pub(super) fn new(device: &Device, administered: &BTreeSet<GroupId>) -> Self {
        let (mut named, mut others) = (BTreeMap::new(), Vec::new());
        for group in
            device.groups().filter(|it| it.status() != Status::Removed && !it.id().is_direct())
        {
            let name = fold(group.latest_name());
            match own_since(group, device.account()) {
                Ok(since) => {
                    let several = "several of your groups have that name";
                    let entry = named.entry(name).and_modify(|it| *it = Err(several));
                    entry.or_insert_with(|| KnownGroup::new(group, since, device));
                }
                Err(why) => others.push((name, why)),
            }
        }
        let (mut has_unnamed, has_sibling) =
            (false, device.device_list().valid_devices().count() > 1);
        for group in administered.iter().map(|it| device.group(*it)) {
            match group {
                Some(it) if it.status() == Status::Removed => {
                    others.extend(has_sibling.then(|| {
                        (fold(it.latest_name()), "this device has left the group of that name")
                    }))
                }
                Some(it) if it.request().is_some() || !it.latest_name().is_empty() => {}
                _ => has_unnamed = true,
            }
        }
        // A group that the relays refused to make has no record.
        let past = device.groups().filter(|it| it.status() == Status::Removed && it.cursor() > 0);
        let past = past.filter(|it| it.is_accepted() && !it.id().is_direct());
        others.extend(past.map(|it| (fold(it.latest_name()), USED_NAME)));
        // Somebody else's group is no rival to her own.
        others.into_iter().for_each(|(name, why)| _ = named.entry(name).or_insert(Err(why)));
        Self { named, has_unnamed }
    }

    /// The group of this name, or `None` if it is to be made.
    pub(super) fn find(&self, name: &str) -> Result<Option<&KnownGroup>, &'static str> {
        match self.named.get(&fold(name)) {
            Some(group) => group.as_ref().map(Some).map_err(|why| *why),
            None if name.len() > NAME_BYTES => Err("that is too long for a group's name"),
            None if self.has_unnamed => Err(
                "this may be a group of yours that this device has yet to join or learn the name of; \
                 use a device that has all of them, `hawser rename` one that has lost its name, or \
                 `hawser create` it if it is new",
            ),
            None => Ok(None),
        }
    }
}

/// The first epoch of the user's place, if the group is her own. Anybody can put her in a group of any
/// name, and make her its admin. So she must also have made it or accepted it.
fn own_since(group: GroupView, me: AccountId) -> Result<u64, &'static str> {
    let is_admin = group.policy().is_some_and(|it| it.is_admin(me));
    match group.member_since(me).filter(|_| is_admin) {
        None => Err("you are no admin of the group of that name"),
        Some(_) if group.request().is_some() => {
            Err("the group of that name is a request, which you have not accepted")
        }
        Some(1..) if !group.is_accepted() => Err(
            "somebody else made the group of that name; if it is the right one, `hawser accept` it",
        ),
        Some(since) => Ok(since),
    }
}

impl KnownGroup {
    fn new(group: GroupView, since: u64, device: &Device) -> Result<Self, &'static str> {
        if group.status() == Status::Unconfirmed {
            Err("the group of that name is unconfirmed; see `hawser confirm`")
        } else if group.is_rolled_back() || group.is_set_aside() {
            Err("the group of that name is in trouble; see `hawser show`")
        } else {
            let (id, roll) = (group.id(), group.handles());
            let awaited = group.awaited().into_iter().map(|it| it.person).collect();
            let chain = device.groups_of(device.conversation(id));
            let restarts = chain.iter().filter_map(|it| device.group(*it)?.restart());
            let left_out = HandleSet::from_iter(restarts.flat_map(|it| match it {
                RestartState::Done { left_out, .. } => left_out,
                _ => Vec::new(),
            }));
            let views = || chain.iter().filter_map(|it| device.group(*it));
            let was_restarted_elsewhere = views().any(|it| it.was_restarted_elsewhere());
            let after_unread =
                views().filter(|it| it.has_unread_past()).map(|it| it.id()).collect();
            let (seen, gone, forgotten_ms) = Default::default();
            Ok(Self {
                id,
                roll,
                awaited,
                since,
                chain,
                seen,
                gone,
                left_out,
                was_restarted_elsewhere,
                after_unread,
                forgotten_ms,
            })
        }
    }

    /// This must come before [`Self::check_newcomer`].
    pub(super) async fn read_history(&mut self, client: &Client) -> Result<(), Error> {
        let end = client.newest().await?;
        for group in self.chain.clone() {
            let mut after = 0;
            while after < end {
                let page = client.entries_after(Some(group), after, PAGE).await?;
                after = page.last().map_or(end, |(position, _)| *position);
                page.into_iter().for_each(|(_, entry)| self.note(entry));
            }
        }
        Ok(())
    }

    /// Whether the user founded it.
    pub(super) fn is_own(&self) -> bool {
        self.since == 0
    }

    fn note(&mut self, Entry { group, kind, time_ms, .. }: Entry) {
        let follows_loss = match kind {
            Kind::Epoch { cause: Cause::Commit { added, removed, staying, roll, .. }, .. } => {
                let going = removed.into_iter().map(|it| it.person).chain(roll.struck);
                let coming = added.into_iter().map(|it| it.person).chain(roll.reserved);
                for person in going {
                    self.gone.insert(person.clone());
                    self.seen.insert(person);
                }
                for person in coming.chain(staying) {
                    self.gone.remove(&person);
                    self.seen.insert(person);
                }
                false
            }
            // Nobody but the founder is in a group before its first commit.
            Kind::Epoch { cause: Cause::Added { .. }, epoch, .. } => {
                epoch > 1 || self.after_unread.contains(&group)
            }
            Kind::Epoch { cause: Cause::Rejoined { .. }, .. } => true,
            Kind::Gap { from, .. } => from == 0,
            _ => false,
        };
        if follows_loss {
            self.forgotten_ms = self.forgotten_ms.max(time_ms);
        }
    }

    /// Fails if adding this person, who is not on the roll, may undo her removal or her leave. She has
    /// no account if she is new, or if a restore has lost it.
    pub(super) fn check_newcomer(
        &self,
        person: &str,
        account: Option<&Account>,
    ) -> Result<(), &'static str> {
        let shown = account.map_or(&self.gone, |_| &self.seen);
        if shown.contains(person) || self.left_out.contains(person) {
            Err("this person has been removed, or has left; only `hawser add` undoes that")
        } else if self.was_restarted_elsewhere && self.seen.contains(person) {
            Err(
                "another device's restart left this person out, perhaps for a removal; use `hawser add`",
            )
        } else if account.is_some_and(|it| it.opened_ms() <= self.forgotten_ms) {
            Err(
                "this device's history is too short to show whether this person was removed; use `hawser add`",
            )
        } else {
            Ok(())
        }
    }
}
