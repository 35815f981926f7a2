//! Books for each pair of parts, which still balance when some other part is lost.
//!
//! A sender cannot tell from a roster which parts its recipients are in. The plan can, for founders
//! that never lose their seats. So these books cover messages to those, which is nearly all of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::balance::Party;
use crate::violation::{Promise, Violations};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Account {
    #[serde(with = "postcard::fixint::le")]
    sum: u64,
    /// The number of decryptions owed, less those made.
    deliveries: i64,
}

/// By the sender's part and the recipient's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pairs {
    accounts: BTreeMap<(u32, u32), Account>,
}

impl Pairs {
    pub(crate) fn post(&mut self, pair: (u32, u32), party: Party, words: [u64; 5]) {
        let account = self.accounts.entry(pair).or_default();
        party.post(&mut account.sum, words);
        account.deliveries += party.count;
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (pair, theirs) in other.accounts {
            let ours = self.accounts.entry(pair).or_default();
            ours.sum = ours.sum.wrapping_add(theirs.sum);
            ours.deliveries += theirs.deliveries;
        }
    }

    /// Flags whatever has not cancelled between two of `parts`. Gives the deliveries owed.
    pub(crate) fn audit(&self, parts: &[u32], violations: &mut Violations) -> u64 {
        let unsettled = self.accounts.iter().filter(|(_, it)| (it.sum, it.deliveries) != (0, 0));
        let mut owed = 0;
        for (&(from, to), account) in unsettled {
            if parts.contains(&from) && parts.contains(&to) {
                let missing = account.deliveries;
                let what = format_args!(
                    "part {to} did not decrypt what part {from} sent it, being {missing} short"
                );
                violations.flag(Promise::EveryMessage, what);
                owed += missing.max(0) as u64;
            }
        }
        owed
    }
}
