//! One edge's sessions as its relay knows them, and the groups that the node has granted them.
//!
//! A grant begins with the [`Position`] that makes it, so every later record follows that in the
//! stream. It ends only with its session. An edge never asks for a group or gives one up, so the two
//! ends cannot disagree.

use std::time::Instant;

use foldhash::HashMap;
use hawser_protocol::limits::HELLO_GROUPS;
use hawser_protocol::tags::Proved;
use hawser_protocol::{AccountId, DeviceId, GroupId};

use crate::link::{Access, Caller, Position, SessionId};

/// The most sessions that an edge may have.
const SESSIONS: usize = 1 << 17;
/// A session with more grants is ended. Its next has only those that it still wants.
const SESSION_GRANTS: usize = 4 * HELLO_GROUPS;
/// With more than this at an edge, so is the session that has most.
const GRANTS: usize = 1 << 21;

/// What an edge is sent of a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Grant {
    /// Only that there are records, so that a cursor which is ahead can be located again.
    Numbers,
    /// Its records, live and in pages.
    Records,
}

impl Grant {
    fn of(Position { cursor, head, access, .. }: &Position) -> Option<Self> {
        let is_ahead = cursor.next > *head || *head == 0;
        match access {
            Access::Open => Some(Self::Records),
            Access::Until(end) if cursor.next < *end => Some(Self::Records),
            Access::Until(_) => is_ahead.then_some(Self::Numbers),
            Access::None => (is_ahead && !cursor.group.is_direct()).then_some(Self::Numbers),
            Access::RolledBack => None,
        }
    }
}

#[derive(Debug)]
pub(super) struct Session {
    /// As the edge knows it.
    pub(super) caller: Caller,
    pub(super) person: AccountId,
    pub(super) proved: Proved,
    opened: Instant,
    /// Whether the node has answered its Hello with a Ready.
    pub(super) is_accepted: bool,
    /// Its device uses push, so the leader must be told when it ends, and has not been.
    pub(super) owes_sleep: bool,
    grants: HashMap<GroupId, Grant>,
}

/// A session's number on its link, which is never used twice.
pub(super) type Serial = u32;

#[derive(Debug, Default)]
pub(super) struct Grants {
    sessions: HashMap<Serial, Session>,
    serials: HashMap<SessionId, Serial>,
    devices: HashMap<DeviceId, Vec<Serial>>,
    /// How many sessions have each [`Grant`].
    groups: HashMap<GroupId, [u32; 2]>,
    grants: usize,
    last_serial: Serial,
    /// The sessions that have ended owing a Sleep.
    pub(super) owing: Vec<(Serial, Caller, AccountId)>,
}

impl Grants {
    /// How many sessions there are, and how many groups.
    pub(super) fn counts(&self) -> (usize, usize) {
        (self.sessions.len(), self.groups.len())
    }

    pub(super) fn of_group(&self, group: GroupId) -> Option<Grant> {
        let [_, readers] = self.groups.get(&group)?;
        Some(if *readers > 0 { Grant::Records } else { Grant::Numbers })
    }

    pub(super) fn has_device(&self, device: &DeviceId) -> bool {
        self.devices.contains_key(device)
    }

    pub(super) fn session(&mut self, serial: Serial) -> Option<&mut Session> {
        self.sessions.get_mut(&serial)
    }

    /// The session that the edge means, if it is that device's.
    pub(super) fn find(&self, caller: Caller) -> Option<(Serial, &Session)> {
        let serial = *self.serials.get(&caller.session)?;
        Some((serial, self.sessions.get(&serial).filter(|it| it.caller == caller)?))
    }

    /// The sessions that were opened at a time for which this holds, oldest first.
    pub(super) fn opened_when(&self, holds: impl Fn(Instant) -> bool) -> Vec<Caller> {
        let mut found = Vec::from_iter(self.sessions.iter().filter(|(_, it)| holds(it.opened)));
        found.sort_unstable_by_key(|(serial, _)| **serial);
        found.into_iter().map(|(_, it)| it.caller).collect()
    }

    /// Starts a session in place of any other with its id. `None` if there is no room.
    pub(super) fn open(
        &mut self,
        now: Instant,
        caller: Caller,
        person: AccountId,
        proved: Proved,
    ) -> Option<Serial> {
        self.close_id(caller.session);
        let others = self.devices.get(&caller.device).map_or(0, Vec::len);
        let has_room = self.sessions.len() < SESSIONS && others < usize::from(u8::MAX);
        let serial = self.last_serial.checked_add(1).filter(|_| has_room)?;
        self.last_serial = serial;
        let session = Session {
            caller,
            person,
            proved,
            opened: now,
            is_accepted: false,
            owes_sleep: false,
            grants: HashMap::default(),
        };
        self.sessions.insert(serial, session);
        self.serials.insert(caller.session, serial);
        self.devices.entry(caller.device).or_default().push(serial);
        Some(serial)
    }

    /// Takes what a Position grants. Returns a session that must be ended to stay within the limits.
    pub(super) fn grant(&mut self, serial: Serial, position: &Position) -> Option<Caller> {
        let (session, grant) = (self.sessions.get_mut(&serial)?, Grant::of(position)?);
        let group = position.cursor.group;
        let former = session.grants.get(&group).copied();
        if former >= Some(grant) {
            return None;
        }
        session.grants.insert(group, grant);
        let holders = self.groups.entry(group).or_default();
        holders[grant as usize] += 1;
        match former {
            Some(former) => holders[former as usize] -= 1,
            None => self.grants += 1,
        }
        if session.grants.len() > SESSION_GRANTS {
            return Some(session.caller);
        }
        let sessions = (self.grants > GRANTS).then_some(self.sessions.values())?;
        sessions.map(|it| (it.grants.len(), it.caller)).max().map(|(_, caller)| caller)
    }

    pub(super) fn close_id(&mut self, id: SessionId) {
        let Some(serial) = self.serials.remove(&id) else { return };
        let Some(session) = self.sessions.remove(&serial) else { return };
        if let Some(serials) = self.devices.get_mut(&session.caller.device) {
            serials.retain(|other| *other != serial);
            if serials.is_empty() {
                self.devices.remove(&session.caller.device);
            }
        }
        self.owing.extend(session.owes_sleep.then_some((serial, session.caller, session.person)));
        self.grants -= session.grants.len();
        for (group, grant) in session.grants {
            let holders = self.groups.get_mut(&group).expect("each grant is counted");
            holders[grant as usize] -= 1;
            if *holders == [0; 2] {
                self.groups.remove(&group);
            }
        }
    }

    pub(super) fn close_all(&mut self) {
        let mut ids = Vec::from_iter(self.serials.keys().copied());
        ids.sort_unstable();
        ids.into_iter().for_each(|id| self.close_id(id));
    }

    pub(super) fn close_device(&mut self, device: DeviceId) {
        for serial in self.devices.get(&device).cloned().unwrap_or_default() {
            self.close_id(self.sessions[&serial].caller.session);
        }
    }
}
