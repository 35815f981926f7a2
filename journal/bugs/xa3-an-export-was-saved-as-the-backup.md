# The web app saved an export as the backup

Bug: XA3, XF7

Found by: the independent review of assumptions about libraries and formats, and the test of the web app, at `598afa08`.

**How it showed.** An export was begun while a backup ran. The one file that came was named as the backup, and held the chat in plain text. At other times the backup was dropped, and a job's error never showed once its sheet was closed.

**Cause.** The device has one slot for a job. Beginning one overwrote it, and later calls named no job, so the backup's loop finished the export.

**Fix.** The page [numbers its jobs, and runs them in turn](../../web/src/app/jobs.ts). The worker refuses a step for any but the job in its slot. An outcome whose sheet has closed is a banner until it is dismissed, as the next job's toast would replace a toast.

**Test.** "an export waits for a backup, and a closed sheet hides no outcome" in [`earlier.spec.ts`](../../web/tests/earlier.spec.ts).
