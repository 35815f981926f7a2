//! What a hostile member says about missed epochs, to a device that both waits for one and owes one.

#![no_main]

use std::cell::RefCell;

use hawser_client::{Action, Config, Device, Event, GroupEvent, Intent, LinkId};
use hawser_fuzz::cast::{self, NOW_MS};
use hawser_mls::epoch_recovery::{self, Head};
use hawser_mls::{
    BuiltCommit, CommitRequest, Group, GroupInfo, Held, KeyPackage, KeyPackageSecrets, LeafIndex,
    Lifetime, NO_PROPOSALS, Padding, Proposal, SigningKey, TreeSource, Welcome,
};
use hawser_protocol::rules::{judge_commit, unix_time};
use hawser_protocol::wire::{
    self, Challenge, CommitBody, DeviceFrame, Message, MessageBody, Notice, Policy, Ready, Record,
    RelayFrame, Request, Turn, record::Body, request::Kind,
};
use hawser_protocol::{GroupId, Identity, Purpose, Trust, VERSION, tagged_data};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

/// Setting the scene is slow, so each takes this many inputs, unless one opens the message.
const INPUTS: usize = 500;
const WAITING: u8 = 0x80;
const WORDS: &[u8] = b"delayed";

thread_local!(static SCENE: RefCell<Option<Scene>> = const { RefCell::new(None) });

/// The device, and the other member, who also plays the relay.
struct Scene {
    device: Device,
    link: LinkId,
    bo: Identity,
    keys: Group,
    trust: Trust,
    rng: ChaCha20Rng,
    now_ms: u64,
    records: u64,
    sequence: u64,
    heard: usize,
    /// The plaintext of the device's request, and the share that would satisfy it.
    want: Vec<u8>,
    share: Vec<u8>,
}

impl Scene {
    fn new() -> Self {
        let ((ana, federation), bo) = (cast::device(), cast::stranger());
        let (trust, mut rng) = (Trust::from(&federation), ChaCha20Rng::seed_from_u64(1));
        let (id, policy) = (GroupId::default().to_bytes(), Policy::open().to_extensions());
        let keys = Group::create(&id, policy, &bo.mls(), &trust, &mut rng).unwrap();
        let config = Config { persistent: false, key_packages: Some(0), ..Config::default() };
        let mut device = Device::new(ana.clone(), federation.into(), config, [0; 32]);
        device.go_online(NOW_MS);
        let Some(Action::Dial { link, .. }) = device.poll_action() else { unreachable!() };
        let (now_ms, records, sequence, heard, want, share) = (NOW_MS, 0, 0, 0, vec![], vec![]);
        let mut scene = Self {
            device,
            link,
            bo,
            keys,
            trust,
            rng,
            now_ms,
            records,
            sequence,
            heard,
            want,
            share,
        };
        scene.seat(&ana);
        scene
    }

