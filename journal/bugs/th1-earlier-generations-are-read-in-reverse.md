# A conversation's earlier groups were read in reverse

Bug: TH1

Found by: [the check of the fixes to people's data](../runs/the-fixes-to-restarts-people-and-edges-were-checked.md), as a lead.

**How it showed.** Ben writes to Ana, and twice leaves and begins again. On a phone that restores her backup, `read @ben --after 0` prints his three messages newest first. A linked device did so for the first two, or for all three.

**Cause.** A device numbers groups as their first earlier messages come, and lists them in that order. Parcels went in the order of the groups' ids, and a later generation's id is the lower.

**Fix.** A conversation's groups go oldest first, and one keeps its turn until it has sent messages. Positions never move, so a group that comes only in a later restore or share still follows those that came before.

**Test.** `audit/bugs/device/th1_earlier_generations_are_read_in_reverse.py`.
