//! Getting a group's public tree as of some epoch: a checkpoint, then the commits since.

use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::wire::Reason;
use hawser_protocol::{About, Denial, GroupId};

use super::Sequencer;
use crate::Now;
use crate::history::{PREVIOUS_TREE, Stream};
use crate::job::{Base, Debt, Offer, Proposals, Work};
use crate::origin::Origin;
use crate::output::{Output, Purpose, Ticket};
use crate::trees::Tree;

/// What a tree is wanted for. A request's wait for it is charged as its job will be, or any number
/// could wait and then start at once.
pub(super) enum Operation {
    Schedule,
    /// Only to charge the load to the device whose request had the group scheduled.
    Charge(Debt),
    Judge(Box<Offer>, Debt),
    Proposals(Box<Proposals>, Debt),
    Enter {
        to: Origin,
        about: About,
        welcomed: bool,
        debt: Debt,
    },
    Checkpoint,
    /// Only to have it in the cache.
    Inspect,
}

/// A tree on its way. Everything that wants it shares the one load.
pub(super) struct Load {
    operations: Vec<Operation>,
    /// The checkpoint's number, or `None` if that has expired and only key history has the tree.
    checkpoint: Option<u64>,
    /// What to replay onto, once it is read.
    base: Option<Base>,
    commits: Vec<Bytes>,
    /// The epoch that the base and the commits reach.
    reached: u64,
}

impl Sequencer {
    /// Runs an operation on the tree of an applied epoch, now or when it has been loaded.
    pub(super) fn with_tree(&mut self, group: GroupId, epoch: u64, operation: Operation) {
        let cached = self.trees.nearest(group, epoch, self.now.instant);
        if let Some(tree) = cached.clone().filter(|tree| tree.epoch() == epoch) {
            return self.run_operation(group, operation, Ok(tree));
        }
        if let Some(load) = self.loads.get_mut(&(group, epoch)) {
            let is_schedule = |operation: &Operation| matches!(operation, Operation::Schedule);
            if !(is_schedule(&operation) && load.operations.iter().any(is_schedule)) {
                load.operations.push(operation);
            }
            return;
        }
        let mark = self.state.group(group).and_then(|state| state.checkpoints.base(epoch));
        if mark.is_none() && !matches!(operation, Operation::Enter { .. }) {
            return self.run_operation(group, operation, Err(expired()));
        }
        let cached = cached.filter(|tree| mark.is_some_and(|it| tree.epoch() >= it.epoch));
        let asker = self.asker.filter(|_| matches!(operation, Operation::Schedule));
        let bytes = self.state.group(group).map_or(0, |it| it.checkpoints.tree_bytes() as usize);
        let charge = asker.map(|device| Operation::Charge(self.lend(device, bytes)));
        let load = Load {
            operations: charge.into_iter().chain([operation]).collect(),
            checkpoint: mark.map(|it| it.number),
            reached: cached.as_ref().map_or(mark.map_or(0, |it| it.epoch), |tree| tree.epoch()),
            base: cached.map(Base::Tree),
            commits: Vec::new(),
        };
        self.loads.insert((group, epoch), load);
        self.load_on(group, epoch);
    }

    /// Whether scheduling a group would start a load.
    pub(super) fn lacks_tree(&self, group: GroupId) -> bool {
        let epoch = self.state.group(group).map(|it| it.epoch());
        epoch.is_some_and(|it| !self.trees.has(group, it) && !self.loads.contains_key(&(group, it)))
    }

    /// Reads what the load still lacks, or replays it.
    fn load_on(&mut self, group: GroupId, epoch: u64) {
        let Some(load) = self.loads.get_mut(&(group, epoch)) else { return };
        let (stream, numbers) = match load.base.take_if(|_| load.reached == epoch) {
            Some(base) => {
                let commits = std::mem::take(&mut load.commits);
                // No commit can come to wait for the tree of an earlier epoch.
                let urgent = self.state.group(group).is_some_and(|it| it.epoch() == epoch);
                return self.start(Work::Replay { group, epoch, base, commits, urgent });
            }
            None if load.base.is_none() => match load.checkpoint {
                Some(number) => (Stream::Checkpoints(group), number..=number),
                None => (Stream::Trees(group), 0..=epoch),
            },
            None => (Stream::Epochs(group), load.reached + 1..=epoch),
        };
        let shard = self.state.layout.group_shard(group);
        let ticket = Ticket(Purpose::Tree { group, epoch });
        self.out.push_back(Output::Read { ticket, shard, stream, numbers });
    }

