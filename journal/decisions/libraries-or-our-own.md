# A library replaces our code where it removes logic that can be wrong

## The problem

Five small parts did by hand what a common library does. A reading of the code counted about 950 lines in them, and expected libraries to replace most. Nobody had tried.
Whatever replaced them had to keep the metrics' names, the limits on the admin port's callers, useful errors and the reports' figures.

## What was tried

| Part | Library | Lines, without tests | Result | Chosen |
|---|---|---|---|---|
| Reading workloads | `serde`, `serde_path_to_error`, `serde-inline-default` | About the same | All 50 workloads parse to the same values. The types declare their keys, so nine lists of them are gone, and a misspelt key's error names the real ones. A value of the wrong type now gets "expected u32", and not its range | The library |
| The admin port's server | `hyper` | 30 more | Ours sent a body for `HEAD`, took a chunked body or a bad `Content-Length` for an empty one, and hung up on a malformed request in silence | The library |
| Reading `/status` and `/metrics`, in `relay --check` and the load generator | `ureq` | About the same | One client in place of two, neither of which looked at the status code. Three more crates | The library |
| Writing `/metrics` | `prometheus`, in `e38c0e85` | 36 more | The same 497 lines, but for their values | Ours |
| The checker's histogram | `hdrhistogram`, in `f1b254fe` | 4 more | The same median, p99 and maximum on four samples, three of 20 million waits, before and after saving. Saved histograms were 15 to 18% larger, and ten crates entered the lock file | Ours |
| The operator's client | Not built | | It sends a pass before TLS, dials through our own proxy code, and repeats only what failed before the order left. For that `ureq` needs a connector, a transport and a resolver of ours, on an API that it calls unversioned, to replace eight lines | Ours |

**Metrics.** Three quarters of that file is the table of names, which stays whoever writes the text. The cores count in plain integers, so that the simulator can run them, and a registry would only copy those at each scrape.
No label comes from outside, so there is nothing to escape. `prometheus-client`, the first suggestion, writes OpenMetrics: a trial gave `le="1.0"` where we have `le="1"`, which is another series.

**The histogram.** A delivery's excess over its floor can be negative, and a wait can be endless. With the library that takes two histograms, a walk over both, and an encoding, which is all that ours was.
Recording took 3 to 13 ns in either, on a busy machine that could not tell them apart.

**The server.** Each caller [has a thread, a place and a deadline](../bugs/n20-whole-requests-locked-the-operator-out.md), and the pass and the TLS handshake come before HTTP. An asynchronous port would have meant writing all that again.
So `hyper` runs on the caller's thread, over a stream that blocks and counts its bytes. That needs `half_close`, or it would read on after the request. The tests' callers never hang up, so they would show such a read.

## Wrong guesses

- That the libraries would save lines. None did: the estimate had counted tables, ranges and rules that stay in any case.
- That the order of a workload's errors did not matter. With names resolved first, a reserved name for a group was blamed on the event that used its old name. An existing test caught that.
