# We wrote the MLS engine, on a persistent tree

## The problem

A key change should cost about log2 of the group. That is true of RFC 9420's cryptography, and of
neither Rust library. In a design study's profile of a catch-up at 8,000 members, mls-rs spent about
90% of its time cloning and freeing the tree and 2% on cryptography; OpenMLS spent 67% hashing the
whole tree. A phone that is 500 epochs behind pays that 500 times, a relay pays it for every commit,
and simulating that one group would have taken about 88 GB.

## Options

- **Take a library as it is.** OpenMLS has been audited, and both are in use. The costs are below.
- **Patch mls-rs.** In the study, 15 changed lines took a commit from 12.8 to 8.4 ms. The rest means
  replacing its tree, which is a fork of its core. We did not build that.
- **Write the protocol, and take every primitive from a library.** Chosen. The price is about 7,500
  lines that **nobody outside has audited**.

Measured with `cargo bench -p hawser-mls --bench peers`: 8,000 members, one thread of a busy 2.3 GHz
Xeon VM, short credentials, the range of four runs' medians (three for OpenMLS).

| | Hawser | mls-rs 0.57 | OpenMLS 0.9 |
|---|---|---|---|
| Process a rotation | 0.23-0.39 ms | 11-18 ms | 25-28 ms |
| ... at 32 members | 0.19-0.27 ms | 0.21-0.35 ms | 0.34-0.51 ms |
| ... from the member's sibling (13 keys to derive) | 0.44-0.45 ms | 12-18 ms | 25-41 ms |
| ... bytes to save | 2.4 KB | 3.7 MB | 6.8 MB |
| Build a rotation | 1.6-2.0 ms | 25-33 ms | 22-23 ms |
| Join | 185-242 ms | 373-386 ms | 1,250-1,330 ms |
| Decrypt | 43-57 µs | 45-69 µs | 59-60 µs |
| ... bytes to save, after a sender's first | 51 | 3.5 MB | 53 KB |
| Heap | 4.9 MB; 13 KB for each further member that shares the tree | 9.8 MB | 9.5 MB |

## What makes it logarithmic

- **Subtrees are shared between epochs**, and cache their hash, resolution size and summed path
  costs. Staging is a clone, and dropping a failed commit is all the rollback there is. Hashes are
  lazy, so 2,000 removals hash each touched node once.
- **Uniqueness** is a rule about the whole tree. A persistent trie of 8-byte entries (a fingerprint
  and a position, confirmed against the tree) answers it, and finds members by id and by key. We
  chose its shape by arithmetic against a 6 MB budget, and did not measure a library map.
- **A leaf is kept as its bytes**, in one allocation, because leaves are most of the memory.
- **A member finds its ciphertext by counting**, with the cached sizes, not by listing a resolution.
- **Support for extensions** is checked on every leaf only when the set of required types changes.

## What it costs

- **Each encryption takes about 92 µs, where the study has mls-rs on AWS-LC at 44.** So a rotation in
  a group of 32 is slower to build than theirs (0.67 against 0.40 ms), and so is any very wide path:
  removing 2,000 members takes 276 ms. The `hpke` crate uses a portable X25519, and derives each
  ephemeral public key twice. We have since [put the KEM on AWS-LC](fold-by-subtree.md).
- One suite, basic credentials and public handshakes; no reinitialisation or branching.
- Secrets are wiped where they are kept. Copies that the compiler leaves on the stack are not.
