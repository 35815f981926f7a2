//! Every interleaving of the restart and cold-start rules, in one shard of three nodes.
//!
//! Raft's own steps are coarse here: an election is one step, and so is copying a leader's log. Our
//! rules are finer: each pledge is a step, and a cold start may be tried at any time, even beside a
//! healthy leader. Any node may restart; one at a time may be emptied, rolled back or dead. A node
//! that lags is left without its vote, so a swap or a cold start may pass over any one.
//!
//! A process may also restart while its machine runs on, at rest or in the middle of a write, and a
//! disk may be put back under a running machine. A *restart marker* in the machine's memory then
//! decides whether the id is kept.
//!
//! The model is written apart from the code. It checks the rules, and the simulator the code. To
//! show that it can fail, six rules are also taken away in turn.

use stateright::{Checker, HasDiscoveries, Model, Property};

const NODES: usize = 3;
const SAFE: &str = "nothing committed is lost or changed";

/// Which of its node's ids votes, for each node.
type Voters = [Option<u8>; NODES];

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Membership {
    voters: Voters,
    outgoing: Option<Voters>,
    cold: bool,
}

/// Every entry restates the membership. `author` stands for the data.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Entry {
    term: u8,
    author: (u8, u8),
    membership: Membership,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Disk {
    term: u8,
    log: Vec<Entry>,
    commit: usize,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
enum Role {
    #[default]
    Follower,
    /// With each node's latest acknowledgement: from which id, and whether for the whole log.
    Leader([Option<(u8, bool)>; NODES]),
    /// With the ids asked, and the new ids of those that have pledged.
    RecoveryCandidate([u8; NODES], Voters),
    Dead,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Node {
    id: u8,
    disk: Disk,
    role: Role,
    /// The term and log that the restart marker vouches for, if they are not those on the disk.
    restart_marker: Option<(u8, Vec<Entry>)>,
    /// A term in which it may have voted, and would again.
    forgot_vote: Option<u8>,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct State {
    nodes: [Node; NODES],
    /// A copy of some node's disk, if one has been taken.
    backup: Option<(usize, Disk)>,
    damaged: Option<usize>,
    faults: u8,
    committed: Vec<Entry>,
    forked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Restart(usize),
    BackUp(usize),
    RollBack(usize),
    Wipe(usize),
    /// The process alone restarts, and loses what it had not yet written.
    Resume {
        node: usize,
        unwritten: bool,
    },
    /// A follower's process ends between a write and its answer, and restarts.
    ResumeAtWrite {
        leader: usize,
        follower: usize,
    },
    /// The disk goes back, and the machine's memory does not.
    RollBackLive(usize),
    DeclareDead(usize),
    Elect {
        candidate: usize,
        voter: usize,
    },
    Replicate {
        leader: usize,
        follower: usize,
    },
    ChangeVoters {
        leader: usize,
        passed_over: Option<usize>,
    },
    RequestRecoveryVote(usize),
    Pledge {
        recovery_candidate: usize,
        node: usize,
    },
    TakeOver {
        recovery_candidate: usize,
        passed_over: Option<usize>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    NewIdOnRestart,
    WaitForAll,
    BestLog,
    MatchTheRestartMarker,
    RenewTheRestartMarkerOnOpening,
    NoVoteInTheStoredTerm,
}

#[derive(Clone, Copy)]
struct Shard {
    max_term: u8,
    max_faults: u8,
    /// Whether nodes may be slow to catch up.
    incomplete: bool,
    /// Whether machines keep a restart marker.
    restart_markers: bool,
    without: Option<Rule>,
}

impl Membership {
    fn has_quorum(&self, present: impl Fn(usize, u8) -> bool) -> bool {
        [Some(self.voters), self.outgoing].into_iter().flatten().all(|voters| {
            let ayes = (0..NODES).filter(|at| voters[*at].is_some_and(|id| present(*at, id)));
            2 * ayes.count() > voters.iter().flatten().count()
        })
    }

    fn contains(&self, at: usize, id: u8) -> bool {
        self.voters[at] == Some(id) || self.outgoing.is_some_and(|old| old[at] == Some(id))
    }
}

impl Node {
    fn end(&self) -> (u8, usize) {
        (self.disk.log.last().map_or(0, |entry| entry.term), self.disk.log.len())
    }

    /// The applied membership, or a later cold start's that names this replica.
    fn membership(&self, at: usize) -> Option<Membership> {
        let (applied, later) = self.disk.log.split_at(self.disk.commit);
        let binds = |it: &&Entry| it.membership.cold && it.membership.contains(at, self.id);
        later.iter().rfind(binds).or(applied.last()).map(|entry| entry.membership)
    }

    fn append(&mut self, at: usize, membership: Membership) {
        if let Role::Leader(acks) = &mut self.role {
            acks.iter_mut().flatten().for_each(|(_, whole)| *whole = false);
        }
        self.disk.log.push(Entry { term: self.disk.term, author: (at as u8, self.id), membership });
    }

    fn follow(&mut self, term: u8) {
        (self.disk.term, self.role) = (term, Role::Follower);
    }
}

impl Shard {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn restart(&self, state: &mut State, at: usize, disk: Option<Disk>) -> Option<()> {
        (state.faults < self.max_faults).then(|| state.faults += 1)?;
        let node = &mut state.nodes[at];
        node.id += u8::from(self.keeps(Rule::NewIdOnRestart));
        (node.role, node.restart_marker, node.forgot_vote) = (Role::Follower, None, None);
        if let Some(disk) = disk {
            state.damaged.replace(at).is_none_or(|other| other == at).then_some(())?;
            node.disk = disk;
        }
        Some(())
    }

    /// Starts a process that keeps its id.
    fn resume(&self, state: &mut State, at: usize, unwritten: bool) -> Option<()> {
        (state.faults < self.max_faults).then(|| state.faults += 1)?;
        let Node { disk, role, forgot_vote, .. } = &mut state.nodes[at];
        // A leader sends entries before it has written them, and a commit index is written late.
        match role {
            _ if !unwritten => {}
            Role::Leader(_) if disk.commit < disk.log.len() => drop(disk.log.pop()),
            _ if disk.commit == disk.log.len() && disk.commit > 1 => disk.commit -= 1,
            _ => return None,
        }
        *role = Role::Follower;
        *forgot_vote = (!self.keeps(Rule::NoVoteInTheStoredTerm)).then_some(disk.term);
        Some(())
    }

    fn resume_at_write(&self, state: &mut State, leader: usize, at: usize) -> Option<()> {
        let mut written = state.clone();
        Self::replicate(&mut written, leader, at)?;
        let node = &mut state.nodes[at];
        let Disk { term, log, .. } =
            std::mem::replace(&mut node.disk, written.nodes[at].disk.clone());
        node.restart_marker =
            (!self.keeps(Rule::RenewTheRestartMarkerOnOpening)).then_some((term, log));
        self.resume(state, at, false)
    }

    fn roll_back_live(&self, state: &mut State, at: usize, disk: Disk) -> Option<()> {
        let node = &mut state.nodes[at];
        let restart_marker =
            node.restart_marker.take().unwrap_or((node.disk.term, node.disk.log.clone()));
        if restart_marker != (disk.term, disk.log.clone())
            && self.keeps(Rule::MatchTheRestartMarker)
        {
            return self.restart(state, at, Some(disk));
        }
        node.disk = disk;
        self.resume(state, at, false)
    }

    fn elect(&self, state: &mut State, at: usize, voter: usize) -> Option<()> {
        let (candidate, other) = (&state.nodes[at], &state.nodes[voter]);
        let membership = candidate.membership(at).filter(|it| it.contains(at, candidate.id))?;
        // Enough failed tries take a candidate to any term.
        let votes_again = other.forgot_vote == Some(other.disk.term);
        let term = (candidate.disk.term + 1).max(other.disk.term + u8::from(!votes_again));
        let votes = |node: usize, id| (node == at || node == voter) && state.nodes[node].id == id;
        let wins = other.end() <= candidate.end() && membership.has_quorum(votes);
        (wins && term <= self.max_term).then_some(())?;
        state.nodes[voter].follow(term);
        let leader = &mut state.nodes[at];
        (leader.disk.term, leader.role) = (term, Role::Leader([None; NODES]));
        leader.append(at, Membership { cold: false, ..leader.disk.log.last()?.membership });
        Some(())
    }

    fn replicate(state: &mut State, at: usize, to: usize) -> Option<()> {
        let [leader, follower] = state.nodes.get_disjoint_mut([at, to]).ok()?;
        let (membership, length) = (leader.membership(at)?, leader.disk.log.len());
        let Role::Leader(acks) = &mut leader.role else { return None };
        (follower.disk.term <= leader.disk.term).then(|| follower.follow(leader.disk.term))?;
        // Like Raft, this takes entries of one index and term to be the same entry.
        let pairs = follower.disk.log.iter().zip(&leader.disk.log);
        let shared = pairs.take_while(|(ours, theirs)| ours.term == theirs.term).count();
        state.forked |= shared < follower.disk.commit.min(length);
        if shared < length {
            follower.disk.log.splice(shared.., leader.disk.log[shared..].iter().copied());
        }
        follower.disk.commit =
            follower.disk.commit.max(leader.disk.commit).min(follower.disk.log.len());

        acks[to] = Some((follower.id, true));
        acks[at] = Some((leader.id, true));
        if membership.has_quorum(|node, id| acks[node] == Some((id, true))) {
            leader.disk.commit = length;
        }
        for node in [leader, follower] {
            let applied = &node.disk.log[..node.disk.commit];
            state.forked |=
                applied.iter().zip(&state.committed).any(|(ours, theirs)| ours != theirs);
            state.committed.extend(applied.iter().skip(state.committed.len()));
        }
        let node = &state.nodes[to];
        let serves = |it: Membership| it.outgoing.is_none() && it.contains(to, node.id);
        state.damaged.take_if(|damaged| *damaged == to && node.membership(to).is_some_and(serves));
        Some(())
    }

    /// Leaves a joint membership, or enters one with the ids that have caught up.
    fn change_voters(state: &mut State, at: usize, passed_over: Option<usize>) -> Option<()> {
        let leader = &mut state.nodes[at];
        let Role::Leader(mut acks) = leader.role else { return None };
        if let Some(node) = passed_over {
            acks[node].take()?;
        }
        let current =
            leader.membership(at).filter(|_| leader.disk.commit == leader.disk.log.len())?;
        let mut next = Membership { outgoing: None, cold: false, ..current };
        if current.outgoing.is_none() {
            next.voters = std::array::from_fn(|n| acks[n].map(|(id, _)| id).or(current.voters[n]));
            next.outgoing = Some(current.voters).filter(|voters| *voters != next.voters);
            next.outgoing?;
        }
        leader.append(at, next);
        Some(())
    }

    fn request_recovery_votes(&self, state: &mut State, at: usize) -> Option<()> {
        let living = state.nodes.iter().filter(|node| node.role != Role::Dead);
        let term = living.map(|node| node.disk.term).max()? + 1;
        (term <= self.max_term).then_some(())?;
        let asked_to_vote = state.nodes.each_ref().map(|node| node.id);
        let (node, mut pledges) = (&mut state.nodes[at], [None; NODES]);
        node.id += 1;
        pledges[at] = Some(node.id);
        (node.disk.term, node.role) = (term, Role::RecoveryCandidate(asked_to_vote, pledges));
        Some(())
    }

    fn pledge(&self, state: &mut State, at: usize, from: usize) -> Option<()> {
        let [recovery_candidate, node] = state.nodes.get_disjoint_mut([at, from]).ok()?;
        let good_enough = node.end() <= recovery_candidate.end() || !self.keeps(Rule::BestLog);
        let Role::RecoveryCandidate(asked_to_vote, pledges) = &mut recovery_candidate.role else {
            return None;
        };
        (asked_to_vote[from] == node.id && node.disk.term < recovery_candidate.disk.term)
            .then_some(())?;
        node.id += 1;
        node.follow(recovery_candidate.disk.term);
        pledges[from] = good_enough.then_some(node.id);
        Some(())
    }

    fn take_over(&self, state: &mut State, at: usize, passed_over: Option<usize>) -> Option<()> {
        let Role::RecoveryCandidate(asked_to_vote, mut voters) = state.nodes[at].role else {
            return None;
        };
        let missing =
            (0..NODES).filter(|n| voters[*n].is_none() && state.nodes[*n].role != Role::Dead);
        (missing.count() <= usize::from(!self.keeps(Rule::WaitForAll))).then_some(())?;
        if let Some(node) = passed_over {
            // The other two are a majority only if both have pledged.
            voters.iter().all(Option::is_some).then(|| voters[node] = Some(asked_to_vote[node]))?;
        }
        state.nodes[at].role = Role::Leader([None; NODES]);
        state.nodes[at].append(at, Membership { voters, outgoing: None, cold: true });
        Some(())
    }
}

impl Model for Shard {
    type State = State;
    type Action = Action;

    /// The shard has been founded, and node 0 leads it with one entry still to replicate.
    fn init_states(&self) -> Vec<State> {
        let membership = Membership { voters: [Some(0); NODES], outgoing: None, cold: false };
        let committed = vec![Entry { term: 1, author: (0, 0), membership }];
        let disk = Disk { term: 1, log: committed.clone(), commit: 1 };
        let mut nodes = std::array::from_fn(|_| Node { disk: disk.clone(), ..Node::default() });
        nodes[0].role = Role::Leader([None; NODES]);
        nodes[0].append(0, membership);
        vec![State { nodes, backup: None, damaged: None, faults: 0, committed, forked: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let living = || (0..NODES).filter(|at| state.nodes[*at].role != Role::Dead);
        for at in living() {
            let alone = [Restart, BackUp, RollBack, Wipe, DeclareDead, RequestRecoveryVote];
            actions.extend(alone.map(|action| action(at)));
            if self.restart_markers {
                actions.extend([false, true].map(|unwritten| Resume { node: at, unwritten }));
                actions.extend(living().map(|follower| ResumeAtWrite { leader: at, follower }));
                actions.push(RollBackLive(at));
            }
            let others = living().filter(|other| self.incomplete && *other != at);
            for passed_over in others.map(Some).chain([None]) {
                actions.push(ChangeVoters { leader: at, passed_over });
                actions.push(TakeOver { recovery_candidate: at, passed_over });
            }
            for other in living().filter(|other| *other != at) {
                actions.push(Elect { candidate: at, voter: other });
                actions.push(Replicate { leader: at, follower: other });
                actions.push(Pledge { recovery_candidate: at, node: other });
            }
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut next = last.clone();
        let state = &mut next;
        match action {
            Action::Restart(at) => self.restart(state, at, None),
            Action::BackUp(at) => {
                state.backup.replace((at, last.nodes[at].disk.clone())).is_none().then_some(())
            }
            Action::RollBack(at) => {
                let (_, disk) = state.backup.take().filter(|(of, _)| *of == at)?;
                self.restart(state, at, Some(disk))
            }
            Action::RollBackLive(at) => {
                let (_, disk) = state.backup.take().filter(|(of, _)| *of == at)?;
                self.roll_back_live(state, at, disk)
            }
            Action::Resume { node, unwritten } => self.resume(state, node, unwritten),
            Action::ResumeAtWrite { leader, follower } => {
                self.resume_at_write(state, leader, follower)
            }
            Action::Wipe(at) => self.restart(state, at, Some(Disk::default())),
            Action::DeclareDead(at) => self
                .restart(state, at, Some(Disk::default()))
                .map(|()| state.nodes[at].role = Role::Dead),
            Action::Elect { candidate, voter } => self.elect(state, candidate, voter),
            Action::Replicate { leader, follower } => Self::replicate(state, leader, follower),
            Action::ChangeVoters { leader, passed_over } => {
                Self::change_voters(state, leader, passed_over)
            }
            Action::RequestRecoveryVote(at) => self.request_recovery_votes(state, at),
            Action::Pledge { recovery_candidate, node } => {
                self.pledge(state, recovery_candidate, node)
            }
            Action::TakeOver { recovery_candidate, passed_over } => {
                self.take_over(state, recovery_candidate, passed_over)
            }
        }?;
        if !matches!(action, Action::ResumeAtWrite { .. }) {
            let written = next.nodes.iter_mut().zip(&last.nodes);
            written
                .filter(|(new, old)| new.end() != old.end())
                .for_each(|it| it.0.restart_marker = None);
        }
        // A backup that can no longer be used only multiplies the states.
        next.backup.take_if(|_| next.faults == self.max_faults);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn last(state: &State) -> Membership {
            state.committed[state.committed.len() - 1].membership
        }
        vec![
            Property::always(SAFE, |_, state: &State| !state.forked),
            Property::sometimes("a cold start commits", |_, state| last(state).cold),
            Property::sometimes("a cold start commits despite damage", |_, state| {
                last(state).cold && state.damaged.is_some()
            }),
            Property::sometimes("a new id is swapped in", |_, state: &State| {
                let was_joint = state.committed.iter().any(|it| it.membership.outgoing.is_some());
                was_joint && last(state).outgoing.is_none()
            }),
        ]
    }
}

fn check(shard: Shard) -> impl Checker<Shard> {
    let threads = std::thread::available_parallelism().map_or(1, |count| count.get().min(4));
    let finish = HasDiscoveries::AnyFailures;
    let checker = shard.checker().threads(threads).finish_when(finish).spawn_bfs().join();
    println!("without {:?}: {} states", shard.without, checker.unique_state_count());
    checker
}

const TWO_FAULTS: Shard =
    Shard { max_term: 2, max_faults: 2, incomplete: false, restart_markers: false, without: None };
const THREE_TERMS: Shard = Shard { max_term: 3, max_faults: 1, ..TWO_FAULTS };

#[test]
fn the_rules_keep_every_committed_entry() {
    check(Shard { incomplete: true, ..TWO_FAULTS }).assert_properties();
    check(THREE_TERMS).assert_properties();
}

#[test]
fn processes_that_keep_their_ids_keep_every_committed_entry() {
    check(Shard { restart_markers: true, ..TWO_FAULTS }).assert_properties();
}

#[test]
#[ignore = "it takes minutes; `make soak` runs it"]
fn soak_the_rules_with_restart_markers_over_three_terms() {
    check(Shard { restart_markers: true, ..THREE_TERMS }).assert_properties();
}

#[test]
fn each_rule_of_the_restart_marker_is_needed() {
    use Rule::*;
    for rule in [MatchTheRestartMarker, RenewTheRestartMarkerOnOpening, NoVoteInTheStoredTerm] {
        let checker = check(Shard { restart_markers: true, without: Some(rule), ..TWO_FAULTS });
        println!("{:?}", checker.assert_any_discovery(SAFE).into_actions());
    }
}

#[test]
#[ignore = "it takes minutes; `make soak` runs it"]
fn soak_the_rules_with_incomplete_nodes_over_three_terms() {
    check(Shard { incomplete: true, ..THREE_TERMS }).assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::NewIdOnRestart, Rule::WaitForAll, Rule::BestLog] {
        let checker = check(Shard { without: Some(rule), ..THREE_TERMS });
        println!("{:?}", checker.assert_any_discovery(SAFE).into_actions());
    }
}
