# An offline start of a direct conversation reported changes that nobody had asked for

Bug: WC3

Found by: the independent test of the core after `598afa08`.

**How it showed.** `send @dan` said that it waited for "the people you asked for earlier". If the conversation had ended meanwhile, a change "may have failed".

**Cause.** A start queues the addition of both people as an ordinary intent.

**Fix.** Until the relays have the conversation, a message waits for that, or for a connection. If it has ended, the addition had nothing to do. A refusal that says more, such as a block, is still reported.

**Test.** `audit/bugs/device/wc3_an_offline_start_reports_changes_that_nobody_asked_for.py`.
