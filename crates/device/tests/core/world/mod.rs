//! Phones, nine nodes in three regions, and a clock that jumps to the next thing that happens.

mod attesters;
mod network;
mod phone;
mod promises;
mod relay;

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_device::{CommandError, Config, Device, GroupView, Intent, IntentId, Outcome};
use hawser_mls::SigningKey;
use hawser_mls::rand_core::{Rng, SeedableRng};
use hawser_protocol::wire::{self, Federation, Invitation, Notice, Policy, Request};
use hawser_protocol::{AccountId, Authority, DeviceId, GroupId, Terms};
use rand_chacha::ChaCha20Rng;

pub(crate) use network::Health;
use network::{Link, Step};
pub(crate) use phone::{Crash, Disk, Phone};
use relay::Relay;

pub(crate) const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// The account that [`World::invite`] gives this person.
pub(crate) fn account(person: &str) -> AccountId {
    AccountId::from_seed(person, &[])
}

type Tamper = Box<dyn FnMut(usize, Notice) -> Vec<Notice>>;
type Intercept = Box<dyn FnMut(&mut Request) -> Option<Vec<Notice>>>;

pub(crate) struct World {
    pub(crate) now_ms: u64,
    pub(crate) relay: Relay,
    pub(crate) attesters: attesters::Attesters,
    pub(crate) phones: Vec<Phone>,
    /// For the phones that are made next.
    pub(crate) config: Config,
    pub(crate) term_ms: u64,
    pub(crate) federation: Federation,
    pub(crate) invitations: Vec<Invitation>,
    /// Every request that left a phone.
    pub(crate) requests: Vec<(usize, Request)>,
    /// Replaces each notice on its way to a phone.
    pub(crate) tamper: Tamper,
    /// May alter a request, or answer it in the relay's place.
    pub(crate) intercept: Intercept,
    /// Is added to every phone's round trip.
    pub(crate) lag_ms: u64,
    /// How long a notice takes to download.
    pub(crate) transfer_ms: fn(&Notice) -> u64,
    /// A larger frame ends the link unread, as it does on the native transport.
    pub(crate) largest_frame: usize,
    /// How many jobs the phones have run. With `None` they take frames without a queue.
    pub(crate) jobs: Option<usize>,
    /// A phone whose keys are copied at the start of each epoch.
    pub(crate) witness: usize,
    pub(crate) rng: ChaCha20Rng,
    fresh_keys: BTreeMap<u64, hawser_mls::Group>,
    pub(crate) authority: Authority,
    health: [Health; 9],
    links: BTreeMap<u64, Link>,
    sessions: u64,
    steps: BTreeMap<(u64, u64), Step>,
    steps_made: u64,
}

impl World {
    pub(crate) fn new(seed: u64) -> Self {
        let (mut rng, now_ms) = (ChaCha20Rng::seed_from_u64(seed), 1_800_000_000_000);
        let authority = Authority::new(SigningKey::generate(&mut rng));
        let node = |n: u32| wire::Relay {
            retired: false,
            name: format!("node{n}"),
            region: n / 3,
            address: String::new(),
        };
        let (authority_key, relays) = (authority.public_key(), (0..9).map(node).collect());
        Self {
            now_ms,
            relay: Relay::new(&authority, now_ms),
            attesters: attesters::Attesters::new(&authority),
            phones: Vec::new(),
            config: Config {
                key_packages: Some(2),
                rotate_every_ms: None,
                unaccepted: None,
                ..Config::default()
            },
            federation: Federation { authority_key, relays, ..Federation::default() },
            term_ms: 900 * DAY_MS,
            invitations: Vec::new(),
            requests: Vec::new(),
            tamper: Box::new(|_, notice| vec![notice]),
            intercept: Box::new(|_| None),
            lag_ms: 0,
            transfer_ms: |_| 0,
            largest_frame: usize::MAX,
            jobs: Some(0),
            witness: usize::MAX,
            rng,
            fresh_keys: BTreeMap::new(),
            authority,
            health: [Health::Up; 9],
            links: BTreeMap::new(),
            sessions: 0,
            steps: BTreeMap::new(),
            steps_made: 0,
        }
    }

