// Files that are chosen, pasted or dropped, and wait to be sent.

import { FileText, Paperclip, X } from "lucide-react";
import { useEffect } from "react";
import { useSignal } from "../app/signal";
import { size } from "../app/words";
import { useAddress } from "./copies";
import type { Prepared } from "./prepare";
import type { Files } from "./trays";

/**
 * Whether these are words that come with a picture of themselves, as from a spreadsheet. A copied
 * picture may come with words too, but those only give its name or its address.
 */
function isWords(data: DataTransfer) {
  const files = [...data.files];
  const isOnPage = /<img\b/i.test(data.getData("text/html"));
  const isLabel = (line: string) =>
    /^file:/.test(line) ||
    (isOnPage && /^(https?|blob|data):\S+$/.test(line)) ||
    files.some(({ name }) => name === line.split(/[/\\]/).at(-1));
  const lines = data
    .getData("text/plain")
    .split("\n")
    .map((it) => it.trim());
  return (
    files.every((it) => it.type.startsWith("image/")) && lines.some((it) => it && !isLabel(it))
  );
}

/** Puts what is pasted or dropped anywhere on the page in this tray. */
export function useDrops(tray: Files) {
  useEffect(() => {
    const take = (event: Event, data: DataTransfer | null) => {
      if (!data?.types.includes("Files")) return;
      // A browser would open a file that is dropped where no words can go.
      const takesWords = event.type === "paste" || event.target instanceof HTMLTextAreaElement;
      if (takesWords && isWords(data)) return;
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
