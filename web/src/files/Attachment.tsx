// A photo or a file in a message. A photo's frame has its size from the start, so that nothing moves
// when the picture comes.
//
// One that is to disappear counts as shown once its picture is on the screen, or it has been downloaded.

import { Download, FileText, RotateCw, X } from "lucide-react";
import { type ReactNode, useEffect, useMemo, useRef, useState } from "react";
import { call } from "../app/device";
import { isPhoto, sentence, size } from "../app/words";
import type { Enclosure, Progress } from "../model";
import { Sheet } from "../parts/Sheet";
import { Shown } from "../parts/Shown";
import { attempt } from "../parts/Toasts";
import { download, obtain, useAddress } from "./copies";
import { asPicture } from "./picture";

/** A larger photo waits to be asked for. */
const EAGER_BYTES = 3 * 2 ** 20;
/** So does one with more pixels, as each takes four bytes to decode however small the file is. */
const EAGER_PIXELS = 13e6;
const PHOTO_PIXELS = 52e6;
const THUMBNAIL_PIXELS = 512 * 512;

interface Props {
  group: string;
  position: number;
  file: Enclosure;
  progress: Progress;
  unshown: boolean;
}

export function Attachment({ group, position, file, progress, unshown }: Props) {
  /** `null` once it has proved to be no picture. */
  const [picture, setPicture] = useState<Blob | null | undefined>(isPhoto(file) ? undefined : null);
  const [busy, setBusy] = useState(false);
  const [failure, setFailure] = useState("");
  const [viewing, setViewing] = useState(false);
  const [isDrawn, setIsDrawn] = useState(false);
  const cancelled = useRef(false);
  const frame = useRef<HTMLDivElement>(null);
  const address = useAddress(picture);

  const get = async (asked: boolean) => {
    (setBusy(true), setFailure(""), (cancelled.current = false));
    try {
      const eager = asked || file.size <= EAGER_BYTES;
      const bytes = await (eager ? obtain(group, position) : call("copy", { position }));
      if (bytes && picture === null) {
        download(file.name, bytes);
        await call("shown", { group, position });
      } else if (bytes) {
        const photo = asPicture(bytes, PHOTO_PIXELS);
        if (asked || !photo || asPicture(bytes, EAGER_PIXELS)) setPicture(photo);
      }
    } catch (error) {
      if (!cancelled.current) setFailure(sentence((error as Error).message));
    }
    setBusy(false);
  };
  const cancel = () => ((cancelled.current = true), attempt(call("cancelFetch", { position })));
  useEffect(() => {
    if (picture === null) return;
    const watch = new IntersectionObserver((sightings) => {
      if (sightings.some((it) => it.isIntersecting)) (watch.disconnect(), void get(false));
    });
    watch.observe(frame.current!);
    return () => watch.disconnect();
  }, []);

  const control = (
    <button
      className="icon"
      aria-label={`${busy ? "Stop downloading" : "Download"} ${file.name}`}
      onClick={() => (busy ? cancel() : get(true))}
    >
      {busy ? <X /> : failure ? <RotateCw /> : <Download />}
    </button>
  );
  const save = () => attempt(obtain(group, position).then((bytes) => download(file.name, bytes)));
  return (
    <div ref={frame}>
      <Cover file={file} photo={picture !== null} progress={busy && progress}>
        {address ? (
          <button className="picture" onClick={() => setViewing(true)}>
            <img
              src={address}
              alt={`Photo: ${file.name}`}
              decoding="async"
              onLoad={() => setIsDrawn(true)}
              onError={() => setPicture(null)}
            />
          </button>
        ) : (
          control
        )}
      </Cover>
      {unshown && isDrawn && <Shown {...{ group, position }} />}
      {failure && (
        <small className="trouble" role="alert">
          {failure}
        </small>
      )}
      {viewing && (
        <Sheet
          title={file.name}
          className={file.height > 3 * file.width ? "viewer long" : "viewer"}
          onClose={() => setViewing(false)}
        >
          <img src={address} alt="" />
          <button onClick={save}>
            <Download size={18} /> Save, {size(file.size)}
          </button>
        </Sheet>
      )}
    </div>
  );
}

export const thumbnailOf = (file: Enclosure) =>
  Uint8Array.from(atob(file.thumbnail ?? ""), (it) => it.charCodeAt(0));

interface Looks {
  file: Enclosure;
  photo?: boolean;
  progress?: Progress | false;
  children?: ReactNode;
}

/** What a message itself says of its file. */
export function Cover({ file, photo = isPhoto(file), progress, children }: Looks) {
  const thumbnail = useAddress(
    useMemo(() => asPicture(thumbnailOf(file), THUMBNAIL_PIXELS), [file.thumbnail]),
  );
  const bar = progress && <progress aria-label={file.name} value={progress[0]} max={progress[1]} />;
  if (photo) {
    const shape = file.width && file.height ? file.width / file.height : 4 / 3;
    return (
      <div className="photo" style={{ aspectRatio: Math.min(Math.max(shape, 0.75), 2.4) }}>
        {thumbnail && <img src={thumbnail} alt="" />}
        {children}
        {bar}
      </div>
    );
  }
  return (
    <div className="file">
      <FileText size={28} strokeWidth={1.5} />
      <span className="lines">
        <bdi>{file.name}</bdi>
        <small>{progress ? `${size(progress[0])} of ${size(progress[1])}` : size(file.size)}</small>
      </span>
      {children}
      {bar}
    </div>
  );
}
