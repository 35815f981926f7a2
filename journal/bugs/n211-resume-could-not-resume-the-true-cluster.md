# `resume` could not resume the true cluster from a folder that had missed a change

Bug: N211

Found by: an independent tester of the operator's tools.

**How it showed.** On real relays, a node was removed through another copy of the folder, and the cluster was then down until its list expired. `resume` refused, and its first advice was to empty the disks, which were the only ones.
No command updates a folder from nodes that are not ready. By reading, it also never gave its word to a member that the folder did not list, and would wait for ever if that one had the best log.

**Cause.** That of [N210](n210-resume-made-a-second-cluster.md): it took the folder's listed nodes for the members.

**Fix.** It learns of the other members from the nodes, and tells them all. Its refusal first gives the command with `--not-members`.

**Tests.** `a_folder_that_missed_the_end_of_a_change_resumes_the_cluster`.
