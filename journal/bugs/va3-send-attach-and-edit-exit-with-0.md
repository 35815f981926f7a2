# `send`, `attach` and `edit` exit with 0 and send nothing if the words begin with `-h`

Bug: VA3

Found by: the independent test of the clients at `414cbc76`.

Open: `send`, `attach` and `edit` exit with 0 and send nothing if the words begin with `-h`.

**How it showed.** Words that begin with "-h" are taken for a request for help, so the command exits with 0 and does nothing.

**Not reached.** No fix has been tried.

**Test.** [`va3_send_exits_0_and_sends_nothing.py`](../../audit/bugs/clients/va3_send_exits_0_and_sends_nothing.py), expected to fail.
