# After a rollback, a device that had only saved lost commits stopped

Bug: TK3

Found by: `audit/promises/backlogs.py rollback_of_saved_commits`, at `3a89e705`, in two runs of two. It holds on `598afa08`.

**How it showed.** A device that was far behind had fetched two commits, which a rollback of every relay then lost. It connected afterwards, and kept them. Once its backlog had expired it applied them, raised the alarm, and read nothing more in that group, though it had read nothing that was lost.

**Cause.** Logs have had [branches](../../crates/sequencer/src/continuity.rs) since that release, and only a leader can decide that a stamp's branch is lost. A node took a Follow's stamp to the leader, but not a ReadRange's. So the range was refused with "not yet" for ever, and the device never dropped what it had saved.

**Fix.** A node takes that stamp to the leader too. The operator is then told of the rollback, as by any other proof.

**A lead.** By reading, a device whose first connection after such a rollback comes when its backlog has expired applies its saved commits before it has asked about them, as it did in `598afa08`. It then stops, with the alarm. That was not run.

**Tests.** That script, and `a_range_from_a_record_of_a_lost_branch_is_refused_for_good`.
