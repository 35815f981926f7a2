# A browser can delete a device

Bug: KA11

Found by: the review of the journal at `598afa08`.

Open: A browser that refuses to keep the app's storage can delete a device when its disk is full, and Safari does after seven days away unless the app is installed.

**Words that were lost just after Send** are fixed. The page logged them only in `localStorage`, which a browser writes to the disk seconds later, so a browser that was killed before its worker's save lost them.
The page now also [syncs a copy](../decisions/the-page-logs-its-words.md) at once. It costs one more sync for each message, beside the worker's and not before it.

**Eviction** cannot be prevented by a page. Every store that a site has, IndexedDB, its private files and its caches, is in one bucket, which the browser deletes whole unless it has agreed to persist it.

| Option | Why not |
|---|---|
| Ask for persistence | The app does, at every start, and [warns](wf16-an-evicted-device-was-said-to-be-kept.md) until it has it. Only the browser decides |
| Keep the keys in `localStorage`, which Chromium spares | It holds 5 MB, less than a large group's tree with any history, and keeps what is removed on the disk, so used keys would stay. Firefox and Safari delete it too |
| Keep a file outside the browser | Only desktop Chromium lets a page write one unasked. Elsewhere that is the backup which the app already offers |
| Refuse to join until the browser agrees | Chromium refuses at a first visit, so nobody could join |

**Tests.** "a message that the worker never heard of outlasts the whole browser", in `web/tests/deaths.spec.ts`. "a device outlasts its browser's eviction", in `web/tests/screens.spec.ts`, is expected to fail.
