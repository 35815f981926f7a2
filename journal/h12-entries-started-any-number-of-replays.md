# One person's Enters started any number of replays

Bug: H12

**How it showed.** One burst of Enters, each for another old epoch, started 900 jobs that all went before other groups' commits. In a
large group each holds megabytes, and at 2,048 jobs a node refuses most requests.

**Cause.** A person's ration of the workers was charged for the Entry, but not for loading the tree that the Entry needs. Every replay
was urgent.

**Fix.** An Enter is charged to the ration from its arrival until its tree is at hand. One that starts a load is charged the size of
the group's checkpoint. Only a replay of a group's current epoch is urgent.

**Cost.** While a large tree is loaded for one of a person's devices, that person's other rationed requests to that node are told to retry in 200 ms.

**Test.** `one_persons_entries_into_old_epochs_take_only_a_share_of_the_workers`.
