# Earlier messages arrive behind a reader that resumes

Bug: YP3

Found by: the review of what the guides admit at `598afa08`.

Open: A script that resumes `read --after` is not given earlier messages that a restore or another device brings later.

**How it shows.** A script reads a group with `--after`. A restore, a link or a share then brings earlier messages, and no later call prints them.

**Cause.** A position is both a message's place in the conversation and the point from which a reader resumes. An earlier message must sort before all that the device has read itself, so it is behind every such reader.

**Tried.** With [earlier messages appended like any other](../tried/append-earlier-messages.patch), the script held. But 20 of the 59 tests of `siblings::` failed, among them those of a linked phone's order and of what is unread, so it was undone. Some of those fail only because the stores take such messages for the device's own, which more work could mend.

**Proof that no work mends the order.** A reader has been given Ben's second message, and a restore then brings his first. Giving her that now breaks its sender's order, and not giving it is this bug. Holding back the second is no way out, as a restore can come on any day.
A second cursor, of arrivals, would let a script choose the other fault. That is a new interface, and was not built. `read --all` has every message, in order.

An independent reading found that the patch flips one flag and is no real attempt, and that the proof holds only for one cursor. So the second cursor is a fix left to try.
Nothing that the device was a member for is missed in silence: a hole has had its `gap`.

**Test.** `audit/bugs/device/yp3_earlier_messages_arrive_behind_a_reader.py`, expected to fail.
