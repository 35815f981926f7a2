# A direct conversation's first id found no message to change

Bug: UW8

Found by: the independent test of the clients at `3a89e705`.

**How it showed.** On a cluster that had started cold, a program began a conversation offline. With the id that it had been given, `edit`, `react` and `delete` said that there was no such message.

**Cause.** [WW2](ww2-a-conversations-first-id-read-nothing.md)'s fix missed `Client::act`, which reads the store by itself.

**Fix.** It follows the move first.

**Test.** `audit/bugs/clients/ww2_uw8_a_conversations_first_id_reads_nothing.py`.
