# A captured relay can end a direct conversation by replaying a lifted block

Bug: KA17

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A captured relay can end a direct conversation by replaying a lifted block.

- **What.** A captured relay can end a direct conversation by replaying a lifted block
- **Harm.** Loss of a conversation
- **Recorded in.** Guide: `SECURITY.md:118`
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
