# Scripts doubled and skipped after an ending

Bug: XD5, XR3, XR7

Found by: the independent tests of the clients and of the record at `598afa08`.

**How it showed.** Once a direct conversation had ended, a repeated `send --once` delivered again. `read @PERSON` with `--after` or `--new` skipped the end of the old one, and `--follow` never showed the next.

**Cause.** `@PERSON` became one group, once, and keys went by that.

**Fix.** A key is looked up in every group of the conversation, before a new one is started. `read` and `chat` merge the groups by position. A restarted group's name had both faults, and has both fixes. See [the decision](../decisions/a-conversation-outlives-its-groups.md).

**Tests.** `a_key_delivers_once_however_often_the_conversation_ends`, `a_reader_of_a_person_skips_no_generation`, `a_restarted_group_keeps_its_settings_keys_and_readers` and `chat_goes_on_in_a_direct_conversations_next_group_and_starts_lifetimes_there`.
