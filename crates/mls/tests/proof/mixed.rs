//! Groups that mix the engine with `mls-rs` and `openmls`, through seeded random histories.
//!
//! After every commit, all members must export the same secret and tree, and a public view that
//! holds no secret must have that tree too. A history fails unless each implementation took each
//! role in it. The seed fixes the history but not the libraries' keys, which they draw themselves.

use std::collections::BTreeMap;

use hawser_mls::{GroupInfo, PublicGroup, UnixTime};

use crate::dice::Dice;
use crate::peer::{
    Change, Hawser, MlsRs, New, OpenMls, Outcome, PSKS, Peer, Received, Registry, now,
};

const GROUP_ID: &[u8] = b"mixed group";
const EPOCHS: u64 = 400;

const IMPLEMENTATIONS: [New; 3] = [
    |identity| Box::new(Hawser::new(identity, now())),
    |identity| Box::new(MlsRs::new(identity)),
    |identity| Box::new(OpenMls::new(identity)),
];

const ROLES: [&str; 20] = [
    "commits",
    "commits an Add",
    "commits a Remove",
    "commits an external PSK",
    "commits a resumption PSK",
    "commits extensions",
    "commits by reference",
    "proposes an Add",
    "proposes an Update",
    "proposes a Remove",
    "proposes an external PSK",
    "proposes a resumption PSK",
    "proposes extensions",
    "loses a race",
    "joins by Welcome",
    "joins externally",
    "rejoins externally",
    "is removed",
    "is reloaded",
    "speaks",
];

#[test]
fn a_group_created_by_hawser_agrees_at_every_epoch() {
    run(0, 1);
}

#[test]
fn a_group_created_by_mls_rs_agrees_at_every_epoch() {
    run(1, 2);
}

#[test]
fn a_group_created_by_openmls_agrees_at_every_epoch() {
    run(2, 3);
}

#[test]
#[ignore = "takes minutes"]
fn thirty_more_histories_agree_at_every_epoch() {
    (100..130).for_each(|seed| run(seed as usize % 3, seed));
}

fn run(creator: usize, seed: u64) {
    let mut history = History::new(creator, seed).unwrap();
    while history.epoch < EPOCHS {
        if let Err(error) = history.step() {
            panic!("seed {seed}, epoch {}: {error}", history.epoch);
        }
    }
    for new in IMPLEMENTATIONS {
        let name = new(b"").name();
        for role in ROLES {
            assert!(history.roles.contains_key(&(name, role.into())), "{name} never {role}");
        }
    }
    println!("seed {seed}: {:?}", history.roles);
}

fn view_from(member: &dyn Peer) -> Outcome<PublicGroup> {
    let info = GroupInfo::from_bytes(&member.group_info()?)?;
    Ok(PublicGroup::new(&info, Some(&member.tree()?), &Registry)?)
}

struct History {
    dice: Dice,
    epoch: u64,
    members: Vec<Box<dyn Peer>>,
    /// What a relay would know.
    view: PublicGroup,
    /// The first epoch that every member was in.
    last_join: u64,
    clients: usize,
    roles: BTreeMap<(&'static str, String), usize>,
}

/// What the coming commit already does, so that nothing invalid is added to it.
#[derive(Default)]
struct Plan {
    joiners: Vec<Box<dyn Peer>>,
    /// Members that commit, update or are removed.
    busy: Vec<usize>,
    removed: Vec<usize>,
    sets_topic: bool,
    resumes: bool,
    cites_psk: bool,
}

impl History {
    fn new(creator: usize, seed: u64) -> Outcome<Self> {
        let mut creator = IMPLEMENTATIONS[creator](b"creator");
        creator.create(GROUP_ID)?;
        let view = view_from(&*creator)?;
        let (dice, roles) = (Dice::new(seed), BTreeMap::new());
        Ok(Self { dice, epoch: 0, members: vec![creator], view, last_join: 0, clients: 0, roles })
    }

    fn step(&mut self) -> Outcome<()> {
        for _ in 0..self.dice.below(4) {
            self.speak()?;
        }
        if self.dice.one_in(6) {
            self.join_externally()?
        } else {
            self.commit()?
        }
        self.epoch += 1;
        self.compare()
    }

