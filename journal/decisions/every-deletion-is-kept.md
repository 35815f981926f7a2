# Every device keeps every deletion that it learns of

**The problem.** A deletion was kept as its message's remains, or in one list that only a new device had. The storage limit took the first, a leave hid both, and a flood closed the group to history (XD4, RP3, KA12). A deletion that was only queued travelled as done (XR4).
Once [history ignores a group's state](history-carries-all-that-is-shown.md), each of those would have spread deleted words further, so this came first.

## Where they are kept

None of the options that were passed over was built.

| Option | Verdict |
|---|---|
| In the saved state of the siblings, as before | Each change rewrites all of it, so it needs a bound, and any member can reach that. |
| There only until the next turn, and then in the store | No store need know of it. But every reaction costs a second transaction, and every edit's words pass through that value. |
| A row for each deletion | The browser's store has no rows, and would need a second design. |
| **Sealed pages of 4,096 records, which both stores merge by one function** | Chosen. A change costs one page, in the transaction that stores its entry. |

A page has the deletions, and the edits and reactions that found no message. Remains of deleted messages that an earlier release stored are not copied in by a migration, which would read the whole history.
They enter as the limit or an erasure removes them, and an answer reads both.

A page holds 16,384 changes, which is more than honest members can make. Beyond that it forgets its heaviest authors, and takes none of their messages from those records. One account can make at most 8,192, so that takes three.
Pages do not count towards the storage limit. A deletion takes about 20 bytes, where a message takes over 150.

## Who is told

| When | What happens |
|---|---|
| A device restores a backup, or finds a gap | It asks its siblings, and again every 30 days until each has answered. Release `598afa08` never says that it has, so it is asked again until it is upgraded. |
| A device reads a deletion that a linked sibling has no seat to read | It sends that, unasked. |
| An import brings a deletion that is news | It goes on to the other linked siblings. Only news does, so they come to rest. |
| A sibling sends words that the device knows to be deleted | It tells that sibling. |

Any sibling may ask, even one that the operator invited, so an answer holds records and accounts, and no words.

## What we found by attacking it

- **A thief could wipe every device,** if a parcel could delete what a device has read itself. So it can only if the device has since lost its seat or had a gap. Exact holes would be no safer, as a thief chooses the record that it claims.
  A thief who first removes a sibling from a group can still alter that sibling's copy of it.
- **A thief could plant a deletion or an edit for a record yet to come.** So the ledger is held only against imports, and a device's own reading replaces an imported copy outright.
- That could bring back words, if a sleeping laptop took a parcel and only then read up to its removal. So a parcel waits until the device has read what it can of that group.
- **An edit of a message that has disappeared finds no message,** and its words would have been kept for 29 days. A page keeps none from its first disappearing message on.
- We first had a device ask after any record that it missed. Any member can send one that cannot be decrypted, and each answer costs a pass over the history, so only a gap counts.
- **The limit takes an edit with its message,** and an older backup would then have shown the old words unmarked. The ledger keeps the fact of that edit, and the old copy is counted as left out.

## What is left

A device that is killed between storing an import and saving its orders does not pass that import on. Its sibling learns of those deletions at its next restore, gap or `devices share`.
An answer tells of no edits. [The group's members do](a-restored-phone-asks-its-groups.md).