    /// A world whose first phones, of people p0, p1…, are all in one group made by the first.
    pub(crate) fn with_group(members: usize) -> (Self, GroupId) {
        let mut world = Self::new(1);
        let group = world.form_group(members, Policy::open());
        (world, group)
    }

    pub(crate) fn form_group(&mut self, members: usize, policy: Policy) -> GroupId {
        for n in 0..members {
            self.enrol(&format!("p{n}"));
        }
        self.settle();
        let group = self.phones[0].device.create_group("dock 7", policy, self.now_ms).unwrap();
        self.grant(0, group, Intent::Add((1..members).map(|phone| self.id(phone)).collect()));
        group
    }

    pub(crate) fn seed(&mut self) -> [u8; 32] {
        let mut seed = [0; 32];
        self.rng.fill_bytes(&mut seed);
        seed
    }

    pub(crate) fn below(&mut self, limit: usize) -> usize {
        self.rng.next_u32() as usize % limit
    }

    pub(crate) fn invite(&mut self, person: &str) -> Invitation {
        let terms = Terms::new(account(person), person, self.now_ms);
        let terms = Terms { enrol_within_ms: DAY_MS, term_ms: self.term_ms, ..terms };
        self.authority.invite(self.federation.clone(), terms, &mut self.rng).unwrap()
    }

    pub(crate) fn enrol(&mut self, person: &str) -> usize {
        let invitation = self.invite(person);
        let phone = self.unbox(invitation);
        self.go_online(phone);
        phone
    }

    /// Enrols another device of a phone's owner.
    pub(crate) fn enrol_sibling(&mut self, phone: usize) -> usize {
        let invitation = self.phones[phone].device.sponsor(DAY_MS, self.now_ms);
        let sibling = self.unbox(invitation);
        self.go_online(sibling);
        self.settle();
        sibling
    }

    /// A new phone, which has not been switched on.
    pub(crate) fn unbox(&mut self, invitation: Invitation) -> usize {
        let device = Device::enrol(&invitation, self.config.clone(), self.seed()).unwrap();
        self.add_phone(device, invitation)
    }

    pub(crate) fn add_phone(&mut self, device: Device, invitation: Invitation) -> usize {
        self.phones.push(Phone::new(device, self.config.clone()));
        self.invitations.push(invitation);
        self.phones.len() - 1
    }

    pub(crate) fn id(&self, phone: usize) -> DeviceId {
        self.phones[phone].device.id()
    }

    /// A phone's signing key, from its disk, for a test that plays that member.
    pub(crate) fn key(&self, phone: usize) -> SigningKey {
        let (seed, _) = postcard::take_from_bytes(&self.phones[phone].disk[&vec![1]]).unwrap();
        SigningKey::from_bytes(seed).unwrap()
    }

