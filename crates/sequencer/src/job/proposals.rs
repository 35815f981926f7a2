//! Validating a member's proposals before another member is asked to commit them.

use bytes::Bytes;
use hawser_mls::{Change, PublicGroup};
use hawser_protocol::rules::judge_proposal;
use hawser_protocol::wire::{Propose, Reason};
use hawser_protocol::{About, Denial, Trust};

use crate::origin::Origin;
use crate::turn_terms::ForeignAdd;

/// A Propose for the current epoch.
pub(crate) struct Proposals {
    pub(crate) origin: Origin,
    pub(crate) about: About,
    pub(crate) propose: Propose,
    pub(crate) time_ms: u64,
}

/// Checks all that a member would but the membership tags, and returns the additions among them.
pub(super) fn check(
    trust: &Trust,
    group: &PublicGroup,
    proposals: &Proposals,
) -> Result<Vec<ForeignAdd>, Denial> {
    let (author, mut adds, mut updates) = (proposals.origin.device, Vec::new(), 0);
    for proposal in proposals.propose.proposals.iter().map(Bytes::as_ref) {
        let proposal = judge_proposal(trust, group, proposal, proposals.time_ms)?;
        if proposal.proposer.member().is_none_or(|member| member.id() != author.into()) {
            return Err(Reason::Invalid.because("the proposal is another device's"));
        }
        match &proposal.change {
            Change::Add(id, package) => adds.push(ForeignAdd::new(author, (*id).into(), package)),
            _ => updates += 1,
        }
    }
    adds.sort_unstable_by_key(|add| add.device);
    if updates > 1 || adds.windows(2).any(|pair| pair[0].device == pair[1].device) {
        return Err(Reason::Invalid.because("two of the proposals are about one device"));
    }
    Ok(adds)
}
