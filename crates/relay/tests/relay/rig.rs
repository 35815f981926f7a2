//! A gateway between pretend devices and a pretend node, on a virtual clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_mls::SigningKey;
use hawser_protocol::wire::{
    Challenge, DeviceFrame, Federation, Follow, Hello, Message, MessageBody, Notice, Ready, Reason,
    Record, RelayFrame, Request, Seat, Subject, notice::Kind, record, request,
};
use hawser_protocol::{AccountId, Authority, DeviceId, GroupId, Identity, Terms};
use hawser_relay::Now;
use hawser_relay::gateway::{Gateway, Lane, Limits, Settings};
use hawser_relay::link::{
    Access, Command, Content, Page, Position, Publication, Seating, SessionId, Update,
};
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

pub(crate) const GROUP: GroupId = GroupId::from_bytes([1; 16]);
pub(crate) const PLENTY: u64 = u64::MAX;
pub(crate) const PAGE_RECORDS: usize = 50;

#[derive(Default)]
pub(crate) struct Log {
    pub(crate) records: Vec<Bytes>,
    /// For each device, the record that gave it its seat and the one that ended it.
    pub(crate) seats: BTreeMap<DeviceId, (u64, Option<u64>)>,
    pub(crate) first_kept: u64,
    /// Whether a peek finds its records.
    pub(crate) is_in_memory: bool,
}

#[derive(Default)]
struct Phone {
    frame: Vec<u8>,
    notices: Vec<Notice>,
}

pub(crate) struct Rig {
    pub(crate) gateway: Gateway,
    pub(crate) now: Now,
    pub(crate) rng: ChaCha12Rng,
    pub(crate) logs: BTreeMap<GroupId, Log>,
    /// What the node has sent, and the gateway has not yet been given.
    pub(crate) updates: VecDeque<Update>,
    /// Reads that the node has not answered.
    pub(crate) reads: Vec<(GroupId, u64)>,
    /// The size of the latest read of each place.
    pub(crate) read_bytes: BTreeMap<(GroupId, u64), usize>,
    /// Commands that the pretend node does nothing about.
    pub(crate) passed_on: Vec<Command>,
    /// Sessions that the gateway has finished with.
    pub(crate) ended: BTreeSet<SessionId>,
    pub(crate) authority: Authority,
    /// Whose devices commit the additions that are published.
    pub(crate) adder: AccountId,
    /// Whether the sessions that it opens have sockets of their own.
    pub(crate) has_sockets: bool,
    phones: BTreeMap<SessionId, Phone>,
}

impl Rig {
    pub(crate) fn new(limits: Limits, seed: u64) -> Self {
        let authority = Authority::new(SigningKey::from_seed(&[7; 32]));
        let now = Now { instant: Instant::now(), wall_ms: 1000 };
        let (trust, connections) = (authority.trust(), limits.connections);
        let settings = Settings { index: 0, node: "one".into(), trust, connections, limits };
        let mut gateway = Gateway::new(now, settings, [0; 32]);
        gateway.handle_update(now, Update::Version(hawser_protocol::VERSION));
        gateway.handle_update(now, Update::Serving(true));
        let (logs, updates, reads, read_bytes, passed_on, ended, adder, phones) =
            Default::default();
        let rng = ChaCha12Rng::seed_from_u64(seed);
        Self {
            gateway,
            now,
            rng,
            logs,
            updates,
            reads,
            read_bytes,
            passed_on,
            ended,
            authority,
            adder,
            has_sockets: true,
            phones,
        }
    }

    pub(crate) fn identity(&mut self) -> Identity {
        self.device_of("ana")
    }

    pub(crate) fn device_of(&mut self, person: &str) -> Identity {
        let federation =
            Federation { authority_key: self.authority.public_key(), ..Default::default() };
        let terms = Terms::new(AccountId::from_seed(person, &[]), person, 0);
        let invitation = self.authority.invite(federation, terms, &mut self.rng).unwrap();
        Identity::enrol(&invitation, SigningKey::from_seed(&self.rng.random())).unwrap()
    }

