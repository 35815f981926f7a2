//! Which group a command names.
//!
//! Anyone can give a group any name, at any time, and put the user in it. So a name alone never picks
//! a group that she has not chosen, except for a command that discloses nothing, and for `accept`.

use anyhow::Result;
use hawser_client::native::{CatchUp, Mark};
use hawser_client::{Device, DirectState, GroupView, Status};
use hawser_protocol::GroupId;
use hawser_protocol::handle::selects;
use hawser_protocol::text::fold;

use super::question::agrees;
use super::session::Session;
use super::text::{line, names};
use super::{direct, offline, seatless};
use crate::exit::{Stop, usage};

#[derive(clap::Args)]
pub(crate) struct Which {
    /// The group's name, the start of its id, or @PERSON for a direct conversation
    pub(super) group: String,
}

impl Which {
    /// A name that fits two groups picks neither. From here on, the session waits for no other group.
    pub(super) async fn find(&self, session: &Session) -> Result<GroupId> {
        self.check(session).await?;
        self.pick(session).await
    }

    /// The same for `accept`, by which the user chooses a group. She can name its `adder`, or be asked.
    /// A script that does neither gets the only group of that name, unless another may yet have it.
    pub(super) async fn find_to_accept(
        &self,
        adder: Option<&str>,
        session: &Session,
    ) -> Result<GroupId> {
        let group = self.find_to_read(session).await?;
        if let Some(adder) = adder {
            return self.check_adder(group, adder, session).await.map(|()| group);
        }
        let is_only = move |me: &Device| knows_other_names(group, me);
        match !session.options.can_ask() && session.client.inspect(is_only).await? {
            true => Ok(group),
            false => self.pick(session).await,
        }
    }

    /// Fails unless this person added the user to the group. A device forgets who did once she has
    /// accepted it, so the name is noted for a repeat of the command.
    async fn check_adder(&self, group: GroupId, named: &str, session: &Session) -> Result<()> {
        let (mark, tag) = (Mark::AcceptedFrom(group), tag(named, session).await?);
        let look = move |me: &Device| {
            let group = me.group(group)?;
            let adder = group.adder().filter(|it| it.account != me.account())?;
            Some((adder.person.clone(), group.request().is_some()))
        };
        let fact = match session.client.inspect(look).await? {
            Some((adder, _)) if selects(named, &adder) => {
                return Ok(session.client.set_mark(mark, tag).await?);
            }
            Some((adder, true)) => format!("is a request from {}", line(&adder)),
            Some((adder, false)) => format!("is a group that {} added you to", line(&adder)),
            None if session.client.mark(mark).await? == tag => return Ok(()),
            None => format!(
                "is no request, and this device cannot tell who added you. If you mean that one, \
                 leave out --from and use its id: {group}"
            ),
        };
        Err(usage(format!("nothing was done: \"{}\" {fact}", line(&self.group))))
    }

    /// The same, for a command that discloses nothing, and so may pick any group.
    pub(super) async fn find_to_read(&self, session: &Session) -> Result<GroupId> {
        self.check(session).await?;
        self.pick_to_read(session).await
    }

    /// The same, for a command that queues something and waits for it.
    pub(super) async fn find_to_change(&self, session: &Session) -> Result<GroupId> {
        self.check_patiently(session).await?;
        self.pick(session).await
    }

    /// The same, for a command that needs a seat. A device that has lost its own, or has a leave
    /// queued, may have been added again, so it asks the relays before the command is refused.
    /// So does one that has been away for longer than the relays remember a seat that has ended.
    pub(super) async fn find_seat(&self, session: &Session) -> Result<GroupId> {
        let group = self.find_to_change(session).await?;
        freshen_if_out(group, may_be_going, session).await
    }

    /// The same, for a command that queues something but discloses nothing.
    pub(super) async fn find_to_decline(&self, session: &Session) -> Result<GroupId> {
        self.check_patiently(session).await?;
        self.pick_to_read(session).await
    }

