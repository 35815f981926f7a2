# The page holds a stretch of the timeline, and joining checks certificates in batches

*Measured with `make bench-web`, in headless Chromium on a 32-core Xeon VM that was busy with other work.*

## 50,000 messages

The usual virtual list gives the scrollbar the whole history, and guesses the height of every row that it has not drawn.
Messages vary in height, and change it when they are edited or reacted to, so the guesses need correcting under the reader's
thumb. We installed such a library, and dropped it before using it; the two were not compared.

The worker holds each conversation, and the page asks for the 120 rows around a position. Near either end it asks again, and
puts the first row in view back where it was. Going to a search result, a quoted message or the first unread is the same
request. Scrolling back at 3,000 px/s from the middle of 50,000 messages, no row jumped in 600 frames, and few frames were
late ([the figures](../../docs/web.md#speed)).

It costs a scrollbar that spans only the stretch. And the worker reads every entry at start, so opening takes time in
proportion to all history: about a second at 50,000, and that will not do at a million.

## Joining 8,000

The target was 3 s, and the first runs took 5.6 and 4.6 s. We had expected catching up on epochs to be the hard one, and it took
0.7 s. A joiner checks three signatures for each member: the leaf's, and two in its certificate. The engine batched only the
leaves', since certificates are the application's business. Now the application can hand its signatures to the batch, [under
the same rule](one-rule-for-signatures.md), and the next run took 3.0 s (at a quieter moment, so not all of that is the change).
Optimising the WebAssembly as one unit took the app from 0.91 to 0.82 MB, and lengthened its build. Joining then took 2.8 and
3.5 s, so the machine's noise hides any gain, and the target was not reliably met. What remained [was not
the signatures](neighbours-share-a-page.md).
