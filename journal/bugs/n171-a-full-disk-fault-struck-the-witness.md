# The load generator's full disk also refused writes to the witness

Bug: N171

Found by: an independent check of the promises.

**How it showed.** With relays that keep their votes, the audit's `every-fault` reported that a relay had exited for a full disk. This was a fault of the check. With really full disks, filled 150 times under load, no relay exited.

**Cause.** The `full_disk` fault failed every write to a regular file. That included the witness, which is in memory that the relay has claimed already, so a real machine cannot refuse it.

**Fix.** The fault spares the witness, and nothing else. The person who found it proposed that, and saw both failed seeds pass with it.

**Cost.** None.

**Test.** `a_full_disk_fails_every_write_but_to_the_witness` fails without the fix.

An independent reader found the fault as strict as it was for every other file.
