# The guide says that `send` waits for no other group's backlog, but it stays for old ones

Bug: VB5

Found by: the independent test of the clients at `9c3e7339`.

Open: Once its message is saved, `send` stays for any other group's backlog that may be over 15 days old, unless `--timeout` ends that.

**How it showed.** The guide said that a command which names a group waits for no other. On a link of 1.5 Mbit/s, `send` stayed for 27 s.

**Cause.** V14's fix has a command stay for other groups' old messages, which would otherwise expire.

**Fix.** [An independent review](../runs/changed-checks-and-new-proofs-were-reviewed-again.md) found that this justifies some wait, but not one after an hour. A command now reads other groups' backlogs for 2 s.
It then asks for the [hold](../../crates/device/src/consent/inbox/retention_lease.rs) that paused requests use, and ends once the relays have logged that and the group's commits show that it need not rejoin. The device may still stay away for a whole retention period.
With relays that keep no holds, it stays as before.

**Cost.** More devices make holds, and one that then stays away has the relays keep history for up to 16 days longer. The commits of such a backlog are applied twice.

**What is left.** A hold covers records up to half the retention period old, so a command stays for older ones, and for a group that is still to be joined.

**Proof** that some command must stay. A device that runs only such commands connects at no other time, and the relays keep a record for a bounded time. So those commands must between them download the whole backlog, or it is lost.

**Tests.** `a_send_leaves_a_long_backlog_with_the_relays_which_keep_it_past_the_retention_period`. In [`vb5_send_waits_for_another_groups_backlog.py`](../../audit/bugs/signal/vb5_send_waits_for_another_groups_backlog.py), the backlog of 16 days is expected to fail.
