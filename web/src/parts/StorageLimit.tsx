import { useState } from "react";
import { call } from "../app/device";
import type { Overview } from "../model";
import { Deliberate, Sheet } from "./Sheet";
import { attempt } from "./Toasts";

/** The least is about four times the largest file, so that a few copies fit. */
const LIMITS = [100e6, 500e6, 2e9];

const size = (bytes: number) =>
  bytes < 1e9 ? `${Math.ceil(bytes / 1e6)} MB` : `${Number((bytes / 1e9).toFixed(1))} GB`;

/** A limit that would delete something at once is confirmed first. */
export function StorageLimit({ me }: { me: Overview }) {
  const [asked, setAsked] = useState(0);
  const set = (bytes: number) => (setAsked(0), attempt(call("limit", { bytes: bytes || null })));
  const choose = (bytes: number) =>
    bytes && bytes < me.storedBytes ? setAsked(bytes) : set(bytes);
  const excess = Math.max(me.storedBytes - asked, 0);
  const takesMessages = excess > me.copiesBytes;
  return (
    <>
      <label className="item">
        <span className="lines">
          Storage limit
          <small>
            Messages and files take {size(me.storedBytes)}. Beyond the limit, copies of files are
            deleted, and then the oldest messages.
          </small>
        </span>
        <select value={me.limitBytes ?? 0} onChange={({ target }) => choose(Number(target.value))}>
          <option value={0}>None</option>
          {LIMITS.map((bytes) => (
            <option key={bytes} value={bytes}>
              {size(bytes)}
            </option>
          ))}
        </select>
      </label>
      {asked > 0 && (
        <Sheet
          title={takesMessages ? "Delete the oldest messages?" : "Delete copies of files?"}
          onClose={() => setAsked(0)}
        >
          <p>
            {takesMessages
              ? `About ${size(excess - me.copiesBytes)} of messages are deleted from this device for good, read or not, and so are all its copies of files.`
              : `At least ${size(excess)} of this device’s copies of files are deleted. Their messages stay, and a file can be downloaded again for as long as the relays keep it.`}
          </p>
          <Deliberate className="primary danger" onClick={() => set(asked)}>
            Delete
          </Deliberate>
        </Sheet>
      )}
    </>
  );
}