    /// The same as [`Self::find_seat`], but by the stored names unless the command `waits` for the relays.
    pub(super) async fn find_seat_to_send(
        &self,
        waits: bool,
        session: &Session,
    ) -> Result<GroupId> {
        if let Some(person) = direct::person_in(&self.group, session).await? {
            return direct::to_write_in(person, waits, session).await;
        }
        if waits {
            self.check_patiently(session).await?;
        } else if self.stored(session).await?.is_empty() {
            self.check(session).await?;
        }
        freshen_if_out(self.pick(session).await?, may_be_going, session).await
    }

    /// The same, for a removal.
    pub(super) async fn find_seat_to_remove(&self, session: &Session) -> Result<GroupId> {
        self.check_unless_leaving(session).await?;
        ready_to_remove(self.pick(session).await?, session).await
    }

    /// The same for a leave, which discloses nothing.
    pub(super) async fn find_seat_to_leave(&self, session: &Session) -> Result<GroupId> {
        self.check_unless_leaving(session).await?;
        ready_to_remove(self.pick_to_read(session).await?, session).await
    }

    /// The same as [`Self::find`], but it starts or accepts a direct conversation that this names.
    pub(super) async fn find_to_chat(&self, session: &Session) -> Result<GroupId> {
        match direct::person_in(&self.group, session).await? {
            Some(person) => direct::open(person, session).await,
            None => self.find(session).await,
        }
    }

    /// A queued leave refuses neither a removal nor a leave, and must not go before them.
    async fn check_unless_leaving(&self, session: &Session) -> Result<()> {
        let found = self.stored(session).await?;
        let has_leave = move |device: &Device| {
            let mut groups = found.iter().filter_map(|it| device.group(*it));
            groups.any(|it| it.is_leaving(device.id()) && !it.is_departing(device.id()))
        };
        if !session.client.inspect(has_leave).await? {
            self.check(session).await?;
        }
        Ok(())
    }

    /// The groups that it fits by the names that the device has, which may be out of date.
    pub(super) async fn stored(&self, session: &Session) -> Result<Vec<GroupId>> {
        let wanted = self.group.clone();
        Ok(session.client.inspect(move |device| matching(device, &wanted)).await?)
    }

    async fn pick(&self, session: &Session) -> Result<GroupId> {
        let group = self.pick_to_read(session).await?;
        session.view(group, |_| ()).await?;
        if self.is_id_of(group) || group.is_direct() {
            return Ok(group);
        }
        let can_ask = session.options.can_ask();
        let Some(doubt) = session.client.inspect(move |me| unchosen(group, can_ask, me)).await?
        else {
            return Ok(group);
        };
        let doubt = format!("\"{}\" is {doubt}", line(&self.group));
        if can_ask && agrees(&format!("{doubt}. Do you mean that one?"))? {
            return Ok(group);
        }
        Err(usage(format!(
            "nothing was done: {doubt}, and anybody can give a group that name. If you mean that \
             one, `hawser accept` it once, or use its id: {group}"
        )))
    }

    async fn pick_to_read(&self, session: &Session) -> Result<GroupId> {
        if let Some(person) = direct::person_in(&self.group, session).await? {
            return direct::find(person, session).await;
        }
        let mut found = self.stored(session).await?;
        if found.is_empty() {
            found = seatless::matching(&self.group, |it| self.is_id_of(it), session).await?;
        }
        session.named.set(found.first().copied());
        let name = &self.group;
        if !found.iter().any(|it| self.is_id_of(*it))
            && let Some(id) = self.renamed_rival(session).await?
        {
            return Err(usage(format!(
                "\"{name}\" may be group {id}, which has been renamed, and this device has yet to \
                 learn to what; use an id"
            )));
        }
        match found[..] {
            [group] => Ok(group),
            [] => Err(usage(format!("you have no group \"{name}\"; `hawser groups` lists them"))),
            _ => {
                let ids: Vec<_> = found.iter().map(GroupId::to_string).collect();
                Err(usage(format!(
                    "\"{name}\" fits several groups; use an id: {}",
                    ids.join(" or ")
                )))
            }
        }
    }

    /// A group whose new name is unknown, and which the user may mean: one of her own, as that may now
    /// have any name, or another that had this one.
    async fn renamed_rival(&self, session: &Session) -> Result<Option<GroupId>> {
        let wanted = fold(&self.group);
        let may_be_meant = move |it: &GroupView| {
            (it.request().is_none() && it.status() != Status::Removed)
                || it.unverified_name().is_some_and(|it| fold(it) == wanted)
        };
        let find = move |me: &Device| {
            me.groups().filter(GroupView::has_missed_rename).find(may_be_meant).map(|it| it.id())
        };
        Ok(session.client.inspect(find).await?)
    }

