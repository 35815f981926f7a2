# A test plaintext carries its own stamp and mark

**Problem.** A plaintext may be as short as 16 bytes and must be incompressible. From it, a recipient on another machine has to learn the
sender's counter and the scheduled instant, and a search of the relays' disks has to recognise it among gigabytes.

**Options.** A fixed marker is compressible, and leaves eight bytes for the rest. A table of everything sent has 180 million entries at peak,
and costs a cache miss for each byte searched. One AES block would do, but only the first block of a message would be recognised. None of these was built.

**Decision.** A plaintext is a chain of 64-bit words, each a keyed permutation of the one before. The first is the counter (24 bits) and
instant (40 bits), scrambled by sender and group. So any 23 bytes of any plaintext are recognised by two multiplications, and a
false alarm takes 2⁶⁴ offsets. Secrets do need a table, with a one-bit filter before it.

Besides hex and base64, the search undoes `[12, 255, …]` and `b"\x0c\xff…"`. In a Rust program the likeliest leak is a `{:?}` in a log line, and
that is neither hex nor base64.

**Measured:** 524 MB of binary files, for plaintexts and 200,000 secrets, in 0.2 s on a busy 32-core machine. Text is decoded eight ways and is slower.
