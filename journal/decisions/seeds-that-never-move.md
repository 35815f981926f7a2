# A used key is erased by overwriting its seed, in a row that never moves

## The problem

Forward secrecy needs a used key to leave the disk. Sealing the database is not enough: whoever takes the
phone may get the passphrase too, and old sealed values are then as good as plain ones.

## Options

Measured with SQLite 3.40: 10,000 random writes and deletions of 40 to 600 bytes over 1,000 keys, then a
search of the files for the 6,283 values that had been replaced or deleted.

| | Old values found |
|---|---|
| Rollback journal, truncated | 508 |
| Write-ahead log, `secure_delete` | 320 |
| Rollback journal, truncated, `secure_delete` | **1** |

The third was the plan, and a small test would have passed it. The likely cause of the one survivor is that
SQLite moves rows when it balances a tree, and does not always wipe where they were.

## The choice

Keep the third, and make leftovers worthless. Each value is sealed under its own key, derived from the master
key and a random 32-byte seed. Seeds are in a table whose rows are only appended and then overwritten at the
same size, so SQLite has no reason to move one. Deleting zeroes the seed and frees its slot.

The test makes 60,000 changes over 20,000 keys and searches every file for every dead seed. It finds none, and
finds all live ones. With `secure_delete` off it finds 75, so that setting is still needed.

## What it costs

A rollback journal syncs more often than a write-ahead log. On a heavily loaded machine, queueing 3,000 messages
one transaction at a time took 26 s; 256 at a time took 0.9 s, until the relays had saved all. So the driver puts
all that arrives during one transaction into the next, and has `send_all`.

This rests on how SQLite behaves, not on what it promises, which is why the test stays. Below the file, a
journalling file system or a flash drive may keep old blocks; only the platform's key store could mend that.
