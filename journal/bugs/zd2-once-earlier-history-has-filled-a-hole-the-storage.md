# Once earlier history has filled a hole, the storage limit deletes newer messages before older ones

Bug: ZD2

Found by: the independent test of [the rules of earlier history](../decisions/history-carries-all-that-is-shown.md), before any release had them.

**How it showed.** A laptop had been out of a group, and was given what it had missed. Its limit then took those messages, and another group's, and kept the oldest.

**Cause.** A group lost its entries in order of position, and what fills a hole lies below the floor.

**Fix.** A group's earlier history and the rest of it each lose entries from their own start, the older first. Each has a gap of its own.

**Tests.** `the_limit_takes_the_oldest_although_a_hole_has_been_filled` on both stores, and `audit/bugs/run.py BIN ZD2`.
