// What the user was writing belongs to a conversation, and so follows that into its next group.

import { useEffect } from "react";
import { trays } from "../files/trays";
import type { Overview } from "../model";
import { savedDrafts } from "./device";
import { drafts } from "./drafts";
import { useSignal } from "./signal";

export function useHandover(me: Overview | undefined) {
  const saved = useSignal(savedDrafts);
  useEffect(() => {
    for (const { id, next } of me?.groups ?? []) {
      if (!next) continue;
      drafts.of(id).moveTo(drafts.of(next));
      void trays.of(id).moveTo(trays.of(next));
    }
  }, [me, saved]);
}
