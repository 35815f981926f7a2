# A browser's translator was given the messages, and left old words on the screen

Bug: WF14

Found by: a trial of everyday use at `f1688e7b`, with an imitation of Chrome's translator.

On a translated page, an edit from "gate 9" to "gate 11" never showed, and a deletion broke the screen. A real translator would also have sent the words to its maker.

**Cause.** A translator replaces the text nodes that React goes on updating. Nothing opted out.

**Fix.** The root element has `translate="no"`, and the page has Google's `notranslate` tags. Spelling checks and writing suggestions can use a service too, so the root turns those off as well.

We considered marking only users' words, so that the English labels could still be translated. But names are inside notices, toasts, titles and `aria-label`s, each new screen could forget one, and the labels that React updates would go stale just the same. The cost is that the app stays English until it has translations, and underlines no misspelling.

**Test.** `web/tests/writing.spec.ts` asks every element, with a sheet open. No real translator was tried.
