# Accepting a request does not lift its pause on your other devices

Bug: J6

Found by: the independent test of the record against every promise at `414cbc76`.

**How it showed.** Ana accepted a stranger's ninth group on her phone, and wrote there. On her laptop it stayed paused.

**Cause.** Another device learnt of consent only by reading her message, and a paused group reads nothing.

**Fix.** Accepting records the place as [kept](../decisions/answers-belong-to-the-person.md), which her other devices hear at once.

**Test.** `accepting_a_paused_request_lifts_its_pause_on_another_device`.
