# A long history stops the web app

Bug: H16

Open: The web app holds its whole history in memory, so a member of an accepted group who sends hundreds of megabytes of text can keep it from starting on a phone.

**How it showed.** With the renderer limited to 1 GiB, the page crashed at every start after one member had sent 260 MB of long messages.

**Cause.** Each start decrypts the whole timeline and copies it into WebAssembly, where `Conversation` keeps every text. Nothing trims it.

**Tests.** "one member's long messages do not keep a phone from starting", in `web/tests/hostile.spec.ts`, is expected to fail. It used to limit the renderer's memory. It now counts the bytes that
a start decrypts after 33 MB of messages, and allows 8 MB.