    /// The group swells and shrinks, so that its tree is extended and truncated many times.
    fn is_growing(&self) -> bool {
        self.members.len() < [20, 2, 10, 3][self.epoch as usize / 50 % 4]
    }

    fn anyone(&mut self) -> usize {
        self.dice.below(self.members.len())
    }

    fn newcomer(&mut self) -> Box<dyn Peer> {
        self.clients += 1;
        IMPLEMENTATIONS[self.clients % 3](format!("client {}", self.clients).as_bytes())
    }

    fn note(&mut self, member: usize, role: &str) {
        *self.roles.entry((self.members[member].name(), role.into())).or_default() += 1;
    }

    fn speak(&mut self) -> Outcome<()> {
        let member = self.anyone();
        let (text, aad) = (self.dice.bytes(300), self.dice.bytes(20));
        let message = self.members[member].encrypt(&text, &aad)?;
        let sender = self.members[member].leaf();
        self.note(member, "speaks");
        self.broadcast(member, &message, |_| Received::Text {
            sender,
            text: text.clone(),
            aad: aad.clone(),
        })
    }

    fn broadcast(
        &mut self,
        sender: usize,
        message: &[u8],
        expected: impl Fn(usize) -> Received,
    ) -> Outcome<()> {
        let from = self.members[sender].name();
        for member in (0..self.members.len()).filter(|&member| member != sender) {
            self.sometimes_reload(member)?;
            let to = self.members[member].name();
            let received = self.members[member].receive(message);
            let received = received.map_err(|error| format!("{from} to {to}: {error:?}"))?;
            assert_eq!(received, expected(member), "{from} to {to} in epoch {}", self.epoch);
        }
        Ok(())
    }

    /// Saves often and reloads less often, so that a reload rests on many saved changes.
    fn sometimes_reload(&mut self, member: usize) -> Outcome<()> {
        if self.dice.one_in(3) {
            self.members[member].save()?;
            if self.dice.one_in(4) {
                self.members[member].unload();
                self.members[member].load(GROUP_ID)?;
                self.note(member, "is reloaded");
            }
        }
        Ok(())
    }

    fn join_externally(&mut self) -> Outcome<()> {
        let (signer, source) = (self.anyone(), self.anyone());
        let (info, tree) = (self.members[signer].group_info()?, self.members[source].tree()?);
        let (joiner, role) = if self.members.len() == 1 || self.dice.one_in(2) {
            let newcomer = self.newcomer();
            self.members.push(newcomer);
            (self.members.len() - 1, "joins externally")
        } else {
            (self.anyone(), "rejoins externally")
        };
        let psk = self.dice.one_in(3).then_some(PSKS[0]);
        let commit = self.members[joiner].join_externally(&info, &tree, psk)?;
        self.note(joiner, role);
        self.last_join = self.epoch + 1;
        self.observe(&commit, &[])?;
        self.broadcast(joiner, &commit, |_| Received::Commit)
    }

    fn commit(&mut self) -> Outcome<()> {
        let committer = self.anyone();
        let mut plan = Plan { busy: vec![committer], ..Plan::default() };
        let rival = self.anyone();
        if rival != committer && self.dice.one_in(4) {
            self.members[rival].commit(&[])?;
            self.sometimes_reload(rival)?;
            self.members[rival].discard()?;
            self.note(rival, "loses a race");
        }
        let mut proposals = vec![];
        for _ in 0..self.dice.below(8).saturating_sub(3) {
            let proposer = self.anyone();
            if let Some((change, what)) = self.choose(&mut plan, proposer, true)? {
                let proposal = self.members[proposer].propose(&change)?;
                self.broadcast(proposer, &proposal, |_| Received::Proposal)?;
                proposals.push(proposal);
                self.note(proposer, &format!("proposes {what}"));
                self.note(committer, "commits by reference");
            }
        }
        let mut changes = vec![];
        for _ in 0..self.dice.below(4) {
            if let Some((change, what)) = self.choose(&mut plan, committer, false)? {
                changes.push(change);
                self.note(committer, &format!("commits {what}"));
            }
        }
        let name = self.members[committer].name();
        let committed = self.members[committer].commit(&changes);
        let committed = committed.map_err(|error| format!("{name} committing: {error:?}"))?;
        self.sometimes_reload(committer)?;
        self.members[committer].merge()?;
        self.note(committer, "commits");
        self.observe(&committed.commit, &proposals)?;
        self.broadcast(committer, &committed.commit, |member| {
            if plan.removed.contains(&member) { Received::Removal } else { Received::Commit }
        })?;

        plan.removed.sort_unstable();
        for &member in plan.removed.iter().rev() {
            self.note(member, "is removed");
            self.members.remove(member);
        }
        for mut joiner in plan.joiners {
            let source = self.anyone();
            let welcome = committed.welcome.as_ref().ok_or("no Welcome")?;
            let joined = joiner.join(welcome, &self.members[source].tree()?);
            joined.map_err(|error| format!("{name} welcoming {}: {error:?}", joiner.name()))?;
            self.members.push(joiner);
            self.note(self.members.len() - 1, "joins by Welcome");
            self.last_join = self.epoch + 1;
        }
        Ok(())
    }

