# The load generator counted as lost a message that was refused with its removal

Bug: N24

**How it showed.** `SEED=936844019 audit/promises/load.sh BINARIES tiny-and-split` failed P9, P10 and P12. No message that had been acknowledged was missing.

**Cause.** The plan counts a device as a member from the moment that its addition is asked for, so it may ask for a removal before that addition is committed.
Such a removal is now [refused](a3-a-queued-addition-undid-a-removal.md), and the messages that waited for it fail. The generator excused the first, and took the second for a loss.

**Fix.** The generator sends those messages again, ahead of any newer one, as a user would. Neither checker has changed: each message must still reach every member, once and in order.

**Cost.** After such a refusal, that phone sends one message at a time in that group until one is saved.

**Test.** That workload, which `make promises` plays. In four runs after the fix, two of them with that seed, 6 to 17 messages were sent again, and every promise held.
