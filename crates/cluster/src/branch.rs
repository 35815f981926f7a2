//! Telling apart the logs that a restore has made from one.
//!
//! When every disk is put back, the log grows again from an earlier point, and gives the terms and
//! indexes of the lost entries to others. Raft would take a disk from the lost period for a part of
//! the new log. But a restore always ends in a cold start, so each of those leaves a random mark.
//! Two logs have *diverged* if one has gone past the place of a mark that only the other has.

use crate::codec::{Malformed, Reader, Writer};

/// How many cold starts are remembered.
const MARKS: usize = 256;

/// One cold start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mark {
    /// The replica id that its leader drew for it.
    pub(crate) id: u64,
    /// Later marks have higher terms.
    pub(crate) term: u64,
    /// Of its first entry.
    pub(crate) index: u64,
    /// The newest version of the list of nodes that was made before it.
    pub(crate) list_version: u64,
}

/// The cold starts that a log has been through since its founding, the earliest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Branch(Vec<Mark>);

impl Branch {
    pub(crate) fn push(&mut self, mark: Mark) {
        if self.0.len() >= MARKS {
            self.0.remove(0);
        }
        self.0.push(mark);
    }

    /// What the latest cold start drew, or zero.
    pub(crate) fn nonce(&self) -> u64 {
        self.0.last().map_or(0, |it| it.id)
    }

    /// The first mark of `other` that this has never had.
    pub(crate) fn first_lacked(&self, other: &Self) -> Option<Mark> {
        let oldest = self.0.first().filter(|_| self.0.len() >= MARKS).map(|it| it.term);
        let has = |mark: &Mark| {
            let found = self.0.binary_search_by_key(&mark.term, |it| it.term);
            found.is_ok_and(|at| self.0[at] == *mark)
        };
        other.0.iter().copied().find(|mark| Some(mark.term) >= oldest && !has(mark))
    }

    pub(crate) fn encode(&self, out: &mut Writer) {
        out.varint(self.0.len() as u64);
        for mark in &self.0 {
            out.varint(mark.id);
            out.varint(mark.term);
            out.varint(mark.index);
            out.varint(mark.list_version);
        }
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let mark = |input: &mut Reader| {
            let (id, term, index) = (input.varint()?, input.varint()?, input.varint()?);
            Ok(Mark { id, term, index, list_version: input.varint()? })
        };
        input.list(mark).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn branch(terms: std::ops::Range<u64>) -> Branch {
        let mut branch = Branch::default();
        for term in terms {
            branch.push(Mark { id: term, term, index: term, list_version: 1 });
        }
        branch
    }

    #[test]
    fn a_mark_that_has_been_forgotten_is_not_lacked() {
        let (earlier, later) = (branch(0..300), branch(0..301));
        assert_eq!(later.first_lacked(&earlier), None);
        assert_eq!(earlier.first_lacked(&later).map(|it| it.id), Some(300));
    }
}
