//! A device with one group, which does only as a test tells it.

use std::time::{Instant, SystemTime};

use hawser_mls::{
    CommitRequest, Group, Held, KeyPackage, KeyPackageSecrets, Lifetime, Padding, PendingCommit,
    Proposal, SigningKey, TreeSource, UnixTime, Welcome,
};
use hawser_protocol::rules::judge_commit;
use hawser_protocol::wire::{
    Claim, Commit, Create, Enter, Follow, Invitation, Policy, Post, Reason, Record, Refusal,
    Request, Stock, notice::Kind, record::Body,
};
use hawser_protocol::{DeviceId, GroupId, Identity, Trust, sequence_data};

use crate::fleet::{Fleet, TIMEOUT, eventually};
use crate::line::{Line, Silence};

/// Its home is region 0.
pub(crate) const GROUP: GroupId = GroupId::from_bytes([0; 16]);

pub(crate) struct Phone {
    pub(crate) identity: Identity,
    pub(crate) line: Line,
    pub(crate) group: Option<Group>,
    /// What others have said, in the order of the log.
    pub(crate) heard: Vec<String>,
    pub(crate) cursor: Option<u64>,
    trust: Trust,
    package: KeyPackageSecrets,
    commits: Vec<PendingCommit>,
    /// Posts that the log has not shown yet, and the count of those that it has.
    outbox: Vec<Request>,
    acknowledged: u64,
}

impl Phone {
    /// A new device, enrolled at a node and stocked with one key package.
    pub(crate) fn enrol(fleet: &Fleet, node: usize, person: &str) -> Self {
        let identity = identity(&fleet.invite(&[person]));
        let lifetime = Lifetime::starting(UnixTime(now().0 - 3600), 86_400);
        let package = KeyPackageSecrets::generate(&identity.mls(), lifetime, &mut rand::rng());
        let one_time = vec![package.key_package().to_bytes().into()];
        let (line, trust) = (connect(fleet, node, &identity, None), fleet.federation.trust());
        let (group, heard, cursor, commits, outbox, acknowledged) = Default::default();
        let mut phone = Self {
            identity,
            line,
            group,
            heard,
            cursor,
            trust,
            package,
            commits,
            outbox,
            acknowledged,
        };
        let stock = Stock { batch: 1, one_time, ..Stock::default() };
        phone.ask(stock, |notice| matches!(notice, Kind::Shelf(_)).then_some(()));
        phone
    }

    /// Members of one group, each on its own node. The first made it, and added the rest.
    pub(crate) fn crew<const N: usize>(fleet: &Fleet, nodes: [usize; N]) -> [Self; N] {
        let mut crew =
            std::array::from_fn(|it| Self::enrol(fleet, nodes[it], &format!("docker {it}")));
        let (founder, others) = crew.split_first_mut().unwrap();
        founder.create();
        founder.add(&others.iter().map(Self::id).collect::<Vec<_>>());
        others.iter_mut().for_each(Self::join);
        crew
    }

    pub(crate) fn id(&self) -> DeviceId {
        self.identity.device()
    }

    pub(crate) fn mls(&mut self) -> &mut Group {
        self.group.as_mut().expect("a member")
    }

    pub(crate) fn reconnect(&mut self, fleet: &Fleet, node: usize) {
        self.line = connect(fleet, node, &self.identity, self.cursor);
        self.line.send(self.outbox.clone());
    }

    /// Reads notices until `found` is satisfied, repeating `requests` as the protocol says to.
    fn until<T>(
        &mut self,
        requests: &[Request],
        mut found: impl FnMut(&Self, &Kind) -> Option<T>,
    ) -> T {
        let began = Instant::now();
        self.line.send(requests.into());
        let mut last = None;
        loop {
            assert!(began.elapsed() < TIMEOUT, "gave up; the last notice was {last:?}");
            match self.line.next() {
                Ok(Kind::Retry(_)) | Err(Silence::Quiet) => {
                    self.line.send([&self.outbox, requests].concat())
                }
                Ok(notice) => {
                    if let Kind::Record(record) = &notice {
                        self.apply(record);
                    }
                    if let Some(outcome) = found(self, &notice) {
                        return outcome;
                    }
                    last = Some(notice);
                }
                Err(Silence::Closed) => panic!("the relay hung up, after {last:?}"),
            }
        }
    }

