# The fuzzer grows a history from its end, and remembers the rest

**Problem.** An input to `histories` is up to 16 signed commits, each forged by the model and judged by a relay, a member and a newcomer.
That made about 100 inputs a second, so it had had 372,000 of its 10 million. Most of that work was repeated: a mutation
leaves the commits before it as they were.

| | Against it |
|---|---|
| Stand-ins for the cryptography | It would no longer be the shipped engine, and the keys' checks are among the rules. |
| One commit an input, on a fixed set of scenes | Coverage could not lead the fuzzer into deep histories. |
| One history that goes on from input to input | A failure could not be replayed from its file. |
| **Mutate only the last commit or add one, and remember the scene before it** | An early commit changes only in shorter histories, which then have to grow again. |

Only the last was built. An input is still a whole history, with the same checks, but **it brings one new commit**. So its count
is one of commits, where the old count stood for several each.

It played about 600 inputs a second of one core (measured). Signatures and X25519 were most of the rest, so the model's X25519 remembers its
answers, and the allocator is mimalloc. With those it played about 900 a second of processor time, on deeper histories.

**A wrong guess.** We took the gate's fuzzer to be slow by nature, at 850 inputs a second. Seven tenths of its time was libFuzzer tracing
comparisons, which helps only to guess a format's constants. Without that it plays 3,600. `histories` does without it too.

**A slip.** The remembering X25519 first went into the tests' model, where a test that bounds allocation counted its table. It is now the fuzzers' alone.
