# `delete @PERSON` picked another message

Bug: RP1

Found by: reading the code at `598afa08`, and then running it.

**How it showed.** After a direct conversation had begun again, `delete @ben` with an old message's number deleted a new one for both people, and exited with 0.

**Cause.** Each group's log counts from 1, and `@ben` meant the latest.

**Fix.** `delete` and `edit` refuse a number that an earlier log has reached, and give both ids. `react`, `save` and `--reply-to` refuse one at which an earlier group has a message. The same holds for a restarted group's name, and for the start of an id that all generations share. See [the decision](../decisions/a-conversation-outlives-its-groups.md).

**Test.** `a_number_that_two_generations_have_picks_neither`.
