# Small codes evaluate the erasure locator directly

**Problem.** With a holder down, each run in its fragment is decoded on its own. The engine study had found a
fixed 0.4 ms in every `reed-solomon-simd` decode. A profile of the archive's tests at commit 1cf0f8b put 76% of
all their CPU there, in evaluating one polynomial at the 65,536 points of the field. A code of 40 rows uses 48.

**Options.** A second, GF(2^8) codec would be a second format. A cache of results by erasure pattern misses,
because patterns rotate with the segment. The library lets an engine supply that one step, so ours sums the
logarithms at the first 256 points only.

**Result.** The same tests went from 33 s to 8 s, on a busy machine. The bytes on disk are unchanged.

The risk is that this leans on how the library lays out its points. A test decodes every shape up to 129 rows
from random survivors, and every decoded byte must still match its checksum, so a change there fails loudly.
