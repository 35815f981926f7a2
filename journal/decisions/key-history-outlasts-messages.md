# Commits and Welcomes outlast messages by two years

**The problem.** A message can be decrypted only by way of every commit since its reader's Welcome. Those expired after 30 days, so a device that was away for longer lost younger messages too ([M2](../bugs/m2-one-expired-record-cost-all-the-rest.md)).

**The rule.** Commits, Welcomes and the trees that Welcomes need are kept for 730 days longer than messages. That is a device's default term, and one that has not connected in it has expired.
At a Gap a device fetches the commits, applies them and reads on. It erases an old key package's secret only once it has entered every seat and read every group.

**Options.** None of the rejected ones was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where | A second series of segments for each shard, as a segment expires whole | Appending them again each month, as silent trees are, would put two years of commits through the log every month. |
| How long | A fixed time | Until every member has read them would need cursors on the relays, and one lost phone would still hold a whole shard's segments. |
| When to seal them | By their own size and age. Snapshots carry the unsealed ones | With each ordinary seal would leave about 60 million tiny segments at the full load, by arithmetic. |
| An old Welcome's tree | Each checkpoint that comes with a commit is stored again, by epoch | Keeping two years of checkpoint marks would put up to 1,500 for each group in every snapshot. |
| Entries of earlier releases | Applied as before, by their version byte | Nodes replay from different snapshots, so they would build different segments. |
| A second seat in a backlog | Its Welcome waits on the relays | Saving it on the device too adds nothing. The first seat's records expire within 30 days, so the device reaches the second long before that Welcome goes. |

**The cost.** These figures are arithmetic, and were not measured.

- Disk: 760 days of commits in place of 30, which is about 17 GB for the largest group in place of 670 MB. Trees add as much again, and up to two a day for each group.
- A snapshot carries up to one unsealed segment, and leaders poll three inventories for each shard in place of two.
- The relays hold who was in which group for two years.
- A paused request keeps old key packages' secrets on the device for up to two years more.
- If a majority of disks loses key history, a device that needs it waits, and the alert stays until it expires.
- New formats: sequencer 12, archive-snapshot 2 and archive-datagram 8.

**Fewer trees, later.** Trees were over half of key history, and serve only Welcomes that are older than the retention period. It now takes every eighth checkpoint, and the first of each week, which the last mark alone can tell.
By the load model that is 40 TB in place of 73. One a week alone would have a late joiner of the largest group replay over 100,000 commits, and this bounds it at 4,096.
We first left expiry as it was, and a test showed that a Welcome then lost its tree early. So key history is kept for a week longer.

**Its limits.** What an earlier release logged still expires after 30 days. A device that was given a term of over 760 days can be away for longer than its commits are kept. In both cases it shows a gap and rejoins.

**Tests.** `absences.rs` in the client's tests, and `a_device_that_is_back_after_100_days_reads_what_is_kept_although_every_node_has_restarted` in the simulator, whose checker no longer lets a device give up its keys after 30 days.
The tests of rejoining after a lost commit now run on a relay that keeps no key history.
