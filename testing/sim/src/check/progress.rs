//! P16's oracle: while no fault is in force, all that an honest user asks for ends in bounded time.
//!
//! It only watches the clock. Whether each ending was the right one is for the other checks.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_adversary::is_hostile_group;
use hawser_client::{Device, Event, GroupEvent, GroupView, Intent, Status, Via};
use hawser_protocol::GroupId;

use super::diary::{Command, Diary, Order};
use crate::coverage::Coverage;
use crate::violation::{Verdict, broken};

/// An attacker's own group may start with no honest member holding keys. They then rejoin one by one,
/// and the relay leaves this long between rejoins, for senders.
const REJOIN_SPACING: Duration = Duration::from_secs(1);

/// Something that a phone waits for in a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Wait {
    /// The end of its message with this id.
    Message(u64),
    /// The end of its intent with this id.
    Intent(u64),
    /// To read another's message at this record. It counts from when that was sent.
    Delivery(u64),
    /// To have keys again.
    Rejoin,
}

#[derive(Default)]
pub(crate) struct Progress {
    /// For each phone, how many commands and events of its diary have been looked at.
    seen: Vec<(usize, usize)>,
    /// Each with when it began.
    waits: BTreeMap<(usize, GroupId, Wait), u64>,
    /// What each intent was, to say so if it is late.
    intents: BTreeMap<(usize, GroupId, Wait), String>,
    /// When each phone first rejoined each group of an attacker's.
    rejoined_ms: BTreeMap<(GroupId, usize), u64>,
    /// The longest that any wait has taken, in each group.
    longest_ms: BTreeMap<GroupId, u64>,
}

/// A phone that is online, and not revoked.
pub(crate) type Watched<'a> = Option<(&'a Diary, &'a Device)>;

impl Progress {
    /// Takes in what has happened since the last call. Commands count from `now_ms`, so call it just
    /// after giving any.
    pub(crate) fn update(&mut self, phones: &[Watched], now_ms: u64) {
        self.seen.resize(phones.len(), (0, 0));
        for (phone, watched) in phones.iter().enumerate() {
            let Some((diary, _)) = watched else { continue };
            let lengths = (diary.commands.len(), diary.events.len());
            let (commands, events) = std::mem::replace(&mut self.seen[phone], lengths);
            for command in &diary.commands[commands..] {
                let wait = match command.order {
                    Order::Send(_) => Wait::Message(command.id),
                    Order::Intent(..) => Wait::Intent(command.id),
                    Order::Create => continue,
                };
                self.waits.insert((phone, command.group, wait), now_ms);
                if let Order::Intent(intent, _) = &command.order {
                    self.intents.insert((phone, command.group, wait), format!("{intent:?}"));
                }
            }
            for (_, event) in &diary.events[events..] {
                if let Event::Group(group, event) = event {
                    self.take_event(phones, phone, *group, event, now_ms);
                }
            }
        }
        let is_over = |&(phone, group, wait): &(usize, _, _)| match (phones[phone], wait) {
            (None, _) => true,
            (Some((_, device)), _) if is_ignored(device, group) => true,
            (_, Wait::Message(_) | Wait::Intent(_) | Wait::Rejoin) => {
                is_stranded(phones, phone, group)
            }
            (Some((_, device)), Wait::Delivery(record)) => {
                device.group(group).is_none_or(|it| it.cursor() > record || !is_seated(it.status()))
            }
        };
        for key in Vec::from_iter(self.waits.keys().copied().filter(is_over)) {
            self.end(key, now_ms);
        }
    }

    fn take_event(
        &mut self,
        phones: &[Watched],
        phone: usize,
        group: GroupId,
        event: &GroupEvent,
        now_ms: u64,
    ) {
        if let GroupEvent::Entered(entered) = event
            && matches!(entered.via, Via::Rejoining(_))
            && is_hostile_group(group)
        {
            self.rejoined_ms.entry((group, phone)).or_insert(now_ms);
        }
        let ended = match *event {
            GroupEvent::Saved { id, .. } | GroupEvent::Failed { id, .. } => Wait::Message(id),
            GroupEvent::Ended { intent, .. } => Wait::Intent(intent),
            GroupEvent::Entered(_) | GroupEvent::Removed { .. } => Wait::Rejoin,
            GroupEvent::Gap { .. } => {
                self.waits.entry((phone, group, Wait::Rejoin)).or_insert(now_ms);
                return;
            }
            _ => return,
        };
        let since_ms = self.end((phone, group, ended), now_ms);
        if let (&GroupEvent::Saved { record: Some(record), .. }, Some(since_ms)) = (event, since_ms)
        {
            let readers = (0..phones.len()).filter(|reader| *reader != phone);
            self.waits.extend(readers.map(|it| ((it, group, Wait::Delivery(record)), since_ms)));
        }
    }

