//! Choosing what goes into a member's commit (§12.2, §12.4.1).

use rand_core::CryptoRng;

use super::author::{Author, BuiltCommit, Plan};
use super::state::Group;
use crate::error::{Error, Missing};
use crate::public::CredentialCheck;
use crate::public::{Change, Draft, Handshake, Item, Judge, Proposer, ValidatedProposal};
use crate::secrets::ExternalPsk;
use crate::wire::{Extensions, LeafFields, Proposal, ProposalOrRef, Sender, UnixTime};

/// What a member wants to commit. The default rotates its keys and does nothing else.
#[derive(Clone, Debug, Default)]
pub struct CommitRequest<'a> {
    /// Its own proposals, which go in by value.
    pub proposals: Vec<Proposal>,
    /// Proposal messages to cite. Any that is invalid, or conflicts with the rest, is skipped.
    pub cited: Vec<&'a [u8]>,
    /// Bound to the commit, in the clear.
    pub authenticated_data: &'a [u8],
    /// For the group info inside the Welcome, which only the joiners can read.
    pub welcome_extensions: Extensions,
    /// Skip its own proposals in the same way, rather than fail.
    pub skip_invalid_proposals: bool,
    /// Leave the path out if the proposals allow it. The commit then replaces no keys.
    pub omit_path: bool,
    /// A new credential for the same signing key. It needs a path.
    pub credential: Option<&'a [u8]>,
    /// An extension type to add to the capabilities of the path's leaf.
    pub also_supports: Option<u16>,
    /// The external pre-shared keys that the proposals name.
    pub psks: &'a [ExternalPsk],
    /// Makes the commit unusable, on purpose.
    #[cfg(feature = "dealer")]
    pub poison: Option<super::Poison>,
}

/// A proposal that may go in: first the member's own, and then the cited.
type Candidate = Result<(Item, ProposalOrRef), Error>;

impl Group {
    /// Builds a commit, and leaves the group as it is: any number may be built for one epoch. The
    /// one that wins is validated and [staged](Self::stage) like any other.
    pub fn commit(
        &self,
        request: CommitRequest<'_>,
        now: UnixTime,
        check: &dyn CredentialCheck,
        rng: &mut dyn CryptoRng,
    ) -> Result<BuiltCommit, Error> {
        let judge = Judge { check, now: Some(now) };
        let own_count = request.proposals.len();
        let own = request.proposals.into_iter().map(|proposal| self.own_candidate(proposal, judge));
        let cited = request.cited.iter().map(|bytes| self.cited_candidate(bytes, judge));
        let mut candidates: Vec<_> = own
            .chain(cited)
            .map(|candidate| self.with_psk_held(candidate?, request.psks))
            .collect();
        let required = if request.skip_invalid_proposals { 0 } else { own_count };
        let draft = self.choose(&mut candidates, required, judge)?;

        let (mut chosen, mut used, mut refused, mut skipped) = (vec![], vec![], vec![], vec![]);
        for (at, candidate) in candidates.into_iter().enumerate() {
            match (candidate, at.checked_sub(own_count)) {
                (Ok(candidate), cited_at) => {
                    chosen.push(candidate);
                    used.extend(cited_at);
                }
                (Err(error), None) => refused.push((at, error)),
                (Err(error), Some(cited_at)) => skipped.push((cited_at, error)),
            }
        }
        let mut old = self.own_member().node().fields();
        let types = old.capabilities.extensions.with(request.also_supports);
        old.capabilities.extensions.0 = &types;
        let author = Author {
            group: &self.public,
            signing_key: &self.signing_key,
            sender: Sender::Member(self.own_leaf()),
            leaf: LeafFields { credential: request.credential.unwrap_or(old.credential), ..old },
            init_secret: &self.secrets.init_secret,
            membership_key: Some(&self.secrets.membership_key),
        };
        let plan = Plan {
            with_path: draft.needs_path() || !request.omit_path || request.credential.is_some(),
            psk_secret: self.psk_secret(&draft.psks, request.psks)?,
            authenticated_data: request.authenticated_data,
            welcome_extensions: request.welcome_extensions,
            proposals: chosen,
            #[cfg(feature = "dealer")]
            poison: request.poison,
            draft,
        };
        Ok(BuiltCommit { used, skipped, refused, ..author.commit(plan, judge, rng)? })
    }

    fn own_candidate(&self, proposal: Proposal, judge: Judge<'_>) -> Candidate {
        let proposer = Proposer::Member(self.own_member().clone());
        let change = Change::judge(&proposal, &proposer, &self.public, judge)?;
        Ok((Item { proposer, change }, ProposalOrRef::Proposal(Box::new(proposal))))
    }

    fn cited_candidate(&self, bytes: &[u8], judge: Judge<'_>) -> Candidate {
        let valid = ValidatedProposal::new(&Handshake::parse(bytes)?, &self.public, judge)?;
        // The relay cannot check this tag, and citing a bad one would cut off every member.
        if let Some(tag) = &valid.membership_tag {
            tag.verify(&self.secrets.membership_key)?;
        }
        let item = Item { proposer: valid.proposer, change: valid.change };
        Ok((item, ProposalOrRef::Reference(valid.reference.to_vec())))
    }

    fn with_psk_held(&self, candidate: (Item, ProposalOrRef), held: &[ExternalPsk]) -> Candidate {
        match &candidate.0.change {
            Change::Psk(id) if self.find_psk(&id.psk, held).is_none() => Err(Missing::Psk.into()),
            _ => Ok(candidate),
        }
    }

    /// Applies the candidates that fit together, and replaces each of the others with the reason.
    /// Fails if one of the first `required` does not fit.
    fn choose(
        &self,
        candidates: &mut [Candidate],
        required: usize,
        judge: Judge<'_>,
    ) -> Result<Draft<'_>, Error> {
        loop {
            if let Some(Err(error)) = candidates[..required].iter().find(|own| own.is_err()) {
                return Err(*error);
            }
            let (places, items): (Vec<_>, Vec<_>) = (candidates.iter().enumerate())
                .filter_map(|(at, candidate)| Some((at, &candidate.as_ref().ok()?.0)))
                .unzip();
            let mut conflicts = Vec::new();
            let draft =
                Draft::new(&self.public, Some(self.own_leaf()), &items, judge, |at, error| {
                    conflicts.push((places[at], error));
                    if places[at] < required { Err(error) } else { Ok(()) }
                })?;
            let Err(unsupported) = draft.check_support() else {
                conflicts.into_iter().for_each(|(at, error)| candidates[at] = Err(error));
                return Ok(draft);
            };
            // The rest were judged under extensions that cannot go in, so start again without them.
            let culprit =
                items.iter().position(|item| matches!(item.change, Change::Extensions(_)));
            candidates[places[culprit.ok_or(unsupported)?]] = Err(unsupported);
        }
    }
}
