# `chat` sent other words than were typed

Bug: VA1

Found by: the independent test of the clients at `414cbc76`.

Tabs and line feeds were dropped, so `bay⇥4⇥12` arrived as `bay412`. After a virama, letters went in the wrong order.

**Cause.** The line editor, `rustyline-async`, ignored Tab and Ctrl-J, and moved its cursor by a buffer of clusters that it never cleared.

**Fix.** `chat` edits its line with `tui-input`, whose cursor counts code points. A tab stays a tab, and a line feed ends a line.

**Cost.** A line that is longer than the terminal is wide scrolls sideways, where it used to wrap.

**Test.** `chat_sends_the_words_that_were_typed`.
