import { CloudOff, HardDrive, ShieldAlert, ShieldX, TriangleAlert } from "lucide-react";
import { useEffect, useState } from "react";
import { call, start, useStanding } from "../app/device";
import { HOW_TO_UPDATE, sentence } from "../app/words";
import type { Overview, Summary } from "../model";
import { attempt } from "./Toasts";

/** A change of relay is usually over before this. */
const GRACE_MS = 1000;

/** Announces new devices, and says if this one is cut off, waiting for room or catching up. */
export function Connection({ me, groups }: { me: Overview; groups: Summary[] }) {
  const [offline, setOffline] = useState(false);
  const standing = useStanding();
  useEffect(() => {
    const timer = setTimeout(() => setOffline(!me.relay), me.relay ? 0 : GRACE_MS);
    return () => clearTimeout(timer);
  }, [me.relay]);
  const sum = (part: 0 | 1) => groups.reduce((sum, it) => sum + (it.backlog?.[part] ?? 0), 0);
  return (
    <div role="status" className="connection">
      {me.announcements.map(({ device }) => (
        <p key={device} className="banner alarm">
          <ShieldAlert size={18} />
          <span>
            {device
              ? `A new device, ${device.slice(0, 8)}, has joined your account.`
              : "The relays have changed the past of your list of devices."}{" "}
            <a href="#/devices">Check your devices</a>
          </span>
          <button className="quiet" onClick={() => attempt(call("dismiss", { device }))}>
            Dismiss
          </button>
        </p>
      ))}
      {me.passedOver && (
        <p className="banner">
          <TriangleAlert size={18} />
          <span>
            A later invitation of yours was used first, so this device joins your present groups
            only when that one connects, or somebody who may add people. Or add it under “You and
            your devices” on another.
          </span>
          <button className="quiet" onClick={() => attempt(call("dismissPassedOver", {}))}>
            Dismiss
          </button>
        </p>
      )}
      {me.nameRefusal !== null && (
        <p className="banner">
          <TriangleAlert size={18} />
          <span>Your name was not changed. {sentence(me.nameRefusal)}</span>
          <button className="quiet" onClick={() => attempt(call("dismissName", {}))}>
            Dismiss
          </button>
        </p>
      )}
      {me.rejection ? (
        <p className="banner alarm">
          <ShieldX size={18} /> This device can no longer connect. {sentence(me.rejection)}
          {me.forgotten && " Ask your operator for a new invitation, and open it here."}
        </p>
      ) : me.versionMismatch ? (
        <p className="banner">
          <CloudOff size={18} /> {sentence(me.versionMismatch)} What you write will be sent then.{" "}
          {HOW_TO_UPDATE}
        </p>
      ) : standing.is === "running" && standing.offline ? (
        <p className="banner">
          <HardDrive size={18} />
          <span>
            You are offline to make room. A group’s details let you delete its messages, or leave
            it.
          </span>
          <button className="quiet" onClick={() => start()}>
            Go online
          </button>
        </p>
      ) : offline ? (
        <p className="banner">
          <CloudOff size={18} /> Offline. What you write will be sent later.
        </p>
      ) : me.relaysFull ? (
        <p className="banner">
          <HardDrive size={18} /> The servers are full. What you write is kept here, and will be
          sent when there is room.
        </p>
      ) : (
        sum(1) > 0 && (
          <p className="banner calm">
            Catching up <progress aria-label="Catching up" value={sum(0)} max={sum(1)} />
          </p>
        )
      )}
    </div>
  );
}
