# A block left the direct conversation open

Bug: DM2

Found by: [the independent test of direct conversations](../runs/trying-to-break-direct-conversations.md).

**Symptom.** `block` said that he could no longer write to her directly, and his messages went on arriving. That happened if she blocked him on a linked device that lacked the conversation, on a recovered phone that had yet to be seated, or while it was a request.

**Cause.** Only the blocking device left, once, and only a conversation that it had accepted. The relays refuse his Lookup and his Create, but not his Posts, and an open chat needs neither of those.

**Fix.** Blocks are signed again. Any device that has caught up on a direct conversation, and holds a signed block of the other person, leaves it for all of hers.
It leaves and does not decline, so it still reads all that was saved, and a request stays until she clears it. A relay cannot end a conversation by inventing a block.

**Left as it is.** While every device that has the conversation is away, his messages are still saved, and she gets them when one returns. Accepting a paused request from somebody who is blocked fetches it and then ends it.

**Tests.** `direct::blocks` in the device's suite.
