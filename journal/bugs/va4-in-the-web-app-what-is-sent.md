# In the web app, what is sent behind large files can lose its lifetime

Bug: VA4

Found by: the independent test of the clients at `414cbc76`.

**How it showed.** What was sent behind large files reached the device seconds after Send, and so after a change of lifetime or an addition. Of too many files, some went and the rest came back.

**Cause.** The page kept a queue of its own while it read each file, which other commands did not join.

**Fix.** That queue is gone. Send hands everything to the worker at once, which reads the files in their turn among all commands. Files that cannot all be queued are turned down together, before any is read.

**Test.** "what is sent behind a slow file is not overtaken", in `web/tests/words.spec.ts`.
