//! A federation with one group in it. Phone 0 founded it, and is its admin.

use std::ops::Range;

use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::rand_core::SeedableRng;
use hawser_mls::{Epoch, LeafIndex, Proposal, SigningKey};
use hawser_protocol::wire::{
    Amendment, Ask, Commit, Create, Enter, Entry, Federation, Hello, Invitation, Need, Policy,
    Reason, Removal, Request, RestoreStep, Turn, Who, amendment::Action, notice::Kind,
    record::Body,
};
use hawser_protocol::{AccountId, Authority, DeviceId, Terms};
use rand_chacha::ChaCha20Rng;

use crate::node::Node;
use crate::phone::{GROUP, Phone};

pub(crate) struct Dock {
    pub(crate) node: Node,
    pub(crate) phones: Vec<Phone>,
    pub(crate) authority: Authority,
    rng: ChaCha20Rng,
}

impl Dock {
    /// Phone 0's Removal of a phone and its owner, signed in this epoch.
    pub(crate) fn dismissal(&self, phone: usize, epoch: u64) -> Removal {
        let (devices, owners) = (vec![self.id(phone)], vec![self.phones[phone].identity.account()]);
        self.phones[0].identity.removal_of_people(GROUP, epoch, devices, owners)
    }

    /// A group in which anyone may do anything.
    pub(crate) fn open(members: usize) -> Self {
        Self::new(members, Who::Anyone)
    }

