//! The part of a hostile device that keeps to the protocol: it connects, stocks key packages, enters
//! its groups and reads their commits, so that it always has keys to attack with.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hawser_mls::{
    Digest, Group, GroupInfo, KeyPackage, KeyPackageSecrets, Lifetime, PublicGroup, TreeSource,
    ValidatedCommit, Welcome,
};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{
    Challenge, CommitBody, Enter, Entry, Follow, Hello, Record, Request, Seat, Stock, record::Body,
};
use hawser_protocol::{DeviceId, GroupId, Identity, Trust};
use rand_chacha::ChaCha20Rng;

use crate::membership::Membership;

/// A device follows only this many groups. It ignores the rest of those that its attacker founds.
const FOLLOWED_GROUPS: usize = 3;
/// How many validated commits are kept for the attacker's other devices.
const CACHED_COMMITS: usize = 64;
pub(crate) const PACKAGE_LIFETIME_S: u64 = 300 * 24 * 60 * 60;

/// What all of an attacker's devices share.
pub(crate) struct Shared {
    pub(crate) now_ms: u64,
    pub(crate) trust: Trust,
    pub(crate) crypto_rng: ChaCha20Rng,
    pub(crate) rng: fastrand::Rng,
    /// The honest devices that it knows of, each with the key package that it last claimed.
    pub(crate) victims: BTreeMap<DeviceId, Option<KeyPackage>>,
    /// The secrets of its own latest key packages, the newest first.
    pub(crate) packages: BTreeMap<DeviceId, VecDeque<KeyPackageSecrets>>,
    /// Recent commits, each under the state that it follows.
    pub(crate) commits: VecDeque<(Digest, Arc<ValidatedCommit>)>,
}

