//! One sequencer in memory, with just enough gateway to serve cursors.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_protocol::limits::LEAST_RECORD_BYTES;
use hawser_protocol::wire::request::Kind;
use hawser_protocol::wire::*;
use hawser_protocol::{About, Authority, Trust};
use hawser_sequencer::sim::{Host, Operation};
use hawser_sequencer::{Now, Origin, RangeRead, Stream};

#[derive(Default)]
struct Session {
    challenge: Challenge,
    device: DeviceId,
    ready: bool,
    credit: i64,
    hello: Hello,
    cursors: BTreeMap<GroupId, u64>,
    /// The limits of the cursors that have yet to reach the head, and what has counted against them.
    backlog_limits: BTreeMap<GroupId, u64>,
    backlog_bytes: u64,
}

pub(crate) struct Relay {
    pub(crate) host: Host,
    /// What each session is to be sent.
    pub(super) outbound: BTreeMap<u64, Vec<Notice>>,
    /// The groups whose Heads say that their leader is looking for a member.
    pub(crate) wanting_committers: Vec<GroupId>,
    /// Devices that other nodes name as online, over links that have gone silent.
    pub(crate) dead_sessions: Vec<DeviceId>,
    /// What its Readys say. A relay of version 6 gives 0.
    pub(crate) offers_id: u64,
    sessions: BTreeMap<u64, Session>,
    trust: Trust,
    start: Now,
}

impl Relay {
    pub(super) fn new(authority: &Authority, now_ms: u64) -> Self {
        let (host, (outbound, sessions)) = (Host::new(authority, now_ms, 64), Default::default());
        Self {
            start: host.now,
            host,
            outbound,
            wanting_committers: Vec::new(),
            dead_sessions: Vec::new(),
            offers_id: 1,
            sessions,
            trust: authority.trust(),
        }
    }

    pub(crate) fn records(&self, group: GroupId) -> Vec<Record> {
        let items = self.host.history.get(&Stream::Records(group)).into_iter().flatten();
        items.map(|(_, (_, bytes))| Record::decode(bytes.clone()).unwrap()).collect()
    }

    /// Another node takes over, and what was uncommitted is lost.
    pub(crate) fn fail_over(&mut self) {
        self.host.fail_over();
        self.ready_sessions().into_iter().for_each(|session| self.tell(session, Retry {}));
    }

    pub(super) fn deadline_ms(&self) -> u64 {
        let elapsed = self.host.sequencer.deadline() - self.start.instant;
        self.start.wall_ms + elapsed.as_micros().div_ceil(1000) as u64
    }

    pub(super) fn set_time(&mut self, now_ms: u64) {
        let instant = self.start.instant + Duration::from_millis(now_ms - self.start.wall_ms);
        self.host.now = Now { instant, wall_ms: now_ms };
        if self.host.sequencer.deadline() <= instant {
            self.host.sequencer.handle_timeout(self.host.now);
        }
        self.settle();
    }

    pub(super) fn open(&mut self, id: u64, node: &str) {
        let nonce = id.to_be_bytes().to_vec().into();
        let challenge = Challenge { version: 1, node: node.into(), nonce };
        self.tell(id, challenge.clone());
        self.sessions.insert(id, Session { challenge, ..Session::default() });
    }

    pub(super) fn close(&mut self, id: u64) {
        self.sessions.remove(&id);
    }

    pub(super) fn tell(&mut self, id: u64, notice: impl Into<Notice>) {
        let notice: Notice = notice.into();
        if let Some(hawser_protocol::wire::notice::Kind::Range(range)) = &notice.kind {
            self.sessions.entry(id).and_modify(|it| it.credit -= range.encoded_len() as i64);
        }
        self.outbound.entry(id).or_default().push(notice);
    }