    /// Whether it names all the groups of this one's conversation. Only an id picks one of them, and the
    /// ids of a direct conversation's differ only at their ends.
    pub(super) fn names_conversation(&self, group: GroupId) -> bool {
        match group.is_direct() {
            true => fold(&self.group) != group.to_string(),
            false => !self.is_id_of(group),
        }
    }

    /// Refuses a message's number if it may be one from another group of the conversation, as each
    /// group counts from 1. If a mistake `is_for_good`, even a message that has since gone may be meant.
    pub(super) async fn check_number(
        &self,
        (group, number): (GroupId, u64),
        is_for_good: bool,
        session: &Session,
    ) -> Result<()> {
        if !self.names_conversation(group) {
            return Ok(());
        }
        let client = &session.client;
        for rival in client.groups_with(group).await?.into_iter().filter(|it| *it != group) {
            let has_reached =
                move |me: &Device| me.group(rival).is_some_and(|it| it.cursor() > number);
            if client.message(rival, number).await?.is_some()
                || (is_for_good && client.inspect(has_reached).await?)
            {
                return Err(usage(format!(
                    "nothing was done: \"{}\" has begun again, and so have its messages' numbers. Use an \
                     id: {group} for #{number} since then, or {rival} for the earlier one",
                    line(&self.group)
                )));
            }
        }
        Ok(())
    }

    fn is_id_of(&self, group: GroupId) -> bool {
        begins_id(&fold(&self.group), group)
    }

    /// For a command that discloses something, and would go on to wait for a relay. It waits before it
    /// queues anything, as what is queued goes out the moment that one answers.
    async fn check_patiently(&self, session: &Session) -> Result<()> {
        while !self.check(session).await? {
            if !session.is_offline() || self.stored(session).await?.is_empty() {
                break;
            }
            eprintln!(
                "hawser: waiting for a relay to check the group's name; with an id, this is queued at once"
            );
            if !session.await_relay().await {
                eprintln!(
                    "hawser: this goes by the name that the device has, which may be out of date"
                );
                break;
            }
        }
        Ok(())
    }

    /// Learns of new groups and new names, and returns whether it has. With no relay in reach the
    /// stored names must do. With one, a name that cannot be checked in time picks no group.
    async fn check(&self, session: &Session) -> Result<bool> {
        if direct::person_in(&self.group, session).await?.is_some() {
            // Nobody can take a person's handle, so there is no name to wait for.
            return session.try_catch_up(CatchUp::Welcomes).await.map(|_| true);
        }
        let is_id = |found: &[GroupId]| found.iter().any(|it| self.is_id_of(*it));
        let found = self.stored(session).await?;
        if is_id(&found) {
            return Ok(true);
        }
        let is_online = tokio::select! {
            is_online = session.try_catch_up(CatchUp::Welcomes) => is_online?,
            Ok(()) = offline::is_evident(&session.client), if !found.is_empty() => false,
        };
        if !is_online || is_id(&self.stored(session).await?) {
            return Ok(is_online);
        }
        let is_behind = |it: &Device| CatchUp::Names.pending(it).next().is_some();
        if session.client.inspect(is_behind).await? && !session.try_catch_up(CatchUp::Names).await?
        {
            let why = format!(
                "this device has yet to learn which group is \"{}\" now; an id needs no wait",
                self.group
            );
            return Err(Stop::Behind(why).into());
        }
        // The name may be in a message, if the device could not read it in its commit.
        let is_known =
            !self.stored(session).await?.is_empty() && self.renamed_rival(session).await?.is_none();
        Ok(is_known || session.try_catch_up(CatchUp::All).await?)
    }
}

/// What to tell the user of a group, if it may be a stranger's, or a contact's if she can be asked.
/// Scripts have been promised that those need no accepting.
fn unchosen(group: GroupId, can_ask: bool, me: &Device) -> Option<String> {
    let group = me.group(group)?;
    match group.request() {
        Some(request) => Some(format!("a request from {}", line(&request.adder.person))),
        None if !can_ask && !group.is_inherited(me.id()) => None,
        None => Some(match group.adder()? {
            it if it.account != me.account() => {
                format!("a group that {} added you to", line(&it.person))
            }
            _ => {
                format!("a group that you have not accepted, of {}", names(group.handles().iter()))
            }
        }),
    }
}