impl Shared {
    fn validate(
        &mut self,
        public: &PublicGroup,
        body: &CommitBody,
        time_ms: u64,
    ) -> Option<Arc<ValidatedCommit>> {
        let state = public.state_hash();
        if let Some((_, commit)) = self.commits.iter().find(|(before, _)| *before == state) {
            return Some(commit.clone());
        }
        let now = unix_time(time_ms);
        let commit = public.validate_commit(&body.commit, &body.proposals, now, &self.trust);
        let commit = Arc::new(commit.ok()?);
        self.commits.push_front((state, commit.clone()));
        self.commits.truncate(CACHED_COMMITS);
        Some(commit)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Connection {
    Closed,
    /// Dialled at this time, and not yet accepted.
    Opening(u64),
    Open,
}

pub(crate) struct Device {
    pub(crate) identity: Identity,
    pub(crate) connection: Connection,
    /// The batch that the relay last said it holds for this device.
    pub(crate) batch: u64,
    last_resort: Option<KeyPackageSecrets>,
    pub(crate) groups: BTreeMap<GroupId, Membership>,
    /// The Enters that are unanswered.
    entering: BTreeMap<GroupId, Enter>,
}

impl Device {
    pub(crate) fn new(identity: Identity) -> Self {
        let (last_resort, groups, entering) = Default::default();
        Self { identity, connection: Connection::Closed, batch: 0, last_resort, groups, entering }
    }

    pub(crate) fn id(&self) -> DeviceId {
        self.identity.device()
    }

    pub(crate) fn hello(&self, challenge: &Challenge) -> Request {
        let cursor =
            |(&group, it): (_, &Membership)| Follow { group, next: it.cursor, ..Follow::default() };
        Request::from(Hello {
            cursors: self.groups.iter().map(cursor).collect(),
            credit: 1 << 40,
            ..self.identity.hello(challenge)
        })
    }

    /// The requests that it repeats until they are answered.
    pub(crate) fn unanswered(&mut self, shared: &mut Shared) -> Vec<Request> {
        let mut requests = Vec::from_iter(self.entering.values().map(|it| Request::from(*it)));
        if self.batch == 0 {
            let package = self.last_resort.get_or_insert_with(|| {
                let start = unix_time(shared.now_ms - 3_600_000);
                let lifetime = Lifetime::starting(start, PACKAGE_LIFETIME_S);
                let me = self.identity.mls();
                KeyPackageSecrets::generate_last_resort(&me, lifetime, &mut shared.crypto_rng)
            });
            let last_resort = package.key_package().to_bytes().into();
            requests.push(Stock { batch: 1, last_resort, ..Stock::default() }.into());
        }
        requests
    }

    pub(crate) fn has_room(&self) -> bool {
        self.groups.len() + self.entering.len() < FOLLOWED_GROUPS
    }

    pub(crate) fn handle_seat(&mut self, seat: &Seat) -> Option<Request> {
        let wanted = match self.groups.get(&seat.group) {
            // It was a founder, and the group may not have existed when it last asked to follow.
            Some(known) if seat.record == 0 => {
                return Some(
                    Follow { group: seat.group, next: known.cursor, ..<_>::default() }.into(),
                );
            }
            Some(known) => seat.record >= known.cursor,
            None => self.has_room(),
        };
        let enter = Enter { group: seat.group, epoch: seat.epoch, ..Enter::default() };
        wanted.then(|| self.enter(enter))
    }

    /// Its records have expired.
    pub(crate) fn handle_gap(&mut self, group: GroupId) -> Request {
        self.enter(Enter { group, rejoin: true, ..Enter::default() })
    }

    /// Stops repeating an Enter.
    pub(crate) fn give_up_entering(&mut self, group: GroupId) {
        self.entering.remove(&group);
    }

    fn enter(&mut self, enter: Enter) -> Request {
        self.entering.insert(enter.group, enter);
        enter.into()
    }

    pub(crate) fn handle_entry(&mut self, entry: &Entry, shared: &Shared) -> Option<Request> {
        self.entering.get(&entry.group).filter(|enter| enter.epoch == entry.asked)?;
        self.entering.remove(&entry.group);
        let info = GroupInfo::from_bytes(&entry.group_info).ok()?;
        let mut known = shared.commits.iter().map(|(_, commit)| commit.next());
        let public = match known.find(|public| public.verify_group_info(&info).is_ok()) {
            Some(public) => public.clone(),
            None => PublicGroup::new(&info, Some(&entry.tree), &shared.trust).ok()?,
        };
        let keys = self.open_welcome(&entry.welcome, &public, shared);
        Some(self.follow(entry.group, Membership::new(public, keys, entry.record + 1)))
    }

    pub(crate) fn follow(&mut self, group: GroupId, membership: Membership) -> Request {
        let follow = Follow { group, next: membership.cursor, ..Follow::default() };
        self.groups.insert(group, membership);
        follow.into()
    }

    /// Returns whether it was the next record of one of its groups.
    pub(crate) fn handle_record(&mut self, record: &Record, shared: &mut Shared) -> bool {
        let me = self.id();
        let is_next = |it: &&mut Membership| it.cursor == record.number && !it.removed;
        let Some(membership) = self.groups.get_mut(&record.group).filter(is_next) else {
            return false;
        };
        membership.cursor += 1;
        match &record.body {
            Some(Body::Message(message)) if message.sender == me => {
                membership.note_logged(message.sequence);
            }
            Some(Body::Commit(body)) => {
                let Some(commit) = shared.validate(&membership.public, body, record.time_ms) else {
                    return false;
                };
                membership.handle_commit(&commit, me);
                if membership.keys.is_none() {
                    let keys = self.open_welcome(&body.welcome, commit.next(), shared);
                    self.groups.entry(record.group).and_modify(|it| it.keys = keys);
                }
            }
            _ => {}
        }
        true
    }

    fn open_welcome(&self, welcome: &[u8], public: &PublicGroup, shared: &Shared) -> Option<Group> {
        let (welcome, key) = (Welcome::from_bytes(welcome).ok()?, self.identity.key());
        let others = shared.packages.get(&self.id()).into_iter().flatten();
        self.last_resort.iter().chain(others).find_map(|package| {
            let tree = TreeSource::Shared(public);
            Some(Group::join(&welcome, package, key.clone(), tree, &[], &shared.trust).ok()?.0)
        })
    }
}
