# After a power cut, a phone whose date is a day fast is refused until the operator answers

Bug: KA24

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: After a power cut, a phone whose date is a day fast is refused until the operator answers.

- **What.** After any power cut, a phone whose date is a day fast is refused until the operator answers. So are earlier invitations and recovery codes. A device that an image refuses tries no other relay until it is opened again
- **Harm.** Hang
- **Recorded in.** `bugs/cs3-…:29-30`. Guide, but for the last: `CHANGELOG.md:10`
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
