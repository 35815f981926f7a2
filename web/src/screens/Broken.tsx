import { useEffect, useState } from "react";
import { start } from "../app/device";
import { hadDevice, hasVault, LOOK_MS, LOST } from "../app/eviction";
import { sentence } from "../app/words";
import { Confirm } from "../parts/Sheet";
import { Splash } from "../parts/Splash";

const FATES = {
  kept: "Nothing has been deleted.",
  evictable:
    "Nothing has been deleted so far, but this browser may delete your keys and messages if it runs short of room.",
  lost: LOST,
  unknown: "",
};

async function findFate(): Promise<keyof typeof FATES> {
  if (await hasVault()) return (await navigator.storage.persisted()) ? "kept" : "evictable";
  return hadDevice() ? "lost" : "unknown";
}

/** For a worker that has failed. It says of the device only what it has checked. */
export function Broken({ why, full }: { why: string; full?: boolean }) {
  const [fate, setFate] = useState<keyof typeof FATES>("unknown");
  useEffect(() => {
    const look = () => findFate().then(setFate, () => setFate("unknown"));
    const timer = setInterval(look, LOOK_MS);
    void look();
    return () => clearInterval(timer);
  }, []);
  // A worker that hung as the device was deleted still holds the lock.
  const again = (
    <button className="primary" onClick={() => start(fate === "lost" ? "steal" : "wait")}>
      Start again
    </button>
  );
  if (fate === "lost") {
    return (
      <Splash title="Hawser had to stop" text={LOST}>
        {again}
      </Splash>
    );
  }
  return (
    <Splash title="Hawser had to stop" text={`${sentence(why)} ${FATES[fate]}`}>
      {again}
      {full && (
        <button className="quiet" onClick={() => start("offline")}>
          Open offline, to delete messages
        </button>
      )}
      <Confirm
        className="quiet danger"
        title="Erase this device?"
        text="Do this only if starting again never works. Its keys and messages are deleted for good, and you will need a new invitation. It stays in its groups until another device of yours, or your operator, revokes it."
        verb="Erase"
        onConfirm={() => start("erase")}
      >
        Erase this device
      </Confirm>
    </Splash>
  );
}
