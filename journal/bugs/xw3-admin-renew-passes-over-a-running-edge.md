# `admin renew` passes over a running edge

Bug: XW3

Found by: the independent trial of a pilot at `598afa08`. What follows is of that commit.

Open: `admin renew` passes over a running edge.

- **Harm:** wrong answer. That edge stops when its certificate ends. **Takes:** plain use.
- **Steps:** move the folders to their machines and keep no copy of the keys, or let another operator certify the edge. `status` lists it. Run `admin renew`.
- **Expected:** "every node of the cluster, every edge", as its help says. **Got:** exit 0, with every relay renewed and no word of the edge. `renew east-a` says "no node is named east-a". Running `certify-edge` again does make a new folder.
- **Runs:** 3 of 3, both ways.
- **Promise:** docs/operations.md:130: "`admin renew` covers edges too".
- **Cause:** `crates/cli/src/admin/certificates.rs:92` takes edges from local folders alone, though it has the survey.
- **Rule:** a command for "every edge" uses the list that `status` shows.

**Fix.** None has been tried.

**Test.** `audit/bugs/pilot/xw3_renew_passes_over_a_running_edge.py`, expected to fail.
