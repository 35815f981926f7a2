# The other person could end a lifetime

Bug: XD6, XR6, XT1

Found by: the independent tests of the clients and of the record at `598afa08`. A trial of the web app met it too.

**How it showed.** Ben left a direct conversation and wrote again. What Ana then sent stayed for good, and her mute was gone.

**Cause.** Settings went by group. Each driver copied them on an event that was raised only if the old group still looked open.

**Fix.** They go by conversation, as does the mute that relays have for pushes. `Client::send` and `send_file` ignored the setting too, and now take it where every message does. See [the decision](../decisions/a-conversation-outlives-its-groups.md).

**Tests.** `the_other_person_cannot_end_a_lifetime_or_a_mute_on_any_of_her_devices`, `a_programs_text_has_the_lifetime_that_is_set`, `a_direct_conversation_takes_its_latest_settings_and_keeps_its_keys` and `web/tests/conversations.spec.ts`.
