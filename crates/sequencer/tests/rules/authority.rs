//! The table of who may do what, in `audit/security-claims.md`, over random histories.
//!
//! A plain model says which credentials are alive. After every step of a history the relay's device
//! lists must match it, and an attacker tries the dead credentials in every role. The attacker has a
//! member of the group as its accomplice, and a gateway that never closes a connection.

mod attacks;

use std::collections::{BTreeMap, BTreeSet};

use hawser_mls::rand_core::{Rng, SeedableRng};
use hawser_mls::{Proposal, SigningKey};
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{
    Amendment, Close, Federation, Invitation, Lookup, Need, Policy, Renew, Stock, Who, notice::Kind,
};
use hawser_protocol::{Account, AccountId, DeviceId, Identity, Terms};
use rand_chacha::ChaCha20Rng;

use crate::dock::Dock;

/// The subjects of the histories. Each is an admin of the group.
const PEOPLE: [&str; 3] = ["ada", "bram", "cleo"];
/// Phones of other people: an honest admin, and a member that works with the attacker.
const HONEST: usize = 0;
const ACCOMPLICE: usize = 1;
/// How many kinds of step [`History::step`] takes.
const STEPS: usize = 11;
const DAY_MS: u64 = 86_400_000;
/// Time passes in whole days, and no limit falls near the end of one.
const ENROL_WITHIN_MS: u64 = 5 * DAY_MS / 2;
const TERM_MS: u64 = 17 * DAY_MS / 2;

struct ModelInvitation {
    invitation: Invitation,
    person: usize,
    /// The phone that made it, unless the authority did.
    sponsor: Option<usize>,
    enrol_by_ms: u64,
    is_spent: bool,
}

struct ModelDevice {
    person: usize,
    valid_until_ms: u64,
    is_revoked: bool,
}

struct History {
    dock: Dock,
    rng: ChaCha20Rng,
    federation: Federation,
    invitations: Vec<ModelInvitation>,
    /// By phone.
    devices: BTreeMap<usize, ModelDevice>,
    is_closed: [bool; 3],
    /// How often each kind of step and attack has been made.
    tally: BTreeMap<&'static str, usize>,
}

fn account(person: usize) -> AccountId {
    AccountId::from_seed(PEOPLE[person], &[])
}

impl History {
    fn new(seed: u64) -> Self {
        let mut dock = Dock::new(2, Who::Admins);
        let (only, admins) = (Who::Admins.into(), vec![dock.phones[HONEST].identity.account()]);
        let policy = Policy { add: only, remove: only, admins, ..Policy::open() };
        dock.commit(HONEST, vec![Proposal::GroupContextExtensions(policy.to_extensions())]);
        let (federation, rng) = (dock.invite().federation, ChaCha20Rng::seed_from_u64(seed));
        let (invitations, devices, is_closed, tally) = Default::default();
        Self { dock, rng, federation, invitations, devices, is_closed, tally }
    }

    fn now_ms(&self) -> u64 {
        self.dock.node.host.now.wall_ms
    }

    fn is_valid(&self, phone: usize) -> bool {
        let device = &self.devices[&phone];
        !device.is_revoked
            && !self.is_closed[device.person]
            && self.now_ms() <= device.valid_until_ms
    }

    fn is_open(&self, it: &ModelInvitation) -> bool {
        !it.is_spent
            && !self.is_closed[it.person]
            && self.now_ms() <= it.enrol_by_ms
            && it.sponsor.is_none_or(|phone| self.is_valid(phone))
    }

    fn phones(&self, is_valid: bool) -> Vec<usize> {
        self.devices.keys().copied().filter(|phone| self.is_valid(*phone) == is_valid).collect()
    }

    fn invitations(&self, is_open: bool) -> Vec<usize> {
        (0..self.invitations.len())
            .filter(|at| self.is_open(&self.invitations[*at]) == is_open)
            .collect()
    }

    fn pick(&mut self, among: &[usize]) -> Option<usize> {
        among.get(self.rng.next_u32() as usize % among.len().max(1)).copied()
    }

    fn identity(&self, phone: usize) -> Identity {
        self.dock.phones[phone].identity.clone()
    }

    /// A new device, made with this invitation, that has not said Hello.
    fn certify(&mut self, invitation: &Invitation) -> Identity {
        Identity::enrol_unchecked(invitation, SigningKey::generate(&mut self.rng)).unwrap()
    }

