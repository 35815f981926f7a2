# Giving links a date broke the links that were already stored

Bug: N191

Found by: an independent tester of the fix of N161.

**How it showed.** Real relays were upgraded across [N161's fix](n161-a-forgotten-device-enrolled-again.md), which caused this. They opened their old data without a word, and a person who had ever linked a device could no longer be added to a group. That breaks promise D23.

**Cause.** A link's signature came to cover its date, so every stored link failed verification, and with it the whole list. The fix had raised the sequencer's format number for that, and we put the number back when [a test](n182-a-surge-can-still-put-nodes-out-of-touch.md) failed with it.

**Fix.** A link with no date is signed exactly as before, and a dated one under a label of its own, so the date cannot be stripped.

**Cost.** The protocol has one more label.

**Test.** `a_link_without_a_date_is_signed_as_it_was_before_links_had_dates` fails without the fix.

**Attacked independently** on real relays. Nothing new was found.
