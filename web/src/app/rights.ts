// What to offer a person. The relays and the other members are what enforce it.

import type { Group, Overview, Rule } from "../model";

export const isIn = (group: Group) =>
  group.status !== "removed" && !group.leaving && group.direct !== "ended";

/** Whether the user's leave is still on this device. */
export const isLeaveQueued = (group: Group) =>
  group.status !== "removed" && group.leaving && !group.departed;

export const isAdmin = (me: Overview, group: Group) =>
  isIn(group) && (group.policy?.admins.includes(me.person) ?? false);

export const may = (me: Overview, group: Group, rule: Rule) =>
  isIn(group) && !group.leftOut && (!group.policy?.adminsOnly[rule] || isAdmin(me, group));
