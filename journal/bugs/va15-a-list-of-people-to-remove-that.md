# A list of people to remove that has your own handle in another case removes your other devices

Bug: VA15

Found by: the independent test of the clients at `414cbc76`.

Open: A list of people to remove that has your own handle in another case removes your other devices.

**How it showed.** The web app removes its user's own devices, drops a reply, and searches words that she has replaced.

**Not reached.** No fix has been tried.

**Test.** [`va15_va16_va17_web_lists_replies_and_search.py`](../../audit/bugs/clients/va15_va16_va17_web_lists_replies_and_search.py), expected to fail.
