# `admin resume` from an old copy of the folder can fork a group

Bug: K4

Found by: the review of the project's own records at `414cbc76`.

Open: `admin resume` from an old copy of the folder can fork a group.

**How it showed.** `admin resume` from a second operator's copy of the folder makes a second cluster, in which a group forks.

**Not reached.** No fix has been tried.

**Test.** [`k4_resume_from_an_old_folder.py`](../../audit/bugs/leads/k4_resume_from_an_old_folder.py), expected to fail.
