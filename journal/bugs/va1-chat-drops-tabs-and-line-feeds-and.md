# `chat` drops tabs and line feeds

Bug: VA1

Found by: the independent test of the clients at `414cbc76`.

Open: `chat` drops tabs and line feeds, and can scramble Hindi and Malayalam.

**How it showed.** `hawser chat` sends other words than were typed or pasted, and stops in the middle of a paste.

**Not reached.** No fix has been tried.

**Test.** [`va1_va2_chat_alters_or_holds_what_is_typed.py`](../../audit/bugs/clients/va1_va2_chat_alters_or_holds_what_is_typed.py), expected to fail.
