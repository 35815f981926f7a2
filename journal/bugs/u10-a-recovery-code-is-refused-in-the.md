# A recovery code is refused in the forms in which people keep it

Bug: U10

Found by: the independent test of the public interfaces at `414cbc76`.

Open: A recovery code is refused in the forms in which people keep it.

**Not reached.** No fix has been tried.

**Test.** None yet.
