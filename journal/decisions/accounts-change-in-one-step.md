# An account changes in one step

**The problem.** Two changes to a device list depended on a second step that might never come, or on a reading that might be stale: [a recovery](../bugs/j8-a-recovery-code-can-be-used-up.md), and
[the choice of a serial](../bugs/j9-two-invitations-for-one-person-that-are.md).

**The rule.** Whoever asks signs over the list as it stands. The log takes the whole change if it still fits, and otherwise none of it, and the asker signs again (`Account::admit`).
Only a new kind of log entry is judged so. Stored lists and old logs replay by the rules that they were written under.

**Options for a recovery.** Only the third was built, and nothing was measured.

| Option | Why not, or why |
|---|---|
| Refuse replaced devices at the gateways | Their leaves stay in every group, so a captured relay could go on serving the thief |
| Let the enrolment itself be the warrant | Members would need a new kind of evidence and a new commit rule, and it names no device |
| The relay names the earlier devices, and the new phone signs ordinary revocations before it is enrolled | No member's rule changes. A relay that names the wrong devices can only remove that account's own, as it can by claiming an expiry |

A thief can outdate a signed recovery by linking or revoking a device in that round trip. Each link draws on the list's allowance, so he runs out. A recovery has a place of its own among the entries in flight, as a revocation has.