    /// Draws a change for `author` to make, and gives it if it fits the plan.
    fn choose(
        &mut self,
        plan: &mut Plan,
        author: usize,
        by_reference: bool,
    ) -> Outcome<Option<(Change, &'static str)>> {
        let (target, growing) = (self.anyone(), self.is_growing());
        let kind = match self.dice.below(10) {
            0..3 => usize::from(!growing),
            other => other - 3,
        };
        // `openmls` 0.9 derives the keys that it commits by value before those that it cites, yet
        // lists them after, so nobody can follow a commit of its that has both.
        let misorders = plan.cites_psk && !by_reference && self.members[author].name() == "openmls";
        plan.cites_psk |= by_reference && matches!(kind, 4 | 5);
        Ok(Some(match kind {
            4 | 5 if misorders => return Ok(None),
            // A joiner would not have the resumption key.
            0 if !plan.resumes => {
                let mut joiner = self.newcomer();
                let package = joiner.key_package()?;
                plan.joiners.push(joiner);
                (Change::Add(package), "an Add")
            }
            1 if !plan.busy.contains(&target) => {
                plan.busy.push(target);
                plan.removed.push(target);
                (Change::Remove(self.members[target].leaf()), "a Remove")
            }
            2 | 3 if by_reference && !plan.busy.contains(&author) => {
                plan.busy.push(author);
                (Change::Update, "an Update")
            }
            4 => (Change::ExternalPsk(PSKS[self.dice.below(2)]), "an external PSK"),
            5 if plan.joiners.is_empty() => {
                plan.resumes = true;
                let epoch = self.epoch.saturating_sub(self.dice.below(2) as u64);
                (Change::ResumptionPsk(epoch.max(self.last_join)), "a resumption PSK")
            }
            6 if !plan.sets_topic => {
                plan.sets_topic = true;
                (Change::Topic(self.dice.bytes(100)), "extensions")
            }
            _ => return Ok(None),
        }))
    }

    /// Takes the public view through a commit, sometimes by way of a checkpoint.
    fn observe(&mut self, commit: &[u8], proposals: &[Vec<u8>]) -> Outcome<()> {
        if self.dice.one_in(10) {
            self.view = PublicGroup::from_checkpoint(&self.view.to_checkpoint())?;
        }
        let commit = self.view.validate_commit(commit, proposals, UnixTime(now()), &Registry)?;
        assert_eq!(commit.cited().len(), proposals.len(), "a valid proposal was left out");
        self.view = commit.next().clone();
        Ok(())
    }

    fn compare(&self) -> Outcome<()> {
        let view = |member: &dyn Peer| -> Outcome<_> {
            Ok((member.export()?, member.authenticator()?, member.tree()?))
        };
        let first = view(&*self.members[0])?;
        assert!(self.view.export_tree() == first.2, "the view differs in {}", self.epoch);
        assert_eq!(self.view.member_count(), self.members.len());
        let fresh = view_from(&*self.members[self.members.len() - 1])?;
        assert_eq!(fresh.state_hash(), self.view.state_hash());
        for member in &self.members {
            assert!(view(&**member)? == first, "{} differs in {}", member.name(), self.epoch);
        }
        Ok(())
    }
}
