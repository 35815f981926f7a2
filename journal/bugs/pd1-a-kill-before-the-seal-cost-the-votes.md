# A kill between the witness and its seal cost a relay its votes

Bug: PD1

Found by: `SEED=907248093 audit/promises/restarts.py BINARIES flurry`, at `5af2dfa2`.

**How it showed.** With two of five relays down, the other three processes were killed and started again. No shard had a leader after 60 s, and a cold start waited for the two. That breaks D91. Nothing was lost.

**Cause.** Since [N64](n64-a-restored-witness-was-believed.md), each sync is followed by two writes, to the witness and to its seal, and the witness counted only if they agreed. N64 recorded a kill between them as a cost, but D91 has no such exception.

That run's logs were not kept, and its seed held on a repeat, so the link is inferred. Under the same kind of load, one of 955 kills fell between the writes, and it alone cost a relay its votes. With the disks in memory, none of 3,018 did.

**Fix.** The witness also records the seal that it found: its time of change, and its stamp. It counts if the seal agrees with it, or is still that one.
A relay acts on no write before it has written the seal, and a restore gives the seal a new time. So a witness from a backup still counts for nothing.

**Cost.** Two more system calls on a file in memory after each sync, which was not measured. The witness is 24 bytes longer, so one that an earlier build wrote keeps no vote.

**Tests.** `a_kill_between_the_restart_marker_and_its_seal_costs_no_vote` and `a_backup_from_between_the_restart_marker_and_its_seal_keeps_no_vote`.
`restarts.py killed_before_its_seal` kills a real relay at that very call. It broke before the fix, and holds with it.
