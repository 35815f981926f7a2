# Held messages are paged out to the store

**The problem.** Messages that wait for a poisoned epoch's keys were all in memory. Beyond 64 MiB ciphertexts were left with the relays, where they could expire, and beyond 128 MiB the oldest were lost
([X3](../bugs/x3-a-poisoned-epoch-cannot-be-read.md)). Two expected failures showed that.

| Option | Verdict |
|---|---|
| Hold nothing, and read the records again once the keys have come | Not built. An answer may take 60 days and the relays keep 30, so the loss in one of those tests would grow from a few messages to all. A later message that waits behind a delayed one would need its key kept too |
| Keep only the bodies on disk | Not built. About 300 bytes for each message would stay in memory, so the limit on their number would stay |
| One spool for the group, in the log's order | Not built. Each sender that is released would rewrite every page |
| Page out runs of one sender's messages | **Chosen.** A run is one entry in its sender's queue, so the rules of order, expiry and removal apply to it as they are |

**How it works.** Senders share 64 MiB, with 16 KiB to 2 MiB each. Beyond its share, all but a sender's first message go into [pages](../../crates/device/src/group/recovery/delayed/paging.rs), which drivers read on demand as they do those of commits.
A page is read when it reaches the front of its queue, and rewritten when an edit or a reaction overtakes one of its messages.

**The cost.**

- Memory still grows, by 8 bytes for each message and a few hundred for each page.
- A member can fill a victim's disk with held messages, as it can with ordinary ones. The storage limit does not count them. Declining the group deletes its pages, and so does deleting its messages in the web app once it holds over 128 MiB.
- Paged messages are shown a page at a time, so different senders' are not interleaved as in the log.
- The device's format is 26.

**Checks.** With shares of 600 bytes, nearly every held message goes through a page. The client's 804 tests then passed, but for the three that demand that messages be left with the relays.
So did 300 seeds of the hostile simulator, and 300 more with the real shares.
