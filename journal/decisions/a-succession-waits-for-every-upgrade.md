# A succession under 0.1.0's rule waits for every member's upgrade

**The problem.** Release 0.1.0 wrote a rule by which anyone may remove an admin. When the last admin of such a group goes, `414cbc76` accepts one policy, which has no admin, and none after it.
Naming a successor stopped those devices, which then lost what expired ([HC5](../bugs/hc5-k19s-commit-stops-older-devices.md)). Naming none was [K19](../bugs/k19-a-group-that-0-1-0-opened.md).

**The rule.** A package of this release lists a capability that earlier ones lack. Under that rule, the leaf of any member but an admin gains it at its next change of key. In a group with no admin, an upgraded device makes that at once. If every leaf that stays has it, the successor is named at once. Otherwise the commit sets the policy that `414cbc76` expects.
Each member that sees this remembers who could post, and the closure if that names successors. When the last older leaf has gone, it asks to name the successor and restore the rule on posts.

Members accept that commit in any group that has no admin, as newcomers must reach the same verdict. The successor must be the person of longest standing, or one that a closure by the authority names.
The relays take it only after a deferral. They note one by logging the successor's rule on removals in their own copy of the policy, so their format is as it was.

**Options.** Only the chosen one was built.

| Option | Why not |
|---|---|
| Have an admin replace the rule in more cases | An admin who is off-boarded before her upgrade signs nothing |
| Mark the deferral in the group context or the roll | `414cbc76` demands those byte for byte |
| Let a Turn say that a successor is due | It would end K19's last case, but a relay alone could then give an admin to a group that was founded without |
| Let members accept it with no check by the relays | So could one member alone |

**A wrong guess.** The first version left posting open to anyone after the succession, which K19's script forbids.
It also gave every leaf a new capability. Those two bytes gave two timed scenes of the simulator another course, in which they missed their bounds. Ordinary groups now have the bytes that they had.
The misses are faults that were there before. One is of the kind of N613. In the other a region of five busy relays hangs, and at `7e323b39` three of 20 seeds stall a send for longer than its 6.8 s.

**What it gives up.** A member and a captured relay together can give an admin to a group that the library founded without. Any member of such a group could already remove all the others.
During a deferral a member can remove those of longer standing, as it could before the admin went. A hostile one that commits first can leave out the closure, cite another person's, or choose the rule on posts.
