# One person's Enters started any number of replays

Bug: H12

Found by: the independent review of `48cb672` (the sequencer).

**How it showed.** One burst of Enters, each for another old epoch, started 900 jobs that all went before other groups' commits. In a
large group each holds megabytes, and at 2,048 jobs a node refuses most requests.

**Cause.** A person's ration of the workers was charged for the Entry, but not for loading the tree that the Entry needs. Every replay
was urgent.

**Fix.** An Enter is charged to the ration from its arrival until its tree is at hand. One that starts a load is charged the size of
the group's checkpoint. Only a replay of a group's current epoch is urgent.

The first version of this fix missed two other waits. A burst of 900 Enters that waited for their Welcome, or of 900 Proposes that waited for a
tree that was not in the cache, still started 900 jobs. Those waits are now charged too, and so is a Commit's.

**Cost.** While a large tree is loaded for one of a person's devices, that person's other rationed requests to that node are told to retry in 200 ms.

**Tests.** `one_persons_entries_into_old_epochs_take_only_a_share_of_the_workers`,
`entries_that_wait_for_their_welcome_take_only_a_share_of_the_workers` and `proposals_that_wait_for_their_tree_take_only_a_share_of_the_workers`.