    pub(crate) fn open(&mut self) -> (SessionId, Challenge) {
        let id = self.gateway.open_with(self.now, self.has_sockets);
        self.write(Lane::Greeting, usize::MAX);
        match self.take(id).remove(0).kind {
            Some(Kind::Challenge(challenge)) => (id, challenge),
            other => panic!("{other:?} is not a challenge"),
        }
    }

    /// Sends a Hello, without waiting for the answer.
    pub(crate) fn dial(&mut self, who: &Identity, cursors: Vec<Follow>, credit: u64) -> SessionId {
        let (id, challenge) = self.open();
        self.send(id, Hello { cursors, credit, ..hello(who, &challenge) });
        id
    }

    /// A greeted session that follows [`GROUP`].
    pub(crate) fn follow(&mut self, who: &Identity, next: u64, credit: u64) -> SessionId {
        let id = self.dial(who, vec![Follow { group: GROUP, next, ..Follow::default() }], credit);
        self.settle();
        id
    }

    pub(crate) fn send(&mut self, id: SessionId, request: impl Into<Request>) {
        let frame = DeviceFrame { requests: vec![request.into()] };
        self.gateway.handle_frame(self.now, id, &frame.encode_to_vec());
    }

    /// Commits a record, which begins and ends these seats.
    pub(crate) fn publish(
        &mut self,
        group: GroupId,
        len: usize,
        added: &[DeviceId],
        removed: &[DeviceId],
    ) {
        let log = self.logs.entry(group).or_default();
        let number = log.records.len() as u64;
        let message =
            MessageBody { ciphertext: vec![number as u8; len].into(), ..Default::default() };
        let record = Record {
            group,
            number,
            body: Some(record::Body::Message(message)),
            ..Record::default()
        };
        log.records.push(record.encode_to_vec().into());
        log.seats.extend(added.iter().map(|device| (*device, (number, None))));
        removed.iter().for_each(|device| log.seats.get_mut(device).unwrap().1 = Some(number));
        let seating = Some(Arc::new(Seating {
            placed: <_>::default(),
            offer: Seat { group, record: number, account: self.adder, ..Seat::default() },
            returning: <_>::default(),
            added: added.into(),
            removed: removed.into(),
        }));
        let record = log.records[number as usize].clone();
        self.updates.push_back(Update::Publish(Publication { group, number, record, seating }));
    }

    pub(crate) fn chatter(&mut self, count: usize, len: usize) {
        (0..count).for_each(|_| self.publish(GROUP, len, &[], &[]));
    }

    /// Has the node take the gateway's commands.
    pub(crate) fn serve(&mut self) {
        while let Some(command) = self.gateway.poll_command(self.now) {
            match command {
                Command::Request(caller, Request { kind: Some(request::Kind::Hello(_)) }) => {
                    self.updates
                        .push_back(Update::Notify(caller, Box::new(Ready::default().into())));
                }
                Command::Locate { caller, cursors, .. } => {
                    for cursor in cursors {
                        let log = self.logs.entry(cursor.group).or_default();
                        let access = match log.seats.get(&caller.device) {
                            Some((first, last)) if cursor.next > *first || *first == 0 => {
                                last.map_or(Access::Open, |last| Access::Until(last + 1))
                            }
                            _ => Access::None,
                        };
                        let position = Position {
                            cursor,
                            head: log.records.len() as u64,
                            epoch: 0,
                            sequence: None,
                            access,
                        };
                        self.updates.push_back(Update::Position(caller.session, position));
                    }
                }
                Command::Read { group, from, bytes, .. } => {
                    self.reads.push((group, from));
                    self.read_bytes.insert((group, from), bytes);
                }
                Command::Peek { group, from, .. } => {
                    let miss = Update::Page(0, Page { group, from, content: Content::NotInMemory });
                    let is_found = self.logs[&group].is_in_memory;
                    self.updates.push_back(if is_found { self.page((group, from)) } else { miss });
                }
                Command::Withdraw { group, from, .. } => {
                    self.reads.retain(|it| *it != (group, from))
                }
                Command::Offers(..) => {}
                other => self.passed_on.push(other),
            }
        }
    }

