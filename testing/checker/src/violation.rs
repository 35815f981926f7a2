//! The promises, and the list of ways in which a run broke them.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One bug can break a promise millions of times. This many examples of each are kept.
const EXAMPLES: usize = 8;

/// One of the fourteen promises. It prints as its number: `P3`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// P1: whatever was acknowledged or shown is saved.
    Saved,
    /// P2: any minority of nodes may be lost for good.
    AnyMinority,
    /// P3: each epoch has exactly one commit.
    OneCommit,
    /// P4: each device applies an unbroken slice of those commits.
    SameSequence,
    /// P5: all members of an epoch share its secrets and its roster.
    SameSecrets,
    /// P6: a removed device can decrypt nothing later.
    RemovedCannotRead,
    /// P7: once a removal is accepted, nothing is under older keys.
    Immediately,
    /// P8: the relay holds no plaintext and no secret.
    OnlyCiphertext,
    /// P9: each message is decrypted by exactly the members of its epoch.
    EveryMessage,
    /// P10: once, and in its sender's order.
    SenderOrder,
    /// P11: history is kept for 30 days, and a gap after that is explicit.
    Retention,
    /// P12: delayed work completes by itself.
    Partitions,
    /// P13: a healthy tree rekeys in about log2(n) encryptions.
    Logarithmic,
    /// P14: every request takes effect, or is refused for a reason.
    StormsEnd,
}

impl Promise {
    /// Every promise with its title, in order.
    pub(crate) const TITLED: [(Self, &str); 14] = [
        (Self::Saved, "Acknowledged means saved"),
        (Self::AnyMinority, "Any minority may be lost"),
        (Self::OneCommit, "One commit per epoch"),
        (Self::SameSequence, "Same sequence"),
        (Self::SameSecrets, "Same secrets"),
        (Self::RemovedCannotRead, "The removed cannot decrypt"),
        (Self::Immediately, "Removal is immediate"),
        (Self::OnlyCiphertext, "Only ciphertext"),
        (Self::EveryMessage, "Every message to every member"),
        (Self::SenderOrder, "Once, in the sender's order"),
        (Self::Retention, "Thirty days"),
        (Self::Partitions, "Delayed work completes"),
        (Self::Logarithmic, "Logarithmic rekeying"),
        (Self::StormsEnd, "Storms end"),
    ];
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("P{}", *self as u8 + 1))
    }
}

/// One way in which a promise was broken.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// Who saw what.
    pub detail: String,
}

/// How often each promise was broken, with some examples.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Violations {
    counts: [u64; 14],
    examples: [Vec<String>; 14],
}

impl Violations {
    /// Counts a violation. `detail` is formatted only if it is kept.
    pub(crate) fn flag(&mut self, promise: Promise, detail: impl fmt::Display) {
        self.counts[promise as usize] += 1;
        let examples = &mut self.examples[promise as usize];
        if examples.len() < EXAMPLES {
            examples.push(detail.to_string());
        }
    }

    pub(crate) fn count(&self, promise: Promise) -> u64 {
        self.counts[promise as usize]
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.counts == [0; 14]
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (promise, examples) in other.examples.into_iter().enumerate() {
            self.counts[promise] += other.counts[promise];
            self.examples[promise].extend(examples);
            self.examples[promise].truncate(EXAMPLES);
        }
    }

    /// Takes what the same checks found in a longer record, and counts nothing twice that it can tell apart.
    pub(crate) fn update(&mut self, later: Self) {
        for (promise, mut examples) in later.examples.into_iter().enumerate() {
            examples.retain(|it| !self.examples[promise].contains(it));
            let at_least = self.counts[promise] + examples.len() as u64;
            self.counts[promise] = later.counts[promise].max(at_least);
            examples.append(&mut self.examples[promise]);
            examples.truncate(EXAMPLES);
            self.examples[promise] = examples;
        }
    }

    /// The examples, each promise's followed by a count of the rest.
    pub(crate) fn list(&self) -> Vec<Violation> {
        let of = |(promise, _): (Promise, &str)| {
            let examples = &self.examples[promise as usize];
            let rest = self.count(promise) - examples.len() as u64;
            let more = (rest > 0).then(|| format!("and {rest} more"));
            examples.iter().cloned().chain(more).map(move |detail| Violation { promise, detail })
        };
        Promise::TITLED.into_iter().flat_map(of).collect()
    }
}
