# A later phone gets back from a backup what was declined or blocked

Bug: ZD9

Found by: the independent test of the fixes that followed `598afa08`, by reading. The test that had covered it was removed when backups stopped being filtered. Put back, it failed.

**How it showed.** Ana makes a backup, declines a stranger's request, and blocks Ben. A phone that she links afterwards restores the backup, and shows the request and her conversation with Ben.

**Cause.** Only the device that had declined barred an import. `598afa08` had kept both out by taking nothing for any conversation that was not open, which was [XF1](xf1-a-backup-leaves-out-whole-chats.md).

**Fix.** An import goes by her signed answers, which the relays keep for all her devices.

- A parcel says which of its messages are of a request. They are left out if she has declined that, and has not accepted it on another device. A request that had ended before she declined it now gets such an answer too.
- A backup does not bring a phone a direct conversation with somebody whom she has blocked since it was made. A block erases nothing, and the messages may be evidence. So a link or a later backup still carries them, and an earlier one does once she has unblocked him.
- `restore` counts both, and says why. It keeps no title of a conversation of which it has taken nothing.

The relays remember her last 256 declines. A request from before those comes back, as one that `decline` can erase.

**Test.** `what_has_been_declined_or_blocked_or_erased_does_not_come_back`, and `a_blocked_persons_messages_come_if_they_were_kept_after_the_block_or_it_is_lifted`.
