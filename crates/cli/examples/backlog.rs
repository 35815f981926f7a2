//! Fills a group on a real relay with a backlog. `scripts/backlog` and the web app's measurements run it.
//!
//! Usage: `backlog FEDERATION_DIR [SENDERS]`, with relays that have `web.plain` set. It founds a group
//! and prints its id. Then it obeys `add PERSON` and `talk MESSAGES COMMITS`, one a line, and prints
//! each line back when that is done.
//!
//! The senders only encrypt, so a message costs one signature. A relay takes at most eight commits a
//! second in a group, which is what limits a long backlog.

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind::WouldBlock;
use std::net::TcpStream;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::{
    CommitRequest, Epoch, Group, Held, KeyPackage, LeafIndex, Padding, PendingCommit, Proposal,
    SigningKey, UnixTime,
};
use hawser_protocol::rules::judge_commit;
use hawser_protocol::wire::{
    Claim, Commit, Create, DeviceFrame, Follow, Hello, Lookup, Message, Payload, Ping, Policy,
    Post, Record, RelayFrame, Request, notice::Kind, record::Body,
};
use hawser_protocol::{
    Account, AccountId, DeviceId, GroupId, Identity, PATH, Terms, Trust, sequence_data,
};
use hawser_relay::federation::{self, Federation};
use rand::seq::IndexedRandom;
use tungstenite::WebSocket;

const SENDERS: usize = 200;
/// How many messages are on their way at once.
const ROUND: usize = 2000;
const REPEAT: Duration = Duration::from_millis(500);
const KEEPALIVE: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(60);
/// Just over the relay's own spacing of commits.
const COMMIT_GAP: Duration = Duration::from_millis(126);
const WORDS: &str = "the crane at berth four is ready and we need two more hands on deck for night \
    shift lashing reefer gate closed until ten ship late tide container truck Müller 码头 κύμα";

struct Sender {
    identity: Identity,
    keys: Group,
    socket: WebSocket<TcpStream>,
    commits: Vec<PendingCommit>,
    sent: u64,
    /// The posts that the log has yet to show, and whether each is a text.
    outbox: VecDeque<(Request, bool)>,
}

/// Only the first sender follows the log, on behalf of all.
struct Crowd {
    group: GroupId,
    trust: Trust,
    senders: Vec<Sender>,
    by_device: BTreeMap<DeviceId, usize>,
    /// The latest texts: each one's record and sender.
    texts: VecDeque<(u64, usize)>,
    written: usize,
    pinged: Instant,
}

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let dir = args.next().context("name a federation")?.into();
    let mut crowd = Crowd::found(dir, args.next().map_or(Ok(SENDERS), |it| it.parse())?)?;
    println!("{}", crowd.group);
    let (sender, orders) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        std::io::stdin().lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
    });
    loop {
        match orders.try_recv() {
            Ok(order) => crowd.obey(&order).map(|()| println!("{order}"))?,
            Err(std::sync::mpsc::TryRecvError::Empty) => drop(crowd.listen()?),
            Err(std::sync::mpsc::TryRecvError::Disconnected) => return Ok(()),
        }
    }
}

impl Crowd {
    fn found(dir: PathBuf, count: usize) -> Result<Self> {
        let (file, rng) = (Federation::load(&dir.join(federation::FILE))?, &mut rand::rng());
        let authority = federation::load_authority(&dir, &file)?;
        let (group, trust) = (GroupId::random(0, rng), authority.trust());
        let enrol = |n| {
            let person = format!("docker-{n}-{}", &group.to_string()[28..]);
            let terms = Terms::new(AccountId::random(&person, rng), &person, now().0 * 1000);
            let invitation = authority.invite(file.for_devices(), terms, rng)?;
            Ok(Identity::enrol(&invitation, SigningKey::generate(rng))?)
        };
        let identities = (0..count).map(enrol).collect::<Result<Vec<_>>>()?;
        let order = Order {
            group_id: &group.to_bytes(),
            epoch: Epoch(1),
            extensions: Policy::open().to_extensions(),
            members: &Vec::from_iter(identities.iter().map(Identity::mls)),
            shape: Shape::Full,
        };
        let deal = Deal::new(&order, &trust, rng)?;
        let by_device = identities.iter().map(Identity::device).zip(0..).collect();
        let connect = |(identity, leaf)| {
            Sender::connect(identity, deal.member(LeafIndex(leaf)), &file.nodes[0].address)
        };
        let senders = identities.into_iter().zip(0..).map(connect).collect::<Result<_>>()?;
        let (texts, pinged) = (VecDeque::new(), Instant::now());
        let mut crowd = Self { group, trust, senders, by_device, texts, written: 0, pinged };
        let (group_info, tree) =
            (deal.group_info().to_bytes().into(), deal.public().export_tree().into());
        crowd.senders[0].send(vec![Follow { group, ..Follow::default() }.into()])?;
        let is_created = |it| matches!(it, Kind::Record(_)).then_some(());
        crowd.ask(Create { group, group_info, tree, ..<_>::default() }.into(), is_created)?;
        Ok(crowd)
    }

