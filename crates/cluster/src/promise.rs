//! What a voter promises when it confirms entries that its leader has yet to log.
//!
//! A leader that is [put back with its memory](crate::rewind) gives the indexes of entries that it
//! has forgotten to others, and Raft takes two entries of one index and term to be equal. So a voter
//! confirms only one entry for each. On an even list any two quorums share a voter besides the
//! leader, so only one is ever logged. See journal/decisions/a-quorum-confirms-every-entry.md.

use raft::eraftpb::Entry;

use crate::codec::{Malformed, Reader, Writer};
use crate::ids::{NodeId, ReplicaId};

/// Names all that a leader has proposed in its term, up to an index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Prefix {
    pub(crate) index: u64,
    pub(crate) checksum: u32,
}

/// The longest prefix that a replica has confirmed, in the latest term in which it was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Promise {
    pub(crate) by: ReplicaId,
    pub(crate) term: u64,
    pub(crate) prefix: Prefix,
}

/// Asks a voter to confirm a leader, and what it has proposed.
#[derive(Clone, Debug, Default)]
pub(crate) struct Question {
    pub(crate) round: u64,
    /// Where the leader's log ends. A quorum has confirmed everything up to there.
    pub(crate) logged: u64,
    /// How many proposals follow that before the first in `checksums`.
    pub(crate) skipped: u64,
    /// Of consecutive prefixes. The voter is to confirm the last, and may have promised any.
    pub(crate) checksums: Vec<u32>,
    /// Of the prefix before those.
    pub(crate) before: u32,
    /// The collectors to witness to, each with the place in `checksums` of what it was offered.
    pub(crate) collectors: Vec<(usize, NodeId)>,
}

/// A voter's answer. To a question that has no checksums, it has only the round.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Answer {
    /// Zero if the question did not show that the leader's proposals extend `prefix`.
    pub(crate) round: u64,
    /// What the voter has now promised.
    pub(crate) prefix: Prefix,
    /// Where its log ends, or zero if that has nothing of this term.
    pub(crate) logged: u64,
    /// Whether that log has another entry than the question shows, at the same index and term.
    pub(crate) is_contradicted: bool,
}

impl Prefix {
    /// The prefix that also has the next entry.
    pub(crate) fn then(self, entry: &Entry) -> Self {
        let mut checksum = crc32fast::Hasher::new_with_initial(self.checksum);
        checksum.update(&[entry.entry_type as u8]);
        checksum.update(&(entry.data.len() as u64).to_le_bytes());
        checksum.update(&entry.data);
        Self { index: self.index + 1, checksum: checksum.finalize() }
    }
}

impl Promise {
    pub(crate) fn none(by: ReplicaId, term: u64) -> Self {
        Self { by, term, prefix: Prefix::default() }
    }

    /// Takes on the question's last prefix, unless that might break this promise. Says if it agrees.
    pub(crate) fn extend(&mut self, question: &Question) -> bool {
        let agrees =
            self.prefix.index <= question.logged || question.prefixes().any(|it| it == self.prefix);
        self.prefix = question.prefixes().last().filter(|_| agrees).unwrap_or(self.prefix);
        agrees
    }
}

impl Question {
    fn prefixes(&self) -> impl Iterator<Item = Prefix> {
        (0..self.checksums.len()).map(|at| self.prefix(at))
    }

    /// The prefix at this place in `checksums`.
    pub(crate) fn prefix(&self, at: usize) -> Prefix {
        Prefix { index: self.logged + self.skipped + 1 + at as u64, checksum: self.checksums[at] }
    }

    /// Whether the leader has proposed this entry at its index. None if the question does not show.
    pub(crate) fn shows(&self, entry: &Entry) -> Option<bool> {
        let at = entry.index.checked_sub(self.logged + self.skipped + 1)? as usize;
        let shown = *self.checksums.get(at)?;
        let checksum = at.checked_sub(1).map_or(self.before, |it| self.checksums[it]);
        Some(Prefix { index: entry.index - 1, checksum }.then(entry).checksum == shown)
    }

    pub(crate) fn encode(&self, out: &mut Writer) {
        out.varint(self.round << 1 | u64::from(!self.checksums.is_empty()));
        if !self.checksums.is_empty() {
            let numbers = [self.logged, self.skipped, self.checksums.len() as u64];
            numbers.into_iter().for_each(|it| out.varint(it));
            self.checksums.iter().chain([&self.before]).for_each(|it| out.checksum(*it));
            out.varint(self.collectors.len() as u64);
            for &(at, node) in &self.collectors {
                out.varint(at as u64);
                out.node(node);
            }
        }
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (round, has_more) = input.varint().map(|it| (it >> 1, it & 1 != 0))?;
        if !has_more {
            return Ok(Self { round, ..Self::default() });
        }
        let (logged, skipped) = (input.varint()?, input.varint()?);
        if logged.max(skipped) > u64::MAX / 4 {
            return Err(Malformed("index"));
        }
        let (checksums, before): (Vec<_>, _) = (input.list(Reader::checksum)?, input.checksum()?);
        let collectors = input.list(|it| match it.varint()? {
            at if at < checksums.len() as u64 => Ok((at as usize, it.node()?)),
            _ => Err(Malformed("collector")),
        })?;
        Ok(Self { round, logged, skipped, checksums, before, collectors })
    }
}

impl Answer {
    pub(crate) fn encode(&self, out: &mut Writer) {
        let has_more = self.prefix.index > 0 || self.is_contradicted;
        out.varint(self.round << 1 | u64::from(has_more));
        if has_more {
            out.varint(self.logged << 1 | u64::from(self.is_contradicted));
            out.varint(self.prefix.index);
            out.checksum(self.prefix.checksum);
        }
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (round, has_more) = input.varint().map(|it| (it >> 1, it & 1 != 0))?;
        if !has_more {
            return Ok(Self { round, ..Self::default() });
        }
        let (logged, is_contradicted) = input.varint().map(|it| (it >> 1, it & 1 != 0))?;
        let prefix = Prefix { index: input.varint()?, checksum: input.checksum()? };
        Ok(Self { round, prefix, logged, is_contradicted })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A leader has proposed an entry for each letter, and shows those from `skipped` after `logged`.
    fn question(letters: &str, logged: u64, skipped: u64) -> Question {
        let prefixes = letters.bytes().scan(Prefix::default(), |prefix, letter| {
            *prefix = prefix.then(&Entry { data: vec![letter].into(), ..Entry::default() });
            Some(prefix.checksum)
        });
        let checksums = prefixes.skip((logged + skipped) as usize).collect();
        Question { round: 1, logged, skipped, checksums, ..Question::default() }
    }

    #[test]
    fn a_voter_confirms_only_what_is_shown_to_extend_its_promise() {
        let mut promised = Promise::none(ReplicaId(1), 1);
        assert!(promised.extend(&question("abc", 0, 2)));
        for (letters, logged, skipped, end) in [
            ("abc", 0, 0, Some(3)),
            ("abcde", 1, 1, Some(5)),
            ("abcde", 3, 1, Some(5)),
            ("abc", 3, 0, Some(3)),
            ("abcde", 1, 2, None),
            ("ab", 1, 0, None),
            ("ab", 2, 0, None),
            ("abxd", 2, 0, None),
            ("axcd", 1, 0, None),
        ] {
            let mut promise = promised;
            let agrees = promise.extend(&question(letters, logged, skipped));
            assert_eq!(
                (agrees, promise.prefix.index),
                (end.is_some(), end.unwrap_or(3)),
                "{letters}"
            );
        }
    }
}
