# A lying relay can make a device miss messages, with a gap and no alarm

Bug: KA16

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A lying relay can make a device miss messages, with a gap and no alarm.

- **What.** A lying relay can now make a device miss messages with a gap and no alarm. The alarm was removed to close JE2
- **Harm.** Protection given up
- **Recorded in.** `bugs/je2-…:14`. Guide: `SECURITY.md:139`
- **Evidence.** Read: its test was replaced (KE4)

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