    pub(crate) fn page(&self, (group, from): (GroupId, u64)) -> Update {
        let log = &self.logs[&group];
        let content = match from < log.first_kept {
            true => Content::Expired(log.first_kept),
            false => Content::Records(
                log.records[from as usize..].iter().take(PAGE_RECORDS).cloned().collect(),
            ),
        };
        Update::Page(0, Page { group, from, content })
    }

    /// Gives the gateway up to `count` of the node's updates.
    pub(crate) fn deliver(&mut self, count: usize) {
        for update in self.updates.drain(..count.min(self.updates.len())) {
            self.gateway.handle_update(self.now, update);
        }
    }

    /// Writes one fragment each to up to `count` sessions of a lane, and returns which.
    pub(crate) fn write(&mut self, lane: Lane, count: usize) -> Vec<SessionId> {
        let mut served = Vec::new();
        while served.len() < count
            && let Some(id) = self.gateway.poll_session(lane)
        {
            self.write_and_release(id);
            served.push(id);
        }
        served
    }

    pub(crate) fn write_and_release(&mut self, id: SessionId) {
        let phone = self.phones.entry(id).or_default();
        if self.gateway.poll_fragment(id, &mut phone.frame).is_some_and(|it| it.last) {
            let frame = RelayFrame::decode(std::mem::take(&mut phone.frame).as_slice());
            phone.notices.extend(frame.unwrap().notices);
        }
        if !self.gateway.release(self.now, id) {
            self.ended.insert(id);
        }
    }

    /// Runs until nothing more happens.
    pub(crate) fn settle(&mut self) {
        loop {
            self.serve();
            for place in std::mem::take(&mut self.reads) {
                self.updates.push_back(self.page(place));
            }
            let idle = self.updates.is_empty()
                && Lane::ALL.iter().all(|it| self.gateway.waiting(*it) == 0);
            self.deliver(usize::MAX);
            Lane::ALL.into_iter().for_each(|lane| drop(self.write(lane, usize::MAX)));
            if idle {
                return;
            }
        }
    }

    /// Lets time pass with no sockets served, and returns the sessions that the gateway gave up on.
    pub(crate) fn wait(&mut self, span: Duration) -> Vec<SessionId> {
        let (until, mut abandoned) = (self.now.instant + span, Vec::new());
        while self.gateway.deadline() <= until {
            self.now.instant = self.gateway.deadline();
            for id in self.gateway.handle_timeout(self.now) {
                self.gateway.close(id);
                abandoned.push(id);
            }
        }
        abandoned
    }

    /// What a session has been sent since it was last asked.
    pub(crate) fn take(&mut self, id: SessionId) -> Vec<Notice> {
        std::mem::take(&mut self.phones.entry(id).or_default().notices)
    }

    /// The numbers of the records among those.
    pub(crate) fn numbers(&mut self, id: SessionId) -> Vec<u64> {
        let number =
            |it: Notice| if let Some(Kind::Record(it)) = it.kind { Some(it.number) } else { None };
        self.take(id).into_iter().filter_map(number).collect()
    }

    /// The refusals among those, once all has settled.
    pub(crate) fn refusals(&mut self, id: SessionId) -> Vec<(Subject, Reason)> {
        self.settle();
        let refusals = self.take(id).into_iter().filter_map(|notice| match notice.kind {
            Some(Kind::Refusal(refusal)) => Some((refusal.subject(), refusal.reason())),
            _ => None,
        });
        refusals.collect()
    }
}

pub(crate) fn hello(who: &Identity, challenge: &Challenge) -> Hello {
    Hello { credit: PLENTY, ..who.hello(challenge) }
}
