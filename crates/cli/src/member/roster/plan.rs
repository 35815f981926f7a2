//! What a roster asks for that is not so yet.

use std::collections::BTreeMap;

use hawser_client::native::ClerkSession;
use hawser_client::people_list::RosterRow;
use hawser_client::{Device, HandleSet, NAME_BYTES, Status};
use hawser_protocol::limits::DISPLAY_NAME_BYTES;
use hawser_protocol::text::fold;
use hawser_protocol::{Account, GroupId, InvitationState, handle};
use serde_json::{Value, json};

use crate::member::text::{count, line, names, short};

pub(super) struct Plan {
    pub(super) people: Vec<PersonPlan>,
    pub(super) groups: Vec<GroupPlan>,
}

pub(super) struct PersonPlan {
    pub(super) row: RosterRow,
    pub(super) handle: String,
    pub(super) account: Option<Account>,
    pub(super) is_invited: bool,
    pub(super) is_named: bool,
    /// The groups to which she is to be added, or in the end has been.
    pub(super) added: Vec<String>,
    pub(super) problems: Vec<String>,
}

pub(super) struct GroupPlan {
    pub(super) name: String,
    /// `None` if it has to be made.
    pub(super) id: Option<GroupId>,
    /// Indexes into the plan's people.
    pub(super) newcomers: Vec<usize>,
}

/// The device's groups by folded name, each with its roll, or with why a roster may not use it.
pub(super) type KnownGroups = BTreeMap<String, Result<(GroupId, HandleSet), &'static str>>;

/// Anybody can put the user in a group of any name, so only those that she administers count.
pub(super) fn known_groups(device: &Device) -> KnownGroups {
    let mut known = KnownGroups::new();
    for group in device.groups().filter(|it| !it.id().is_direct()) {
        let is_admin = group.policy().is_some_and(|it| it.is_admin(device.account()));
        let usable = match group.status() {
            Status::Removed => continue,
            _ if group.is_rolled_back() => {
                Err("the relays have lost the group of that name, so a new one needs another")
            }
            _ if is_admin && group.request().is_none() => Ok((group.id(), group.handles())),
            _ if is_admin => {
                Err("the group of that name is a request, which you have not accepted")
            }
            _ => Err("you are no admin of the group of that name"),
        };
        let entry = known.entry(fold(group.latest_name()));
        entry.and_modify(|it| *it = Err("several of your groups have that name")).or_insert(usable);
    }
    known
}

impl PersonPlan {
    /// Decides whether to invite and name her. It fails if nothing can be done for her.
    fn decide(&mut self, clerk: Option<&ClerkSession>, now_ms: u64) -> Result<(), String> {
        let may_act = clerk.ok_or("there is no such person, and inviting needs --clerk".to_owned());
        let may_act = may_act.and_then(|it| it.check(&self.handle).map_err(|why| why.to_string()));
        let (is_new, is_unnamed) = match &self.account {
            None => {
                handle::check(&self.handle).map_err(|why| why.to_string())?;
                may_act.clone().map(|()| (true, true))?
            }
            Some(it) if it.is_closed() => return Err("this person has been off-boarded".into()),
            // A list must not replace a phone, nor an invitation that somebody has cancelled.
            Some(it) if !it.devices().is_empty() => (false, false),
            Some(it) => (
                it.invitations(now_ms).all(|(_, state)| state == InvitationState::Expired),
                it.display_name().is_empty(),
            ),
        };
        let is_named = is_unnamed && may_act.is_ok() && !self.row.name.is_empty();
        if is_named && self.row.name.len() > DISPLAY_NAME_BYTES {
            return Err(format!("a name has at most {DISPLAY_NAME_BYTES} bytes"));
        }
        (self.is_invited, self.is_named) = (is_new && may_act.is_ok(), is_named);
        let is_shut_out = |it: &Account| {
            it.devices().is_empty()
                && it.invitations(now_ms).all(|(_, state)| state != InvitationState::Open)
        };
        if !self.is_invited && self.account.as_ref().is_some_and(is_shut_out) {
            let why = "this person has never enrolled and has no open invitation";
            self.problems.push(format!("{why}; see `hawser clerk invite --another-device`"));
        }
        Ok(())
    }

