# Parts check each other by double-entry bookkeeping

**Problem.** At peak, 1,000 machines each play 2,000 devices, and together decrypt billions of messages. A sender and its
recipients are nearly always on different machines. Each machine may hand back some tens of kilobytes, and the merge must still
notice one lost delivery, or one part that followed another commit.

**Options.** Only the last was built; the sizes of the others are arithmetic.

| | Size of a part's summary | Why not |
|---|---|---|
| Ship the records | Hundreds of MB (an event measures 27 bytes) | Too large |
| A hash of each group's log, as the part saw it | About 6,000 groups × 16 bytes = 100 kB | Devices hold different slices of a log, so honest hashes differ |
| A multiset hash of (message, recipient), added by the sender for each recipient | Constant | The sender must list every epoch's members, and hash 8,000 times for one message |
| The same, made bilinear | Constant | Chosen |

**Decision.** A roster's digest is the sum of a 64-bit weight for each member, which a device keeps up in constant time for each
change. The sender credits `hash(message) × (roster − itself)`, and each recipient debits `hash(message) × its weight`. Committers
and the devices that enter an epoch do likewise, in three accounts (epoch, commit, secret), so the merge can say which promise broke.
Groups share 128 buckets. Order needs no digest at all: a plaintext carries its sender's counter, so each recipient checks its own.

**Measured,** on a model's record of harbor-day.toml: the summary of part 0 of 1,000 is 7.9 kB, and one of the whole run 13.5 kB. Real
waits vary more than the model's, and a test holds a run with waits from 2 ms to 7 s under 40 kB. The tests plant a fork in which each
part agrees with itself, one lost delivery, and content altered only across parts; the merge catches each.

**What it gives up.** The merge names a bucket, not a message. It counts a missing delivery as owed, but cannot add it to the waits as an
endless one. The sums are not cryptographic: they catch bugs, not an adversary. So a run on one machine does not use them, and is
checked exactly.
