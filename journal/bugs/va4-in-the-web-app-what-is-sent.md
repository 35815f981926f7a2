# In the web app, what is sent behind large files can lose its lifetime

Bug: VA4

Found by: the independent test of the clients at `414cbc76`.

Open: In the web app, what is sent behind large files can lose its lifetime, or reach somebody who is added later.

**How it showed.** What is sent behind large files reaches the device seconds after Send, and so after what the user does next.

**Not reached.** No fix has been tried.

**Test.** [`va4_sent_words_are_overtaken_by_later_choices.py`](../../audit/bugs/clients/va4_sent_words_are_overtaken_by_later_choices.py), expected to fail.
