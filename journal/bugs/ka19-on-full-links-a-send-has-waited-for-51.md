# On full links, a send has waited for 51 s. That run has not been repeated since reads were paced

Bug: KA19

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: On full links, a send has waited for 51 s. That run has not been repeated since reads were paced.

- **What.** Full links break P2 and P14 on the final code. With 420 devices returning, a send waited 51 s and a removal 41 s. With the peers' traffic exempt, a send still took 54 s. It needs no surge and no lost region, so it is not PD3. N436 has left the README
- **Harm.** Broken promise, delay
- **Recorded in.** `runs/checking-the-promises-on-the-final-code.md:50-51`, `bugs/n436-…:84`
- **Evidence.** Measured at `26ec7055`. Inferred since

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
