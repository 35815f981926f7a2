//! What a roster asks for that is not so yet.

use std::collections::BTreeMap;

use hawser_client::HandleSet;
use hawser_client::native::ClerkSession;
use hawser_client::people_list::RosterRow;
use hawser_protocol::limits::DISPLAY_NAME_BYTES;
use hawser_protocol::text::fold;
use hawser_protocol::{Account, GroupId, InvitationState, handle};
use serde_json::{Value, json};

use super::known_groups::{KnownGroup, KnownGroups};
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
    /// Its other members, whom the file does not put there.
    others: HandleSet,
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
            Some(it) => {
                // A list must not replace a phone, nor an invitation that somebody has cancelled.
                let latest = it.invitations(now_ms).last().map(|(_, state)| state);
                let has_enrolled = !it.devices().is_empty();
                let is_shut_out = it.valid_devices().next().is_none()
                    && it.invitations(now_ms).all(|(_, state)| state != InvitationState::Open);
                let is_due =
                    is_shut_out && !has_enrolled && latest == Some(InvitationState::Expired);
                if is_shut_out && !(is_due && may_act.is_ok()) {
                    self.problems.push(match is_due {
                        true => "the invitation has expired, and a new one needs a --clerk for this handle".into(),
                        false => format!(
                            "this person has no device and no open invitation; to let them in: \
                             hawser clerk invite {:?} --another-device",
                            self.handle
                        ),
                    });
                }
                (is_due, !has_enrolled && it.display_name().is_empty())
            }
        };
        let is_named = is_unnamed && may_act.is_ok() && !self.row.name.is_empty();
        if is_named && self.row.name.len() > DISPLAY_NAME_BYTES {
            return Err(format!("a name has at most {DISPLAY_NAME_BYTES} bytes"));
        }
        (self.is_invited, self.is_named) = (is_new && may_act.is_ok(), is_named);
        Ok(())
    }

    /// The group of this name, if she is in it or may be added, or `None` if it is to be made.
    fn find_group<'a>(
        &self,
        name: &str,
        known: &'a KnownGroups,
    ) -> Result<Option<&'a KnownGroup>, &'static str> {
        let Some(group) = known.find(name)? else { return Ok(None) };
        if !group.roll.contains(&self.handle) {
            group.check_newcomer(&self.handle, self.account.as_ref())?;
        }
        Ok(Some(group))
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
        for (index, (row, mut account)) in rows.enumerate() {
            // The directory also finds a handle that only nearly fits, which may be somebody else's.
            let near = account.take_if(|it| !handle::selects(&row.person, it.handle()));
            let handle = account
                .as_ref()
                .map_or_else(|| handle::normalize(&row.person), |it| it.handle().into());
            let first = *skeletons.entry(handle::skeleton(&handle)).or_insert(row.number);
            let (is_invited, is_named, added, problems) = Default::default();
            let mut person =
                PersonPlan { row, handle, account, is_invited, is_named, added, problems };
            let decided = match near {
                _ if let Some(why) = &person.row.problem => Err(why.to_string()),
                Some(it) => Err(format!(
                    "nobody has this handle, but there is {:?}; correct the row, or use `hawser clerk invite`",
                    it.handle()
                )),
                None if first == person.row.number || person.account.is_some() => {
                    person.decide(clerk, now_ms)
                }
                None => Err(format!("the handle looks too much like that in row {first}")),
            };
            let wanted = decided.map(|()| person.row.groups.clone());
            for name in wanted.map_err(|why| person.problems.push(why)).unwrap_or_default() {
                let existing = match person.find_group(&name, known) {
                    Ok(existing) => existing,
                    Err(why) => {
                        person.fail_in(&name, why);
                        continue;
                    }
                };
                let group = groups.entry(fold(&name)).or_insert_with(|| {
                    let mut others = existing.map(|it| it.roll.clone()).unwrap_or_default();
                    others.remove(me);
                    GroupPlan { name, id: existing.map(|it| it.id), newcomers: Vec::new(), others }
                });
                let is_member = group.others.remove(&person.handle) || person.handle == me;
                // A new device is seated by itself only for so long.
                let is_unseated = existing.is_some_and(|it| it.awaited.contains(&person.handle))
                    && person
                        .account
                        .as_ref()
                        .is_some_and(|it| it.valid_devices().next().is_some());
                if !is_member || is_unseated {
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
        for GroupPlan { name, id, newcomers, others } in &self.groups {
            let (name, whom) = (line(name), count(newcomers.len(), "member"));
            text += &match id {
                Some(id) => format!("\n  Add {whom} to \"{name}\" ({})", short(id)),
                None => format!("\n  Make \"{name}\" with {whom}"),
            };
            if !others.is_empty() {
                text += &format!(", which also has {}", names(others.iter()));
            }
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
