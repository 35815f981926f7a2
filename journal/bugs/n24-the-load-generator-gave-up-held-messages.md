# The load generator counted as lost a message that was refused with its removal

Bug: N24

Found by: an independent check of the promises, at `ec9fca3`.

**How it showed.** `SEED=936844019 audit/promises/load.sh BINARIES tiny-and-split` failed P9, P10 and P12. No message that had been acknowledged was missing.

**Cause.** The plan counts a device as a member from the moment that its addition is asked for, so it may ask for a removal before that addition is committed.
Such a removal is now [refused](a3-a-queued-addition-undid-a-removal.md), and the messages that waited for it fail. The generator excused the first, and took the second for a loss.

**Fix.** The generator sends those messages again, ahead of any newer one, as a user would. Neither checker has changed: each message must still reach every member, once and in order.

**Cost.** After such a refusal, that phone sends one message at a time in that group until one is saved.

**Tests.** `only_messages_that_were_refused_with_their_removal_are_sent_again` gives the generator those events in that order. The other is that workload, which `make promises` plays. In four runs after the fix, two of them with that seed, 6 to 17 messages were sent again, and every promise held.

This was checked independently, by reading. Only a message that the device itself failed as `WRONG_EPOCH` is sent again, and only from such a refusal of a removal until the next message is saved.
It keeps its number, so the checkers would see it twice if it had been delivered after all. No loss of an acknowledged message can be hidden. A needless refusal of that kind within that short time would be.

Two other changes that were made with this one were checked too. `steady-month.toml` has larger messages, and the same rates, faults and checks. That is a harder load, but it is a change of workload after a failure:
a month of small messages, in which no log reaches its first purge, still fails the check that costs level off. The rule on revocations in `audit/check.py` now goes by the removal that follows a device's
last addition. That covers more messages than before, and a message from between two of its memberships still fails P7.

The test of the generator was checked independently. With the fix taken out, it fails: both messages count as lost, and neither is sent again.
