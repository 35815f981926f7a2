// Getting at the file in a message.

import { useEffect, useState } from "react";
import { call } from "../app/device";
import type { Bytes } from "../model";

/** This device's copy, which is fetched first if need be. A storage limit may drop it at any time. */
export async function obtain(group: string, position: number): Promise<Bytes> {
  for (;;) {
    const bytes = await call("copy", { position });
    if (bytes) return bytes;
    await call("fetch", { group, position });
  }
}

/** Hands a file to the browser's downloads, under a type that it will never open as a page. */
export function download(name: string, bytes: Bytes | Blob) {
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
