# A double tap erased the device

Bug: M8

Found by: the independent review of `48cb672` (the web app).

**How it showed.** On a small screen the red Erase button opened under the finger that had tapped "Erase this device", and took the second half of a double tap.
"Delete for everyone" turned into its own confirmation, so a double tap passed it at any size.

**Cause.** A confirming button worked from the moment that it appeared.

**Fix.** `Deliberate`, in `web/src/parts/Sheet.tsx`, ignores taps for its first 600 ms, and a held Enter key. Every confirmation uses it, and so does
Decline, which can appear under a tap on the list of groups.

**Cost.** A confirmation takes at least 600 ms.

**Tests.** "a double tap does not erase the device", "a double tap does not delete a message for everyone" and "a double tap on a request does not decline it", in
`web/tests/losses.spec.ts`. The first two used to sleep between the taps, and then for 3 s. They now stop the page's clock, aim the second tap at the confirming button
wherever it is, and check that the worker was given no order.

Checked independently: the changed tests are stricter, as the second tap now always hits the confirming button, and a loaded machine cannot stretch the 100 ms.
