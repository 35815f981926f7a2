# The fixes to clocks, rosters and restarts did not land

[The patch](../tried/clocks-rosters-and-restarts.patch), against `80999f21`, is for XK1, XK2, XU8, XC2, XW1, XO1 to XO3, XO7, XO8, XO11, XO14, XO15, BR1 to BR3, KA8, KA20 and ZC6. It has their tests and entries. All are still open.

**Why.** Two tests fail with it, in `upgrades::backups`. In `598afa08`'s fixture an admin has a linked tablet that never had the group, and the restart now waits for it. The other 616 tests on real relays pass. The browser's and the bindings' tests have not run with it.

**An independent test of the patch found six bugs,** whose scripts it has.

| Id | What happens | In the patch |
|---|---|---|
| ZH1 | A queued removal releases messages that were held from somebody whom a restart brought back | Fixed, with no new tester |
| ZH4 | A moment of a wrong clock under `hawser start` ends all invitations | Fixed, with no new tester |
| ZH5 | `hawser start` on a folder of 0.2.0 dates messages early | Open, and caused by it |
| ZH2, ZH3, ZH6 | XO1, ZC6 and XW1 each have a case left | Open |

**Before it lands,** XO2, BR1, ZC6, KA8 and XK1 need lines in the README for what their entries say is left. XO3's script tries three times where it tried twice, and must be made as strict as it was.
