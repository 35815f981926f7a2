# A restart passed over somebody's second phone for good

Bug: UO6

Found by: the independent test of the operator's tools at `3a89e705`.

Open: A second phone that the restarter had not seen seated misses a restarted group's messages until its owner's other phone connects and adds it. If that one had read less than the restarter, she must share with it by hand.

**How it showed.** Eve enrols a second phone. Nobody has seated it, or the admin has not read that. After a restore and a restart it never gets a seat or a message, and nobody is told.

**Cause.** The restarter seats only what her own roster has. The relays offer no seat to a device from before the restore, as the new roll cannot tell it from one that had gone.

**Fix, in part.** Her other phone can tell, if it has read as far as the restarter: its old roll has the device as due, or as seated later. It adds it on entering the new group.

**What is left.** Messages that are sent before then pass it by. For the gate to hold them, the relays must know that the phone was never removed, and a backup does not say which were due. That was not tried.
If the phone was seated and went again, all unknown to both the restarter and the other phone, it is added back. It is a valid device of somebody who stays.

**Tests.** `a_second_phone_that_a_restart_has_passed_over_is_added_by_the_first`. `and_gets_what_is_sent_before_the_first_has_connected` is expected to fail, as is `audit/bugs/restores/uo6_a_restart_passes_over_a_second_phone_in_silence.py`.
