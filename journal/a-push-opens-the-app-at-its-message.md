# A push opens the web app at its message

**Problem.** The app told of messages only while it was open. [The relays now push](push-is-derived-from-the-log.md), and the app must subscribe, show each push, and lead to its message.

**The service worker reads nothing.** The vault's seeds need a synchronous file handle, which a service worker cannot have. So it shows one of two fixed lines.
It takes only a group's id, a record's number and a flag from a push, so that a relay cannot choose its words or its link. A browser that shows a declarative push by itself takes both from the relay.

**One function reconciles.** Permission, the user's choice, the VAPID key, the browser's subscription and the relays' copy can each change alone. A handler for each would miss
the changes that a browser makes in silence. So one function compares them all, whenever any is seen to change and whenever the page is shown. It replaces a dropped subscription at most
once a minute, as a relay that forbids a push service drops every new one too.

**Asking.** A browser that has been refused never asks again, and at joining there is nothing to be told of. So the app makes its own offer once there is a group.

**A wrong guess.** The app first opened at the record that the push named, which was taken to be the first unread. It is the latest. With a call to a shift and 30 lines after it,
the first run in Firefox opened at line 30, and so marked all 31 as read. Opening at the first unread message would instead land in any old backlog. The app now opens at a mention itself,
and otherwise at the first unread message of the 15 seconds before, looking back at most 60 rows.

**Testing.**

| Option | Outcome |
|---|---|
| Chromium's `ServiceWorker.deliverPushMessage` | It skips subscribing and decryption |
| Playwright's Firefox | It is a patched build, and Playwright cannot press a notification |
| **Debian's Firefox over Marionette** | Chosen. It answers the real permission prompt, and reads and presses the real alert window. The test took 17 s on a busy machine |

The stand-in push service is also Firefox's proxy, and passes nothing on. The Chromium tests refuse `subscribe`, so that none asks a public push service.

**Size.** The guide still said 0.90 MB. Measured with `gzip -9`, the WebAssembly alone was 1.18 MB in 0.1.0, 1.42 MB before this work and [that on finding things](finding-what-woke-you.md),
and 1.49 MB with them and the other changes of that time. The whole app is 1.68 MB, which misses its target of 1.5 MB. Nothing has yet been tried to shrink it.
