//! The one object that other languages hold.

use hawser_client::native::{self, Draft, Enrolment, Error, Preference, Ticket, describe_file};
use hawser_client::{Announcement, Device, GroupView, Intent, Label, Peer, Person};
use hawser_protocol::wire::{Policy, Text};
use hawser_protocol::{DeviceId, GroupId};

use crate::error::HawserError;
use crate::event::{Event, Outcome};
use crate::group::Group;
use crate::ids::not_an_id;
use crate::message::Message;
use crate::status::Connection;
use crate::wakeups::call;

type Result<T> = std::result::Result<T, HawserError>;

/// An app's user goes on typing while a removal is under way.
const AWAITS_INTENTS: bool = false;

/// What a device's database is sealed with. Without it, the database is lost.
#[derive(uniffi::Enum)]
pub enum Secret {
    /// A file of random bytes, which enrolling makes if need be.
    KeyFile {
        /// Keep it out of the backups that hold the device's folder.
        path: String,
    },
    /// A passphrase, which is stretched with Argon2id.
    Passphrase {
        /// Its case matters.
        words: String,
    },
}

impl From<Secret> for native::Secret {
    fn from(secret: Secret) -> Self {
        match secret {
            Secret::KeyFile { path } => Self::KeyFile(path.into()),
            Secret::Passphrase { words } => Self::Passphrase(words.into()),
        }
    }
}

/// An open device, which stays connected until it is stopped or dropped. Any thread may use it.
///
/// A call that returns a ticket has saved its request on the device, online or not. Waiting for the
/// relays has no time limit, and every call may be cancelled, which does not take a request back.
#[derive(uniffi::Object)]
pub struct Client(pub(crate) native::Client);

// Only starting needs a runtime. The other calls wait on channels to the client's own thread.
#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Makes a device in a folder from an invitation or a link, and returns once others can add it.
    /// If this is interrupted, repeat it. The relays of `region` are tried first.
    #[uniffi::constructor(default(passcode = None, region = None))]
    pub async fn enrol(
        folder: String,
        secret: Secret,
        invitation: String,
        passcode: Option<String>,
        region: Option<String>,
    ) -> Result<Self> {
        let enrolment = Enrolment::parse(&invitation, passcode.as_deref(), region.as_deref())?;
        let enrolling =
            native::Client::enrol_for(folder, secret.into(), enrolment, AWAITS_INTENTS, drop);
        Ok(Self(call(enrolling).await?))
    }

    /// Opens the device in a folder, and starts connecting. It needs no network.
    #[uniffi::constructor]
    pub async fn open(folder: String, secret: Secret) -> Result<Self> {
        Ok(Self(call(native::Client::open_for(folder, secret.into(), AWAITS_INTENTS)).await?))
    }
}

// The device and its account.
#[uniffi::export]
impl Client {
    /// Disconnects, and returns once the folder is free. What is queued goes out after the next open.
    /// While connected, it first fetches unread messages that are over an hour old, or has the relays hold them.
    pub async fn stop(&self) {
        let closing = async {
            self.0.clone().close().await;
            Ok(())
        };
        drop(call(closing).await);
    }

    /// This device.
    pub async fn me(&self) -> Result<Peer> {
        call(self.0.inspect(|device| device.identity().certificate().clone().into())).await
    }

    /// Whether a later invitation of the user's was used before this device's own. It then joins
    /// their present groups only through another of their devices, or a member who may add people.
    /// Ask after enrolling.
    pub async fn is_passed_over(&self) -> Result<bool> {
        call(self.0.inspect(Device::is_passed_over)).await
    }

    /// How the client stands. Given an earlier answer, it waits until there is another.
    #[uniffi::method(default(previous = None))]
    pub async fn connection(&self, previous: Option<Connection>) -> Result<Connection> {
        let mut state = self.0.state();
        let changed = state.wait_for(|it| Some(it.into()) != previous);
        call(async { Ok((&*changed.await.map_err(|_| Error::Stopped)?).into()) }).await
    }

    /// Waits until the device has joined and read all that its relay held when it connected.
    pub async fn catch_up(&self) -> Result<()> {
        call(self.0.catch_up()).await
    }

    /// Says which group the user is looking at, if any, so that its backlog comes first.
    pub async fn set_open_group(&self, group: Option<GroupId>) -> Result<()> {
        call(self.0.set_open_group(group)).await
    }

