# A backup's passphrase is counted before it is normalised

Bug: XA6

Found by: the independent test from outside at `598afa08`. What follows is of that commit.

Open: A backup's passphrase is counted before it is normalised.

- **Harm:** minor. **It takes:** plain use, with decomposed text.
- Four Korean syllables are refused when composed, and taken when decomposed, though both give one key. 3 of 3.
- **Cause.** `crates/chat/src/backup.rs:85` counts what was given. **Rule.** Normalise once, and count that.

**Fix.** None has been tried.

**Test.** `audit/bugs/outside/xa6_a_passphrase_is_counted_before_it_is_normalised.py`, expected to fail.
