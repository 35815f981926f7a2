# A departing device never caught up once its sibling was revoked

Bug: UW9

Found by: the independent test of the clients at `3a89e705`.

**How it showed.** Her old phone ended a direct conversation, and revoked itself. Until the other person connected, `status` on her new one took 30 s and exited with 5.

**Cause.** A device asks for a turn to remove its revoked siblings. This one was departing too, so it got none, and never stopped asking.

**Fix.** A departing device asks for no removal that the log already has. The same goes for impostors.

**Test.** `a_device_is_settled_in_a_conversation_that_its_sibling_has_ended_before_revoking_itself`.
