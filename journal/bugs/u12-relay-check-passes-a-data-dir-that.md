# `relay --check` passes a `data_dir` that links to an unmounted volume

Bug: U12

Found by: the independent test of the public interfaces at `414cbc76`.

Open: `relay --check` passes a `data_dir` that links to an unmounted volume.

**Not reached.** No fix has been tried.

**Test.** None yet.
