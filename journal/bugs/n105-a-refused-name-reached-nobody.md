# A browser did not report a queued display name that was refused

Bug: N105

Found by: not recorded.

**How it showed.** A name was saved offline, and the page was reloaded. When the relays then refused the name, nothing said so.

**Cause.** The refusal was only an answer to the page that had asked.

**Fix.** It is noted in the transaction that drops the request, and a banner shows it until it is dismissed or another name is taken.

**Cost.** None.

**Test.** "a queued name that is refused is reported, although the app was reloaded", in `web/tests/answers.spec.ts`.

**Checked independently.** By reading, the note is saved in the same transaction as the refusal. A revocation, its sibling, is [not given up](n87-a-refused-revocation-was-dropped.md) when it is refused.
