//! The groups that a roster may fill, and whom it must not bring back into them.

use std::collections::BTreeMap;

use hawser_client::native::{Client, Error};
use hawser_client::timeline::{Cause, Entry, Kind};
use hawser_client::{Device, GroupView, HandleSet, Status};
use hawser_protocol::text::fold;
use hawser_protocol::{Account, AccountId, GroupId};

/// How many entries of a timeline are read at once.
const PAGE: usize = 1024;

/// The device's groups by folded name, or why a roster may not use a name.
pub(super) type KnownGroups = BTreeMap<String, Result<KnownGroup, &'static str>>;

pub(super) struct KnownGroup {
    pub(super) id: GroupId,
    pub(super) roll: HandleSet,
    /// The first epoch of the user's own place.
    since: u64,
    /// Everyone whom the timeline shows coming or going.
    seen: HandleSet,
    /// The timeline lacks what the user saw up to this time, on an earlier device or before trimming.
    forgotten_ms: u64,
}

pub(super) fn known_groups(device: &Device) -> KnownGroups {
    let mut known = KnownGroups::new();
    for group in device.groups().filter(|it| it.status() != Status::Removed) {
        let entry = known.entry(fold(group.latest_name()));
        let entry = entry.and_modify(|it| *it = Err("several of your groups have that name"));
        entry.or_insert_with(|| KnownGroup::new(group, device.account()));
    }
    known
}

impl KnownGroup {
    /// Anybody can put the user in a group of any name, and make her its admin. So she must also
    /// have made it or accepted it.
    fn new(group: GroupView, me: AccountId) -> Result<Self, &'static str> {
        let is_admin = group.policy().is_some_and(|it| it.is_admin(me));
        let since = group.member_since(me).filter(|_| is_admin);
        let since = since.ok_or("you are no admin of the group of that name")?;
        if group.request().is_some() {
            Err("the group of that name is a request, which you have not accepted")
        } else if since > 0 && !group.is_accepted() {
            Err(
                "somebody else made the group of that name; if it is the right one, `hawser accept` it",
            )
        } else if group.status() == Status::Unconfirmed {
            Err("the group of that name is unconfirmed; see `hawser confirm`")
        } else if group.is_rolled_back() || group.is_set_aside() {
            Err("the group of that name is in trouble; see `hawser show`")
        } else {
            let (id, roll) = (group.id(), group.handles());
            Ok(Self { id, roll, since, seen: HandleSet::default(), forgotten_ms: 0 })
        }
    }

    /// This must come before [`Self::check_newcomer`].
    pub(super) async fn read_history(&mut self, client: &Client) -> Result<(), Error> {
        let (mut after, end) = (0, client.newest().await?);
        while after < end {
            let page = client.entries_after(Some(self.id), after, PAGE).await?;
            after = page.last().map_or(end, |(position, _)| *position);
            page.into_iter().for_each(|(_, entry)| self.note(entry));
        }
        Ok(())
    }

    fn note(&mut self, Entry { kind, time_ms, .. }: Entry) {
        let follows_loss = match kind {
            Kind::Epoch { cause: Cause::Commit { added, removed, roll, .. }, .. } => {
                let owners = added.into_iter().chain(removed).map(|it| it.person);
                self.seen.extend(owners.chain(roll.reserved).chain(roll.struck));
                false
            }
            Kind::Epoch { cause: Cause::Added, epoch, .. } => epoch > self.since,
            Kind::Gap { from, .. } => from == 0,
            _ => false,
        };
        if follows_loss {
            self.forgotten_ms = self.forgotten_ms.max(time_ms);
        }
    }

    /// Fails if adding this person, who is not on the roll, may undo her removal or her leave.
    pub(super) fn check_newcomer(&self, account: &Account) -> Result<(), &'static str> {
        if self.seen.contains(account.handle()) {
            Err("this person has been removed, or has left; only `hawser add` undoes that")
        } else if account.opened_ms() <= self.forgotten_ms {
            Err(
                "this device's history is too short to show whether this person was removed; use `hawser add`",
            )
        } else {
            Ok(())
        }
    }
}