    pub(crate) fn view(&self, phone: usize, group: GroupId) -> GroupView<'_> {
        self.phones[phone].device.group(group).unwrap()
    }

    fn clock_ms(&self, phone: usize) -> u64 {
        self.now_ms + self.phones[phone].ahead_ms - self.phones[phone].behind_ms
    }

    pub(crate) fn go_online(&mut self, phone: usize) {
        self.phones[phone].online = true;
        let now_ms = self.clock_ms(phone);
        self.phones[phone].device.go_online(now_ms);
        self.pump(phone);
    }

    pub(crate) fn go_offline(&mut self, phone: usize) {
        self.phones[phone].online = false;
        self.phones[phone].device.go_offline();
        self.pump(phone);
    }

    pub(crate) fn send(&mut self, phone: usize, group: GroupId, text: &str) -> u64 {
        let payload = Bytes::from(text.to_owned());
        let send = |device: &mut Device, now_ms| {
            device.dismiss_failed_removal(group);
            device.send(group, payload.clone(), now_ms)
        };
        self.command(phone, (group, Some(payload.clone())), send)
    }

    pub(crate) fn request_change(
        &mut self,
        phone: usize,
        group: GroupId,
        intent: Intent,
    ) -> IntentId {
        self.command(phone, (group, None), |device, now_ms| {
            device.request_change(group, intent.clone(), now_ms)
        })
    }

    /// From now on every Ask is lost, and every commit, which in a quiet group would need none.
    pub(crate) fn lose_changes(&mut self) {
        use hawser_protocol::wire::Subject::{Ask, Commit};
        self.intercept = Box::new(|it| matches!(it.about().subject, Ask | Commit).then(Vec::new));
    }

    /// Queues an intent, and waits for its end.
    pub(crate) fn grant(&mut self, phone: usize, group: GroupId, intent: Intent) -> Outcome {
        let intent = self.request_change(phone, group, intent);
        self.settle();
        self.phones[phone].outcome(group, intent).unwrap().clone()
    }

    /// Gives a command, again if the phone dies on the spot without it, as a user would.
    fn command(
        &mut self,
        phone: usize,
        command: (GroupId, Option<Bytes>),
        run: impl Fn(&mut Device, u64) -> Result<u64, CommandError>,
    ) -> u64 {
        let before = self.phones[phone].commands.len();
        let now_ms = self.clock_ms(phone);
        let id = run(&mut self.phones[phone].device, now_ms).unwrap();
        self.phones[phone].commands.push(command.clone());
        self.pump(phone);
        if self.phones[phone].commands.len() > before {
            id
        } else {
            self.command(phone, command, run)
        }
    }

    /// Lets time pass.
    pub(crate) fn run(&mut self, span_ms: u64) {
        let end_ms = self.now_ms + span_ms;
        (0..self.phones.len()).for_each(|phone| self.pump(phone));
        loop {
            self.relay.set_time(self.now_ms);
            self.flush();
            let timers = self.phones.iter().enumerate();
            let timer = timers
                .filter_map(|(n, phone)| {
                    let due_ms = phone.device.poll_timeout()?.saturating_add(phone.behind_ms);
                    Some((due_ms.saturating_sub(phone.ahead_ms), n))
                })
                .min();
            let step_ms = self.steps.keys().next().map_or(u64::MAX, |(time_ms, _)| *time_ms);
            if step_ms <= self.now_ms {
                let (_, step) = self.steps.pop_first().unwrap();
                self.take(step);
            } else if let Some((_, phone)) = timer.filter(|(time_ms, _)| *time_ms <= self.now_ms) {
                let now_ms = self.clock_ms(phone);
                self.phones[phone].device.handle_timeout(now_ms);
                assert!(self.phones[phone].device.poll_timeout().is_none_or(|ms| ms > now_ms));
                self.pump(phone);
            } else if self.now_ms < end_ms {
                let timer_ms = timer.map_or(u64::MAX, |(time_ms, _)| time_ms);
                self.now_ms = end_ms
                    .min(step_ms)
                    .min(timer_ms)
                    .min(self.relay.deadline_ms().max(self.now_ms + 1));
            } else {
                return;
            }
        }
    }

    /// Runs until every phone that is online has had all that it was waiting for.
    pub(crate) fn settle(&mut self) {
        let is_settled = |phone: &Phone| !phone.online || phone.device.is_settled();
        for _ in 0..1200 {
            self.run(100);
            if self.steps.is_empty() && self.phones.iter().all(is_settled) {
                return;
            }
        }
        let stuck: Vec<_> =
            (0..self.phones.len()).filter(|n| !is_settled(&self.phones[*n])).collect();
        let recent: Vec<_> =
            self.requests.iter().rev().take(6).map(|(n, r)| (n, r.about())).collect();
        panic!("phones {stuck:?} never settle; the last requests were {recent:?}");
    }

    /// Moves the clock a long way, with everyone asleep.
    pub(crate) fn skip_days(&mut self, days: u64) {
        let online: Vec<_> = (0..self.phones.len()).filter(|n| self.phones[*n].online).collect();
        online.iter().for_each(|phone| self.go_offline(*phone));
        self.run(1000);
        for _ in 0..days {
            self.now_ms += DAY_MS;
            self.run(5000);
        }
        online.iter().for_each(|phone| self.go_online(*phone));
        self.settle();
    }

    /// The same, on relays whose commits and Welcomes expire with messages, as an earlier release's do.
    pub(crate) fn skip_days_losing_commits(&mut self, days: u64) {
        self.relay.host.keeps_key_history = false;
        self.skip_days(days);
    }
}
