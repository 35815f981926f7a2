# A read that raced a purge was taken for damage

Bug: R13

Found by: the independent review of `48cb672` (consensus).

**How it showed.** A read of old entries failed with "file seqno out of range" on a sound disk. A relay exits on that, saying
that its log is damaged.

**Cause.** `raft-engine` lists where entries are under a lock, and reads them after releasing it. A purge on the other thread
can copy them to the rewrite queue and delete their file in between.

**Fix.** The read is repeated, which lists the entries afresh. One purge moves an entry at most once in each of the engine's two
queues, and purges are 15 s apart, so the third failure is reported. A lock would have made the node's thread wait for a purge,
which may itself be waiting for room on the disk.

**Cost.** Real damage is read three times before it is reported.

**Test.** `entries_can_be_read_while_a_purge_moves_them` raced two threads 200 times, and so could pass by chance. It now has the purge
run to its end in the middle of the read, after each of the 30 entries in turn, and compares the entries that were read.

The new form was checked independently. It asserts all that the old one did, and fails without the repeated read.
