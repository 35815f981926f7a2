import { useEffect, useRef, useState } from "react";
import { encode } from "uqr";

const GLANCE_MS = 200;
/** The most that the largest code holds. */
const QR_BYTES = 2953;

export function Qr({ text, label }: { text: string; label: string }) {
  if (text.length > QR_BYTES) return <p>This invitation is too long for a QR code.</p>;
  const { data, size } = encode(text, { border: 4 });
  const squares = data.flatMap((row, y) =>
    row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : "")),
  );
  return (
    <svg
      className="qr"
      role="img"
      aria-label={label}
      viewBox={`0 0 ${size} ${size}`}
      shapeRendering="crispEdges"
    >
      <path d={squares.join("")} />
    </svg>
  );
}

/** Shows the camera, and reports each QR code that it sees. */
export function Scanner({ onRead }: { onRead: (text: string) => void }) {
  const video = useRef<HTMLVideoElement>(null);
  const [refused, setRefused] = useState(false);
  useEffect(() => {
    let wanted = true;
    watch(video.current!, () => wanted, onRead).catch(() => setRefused(true));
    return () => void (wanted = false);
  }, []);
  if (refused) return <p role="alert">The camera cannot be used. Paste the invitation instead.</p>;
  return <video ref={video} className="qr" muted playsInline autoPlay aria-label="Camera" />;
}

async function watch(video: HTMLVideoElement, wanted: () => boolean, read: (text: string) => void) {
  const { default: decode } = await import("jsqr");
  const camera = { facingMode: "environment", width: { ideal: 1280 } };
  const stream = await navigator.mediaDevices.getUserMedia({ video: camera });
  const canvas = document.createElement("canvas");
  const context = canvas.getContext("2d", { willReadFrequently: true })!;
  video.srcObject = stream;
  try {
    for (; wanted(); await new Promise((wake) => setTimeout(wake, GLANCE_MS))) {
      const [width, height] = [video.videoWidth, video.videoHeight];
      if (width === 0) continue;
      Object.assign(canvas, { width, height });
      context.drawImage(video, 0, 0);
      const found = decode(context.getImageData(0, 0, width, height).data, width, height);
      if (found) read(found.data);
    }
  } finally {
    stream.getTracks().forEach((track) => track.stop());
  }
}
