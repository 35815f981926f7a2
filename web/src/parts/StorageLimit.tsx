import { useState } from "react";
import { call } from "../app/device";
import type { Overview } from "../model";
import { Deliberate, Sheet } from "./Sheet";
import { attempt } from "./Toasts";

/** The least is about four times the largest file, so that no one file pushes out the history. */
const LIMITS = [100e6, 500e6, 2e9];

const size = (bytes: number) =>
  bytes < 1e9 ? `${Math.ceil(bytes / 1e6)} MB` : `${Number((bytes / 1e9).toFixed(1))} GB`;

/** A limit that would delete something at once is confirmed first. */
export function StorageLimit({ me }: { me: Overview }) {
  const [asked, setAsked] = useState(0);
  const set = (bytes: number) => (setAsked(0), attempt(call("limit", { bytes: bytes || null })));
  const choose = (bytes: number) =>
    bytes && bytes < me.storedBytes ? setAsked(bytes) : set(bytes);
  return (
    <>
      <label className="item">
        <span className="lines">
          Storage limit
          <small>
            Messages and files take {size(me.storedBytes)}. Beyond the limit, the oldest are
            deleted.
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
        <Sheet title="Delete the oldest messages?" onClose={() => setAsked(0)}>
          <p>
            About {size(me.storedBytes - asked)} of messages and files are deleted from this device
            for good, read or not.
          </p>
          <Deliberate className="primary danger" onClick={() => set(asked)}>
            Delete
          </Deliberate>
        </Sheet>
      )}
    </>
  );
}
