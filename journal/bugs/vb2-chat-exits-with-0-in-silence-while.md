# `chat` exits with 0 in silence while a `/remove` is still queued

Bug: VB2

Found by: the independent test of the clients at `9c3e7339`.

Open: `chat` exits with 0 in silence while a `/remove` is still queued.

**How it showed.** `chat` does not end as if all were done while a removal that was typed there is still queued.

**Not reached.** No fix has been tried.

**Test.** [`vb2_chat_quits_in_silence_with_a_removal_queued.py`](../../audit/bugs/signal/vb2_chat_quits_in_silence_with_a_removal_queued.py), expected to fail.
