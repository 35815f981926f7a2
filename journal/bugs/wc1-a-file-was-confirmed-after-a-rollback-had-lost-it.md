# A file's message was confirmed after a rollback had lost the file

Bug: WC1

Found by: the independent test of the core. `598afa08` has it too.

**How it showed.** An app uploads a file, whose message must wait. Every relay is rolled back while the app stays open. The message is then confirmed, and nobody can save the file.

**Cause.** The device kept its receipts from one session to the next, and a Post is checked only for their time.

**Fix.** It asks again for each stored part in every new session. A changed `restart_nonce` would not do, as that is zero again once the operator has answered.

**Cost.** One small request for each part of a queued file, and one round trip before its message, after each reconnection.

**Tests.** `a_file_that_the_relays_have_lost_is_stored_again_before_its_message`, and `audit/bugs/restores/wc1_a_file_is_confirmed_after_a_rollback_has_lost_it.py`.
