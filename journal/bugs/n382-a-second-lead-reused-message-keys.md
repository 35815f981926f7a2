# A second lead reused message keys

Bug: N382

Found by: a soak of the simulator on fresh seeds. With `HAWSER_HARSH=lead,phones,churn,people`, seed 63440218351513 fails P9 at `26ff0034`.

**How it showed.** Two acknowledged messages of an honest sender could not be decrypted.

**Cause.** A [lead](../decisions/the-lead-is-a-copy.md) sent three messages, and a later lead derived the same keys again. A lead skips the ledger's used keys only when it is about to encrypt. Before that, the
reader reached the epoch, skipped them itself, and so had the ledger forget them. It was still two records behind, so the lead sent the next messages, from the first key. Readers had wiped those keys.

**Fix.** A lead in the reader's epoch also skips every key that the reader has.

**Test.** one that was deleted with [the lead](../decisions/the-lead-is-a-copy.md).
