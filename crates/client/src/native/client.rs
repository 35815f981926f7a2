//! The API.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use hawser_chat::timeline::{Entry, Kind, Operation, Position};
use hawser_device::{Announcement, CommandError, Device, GroupView, Intent, Listing, MessageId};
use hawser_protocol::wire::{Invitation, Payload, PlaceCursor, Policy, Reason};
use hawser_protocol::{Account, DeviceId, GroupId};
use tokio::sync::watch;

use super::driver::Opening;
use super::handle::Handle;
use super::session::Program;
use super::session::{Outgoing, Question, REFUSED_NAME};
use super::store::{End, RESTORED, Store};
use super::{Alerts, CatchUp, Error, Mark, Reader, Secret, State, reader};

/// How often the device is inspected for what no event tells of.
const GLANCE: Duration = Duration::from_millis(50);

/// How many entries are read at once, so that a long timeline does not hold up the device.
pub(super) const PAGE: usize = 1000;
/// What the notes that hold callers' bookmarks begin with.
const BOOKMARK: &str = "caller bookmark";

/// An open device. Clones share it, and it stays connected until the last is dropped.
#[derive(Clone)]
pub struct Client {
    pub(super) handle: Handle,
}

/// Stands for something that is on disk and will be done. See [`Client::outcome`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Ticket {
    /// Where.
    pub group: GroupId,
    /// What.
    pub operation: Operation,
}

impl Ticket {
    pub(super) fn of_message((group, id): (GroupId, MessageId)) -> Self {
        Self { group, operation: Operation::Message(id) }
    }
}

impl Client {
    /// Opens the device in `dir`, and starts connecting. It needs no network.
    pub async fn open(dir: impl AsRef<Path>, secret: Secret) -> Result<Self, Error> {
        Self::open_for(dir, secret, true).await
    }

    /// The same, for a caller that does or does not [await its
    /// intents](hawser_device::Config::awaits_intents).
    pub async fn open_for(
        dir: impl AsRef<Path>,
        secret: Secret,
        awaits_intents: bool,
    ) -> Result<Self, Error> {
        Self::open_as(Program::App, dir.as_ref(), secret, awaits_intents).await
    }

    /// The same for the command line, whose failed removals are kept apart from programs'.
    pub async fn open_for_command_line(
        dir: impl AsRef<Path>,
        secret: Secret,
        awaits_intents: bool,
    ) -> Result<Self, Error> {
        Self::open_as(Program::CommandLine, dir.as_ref(), secret, awaits_intents).await
    }

    async fn open_as(
        program: Program,
        dir: &Path,
        secret: Secret,
        awaits_intents: bool,
    ) -> Result<Self, Error> {
        let opening = Opening { dir: dir.into(), secret, enrol: None, awaits_intents, program };
        Ok(Self { handle: Handle::start(opening).await? })
    }

    /// Stops, for every clone, and returns once the device is free. If it is connected, it first
    /// [catches up on what is overdue](Self::catch_up_on_overdue). Dropping it does not.
    pub async fn close(self) {
        self.handle.stop().await;
    }

    /// How the client stands, now and as that changes.
    pub fn state(&self) -> watch::Receiver<State> {
        self.handle.state.clone()
    }

