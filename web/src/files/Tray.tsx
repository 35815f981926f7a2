// Files that are chosen, pasted or dropped, and wait to be sent.

import { FileText, Paperclip, X } from "lucide-react";
import { useEffect, useState } from "react";
import { size } from "../app/words";
import { attempt } from "../parts/Toasts";
import { useAddress } from "./copies";
import { type Prepared, prepare } from "./prepare";

export function useTray() {
  const [files, setFiles] = useState<Prepared[]>([]);
  const [preparing, setPreparing] = useState(0);
  const add = async (list: FileList) => {
    const chosen = [...list];
    setPreparing((count) => count + 1);
    for (const file of chosen) {
      await attempt(prepare(file).then((it) => setFiles((files) => [...files, it])));
    }
    setPreparing((count) => count - 1);
  };
  useEffect(() => {
    const take = (event: Event, data: DataTransfer | null) => {
      // Words that are copied from a document may come with a picture of themselves.
      if (!data?.types.includes("Files") || data.types.includes("text/rtf")) return;
      event.preventDefault();
      if (event.type !== "dragover") void add(data.files);
    };
    const stop = new AbortController();
    addEventListener("paste", (event) => take(event, event.clipboardData), stop);
    for (const type of ["dragover", "drop"] as const) {
      addEventListener(type, (event) => take(event, event.dataTransfer), stop);
    }
    return () => stop.abort();
  }, []);
  return { files, setFiles, add, preparing: preparing > 0 };
}

type Props = ReturnType<typeof useTray>;

export function Attach({ add }: Props) {
  return (
    <label className="icon attach" title="Attach photos or files">
      <Paperclip size={22} />
      <input
        type="file"
        multiple
        className="unseen"
        aria-label="Attach photos or files"
        onChange={({ target }) => (void add(target.files!), (target.value = ""))}
      />
    </label>
  );
}

export function Tray({ files, setFiles, preparing }: Props) {
  return (
    <div className="tray" role="status">
      {files.map((file, index) => (
        <Waiting key={index} file={file} onRemove={() => setFiles(files.toSpliced(index, 1))} />
      ))}
      {preparing && <progress aria-label="Preparing" />}
    </div>
  );
}

function Waiting({ file, onRemove }: { file: Prepared; onRemove: () => void }) {
  const address = useAddress(file.photo && file.content);
  const untouched = /^(image|video)\//.test(file.mediaType) && " · May say where it was taken";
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
