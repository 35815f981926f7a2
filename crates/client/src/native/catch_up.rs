//! When a device has caught up. Each group is judged by itself, up to the head of its log that
//! the relay gave on connecting, so no flood can prolong a wait.

mod overdue;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hawser_chat::timeline::{Entry, Kind, Position};
use hawser_device::{Device, GroupView, Status};
use hawser_protocol::GroupId;

use super::Error;
use super::store::{Notes, Store};
pub(super) use overdue::{OverdueWait, overdue_groups};

/// With a group's id, the note that is 1 while the timeline has only part of its backlog.
const BACKLOG: &str = "backlog/";
/// How long a backlog may stand still before readers get what has come, with a relay and without.
const STALL: Duration = Duration::from_secs(30);
const OFFLINE_STALL: Duration = Duration::from_secs(5);

/// What to [catch up on](super::Client::catch_up_on).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CatchUp {
    /// Every group.
    All,
    /// One group, however far behind the others are. It becomes the [open](Device::set_open_group) one.
    Group(GroupId),
    /// Every group's commits, and all of a group whose keys cannot follow them, as after a restore.
    Keys,
    /// The Welcomes that are waiting, and not the messages after them.
    Welcomes,
    /// Every group as far as its [latest name](GroupView::latest_name), which takes only its commits.
    Names,
    /// The device's own requests, and no group.
    Account,
}

impl CatchUp {
    /// The groups that this still has to wait for.
    pub fn pending(self, device: &Device) -> impl Iterator<Item = GroupView<'_>> {
        let named = if let Self::Group(id) = self { device.group(id) } else { None };
        let others = device.groups().filter(move |group| match self {
            Self::All => true,
            Self::Group(_) | Self::Account => false,
            Self::Names => {
                !(is_read(*group) || group.has_latest_name() || group.trouble().is_some())
            }
            Self::Keys => group.has_unproved_keys() && group.trouble().is_none(),
            Self::Welcomes => group.status() == Status::Joining || group.is_finding_successor(),
        });
        named.into_iter().chain(others).filter(move |it| !is_caught_up(device, *it))
    }

    /// Asks for what this waits for to come first.
    pub(super) fn begin(self, device: &mut Device, now_ms: u64) {
        match self {
            Self::Names | Self::Keys => device.look_ahead(now_ms),
            Self::Group(id) => device.set_open_group(Some(id), now_ms),
            Self::All | Self::Welcomes | Self::Account => {}
        }
    }

    pub(super) fn is_done(self, device: &Device) -> bool {
        let is_busy = |group| is_busy(device, group);
        // What holds up a group's work, such as full disks, may hold up the account's too.
        let is_any_busy = || device.groups().chain(device.own_channels()).any(is_busy);
        let is_rest_done = || match self {
            Self::All => device.is_settled() || is_any_busy(),
            Self::Group(id) => device.is_account_settled() || device.group(id).is_some_and(is_busy),
            Self::Welcomes | Self::Names => true,
            Self::Keys => device.is_account_settled() || is_any_busy(),
            Self::Account => device.is_account_settled(),
        };
        let needs_offers = match self {
            Self::All | Self::Welcomes => true,
            Self::Group(id) => device.group(id).is_none_or(|it| it.status() == Status::Removed),
            Self::Keys | Self::Names | Self::Account => false,
        };
        let lacks_groups = needs_offers && device.awaits_offers();
        device.relay().is_some()
            && !lacks_groups
            && self.pending(device).next().is_none()
            && is_rest_done()
    }
}

/// Whether the device has read a group, and made any rejoin that it may. Its own work there may
/// take any time yet: a leave, for one, waits until another member is online.
fn is_caught_up(device: &Device, group: GroupView) -> bool {
    let awaits_rejoin = group.status() == Status::Rejoining && !is_kept_out(device, group);
    device.is_group_settled(group.id())
        || (is_read(group) && is_busy(device, group) && !awaits_rejoin && !group.is_reporting())
}

/// A number that changes as any backlog is read, but not with live messages.
fn progress(device: &Device) -> u64 {
    let behind = device.groups().filter(|it| !it.is_caught_up());
    behind.fold(device.groups().count() as u64, |sum, it| {
        sum.wrapping_add(it.progress()).wrapping_add(1)
    })
}

/// Counts the signs that a long frame is arriving. Those that a short one gives, such as a pong, do not count.
#[derive(Default)]
pub(super) struct Trickle {
    since_frame: u64,
    count: u64,
}