    /// Adds the device, poisons a commit, speaks, reseats the device, and rejoins.
    fn seat(&mut self, ana: &Identity) {
        let (now, key): (_, SigningKey) = (unix_time(NOW_MS), ana.key().clone());
        let package =
            KeyPackageSecrets::generate(&ana.mls(), Lifetime::starting(now, 86_400), &mut self.rng);
        let welcome = self.commit(vec![Proposal::Add(package.key_package().clone())]).welcome;
        let (welcome, tree) =
            (Welcome::from_bytes(&welcome).unwrap(), TreeSource::Shared(self.keys.public()));
        let (keys, _) = Group::join(&welcome, &package, key, tree, &[], &self.trust).unwrap();
        self.device.adopt(keys, NOW_MS).unwrap();
        self.tell(Challenge { version: VERSION, node: cast::NODE.into(), ..<_>::default() });
        let stocked =
            |it: Request| if let Some(Kind::Stock(it)) = it.kind { Some(it) } else { None };
        let ready = self.tell(Ready { time_ms: NOW_MS, ..Ready::default() });
        let last_resort = ready.into_iter().find_map(stocked).unwrap().last_resort;
        self.tell(wire::Head::default());

        let (link, mut poisoned) = (self.keys.link(), self.commit(Vec::new()));
        let head = Head::of(self.keys.public());
        let masked = head.mask(&link, &self.keys.take_epoch_secret().unwrap()).unwrap();
        self.share = [&[1, 0, poisoned.epoch as u8], &masked[..]].concat();
        let mut bytes = poisoned.commit.to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        poisoned.commit = bytes.into();
        self.log(Body::Commit(poisoned.signed(self.bo.key())));
        self.post(Purpose::Message, &[&[1], WORDS].concat());
        let package = KeyPackage::from_bytes(&last_resort).unwrap();
        let reseat = self.commit(vec![Proposal::Remove(LeafIndex(1)), Proposal::Add(package)]);
        let posted = |it: Request| if let Some(Kind::Post(it)) = it.kind { Some(it) } else { None };
        let want = self.log(Body::Commit(reseat)).into_iter().find_map(posted).unwrap();
        self.want = self.keys.decrypt(&want.ciphertext).unwrap().plaintext;
        let (sender, epoch, ciphertext) = (ana.device(), self.keys.epoch().0, want.ciphertext);
        self.log(Body::Message(MessageBody { sender, sequence: 1, epoch, ciphertext }));

        // It is owed the epoch that the device's rotation begins, as it shows nothing there.
        self.device.request_change(GroupId::default(), Intent::Rotate, NOW_MS).unwrap();
        let built =
            |it: Request| if let Some(Kind::Commit(it)) = it.kind { Some(it) } else { None };
        let turn = Turn { epoch, ..Turn::default() };
        let wire::Commit { commit, signature, group_info, .. } =
            self.tell(turn).into_iter().find_map(built).unwrap();
        let judged =
            judge_commit(&self.trust, self.keys.public(), &commit, NO_PROPOSALS, NOW_MS).unwrap();
        self.log(Body::Commit(CommitBody {
            epoch: epoch + 1,
            commit,
            signature,
            ..<_>::default()
        }));
        let (public, info) = (judged.commit.next(), GroupInfo::from_bytes(&group_info).unwrap());
        let (me, trust) = (self.bo.mls(), &self.trust);
        let built =
            Group::external_commit(public, &info, &me, &[], now, trust, &mut self.rng).unwrap();
        let judged = judge_commit(trust, public, &built.commit, NO_PROPOSALS, NOW_MS).unwrap();
        self.keys =
            Group::join_by_commit(&judged.commit, &built.pending, self.bo.key().clone()).unwrap();
        let rejoin = CommitBody { epoch: epoch + 2, commit: built.commit.into(), ..<_>::default() };
        self.log(Body::Commit(rejoin.signed(self.bo.key())));
    }

    fn commit(&mut self, proposals: Vec<Proposal>) -> CommitBody {
        let (request, now) = (CommitRequest { proposals, ..<_>::default() }, unix_time(NOW_MS));
        let BuiltCommit { commit, welcome, pending, .. } =
            self.keys.commit(request, now, &self.trust, &mut self.rng).unwrap();
        let judged =
            judge_commit(&self.trust, self.keys.public(), &commit, NO_PROPOSALS, NOW_MS).unwrap();
        self.keys.apply(&judged.commit, Held { commits: &[pending], ..Held::default() }).unwrap();
        let (epoch, welcome) = (self.keys.epoch().0, welcome.unwrap_or_default().into());
        CommitBody { epoch, commit: commit.into(), welcome, ..<_>::default() }.signed(self.bo.key())
    }

