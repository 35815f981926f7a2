# Two kinds of command that worked in 0.1.0 exit with 2

Bug: B9

Found by: the independent test of upgrades at `414cbc76`.

Open: Two kinds of command that worked in 0.1.0 exit with 2.

**How it showed.** Commands that worked under 0.1.0 fail after the upgrade, and the changelog gives no step.

**Not reached.** No fix has been tried.

**Test.** [`b9_scripts_of_0_1_0.py`](../../audit/bugs/upgrade/b9_scripts_of_0_1_0.py), expected to fail.
