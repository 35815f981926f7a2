# In a browser, neighbouring values share a page, and joining stays on one thread

*Measured in headless Chromium 148, on a 32-core Xeon VM that was busy with other work.*

## The problem

Joining 8,000 took 2.8 and 3.5 s against a target of 3, and 4.7 and 4.9 s once [each value was
sealed](a-browsers-seeds-are-in-a-file.md). We [had blamed](the-page-holds-a-stretch.md) the 24,000 signatures, and had
designed a pool of workers to share them. Timing each step first showed that guess to be wrong.

| One run each, ms | A value for each pair | In pages |
|---|---|---|
| Connecting, and fetching 3.9 MB | 80 | 70 |
| Checking the tree, and taking the Welcome | 1,410 | 1,230 |
| Saving 16,005 pairs | **3,260** | **260** |
| All of joining | 4,920 | 1,580 |

The engine saves each node under its own key, so that a commit writes only its path. SQLite takes that in its stride.
IndexedDB and WebCrypto cost about 0.2 ms a value between them, whatever its size.

## The choice

The browser's store puts up to 32 pairs whose keys differ only in their last five bits into one sealed value. A tree is
then 500 values, and a commit rewrites a few of 8 KB. The engine and the client know nothing of it. A value over 16 KiB
has a page to itself, or a group's cursor would rewrite its neighbour, a whole public tree, at every batch.

Joining then took 1.4 to 1.8 s in five runs, and 3.1 s in a sixth, while the machine's load average rose to 150
([all the figures](../../docs/web.md#speed)). Catching up on 500 epochs, where pages could have cost more, is as it was.

## Tried on the signatures

Checking the tree alone, four runs of each:

| | ms |
|---|---|
| As it is, with the curve's 32-bit limbs | 1,035-1,060 |
| With WebAssembly's SIMD enabled | 1,042-1,058 |
| With 64-bit limbs, whose wide products are emulated | 2,258-2,276 |

Both are compiler flags, so there is no code to keep. The pool was not built: it would save under a second here, at the
price of a second way to accept a signature. It is the next step if real phones, which we have not tried, miss the target.
