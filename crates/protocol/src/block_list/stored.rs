//! How relays and devices store a block list: as one sequence of facts, so that a new kind of fact
//! is a new variant, and needs no migration.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::wire::{AccountId, Answer, Block, BlockList, DeviceId, GroupId};

/// What is known of a person, whose account and handle come before it.
#[derive(Serialize, Deserialize)]
enum Fact {
    /// These two are entries with no id. They are only read.
    Blocked,
    Declined(GroupId),
    Entry(Option<GroupId>, u64),
    Lifted(Option<GroupId>, u64),
    Answer {
        group: GroupId,
        epoch: u64,
        standing: i32,
        adder: DeviceId,
    },
    /// Of the entry or answer that follows it.
    Signature(Bytes),
}

impl Serialize for BlockList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let entries = self.entries.iter();
        let entries = entries
            .map(|it| (&it.signature, (it.account, &*it.handle, Fact::Entry(it.group, it.id))));
        let lifted = self.lifted.iter();
        let lifted = lifted
            .map(|it| (&it.signature, (it.account, &*it.handle, Fact::Lifted(it.group, it.id))));
        let answers = self.answers.iter().map(|it| {
            let Answer { group, epoch, standing, adder, account, .. } = *it;
            (&it.signature, (account, &*it.handle, Fact::Answer { group, epoch, standing, adder }))
        });
        let mut facts = Vec::with_capacity(self.len());
        for (signature, fact) in entries.chain(lifted).chain(answers) {
            if !signature.is_empty() {
                facts.push((AccountId::default(), "", Fact::Signature(signature.clone())));
            }
            facts.push(fact);
        }
        (self.version, facts).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for BlockList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (version, facts) = <(u64, Vec<(AccountId, String, Fact)>)>::deserialize(deserializer)?;
        let mut list = Self { version, ..Self::default() };
        let mut next_signature = Bytes::new();
        for (account, handle, fact) in facts {
            let signature = std::mem::take(&mut next_signature);
            let (blocks, group, id) = match fact {
                Fact::Blocked => (&mut list.entries, None, 0),
                Fact::Declined(group) => (&mut list.entries, Some(group), 0),
                Fact::Entry(group, id) => (&mut list.entries, group, id),
                Fact::Lifted(group, id) => (&mut list.lifted, group, id),
                Fact::Answer { group, epoch, standing, adder } => {
                    list.answers.push(Answer {
                        group,
                        epoch,
                        standing,
                        adder,
                        account,
                        handle,
                        signature,
                    });
                    continue;
                }
                Fact::Signature(it) => {
                    next_signature = it;
                    continue;
                }
            };
            blocks.push(Block { account, handle, group, id, signature });
        }
        Ok(list)
    }
}
