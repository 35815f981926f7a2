# The page logs its words before the worker has them

Bug: WF3

**The problem.** Send emptied the box and posted the words to the worker, which might be reading and saving a round of backlog. A page that closed meanwhile lost them.
In a trial at `f1688e7b`, four of four messages were not sent, and three came back as the cut-off draft that had last been saved. Edits and corrections had the same window.

| Option | Why not |
|---|---|
| Have the worker take a send first | It cannot hear of one in the middle of a round, and a save takes time. It now ends the round early, but that only narrows the window. |
| Keep the words in the box until they are saved | They still go with the page. |
| Write to IndexedDB from the page | Its writes and WebCrypto are asynchronous, so they race the page's death too. |
| Plain `localStorage` | It is synchronous, but keeps what is removed on the disk, so deleted and disappearing words would stay. |

**The design.** Each call that holds words is first sealed into `localStorage`, in the task that makes the call. Each record has its own key from a symmetric ratchet, whose state is in the vault.
The save that takes a record's words also moves the ratchet past it. That one rule gives both erasure and exactly-once: a record can be opened only while its words are nowhere else.
A start opens what is left, saves it, and begins a new ratchet. The cipher is ChaCha20-Poly1305 from `@noble/ciphers`, as WebCrypto has no synchronous form.

A message comes back as a draft, and is not sent by itself, because a tab that lost the device may have told its user that it did not go. An edit or correction is made, as making it twice does no harm.
Files are too large for the log, so Send waits until the vault has them.

A browser writes `localStorage` to the disk seconds later, so the page also puts the record of a message, an edit or a finished correction in a database of its own, with a strict sync. Either copy will do.
The vault keeps [receipts](../bugs/xb10-after-one-tab-takes-over-from-another-both-offer.md), from which a tab learns which of its words another has had.

**What is left.** If the whole browser is killed within that one sync, the last saved draft comes back. The message has not been shown as queued by then.

**Tests.** `web/tests/deaths.spec.ts` closes pages whose worker never heard of their words, or whose answer never came, and puts a spent log back.
