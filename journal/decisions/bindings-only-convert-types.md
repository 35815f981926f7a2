# The bindings only convert types

**The problem.** A program that was not in Rust had only the command line, and so a process, a connection and a catch-up for each message. A phone cannot run that at all.

**The rule.** One UniFFI crate wraps `native::Client`, and has no rule of its own. Reading an invitation and describing a file moved from the command line into the library. Paging a search, and reading events from a position, were added there.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How events come | `events(after)` returns a page, and the caller keeps the position | A reader object can move past a page just as the foreign coroutine is cancelled, which loses it. A callback has no backpressure. Neither was built. |
| Edits and deletions | `Amended` names the record, and the app reads it again | Any member can send an edit of any message. Only the library's fold ignores those, so raw edits would let members forge each other's words in a careless app. |
| Whom to remove | Members, as `members` gives them | To the library a misspelt handle is a removal with nothing to do, and the next message would reach the person. |
| A failed removal | Blocks sending until dismissed, as in `hawser chat` | The library's default assumes that the caller awaits each removal. An app's user goes on typing. |
| The generator | `cargo install`, unoptimised, as for `wasm-bindgen` | In the workspace, every test would wait for it to be optimised. Even unoptimised it takes 3 minutes of CPU. |
| Kotlin's compiler | JetBrains' package on npm | Debian 12 has 1.3. conda-forge's 2.3.20 passed the tests, but `make test` would then need `micromamba`, which Debian 12 lacks. |

UniFFI is under MPL-2.0, the first such code in anything that we ship. It is unmodified, and only this library links it.

**What failed.** At first the device's thread woke the foreign futures itself. All tests passed, but JNA printed "could not detach thread". A Kotlin coroutine with no dispatcher, such as `suspend fun main`, goes on in the thread that wakes it,
so the app was running inside the device. While it blocked, the device stood still, and a command on the same folder failed as busy. Wake-ups now have a thread of their own, and `BindingsTest.kt` has that case.

**Figures.** `bot_speed.py` has four people ask in four groups, with half of the messages in one, and checks every answer. Three relays and all devices shared one machine, whose load average was about 100. The measured processes had priority, but the disk did not.

| Bot | Storage | Answers a second | The bot's CPU for each, µs |
|---|---|---|---|
| Awaits each `send` in turn | Disk | 99 | 3,520 |
| The same | Memory | 792 | 1,330 |
| Sends a page's answers together, woken by the device's thread | Disk | 1,435, 2,143, 1,760 | 549, 564, 580 |
| The same with the thread for wake-ups, alternately | Disk | 1,553, 2,345, 1,942 | 559, 637, 583 |
| The same | Memory | 2,698 | 660 |

Offered 1,000 a second for a minute, it answered all 60,000, with a p99 of 309 ms. That is also all that a relay allows a device by default. The shorter runs fit in its burst.

**The limit.** In the last row the interpreter's thread took about 270 µs for each answer, and the device's about 230 µs. So one interpreter could do about 3,700 a second, and reached three quarters of that. The askers share one interpreter too.

**Large inputs,** from Python, in one run each. A file of 25 MiB was queued in 0.34 s and fetched in 0.76 s. Behind 15,000 messages, reading all events took 0.52 s, the newest 50 messages 4.5 ms, and a search that found nothing 62 ms.

**A wrong guess.** We expected that Python's calls would be so slow that the bot would need a call which sends a list. It does not: the device already saves all the commands that are waiting in one transaction, and `asyncio.gather` is enough.

**Not tried.** Android, iOS and Swift. A phone would also want its key from the platform's key store, which today it can pass only as a passphrase.
