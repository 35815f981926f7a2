# A relay that is resumed with its memory votes as if it had forgotten nothing

Bug: N44

Open: If a relay's machine is resumed from a snapshot that includes its memory, and its vote is needed before any leader has reached it, acknowledged messages can be lost and a group can fork; boot from the snapshot's disk instead.

**How it shows.** It was found in the simulator, while [making restarts safe](r21-a-restart-stops-a-bare-majority.md). Two nodes of three hold the latest entries. One goes down, and the other is put back
with the disk and the memory that it had before them. It then elects the third node, which lacks them.

**Cause.** A [replica's id](every-restart-is-suspect.md) is safe because it lives only in memory. Such a snapshot brings the id back without what was done under it. It has always done so for a running process.

**Why the relay cannot fix it.** The node holds exactly what it would if it had been paused since the snapshot, and the third node hears the same from it in both cases. After a pause the two must go on, since only a minority is down.
Only something outside the machine, such as a generation id from the hypervisor, can tell the cases apart, and that was not tried, for want of a hypervisor to test it on.

Two cheaper signs were considered, and neither was built.

- *A leap of a clock, or a long gap.* A pause shows the same. Giving up the ids on it would let one paused node, or one step of a clock, stop a bare majority, and would still miss a recent snapshot.
- *A peer that remembers a later word from the same process.* The nodes that heard the forgotten acknowledgements are the ones that are down. The third node may have been cut off since before the snapshot.

**What was done.** The guide forbids it. A node that a leader's heartbeat shows to have forgotten entries stops, and comes back under new ids.

**Cost.** None.

**Tests.** `a_machine_that_is_put_back_with_its_memory_does_not_vote` is an expected failure. `a_machine_that_is_put_back_with_its_memory_gives_up_its_ids_on_hearing_its_leader` passes.