    pub(crate) fn ask<T>(
        &mut self,
        request: impl Into<Request>,
        found: impl Fn(&Kind) -> Option<T>,
    ) -> T {
        self.until(&[request.into()], |_, notice| found(notice))
    }

    /// Why a request is refused, passing over a node that is only between leaders.
    pub(crate) fn refusal(&mut self, request: impl Into<Request>) -> Reason {
        let request = request.into();
        let about = request.about();
        // An earlier request may have been repeated, and so be refused twice.
        let is_its = |it: &Refusal| it.subject() == about.subject && it.number == about.number;
        self.ask(request, |notice| match notice {
            Kind::Refusal(it) if is_its(it) && it.reason() != Reason::Unavailable => {
                Some(it.reason())
            }
            _ => None,
        })
    }

    pub(crate) fn read_until(&mut self, done: impl Fn(&Self) -> bool) {
        if !done(self) {
            self.until(&[], |phone, _| done(phone).then_some(()));
        }
    }

    pub(crate) fn hear(&mut self, count: usize) -> &[String] {
        self.read_until(|phone| phone.heard.len() >= count);
        &self.heard
    }

    fn apply(&mut self, record: &Record) {
        assert_eq!(Some(record.number), self.cursor, "records come in order, once each");
        self.cursor = Some(record.number + 1);
        let (me, group) = (self.id(), self.group.as_mut().expect("no record follows a removal"));
        match record.body.as_ref().unwrap() {
            Body::Message(message) if message.sender == me => {
                self.acknowledged += 1;
                assert_eq!(message.sequence, self.acknowledged);
                self.outbox.remove(0);
            }
            Body::Message(message) => {
                let plaintext = group.decrypt(&message.ciphertext).unwrap().plaintext;
                self.heard.push(String::from_utf8(plaintext).unwrap());
            }
            Body::Commit(body) => {
                let judged = judge_commit(
                    &self.trust,
                    group.public(),
                    &body.commit,
                    &body.proposals,
                    record.time_ms,
                );
                let held = Held { commits: &self.commits, updates: &[], psks: &[] };
                if !group.apply(&judged.unwrap().commit, held).unwrap() {
                    self.group = None;
                }
            }
            Body::Creation(_) | Body::Departure(_) | Body::GapNote(_) => {}
        }
    }

    pub(crate) fn create(&mut self) {
        let (extensions, identity) = (Policy::open().to_extensions(), self.identity.mls());
        let group =
            Group::create(&GROUP.to_bytes(), extensions, &identity, &self.trust, &mut rand::rng())
                .unwrap();
        let (group_info, tree) =
            (group.group_info().to_bytes().into(), group.public().export_tree().into());
        (self.group, self.cursor) = (Some(group), Some(0));
        self.line.send(vec![Follow { group: GROUP, next: 0, ..Follow::default() }.into()]);
        self.ask(Create { group: GROUP, group_info, tree, ..<_>::default() }, |it| {
            matches!(it, Kind::Record(_)).then_some(())
        });
    }

    pub(crate) fn add(&mut self, devices: &[DeviceId]) {
        let adds = devices.iter().map(|&device| {
            self.ask(Claim { id: device.high, device, ..<_>::default() }, |notice| match notice {
                Kind::Claimed(it) if it.id == device.high => {
                    Some(KeyPackage::from_bytes(&it.key_package).unwrap())
                }
                _ => None,
            })
        });
        let proposals = adds.map(Proposal::Add).collect();
        self.commit(proposals);
    }

    pub(crate) fn remove(&mut self, device: DeviceId) {
        let leaf = self.mls().public().member_by_id(device.into()).unwrap().leaf();
        self.commit(vec![Proposal::Remove(leaf)]);
    }

