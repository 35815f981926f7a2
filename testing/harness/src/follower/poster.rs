//! A device with no ratchet, which posts noise to groups of its own and checks what is logged.
//!
//! It uses only Hello, Create, Follow and Post, and claims whichever version the relay speaks.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::rand_core::Rng;
use hawser_mls::{ContentType, Epoch, LeafIndex, PrivateMessage};
use hawser_protocol::wire::{
    Challenge, Create, DeviceFrame, Follow, Hello, Message, Policy, Post, Record, RelayFrame,
    Request, notice::Kind, record::Body,
};
use hawser_protocol::{DeviceId, GroupId, Identity, Trust, tagged_data};
use rand_chacha::ChaCha20Rng;

const EPOCH: Epoch = Epoch(1);
/// With this much ciphertext, a record is about as large as the peak's mean.
const CIPHERTEXT_BYTES: usize = 218;
const SENDER_DATA_BYTES: usize = 28;
/// How many Creates, or how many Posts, may be unanswered. A group has at most one.
const CREATE_WINDOW: usize = 2;
const POST_WINDOW: usize = 64;
/// A request that was refused or lost is repeated after this long.
const RETRY: Duration = Duration::from_secs(2);

struct Group {
    id: GroupId,
    /// Record 0 is its creation, and record `n` the poster's message `n`.
    next_record: u64,
    unanswered: Option<(Request, Instant)>,
}

pub(super) struct Poster {
    identity: Identity,
    rng: ChaCha20Rng,
    is_greeted: bool,
    uncreated: Vec<Create>,
    groups: Vec<Group>,
    indexes: HashMap<GroupId, usize>,
    in_flight: usize,
    outbox: Vec<Request>,
    pub(super) last_refusal: Option<String>,
}

impl Poster {
    pub(super) fn new(
        identity: Identity,
        groups: usize,
        trust: &Trust,
        mut rng: ChaCha20Rng,
    ) -> anyhow::Result<Self> {
        let deal = |index: usize| {
            let group = GroupId::random((index % 3) as u8, &mut rng);
            let order = Order {
                group_id: &group.to_bytes(),
                epoch: EPOCH,
                extensions: Policy::open().to_extensions(),
                members: &[identity.mls()],
                shape: Shape::Full,
            };
            let keys = Deal::new(&order, trust, &mut rng)?.member(LeafIndex(0));
            let group_info = keys.group_info().to_bytes().into();
            Ok(Create {
                group,
                group_info,
                tree: keys.public().export_tree().into(),
                ..<_>::default()
            })
        };
        let uncreated = (0..groups).map(deal).collect::<anyhow::Result<_>>()?;
        let (groups, indexes, outbox, last_refusal) = Default::default();
        Ok(Self {
            identity,
            rng,
            is_greeted: false,
            uncreated,
            groups,
            indexes,
            in_flight: 0,
            outbox,
            last_refusal,
        })
    }

    pub(super) fn hello(&self, challenge: &Challenge, credit: u64) -> Request {
        Hello { version: challenge.version, credit, ..self.identity.hello(challenge) }.into()
    }

    pub(super) fn has_created_all(&self) -> bool {
        self.uncreated.is_empty() && self.groups.iter().all(|group| group.next_record > 0)
    }

    pub(super) fn follows(&self) -> impl Iterator<Item = Request> {
        self.groups.iter().map(Group::follow)
    }

    /// Returns how many of its requests the frame shows to be in the log.
    pub(super) fn handle_frame(&mut self, frame: Bytes) -> anyhow::Result<u64> {
        let before = self.in_flight;
        for kind in RelayFrame::decode(frame)?.notices.into_iter().filter_map(|it| it.kind) {
            match kind {
                Kind::Challenge(challenge) => self.outbox.push(self.hello(&challenge, 1 << 40)),
                Kind::Ready(_) => self.is_greeted = true,
                Kind::Seat(seat) => {
                    let Some(&index) = self.indexes.get(&seat.group) else { continue };
                    self.outbox.push(self.groups[index].follow());
                }
                Kind::Record(record) => self.handle_record(record)?,
                Kind::Refusal(refusal) => self.last_refusal = Some(refusal.detail),
                _ => {}
            }
        }
        Ok((before - self.in_flight) as u64)
    }

