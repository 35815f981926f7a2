// Room that the app keeps for itself. Others can fill its storage with messages, and even deleting
// those takes a little room.

import { access } from "./seeds";

const FILE = "reserve";
const BYTES = 4 << 20;

export async function keepReserve() {
  const folder = await navigator.storage.getDirectory();
  const file = await access(await folder.getFileHandle(FILE, { create: true }));
  try {
    if (file.getSize() < BYTES && file.write(new Uint8Array(BYTES), { at: 0 }) < BYTES) {
      throw new DOMException("", "QuotaExceededError");
    }
  } finally {
    file.close();
  }
}

export async function releaseReserve() {
  await (await navigator.storage.getDirectory()).removeEntry(FILE).catch(() => {});
}
