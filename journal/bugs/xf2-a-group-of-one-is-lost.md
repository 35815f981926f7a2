# A group of one was lost on recovery

Bug: XF2

Found by: the independent test of the web app at `598afa08`.

**How it showed.** Its messages were in the backup. Every restore left them out, and advised waiting for a seat that nobody was left to give.

**Cause.** History went only into a group that the device had entered.

**Fix.** It is taken without a seat, and can be read and exported. Nothing more can be written there, as its keys went with the phone. See [the decision](../decisions/history-carries-all-that-is-shown.md).

**Tests.** `a_backup_brings_back_every_conversation_and_accepts_no_request`, and "a backup brings back requests, ended chats and a group of one" in `web/tests/earlier.spec.ts`.
