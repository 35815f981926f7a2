# One tab holds the keys, and the database fences out the rest

Two copies of a device would encrypt with the same key, and each would take the other's messages for a sign
of an old backup. A browser makes copies easily: a second tab, a reload, a tab that the system froze.

| Option | Why not, or why |
|---|---|
| A shared worker | The right shape, but phones' browsers have been late and uneven in having it. |
| Other tabs pass their calls to the holder | Every tab works at once, but a phone freezes the tab in the background, which is the holder. |
| A Web Lock, handed over on request | The same frozen holder never answers. |
| **A Web Lock that can be stolen, and a fence** | Chosen. It needs nothing of the old holder. |

Stealing a lock does not stop the code that held it. So opening the database writes a new tenure, in the
transaction that reads the device, and each save first checks the tenure, in its own transaction. A displaced
tab's next save fails. That is enough because the device [says nothing that it has not
saved](device-saves-then-speaks.md): whatever the old tab sent, the new one has read. The lock is then only a
courtesy, which keeps a second tab from taking over unasked.

The price is that a second tab shows a button in place of the app. None of the other three was built; this was
decided by argument. The test reloads, steals, and kills the browser's processes with messages under way. It does
not cut the power: for that we rely on IndexedDB's `durability: "strict"`.

**Reaching a relay.** A browser will not trust the federation's root, nor check a certificate against a name
other than the host's. We first planned a second port for browsers, with a list of those ports for the app to
fetch. But the name in the TLS greeting already tells the two kinds of device apart, and the first byte tells TLS
from plain HTTP. So there is one port, and the app dials the addresses that every device does.