    fn link(&mut self, by: &Identity, enrol_by_ms: u64) -> Invitation {
        by.sponsor(self.federation.clone(), enrol_by_ms, <_>::default(), &mut self.rng)
    }

    /// The relay's list for a person, checked as a device would check it.
    fn list(&mut self, person: usize) -> Account {
        let lookup = Lookup { id: 1, handle: PEOPLE[person].into(), ..Lookup::default() };
        let found = |it| if let Kind::Found(found) = it { Some(found) } else { None };
        let found = self.dock.send(ACCOMPLICE, lookup).into_iter().find_map(found).unwrap();
        let verify = |list| Account::verify(list, &self.dock.authority.trust()).unwrap();
        found.lists.first().map_or_else(|| Account::new(account(person)), verify)
    }

    #[track_caller]
    fn amend(&mut self, through: usize, amendment: Amendment) {
        self.dock.node.notices(self.dock.id(through));
        assert_eq!(self.dock.refusal(through, amendment), None);
    }

    /// Takes one step that the table allows, if one of the drawn kind is possible.
    fn step(&mut self) -> Option<&'static str> {
        let (person, now_ms) = (self.pick(&[0, 1, 2])?, self.now_ms());
        let (phone, open) = (self.pick(&self.phones(true)), self.pick(&self.invitations(true)));
        let enrol_by_ms = now_ms + ENROL_WITHIN_MS;
        Some(match self.rng.next_u32() % 40 {
            0..6 => {
                let terms = Terms::new(account(person), PEOPLE[person], now_ms);
                let terms = Terms { enrol_within_ms: ENROL_WITHIN_MS, term_ms: TERM_MS, ..terms };
                let invitation = self
                    .dock
                    .authority
                    .invite(self.federation.clone(), terms, &mut self.rng)
                    .unwrap();
                self.invitations.push(ModelInvitation {
                    invitation,
                    person,
                    sponsor: None,
                    enrol_by_ms,
                    is_spent: false,
                });
                "invite"
            }
            6..11 => {
                let invitation = self.link(&self.identity(phone?), enrol_by_ms);
                let person = self.devices[&phone?].person;
                self.invitations.push(ModelInvitation {
                    invitation,
                    person,
                    sponsor: phone,
                    enrol_by_ms,
                    is_spent: false,
                });
                "link"
            }
            11..22 => {
                let used = &mut self.invitations[open?];
                let (new, person) = (self.dock.unbox(&used.invitation), used.person);
                used.is_spent = true;
                assert_eq!(self.dock.refusal(new, self.dock.hello(new)), None);
                self.devices.insert(
                    new,
                    ModelDevice { person, valid_until_ms: now_ms + TERM_MS, is_revoked: false },
                );
                let last_resort =
                    self.dock.phones[new].key_package(now_ms).key_package().to_bytes().into();
                assert_eq!(self.dock.refusal(new, Stock { last_resort, ..Stock::default() }), None);
                if !self.rng.next_u32().is_multiple_of(4) {
                    // Whoever has a seat is an admin, so that a dead credential has the most to gain.
                    let extensions = self.dock.phones[HONEST].mls().public().extensions();
                    let mut policy = Policy::of(extensions).unwrap();
                    let mut proposals = vec![self.dock.add(new)];
                    if !policy.is_admin(account(person)) {
                        policy.admins.push(account(person));
                        proposals.push(Proposal::GroupContextExtensions(policy.to_extensions()));
                    }
                    self.dock.commit(HONEST, proposals);
                    self.dock.node.notices(self.dock.id(new));
                    self.dock.join(new);
                }
                "enrol"
            }
            22..26 => {
                let device = self
                    .devices
                    .get_mut(&phone?)
                    .filter(|it| it.valid_until_ms < now_ms + TERM_MS / 2)?;
                device.valid_until_ms = now_ms + TERM_MS;
                let seen = self.list(self.devices[&phone?].person).head();
                self.amend(phone?, self.identity(phone?).amend(Action::Renew(Renew {}), seen));
                "renew"
            }
            26..29 => {
                let mut siblings = self.phones(true);
                siblings.retain(|it| {
                    Some(self.devices[it].person) == phone.map(|it| self.devices[&it].person)
                });
                let by = self.pick(&siblings)?;
                self.amend(by, self.identity(by).revoke(self.dock.id(phone?)));
                self.devices.get_mut(&phone?)?.is_revoked = true;
                "revoke by a device"
            }
            29 => {
                self.amend(HONEST, self.dock.revocation(phone?));
                self.devices.get_mut(&phone?)?.is_revoked = true;
                "revoke by the authority"
            }
            30..33 => {
                let ModelInvitation { person, sponsor, ref invitation, .. } =
                    self.invitations[open?];
                let action = Action::Cancel(invitation.key().clone());
                // An account exists only once its list has an entry.
                (sponsor.is_none() && !self.list(person).entries().is_empty()).then_some(())?;
                self.amend(HONEST, self.dock.authority.amend(account(person), action));
                self.invitations[open?].is_spent = true;
                "cancel"
            }
            33 => {
                let person = self.devices[&phone?].person;
                self.amend(
                    HONEST,
                    self.dock.authority.amend(account(person), Action::Close(Close {})),
                );
                self.is_closed[person] = true;
                "off-board"
            }
            34 => {
                self.dock.node.fail_over();
                "change of leader"
            }
            _ => {
                let (valid, days) = (self.phones(true).len(), 1 + self.rng.next_u32() % 3);
                self.dock.node.skip_days(days.into());
                if self.phones(true).len() < valid { "expire" } else { "wait" }
            }
        })
    }

    /// Has the honest member commit whatever departures there are.
    fn remove_the_dead(&mut self) {
        while self.dock.node.host.sequencer.has_pending_removal(crate::phone::GROUP) {
            self.dock.ask(HONEST, Need::Departure);
            self.dock.node.wait(std::time::Duration::from_millis(200));
            if let Some(turn) = self.dock.turns().into_iter().rfind(|(phone, _)| *phone == HONEST) {
                assert_eq!(turn.1.newcomers, [], "only dead devices have asked for additions");
                self.dock.take(turn);
            }
        }
    }

    fn seats(&self) -> BTreeSet<DeviceId> {
        let public = self.dock.phones[HONEST].mls().public();
        public.members().map(|member| member.id().into()).collect()
    }

    #[track_caller]
    fn check_lists(&mut self, context: &str) {
        let lists = [0, 1, 2].map(|person| self.list(person));
        let listed =
            BTreeSet::from_iter(lists.iter().flat_map(Account::valid_devices).map(|it| it.id));
        let valid = BTreeSet::from_iter(self.phones(true).into_iter().map(|it| self.dock.id(it)));
        assert_eq!(listed, valid, "{context}");
    }
}

