# A rolling upgrade has stalled sends for 5 s

Bug: KA28

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A rolling upgrade has stalled sends for 5 s.

- **What.** A rolling upgrade once stalled sends for 5.0 s, against a promise of 3. Seven steps of 34 were over. A node that is rolled back as the upgrade is finished exits
- **Harm.** Broken promise
- **Recorded in.** `decisions/rolling-upgrades.md:24,46`
- **Evidence.** One later run had 995 ms. The miss is not explained

**Fix.** None has been tried.

**Test.** `audit/promises/rolling_upgrade.sh`, in `make promises`. `verdict.py` puts down to this bug only stalls of under 5.1 s.
