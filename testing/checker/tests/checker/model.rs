//! A perfect messenger, which makes the record that a sound run of a plan would leave.
//!
//! Every change takes effect when it is asked for. Each record reaches each device a set time above
//! the floor, or [`RECONNECT`] after the device next connects, and in the order of the log.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::time::{Duration, Instant};

use hawser_checker::{Commit, Content, Digest, Entry, Event, Record, Roster};
use hawser_workload::{
    ActionKind, Change, DeviceId, GroupId, Part, PastKind, Plan, RequestId, Stamp, Time,
};
use xxhash_rust::xxh3::xxh3_128;

pub(crate) const RECONNECT: Duration = Duration::from_millis(300);
pub(crate) const DEALT_EPOCH: u64 = 1;
const SET_UP: Duration = Duration::from_secs(100);

#[derive(Clone, Debug)]
pub(crate) struct Line {
    pub(crate) t: Time,
    pub(crate) device: DeviceId,
    pub(crate) group: GroupId,
    pub(crate) event: Event,
}

/// How far above the floor a record made at some instant reaches some device.
pub(crate) type Excess<'a> = &'a dyn Fn(Time, DeviceId) -> Duration;

struct Member {
    joined: u64,
    leaf: Digest,
    kept_back: bool,
}

struct Log<'a> {
    plan: &'a Plan,
    excess: Excess<'a>,
    group: GroupId,
    epoch: u64,
    /// The last epoch that removed someone.
    fence: u64,
    members: BTreeMap<DeviceId, Member>,
    /// When each device came to the last record that it has read.
    read: HashMap<DeviceId, Time>,
    lines: Vec<Line>,
}

pub(crate) fn digest(of: impl std::fmt::Debug) -> Digest {
    Digest(xxh3_128(format!("{of:?}").as_bytes()).to_le_bytes())
}

/// Everything that the devices see, in order of time.
pub(crate) fn play(plan: &Plan, excess: Excess<'_>) -> Vec<Line> {
    let groups = (0..plan.groups().len() as u32).map(GroupId);
    let mut logs: Vec<Log<'_>> = groups.map(|group| Log::set_up(plan, excess, group)).collect();
    for action in plan.actions(Part::WHOLE) {
        let at = action.at;
        match action.kind {
            ActionKind::Send { group, n } => {
                logs[group.index()].send(at, action.device, Stamp { n, at })
            }
            ActionKind::Ask(id) => logs[plan.request(id).group.index()].ask(at, id),
            _ => {}
        }
    }
    let mut lines: Vec<Line> = logs.into_iter().flat_map(|log| log.lines).collect();
    lines.sort_by_key(|line| line.t);
    lines
}

/// Writes the lines of the devices of `part`, as one process with `threads` threads would.
pub(crate) fn write(
    dir: &Path,
    plan: &Plan,
    part: Part,
    threads: usize,
    lines: &[Line],
    ended: Time,
) {
    let record = Record::create(dir, plan, part).unwrap();
    let (origin, first) = (Instant::now(), plan.start() - SET_UP * 2);
    let instant = |t: Time| origin + t.since(first);
    let mut recorders: Vec<_> = (0..threads).map(|_| record.recorder().unwrap()).collect();
    let own = plan.devices_of(part);
    for Line { t, device, group, event } in lines.iter().filter(|line| own.contains(&line.device.0))
    {
        recorders[device.index() % threads].record(instant(*t), *device, *group, event);
    }
    recorders.into_iter().for_each(|recorder| recorder.finish().unwrap());
    record.finish(instant(Time::ZERO), instant(ended)).unwrap();
}

impl<'a> Log<'a> {
    fn set_up(plan: &'a Plan, excess: Excess<'a>, group: GroupId) -> Self {
        let founders = &plan.groups()[group.index()].founders;
        let member =
            |&device| (device, Member { joined: 0, leaf: digest(device), kept_back: false });
        let members = founders.iter().map(member).collect();
        let (read, lines) = (HashMap::new(), Vec::new());
        let mut log =
            Self { plan, excess, group, epoch: DEALT_EPOCH, fence: 0, members, read, lines };
        let mut t = plan.start() - SET_UP;
        log.enter(t, founders[0], false);
        for step in plan.past(group) {
            t = t + Duration::from_millis(10);
            match step.kind {
                PastKind::Send { sender, n } => log.send(t, sender, Stamp { n, at: Time::PAST }),
                PastKind::Ask(id) => log.ask(t, id),
                PastKind::KeepBack(ref devices) => {
                    devices.iter().for_each(|d| log.members.get_mut(d).unwrap().kept_back = true);
                }
            }
        }
        log
    }

