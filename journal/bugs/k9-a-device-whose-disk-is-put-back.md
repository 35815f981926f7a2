# A device whose disk was put back from an image lost messages

Bug: K9

Found by: the review of the project's own records at `414cbc76`.

Its first command ended before it had rejoined its other groups, so what was sent there next fell in a gap.

**Cause.** Commands stayed for other groups only if marks on the disk showed a restore, and an image keeps those. Nor did one stay if it had failed (F22).

**Fix.** Only the log can prove that keys are the latest. So every command that is connected follows the commits of each group that is behind, and stays for any whose keys fall short (`CatchUp::Keys`).

**Cost.** A command that ends with another group behind waits for a round trip and for that group's commits, though not for its messages.

**Test.** `a_restore_that_leaves_no_trace_is_found_in_the_log_even_by_a_command_that_fails`.
