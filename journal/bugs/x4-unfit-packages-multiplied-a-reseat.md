# One member's key packages made every reseat outlast its lease

Bug: X4

Found by: the independent review of `48cb672` (keys).

**How it showed.** Each of 62 spare devices stocked a last resort whose leaf key was the present leaf key of the device before it. In a group of 1,000, the
reseat then took 14 s instead of 1.2 s, against a lease of 2.1 s. Each honest reseater would be overtaken by the next.

**The cause.** The reseater builds its commit, leaves out the members whose packages were refused, and builds again. A member that is left out keeps its leaf,
whose key then made the next package a duplicate. So each build found only one more.

**The fix.** Before each build, the reseater follows such chains to their end by lookups in the tree alone. It drops each package whose key an earlier one has,
or a node that no remaining removal would blank. So the first build finds every package that is invalid in itself, and the second is refused nothing.
Dropping every package whose key is anywhere in the tree would be simpler. It would also let one device keep out a member for each node of its path, and so make X5 worse.

**The cost.** One lookup in the tree's index for each package and build.

**The test.** `unfit_packages_do_not_multiply_the_work_of_a_reseat`. It used to allow four times the control's running time. It now counts the key packages that
are checked, and allows six for each member, which is what two builds and four judgements take.
The change was checked independently. The attack is the same, and the bound is the control's own work, where it used to be four times that.
