//! What a delivery, a commit and a seat cost one device, in a group of 2,000, on one thread.
//!
//! Run with `cargo bench -p hawser-device --bench cost`. Each record comes in a frame of its own,
//! as live traffic does, and every one is checked to have had its effect.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use hawser_device::{Action, Config, Device, Event, GroupEvent, LinkId, Shared};
use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::rand_core::SeedableRng;
use hawser_mls::{CommitRequest, Epoch, Group, Held, LeafIndex, Padding, SigningKey};
use hawser_protocol::wire::{record::Body, *};
use hawser_protocol::{AccountId, Authority, Identity, Terms, Trust, rules, sequence_data};
use rand_chacha::ChaCha20Rng;

const MEMBERS: u32 = 2000;
/// The first members write the log, and the next are measured as they read it.
const WRITERS: u32 = 50;
const READERS: u32 = 200;
const MESSAGES: u64 = 200;
const COMMITS: u32 = 50;
const NOW_MS: u64 = 1_800_000_000_000;

struct Stage {
    federation: Arc<Federation>,
    identities: Vec<Identity>,
    group: GroupId,
    deal: Deal,
}

fn main() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let stage = Stage::new(rng);
    let mut writers: Vec<Group> = (0..WRITERS).map(|n| stage.deal.member(LeafIndex(n))).collect();
    let (messages, commits) = (messages(&mut writers, rng), stage.commits(&mut writers, rng));
    let frames: Vec<Bytes> = (messages.into_iter().chain(commits).zip(0..))
        .map(|(body, number)| Record {
            group: stage.group,
            number,
            time_ms: NOW_MS,
            time_tag: u64::MAX,
            body: Some(body),
        })
        .map(frame)
        .collect();
    let (messages, commits) = frames.split_at(MESSAGES as usize);
    println!("a Device is {} bytes before it allocates", size_of::<Device>());
    for (name, shared, persistent) in
        [("sharing", Some(Shared::new()), false), ("alone", None, false), ("saving", None, true)]
    {
        let config = Config { shared, persistent, key_packages: None, ..Config::default() };
        let before_kb = resident_kb();
        let mut devices: Vec<Device> =
            (0..READERS).map(|n| stage.seat(WRITERS + n, &config)).collect();
        if config.shared.is_some() {
            println!(
                "a connected device with one seat: {:.1} KB",
                (resident_kb() - before_kb) / f64::from(READERS)
            );
        }
        for (what, frames) in [("delivery", messages), ("commit", commits)] {
            let (micros, bytes) = play(&mut devices, frames);
            println!("{name:8} {what:9} {micros:7.1} µs {bytes:6.0} bytes written");
        }
    }
}

impl Stage {
    fn new(rng: &mut ChaCha20Rng) -> Self {
        let authority = Authority::new(SigningKey::generate(rng));
        let (authority_key, relays) = (authority.public_key(), vec![Relay::default()]);
        let federation = Federation { authority_key, relays, ..Federation::default() };
        let mut enrol = |n| {
            let handle = format!("p{n}");
            let terms = Terms::new(AccountId::from_seed(&handle, &[]), &handle, NOW_MS);
            let invitation = authority.invite(federation.clone(), terms, rng).unwrap();
            Identity::enrol(&invitation, SigningKey::generate(rng)).unwrap()
        };
        let identities: Vec<Identity> = (0..MEMBERS).map(&mut enrol).collect();
        let (group, members) =
            (GroupId::random(0, rng), Vec::from_iter(identities.iter().map(Identity::mls)));
        let order = Order {
            group_id: &group.to_bytes(),
            epoch: Epoch(1),
            extensions: Policy::open().to_extensions(),
            members: &members,
            shape: Shape::Full,
        };
        let deal = Deal::new(&order, &authority.trust(), rng).unwrap();
        Self { federation: Arc::new(federation), identities, group, deal }
    }

