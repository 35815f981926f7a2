# Requests to rejoin that a reseat had already answered starved other changes

Bug: N59

Found by: two runs of `workloads/poison.toml`; by whom is not recorded.

**How it showed.** In two runs of `workloads/poison.toml` with `--spoil membership-tag` on a busy machine, every member had keys again in about 30 s. But in the one with the full drain,
31 of 39 rotations had no answer 200 s later, and the group had one commit in that time.

**The cause.** A reseat of 8,000 members takes a slow phone many seconds to fetch and apply, and meanwhile it repeats its request to rejoin. The leader drops the requests that are in its queue at the reseat, but it queued
those that came afterwards. Each then got a turn, which its device gave back or let lapse, and the rotations waited behind all of them.

**The fix.** Such a request names the epoch that its device could not read. If the last reseat is later than that, the leader does not queue it. A device that the reseat leaves without keys asks again once it has read it, and names the reseat's epoch.

At first that also shut out a device that was no member at the reseat, and so never read it. If it was then added by a Welcome that it could not read, it still named the old epoch, and was given no turn until that
report lapsed, an hour later. Seed 167137843960362 of `HAWSER_HARSH=poison --hostile` showed that. The rule now covers only seats that went through the reseat.

**What it cost.** Nothing. It is one more rule of the protocol.

**The test.** `a_request_to_rejoin_that_a_reseat_has_overtaken_takes_no_turn` fails without the fix, and `a_reseat_does_not_answer_a_device_that_was_added_after_it` without its correction.

The correction was checked independently, by reading: it only queues more requests than before, and only those of seats that began after the reseat. No fault was found.
