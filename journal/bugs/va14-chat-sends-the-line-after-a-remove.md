# `chat` sends the line after a `/remove` that it turned down

Bug: VA14

Found by: the independent test of the clients at `414cbc76`.

Open: `chat` sends the line after a `/remove` that it turned down.

**How it showed.** If `chat` turns a `/remove` down itself, it still sends the line that was typed before it said so.

**Not reached.** No fix has been tried.

**Test.** [`va14_chat_sends_past_a_removal_that_it_turned_down.py`](../../audit/bugs/clients/va14_chat_sends_past_a_removal_that_it_turned_down.py), expected to fail.