    fn post(&mut self, purpose: Purpose, plaintext: &[u8]) {
        self.sequence += 1;
        let (sender, sequence, epoch) = (self.bo.device(), self.sequence, self.keys.epoch().0);
        let data = purpose.mark(tagged_data(sequence, 0, sender));
        let ciphertext = self.keys.encrypt(plaintext, &data, Padding::None, &mut self.rng).unwrap();
        let ciphertext = ciphertext.into();
        let requests = self.log(Body::Message(MessageBody { sender, sequence, epoch, ciphertext }));
        // What the device says in return is logged, so that it has room to say more.
        for Request { kind } in requests {
            let Some(Kind::Post(post)) = kind else { continue };
            assert_ne!(Purpose::of(&post.ciphertext), Purpose::Message, "it is too large");
            let (header, sender) = (post.header().unwrap(), self.device.id());
            let (sequence, epoch, ciphertext) = (header.sequence, header.epoch, post.ciphertext);
            self.log(Body::Message(MessageBody { sender, sequence, epoch, ciphertext }));
        }
    }

    fn log(&mut self, body: Body) -> Vec<Request> {
        let (number, time_ms) = (self.records, self.now_ms);
        self.records += 1;
        self.tell(Record { number, time_ms, body: Some(body), ..Record::default() })
    }

    fn tell(&mut self, notice: impl Into<Notice>) -> Vec<Request> {
        let frame = RelayFrame { notices: vec![notice.into()] }.encode_to_vec();
        self.device.handle_frame(self.link, frame.into(), self.now_ms);
        while let Some(event) = self.device.poll_event() {
            match event {
                Event::Group(_, GroupEvent::Received(it)) => {
                    assert_eq!((&it.payload[..], self.heard), (WORDS, 0));
                    self.heard += 1;
                }
                Event::Group(_, alarm @ GroupEvent::Alarm { .. }) => panic!("{alarm:?}"),
                _ => {}
            }
        }
        let frames = std::iter::from_fn(|| self.device.poll_action()).filter_map(|it| match it {
            Action::Send { frame, .. } => {
                let packed = DeviceFrame::decode(frame).unwrap().requests;
                Some(Vec::from_iter(packed.into_iter().flat_map(Request::unpacked)))
            }
            _ => None,
        });
        frames.flatten().collect()
    }

    /// The first byte says whether the rest is a Want, an Answer, or the shares inside an Answer.
    fn feed(&mut self, choice: u8, input: &[u8]) {
        self.now_ms += 100;
        match choice % 3 {
            0 => self.post(Purpose::Want, &[&[4 | WAITING], input].concat()),
            1 => self.post(Purpose::Answer, &[&[5 | WAITING], input].concat()),
            _ => {
                let answer = self.answer(input);
                self.post(Purpose::Answer, &[&[5 | WAITING], &answer[..]].concat());
            }
        }
    }

    fn answer(&mut self, shares: &[u8]) -> Vec<u8> {
        let key = self.want[1..].first_chunk().unwrap();
        let sealed = epoch_recovery::seal_answer(key, shares, &mut self.rng).unwrap();
        let round: u64 = postcard::take_from_bytes(&self.want[33..]).unwrap().0;
        postcard::to_stdvec(&(self.device.id(), round, false, sealed)).unwrap()
    }
}

fn seed() {
    let mut scene = Scene::new();
    let (want, share) = (scene.want[1..].to_vec(), scene.share.clone());
    for (choice, input) in [(0, want), (1, scene.answer(&share)), (2, share.clone())] {
        hawser_fuzz::sow("rescue", &choice.to_string(), &[vec![choice], input].concat());
    }
    scene.feed(2, &share);
    assert_eq!(scene.heard, 1, "the scene is one in which a true answer opens the message");
}

libfuzzer_sys::fuzz_target!(init: seed(), |data: &[u8]| {
    let Some((&choice, input)) = data.split_first() else { return };
    let mut scene = SCENE.take().unwrap_or_else(Scene::new);
    scene.feed(choice, input);
    let is_waiting = scene.device.group(GroupId::default()).unwrap().delayed() == 1;
    SCENE.set((is_waiting && scene.sequence < INPUTS as u64).then_some(scene));
});
