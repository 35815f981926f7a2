# The `send` of a member who has just been removed sometimes gives no advice

Bug: N671

Found by: the checks of the unreleased work at `4b984d6`.

Open: The `send` of a member who has just been removed sometimes gives no advice.

**Not reached.** No fix has been tried.

**Test.** None yet.
