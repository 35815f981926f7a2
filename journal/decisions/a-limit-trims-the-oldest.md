# A storage limit trims the oldest entries, and leaves a gap

A week of one busy group is several gigabytes, and a user could only delete the whole device. These choices were made by argument.

- **The limit is on history, not on the file.** Prefetched commits can take 1 GiB for a few minutes, and queued files 100 MiB. Counting those would wipe the history for a passing need.
  So the store sums its entries and copies of files, with a fixed allowance for each row.
- **What is never deleted does not count.** At first it did, and enough failures then deleted every message on arrival.
- **Copies of files go before any message.** At first a copy went with its message, so a download could delete unread messages, or its own. The price is that a copy may go whose file the relays no longer keep, while older words stay.
- **Room is made in small transactions of its own.** Inside the save it cost no extra sync, but stopped the device whenever it failed.
- **The oldest by time go first, across all groups.** Position was simpler, but it is the order of fetching. Taking from the largest group would spare quiet ones, but what is left would be harder to predict.
- **The gap is a real entry, at the position of the last that the group lost.** An error for a reader below the cut would need handling in every interface, and would stop a bot.
  This way exactly the readers who have missed something meet it, and it is a kind that they already handle.
- **A trimmed message's edits are erased with it.** Otherwise a later deletion, or the end of its lifetime, could not find their words. The last leaves a gap.
- **Failures and alarms stay,** as the user may not have seen them. So an own message with no entry, up to the last that was trimmed, is known to have been saved, and a repeated `send --once` does not wait for ever.

A browser stores segments of about 128 KiB, and takes single messages from them by the same rule. At first it emptied whole segments, which for a small group is all its history.
It needs its copy of a file in order to show it, so its least limit is 100 MB, where a native device keeps no copy of a file over a quarter of its limit.

Deleting rows lets SQLite move their neighbours, which could leave a copy of a row that is erased later. `no_file_holds_the_seed_of_an_entry_that_was_erased_or_trimmed` looks for that and finds none, which is evidence and not proof.
