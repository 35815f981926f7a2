# `read --follow` and `chat` printed messages that were gone before they began

Bug: N153
Found by: an independent tester of the command line

**How it showed.** While Bram was offline, Ana sent a message that lasted 2 s, and sent and deleted another. Ten seconds later Bram's `read --follow` printed both in full, where a plain `read` printed a gap and a deletion. That broke D63. `chat` did the same.

**Cause.** Both erased only what the device had when they began, and then printed each entry as it was fetched.

**Fix.** Both first catch up, if a relay answers. Then, and after any later reconnection, they hold a backlog back until all of it has come. If the new entries include a deletion, an edit or a message whose time is up, the timeline is folded, which erases what is gone, before any of them is printed. A message whose time ran out after the command began, and less than 10 s ago, is still shown, as otherwise a little delay would hide every short-lived message.

If the connection is lost in the middle of a backlog, or the backlog stands still for 30 s, what has come is shown. Its deletion may not have come, as with a plain `read` that cannot catch up.

**Cost.** With no relay, the first line comes up to 5 s later, or after `--timeout`; `chat` takes typing meanwhile. A long backlog is shown at its end, not as it comes. Each batch of entries with an edit or a deletion costs one reading of the group's whole timeline.

**Tests.** `following_prints_nothing_that_was_gone_before_it_began`, `following_prints_nothing_that_went_while_it_had_no_relay` and `chat_shows_nothing_that_was_gone_before_it_began`.

**Attacked independently** on real relays. That found [N190](n190-following-can-still-print-deleted-words.md).