    fn handle_record(&mut self, record: Record) -> anyhow::Result<()> {
        let group = &mut self.groups[self.indexes[&record.group]];
        if record.number < group.next_record {
            // A repeated Follow sends some again.
            return Ok(());
        }
        let is_expected = group.unanswered.take().is_some_and(|(request, _)| match record.body {
            Some(Body::Message(it)) => request == group.post(it.ciphertext).into(),
            _ => record.number == 0,
        });
        ensure!(
            is_expected && record.number == group.next_record,
            "record {} of {} is not what was posted",
            record.number,
            group.id
        );
        group.next_record += 1;
        self.in_flight -= 1;
        Ok(())
    }

    /// Creates groups until it has them all, and then posts for as long as `may_post` agrees.
    pub(super) fn poll_frame(
        &mut self,
        now: Instant,
        mut may_post: impl FnMut() -> bool,
    ) -> Option<Bytes> {
        while self.is_greeted
            && self.in_flight < CREATE_WINDOW
            && let Some(create) = self.uncreated.pop()
        {
            self.indexes.insert(create.group, self.groups.len());
            self.groups.push(Group { id: create.group, next_record: 0, unanswered: None });
            self.send(self.groups.len() - 1, create.into(), now);
        }
        while self.uncreated.is_empty() && self.in_flight < POST_WINDOW {
            // A tenth of the groups get nearly half of the draws.
            let uniform = f64::from(self.rng.next_u32()) / 2f64.powi(32);
            let index = (uniform.powi(3) * self.groups.len() as f64) as usize;
            if self.groups[index].unanswered.is_some() || !may_post() {
                break;
            }
            let post = self.groups[index].next_post(self.identity.device(), &mut self.rng);
            self.send(index, post.into(), now);
        }
        let requests = std::mem::take(&mut self.outbox);
        (!requests.is_empty()).then(|| DeviceFrame { requests }.encode_to_vec().into())
    }

    pub(super) fn repeat_overdue(&mut self, now: Instant) {
        for group in &mut self.groups {
            if let Some((request, sent)) = group.unanswered.as_mut().filter(|it| it.1 + RETRY < now)
            {
                *sent = now;
                self.outbox.extend([request.clone(), group.follow()]);
            }
        }
    }

    fn send(&mut self, index: usize, request: Request, now: Instant) {
        self.groups[index].unanswered = Some((request.clone(), now));
        self.outbox.push(request);
        self.in_flight += 1;
    }
}

impl Group {
    fn follow(&self) -> Request {
        Follow { group: self.id, next: self.next_record, ..Follow::default() }.into()
    }

    fn next_post(&self, sender: DeviceId, rng: &mut ChaCha20Rng) -> Post {
        let mut noise = [0; SENDER_DATA_BYTES + CIPHERTEXT_BYTES];
        rng.fill_bytes(&mut noise);
        let (encrypted_sender_data, ciphertext) = noise.split_at(SENDER_DATA_BYTES);
        let message = PrivateMessage {
            group_id: &self.id.to_bytes(),
            epoch: EPOCH,
            content_type: ContentType::Application,
            authenticated_data: &tagged_data(self.next_record, rng.next_u64(), sender),
            encrypted_sender_data,
            ciphertext,
        };
        self.post(message.to_bytes().into())
    }

    /// It alerts, as a text does.
    fn post(&self, ciphertext: Bytes) -> Post {
        Post { group: self.id, ciphertext, alert: true, mentions: Vec::new() }
    }
}
