# A browser took a slow tree for silence

Bug: M15

Found by: an earlier review. The independent review of `48cb672` listed it in its ledger of known faults.

**How it showed.** At 750 kbit/s a browser never joined a group of 8,000. It fetched 28 MB over 14 dials in 300 s, for a tree of 3.8 MB.

**Cause.** The tree is one frame, and a browser shows nothing of a WebSocket message until it is whole. The device took the wait for a silent relay, moved to another, and began again.
The command line reports every read to `Device::handle_activity`, which a browser could not.

**Fix.** A browser asks for the WebSocket subprotocol `pieces`. The relay, which already writes a frame in fragments of 16 KiB, then makes each a message of its own, and the worker reports each as activity.

**Cost.** An optional addition to [the protocol](../../docs/protocol.md#transport), and one byte for each fragment sent to a browser. The web app needs relays that know it.

**Tests.** "a phone on a slow link joins a group of 8,000", in `web/tests/slow-link.spec.ts`, joins at 750 and at 300 kbit/s over a link that carries only 5 MB, by a clock that the bytes themselves move.
`web/tests/slow-link.repro.ts` is the first reproduction, through a proxy and in real time.

**A hole that the fix opened.** The worker kept any number of pieces, and each counted as a sign of life, so a lying relay could fill the memory of the page with one endless frame. The worker now hangs up at the
protocol's limit on a frame. "a relay cannot send pieces of one frame without end", in `web/tests/hostile.spec.ts`, shows that.

Checked independently: `slow-link.spec.ts` is stricter than the first reproduction, as it adds 300 kbit/s and allows for only one copy of the tree.
