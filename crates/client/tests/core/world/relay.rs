//! A whole cluster as one sequencer, with just enough gateway to serve cursors.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::wire::request::Kind;
use hawser_protocol::wire::*;
use hawser_protocol::{About, Trust};
use hawser_sequencer::{Layout, Now, Origin, Output, Sequencer, Stream};

const LAYOUT: Layout = Layout { regions: 1, shards_per_region: 1 };

#[derive(Default)]
struct Session {
    challenge: Challenge,
    device: DeviceId,
    ready: bool,
    credit: i64,
    hello_cursors: Vec<Follow>,
    cursors: BTreeMap<GroupId, u64>,
}

pub(crate) struct Relay {
    /// While this is set, entries are proposed but not committed.
    pub(crate) stalled: bool,
    /// What each session is to be sent.
    pub(super) outbound: BTreeMap<u64, Vec<Notice>>,
    sequencer: Sequencer,
    sessions: BTreeMap<u64, Session>,
    uncommitted: VecDeque<Bytes>,
    history: HashMap<Stream, BTreeMap<u64, (u64, Bytes)>>,
    trust: Trust,
    start: Now,
    now: Now,
}

impl Relay {
    pub(super) fn new(trust: Trust, now_ms: u64) -> Self {
        let now = Now { instant: Instant::now(), wall_ms: now_ms };
        let mut sequencer = Sequencer::new(now, LAYOUT, trust.clone());
        sequencer.lead(now, 0);
        let (stalled, outbound, sessions, uncommitted, history) = Default::default();
        Self {
            stalled,
            outbound,
            sequencer,
            sessions,
            uncommitted,
            history,
            trust,
            start: now,
            now,
        }
    }

    pub(crate) fn records(&self, group: GroupId) -> Vec<Record> {
        let items = self.history.get(&Stream::Records(group)).into_iter().flatten();
        items.map(|(_, (_, bytes))| Record::decode(bytes.clone()).unwrap()).collect()
    }

    /// Another node takes over, and what was uncommitted is lost.
    pub(crate) fn fail_over(&mut self) {
        let snapshot = self.sequencer.snapshot(0).encode();
        self.sequencer = Sequencer::new(self.now, LAYOUT, self.trust.clone());
        self.sequencer.restore(self.now, 0, &snapshot).unwrap();
        self.sequencer.lead(self.now, 0);
        self.uncommitted.clear();
        self.stalled = false;
        self.ready_sessions().into_iter().for_each(|session| self.tell(session, Retry {}));
    }

    pub(super) fn deadline_ms(&self) -> u64 {
        let elapsed = self.sequencer.deadline() - self.start.instant;
        self.start.wall_ms + elapsed.as_micros().div_ceil(1000) as u64
    }

