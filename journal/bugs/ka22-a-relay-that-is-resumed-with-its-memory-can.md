# A relay that is resumed with its memory can panic

Bug: KA22

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A relay that is resumed with its memory can panic.

- **What.** Not tried. Debian's CRIU 3.17 does not start on the kernel that was used, so no relay could be put back with its memory

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