#[test]
fn no_dead_credential_has_any_power_in_any_history() {
    let seeds = std::env::var("HAWSER_SEEDS").map_or(12, |it| it.parse().unwrap());
    let mut tally = BTreeMap::<_, usize>::new();
    for seed in 0..seeds {
        let mut history = History::new(seed);
        for number in 0..60 {
            let (dead_before, seats_before) = (history.dead(), history.seats());
            let Some(step) = history.step() else { continue };
            *history.tally.entry(step).or_default() += 1;
            let context = format!("seed {seed}, step {number}: {step}");
            history.check_lists(&context);
            // Those that have just died may still have seats, and the keys of the present epoch.
            history.attack(
                &Vec::from_iter(history.dead().difference(&dead_before).copied()),
                &context,
            );
            history.remove_the_dead();
            let dead =
                BTreeSet::from_iter(history.phones(false).iter().map(|it| history.dock.id(*it)));
            let seats = history.seats();
            assert!(seats.is_disjoint(&dead), "{context}: a dead device kept its seat");
            assert!(
                seats_before.difference(&seats).all(|it| dead.contains(it)),
                "{context}: a valid device lost its seat"
            );
            if number % 20 == 19 {
                history.attack(&Vec::from_iter(history.dead()), &context);
            }
        }
        history.attack(&Vec::from_iter(history.dead()), &format!("seed {seed}, at the end"));
        history
            .tally
            .into_iter()
            .for_each(|(kind, count)| *tally.entry(kind).or_default() += count);
    }
    println!("{tally:#?}");
    assert_eq!(
        tally.len(),
        STEPS + attacks::ROLES,
        "a kind of step or attack was never made: {tally:?}"
    );
}
