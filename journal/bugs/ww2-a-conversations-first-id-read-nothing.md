# A direct conversation's first id sent, but read nothing

Bug: WW2

Found by: the independent test of the clients after `598afa08`.

**How it showed.** On a cluster that had started cold, a program began a conversation offline. With the id that it had been given, `history`, `unread` and `events` found nothing, and `read --follow` printed nothing.

**Cause.** Only commands and tickets followed the queue to its new generation.

**Fix.** Every read of a group's store follows it too, and a reader that finds nothing keeps its place, in case the group moves to one that has entries. An event still has the new id, in its ticket too, so wait for a ticket with `outcome`.

**Test.** `audit/bugs/clients/ww2_uw8_a_conversations_first_id_reads_nothing.py`.
