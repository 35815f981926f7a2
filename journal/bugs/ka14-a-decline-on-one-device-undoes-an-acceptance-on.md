# A decline on one device undoes an acceptance on another that has yet to reach the relays

Bug: KA14

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A decline on one device undoes an acceptance on another that has yet to reach the relays.

- **What.** A decline on one device undoes an acceptance on another that has not reached the relays
- **Harm.** Loss of a seat
- **Recorded in.** `decisions/blocks-refuse-at-the-relay.md:36`
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
