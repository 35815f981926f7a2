# A cancelled `open` in Kotlin can leave a client that nothing can stop

Bug: VA12

Found by: the independent test of the clients at `414cbc76`.

Open: A cancelled `open` in Kotlin can leave a client that nothing can stop.

**How it showed.** In Kotlin, `Client.open` that is cancelled as it ends leaves a running client that nothing can stop. It needs Kotlin where `scripts/setup kotlin` puts it, or in KOTLIN_HOME.

**Not reached.** No fix has been tried.

**Test.** [`va12_a_cancelled_kotlin_open_leaves_a_client.py`](../../audit/bugs/clients/va12_a_cancelled_kotlin_open_leaves_a_client.py), expected to fail.