    fn obey(&mut self, order: &str) -> Result<()> {
        match Vec::from_iter(order.split(' '))[..] {
            ["add", person] => self.add(person),
            ["talk", messages, commits] => self.talk(messages.parse()?, commits.parse()?),
            _ => bail!("\"{order}\" is not an order"),
        }
    }

    fn add(&mut self, person: &str) -> Result<()> {
        let lookup = Lookup { id: 1, handle: person.into(), ..Lookup::default() }.into();
        let found =
            self.ask(lookup, |it| if let Kind::Found(it) = it { Some(it) } else { None })?;
        let account = Account::verify(found.lists.first().context("no such person")?, &self.trust)?;
        let mut additions = Vec::new();
        for device in account.valid_devices() {
            let id = rand::random();
            let package = self.ask(
                Claim { id, device: device.id, ..<_>::default() }.into(),
                |it| match it {
                    Kind::Claimed(it) if it.id == id => Some(it.key_package),
                    _ => None,
                },
            )?;
            additions.push(Proposal::Add(KeyPackage::from_bytes(&package)?));
        }
        self.commit(additions)
    }

    /// Spreads the commits evenly among the messages. The last message is a text.
    fn talk(&mut self, messages: usize, commits: usize) -> Result<()> {
        let (start, mut due) = (self.written, Instant::now());
        for part in 0..=commits {
            if part > 0 {
                // The relay allows a burst of a few seconds, so a little lost time can be made up.
                due = (due + COMMIT_GAP).max(Instant::now() - 16 * COMMIT_GAP);
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                self.commit(Vec::new())?;
            }
            let end = start + messages * (part + 1) / (commits + 1);
            while self.written < end {
                for _ in 0..ROUND.min(end - self.written) {
                    self.write(self.written + 1 == start + messages)?;
                }
                self.flush()?;
            }
        }
        Ok(())
    }

    /// Of 1,000 messages, 80 are reactions, 10 edits and 3 deletions. Senders are drawn by Zipf's law.
    fn write(&mut self, is_last: bool) -> Result<()> {
        if is_last {
            self.flush()?;
        }
        self.written += 1;
        let (rng, vocabulary) = (&mut rand::rng(), Vec::from_iter(WORDS.split_whitespace()));
        let words = (0..rand::random_range(1..20)).filter_map(|_| vocabulary.choose(rng).copied());
        let text = format!("Box {} {}", self.written, Vec::from_iter(words).join(" "));
        let anyone = (self.senders.len() as f64 + 1.0).powf(rand::random()) as usize - 1;
        let earlier = self.texts.make_contiguous().choose(rng).copied().filter(|_| !is_last);
        let (sender, payload) = match (rand::random_range(0..1000), earlier) {
            (..80, Some((record, _))) => (anyone, Payload::reaction(record, "👍")),
            (80..90, Some((record, author))) => (author, Payload::edit(record, text)),
            (90..93, Some((record, author))) => (author, Payload::deletion(record)),
            _ => (anyone, Payload::text(text)),
        };
        let sender = &mut self.senders[sender];
        sender.sent += 1;
        let plaintext = [&[1], &payload.to_bytes()[..]].concat();
        let sealed =
            sender.keys.encrypt(&plaintext, &sequence_data(sender.sent), Padding::None, rng);
        let post = Post { group: self.group, ciphertext: sealed?.into(), ..Post::default() };
        sender.outbox.push_back((post.into(), payload.as_text().is_some()));
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        let send = |crowd: &mut Self| {
            let mut waiting = crowd.senders.iter_mut().filter(|it| !it.outbox.is_empty());
            waiting.try_for_each(|it| it.send(it.outbox.iter().map(|it| it.0.clone()).collect()))
        };
        let is_saved =
            |crowd: &Self, _| crowd.senders.iter().all(|it| it.outbox.is_empty()).then_some(());
        self.until(send, is_saved)
    }

