// Files that are chosen, pasted or dropped, and wait to be sent.

import { FileText, Paperclip, X } from "lucide-react";
import { useEffect } from "react";
import { useSignal } from "../app/signal";
import { size } from "../app/words";
import { useAddress } from "./copies";
import type { Prepared } from "./prepare";
import type { Files } from "./trays";

/** Puts what is pasted or dropped anywhere on the page in this tray. */
export function useDrops(tray: Files) {
  useEffect(() => {
    const take = (event: Event, data: DataTransfer | null) => {
      // Words that are copied from a document may come with a picture of themselves.
      if (!data?.types.includes("Files") || data.types.includes("text/rtf")) return;
      event.preventDefault();
      if (event.type !== "dragover") void tray.add(data.files);
    };
    const stop = new AbortController();
    addEventListener("paste", (event) => take(event, event.clipboardData), stop);
    for (const type of ["dragover", "drop"] as const) {
      addEventListener(type, (event) => take(event, event.dataTransfer), stop);
    }
    return () => stop.abort();
  }, [tray]);
}

export function Attach({ tray }: { tray: Files }) {
  return (
    <label className="icon attach" title="Attach photos or files">
      <Paperclip size={22} />
      <input
        type="file"
        multiple
        className="unseen"
        aria-label="Attach photos or files"
        onChange={({ target }) => (void tray.add(target.files!), (target.value = ""))}
      />
    </label>
  );
}

export function Tray({ tray }: { tray: Files }) {
  const [files, preparing] = [useSignal(tray.shown), useSignal(tray.preparing) > 0];
  return (
    <div className="tray" role="status">
      {files.map((file) => (
        <Waiting key={file.key} file={file} onRemove={() => tray.remove(file)} />
      ))}
      {preparing && <progress aria-label="Preparing" />}
    </div>
  );
}

function Waiting({ file, onRemove }: { file: Prepared; onRemove: () => void }) {
  const address = useAddress(file.photo && file.content);
  const untouched = file.mayLocate && " · May say where it was taken";
  return (
    <div className="file">
      {address ? <img src={address} alt="" /> : <FileText size={28} strokeWidth={1.5} />}
      <span className="lines">
        <bdi>{file.name}</bdi>
        <small>
          {size(file.content.size)}
          {file.photo ? " · No location is sent" : untouched}
        </small>
      </span>
      <button className="icon" aria-label={`Do not send ${file.name}`} onClick={onRemove}>
        <X size={18} />
      </button>
    </div>
  );
}
