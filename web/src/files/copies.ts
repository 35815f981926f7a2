// Getting at the file in a message.

import { useEffect, useState } from "react";
import { call } from "../app/device";
import type { Bytes } from "../model";

/** This device's copy, which is fetched first if need be. */
export async function obtain(group: string, position: number): Promise<Bytes> {
  const copy = () => call("copy", { position });
  const bytes = (await copy()) ?? (await call("fetch", { group, position }).then(copy));
  if (!bytes) throw new Error("the message has gone");
  return bytes;
}

/** Hands a file to the browser's downloads, under a type that it will never open as a page. */
export function download(name: string, bytes: Bytes) {
  const href = URL.createObjectURL(new Blob([bytes], { type: "application/octet-stream" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** An address for a picture, which lasts while it is shown. */
export function useAddress(picture: Blob | null | undefined): string | undefined {
  const [address, setAddress] = useState<string>();
  useEffect(() => {
    if (!picture) return;
    const made = URL.createObjectURL(picture);
    setAddress(made);
    return () => (URL.revokeObjectURL(made), setAddress(undefined));
  }, [picture]);
  return address;
}
