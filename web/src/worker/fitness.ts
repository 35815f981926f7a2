// Whether this browser can hold a device. Each feature is tried, as a private window has them all,
// and refuses their use.

/** Its message tells the user what to do. */
export class Unfit extends Error {}
/** Firefox on a full disk refuses storage much as a private window does. */
export class StorageRefused extends Unfit {}

export async function checkFitness() {
  if (!isSecureContext) throw new Unfit("It must be opened at an https:// address.");
  const { locks, storage } = navigator;
  if (
    !locks ||
    !storage?.getDirectory ||
    !("createSyncAccessHandle" in FileSystemFileHandle.prototype)
  ) {
    throw new Unfit("This browser cannot store keys safely, so try a newer one.");
  }
  if (typeof WebAssembly === "undefined") {
    throw new Unfit(
      "This browser has WebAssembly turned off, as in Lockdown Mode. Allow it for this site.",
    );
  }
  try {
    await Promise.all([storage.getDirectory(), locks.query(), indexedDB.databases?.()]);
  } catch (error) {
    // The app has another way out of that.
    if ((error as Error).name === "QuotaExceededError") throw error;
    throw new StorageRefused(
      "This window cannot store your keys. Use one that is not private, and let this site store cookies and data.",
    );
  }
}
