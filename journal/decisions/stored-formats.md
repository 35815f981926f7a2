# What a release stored opens in every later one

## The problem

Release 0.1.0 had 14 version constants and one migration, which was useless: it upgraded a SQLite schema whose contents were then refused.
Any change of format would have stopped every relay and lost every device. Reading the code found three more traps.

- `stable_hash` hashed the archive's version, and seeds every fragment's checksum. With that byte changed to 2, the fixture's history cannot be read.
- Peers compared only the transport's version. A newer node could link, lead, and commit an entry that stopped the rest.
- Only the client's pairs had a fixture. Nothing pinned the order of the relay's fields, or the Reed-Solomon library's parity.

## Migrations

These were weighed on paper, and only the chosen ones were built.

| Option | For | Against |
|---|---|---|
| Each driver migrates its own store | It can change the schema | It is written twice, in SQL and in TypeScript |
| **The device migrates its pairs on loading, and saves them with its first batch** | One migration for all drivers, whose batches are already atomic | A second copy of the pairs, once |
| Rewrite the relay's data on starting | Old decoders could be deleted | Terabytes of coded history, and peers may still send old snapshots |
| **Convert on each read** | Nothing for a kill to interrupt, and readers need no lock | Old types stay in the source |

Timeline entries are converted on reading too. They had no version, and begin with a group's id, so no first byte could mark a new one.
The tag of their first `Option` is 0 or 1, so versions take that place, from 2.

## Telling releases apart

The handshake carries the name and version of each format. A checksum would be shorter, but could not tell an operator what differs. Datagrams' version is there too,
and costs no byte for each message. `relay --check` cannot open the log of a running relay, so the relay records its formats in a file before it writes any of them.
That file has a checksum, or one rotten digit would keep a sound node from starting. [A cluster version](rolling-upgrades.md) has since replaced both the list and that file.

## Fixtures that do not rot

Long terms are not enough: retention is at most 365 days. So a preloaded library sets the clock. The fixtures were written with it, seven months in the past
and so beyond their own retention, which shows now that the date does not matter. Addresses are stored in devices and in the log. Editing them would
defeat the purpose, and a browser's storage belongs to its origin, port included. So the same library moves `bind` and `connect` to another loopback address. It works in Chromium unchanged.

The federation took 668 KB with gzip and takes 366 KB with xz, which sees that five logs are alike. The browser's takes 126 KB.

Kills at random times would seldom fall within a migration. The library kills just before the Nth write instead. A relay made 25 writes before it was ready, and a device about 30 in its
first command, so the tests try every one. Peers would repair a relay that had failed to read its disk, so the test also requires that none found damage.
These are kills of the process. Loss of power during a migration, and a kill of the browser during one, were not tried.

## Wrong guesses

The first test compared unread counts an hour after writing, and failed twice with nothing wrong in the program. The script's own `read` had marked a message as read, and
another message had rightly disappeared. The script now reads a copy, and that comparison is made ten minutes after writing.

We expected four upgraded relays of five to take messages. They did not in 30 s: without a `run_dir`, a restart of them all is a cold start, which waits for the fifth.
The guide says so.
