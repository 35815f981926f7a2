# A block dropped confirmed messages

Bug: XD2, XR5, XT2

Found by: the independent tests of a person's devices, of a record of requests and of the web app, at `598afa08`.

**How it showed.** After `block`, she had about 490 of his 3,000 confirmed messages, with no gap. With no signal she got none, and her own last words failed for a wrong reason.

**Cause.** The blocking device declined the conversation, and so read no more. Her other devices left it.

**Fix.** [A block is a leave](../decisions/only-declining-stops-reading.md) on every device. It goes ahead of the backlog and of any upload, and behind her other queued messages.

**Test.** `a_block_with_no_signal_sends_what_came_before_it_and_reads_all_that_was_saved`, `a_blocks_leave_does_not_wait_for_an_upload`.
