# The guide says that `send` waits for no other group's backlog, but it stays for old ones

Bug: VB5

Found by: the independent test of the clients at `9c3e7339`.

Open: Once its message is saved, `send` stays for any other group's backlog that is over an hour old, unless `--timeout` ends that.

**How it showed.** The guide said that a command which names a group waits for no other. On a link of 1.5 Mbit/s, `send` stayed for 27 s.

**Cause.** V14's fix has a command stay for other groups' old messages, which would otherwise expire.

**Why it stays.** A device that runs only such commands connects at no other time. So some of them must stay for that backlog, or it is lost. The guide and promise D133 state the wait, as the cost of that fix.

**Test.** [`vb5_send_waits_for_another_groups_backlog.py`](../../audit/bugs/signal/vb5_send_waits_for_another_groups_backlog.py), expected to fail.

[An independent review](../runs/changed-checks-and-new-proofs-were-reviewed-again.md) found that this justifies some wait, but not one after an hour.
