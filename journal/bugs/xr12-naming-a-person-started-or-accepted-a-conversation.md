# Naming a person started or accepted a conversation

Bug: XR12, XT7

Found by: the independent tests of a record of requests and of the web app, at `598afa08`.

**How it showed.** An `attach @sam` that exited with 2 had accepted Sam's request. In the web app, tapping a name put an empty conversation on that person's list.

**Cause.** The only way to get a conversation's id was `open_direct`, which starts it or accepts it.

**Fix.** `find_direct` gives the id and tells nobody. [The first message](../decisions/only-declining-stops-reading.md) starts the conversation.

**Test.** `finding_a_conversation_starts_nothing_until_its_first_message`, `a_command_that_is_turned_down_neither_starts_a_conversation_nor_accepts_one`, and one in `web/tests/direct.spec.ts`.
