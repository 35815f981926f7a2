# A restart left keys, readers and numbers behind

Bug: YB2

Found by: the independent check of a record of requests at `598afa08`.

**How it showed.** After a restart, by the group's name, `send --once` doubled, `read --after` skipped, and `delete` erased another message.

**Cause.** That of XD5 and RP1: the name became the latest group.

**Fix.** A restarted group is part of [the same conversation](../decisions/a-conversation-outlives-its-groups.md).

**Test.** `a_restarted_group_keeps_its_settings_keys_and_readers`.
