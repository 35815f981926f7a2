# `chat` and `accept` took a stranger's group by its name

Bug: EE1

Found by: the independent test of the last fixes at `95ca3a0f`.

**Cause.** The fix of [DE1](de1-a-strangers-group-still-stood-in.md) let commands that only read pick any group. But `chat`, `accept` and others found their group in the same way.

**Fix.** Only `read` and `show` may.

**Test.** [`ee1_chat_and_accept_take_the_strangers_group.py`](../../audit/bugs/carrying/ee1_chat_and_accept_take_the_strangers_group.py).