/// Whether the device has the name of every other group that its user is in.
fn knows_other_names(group: GroupId, me: &Device) -> bool {
    let is_nameless = |it: GroupView| match it.status() {
        Status::Removed => false,
        status => status == Status::Joining || it.has_missed_rename(),
    };
    let awaited = me.awaited_groups();
    !me.groups().filter(|it| it.id() != group).any(is_nameless)
        && awaited.groups.is_empty()
        && !awaited.more
        && !me.lacks_a_group()
}

fn may_be_going(group: &GroupView, device: &Device) -> bool {
    group.is_leaving(device.id()) || device.unread_age_ms(group.id()) > Some(device.kept_ms())
}

async fn ready_to_remove(group: GroupId, session: &Session) -> Result<GroupId> {
    freshen_if_out(group, |group, me| group.is_departing(me.id()), session).await?;
    session.connect().await;
    Ok(group)
}

async fn freshen_if_out(
    group: GroupId,
    is_going: fn(&GroupView, &Device) -> bool,
    session: &Session,
) -> Result<GroupId> {
    let is_out = move |me: &Device| {
        me.group(group).is_some_and(|it| it.status() == Status::Removed || is_going(&it, me))
    };
    if session.client.inspect(is_out).await? {
        session.freshen().await?;
    }
    Ok(group)
}

fn begins_id(wanted: &str, group: GroupId) -> bool {
    wanted.len() >= 6 && group.to_string().starts_with(wanted)
}

/// The groups that have this name, in any case, or an id that begins so.
pub(super) fn matching(device: &Device, typed: &str) -> Vec<GroupId> {
    let wanted = fold(typed);
    if let Ok(id) = wanted.parse() {
        return device
            .group(id)
            .iter()
            .map(GroupView::id)
            .filter(|it| !it.is_own_channel())
            .collect();
    }
    let fits = |group: &GroupView| {
        (!wanted.is_empty() && !group.id().is_direct() && fold(group.latest_name()) == wanted)
            || begins_id(&wanted, group.id())
    };
    let mut found = Vec::from_iter(device.groups().filter(fits));
    // The ids of two people's conversations begin alike, and the open one is meant.
    let has_ended = |it: &GroupView| it.direct_state() == Some(DirectState::Ended);
    found.sort_by_key(|it| (*it.id().generations().start(), has_ended(it)));
    found.dedup_by_key(|it| it.id().generations());
    // A restarted group has passed its name on.
    found.retain(|it| {
        begins_id(&wanted, it.id()) || it.restart().and_then(|it| it.successor()).is_none()
    });
    // `Maße` and `Masse` fit each other. Spelling decides only for a group that the user has chosen.
    let is_spelt = |it: &GroupView| it.latest_name().to_lowercase() == typed.to_lowercase();
    if found.iter().any(|it| is_spelt(it) && it.is_accepted()) {
        found.retain(is_spelt);
    }
    found.iter().map(GroupView::id).collect()
}

/// Records that the user means this group by this name, which she has accepted or given herself.
pub(super) async fn approve(group: GroupId, name: &str, session: &Session) -> Result<()> {
    Ok(session.client.set_mark(Mark::ApprovedName(group), tag(name, session).await?).await?)
}

/// Whether this is the name that the user last [approved](approve) for the group.
pub(super) async fn is_approved(group: GroupId, name: &str, session: &Session) -> Result<bool> {
    Ok(session.client.mark(Mark::ApprovedName(group)).await? == tag(name, session).await?)
}

/// A number for a name, which only this device can compute: Ed25519 signatures are deterministic.
async fn tag(name: &str, session: &Session) -> Result<u64> {
    let name = fold(name);
    let sign = move |it: &Device| it.identity().key().sign("hawser approved name", name.as_bytes());
    let signature = session.client.inspect(sign).await?;
    Ok(signature.iter().take(7).fold(0, |tag, byte| tag << 8 | u64::from(*byte)))
}
