# A group's name is resolved by stale names

Bug: J10, V19, F20

Found by: the independent test of the record against every promise at `414cbc76`.

Open: A group's name is resolved by stale names, so a message can go to the wrong group.

**How it showed.** An online `send` or `remove` goes by a name that the group lost days ago, and acts in the wrong group.

**Tried.** A fix is [written but not merged](../runs/the-first-fixes-after-414cbc76.md).

**Test.** [`v19_a_name_picks_the_wrong_group.py`](../../audit/bugs/device/v19_a_name_picks_the_wrong_group.py) and [`f20_a_name_picks_a_strangers_group.py`](../../audit/bugs/leads/f20_a_name_picks_a_strangers_group.py) and [`j10_stale_name_picks_the_wrong_group.py`](../../audit/bugs/record/j10_stale_name_picks_the_wrong_group.py), expected to fail.
