# A queued removal released messages that were held from a suspect

Bug: ZH1

Found by: the independent test of the fixes to clocks and restarts.

**How it showed.** A member's message waited because a restart had brought somebody back. She then asked for any removal, and it was sent at once, to that person too.

**Cause.** XO8's hold was lifted while a removal was queued, as that holds messages by itself. It holds only later ones.

**Fix.** Messages wait for as long as there is a suspect. Only the question to the user is put off.

**Tests.** `a_member_who_saw_somebody_go_is_told_who_is_back_and_sends_nothing_until_she_has_gone`, and `audit/bugs/restores/zh1_a_queued_removal_releases_messages_held_from_a_suspect.py`.