    pub(super) fn fail_in(&mut self, group: &str, why: &str) {
        self.added.retain(|it| it != group);
        self.problems.push(format!("{group}: {why}"));
    }

    pub(super) fn report(&self, is_done: bool) -> (Value, String) {
        let [invite, name, add] =
            if is_done { ["invited", "named", "added"] } else { ["invite", "name", "add"] };
        let mut parts = Vec::from_iter(self.is_invited.then(|| invite.to_owned()));
        parts.extend(self.is_named.then(|| format!("{name} {}", self.row.name)));
        parts.extend(
            (!self.added.is_empty()).then(|| format!("{add} to {}", self.added.join(", "))),
        );
        parts.extend(self.problems.iter().map(|it| format!("PROBLEM: {it}")));
        let what = if parts.is_empty() { "nothing to do".into() } else { parts.join("; ") };
        let object = json!({
            "row": self.row.number,
            "person": self.handle,
            "invited": self.is_invited,
            "named": self.is_named,
            "added": self.added,
            "problems": self.problems,
        });
        (object, line(&format!("Row {} ({}): {what}", self.row.number, self.handle)))
    }
}

impl Plan {
    pub(super) fn new(
        rows: impl Iterator<Item = (RosterRow, Option<Account>)>,
        known: &KnownGroups,
        me: &str,
        clerk: Option<&ClerkSession>,
        now_ms: u64,
    ) -> Self {
        let (mut people, mut groups, mut skeletons) =
            (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for (index, (row, account)) in rows.enumerate() {
            let handle = account
                .as_ref()
                .map_or_else(|| handle::normalize(&row.person), |it| it.handle().into());
            let first = *skeletons.entry(handle::skeleton(&handle)).or_insert(row.number);
            let (is_invited, is_named, added, problems) = Default::default();
            let mut person =
                PersonPlan { row, handle, account, is_invited, is_named, added, problems };
            let decided = match first == person.row.number || person.account.is_some() {
                true => person.decide(clerk, now_ms),
                false => Err(format!("the handle looks too much like that in row {first}")),
            };
            let wanted = decided.map(|()| person.row.groups.clone());
            for name in wanted.map_err(|why| person.problems.push(why)).unwrap_or_default() {
                let (id, is_member) = match known.get(&fold(&name)) {
                    Some(Ok((id, roll))) => (Some(*id), roll.contains(&person.handle)),
                    None if name.len() <= NAME_BYTES => (None, person.handle == me),
                    unusable => {
                        let why = unusable.and_then(|it| it.as_ref().err());
                        person
                            .fail_in(&name, why.unwrap_or(&"that is too long for a group's name"));
                        continue;
                    }
                };
                let group = groups.entry(fold(&name)).or_insert(GroupPlan {
                    name,
                    id,
                    newcomers: Vec::new(),
                });
                if !is_member {
                    group.newcomers.push(index);
                    person.added.push(group.name.clone());
                }
            }
            people.push(person);
        }
        let groups = groups.into_values().filter(|it| it.id.is_none() || !it.newcomers.is_empty());
        Self { people, groups: groups.collect() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.groups.is_empty() && !self.people.iter().any(|it| it.is_invited || it.is_named)
    }

    pub(super) fn troubled(&self) -> impl Iterator<Item = &PersonPlan> {
        self.people.iter().filter(|it| !it.problems.is_empty())
    }

    pub(super) fn summary(&self) -> (Value, String) {
        let invited =
            Vec::from_iter(self.people.iter().filter(|it| it.is_invited).map(|it| &it.handle));
        let mut text = format!("Plan:\n  Invite {}", names(invited.iter().copied()));
        for GroupPlan { name, id, newcomers } in &self.groups {
            let (name, whom) = (line(name), count(newcomers.len(), "member"));
            text += &match id {
                Some(id) => format!("\n  Add {whom} to \"{name}\" ({})", short(id)),
                None => format!("\n  Make \"{name}\" with {whom}"),
            };
        }
        let object = json!({ "plan": {
            "invitations": invited.len(),
            "new_groups": self.groups.iter().filter(|it| it.id.is_none()).count(),
            "additions": self.groups.iter().map(|it| it.newcomers.len()).sum::<usize>(),
            "problems": self.troubled().count(),
        }});
        (object, text)
    }
}