impl Trickle {
    /// The last frame's bytes may be noted after it, and the next one's before it.
    const AROUND_FRAMES: u64 = 2;

    /// A whole frame has come.
    pub(super) fn end(&mut self) {
        self.since_frame = 0;
    }

    pub(super) fn note_bytes(&mut self) {
        self.since_frame += 1;
        self.count += u64::from(self.since_frame > Self::AROUND_FRAMES);
    }

    /// See [`State::headway`](super::State::headway).
    pub(super) fn headway(&self, device: &Device) -> BTreeMap<GroupId, u64> {
        let behind = device.groups().filter(|it| !is_read(*it));
        let checks = device.groups().filter_map(|it| Some((it.id(), it.check_progress()?)));
        let seatings = device.groups().filter(GroupView::is_seating);
        let checks = checks.chain(seatings.filter_map(|it| Some((it.id(), it.epoch()?))));
        checks.chain(behind.map(|it| (it.id(), it.progress().wrapping_add(self.count)))).collect()
    }
}

/// Whether no more of a group's backlog is coming.
fn is_read(group: GroupView) -> bool {
    group.is_caught_up()
        || group.is_rolled_back()
        || group.is_set_aside()
        || group.status() == Status::Removed
}

fn is_busy(device: &Device, group: GroupView) -> bool {
    is_kept_out(device, group) || group.is_posting() || group.intents().next().is_some()
}

/// A device that is to be removed may not rejoin, and a stranger can put a rejoin off.
fn is_kept_out(device: &Device, group: GroupView) -> bool {
    group.trouble().is_some()
        || (group.status() == Status::Rejoining
            && (group.is_departing(device.id()) || group.request().is_some()))
}

/// The groups of whose backlog the timeline has only a part. The rest may delete some of that, so
/// readers in every process wait for it. This is saved in the transaction that saves the entries.
pub(super) struct Backlogs {
    /// Each one's progress, and when that last moved.
    moving: BTreeMap<GroupId, (u64, Instant)>,
}

impl Backlogs {
    pub(super) fn load(store: &Store) -> Result<Self, Error> {
        let groups = store.flags(BACKLOG)?.into_iter().filter_map(|id| id.parse().ok());
        Ok(Self { moving: groups.map(|id| (id, (0, Instant::now()))).collect() })
    }

    /// Notes the backlogs that these entries begin, and those that have ended or stalled.
    pub(super) fn update(&mut self, device: &Device, entries: &[Entry], notes: &mut Notes) {
        let behind = |id| device.group(id).filter(|it| !is_read(*it) && it.trouble().is_none());
        for &Entry { group, .. } in entries.iter().filter(|it| matches!(it.kind, Kind::Message(_)))
        {
            if !self.moving.contains_key(&group) && behind(group).is_some() {
                self.moving.insert(group, (0, Instant::now()));
                notes.insert(format!("{BACKLOG}{group}"), 1);
            }
        }
        let stall = if device.relay().is_some() { STALL } else { OFFLINE_STALL };
        self.moving.retain(|id, (progress, moved)| {
            let now = behind(*id).map(|group| group.progress());
            if let Some(now) = now.filter(|now| now != progress) {
                (*progress, *moved) = (now, Instant::now());
            }
            let is_moving = now.is_some() && moved.elapsed() < stall;
            notes.extend((!is_moving).then(|| (format!("{BACKLOG}{id}"), 0)));
            is_moving
        });
    }
}

/// How many backlogs are under way. Readers look again when this changes.
pub(super) fn backlogs(store: &Store) -> Result<usize, Error> {
    Ok(store.flags(BACKLOG)?.len())
}

/// The timeline's last position, and the groups in the middle of whose backlogs that is.
pub(super) fn newest(store: &Store) -> Result<(Position, Vec<GroupId>), Error> {
    store.snapshot(|| {
        let groups = store.flags(BACKLOG)?.into_iter().filter_map(|id| id.parse().ok());
        Ok((store.newest()?, groups.collect()))
    })
}

/// The timeline's last position, unless that is in the middle of this group's backlog, or of any.
pub(super) fn caught_up_to(
    store: &Store,
    group: Option<GroupId>,
) -> Result<Option<Position>, Error> {
    let group = group.map(|it| store.moved_to(it)).transpose()?;
    let prefix = group.map_or(BACKLOG.into(), |group| format!("{BACKLOG}{group}"));
    store.snapshot(|| Ok(store.flags(&prefix)?.is_empty().then_some(store.newest()?)))
}
