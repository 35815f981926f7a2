# Test the MLS engine's refusals with a second implementation that validates nothing

Every figure here was measured, on one 32-core VM that was shared with other work.

## The problem

Test vectors and mixed groups show that the engine accepts what is right. They say nothing of what
it refuses, and a flipped bit only ever tests a signature. To reach one rule, a commit has to break
that rule and still have the right signatures, parent hashes, ciphertexts and confirmation tag.

One way is a hook in the engine that corrupts a commit as it is built, as `mls-rs` has. We did not
build it. Our author runs the validator's own steps, so every hook would also need a way past a
check in production code, and a misreading of the RFC would be the same on both sides.

So `crates/mls/tests/proof/model` is the RFC read a second time: arrays, no caches, no checks, no
code shared with the engine, and written before the engine could be read. It plays all the other
members, and any value can be edited on its way into a message. The same model then gave us a
benchmark with the same work for all three implementations, the attack on a removed member, a
search of saved state for spent secrets, and fuzzers that sign their mutants.

## What it found in the engine

All are fixed, and each has a test that failed first.

| Fault | Before | Now |
|---|---|---|
| A leaf need not list the group's version or suite (§7.3, §11.1) | accepted | refused |
| The longest lifetime was not applied to a joiner's tree (§7.2) | accepted | refused |
| A commit of tiny proposals | 1 MB took 100 MB | a list has at most 65,536 items, and takes under 32 MiB |
| A path of empty ciphertexts, before any signature is checked | 411 KB took 22 MB | a ciphertext holds at least a tag |
| Each cited proposal kept a copy of the group context | 164 KB took 67 MB | the context is shared |

The last was found by reading. No seeded mutation or fuzzer found any of them: they do not grow an
input into a long valid list. Nothing found a wrong key, a panic, or state changed by a refusal.

## What was run

| | |
|---|---|
| Mixed groups with `mls-rs` and `openmls` | 33 histories of 400 epochs; 3 are in `make test`, the rest behind `--ignored` |
| Rules | 186 tests, most with several cases |
| Seeded mutations | 3,000 at each of 15 inlets, every prefix of every honest input, and 2,000 signed commits of which 812 were valid |
| `make -j3 fuzz`, 300 s each | `decoders` 3,640,124 runs, `resigned` 1,040,943, `histories` 20,075; no finding, at most 47 MB |
| The same after signatures were batched, 100 s each | 730,800, 168,132 and 3,053; no finding |

## Can the tests fail?

We put a switch on each of 111 checks in the engine and turned them off one at a time. With 21 of
them off, the rule, size and engine tests all still passed. Most were on the sender's side, which a
list of "what a receiver verifies" had missed; `rules/authors.rs` came from that. Six are left. Five
repeat a check made elsewhere, and one bounds a depth read from saved state. The switch went on
conditions and on calls made only to check, so a failed lookup that yields an error was not tried.

We also put each library in the engine's seat for the rules about commits. Both follow the model's
honest commits, and both follow some that we refuse, which shows that those are wrong in just the
one way: a path key that is already in the tree, the wrong number of ciphertexts for another
subtree, an encryption key of small order, and a resync that keeps its key. We are the stricter, so
a dishonest member could split a mixed group. Hawser's own groups all run one validator.

The histories found one fault in `openmls` 0.9.2. When it commits pre-shared keys both by value and
by reference, it derives them in one order and lists them in the other, and `mls-rs` cannot follow.
The histories leave that one combination out when `openmls` commits.

## Wrong guesses

- We first timed a message with a save after each. That made `mls-rs` take 165 µs at 8,000 members
  rather than 45, because its 3.5 MB save empties the cache. Times now come from a pass without saves.
- We expected memory to be a fixed multiple of the input. A blank node is one byte, so a valid tree
  can cost far more. Trees and lists have a ceiling of 32 MiB instead, and all else a factor of 32.
- We expected damaged state always to be refused. It has no checksum: 13% of mutated records and 3%
  of mutated checkpoints load. None causes a panic, but keeping them intact is the store's job.

## What it costs

`mls-rs` is fastest on aws-lc, and that provider pins `aws-lc-rs` to exactly 1.18.1. There is one
lock file, so the pin holds for the whole workspace, TLS included. If a fix needs a newer version,
move the tests to `mls-rs-crypto-rustcrypto` and say that the benchmark's peer has become slower.
