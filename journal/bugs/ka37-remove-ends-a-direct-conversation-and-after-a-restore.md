# `remove` ended a direct conversation

Bug: KA37

Found by: the review of the journal at `598afa08`.

**How it showed.** `remove @ben ben` ended the conversation, though the guide says that it has no admins.

**Cause.** Its policy names both people as admins, and nothing checked for a removal.

**Fix.** The device refuses to remove a person from a direct conversation. [YP5](yp5-one-leave-prints-three-failures.md) has the rest of that report.

**Test.** `audit/bugs/device/ka37_remove_in_a_direct_conversation.py`.
