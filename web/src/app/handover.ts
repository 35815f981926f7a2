// What the user was writing belongs to a conversation, and so follows that into its next group.

import { useEffect } from "react";
import { trays } from "../files/trays";
import type { Overview } from "../model";
import { savedDrafts } from "./device";
import { drafts } from "./drafts";
import { redirect } from "./route";
import { useSignal } from "./signal";

export function useHandover(me: Overview | undefined) {
  const saved = useSignal(savedDrafts);
  useEffect(() => {
    for (const { id, next } of me?.groups ?? []) {
      if (next) handOver(id, next);
    }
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
