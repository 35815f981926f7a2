# A device's randomness forgets its past

**Problem.** The client's core takes no randomness from the system, so that a simulated seed replays. It was given one seed at
start, and drew everything from a ChaCha20 stream. That stream's key *is* the seed, and it stayed in memory for the life of the
process. Whoever read a running bot's or tab's memory could wind it back, and have again every key package, leaf and path secret
made since the start, however carefully those had been wiped. With the relay's ciphertext, that opens every group joined or created
in that time. He could also wind it forward, so rotating keys did not shut him out until the next restart.

We found it by holding RFC 9420 §9.2 against the code: it asks for every *representation* of a used secret to go. The tests that search
memory and disks look for a secret's own bytes, and so passed.

**Options.**

- Call the system's generator from the core. The simulator could no longer replay.
- Rekey ChaCha20 at each draw. `rand_chacha` does not wipe its state, so each draw would leave its key on the stack.
- A chain of SHA-256, with one hash for 32 bytes of output and one to replace the state. The engine's hasher already wipes itself.

**Choice.** The chain, in [`chance.rs`](../../crates/device/src/base/rng.rs). The native and web drivers also mix in a new seed at every
turn. A rotation draws a few hundred bytes, and an X25519 operation for each 32, so we did not measure the hashes' cost.

**A wrong guess.** After the change, four devices' rotations fell within 1.8 s of a possible 30, and failed a test. We suspected the new
generator. Over 1,500 seeds the median spread was 18.3 s, where uniform draws give 18.4, and the test's seed was the very worst. It now
asks for a mean of over 10 s across 16 seeds.
