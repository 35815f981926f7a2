//! Every role in which the attacker tries a credential. None may change a list, or the group's log.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_mls::{CommitRequest, KeyPackageSecrets, Lifetime, Proposal};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{
    Ask, Claim, Close, Invitation, Message, Propose, Reason, Renew, Request, Revocation, Stock,
    Warrants, notice::Kind, record::Body,
};
use hawser_protocol::{DeviceId, Identity};

use super::{ACCOMPLICE, HONEST, History, account};
use crate::phone::{GROUP, upload};

/// How many different roles [`History::attack`] tries.
pub(super) const ROLES: usize = 18;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Dead {
    Invitation(usize),
    Phone(usize),
}

impl History {
    pub(super) fn dead(&self) -> BTreeSet<Dead> {
        let invitations = self.invitations(false).into_iter().map(Dead::Invitation);
        invitations.chain(self.phones(false).into_iter().map(Dead::Phone)).collect()
    }

    pub(super) fn attack(&mut self, credentials: &[Dead], context: &str) {
        for &dead in credentials {
            let context = format!("{context}, with {dead:?}");
            let (identity, person) = match dead {
                Dead::Phone(phone) => (self.identity(phone), self.devices[&phone].person),
                Dead::Invitation(at) => {
                    let invitation = self.invitations[at].invitation.clone();
                    (self.certify(&invitation), self.invitations[at].person)
                }
            };
            let before = self.observe();
            self.try_enrolling(&identity, &context);
            self.try_amending(&identity, person);
            self.try_adding(&identity, &context);
            self.try_evicting(&identity, person);
            if let Dead::Phone(phone) = dead {
                self.try_acting(phone);
            }
            // A valid device has no more power over an account that is not its own.
            self.try_amending(&self.identity(ACCOMPLICE), person);
            assert_eq!(self.observe(), before, "{context}");
            // The accomplice's rate limits must not be what refuses the next attack.
            self.dock.node.wait(Duration::from_secs(20));
        }
    }

    /// The heads of the lists, and how many records there are besides departures of the dead.
    fn observe(&mut self) -> impl PartialEq + std::fmt::Debug + use<> {
        let dead = BTreeSet::from_iter(self.phones(false).iter().map(|it| self.dock.id(*it)));
        let records = self.dock.node.records.iter().filter(|record| match &record.body {
            Some(Body::Departure(it)) => {
                !it.removals.is_empty()
                    || !it.revocations.iter().all(|it| dead.contains(&it.device))
            }
            _ => true,
        });
        (records.count(), [0, 1, 2].map(|person| self.list(person).head()))
    }

    /// Makes a request on a device's connection, and returns the answers.
    fn play(
        &mut self,
        role: &'static str,
        from: DeviceId,
        request: impl Into<Request>,
    ) -> Vec<Kind> {
        *self.tally.entry(role).or_default() += 1;
        self.dock.node.notices(from);
        self.dock.node.request(from, request);
        self.dock.node.notices(from)
    }

    fn try_enrolling(&mut self, dead: &Identity, context: &str) {
        let (linked, own) =
            (self.link(dead, u64::MAX), self.link(&self.identity(ACCOMPLICE), u64::MAX));
        let unlinked = Invitation { link: None, ..linked.clone() };
        let grafted = Invitation { link: own.link, link_secret: own.link_secret, ..linked.clone() };
        let child = self.certify(&linked);
        let by_child = self.link(&child, u64::MAX);
        let impostors = [
            ("sponsor a sponsor", self.certify(&by_child)),
            ("sponsor", child),
            ("borrow a link", self.certify(&grafted)),
            ("connect", dead.clone()),
            ("use the grant alone", self.certify(&unlinked)),
        ];
        for (role, it) in impostors {
            let answers = self.play(role, it.device(), it.hello(&<_>::default()));
            assert!(matches!(answers[..], [Kind::Refusal(_)]), "{context}: {role}: {answers:?}");
        }
    }

    fn try_amending(&mut self, signer: &Identity, person: usize) {
        let list = self.list(person);
        let revocations = list.valid_devices().map(|it| Action::Revoke(it.id));
        let cancellations = self
            .invitations(true)
            .into_iter()
            .map(|at| Action::Cancel(self.invitations[at].invitation.key().clone()));
        let others = [Action::DisplayName("thief".into()), Action::Close(Close {})];
        let renewal = (signer.account() == account(person)).then_some(Action::Renew(Renew {}));
        let is_own = signer.account() == account(person);
        let actions = Vec::from_iter(revocations.chain(cancellations).chain(others).chain(renewal));
        for action in actions.into_iter().filter(|it| is_own || matches!(it, Action::Revoke(_))) {
            let amendment = signer.amend(action, list.head());
            self.play("amend", signer.device(), amendment.clone());
            self.play("amend through another", self.dock.id(ACCOMPLICE), amendment);
        }
    }

    /// Even an admin cannot add it, and nobody is given its key packages.
    fn try_adding(&mut self, dead: &Identity, context: &str) {
        let (device, honest) = (dead.device(), self.dock.id(HONEST));
        let lifetime = Lifetime::starting(unix_time(self.now_ms()), 86_400);
        let package =
            KeyPackageSecrets::generate(&dead.mls(), lifetime, &mut self.rng).key_package().clone();
        let stock = Stock { last_resort: package.to_bytes().into(), ..Stock::default() };
        let answers = self.play("stock", device, stock);
        assert!(matches!(answers[..], [Kind::Refusal(_)]), "{context}: {answers:?}");
        let answers = self.play("be claimed", honest, Claim { device, ..Claim::default() });
        assert!(matches!(answers[..], [Kind::Refusal(_)]), "{context}: {answers:?}");
        if !self.seats().contains(&device) {
            self.try_commit(
                "be added",
                HONEST,
                vec![Proposal::Add(package)],
                Vec::new(),
                Warrants::default(),
            );
        }
    }

