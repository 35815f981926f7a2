# A phone that is later revoked can plant made-up history on a device that is under a week old

Bug: KA5

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A phone that is later revoked can plant made-up history on a device that is under a week old.

- **What.** A revoked phone can plant made-up history on a device that is under a week old, if it logged that before the revocation. Any valid sibling can too, even one that the operator invited
- **Harm.** Forgery
- **Recorded in.** `decisions/earlier-history.md:52`, `runs/trying-to-break-earlier-history.md:41`. Guide: `SECURITY.md:152`
- **Evidence.** Read: `crates/chat/src/siblings/inbox.rs:92-97`

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
