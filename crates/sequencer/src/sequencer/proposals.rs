//! A member's proposals, from their arrival to the queue of those that the next commit should cite.
//!
//! Nothing is queued that would have the commit refused. What is valid now and no longer when the
//! commit arrives, as when an added device is revoked, is held against the proposal's author.

use hawser_protocol::limits::{DEVICE_PROPOSALS, PROPOSAL_BYTES};
use hawser_protocol::wire::{Certificate, Message, Need, Propose, Reason};
use hawser_protocol::{About, Denial};

use super::Sequencer;
use super::loading::Operation;
use crate::job::Proposals;
use crate::origin::Origin;
use crate::owner::Candidate;
use crate::turn_terms::ForeignAdd;

impl Sequencer {
    pub(super) fn take_proposals(
        &mut self,
        origin: Origin,
        about: About,
        propose: Propose,
    ) -> Result<(), Denial> {
        let oversized = propose.proposals.iter().any(|proposal| proposal.len() > PROPOSAL_BYTES);
        if oversized || propose.proposals.len() > DEVICE_PROPOSALS {
            return Err(Reason::TooLarge.because("too many proposals, or too large a one"));
        }
        let (group, epoch, now) = (propose.group, propose.epoch, self.now);
        let time_ms = self.log_time_ms(self.state.layout.group_shard(group));
        let (scheduler, state) = self.scheduler_and_state(group)?;
        let author = Candidate::new(state, origin);
        scheduler.tip.seat(origin.device)?;
        let is_current = epoch == scheduler.tip.epoch() && scheduler.proposed.is_none();
        if !(is_current && scheduler.may_only_propose(author, state, now)) {
            scheduler.check_may_commit(author.owner, state, now)?;
        }
        match (is_current, propose.proposals.is_empty()) {
            (true, false) => {
                let debt = self.lend(origin.device, propose.encoded_len());
                let proposals = Box::new(Proposals { origin, about, propose, time_ms });
                self.with_tree(group, epoch, Operation::Proposals(proposals, debt));
                return Ok(());
            }
            (true, true) => scheduler.turns.ask(author, Need::Nothing, now.instant),
            (false, false) => scheduler.turns.ask(author, Need::Proposal, now.instant),
            (false, true) => {}
        }
        self.schedule(group);
        Ok(())
    }

    /// Queues proposals that a job has found valid, or refuses them.
    pub(super) fn proposals_checked(
        &mut self,
        proposals: Proposals,
        verdict: Result<Vec<ForeignAdd>, Denial>,
    ) {
        let Proposals { origin, about, propose: Propose { group, epoch, proposals }, time_ms } =
            proposals;
        let verdict = verdict.and_then(|adds| {
            let until_ms = time_ms + ForeignAdd::MARGIN_MS;
            adds.iter().try_for_each(|add| self.check_foreign_add(add, until_ms)).map(|()| adds)
        });
        let now = self.now;
        let Ok((scheduler, state)) = self.scheduler_and_state(group) else { return };
        // If the epoch has ended meanwhile, the author asks again when it reads that.
        if epoch != scheduler.tip.epoch() {
            return;
        }
        let author = Candidate::new(state, origin);
        let queued = match verdict {
            Ok(adds) => scheduler.propose(author, proposals, adds, state, now),
            Err(denial) => {
                scheduler.turns.blame(origin.device, author.owner, now.instant);
                Err(denial)
            }
        };
        if let Err(denial) = queued {
            self.refuse(origin, about, denial);
        }
        self.schedule(group);
    }

    /// Checks that a commit could make this addition at any time up to `until_ms`.
    pub(super) fn check_foreign_add(&self, add: &ForeignAdd, until_ms: u64) -> Result<(), Denial> {
        if add.valid_until_ms < until_ms {
            let detail = format!("the key package of {} is about to expire", add.device);
            return Err(Reason::Expired.because(detail));
        }
        self.check_enrolled(&[(add.device, Certificate::clone(&add.certificate))])
    }
}