    pub(super) fn set_time(&mut self, now_ms: u64) {
        let instant = self.start.instant + Duration::from_millis(now_ms - self.start.wall_ms);
        self.now = Now { instant, wall_ms: now_ms };
        if self.sequencer.deadline() <= instant {
            self.sequencer.handle_timeout(self.now);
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
        self.outbound.entry(id).or_default().push(notice.into());
    }

    pub(super) fn request(&mut self, id: u64, request: Request) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        match &request.kind {
            Some(Kind::Ping(_)) => return self.tell(id, Pong {}),
            Some(Kind::Credit(credit)) => session.credit += credit.bytes as i64,
            Some(Kind::Hello(hello)) => {
                let certificate = self.trust.verify(hello.certificate.clone()).unwrap();
                assert!(certificate.is_proved_by(&session.challenge, &hello.proof));
                (session.device, session.credit) = (certificate.device(), hello.credit as i64);
                session.hello_cursors = hello.cursors.clone();
                self.sequencer.handle_request(self.now, self.origin(id), request);
            }
            _ if !session.ready => panic!("a request before Ready: {request:?}"),
            Some(Kind::Follow(follow)) => self.follow(id, *follow),
            _ => self.sequencer.handle_request(self.now, self.origin(id), request),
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
    fn end(&self, device: DeviceId, Follow { group, next }: Follow) -> Option<u64> {
        let mut spans = self.sequencer.seats(device).into_iter().filter(|span| span.group == group);
        let span = spans.rfind(|span| span.record < next || span.record == 0)?;
        span.last_record.map(|last| last + 1).or(self.sequencer.head(group))
    }

    fn follow(&mut self, id: u64, follow: Follow) {
        let (Follow { group, next }, device) = (follow, self.sessions[&id].device);
        let unborn = self.sequencer.head(group).is_none().then_some(0);
        let Some(end) = self.end(device, follow).or(unborn) else {
            let about = About { subject: Subject::Follow, group, number: 0 };
            return self.tell(id, about.refusal(Reason::NotAMember.because("no seat")));
        };
        let kept = self.history.get(&Stream::Records(group)).and_then(|items| items.keys().next());
        let first_kept = kept.copied().unwrap_or(end);
        if next < first_kept.min(end) {
            return self.tell(id, Gap { group, first_kept });
        }
        self.tell(id, Head { group, next: end });
        self.sessions.get_mut(&id).unwrap().cursors.insert(group, next);
    }

    fn welcome(&mut self, id: u64) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.ready = true;
        let (device, cursors) = (session.device, std::mem::take(&mut session.hello_cursors));
        cursors.iter().for_each(|follow| self.follow(id, *follow));
        for span in self.sequencer.seats(device) {
            let covers =
                |f: &Follow| f.group == span.group && (f.next > span.record || span.record == 0);
            if !cursors.iter().any(covers) {
                self.tell(id, Seat { group: span.group, record: span.record, epoch: span.epoch });
            }
        }
    }

    fn settle(&mut self) {
        loop {
            while let Some(output) = self.sequencer.poll() {
                self.act(output);
            }
            let Some(entry) = self.uncommitted.pop_front_if(|_| !self.stalled) else { break };
            self.sequencer.apply(self.now, 0, &entry).unwrap();
        }
        self.ready_sessions().into_iter().for_each(|id| self.serve(id));
    }

    fn serve(&mut self, id: u64) {
        for (group, mut next) in self.sessions[&id].cursors.clone() {
            let Some(items) = self.history.get(&Stream::Records(group)) else { continue };
            if !items.contains_key(&next) {
                continue;
            }
            let end = self.end(self.sessions[&id].device, Follow { group, next }).unwrap_or(0);
            let session = self.sessions.get_mut(&id).unwrap();
            while next < end && session.credit > 0 {
                let record = Record::decode(items[&next].1.clone()).unwrap();
                session.credit -= items[&next].1.len() as i64;
                self.outbound.entry(id).or_default().push(record.into());
                next += 1;
            }
            session.cursors.insert(group, next);
        }
    }

    fn act(&mut self, output: Output) {
        match output {
            Output::Propose { entry, .. } => self.uncommitted.push_back(entry),
            Output::Append { stream, number, time_ms, bytes, .. } => {
                self.history.entry(stream).or_default().insert(number, (time_ms, bytes));
            }
            Output::Publish(published) => {
                let (group, record, epoch) = (published.group, published.number, published.epoch);
                for id in self.ready_sessions() {
                    if published.added.contains(&self.sessions[&id].device) {
                        self.tell(id, Seat { group, record, epoch });
                    }
                }
            }
            Output::Notify { to, notice } => {
                let ready = matches!(notice.kind, Some(notice::Kind::Ready(_)));
                self.tell(to.session, *notice);
                if ready {
                    self.welcome(to.session);
                }
            }
            Output::Read { ticket, stream, from, .. } => {
                let items =
                    self.history.get(&stream).into_iter().flat_map(|items| items.range(from..));
                let page = items.take(64).map(|(number, (_, bytes))| (*number, bytes.clone()));
                self.sequencer.handle_read(self.now, ticket, page.collect());
            }
            Output::Job(job) => self.sequencer.handle_done(self.now, job.run()),
            Output::Canvass(group) => {
                let head = self.sequencer.head(group);
                let present = |id: &u64| self.sessions[id].cursors.get(&group).copied() == head;
                let present = self.ready_sessions().into_iter().filter(present);
                let present: Vec<Origin> = present.map(|id| self.origin(id)).collect();
                self.sequencer.handle_present(self.now, group, &present);
            }
            Output::Expire { before_ms, .. } => {
                for items in self.history.values_mut() {
                    items.retain(|_, (time_ms, _)| *time_ms >= before_ms);
                }
            }
            Output::Revoked(device) => {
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