    fn end(&mut self, key: (usize, GroupId, Wait), now_ms: u64) -> Option<u64> {
        let since_ms = self.waits.remove(&key)?;
        let longest_ms = self.longest_ms.entry(key.1).or_default();
        *longest_ms = (now_ms - since_ms).max(*longest_ms);
        Some(since_ms)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.waits.is_empty()
    }

    /// Whether nothing is awaited but rejoins, in groups that pass this test.
    pub(crate) fn is_only_rejoining(&self, test: impl Fn(GroupId) -> bool) -> bool {
        self.waits.keys().all(|&(_, group, wait)| wait == Wait::Rejoin && test(group))
    }

    /// Forgets how long the waits took that have ended.
    pub(crate) fn forget_longest(&mut self) {
        self.longest_ms.clear();
    }

    /// Fails if any wait has lasted as long as its group's `bound`. In an attacker's group, each other
    /// phone's first rejoin adds its spacing to the waits that it went ahead of.
    pub(crate) fn check(&self, bound: impl Fn(GroupId) -> Duration, now_ms: u64) -> Verdict {
        for (&(phone, group, wait), since_ms) in &self.waits {
            let rejoins = self.rejoined_ms.range((group, 0)..=(group, usize::MAX));
            let ahead = rejoins.filter(|((_, other), at_ms)| *other != phone && *at_ms >= since_ms);
            let bound = bound(group) + REJOIN_SPACING * ahead.count() as u32;
            if u128::from(now_ms - since_ms) >= bound.as_millis() {
                let intent = self.intents.get(&(phone, group, wait)).map_or("", String::as_str);
                broken!(
                    Unstoppable,
                    "phone {phone} has waited over {bound:?} in {group}: {wait:?} {intent}"
                );
            }
        }
        Ok(())
    }

    /// Counts a run under the longest wait in a group.
    pub(crate) fn count(&self, group: GroupId, name: &str, coverage: &mut Coverage) {
        let longest_ms = self.longest_ms.get(&group).copied().unwrap_or(0);
        let within = [1, 2, 3, 5, 10].into_iter().find(|s| longest_ms <= s * 1000).unwrap_or(99);
        coverage.hit(&format!("siege: all {name} waits were within {within:2} s"));
    }
}

/// Whether a phone has read its own departure from a group in which no honest member is online to
/// commit that. Nobody can commit their own removal, so it waits for one, and so does all that it
/// asked for since.
pub(crate) fn is_stranded(phones: &[Watched], phone: usize, group: GroupId) -> bool {
    let stays = |(diary, device): (&Diary, &Device)| {
        let is_active = |view: GroupView| is_seated(view.status()) && view.request().is_none();
        device.group(group).is_some_and(is_active) && !is_going(diary, device, group)
    };
    let is_departing = |it: &Device| it.group(group).is_some_and(|view| view.is_departing(it.id()));
    phones[phone].is_some_and(|(_, device)| is_departing(device))
        && !phones.iter().flatten().copied().any(stays)
}

/// Whether a device has asked to leave a group, or the log says that it is to be removed.
pub(crate) fn is_going(diary: &Diary, device: &Device, group: GroupId) -> bool {
    let Some(view) = device.group(group) else { return false };
    let is_leave = |it: &&Command| matches!(it.order, Order::Intent(Intent::Leave, _));
    view.is_departing(device.id())
        || diary.told_in(group).filter(is_leave).any(|it| view.intents().any(|id| id == it.id))
}

fn is_seated(status: Status) -> bool {
    matches!(status, Status::Member | Status::Rejoining | Status::Unconfirmed)
}

/// Whether this is an attacker's group that the phone has not taken up, or has paused for its quota.
fn is_ignored(device: &Device, group: GroupId) -> bool {
    let is_paused = |view: GroupView| view.request().is_some_and(|it| it.paused);
    is_hostile_group(group) && device.group(group).is_none_or(is_paused)
}