    /// Looks at the device: its identity, its groups, their members and what is unsent.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Device) -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.handle.command(|session, _| Ok(look(&session.device))).await
    }

    /// Looks at one of its groups.
    pub async fn inspect_group<T: Send + 'static>(
        &self,
        group: GroupId,
        look: impl FnOnce(GroupView) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let seen = self.inspect(move |device| device.group(group).map(look)).await?;
        Ok(seen.ok_or(CommandError::UnknownGroup)?)
    }

    /// Waits until the device has joined and read all that its relay held when it connected.
    pub async fn catch_up(&self) -> Result<(), Error> {
        self.catch_up_on(CatchUp::All).await
    }

    /// The same, for only a part of that.
    pub async fn catch_up_on(&self, on: CatchUp) -> Result<(), Error> {
        let asking = self.handle.ask(move |session, reply| {
            let now_ms = session.now_ms();
            on.begin(&mut session.device, now_ms);
            // A lookup of nobody is answered as late as any other, and needs no attestation.
            Question::Seats(session.device.lookup("", false, now_ms), on, reply)
        });
        asking.await?;
        if matches!(on, CatchUp::All | CatchUp::Keys) && self.may_be_restored().await? {
            self.handle.read(|store| store.set_note(RESTORED, 0)).await?;
        }
        Ok(())
    }

    /// See [`Device::set_open_group`].
    pub async fn set_open_group(&self, group: Option<GroupId>) -> Result<(), Error> {
        let opening = self.run(move |device, now_ms| {
            device.set_open_group(group, now_ms);
            Ok(())
        });
        opening.await
    }

    /// Whether the device's files may have been put back from a backup since it last
    /// [caught up](Self::catch_up). It misses a group's new messages until it has rejoined that.
    pub async fn may_be_restored(&self) -> Result<bool, Error> {
        self.handle.read(|store| Ok(store.note(RESTORED)? == Some(1))).await
    }

    /// Makes a group, which can be used at once, and [adds](Device::create_shared_group) this person's other devices.
    pub async fn create_group(&self, name: &str, policy: Policy) -> Result<Ticket, Error> {
        let name = name.to_owned();
        let group =
            self.run(move |device, now| device.create_shared_group(&name, policy, now)).await?;
        Ok(Ticket { group, operation: Operation::Creation })
    }

    /// Queues a message. Every member gets it once, after this device's earlier ones. A text with no
    /// lifetime gets the one that is [set](super::Preference::LifetimeS), and a [draft](super::Draft) can be exempt.
    pub async fn send(&self, group: GroupId, payload: &Payload) -> Result<Ticket, Error> {
        self.queue(group, None, payload.clone().into()).await
    }

    /// Like [`Self::send`], but a repeat with the same `key` sends nothing, and returns the first
    /// ticket. So a caller that may be killed before it notes the answer can simply repeat.
    /// A repeat with other words or another file is refused. A message that failed as the device
    /// was no longer in the group is queued anew. A key holds in all the groups of a
    /// [conversation](Device::conversation). Keys are kept for good, and are not sealed.
    pub async fn send_once(
        &self,
        group: GroupId,
        key: &str,
        payload: &Payload,
    ) -> Result<Ticket, Error> {
        self.queue(group, Some(key), payload.clone().into()).await
    }

    /// Queues messages in one transaction, each with a key as in [`Self::send_once`] or without.
    /// It stops at the first that is turned down, whose error is then the last result.
    pub async fn send_all(
        &self,
        group: GroupId,
        messages: Vec<(Option<String>, Payload)>,
    ) -> Result<Vec<Result<Ticket, Error>>, Error> {
        self.queue_all(group, messages).await
    }

    /// Makes an [edit](hawser_device::Label::edit) of a group's name or topic. Only an admin may, if it has any.
    pub async fn rename(&self, group: GroupId, name: &str) -> Result<Ticket, Error> {
        let name = name.to_owned();
        let renaming =
            self.handle.command(move |session, store| session.rename(store, group, &name));
        Ok(Ticket { group, operation: Operation::Intent(renaming.await?) })
    }

    /// Asks to add, remove, leave, rotate or change the policy.
    pub async fn request_change(&self, group: GroupId, intent: Intent) -> Result<Ticket, Error> {
        let requesting =
            self.handle.command(move |session, _| session.request_change(group, intent));
        Ok(Ticket { group, operation: Operation::Intent(requesting.await?) })
    }

    /// See [`Device::look_for_members`].
    pub async fn look_for_members(&self, group: GroupId, people: Vec<String>) -> Result<(), Error> {
        self.run(move |device, now| device.look_for_members(group, people, now)).await
    }

    /// See [`Device::look_ahead`].
    pub async fn look_ahead(&self) -> Result<(), Error> {
        self.run(move |device, now| {
            device.look_ahead(now);
            Ok(())
        })
        .await
    }

    /// See [`Device::prepare_to_send`].
    pub async fn prepare_to_send(&self, group: GroupId) -> Result<(), Error> {
        self.run(move |device, now| device.prepare_to_send(group, now)).await
    }

    /// See [`Device::dismiss_failed_removal`].
    pub async fn dismiss_failed_removal(&self, group: GroupId) -> Result<(), Error> {
        self.handle
            .command(move |session, _| {
                session.dismiss_failed_removal(group);
                Ok(())
            })
            .await
    }

    /// See [`Device::confirm`].
    pub async fn confirm(&self, group: GroupId, unverified_rejoin: u32) -> Result<(), Error> {
        self.run(move |device, now| device.confirm(group, unverified_rejoin, now)).await
    }

    /// See [`Device::accept`].
    pub async fn accept(&self, group: GroupId) -> Result<(), Error> {
        self.run(move |device, now| device.accept(group, now)).await
    }

    /// See [`Device::decline`]. What was stored of a request is erased, even if this device has only its
    /// [earlier messages](Self::seatless).
    pub async fn decline(&self, group: GroupId) -> Result<(), Error> {
        self.handle.command(move |session, _| session.decline(group)).await
    }

    /// See [`Device::retry_group`].
    pub async fn retry_group(&self, group: GroupId) -> Result<(), Error> {
        self.run(move |device, now| device.retry_group(group, now)).await
    }

    /// Waits until the relays have saved what a ticket stands for, and returns the entry that
    /// says so. It is done whether or not anyone waits.
    pub async fn outcome(&self, ticket: Ticket) -> Result<Entry, Error> {
        let ending = move |store: &Store| store.ending(ticket.group, ticket.operation);
        match self.handle.read_until(ending).await? {
            Entry { kind: Kind::Failed { reason, .. }, .. } => Err(Error::Refused(reason)),
            Entry { kind: Kind::Partial { reason }, .. } => Err(Error::Partial(reason)),
            Entry { kind: Kind::Unknown { reason, .. }, .. } => Err(Error::Unknown(reason)),
            entry => Ok(entry),
        }
    }

    /// Searches the directory for a person's devices, or those of all whose names begin so.
    pub async fn lookup(&self, person: &str, prefix: bool) -> Result<Listing, Error> {
        let person = person.to_owned();
        let asking = self.handle.ask(move |session, reply| {
            Question::Lookup(session.device.lookup(&person, prefix, session.now_ms()), reply)
        });
        asking.await
    }

    /// The groups that the relay says this person is an admin of, on any device or with none.
    pub async fn administered_groups(&self) -> Result<BTreeSet<GroupId>, Error> {
        let look = |it: &Device| Vec::from_iter(it.device_list().devices().iter().map(|it| it.id));
        let devices = self.inspect(look).await?.into_iter().chain([DeviceId::default()]);
        let mut pages =
            Vec::from_iter(devices.map(|device| PlaceCursor { device, ..<_>::default() }));
        let mut groups = BTreeSet::new();
        while let Some(from) = pages.pop() {
            let asking = self.handle.ask(move |session, reply| {
                Question::Lookup(session.device.lookup_administered(from, session.now_ms()), reply)
            });
            let Listing { administered, next_place, .. } = asking.await?;
            groups.extend(administered);
            pages.extend(next_place.map(|it| *it));
        }
        Ok(groups)
    }

    /// The account that a handle selects, with all its devices and invitations.
    pub async fn account(&self, person: &str) -> Result<Option<Account>, Error> {
        let list = self.lookup(person, false).await?.list;
        Ok(list.and_then(|it| Account::replay(it.account, &it.entries).ok()))
    }

    /// An invitation for another device of this person, to be used within this time.
    pub async fn sponsor(&self, within: Duration) -> Result<Invitation, Error> {
        let within_ms = within.as_millis().try_into().unwrap_or(u64::MAX);
        self.run(move |device, now| Ok(device.sponsor(within_ms, now))).await
    }

    /// Ends one of this person's devices for good, and waits until the relays have saved that.
    /// This device's own revocation is refused if it meets an [obstacle](Device::own_revocation_obstacle).
    pub async fn revoke(&self, device: DeviceId) -> Result<(), Error> {
        let asking = self.handle.ask(move |session, reply| {
            session.device.revoke(device, session.now_ms());
            Question::Revoke(device, reply)
        });
        let is_stuck =
            move |it: &Device| it.id() == device && it.own_revocation_obstacle().is_some();
        let obstacle = async {
            loop {
                super::handle::sleep(GLANCE).await;
                if self.inspect(is_stuck).await?
                    && let Some(why) = self.run(|it, _| Ok(it.call_off_own_revocation())).await?
                {
                    return Err(Error::Refused(why.detail));
                }
            }
        };
        let ended = tokio::select! {
            biased;
            ended = asking => ended,
            ended = obstacle => ended,
        };
        match ended {
            // A relay may close this device's connection before it has answered.
            Err(Error::Rejected(denial))
                if denial.reason == Reason::Revoked
                    && self.inspect(Device::id).await? == device =>
            {
                Ok(())
            }
            ended => ended,
        }
    }

    /// [Refuses](Device::check_sibling) a device that is not this person's. One that the relays list
    /// as hers may have yet to reach this device's own list.
    pub(super) async fn await_sibling(&self, other: DeviceId) -> Result<(), Error> {
        let is_unlisted = move |it: &Device| {
            let is_unlisted = it.check_valid().is_ok() && it.device_list().device(other).is_none();
            is_unlisted.then(|| it.person().to_owned())
        };
        while let Some(me) = self.inspect(is_unlisted).await?
            && self.lookup(&me, false).await?.devices.iter().any(|it| it.device == other)
        {
            super::handle::sleep(GLANCE).await;
        }
        Ok(self.inspect(move |it| it.check_sibling(other)).await??)
    }

    /// [Adds](Device::share_with) another of this person's devices to this one's groups. It waits for
    /// that device's key packages, and returns the additions. They are made whether or not it waits.
    pub async fn share_with(&self, other: DeviceId) -> Result<Vec<Ticket>, Error> {
        self.await_sibling(other).await?;
        self.run(move |device, now_ms| device.share_with(other, now_ms)).await?;
        let look = move |device: &Device| {
            let ending = device.device_list().device(other).and_then(|it| it.ended);
            match (device.rejection(), ending) {
                (Some(denial), _) => Err(Error::Rejected(denial.clone())),
                (None, Some((ending, _))) => Err(Error::Refused(ending.denial(other).detail)),
                (None, None) => Ok(device.shared_with(other)),
            }
        };
        loop {
            if let Some(additions) = self.inspect(look).await?? {
                let ticket = |(group, id)| Ticket { group, operation: Operation::Intent(id) };
                return Ok(additions.into_iter().map(ticket).collect());
            }
            super::handle::sleep(GLANCE).await;
        }
    }

    /// Sets the name that others see beside this person's handle, and waits until that is saved.
    pub async fn set_display_name(&self, name: &str) -> Result<(), Error> {
        let name = name.to_owned();
        let asking = self.handle.ask(move |session, reply| {
            session.device.set_display_name(&name, session.now_ms());
            Question::Name(reply)
        });
        asking.await
    }

    /// Whether a display name has been refused with nobody waiting for it, since this was last asked.
    pub async fn take_refused_name(&self) -> Result<bool, Error> {
        let taking = self.handle.read(|store| match store.note(REFUSED_NAME)? {
            Some(1) => store.set_note(REFUSED_NAME, 0).map(|()| true),
            _ => Ok(false),
        });
        taking.await
    }

    /// The user has seen these [announcements](Device::announcements).
    pub async fn dismiss_announcements(&self, shown: Vec<Announcement>) -> Result<(), Error> {
        self.run(move |device, _| {
            device.dismiss_announcements(&shown);
            Ok(())
        })
        .await
    }

    /// Follows the timeline of one group, or of all, from just after a position.
    pub fn follow(&self, group: Option<GroupId>, after: Position) -> Reader {
        Reader::new(self.handle.clone(), group, after)
    }

    /// What a [`Reader`] at a position would yield next: at least one entry, and at most a few
    /// hundred. The caller keeps the position, so it loses nothing by dropping an answer. Messages
    /// whose time is up are erased first. [Earlier history](hawser_chat::earlier) is no news, and is left out.
    pub async fn next_entries(
        &self,
        group: Option<GroupId>,
        after: Position,
    ) -> Result<Vec<(Position, Entry)>, Error> {
        let after = after.max(self.handle.read(Store::floor).await?);
        let mut end = after;
        loop {
            end = self.caught_up_past(group, end).await?;
            let mut page = reader::page(&self.handle, group, after, end).await?;
            let timed = page.iter().filter(|(_, entry)| entry.has_lifetime());
            let timed = BTreeSet::from_iter(timed.map(|(_, entry)| entry.group));
            for &group in &timed {
                self.erase_expired_in(group).await?;
            }
            if !timed.is_empty() {
                page = reader::page(&self.handle, group, after, end).await?;
            }
            if !page.is_empty() {
                return Ok(page);
            }
        }
    }

    /// The timeline's last position.
    pub async fn newest(&self) -> Result<Position, Error> {
        self.handle.read(Store::newest).await
    }

    /// Waits until the timeline has grown past a position, and is not in the middle of a backlog of
    /// this group, or of any. Returns its last position.
    pub async fn caught_up_past(
        &self,
        group: Option<GroupId>,
        after: Position,
    ) -> Result<Position, Error> {
        reader::caught_up_past(&self.handle, group, after).await
    }

    /// The entries after a position that say of an operation that it did not succeed, and the last
    /// position that was searched.
    pub async fn failures_after(&self, after: Position) -> Result<(Vec<Entry>, Position), Error> {
        let search = move |store: &Store| {
            let (mut failures, mut after, end) = (Vec::new(), after, store.newest()?);
            while after < end {
                let page = store.endings(after + 1..=end, PAGE)?;
                after = page.last().map_or(end, |(position, _)| *position);
                failures.extend(page.into_iter().map(|(_, entry)| entry).filter(|it| {
                    matches!(
                        it.kind,
                        Kind::Failed { .. } | Kind::Partial { .. } | Kind::Unknown { .. }
                    )
                }));
            }
            Ok((failures, after))
        };
        self.handle.read(search).await
    }

    /// The first `limit` entries after a position, without waiting for more.
    pub async fn entries_after(
        &self,
        group: Option<GroupId>,
        after: Position,
        limit: usize,
    ) -> Result<Vec<(Position, Entry)>, Error> {
        let range = after.saturating_add(1)..Position::MAX;
        self.handle.read(move |store| store.entries(group, range, End::Oldest, limit)).await
    }

    /// The last `limit` entries before a position, oldest first.
    pub async fn entries_before(
        &self,
        group: Option<GroupId>,
        before: Position,
        limit: usize,
    ) -> Result<Vec<(Position, Entry)>, Error> {
        self.handle.read(move |store| store.entries(group, 0..before, End::Newest, limit)).await
    }

    /// Follows all groups from just after a position, for what is worth a notification.
    pub async fn alerts(&self, after: Position) -> Result<Alerts, Error> {
        Ok(Alerts::new(self.handle.clone(), self.person().await?, after))
    }

    /// Where the bookmark of this name was last set, or 0.
    pub async fn bookmark(&self, name: &str) -> Result<Position, Error> {
        let note = format!("{BOOKMARK}/{name}");
        self.handle.read(move |store| Ok(store.note(&note)?.unwrap_or_default())).await
    }

    /// Saves how far a reader has come.
    pub async fn set_bookmark(&self, name: &str, position: Position) -> Result<(), Error> {
        let note = format!("{BOOKMARK}/{name}");
        self.handle.read(move |store| store.set_note(&note, position)).await
    }

    /// Where a mark stands, or 0. No bookmark is a mark, whatever its name.
    pub async fn mark(&self, mark: Mark) -> Result<Position, Error> {
        self.handle.read(move |store| Ok(store.note(&mark.note())?.unwrap_or_default())).await
    }

    /// Moves a mark.
    pub async fn set_mark(&self, mark: Mark, position: Position) -> Result<(), Error> {
        self.handle.read(move |store| store.set_note(&mark.note(), position)).await
    }

    async fn person(&self) -> Result<String, Error> {
        self.inspect(|device| device.person().to_owned()).await
    }

    pub(super) async fn queue(
        &self,
        group: GroupId,
        key: Option<&str>,
        message: Outgoing,
    ) -> Result<Ticket, Error> {
        let key = key.map(String::from);
        self.handle
            .command(move |session, store| {
                session.send(store, group, key.as_deref(), message).map(Ticket::of_message)
            })
            .await
    }

    pub(super) async fn queue_all(
        &self,
        group: GroupId,
        messages: Vec<(Option<String>, impl Into<Outgoing> + Send + 'static)>,
    ) -> Result<Vec<Result<Ticket, Error>>, Error> {
        let queueing = self.handle.command(move |session, store| {
            let mut results = Vec::new();
            for (key, message) in messages {
                results.push(
                    session
                        .send(store, group, key.as_deref(), message.into())
                        .map(Ticket::of_message),
                );
                if let Some(Err(_)) = results.last() {
                    break;
                }
            }
            Ok(results)
        });
        queueing.await
    }

    pub(super) async fn run<T: Send + 'static>(
        &self,
        command: impl FnOnce(&mut Device, u64) -> Result<T, CommandError> + Send + 'static,
    ) -> Result<T, Error> {
        let running = self.handle.command(|session, _| {
            let now_ms = session.now_ms();
            Ok(command(&mut session.device, now_ms)?)
        });
        running.await
    }
}
