# An even list resumed on disks that it knew to be empty

Bug: GC3

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** Two of four relays lost their disks, and three resumed without the only true log. That is more than the promised minority, but the cluster used to wait and lose nothing.

**Cause.** The rule took at most a minority to be damaged, although two nodes reported that they were.

**Fix.** That part of [R21's fix](r21-a-restart-stops-a-bare-majority.md) is undone. Another attempt must count the damage that is reported.

**Test.** [`gc3_an_even_list_resumes_on_known_empty_disks.py`](../../audit/bugs/votes/gc3_an_even_list_resumes_on_known_empty_disks.py).
