# A `decline` erases the restored history of a group in which the device has no seat, if somebody adds it again

Bug: ZD1

Found by: the independent test of the fixes that followed `598afa08`.

Open: A `decline` erases the restored history of a group in which the device has no seat, if somebody adds it again.

- **Steps.** Ana leaves a group, backs up, and restores on a new phone, which lists it as `history only`. Ben adds her again, which is a request. She declines.
- **Expected.** The earlier membership's messages stay, as on a phone that read them itself (D88).
- **Got.** They are erased, the group goes, and a restore refuses them ("as you declined it"). The same after a link (1 run), and in the web app (1 run), with one tap and no confirmation.
- **Cause.** The device never had a seat, so `Declined { kept: None }` has `erase_request` (store/timeline.rs) erase from position 0. `Standing::is_declined` then bars imports.
- **Rule.** A decline erases only records from that request's seat on, and bars only those.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/zd1_a_decline_erases_restored_history.py`, expected to fail.
