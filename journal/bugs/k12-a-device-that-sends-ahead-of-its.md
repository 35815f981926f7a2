# A device that sent ahead of its backlog could encrypt for a revoked phone

Bug: K12

Found by: the review of the project's own records at `414cbc76`.

With a captured relay, the evidence of a revocation could be among the messages that [the lead](../decisions/the-lead-is-a-copy.md) skipped, and deleted messages could be shown as the newest. With honest ones, a reply reached members of whom its writer had not been told.

**Cause.** That evidence is an encrypted message like any other, and only the order of the whole log shows that none is missing. Nothing short of reading the backlog gives what 0.1.0 gave.

**Fix.** The lead is off, on the command line, in the bindings and in the web app. A program that drives a `Device` itself can still set `Config::lead_after_records`. What an earlier release sent ahead still ends as saved.

**Cost.** `send`, `read` and the web app wait for a group's backlog, as in 0.1.0, and a device that cannot store its backlog cannot send there. The lead's decision has the times with and without it. Removals and leaves still wait for none. The web app's view of a preview is now unused.

**Test.** `the_newest_lines_and_a_reply_wait_for_a_long_backlog`, `a_message_waits_on_a_device_that_cannot_store_the_backlog_before_it_and_then_goes`, and "a reply waits until a long backlog has been read" in the browser. They replace tests that demanded the opposite.
