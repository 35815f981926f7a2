# `declare-dead --skip-wait` never releases a cold start

Bug: S3

Found by: the independent test of the operator's tools at `414cbc76`.

Open: `declare-dead --skip-wait` never releases a cold start.

**How it showed.** `declare-dead --skip-wait` withdraws its own order, so it never releases a cold start.

**Not reached.** No fix has been tried.

**Test.** [`s3_declare_dead_with_skip_wait_hangs.py`](../../audit/bugs/operator/s3_declare_dead_with_skip_wait_hangs.py), expected to fail.
