# A backlog is decrypted ahead, and verified in batches on other threads

## The problem

A native device read 12,000 messages a second, and a browser 5,000, each on one core. In a profile, over 60% of the native time was Ed25519.
All figures here are from a shared machine with a load of 70 to 150 on 32 cores, with stores in memory. The backlog is that of `scripts/backlog`: 200 senders by Zipf's law, and a commit for each 500 messages.

## The roofline

60,000 a second on four cores allows 66 µs of CPU for a message, of which 16 may be serial. A batch needs one square root and about a tenth of a scalar multiplication for each signature, and the same for each distinct key,
which came to 12 µs. Decrypting takes 4 µs and saving 6 to 11. So the cores suffice, and the serial part binds.

That rate is also 18 MB/s. Credit returns only after a save and a round trip, so a window of 1 MiB would bind once those took 60 ms. Its ceiling is now 8 MiB natively and 4 MiB in a browser.
It grows past 1 MiB only as the measured rate does.

## Options

- **Verify after the fact, before the save, and reload the device if a batch fails.** It needs no second copy of the keys. But any member could then force a reload with each forged message, and a reloaded browser changes all its keys. Not built.
- **Fork and join within each frame.** A browser cannot block on workers without shared memory, and the device would idle meanwhile. Not built.
- **A queue in front of the device.** Chosen. A copy of the member runs through the queued frames, commits included. The device takes a result only if the ciphertext is the same, the signature is valid, and the key is the very one that its own ratchet gives next.
  Anything else goes the old way. A batch uses ZIP 215's own equation, and one that fails is checked singly, so a forger can slow a backlog to single verification on three threads, and no more.

## What each step gained

CPU time for a message, natively, from `perf`:

| Step | The device's thread | All threads |
|---|---|---|
| Before | about 55 µs | 56 µs |
| A job for each frame, whose results fill a cache of digests | 24.5 | 47 |
| Jobs of 256 KiB, no `RETURNING` in SQL, and saving on another thread | 15.4 | 34 |
| The device takes the decrypted message, and does not decrypt again | 12.7 | 30 |

The third row's changes were timed together, but fall on different threads. Larger jobs cut verification from 21.5 to 12.5 µs, and the SQL cut saving from about 11 to 6, which then left the device's thread.

Alternating, 200,000 messages took 11.4, 12.0 and 12.7 s before, and 2.4, 2.6 and 2.4 s after. A run under `perf` took 4.2 s, and 2,000,000 took 43 s with no priority over the machine's other work.

In Chromium, one run each:

| Step | Messages a second |
|---|---|
| Workers verify, and fill a cache of digests | 3,400 |
| One decryption, wider pages for ratchets, and a save waits for jobs | 6,600 |
| Senders' counters share pages too | 22,000 |

The machine was less loaded in the last run, so part of that step is not the change's. The values in each save, which do not depend on load, fell from about 250 to 45.

## Wrong guesses

- A job for each frame was meant to be 340 signatures, as history is read in pages of 128 KiB. Frames are 16 KiB.
- Decrypting twice looked cheap, at 4 µs. WebAssembly has no instructions for SHA-256 or AES, and those were the largest part of the worker's time.
- Verification was thought to bind a browser. With it gone, that first run was still below the old 5,000, which had been measured with 25 senders and no commits. Each of 200 senders' counters was a value of its own in IndexedDB.
  The ratchets were blamed first, and sharing their pages changed little.

## Costs

Copies of a group's keys, and up to 2 MiB of decrypted messages, stay in memory until the queue is empty. An answer from the relay waits behind the frames before it, as it did.
While a native device reads on during a save, it knows more than its store. So it tells callers that it has caught up only at a save without that overlap, of which there is one every 0.3 s.
A group that cannot be read ahead, such as one whose keys are lost, holds the others to a frame at a time while its records flow.

`a_hostile_backlog_ends_the_same_whether_or_not_it_is_read_ahead` compares events and stored bytes, and the client's other in-process tests take their frames through the queue.