    /// What the user has yet to be told about their account.
    pub async fn announcements(&self) -> Result<Vec<Announcement>> {
        call(self.0.inspect(Device::announcements)).await
    }

    /// The user has seen these.
    pub async fn dismiss_announcements(&self, shown: Vec<Announcement>) -> Result<()> {
        call(self.0.dismiss_announcements(shown)).await
    }

    /// Ends one of the user's devices for good, and waits until the relays have saved that.
    pub async fn revoke(&self, device: DeviceId) -> Result<()> {
        if device == DeviceId::default() {
            return Err(not_an_id(""));
        }
        call(self.0.revoke(device)).await
    }

    /// Waits until the relays have saved a request. It is carried out whether or not anyone waits.
    pub async fn outcome(&self, ticket: Ticket) -> Result<Outcome> {
        Ok(call(self.0.outcome(ticket)).await?.into())
    }
}

// Groups and members.
#[uniffi::export]
impl Client {
    /// Every group that the device knows, with requests, those that it has left, and those of which it
    /// has only earlier messages.
    pub async fn groups(&self) -> Result<Vec<Group>> {
        let seatless = call(self.0.seatless()).await?;
        let list = |device: &Device| {
            let seatless =
                seatless.into_iter().filter(|it| device.groups().all(|listed| listed.id() != it.0));
            device.groups().map(Group::from).chain(seatless.map(Group::from)).collect()
        };
        call(self.0.inspect(list)).await
    }

    /// Everybody in a group: each device, and then each person who has none there, with an empty
    /// `device`. Those have yet to enrol or have lost their last, and join with their next unless removed.
    pub async fn members(&self, group: GroupId) -> Result<Vec<Peer>> {
        let absent =
            |Person { account, person }| Peer { device: DeviceId::default(), account, person };
        let everybody = move |it: GroupView| {
            it.members().into_iter().chain(it.awaited().into_iter().map(absent)).collect()
        };
        call(self.0.inspect_group(group, everybody)).await
    }

    /// Makes a group, which can be used at once: its id is in the ticket. The user is its admin.
    /// Anyone in it may add and post, and only admins may remove.
    pub async fn create_group(&self, name: String) -> Result<Ticket> {
        Label::check_edit(Label::parse(&name).name).map_err(|it| Error::Command(it.into()))?;
        call(self.0.create_group(&name, Policy::default())).await
    }

    /// The user's one direct conversation with this person, which is started if there is none. It is a
    /// group of those two only, and can be used at once.
    pub async fn open_direct(&self, person: String) -> Result<GroupId> {
        call(self.0.open_direct(&person)).await
    }

    /// Adds people by their handles, with all their devices. They can read what is sent after this.
    pub async fn add(&self, group: GroupId, people: Vec<String>) -> Result<Ticket> {
        call(self.0.request_change(group, Intent::AddPeople(people))).await
    }

    /// Removes these members, with all their owners' other devices, but never this device.
    /// They cannot read what is sent after this: if it fails, so do those messages.
    pub async fn remove(&self, group: GroupId, members: Vec<Peer>) -> Result<Ticket> {
        let people = members.into_iter().map(|member| member.person).collect();
        call(self.0.request_change(group, Intent::RemovePeople(people))).await
    }

    /// Lets messages go again, once the user has been told that a removal has failed.
    pub async fn dismiss_failed_removal(&self, group: GroupId) -> Result<()> {
        call(self.0.dismiss_failed_removal(group)).await
    }

    /// Takes this device out of a group, once its messages are saved.
    pub async fn leave(&self, group: GroupId) -> Result<Ticket> {
        call(self.0.request_change(group, Intent::Leave)).await
    }

    /// Accepts a group to which a stranger has added the device. Sending there does the same.
    pub async fn accept(&self, group: GroupId) -> Result<()> {
        call(self.0.accept(group)).await
    }

    /// Takes all the user's devices out of such a group, and erases what this one stored of it.
    pub async fn decline(&self, group: GroupId) -> Result<()> {
        call(self.0.decline(group)).await
    }

    /// The user has seen the strangers of the unverified rejoin with this number, and trusts them.
    pub async fn confirm(&self, group: GroupId, number: u32) -> Result<()> {
        call(self.0.confirm(group, number)).await
    }
}