    fn enrolled(members: usize) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(u64::MAX);
        let authority = Authority::new(SigningKey::generate(&mut rng));
        let mut dock = Self { node: Node::new(&authority), phones: vec![], authority, rng };
        (0..members).for_each(|_| _ = dock.enrol());
        dock
    }

    /// A group that has all its members when the relay first hears of it, at epoch 1.
    pub(crate) fn dealt(members: usize) -> Self {
        let mut dock = Self::enrolled(members);
        let order = Order {
            group_id: &GROUP.to_bytes(),
            epoch: Epoch(1),
            extensions: Policy::open().to_extensions(),
            members: &Vec::from_iter(dock.phones.iter().map(|it| it.identity.mls())),
            shape: Shape::Full,
        };
        let deal = Deal::new(&order, &dock.authority.trust(), &mut dock.rng).unwrap();
        for (phone, leaf) in dock.phones.iter_mut().zip(0..) {
            phone.group = Some(deal.member(LeafIndex(leaf)));
        }
        let (group_info, tree) = (deal.group_info().to_bytes(), deal.public().export_tree());
        dock.send(
            0,
            Create {
                group: GROUP,
                group_info: group_info.into(),
                tree: tree.into(),
                ..<_>::default()
            },
        );
        dock
    }

    pub(crate) fn new(members: usize, who: Who) -> Self {
        let mut dock = Self::enrolled(members);
        let create = dock.phones[0].found(GROUP, who);
        dock.gather(create)
    }

    pub(crate) fn under(members: usize, policy: &Policy) -> Self {
        let mut dock = Self::enrolled(members);
        let create = dock.phones[0].found_under(GROUP, policy);
        dock.gather(create)
    }

    fn gather(mut self, create: Create) -> Self {
        self.send(0, create);
        let others = 1..self.phones.len();
        let adds = others.clone().map(|phone| self.add(phone)).collect();
        self.commit(0, adds);
        others.for_each(|phone| self.join(phone));
        self
    }

    /// Replaces the node with an empty one. Returns the steps that restore a backup of the old.
    pub(crate) fn lose(&mut self) -> Vec<RestoreStep> {
        let lost = std::mem::replace(&mut self.node, Node::new(&self.authority)).host;
        self.node.host.now.wall_ms = lost.now.wall_ms;
        self.node.host.sequencer.await_restore();
        lost.steps_to_restore()
    }

    pub(crate) fn lose_and_restore(&mut self) {
        self.lose().iter().for_each(|step| assert_eq!(self.node.restore_step(step), Ok(true)));
    }

    pub(crate) fn invite(&mut self) -> Invitation {
        let federation =
            Federation { authority_key: self.authority.public_key(), ..Default::default() };
        let (handle, now_ms) =
            (format!("docker {}", self.phones.len()), self.node.host.now.wall_ms);
        let terms = Terms::new(AccountId::from_seed(&handle, &[]), &handle, now_ms);
        let terms = Terms { enrol_within_ms: 1000, ..terms };
        self.authority.invite(federation, terms, &mut self.rng).unwrap()
    }

    /// A new phone that has used this invitation, but not yet said Hello.
    pub(crate) fn unbox(&mut self, invitation: &Invitation) -> usize {
        self.phones.push(Phone::new(invitation, self.phones.len() as u64));
        self.phones.len() - 1
    }

    pub(crate) fn hello(&self, phone: usize) -> Hello {
        self.phones[phone].identity.hello(&<_>::default())
    }

    /// The authority's revocation of a phone.
    pub(crate) fn revocation(&self, phone: usize) -> Amendment {
        self.authority.amend(self.phones[phone].identity.account(), Action::Revoke(self.id(phone)))
    }

    pub(crate) fn enrol(&mut self) -> usize {
        let invitation = self.invite();
        let phone = self.unbox(&invitation);
        assert!(matches!(self.send(phone, self.hello(phone))[..], [Kind::Ready(_)]));
        phone
    }

    /// Another device of a phone's owner, which has not said Hello.
    pub(crate) fn unbox_sibling(&mut self, phone: usize) -> usize {
        let federation = self.invite().federation;
        let Phone { identity, rng, .. } = &mut self.phones[phone];
        let invitation = identity.sponsor(federation, u64::MAX, <_>::default(), rng);
        self.unbox(&invitation)
    }

    /// Enrols another device of a phone's owner.
    pub(crate) fn sponsor(&mut self, phone: usize) -> usize {
        let new = self.unbox_sibling(phone);
        assert_eq!(self.refusal(new, self.hello(new)), None);
        new
    }

    /// Enrols more devices for each of these phones' owners, and has the admin add them all.
    pub(crate) fn add_siblings(&mut self, of: Range<usize>, each: usize) -> Range<usize> {
        let first = self.phones.len();
        of.for_each(|phone| (0..each).for_each(|_| _ = self.sponsor(phone)));
        let siblings = first..self.phones.len();
        let adds = siblings.clone().map(|phone| self.add(phone)).collect();
        self.commit(0, adds);
        siblings
    }

    pub(crate) fn id(&self, phone: usize) -> DeviceId {
        self.phones[phone].id()
    }

    /// Makes a request, and returns all that the phone has been told.
    pub(crate) fn send(&mut self, phone: usize, request: impl Into<Request>) -> Vec<Kind> {
        self.node.request(self.id(phone), request);
        self.node.notices(self.id(phone))
    }

    /// Makes a request, and returns why it was refused, if it was.
    pub(crate) fn refusal(&mut self, phone: usize, request: impl Into<Request>) -> Option<Reason> {
        self.send(phone, request).iter().find_map(|notice| match notice {
            Kind::Refusal(refusal) => Some(refusal.reason()),
            _ => None,
        })
    }

    pub(crate) fn post(&mut self, phone: usize, sequence: u64) -> Option<Reason> {
        let post = self.phones[phone].post(sequence);
        self.refusal(phone, post)
    }

    pub(crate) fn ask(&mut self, phone: usize, need: Need) {
        self.node
            .request(self.id(phone), Ask { group: GROUP, need: need.into(), ..Ask::default() });
    }

    pub(crate) fn removal(&self, asker: usize, target: usize) -> Ask {
        let removals = vec![self.phones[asker].removal(self.id(target))];
        Ask { group: GROUP, removals, ..Ask::default() }
    }

    pub(crate) fn ask_to_remove(&mut self, asker: usize, target: usize) {
        self.node.request(self.id(asker), self.removal(asker, target));
    }

    /// Every turn given since the last look. Other notices are dropped.
    pub(crate) fn turns(&mut self) -> Vec<(usize, Turn)> {
        let mut turns = Vec::new();
        for phone in 0..self.phones.len() {
            for notice in self.node.notices(self.id(phone)) {
                if let Kind::Turn(turn) = notice {
                    turns.push((phone, turn));
                }
            }
        }
        turns
    }

    pub(crate) fn only_turn(&mut self) -> (usize, Turn) {
        let [turn] = self.turns().try_into().expect("exactly one turn");
        turn
    }

    pub(crate) fn add(&mut self, phone: usize) -> Proposal {
        Proposal::Add(
            self.phones[phone].key_package(self.node.host.now.wall_ms).key_package().clone(),
        )
    }

    pub(crate) fn build(&mut self, phone: usize, proposals: Vec<Proposal>) -> Commit {
        self.phones[phone].commit(proposals, &Turn::default(), self.node.host.now.wall_ms)
    }

    /// Commits without a turn, which must succeed, and lets everyone follow.
    pub(crate) fn commit(&mut self, phone: usize, proposals: Vec<Proposal>) {
        let commit = self.build(phone, proposals);
        self.land(phone, commit);
    }

    pub(crate) fn take(&mut self, (phone, turn): (usize, Turn)) {
        let commit = self.phones[phone].commit(vec![], &turn, self.node.host.now.wall_ms);
        self.land(phone, commit);
    }

    fn land(&mut self, phone: usize, commit: Commit) {
        let epoch = commit.epoch;
        self.node.request(self.id(phone), commit);
        self.follow();
        assert_eq!(
            self.phones[phone].mls().epoch().0,
            epoch + 1,
            "{:?}",
            self.node.notices(self.id(phone))
        );
    }

    pub(crate) fn follow(&mut self) {
        self.phones.iter_mut().for_each(|phone| phone.follow(&self.node.records));
    }

    pub(crate) fn entry(&mut self, phone: usize, epoch: u64, rejoin: bool) -> Entry {
        match &self.send(phone, Enter { group: GROUP, epoch, rejoin })[..] {
            [Kind::Entry(entry)] => entry.clone(),
            other => panic!("no entry: {other:?}"),
        }
    }

    /// What a rejoin needs, whatever else the phone has been told.
    pub(crate) fn public_entry(&mut self, phone: usize) -> Entry {
        let notices = self.send(phone, Enter { group: GROUP, epoch: 0, rejoin: true });
        let entry = |it| if let Kind::Entry(entry) = it { Some(entry) } else { None };
        notices.into_iter().find_map(entry).expect("an entry")
    }

    /// Takes up the phone's latest seat.
    pub(crate) fn join(&mut self, phone: usize) {
        let seat = self.node.host.sequencer.seats(self.id(phone)).pop().unwrap();
        let entry = self.entry(phone, seat.epoch, false);
        self.phones[phone].join(&entry);
        self.follow();
    }

    /// The sequence number of each message in the log.
    pub(crate) fn messages(&self) -> Vec<u64> {
        let sequences = self.node.records.iter().filter_map(|record| match &record.body {
            Some(Body::Message(message)) => Some(message.sequence),
            _ => None,
        });
        sequences.collect()
    }

    /// The phones that are members, having checked that they agree.
    pub(crate) fn members(&self) -> Vec<usize> {
        let groups = self.phones.iter().enumerate();
        let hashes: Vec<_> = groups
            .filter_map(|(at, phone)| Some((at, phone.group.as_ref()?.agreement_hash())))
            .collect();
        assert!(hashes.iter().all(|(_, hash)| *hash == hashes[0].1), "members disagree");
        hashes.into_iter().map(|(phone, _)| phone).collect()
    }
}
