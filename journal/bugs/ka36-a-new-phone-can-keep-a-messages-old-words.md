# A new phone can keep a message's old words, if the edit races its history

Bug: KA36

Found by: the review of the journal at `598afa08`. What follows is of that commit.

**How it showed.** A new phone can keep a message's old words, if the edit races its history.

- **What.** A new phone can keep a message's old words, if the edit races its parcel
- **Recorded in.** `runs/trying-to-break-earlier-history.md:42`
- **Evidence.** The developers only read it

**Fix.** It ended with [the ledger](../decisions/every-deletion-is-kept.md), which keeps the edit of any missing message, whatever its record. `598afa08` kept only those of records before the first that the device had read. Nobody had checked that, or closed this.

**Test.** The scene `a_late_message_of_an_old_epoch_takes_the_edit_that_raced_its_parcel`, on both stores. It fails if the ledger leaves out such an edit.