// Messages and files.
#[uniffi::export]
impl Client {
    /// Queues a message, which every member gets once, after those of calls that began earlier.
    /// Calls that run together share one write to the disk.
    ///
    /// A repeat with the same `once` sends nothing, and returns the first ticket. Those keys are kept
    /// for good, and are not sealed. With a lifetime, members erase it so long after reading it.
    /// Without one it has the lifetime that `hawser disappear` has set, if any. With 0 it stays.
    #[uniffi::method(default(reply_to = None, lifetime_s = None, once = None))]
    pub async fn send(
        &self,
        group: GroupId,
        text: String,
        reply_to: Option<u64>,
        lifetime_s: Option<u32>,
        once: Option<String>,
    ) -> Result<Ticket> {
        let draft = Draft { text: words(text, reply_to), lifetime_s, file: None };
        call(self.0.send_draft(group, once.as_deref(), draft)).await
    }

    /// Queues a message with a file. Later messages to the group wait behind it.
    #[uniffi::method(default(caption = "", reply_to = None, lifetime_s = None, once = None))]
    #[expect(clippy::too_many_arguments, reason = "callers name the optional ones")]
    pub async fn send_file(
        &self,
        group: GroupId,
        name: String,
        content: Vec<u8>,
        caption: String,
        reply_to: Option<u64>,
        lifetime_s: Option<u32>,
        once: Option<String>,
    ) -> Result<Ticket> {
        let file = Some(describe_file(name.as_ref(), &content));
        let text = Text { file, ..words(caption, reply_to) };
        let draft = Draft { text, lifetime_s, file: Some(content.into()) };
        call(self.0.send_draft(group, once.as_deref(), draft)).await
    }

    /// The file of the message at this position, from the device's copy or else from the relays.
    /// A disappearing one's lifetime starts once it has been both fetched and marked as read.
    pub async fn fetch_file(&self, position: u64) -> Result<Vec<u8>> {
        call(self.0.file(position)).await
    }

    /// Waits until there are events after a position, in one group or in any, and returns the first
    /// few hundred in order. They are stored, so a slow reader holds nothing up and misses nothing.
    #[uniffi::method(default(group = None))]
    pub async fn events(&self, after: u64, group: Option<GroupId>) -> Result<Vec<Event>> {
        Ok(call(self.0.next_entries(group, after)).await?.into_iter().map(Event::from).collect())
    }

    /// The position of the last event.
    pub async fn newest(&self) -> Result<u64> {
        call(self.0.newest()).await
    }

    /// Where the bookmark of this name was last set, or 0.
    pub async fn bookmark(&self, name: String) -> Result<u64> {
        call(self.0.bookmark(&name)).await
    }

    /// Saves how far a reader of events has come.
    pub async fn set_bookmark(&self, name: String, position: u64) -> Result<()> {
        call(self.0.set_bookmark(&name, position)).await
    }

    /// A group's messages before a position as they now read, newest first: those that hold these
    /// words, or all.
    #[uniffi::method(default(limit = 50, before = None, words = None))]
    pub async fn history(
        &self,
        group: GroupId,
        limit: u32,
        before: Option<u64>,
        words: Option<String>,
    ) -> Result<Vec<Message>> {
        let mut search = self.0.search(group, words.as_deref()).before(before.unwrap_or(u64::MAX));
        let mut messages = Vec::new();
        while messages.len() < limit as usize
            && let Some(item) = call(search.next()).await?
        {
            messages.extend(Message::of(&item));
        }
        Ok(messages)
    }

    /// The message in this record as it now reads, unless the device lacks it or it has disappeared.
    pub async fn message(&self, group: GroupId, record: u64) -> Result<Option<Message>> {
        Ok(call(self.0.message(group, record)).await?.as_ref().and_then(Message::of))
    }

    /// How many of other people's messages wait to be read.
    pub async fn unread(&self, group: GroupId) -> Result<u64> {
        Ok(call(self.0.unread(group)).await?.count as u64)
    }

    /// The user has been shown the message at this position, and all that were unread before it. That
    /// starts disappearing messages' lifetimes. One that she has read on another device is no longer
    /// unread, so give its own position once it has been shown here.
    pub async fn mark_read(&self, group: GroupId, position: u64) -> Result<()> {
        call(self.0.set_preference(group, Preference::Read(position))).await
    }

    /// Erases the messages that have disappeared from the disk. No call returns them meanwhile.
    pub async fn erase_expired(&self) -> Result<()> {
        call(self.0.erase_expired()).await
    }
}

fn words(body: String, reply_to: Option<u64>) -> Text {
    Text { body, reply_to: reply_to.unwrap_or(0), ..Text::default() }
}