    /// The senders take turns, as each person has a rate limit too.
    fn commit(&mut self, proposals: Vec<Proposal>) -> Result<()> {
        let epoch = self.senders[0].keys.epoch().0;
        let index = epoch as usize % self.senders.len();
        let (sender, request) =
            (&mut self.senders[index], CommitRequest { proposals, ..CommitRequest::default() });
        let built = sender.keys.commit(request, now(), &self.trust, &mut rand::rng())?;
        sender.commits.push(built.pending);
        let commit = Commit {
            group: self.group,
            epoch,
            commit: built.commit.into(),
            welcome: built.welcome.unwrap_or_default().into(),
            group_info: built.group_info.into(),
            ..Commit::default()
        };
        let commit = Request::from(commit.signed(sender.identity.key()));
        self.until(
            |crowd| crowd.senders[index].send(vec![commit.clone()]),
            |crowd, _| (crowd.senders[0].keys.epoch().0 > epoch).then_some(()),
        )
    }

    fn ask<T>(&mut self, request: Request, answer: impl Fn(Kind) -> Option<T>) -> Result<T> {
        self.until(|crowd| crowd.senders[0].send(vec![request.clone()]), |_, it| answer(it))
    }

    /// Sends, and again after each silence, until a notice gives the answer.
    fn until<T>(
        &mut self,
        send: impl Fn(&mut Self) -> Result<()>,
        answer: impl Fn(&Self, Kind) -> Option<T>,
    ) -> Result<T> {
        let (began, mut heard) = (Instant::now(), Instant::now());
        send(self)?;
        loop {
            ensure!(began.elapsed() < TIMEOUT, "the relay does not answer");
            let notices = self.listen()?;
            if notices.is_empty() && heard.elapsed() < REPEAT {
                continue;
            } else if notices.is_empty() {
                send(self)?;
            }
            heard = Instant::now();
            if let Some(found) = notices.into_iter().find_map(|it| answer(self, it)) {
                return Ok(found);
            }
        }
    }

    fn listen(&mut self) -> Result<Vec<Kind>> {
        if self.pinged.elapsed() > KEEPALIVE {
            self.pinged = Instant::now();
            self.senders.iter_mut().try_for_each(|it| it.send(vec![Ping::default().into()]))?;
        }
        let notices = self.senders[0].receive()?;
        for notice in &notices {
            if let Kind::Record(record) = notice {
                self.apply(record)?;
            }
        }
        Ok(notices)
    }

    fn apply(&mut self, record: &Record) -> Result<()> {
        match &record.body {
            Some(Body::Message(message)) => {
                let Some(&index) = self.by_device.get(&message.sender) else { return Ok(()) };
                if self.senders[index].outbox.pop_front().is_some_and(|(_, is_text)| is_text) {
                    self.texts.push_front((record.number, index));
                    self.texts.truncate(ROUND);
                }
            }
            Some(Body::Commit(body)) => {
                let (public, time_ms) = (self.senders[0].keys.public(), record.time_ms);
                let judged =
                    judge_commit(&self.trust, public, &body.commit, &body.proposals, time_ms)?;
                for Sender { keys, commits, .. } in &mut self.senders {
                    keys.apply(&judged.commit, Held { commits, updates: &[], psks: &[] })?;
                    commits.clear();
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl Sender {
    fn connect(identity: Identity, keys: Group, address: &str) -> Result<Self> {
        let tcp = TcpStream::connect(address)?;
        tcp.set_nodelay(true)?;
        let (socket, _) = tungstenite::client(format!("ws://{address}{PATH}"), tcp)?;
        let (commits, sent, outbox) = Default::default();
        let mut sender = Self { identity, keys, socket, commits, sent, outbox };
        let [Kind::Challenge(challenge), ..] = &sender.receive()?[..] else {
            bail!("no challenge")
        };
        sender.send(vec![Hello { credit: u64::MAX, ..sender.identity.hello(challenge) }.into()])?;
        let answer = sender.receive()?;
        ensure!(matches!(answer[..], [Kind::Ready(_), ..]), "{answer:?}");
        sender.socket.get_ref().set_read_timeout(Some(Duration::from_millis(20)))?;
        Ok(sender)
    }

    fn send(&mut self, requests: Vec<Request>) -> Result<()> {
        for requests in requests.chunks(100).map(Vec::from) {
            self.socket.send(DeviceFrame { requests }.encode_to_vec().into())?;
        }
        Ok(())
    }

    fn receive(&mut self) -> Result<Vec<Kind>> {
        match self.socket.read() {
            Ok(frame) if frame.is_binary() => {
                let notices = RelayFrame::decode(frame.into_data())?.notices;
                Ok(notices.into_iter().filter_map(|it| it.kind).collect())
            }
            Ok(_) => Ok(Vec::new()),
            Err(tungstenite::Error::Io(error)) if error.kind() == WouldBlock => Ok(Vec::new()),
            Err(error) => Err(error.into()),
        }
    }
}

fn now() -> UnixTime {
    UnixTime(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs())
}
