# A storm among 24,000 is slow to drain

Bug: KA27

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: In a storm of key changes among 24,000, on a busy machine, a message has waited for 98 s and a key change for 330 s.

- **What.** No storm among 24,000 has drained, and its removals miss their must. A stranger's group of that size is paused at once
- **Harm.** Delay; no verdict on loss
- **Recorded in.** `runs/storms-among-24000.md:41,46-47`
- **Evidence.** Read, for the quota: `crates/device/src/base/consent.rs:51`

**The newcomers who never entered (lead KL1).** The quota for strangers is not the cause, as the generator's phones have had none since before those storms. Nor does a tree's download begin again at each epoch, by reading: a newcomer asks for the tree of its own seat's epoch.
In one storm among 24,500 with 6% online, the plan keeps seven of the group's nine newcomers offline until the drain, with 22,423 other members. The generator serves those in order of return, and a join waits its turn like a backlog.
So a drain that is cut short ends without the same newcomers each time, and one that returned at its start has then been online for its 110 s. That fits all that was recorded, but those runs' reports are gone, so the two devices were not identified.

**The verdict.** The drains had been cut short. [Given time](../runs/storms-among-24000.md#a-storm-that-drained), one storm drained with every newcomer in, and every promise held. Nothing was changed for that.

**What is left.** Its waits miss their musts, and the longest were not traced. No fix has been tried, and no test shows them. A stranger's request of that size is still paused until it is accepted.

**Test.** `most_newcomers_to_the_storm_of_24_000_are_offline_until_its_drain` shows the plan, and the run's entry has its command.
