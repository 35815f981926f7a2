# A new phone can keep a message's old words, if the edit races its history

Bug: KA36

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A new phone can keep a message's old words, if the edit races its history.

- **What.** A new phone can keep a message's old words, if the edit races its parcel
- **Recorded in.** `runs/trying-to-break-earlier-history.md:42`
- **Evidence.** The developers only read it

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
