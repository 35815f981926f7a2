//! One device's side of the story.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_client::{Event, Failure, FetchId, GroupEvent, Intent, Outcome, Via};
use hawser_protocol::wire::Attachment;
use hawser_protocol::{DeviceId, GroupId};

use crate::coverage::Coverage;

pub(crate) struct Diary {
    pub(crate) device: DeviceId,
    /// The commands that it took, less those that a crash undid before they were saved.
    pub(crate) commands: Vec<Command>,
    /// The files that it was told to fetch, less those that a crash cut short.
    pub(crate) fetches: Vec<Fetch>,
    /// What it saved or showed, each with the latest time that a sound clock then showed.
    pub(crate) events: Vec<(u64, Event)>,
    /// The places there of the rejections that a cold start accounts for.
    pub(crate) due_rejections: BTreeSet<usize>,
    /// The seats that have been offered to it since it last crashed, by their first records.
    pub(crate) offers: BTreeSet<(GroupId, u64)>,
    /// Its owner has tried to revoke it, so it is owed nothing more.
    pub(crate) revoked: bool,
    /// When its owner first tried that, if the run has noted it.
    pub(crate) revoked_ms: Option<u64>,
    /// When its term ran out, if a relay has turned it away for that.
    pub(crate) expired_ms: Option<u64>,
    /// Its store has been put back from a backup, which lacks these messages.
    pub(crate) restored: bool,
    pub(crate) ghosts: Vec<Bytes>,
    /// The messages that had waited for a removal which failed, when a backup was put back.
    pub(crate) given_up: BTreeSet<(GroupId, u64)>,
    /// The intents that named people, and are judged as if they had named those people's devices.
    pub(crate) by_name: BTreeSet<(GroupId, u64)>,
    /// The attackers' requests that its user has accepted.
    pub(crate) accepted: BTreeSet<GroupId>,
    /// The groups that its user has walked out of, in which it is owed nothing more.
    pub(crate) declined: BTreeSet<GroupId>,
    /// The groups in which it counted delayed messages when it was last checked.
    pub(crate) delaying: BTreeSet<GroupId>,
    /// The bytes of Records and Entries that it has been sent, for each group of an attacker's.
    pub(crate) downloaded: BTreeMap<GroupId, usize>,
}

pub(crate) struct Command {
    pub(crate) group: GroupId,
    /// The message's id, or the intent's.
    pub(crate) id: u64,
    pub(crate) order: Order,
}

pub(crate) struct Fetch {
    pub(crate) id: FetchId,
    pub(crate) file: Attachment,
    /// The time of its message.
    pub(crate) logged_ms: u64,
}

pub(crate) enum Order {
    Create,
    Send(Bytes),
    /// With the last epoch that the device had shown by then.
    Intent(Intent, u64),
}

impl Diary {
    pub(crate) fn new(device: DeviceId) -> Self {
        Self {
            device,
            commands: Vec::new(),
            fetches: Vec::new(),
            events: Vec::new(),
            due_rejections: BTreeSet::new(),
            offers: BTreeSet::new(),
            revoked: false,
            revoked_ms: None,
            expired_ms: None,
            restored: false,
            given_up: BTreeSet::new(),
            ghosts: Vec::new(),
            by_name: BTreeSet::new(),
            accepted: BTreeSet::new(),
            declined: BTreeSet::new(),
            delaying: BTreeSet::new(),
            downloaded: BTreeMap::new(),
        }
    }

    /// Whether it is owed nothing more in this group.
    pub(super) fn has_quit(&self, group: GroupId) -> bool {
        self.revoked || self.declined.contains(&group)
    }

    /// A fetch is not saved, so a crash ends it without a word.
    pub(crate) fn forget_fetches(&mut self) {
        let events = || self.events.iter().map(|(_, event)| event);
        self.fetches.retain(|it| {
            events().any(|event| matches!(event, Event::Fetched { id, .. } if *id == it.id))
        });
    }

    pub(super) fn groups(&self) -> BTreeSet<GroupId> {
        let seen = self.events.iter().filter_map(|(_, event)| match event {
            Event::Group(group, _) => Some(*group),
            _ => None,
        });
        seen.chain(self.commands.iter().map(|command| command.group)).collect()
    }

    pub(crate) fn seen_in(&self, group: GroupId) -> impl Iterator<Item = (u64, &GroupEvent)> {
        self.events.iter().filter_map(move |(time_ms, event)| match event {
            Event::Group(id, event) if *id == group => Some((*time_ms, event)),
            _ => None,
        })
    }

    pub(crate) fn epoch_in(&self, group: GroupId) -> u64 {
        let entered = self.seen_in(group).filter_map(|(_, event)| match event {
            GroupEvent::Entered(entered) => Some(entered.epoch),
            _ => None,
        });
        entered.last().unwrap_or(0)
    }

    pub(super) fn told_in(&self, group: GroupId) -> impl Iterator<Item = &Command> {
        self.commands.iter().filter(move |command| command.group == group)
    }

    pub(crate) fn count(&self, coverage: &mut Coverage) {
        let mut entered = BTreeSet::new();
        for (_, event) in &self.events {
            match event {
                Event::Group(group, GroupEvent::Entered(it)) => {
                    _ = entered.insert((group, it.epoch))
                }
                Event::Group(group, GroupEvent::Received(it))
                    if !entered.contains(&(group, it.epoch)) =>
                {
                    coverage.hit("recovery: a message of a missed epoch is read");
                }
                _ => {}
            }
            match event {
                Event::Group(_, event) => self.count_in_group(event, coverage),
                Event::Connected { .. } => coverage.hit("device: connections"),
                Event::Fetched { result: Ok(_), .. } => coverage.hit("device: files fetched"),
                Event::Fetched { .. } => coverage.hit("device: files found expired"),
                Event::Revoked { .. } => coverage.hit("device: revocations"),
                _ => {}
            }
        }
    }

    fn count_in_group(&self, event: &GroupEvent, coverage: &mut Coverage) {
        coverage.hit(match event {
            GroupEvent::Received(_) => "device: messages decrypted",
            GroupEvent::Saved { .. } => "device: messages acknowledged",
            GroupEvent::Failed { failure: Failure::Refused(_), .. } => "device: messages refused",
            GroupEvent::Failed { .. } => "device: messages given up with the seat",
            GroupEvent::Entered(entered) => match &entered.via {
                Via::Founding => "device: groups created",
                Via::Welcome(_) => "device: joins",
                Via::Rejoining(_) => "recovery: a device rejoins after a gap",
                Via::Commit(change) if change.committer != self.device => return,
                Via::Commit(change) if change.repair => "device: commits that repair the tree",
                Via::Commit(change) if change.updated.len() > 1 => "device: commits that fold",
                Via::Commit(_) => "device: other commits",
            },
            GroupEvent::Removed { .. } => "device: seats lost",
            GroupEvent::Ended { outcome: Outcome::Done { .. }, .. } => "device: wishes done",
            GroupEvent::Ended { outcome: Outcome::Moot, .. } => "device: wishes moot",
            GroupEvent::Ended { .. } => "device: wishes refused",
            GroupEvent::Uploaded(_) => "device: uploads of commits and proposals",
            _ => return,
        });
    }
}