    pub(super) fn load_read(&mut self, group: GroupId, epoch: u64, items: Vec<(u64, Bytes)>) {
        let Some(load) = self.loads.get_mut(&(group, epoch)) else { return };
        let before = (load.base.is_some(), load.reached);
        if load.base.is_none() && load.checkpoint.is_none() {
            let Some((reached, tree)) = items.into_iter().rfind(|it| it.0 <= epoch) else {
                return self.loaded(group, epoch, Err(expired()));
            };
            let (reached, tree) = match tree.starts_with(PREVIOUS_TREE) {
                true => (reached.saturating_sub(1), tree.slice(PREVIOUS_TREE.len()..)),
                false => (reached, tree),
            };
            (load.reached, load.base) = (reached, Some(Base::Checkpoint(tree)));
        } else if load.base.is_none() {
            let checkpoint = items.into_iter().find(|(number, _)| Some(*number) == load.checkpoint);
            load.base = checkpoint.map(|(_, checkpoint)| Base::Checkpoint(checkpoint));
        } else {
            for (number, commit) in items {
                if number == load.reached + 1 && number <= epoch {
                    load.commits.push(commit);
                    load.reached = number;
                }
            }
        }
        if before == (load.base.is_some(), load.reached) {
            self.loaded(group, epoch, Err(out_of_reach()));
        } else {
            self.load_on(group, epoch);
        }
    }

    /// Takes the end of an [`Output::Read`] whose items may exist, but cannot be had now.
    pub fn handle_failed_read(&mut self, now: Now, ticket: Ticket) {
        self.now = now;
        match ticket.0 {
            Purpose::Tree { group, epoch } => self.loaded(group, epoch, Err(out_of_reach())),
            Purpose::Welcome { to, about, debt, .. } => {
                self.job_quota.repay(debt);
                self.refuse(to, about, out_of_reach());
            }
            _ => self.handle_read(now, ticket, Vec::new()),
        }
    }

    pub(super) fn loaded(&mut self, group: GroupId, epoch: u64, tree: Result<Arc<Tree>, Denial>) {
        if let Ok(tree) = &tree {
            self.trees.keep(group, tree.clone(), self.now.instant);
            if let Some(scheduler) =
                self.open_scheduler(group).filter(|scheduler| scheduler.tip.epoch() == epoch)
            {
                scheduler.tree_search = None;
            }
        }
        for operation in
            self.loads.remove(&(group, epoch)).into_iter().flat_map(|load| load.operations)
        {
            self.run_operation(group, operation, tree.clone());
        }
    }

    fn run_operation(
        &mut self,
        group: GroupId,
        operation: Operation,
        tree: Result<Arc<Tree>, Denial>,
    ) {
        if let Operation::Enter { debt, .. }
        | Operation::Judge(_, debt)
        | Operation::Proposals(_, debt)
        | Operation::Charge(debt) = operation
        {
            self.job_quota.repay(debt);
        }
        match (operation, tree) {
            // An error here means only that this node has stopped leading.
            (Operation::Schedule, Ok(tree)) => self.make_move(group, &tree).unwrap_or_default(),
            (Operation::Schedule, Err(_)) => self.tree_failed(group),
            (Operation::Judge(offer, _), Ok(tree)) => self.start(Work::Judge(offer, tree)),
            (Operation::Judge(offer, _), Err(denial)) => self.judged(offer, Err(denial)),
            (Operation::Proposals(proposals, _), Ok(tree)) => {
                self.start(Work::Proposals(proposals, tree))
            }
            (Operation::Proposals(it, _), Err(denial)) => self.refuse(it.origin, it.about, denial),
            (Operation::Enter { to, about, welcomed, .. }, Ok(tree)) => {
                self.admit(to, about, welcomed, tree)
            }
            (Operation::Enter { to, about, .. }, Err(denial)) => self.refuse(to, about, denial),
            (Operation::Checkpoint, Ok(tree)) => self.start(Work::Export(group, tree)),
            // The next sweep will find it still stale.
            (Operation::Checkpoint, Err(_)) => self.refresh_failed(group),
            (Operation::Inspect | Operation::Charge(_), _) => {}
        }
    }
}

fn expired() -> Denial {
    Reason::Expired.because("that epoch has expired; rejoin")
}

pub(super) fn out_of_reach() -> Denial {
    Reason::Unavailable.because("history is out of reach")
}
