# Earlier messages arrive behind a reader that resumes

Bug: YP3

Found by: the review of what the guides admit at `598afa08`.

Open: A script that resumes `read --after` is not given earlier messages that a restore or another device brings later.

**How it shows.** A script reads a group with `--after`. A restore, a link or a share then brings earlier messages, and no later call prints them.

**Cause.** A position is both a message's place in the conversation and the point from which a reader resumes. An earlier message must sort before all that the device has read itself, so it is behind every such reader.

**Why it stays.** Giving it a later position would list old messages after new ones for everybody, which [was weighed and refused](../decisions/earlier-history.md#where-it-is-stored). A second cursor, of arrivals, would end this, but is a new interface. It was not built.
Nothing that the device was a member for is missed in silence: a hole has had its `gap`.

**Test.** `audit/bugs/device/yp3_earlier_messages_arrive_behind_a_reader.py`, expected to fail.