    pub(crate) fn build(&mut self, proposals: Vec<Proposal>) -> Commit {
        let (group, request) =
            (self.group.as_ref().unwrap(), CommitRequest { proposals, ..Default::default() });
        let built = group.commit(request, now(), &self.trust, &mut rand::rng()).unwrap();
        self.commits.push(built.pending);
        Commit {
            group: GROUP,
            epoch: group.epoch().0,
            commit: built.commit.into(),
            proposals: Vec::new(),
            welcome: built.welcome.unwrap_or_default().into(),
            group_info: built.group_info.into(),
            ..Commit::default()
        }
        .signed(self.identity.key())
    }

    pub(crate) fn commit(&mut self, proposals: Vec<Proposal>) {
        let commit = self.build(proposals);
        let epoch = commit.epoch;
        self.until(&[commit.into()], |phone, _| {
            (phone.group.as_ref()?.epoch().0 > epoch).then_some(())
        });
    }

    /// Waits to be told of a seat, and takes it.
    pub(crate) fn join(&mut self) {
        let seat = self
            .until(&[], |_, it| if let Kind::Seat(seat) = it { Some(seat.clone()) } else { None });
        let enter = Enter { group: seat.group, epoch: seat.epoch, rejoin: false };
        let entry = self
            .ask(enter, |it| if let Kind::Entry(entry) = it { Some(entry.clone()) } else { None });
        let (welcome, key) =
            (Welcome::from_bytes(&entry.welcome).unwrap(), self.identity.key().clone());
        let joined = Group::join(
            &welcome,
            &self.package,
            key,
            TreeSource::Bytes(&entry.tree),
            &[],
            &self.trust,
        );
        (self.group, self.cursor) = (Some(joined.unwrap().0), Some(entry.record + 1));
        self.line.send(vec![
            Follow { group: GROUP, next: entry.record + 1, ..Follow::default() }.into(),
        ]);
    }

    /// The phone's next message, encrypted but not sent.
    pub(crate) fn seal(&mut self, text: &str) -> Post {
        let data = sequence_data(self.acknowledged + self.outbox.len() as u64 + 1);
        let ciphertext =
            self.mls().encrypt(text.as_bytes(), &data, Padding::None, &mut rand::rng());
        Post { group: GROUP, ciphertext: ciphertext.unwrap().into(), ..Default::default() }
    }

    /// Sends messages in one frame, without waiting for them to be saved.
    pub(crate) fn post(&mut self, texts: &[impl AsRef<str>]) {
        let sent = self.outbox.len();
        for text in texts {
            let post = self.seal(text.as_ref());
            self.outbox.push(post.into());
        }
        self.line.send(self.outbox[sent..].into());
    }

    /// Sends a message, and returns whether it was saved or refused because the disks are full.
    pub(crate) fn say_if_there_is_room(&mut self, text: &str) -> bool {
        self.post(&[text]);
        self.until(&[], |phone, notice| match notice {
            Kind::Refusal(it) if it.reason() == Reason::Full => Some(false),
            _ => phone.outbox.is_empty().then_some(true),
        })
    }

    /// Sends messages, and waits until all that it has sent is saved.
    pub(crate) fn say(&mut self, texts: &[impl AsRef<str>]) {
        self.post(texts);
        self.read_until(|phone| phone.outbox.is_empty());
    }
}

pub(crate) fn identity(invitation: &Invitation) -> Identity {
    Identity::enrol(invitation, SigningKey::generate(&mut rand::rng())).unwrap()
}

/// `count` different texts of about `len` bytes.
pub(crate) fn texts(label: &str, count: usize, len: usize) -> Vec<String> {
    (0..count).map(|index| format!("{label} {index} {}", "~".repeat(len))).collect()
}

fn connect(fleet: &Fleet, node: usize, who: &Identity, cursor: Option<u64>) -> Line {
    eventually("a greeting", || {
        let mut line = Line::dial(fleet, node)?;
        line.greet(
            who,
            Vec::from_iter(cursor.map(|next| Follow { group: GROUP, next, ..Follow::default() })),
        )
        .ok()?;
        Some(line)
    })
}

fn now() -> UnixTime {
    UnixTime(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs())
}