    fn try_evicting(&mut self, dead: &Identity, person: usize) {
        let (epoch, honest) = (self.dock.phones[HONEST].mls().epoch().0, self.dock.id(HONEST));
        let removals = vec![dead.removal(GROUP, epoch, vec![honest])];
        let ask = Ask { group: GROUP, removals: removals.clone(), ..Ask::default() };
        self.play("ask for a removal", dead.device(), ask.clone());
        self.play("ask for a removal", self.dock.id(ACCOMPLICE), ask);
        self.try_removing(
            "warrant a removal",
            honest,
            Warrants { removals, ..Warrants::default() },
        );

        let (list, seats) = (self.list(person), self.seats());
        let genuine = list.devices().iter().find_map(|it| list.revocation(it.id)?.countersignature);
        for device in list.valid_devices().map(|it| it.id).filter(|it| seats.contains(it)) {
            let (amendment, revoker) = (Some(dead.revoke(device)), dead.encoded().clone());
            let forged =
                Revocation { device, amendment, revoker, countersignature: genuine.clone() };
            let expiry = Revocation { device, ..Revocation::default() };
            for (role, it) in [("warrant a revocation", forged), ("claim an expiry", expiry)] {
                self.try_removing(
                    role,
                    device,
                    Warrants { revocations: vec![it], removals: vec![] },
                );
            }
        }
    }

    /// A phone that has yet to be removed uses the keys of its seat.
    fn try_acting(&mut self, phone: usize) {
        let (device, honest) = (self.dock.id(phone), self.dock.id(HONEST));
        if self.dock.phones[phone].group.is_none() {
            return;
        }
        let post = self.dock.phones[phone].post(1);
        self.play("send", device, post);
        let (keys, seats) = (self.dock.phones[phone].mls().clone(), self.seats());
        let outsiders = self.phones(true).into_iter().map(|it| self.dock.id(it));
        for outsider in Vec::from_iter(outsiders.filter(|it| !seats.contains(it))) {
            let leaf_key = keys.own_member().encryption_key();
            let additions =
                vec![self.identity(phone).addition(GROUP, keys.epoch().0, outsider, leaf_key)];
            self.play(
                "ask for an addition",
                device,
                Claim { device: outsider, ..Claim::default() },
            );
            self.play(
                "ask for an addition",
                device,
                Ask { group: GROUP, additions, ..Ask::default() },
            );
        }
        let remove = self.dock.phones[phone].remove(honest);
        let mut proposals = self.removals_of_the_dead(Some(device));
        proposals.push(remove.clone());
        self.try_commit("commit", phone, proposals, Vec::new(), Warrants::default());

        let (proposal, epoch) = (keys.propose(remove, &[]), keys.epoch().0);
        self.play(
            "propose",
            device,
            Propose { group: GROUP, epoch, proposals: vec![proposal.clone().into()] },
        );
        let (proposals, warrants) = (self.removals_of_the_dead(None), self.evidence());
        self.try_commit("propose", ACCOMPLICE, proposals, vec![proposal], warrants);
    }

    /// The accomplice also removes the dead, as a halted group takes no commit that does not.
    fn try_removing(&mut self, role: &'static str, victim: DeviceId, mut warrants: Warrants) {
        let mut proposals = self.removals_of_the_dead(None);
        proposals.push(self.dock.phones[ACCOMPLICE].remove(victim));
        warrants.revocations.extend(self.evidence().revocations);
        self.try_commit(role, ACCOMPLICE, proposals, Vec::new(), warrants);
    }

    fn seated_dead(&self) -> impl Iterator<Item = usize> {
        let seats = self.seats();
        self.phones(false).into_iter().filter(move |it| seats.contains(&self.dock.id(*it)))
    }

    fn removals_of_the_dead(&self, except: Option<DeviceId>) -> Vec<Proposal> {
        let devices =
            self.seated_dead().map(|it| self.dock.id(it)).filter(|it| Some(*it) != except);
        devices.map(|device| self.dock.phones[HONEST].remove(device)).collect()
    }

    fn evidence(&mut self) -> Warrants {
        let lists = [0, 1, 2].map(|person| self.list(person));
        let evidence = |phone| lists[self.devices[&phone].person].revocation(self.dock.id(phone));
        Warrants {
            revocations: self.seated_dead().filter_map(evidence).collect(),
            removals: vec![],
        }
    }

    fn try_commit(
        &mut self,
        role: &'static str,
        by: usize,
        proposals: Vec<Proposal>,
        cited: Vec<Vec<u8>>,
        warrants: Warrants,
    ) {
        let (phone, now) = (&self.dock.phones[by], unix_time(self.now_ms()));
        let request = CommitRequest {
            proposals,
            cited: cited.iter().map(Vec::as_slice).collect(),
            authenticated_data: &warrants.encode_to_vec(),
            ..CommitRequest::default()
        };
        let built = phone.mls().commit(request, now, &phone.trust, &mut self.rng).unwrap();
        assert_eq!(built.used.len(), cited.len());
        let cited = cited.into_iter().map(Into::into).collect();
        let commit = upload(&built, phone.mls().epoch().0, cited).signed(phone.identity.key());
        let answers = self.play(role, self.dock.id(by), commit);
        let is_final =
            |it: &Kind| matches!(it, Kind::Refusal(it) if it.reason() != Reason::Overloaded);
        assert!(answers.iter().any(is_final), "{role}: {answers:?}");
    }
}
