# A browser's values are sealed under seeds in a file, because IndexedDB forgets nothing

## The problem

The web app kept keys and history in IndexedDB as they were. We assumed that a replaced value soon left the disk,
and that a WebCrypto key marked non-extractable would be out of a thief's reach. Both were wrong. In Chromium 148 we
stored such a key, wrote one record 200 times, closed the browser, and searched its profile. **The key's raw
bytes were there, and so were all 199 replaced values.** So a stolen profile opened messages whose keys the device
had used and dropped, and held the words of messages that had been deleted.

## Options

| | Why not, or why |
|---|---|
| Seal every value under one non-extractable key | The key and the old values all stay in the profile. It only looks like protection. |
| Change that key now and then, and seal everything again | The old key stays too. |
| Keep everything in the origin's private file system, with SQLite or a log of our own | A second database to ship or to get right, and its exclusive handle lets a frozen tab [lock out the rest](one-tab-holds-the-keys.md). |
| **Values in IndexedDB, and a seed for each in one file** | Chosen. It is [the command line's scheme](seeds-that-never-move.md): a browser writes that file in place, so overwriting a seed destroys its value. |
| A passphrase as well | The only thing here that would protect *current* keys from whoever has the profile. Not built: a phone's own lock and disk encryption do that job, and it would be asked for at every opening. |

Only the chosen one was built.

## Two stores, and no transaction across them

A save takes slots whose random seeds are already synced, commits the values and their slots' numbers, and then
overwrites the seeds of what it replaced, which makes those slots spare. That is two syncs. Opening overwrites every
slot that the database does not list, which finishes or undoes a save that was killed at any point. The file begins
with a tenure of its own, or a displaced tab could overwrite seeds that its successor had taken.

Entries are sealed 32 to a page. With the fewer records, catching up on 50,000 messages fell from 15 or 16 s to 9.3 s,
and opening the app with them rose from 1.1 s to 1.6 s (one run, on a busier machine). Joining 8,000 rose to 4.7 s,
until [pairs were paged too](neighbours-share-a-page.md).

`web/tests/vault.spec.ts` searches a real profile: each live seed is found, and no replaced one is, nor any words. Power
loss is not tested. If the file were lost and the database kept, the device would have to be erased and invited again.
