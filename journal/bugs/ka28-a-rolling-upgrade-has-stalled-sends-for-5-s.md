# A rolling upgrade has stalled sends for 5 s

Bug: KA28

Found by: the review of the journal at `598afa08`.

Open: A rolling upgrade has once stalled sends for 5 s, on a busy machine.

**How it showed.** One run of `audit/promises/rolling_upgrade.py` stalled sends for 5.0 s, against a promise of 3, with 7 of 34 steps over that. Its machine had a load average of up to 109 on 32 cores. The miss is not explained.

**What has been tried.**

| Run | Longest stall |
|---|---|
| A later run of that script | 995 ms |
| Two runs of [a real upgrade from `598afa08`](../../audit/bugs/pilot/rolling_upgrade_from_598afa08.py), with nine relays, three edges, a kill and a rollback, and 114,585 sends | 1.7 s |
| The first seed again, beside a control that took no step, at a load average of 197 | Both stalled for over a minute, and failed the checkers. The control's load generator was itself 31 s late at p99, and was an older build than the relays. So this shows nothing about upgrades |
| Seed 914767402 with this release, at a load average of 157 | 833 ms. The two steps that do nothing had 342 and 343 |
| On four cores beside twelve spinning programs, at a load average of 215 | Over a minute, and it did not drain. The phones were 39 s late, and the first step that does nothing had 18 s, so this too shows nothing about upgrades |

**Next.** Run that seed and that control on an idle machine, and then with the processor shared out. Nothing has been changed.

**Test.** That script, which has not shown it again. So none is expected to fail.
