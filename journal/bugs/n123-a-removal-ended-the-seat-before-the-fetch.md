# Messages were lost although the removal had brought their keys

Bug: N123

Found by: an independent check of the fixes of X3.

**How it showed.** A victim of poison missed 660 messages of 100 KiB, and was removed while it was offline. The commit brought [the keys](x3-a-poisoned-epoch-cannot-be-read.md#a-victim-that-is-removed).
The victim read 653, and showed the rest as undecryptable.

**Cause.** Two fixes met. Ciphertexts beyond 64 MiB are left with the relays, and fetched again once their keys have come. These keys came in the record that ended the seat, which gave up all that was still held.

**Fix.** The device takes the keys first. If they open anything that was left, it does not move past that record. It fetches those messages, and then reads the record again.

**Cost.** Such a device is told of its removal only after that. It sends nothing meanwhile.

**Test.** `what_was_left_is_fetched_before_the_removal_that_brings_its_keys_ends_the_seat`, which has a crash on the way.

Checked independently, by reading, against a hostile field, a lying relay and reading the record twice. No fault was found.
