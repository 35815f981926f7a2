//! A device with no ratchet and one group, whose every message follows from its number.
//!
//! It claims whichever version the relay speaks.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use bytes::Bytes;
use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::{ContentType, Epoch, LeafIndex, PrivateMessage};
use hawser_protocol::wire::{
    Create, Credit, DeviceFrame, Follow, Hello, Message, Ping, Policy, Post, Record, RelayFrame,
    Request, notice::Kind, record::Body,
};
use hawser_protocol::{GroupId, Identity, Trust, sequence_data};
use rand_chacha::ChaCha20Rng;

const EPOCH: Epoch = Epoch(1);
/// With this much ciphertext, a record is about as large as the peak's mean.
const MEAN_CIPHERTEXT_BYTES: usize = 230;
const SENDER_DATA_BYTES: usize = 28;
/// How much a relay may send ahead of what has been read.
const WINDOW_BYTES: u64 = 1 << 20;
/// With no new record for this long, whatever is unanswered is sent again.
const RETRY: Duration = Duration::from_secs(1);

pub(super) struct Device {
    identity: Identity,
    create: Create,
    /// Record 0 is the group's creation, and record `n` is message `n`.
    pub(super) cursor: u64,
    /// The first record that has not been posted.
    pub(super) posted: u64,
    /// When each of the last of those was posted, until it comes back.
    unanswered: VecDeque<Instant>,
    /// When each that has come back was posted, and how long it took.
    pub(super) waits: Vec<(Instant, Duration)>,
    is_greeted: bool,
    is_following: bool,
    progressed: Instant,
    ungranted_bytes: u64,
    outbox: Vec<Request>,
}

impl Device {
    pub(super) fn new(
        identity: Identity,
        group: GroupId,
        trust: &Trust,
        rng: &mut ChaCha20Rng,
    ) -> anyhow::Result<Self> {
        let order = Order {
            group_id: &group.to_bytes(),
            epoch: EPOCH,
            extensions: Policy::open().to_extensions(),
            members: &[identity.mls()],
            shape: Shape::Full,
        };
        let keys = Deal::new(&order, trust, rng)?.member(LeafIndex(0));
        let group_info = keys.group_info().to_bytes().into();
        Ok(Self {
            identity,
            create: Create {
                group,
                group_info,
                tree: keys.public().export_tree().into(),
                ..<_>::default()
            },
            cursor: 0,
            posted: 0,
            unanswered: VecDeque::new(),
            waits: Vec::new(),
            is_greeted: false,
            is_following: false,
            progressed: Instant::now(),
            ungranted_bytes: 0,
            outbox: Vec::new(),
        })
    }

    pub(super) fn handle_disconnection(&mut self) {
        (self.is_greeted, self.is_following, self.ungranted_bytes) = (false, false, 0);
        self.outbox.clear();
    }

    pub(super) fn handle_frame(&mut self, frame: Bytes, now: Instant) -> anyhow::Result<()> {
        self.ungranted_bytes += frame.len() as u64;
        for kind in RelayFrame::decode(frame)?.notices.into_iter().filter_map(|it| it.kind) {
            match kind {
                Kind::Challenge(challenge) => {
                    let (version, hello) = (challenge.version, self.identity.hello(&challenge));
                    self.outbox.push(Hello { version, credit: WINDOW_BYTES, ..hello }.into());
                }
                Kind::Ready(_) => {
                    self.is_greeted = true;
                    self.repeat_unanswered(now);
                }
                Kind::Seat(_) if !std::mem::replace(&mut self.is_following, true) => {
                    let (group, next) = (self.create.group, self.cursor);
                    self.outbox.push(Follow { group, next, ..Follow::default() }.into());
                }
                Kind::Record(record) => self.handle_record(record, now)?,
                Kind::Gap(_) => bail!("history has expired"),
                _ => {}
            }
        }
        if self.ungranted_bytes > WINDOW_BYTES / 4 {
            self.outbox.push(
                Credit { bytes: std::mem::take(&mut self.ungranted_bytes), ..Credit::default() }
                    .into(),
            );
        }
        Ok(())
    }

    fn handle_record(&mut self, record: Record, now: Instant) -> anyhow::Result<()> {
        let is_right = match record.body {
            Some(Body::Message(it)) => it.ciphertext == self.ciphertext(self.cursor),
            _ => self.cursor == 0,
        };
        let (group, number) = (self.create.group, self.cursor);
        ensure!(
            is_right && (record.group, record.number) == (group, number) && number < self.posted,
            "record {number} of {group} is not what was posted"
        );
        if self.posted - number <= self.unanswered.len() as u64 {
            self.waits.extend(self.unanswered.pop_front().map(|at| (at, now - at)));
        }
        (self.cursor, self.progressed) = (number + 1, now);
        Ok(())
    }

    /// Posts until the group has `records` in all.
    pub(super) fn poll_frame(&mut self, records: u64, now: Instant) -> Option<Bytes> {
        // Messages wait for the creation.
        while self.is_greeted && self.posted < records && (self.posted == 0 || self.cursor > 0) {
            self.outbox.push(self.request(self.posted));
            self.unanswered.push_back(now);
            self.posted += 1;
        }
        if self.is_greeted && now > self.progressed + RETRY {
            self.repeat_unanswered(now);
            self.outbox.push(Ping::default().into());
        }
        let requests = std::mem::take(&mut self.outbox);
        (!requests.is_empty()).then(|| DeviceFrame { requests }.encode_to_vec().into())
    }

    fn repeat_unanswered(&mut self, now: Instant) {
        self.progressed = now;
        for number in self.posted - self.unanswered.len() as u64..self.posted {
            self.outbox.push(self.request(number));
        }
    }

    fn request(&self, number: u64) -> Request {
        if number == 0 {
            return self.create.clone().into();
        }
        let ciphertext = self.ciphertext(number).into();
        Post { group: self.create.group, ciphertext, ..Post::default() }.into()
    }

    fn ciphertext(&self, number: u64) -> Vec<u8> {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let mut word = (self.create.group.low ^ number).wrapping_mul(ODD);
        let length = MEAN_CIPHERTEXT_BYTES / 2 + (word >> 32) as usize % MEAN_CIPHERTEXT_BYTES;
        let noise: [[u8; 8]; 48] = std::array::from_fn(|_| {
            word = word.rotate_left(23).wrapping_mul(ODD);
            word.to_le_bytes()
        });
        let (encrypted_sender_data, ciphertext) = noise.as_flattened().split_at(SENDER_DATA_BYTES);
        let message = PrivateMessage {
            group_id: &self.create.group.to_bytes(),
            epoch: EPOCH,
            content_type: ContentType::Application,
            authenticated_data: &sequence_data(number),
            encrypted_sender_data,
            ciphertext: &ciphertext[..length],
        };
        message.to_bytes()
    }
}
