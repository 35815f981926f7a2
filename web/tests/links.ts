// Scenes that are tried on a fast link and on a slow one.

import type { BrowserContextOptions } from "@playwright/test";
import { type Phone, test } from "./phone";
import { Uplink } from "./uplink";

type Thin = (options?: BrowserContextOptions) => Promise<Phone>;

/** In these tests `thin` makes a phone that can send so fast. */
const through = (bytesPerS: number) =>
  test.extend<{ thin: Thin }>({
    thin: ({ phone }, use) =>
      use(async (options) => {
        const uplink = Object.assign(await new Uplink().start(), { bytesPerS });
        const permissions = ["clipboard-read", "clipboard-write"];
        const it = await phone({ proxy: uplink.proxy, permissions, ...options });
        uplink.follow(it.page.context());
        it.page.context().on("close", () => uplink.stop());
        return it;
      }),
  });

export const LINKS = [
  ["a fast link", through(Infinity)],
  ["64 kbit/s", through(8000)],
] as const;
