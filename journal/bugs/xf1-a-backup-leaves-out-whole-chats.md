# Backups and links left out whole chats

Bug: XF1, KA2

Found by: the independent test of the web app at `598afa08`, and the review of the journal's known limits at `598afa08`.

**How it showed.** A request, a group that had removed her and a direct conversation that the other person had ended were in no backup and reached no linked device. The backup said "Saved 0 messages".

**Cause.** Both sides asked whether the group was open, since history had nowhere to go without a group.

**Fix.** A parcel ignores the group's state, and a conversation with no seat is listed from its title. See [the decision](../decisions/history-carries-all-that-is-shown.md). A backup that was made before this still lacks those chats.

**Tests.** `a_backup_brings_back_every_conversation_and_accepts_no_request`, `a_link_brings_every_conversation`, `conversations_that_have_ended_can_be_read_on_the_next_phone_and_on_the_one_after`, and two in `web/tests/earlier.spec.ts`.
