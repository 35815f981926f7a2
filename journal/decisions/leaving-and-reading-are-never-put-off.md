# Leaving and reading are never put off for hours

**The problem.** A daily quota and an operator's suspension are both a "not now" that can last a day. Each refused every commit, and a device keeps its work in order. So they also held up a removal
([JA1](../bugs/ja1-an-admin-who-is-over-her-quota.md)), a rejoin ([JA2](../bugs/ja2-a-device-that-must-rejoin-while-its.md)), a leave ([SA5](../bugs/sa5-a-suspended-person-who-tries-to-link.md))
and a device's own revocation ([GA3](../bugs/ga3-one-message-over-the-daily-quota-holds.md)).

**The rule.** They bar what adds to a group or to history. They bar nothing that ends access, or that a device needs in order to read.

- The leader gives such a person turns that allow only removals, or only a rejoin, and takes a new device's first key packages.
- A leave or a device's own revocation does not wait for work that has been put off for 30 s or more, which no limit on a rate asks for. That work fails aloud.

**Options for a rejoin.** Only the last was built, and nothing was measured.

| Option | Why not, or why |
|---|---|
| Any number of rejoins | A rejoin can be poisoned, which is what a suspension is for |
| Hold the messages, and supply their keys after the suspension | Members cannot tell a restored phone from its thief, so they give it no earlier epochs |
| Have another member reseat the device | It needs one online, and a new kind of turn |
| Three, then one an hour, and none after a reported commit | It covers a restore or a long absence, and a poisoner gets one try |