    fn note(&mut self, t: Time, device: DeviceId, event: Event) {
        self.lines.push(Line { t, device, group: self.group, event });
    }

    /// `device` comes to a record that `author` made at `at`.
    fn see(&mut self, at: Time, author: DeviceId, device: DeviceId, event: Event) {
        let mut t = at + Duration::from_millis(1);
        if at >= self.plan.start() || self.members.get(&device).is_some_and(|m| m.kept_back) {
            t = at + self.plan.floor(author, self.group, device) + (self.excess)(at, device);
            let session = self.plan.sessions(device).iter().find(|s| t < s.until).unwrap();
            t = if session.from > t { session.from + RECONNECT } else { t };
        }
        let t = *self.read.entry(device).and_modify(|read| *read = t.max(*read)).or_insert(t);
        self.note(t, device, event);
    }

    fn send(&mut self, at: Time, sender: DeviceId, stamp: Stamp) {
        let content = Content::of(&self.plan.plaintext(sender, self.group, stamp));
        self.note(at, sender, Event::Sent { stamp, content });
        // Some senders lag by an epoch, which is allowed unless it crosses a removal.
        let oldest = self.fence.max(self.members[&sender].joined).max(DEALT_EPOCH);
        let epoch = (self.epoch - u64::from(stamp.n.is_multiple_of(3))).max(oldest);
        let entitled = self.members.iter().filter(|(_, member)| member.joined <= epoch);
        for device in entitled.map(|(&device, _)| device).collect::<Vec<_>>() {
            let event = match device == sender {
                true => Event::Acked { n: stamp.n, epoch },
                false => Event::Decrypted { sender, stamp, epoch, content },
            };
            self.see(at, sender, device, event);
        }
    }

    fn ask(&mut self, at: Time, id: RequestId) {
        let request = self.plan.request(id);
        let asker = request.asker;
        self.note(at, asker, Event::Asked { request: id });
        self.epoch += 1;
        let epoch = self.epoch;
        let (added, removed) = match &request.change {
            Change::Join(devices) => (devices.clone(), Vec::new()),
            Change::Remove(devices) => (Vec::new(), devices.clone()),
            Change::Leave => (Vec::new(), vec![asker]),
            Change::Rotate => {
                self.note(at, asker, Event::RotationUpload);
                self.members.get_mut(&asker).unwrap().leaf = digest((asker, epoch));
                (Vec::new(), Vec::new())
            }
        };
        for &device in &removed {
            self.see(at, asker, device, Event::Removed { epoch });
            self.members.remove(&device);
            self.fence = epoch;
        }
        for &device in &added {
            let leaf = digest((device, epoch));
            self.members.insert(device, Member { joined: epoch, leaf, kept_back: false });
        }
        let other = || *self.members.keys().next().unwrap();
        let committer = if self.members.contains_key(&asker) { asker } else { other() };
        let encryptions = self.members.len().next_power_of_two().ilog2();
        let commit = Commit {
            hostile: false,
            epoch,
            commit: digest(("commit", self.group, epoch)),
            added,
            removed,
            updated: Vec::new(),
            encryptions,
            bytes: 500 + 115 * encryptions,
            repair: false,
        };
        self.see(at, asker, committer, Event::Committed(Box::new(commit)));
        self.enter(at, asker, self.fence == epoch);
        self.see(at, asker, asker, Event::Done { request: id, epoch });
    }

    fn enter(&mut self, at: Time, author: DeviceId, removal: bool) {
        let (epoch, roster) = (self.epoch, self.members.keys().copied().collect::<Roster>());
        let [commit, secret] = ["commit", "secret"].map(|what| digest((what, self.group, epoch)));
        for (device, leaf) in self.members.iter().map(|(&d, m)| (d, m.leaf)).collect::<Vec<_>>() {
            let entry = Entry { epoch, commit, secret, roster, removal, leaf };
            self.see(at, author, device, Event::Entered(Box::new(entry)));
        }
    }
}
