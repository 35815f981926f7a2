# The web app removed somebody whose box was not ticked

Bug: WW9

Found by: the independent test of the clients that followed `598afa08`.

**How it showed.** A file names `Ben` and `Cho`, whose handles are `ben` and `cho`. Neither box is ticked, and ticking and unticking Cho does not spare her. Adding people had the same fault.

**Cause.** The page kept the file's spelling, and compared handles exactly.

**Fix.** The core puts each chosen name into the spelling of the member or the listed person whom it selects, by the library's rule.

**Test.** "whoever a file names in any case is ticked, and can be spared", in `web/tests/members.spec.ts`, on a fast link and a slow one.