    pub(super) fn request(&mut self, id: u64, request: Request) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        match &request.kind {
            // It sends everything whole.
            Some(Kind::ChunkCredit(_)) => return,
            Some(Kind::Ping(_)) => return self.tell(id, Pong {}),
            Some(Kind::Credit(credit)) => session.credit += credit.bytes as i64,
            Some(Kind::Hello(hello)) => {
                let certificate = self.trust.verify(hello.certificate.clone()).unwrap();
                assert!(certificate.is_proved_by(&session.challenge, &hello.proof));
                (session.device, session.credit) = (certificate.device(), hello.credit as i64);
                session.hello = hello.clone();
                self.host.sequencer.handle_request(self.host.now, self.origin(id), request);
            }
            _ if !session.ready => panic!("a request before Ready: {request:?}"),
            Some(Kind::Unfollow(unfollow)) => drop(session.cursors.remove(&unfollow.group)),
            Some(Kind::Offers(asked)) => self.offer(id, asked),
            Some(Kind::ReadRange(read)) => self.read_range(id, *read),
            Some(Kind::Follow(follow)) => self.follow(id, *follow),
            _ => self.host.sequencer.handle_request(self.host.now, self.origin(id), request),
        }
        self.settle();
    }

    fn origin(&self, id: u64) -> Origin {
        Origin { node: 0, session: id, device: self.sessions[&id].device, near: true }
    }

    fn ready_sessions(&self) -> Vec<u64> {
        self.sessions.iter().filter(|(_, session)| session.ready).map(|(id, _)| *id).collect()
    }

    /// The end of the seat that a cursor reads in. One at a seat's first record has not entered it.
    fn end(&self, device: DeviceId, Follow { group, next, .. }: Follow) -> Option<u64> {
        let mut spans =
            self.host.sequencer.seats(device).into_iter().filter(|span| span.group == group);
        let span = spans.rfind(|span| span.record < next || span.record == 0)?;
        span.last_record.map(|last| last + 1).or(self.host.sequencer.head(group))
    }

    fn follow(&mut self, id: u64, follow: Follow) {
        let (Follow { group, next, .. }, device) = (follow, self.sessions[&id].device);
        let unborn = self.host.sequencer.head(group).is_none().then_some(0);
        let Some(end) = self.end(device, follow).or(unborn) else {
            let about = About { subject: Subject::Follow, group, number: 0 };
            return self.tell(id, about.refusal(Reason::NotAMember.because("no seat")));
        };
        let kept =
            self.host.history.get(&Stream::Records(group)).and_then(|items| items.keys().next());
        let first_kept = kept.copied().unwrap_or(end);
        if next < first_kept.min(end) {
            return self.tell(id, Gap { group, first_kept });
        }
        let session = self.sessions.get_mut(&id).unwrap();
        let limit = Some(u64::from(follow.backlog_bytes)).filter(|it| *it > 0 && next < end);
        let suspended =
            limit.is_some_and(|it| session.backlog_bytes + (end - next) * LEAST_RECORD_BYTES > it);
        session.cursors.remove(&group);
        session.cursors.extend((!suspended).then_some((group, next)));
        session.backlog_limits.remove(&group);
        session.backlog_limits.extend(limit.map(|it| (group, it)));
        let is_told = next < end && self.host.sequencer.head(group) == Some(end);
        let epoch = self.host.sequencer.epoch(group).filter(|_| is_told);
        let sequence = epoch.and(self.host.sequencer.next_sequence(device, group));
        let wants_committer = self.wanting_committers.contains(&group);
        let has_seats_due = self.host.seats_due.contains(&group);
        self.tell(
            id,
            Head { group, next: end, suspended, epoch, sequence, wants_committer, has_seats_due },
        );
    }

    fn read_range(&mut self, id: u64, request: ReadRange) {
        let read = RangeRead::check(&self.host.sequencer, self.sessions[&id].device, request);
        let range = read.and_then(|read| {
            let items = self.host.history[&read.stream()].range(request.first..);
            let mut items = items.map(|(number, (_, bytes))| (*number, bytes.clone())).peekable();
            let first_kept = items.peek().map(|it| it.0).filter(|it| *it > request.first);
            read.answer(items, false, first_kept.map(|it| it - 1))
        });
        let refuse = |denial| Request::from(request).about().refuse(denial);
        self.tell(id, range.map_or_else(refuse, Notice::from));
    }

    fn welcome(&mut self, id: u64) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.ready = true;
        let Hello { cursors, accepted, unfollowed, .. } = std::mem::take(&mut session.hello);
        cursors.iter().for_each(|follow| self.follow(id, *follow));
        let cursors = [cursors, unfollowed].concat();
        self.offer(id, &Offers { cursors, accepted, id: self.offers_id, ..Offers::default() });
    }

    fn offer(&mut self, id: u64, asked: &Offers) {
        let mut scan = hawser_sequencer::OfferScan::new(self.sessions[&id].device, asked);
        let slices = std::iter::repeat_with(|| self.host.sequencer.continue_offers(&mut scan));
        for seat in slices.flatten().next().unwrap() {
            self.tell(id, seat);
        }
        scan.ending().into_iter().for_each(|ending| self.tell(id, ending));
    }

    fn settle(&mut self) {
        while let Some(operation) = self.host.poll() {
            self.run(operation);
        }
        self.ready_sessions().into_iter().for_each(|id| self.serve(id));
    }

    fn serve(&mut self, id: u64) {
        for (group, mut next) in self.sessions[&id].cursors.clone() {
            let Some(items) = self.host.history.get(&Stream::Records(group)) else { continue };
            if !items.contains_key(&next) {
                continue;
            }
            let end = self
                .end(self.sessions[&id].device, Follow { group, next, ..Follow::default() })
                .unwrap_or(0);
            let session = self.sessions.get_mut(&id).unwrap();
            let mut is_suspended = false;
            while next < end && session.credit > 0 {
                let record = Record::decode(items[&next].1.clone()).unwrap();
                if let Some(limit) = session.backlog_limits.get(&group) {
                    let bytes = session.backlog_bytes + items[&next].1.len() as u64;
                    is_suspended = bytes > *limit;
                    if is_suspended {
                        break;
                    }
                    session.backlog_bytes = bytes;
                }
                session.credit -= items[&next].1.len() as i64;
                self.outbound.entry(id).or_default().push(record.into());
                next += 1;
            }
            session.cursors.insert(group, next);
            if is_suspended {
                session.cursors.remove(&group);
                self.tell(id, Head { group, next: end, suspended: true, ..Head::default() });
            } else if next == end {
                session.backlog_limits.remove(&group);
            }
        }
    }

    fn run(&mut self, operation: Operation) {
        match operation {
            Operation::Publish(published) => {
                let (group, record, epoch) = (published.group, published.number, published.epoch);
                for id in self.ready_sessions() {
                    let (device, sequencer) = (self.sessions[&id].device, &self.host.sequencer);
                    if published.added.contains(&device) {
                        let seat = sequencer.offer_by(published.author, group, record, epoch);
                        let mut seat = sequencer.own_offer(device, &seat).unwrap_or(seat);
                        seat.previous = sequencer.previous_seat(device, group, record);
                        self.tell(id, seat);
                    }
                }
            }
            Operation::Notify(to, mut notice) => {
                if let Some(notice::Kind::Ready(ready)) = &mut notice.kind {
                    ready.offers_id = self.offers_id;
                }
                let ready = matches!(notice.kind, Some(notice::Kind::Ready(_)));
                self.tell(to.session, *notice);
                if ready {
                    self.welcome(to.session);
                }
            }
            Operation::PresenceQuery(group) => {
                for (session, &device) in (1 << 32..).zip(&self.dead_sessions) {
                    let origin = Origin { node: 0, session, device, near: true };
                    self.host.sequencer.handle_present(self.host.now, group, &[origin]);
                }
                let head = self.host.sequencer.head(group);
                let present = |id: &u64| self.sessions[id].cursors.get(&group).copied() == head;
                let present = self.ready_sessions().into_iter().filter(present);
                let present: Vec<Origin> = present.map(|id| self.origin(id)).collect();
                self.host.sequencer.handle_present(self.host.now, group, &present);
            }
            Operation::Push(device, notice) => {
                for id in self.ready_sessions() {
                    if self.sessions[&id].device == device {
                        self.tell(id, Notice::clone(&notice));
                    }
                }
            }
            Operation::Revoked(device) => {
                for id in self.ready_sessions() {
                    if self.sessions[&id].device == device {
                        let denial = Reason::Revoked.because("revoked");
                        self.tell(id, About::subject(Subject::Connection).refusal(denial));
                        self.close(id);
                    }
                }
            }
        }
    }
}
