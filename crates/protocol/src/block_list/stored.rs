//! How relays and devices store a block list: as one sequence of facts, so that a new kind of fact
//! is a new variant, and needs no migration.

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
}

impl Serialize for BlockList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let entries =
            self.entries.iter().map(|it| (it.account, &it.handle, Fact::Entry(it.group, it.id)));
        let lifted =
            self.lifted.iter().map(|it| (it.account, &it.handle, Fact::Lifted(it.group, it.id)));
        let answers = self.answers.iter().map(|it| {
            let Answer { group, epoch, standing, adder, account, .. } = *it;
            (account, &it.handle, Fact::Answer { group, epoch, standing, adder })
        });
        (self.version, Vec::from_iter(entries.chain(lifted).chain(answers))).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for BlockList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (version, facts) = <(u64, Vec<(AccountId, String, Fact)>)>::deserialize(deserializer)?;
        let mut list = Self { version, ..Self::default() };
        for (account, handle, fact) in facts {
            let (blocks, group, id) = match fact {
                Fact::Blocked => (&mut list.entries, None, 0),
                Fact::Declined(group) => (&mut list.entries, Some(group), 0),
                Fact::Entry(group, id) => (&mut list.entries, group, id),
                Fact::Lifted(group, id) => (&mut list.lifted, group, id),
                Fact::Answer { group, epoch, standing, adder } => {
                    list.answers.push(Answer { group, epoch, standing, adder, account, handle });
                    continue;
                }
            };
            blocks.push(Block { account, handle, group, id });
        }
        Ok(list)
    }
}
