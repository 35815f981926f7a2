//! What a voter promises when it confirms entries that its leader has yet to log.
//!
//! A leader that is [put back with its memory](crate::rewind) gives the indexes of entries that it
//! has forgotten to others, and Raft takes two entries of one index and term to be equal. So a voter
//! confirms only one entry for each. On an even list any two quorums share a voter besides the
//! leader, so only one is ever logged. See journal/decisions/a-quorum-confirms-every-entry.md.

use raft::eraftpb::Entry;

use crate::codec::{Malformed, Reader, Writer};
use crate::ids::ReplicaId;

/// Names all that a leader has proposed in its term, up to an index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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
        let indexes = self.logged + self.skipped + 1..;
        indexes.zip(&self.checksums).map(|(index, &checksum)| Prefix { index, checksum })
    }

    pub(crate) fn encode(&self, out: &mut Writer) {
        out.varint(self.round << 1 | u64::from(!self.checksums.is_empty()));
        if !self.checksums.is_empty() {
            let numbers = [self.logged, self.skipped, self.checksums.len() as u64];
            numbers.into_iter().for_each(|it| out.varint(it));
            self.checksums.iter().for_each(|it| out.checksum(*it));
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
        Ok(Self { round, logged, skipped, checksums: input.list(Reader::checksum)? })
    }
}

impl Answer {
    pub(crate) fn encode(&self, out: &mut Writer) {
        out.varint(self.round << 1 | u64::from(self.prefix.index > 0));
        if self.prefix.index > 0 {
            [self.logged, self.prefix.index].into_iter().for_each(|it| out.varint(it));
            out.checksum(self.prefix.checksum);
        }
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (round, has_more) = input.varint().map(|it| (it >> 1, it & 1 != 0))?;
        if !has_more {
            return Ok(Self { round, ..Self::default() });
        }
        let logged = input.varint()?;
        let prefix = Prefix { index: input.varint()?, checksum: input.checksum()? };
        Ok(Self { round, prefix, logged })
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
        Question { round: 1, logged, skipped, checksums }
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