    /// One rotation by each writer.
    fn commits(&self, writers: &mut [Group], rng: &mut ChaCha20Rng) -> Vec<Body> {
        let (trust, now) = (Trust::from(&*self.federation), rules::unix_time(NOW_MS));
        let rotate = |n: u32| {
            let writer = &writers[n as usize];
            let built = writer.commit(CommitRequest::default(), now, &trust, rng).unwrap();
            let valid = writer
                .public()
                .validate_commit(&built.commit, hawser_mls::NO_PROPOSALS, now, &trust)
                .unwrap();
            let held = Held { commits: &[built.pending], ..Held::default() };
            writers.iter_mut().for_each(|writer| assert_eq!(writer.apply(&valid, held), Ok(true)));
            let body = CommitBody { commit: built.commit.into(), ..CommitBody::default() };
            Body::Commit(body.signed(self.identities[n as usize].key()))
        };
        (0..COMMITS).map(rotate).collect()
    }

    /// A connected device that is waiting for record 0.
    fn seat(&self, leaf: u32, config: &Config) -> Device {
        let identity = self.identities[leaf as usize].clone();
        let mut device =
            Device::new(identity, Arc::clone(&self.federation), config.clone(), [1; 32]);
        device.adopt(self.deal.member(LeafIndex(leaf)), NOW_MS).unwrap();
        device.go_online(NOW_MS);
        let ready = Ready { time_ms: NOW_MS, ..Ready::default() };
        for frame in [
            frame(Challenge::default()),
            frame(ready),
            frame(Head { group: self.group, next: 0, ..Head::default() }),
        ] {
            drive(&mut device);
            device.handle_frame(LinkId(0), frame, NOW_MS);
        }
        drive(&mut device);
        device
    }
}

/// Messages of 60 bytes, from each writer in turn.
fn messages(writers: &mut [Group], rng: &mut ChaCha20Rng) -> Vec<Body> {
    let say = |n: u64| {
        let (writer, sequence) =
            (&mut writers[n as usize % WRITERS as usize], 1 + n / u64::from(WRITERS));
        let ciphertext =
            writer.encrypt(&[1; 61], &sequence_data(sequence), Padding::None, rng).unwrap();
        let sender = writer.own_member().id().into();
        Body::Message(MessageBody { sender, sequence, epoch: 1, ciphertext: ciphertext.into() })
    };
    (0..MESSAGES).map(say).collect()
}

fn frame(notice: impl Into<Notice>) -> Bytes {
    RelayFrame { notices: vec![notice.into()] }.encode_to_vec().into()
}

/// The mean time and bytes written for one frame at one device.
fn play(devices: &mut [Device], frames: &[Bytes]) -> (f64, f64) {
    let (start, mut bytes) = (Instant::now(), 0);
    for frame in frames {
        for device in devices.iter_mut() {
            device.handle_frame(LinkId(0), frame.clone(), NOW_MS);
            let (effects, written) = drive(device);
            assert_eq!(effects, 1);
            bytes += written;
        }
    }
    let count = (devices.len() * frames.len()) as f64;
    (start.elapsed().as_secs_f64() * 1e6 / count, bytes as f64 / count)
}

/// Returns how many messages and epochs came out, and how many bytes would be written.
fn drive(device: &mut Device) -> (usize, usize) {
    let changes = device.poll_batch().map(|batch| batch.changes);
    if changes.is_some() {
        device.handle_saved();
    }
    let size =
        |(key, value): &(Vec<u8>, Option<Vec<u8>>)| key.len() + value.as_ref().map_or(0, Vec::len);
    while let Some(action) = device.poll_action() {
        assert!(!matches!(action, Action::Close { .. }));
    }
    let is_effect = |event: &Event| {
        matches!(event, Event::Group(_, GroupEvent::Received(_) | GroupEvent::Entered(_)))
    };
    let effects = std::iter::from_fn(|| device.poll_event()).filter(is_effect).count();
    (effects, changes.iter().flatten().map(size).sum())
}

/// Zero where the system does not say.
fn resident_kb() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    field.and_then(|kb| kb.trim().parse().ok()).unwrap_or_default()
}
