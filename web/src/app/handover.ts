// What the user was writing belongs to a conversation, and so follows that into its next group.

import { useEffect } from "react";
import { trays } from "../files/trays";
import type { Overview } from "../model";
import { call, savedDrafts } from "./device";
import { drafts } from "./drafts";
import { redirect } from "./route";
import { useSignal } from "./signal";

export const hasDraft = (group: string) =>
  drafts.of(group).typed.get() !== "" || trays.of(group).shown.get().length > 0;

/** It goes by the drafts, as a group that has given way may be in no list. */
export function useHandover(me: Overview | undefined) {
  const saved = useSignal(savedDrafts);
  useEffect(() => {
    const groups = [...new Set([...drafts.groups(), ...trays.groups()])].filter(hasDraft);
    if (!me || groups.length === 0) return;
    const move = (moves: [string, string][]) => moves.forEach((it) => handOver(...it));
    call("onward", { groups }).then(move, console.warn);
  }, [me, saved]);
}

/** Follows a direct conversation that was begun with no signal, and has gone on under another id. */
export function useMove(shown: string, actual: string | undefined) {
  useEffect(() => {
    if (!actual || actual === shown) return;
    handOver(shown, actual);
    redirect(`group/${actual}`);
  }, [actual]);
}

function handOver(from: string, to: string) {
  drafts.of(from).moveTo(drafts.of(to));
  void trays.of(from).moveTo(trays.of(to));
}
