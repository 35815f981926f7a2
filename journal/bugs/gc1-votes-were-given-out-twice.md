# A stopped relay's votes were given to two processes

Bug: GC1

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** With three relays, partitions and one restored disk, an acknowledged message was lost and a group forked.

**Cause.** The peer that held the votes offered them with every heartbeat, and named no process. So a third process, on an old disk, got them before the peer had heard it.

**Fix.** That part of [R21's fix](r21-a-restart-stops-a-bare-majority.md) is undone. Another attempt must bind the offer to the process that was heard.

**Test.** [`gc1_votes_are_given_out_twice.py`](../../audit/bugs/votes/gc1_votes_are_given_out_twice.py).
