// The beginning that many tests share.

import { expect } from "@playwright/test";
import type { Harbor } from "./harbor";
import type { Phone } from "./phone";

export const GROUP = "Night shift";

export const box = (who: Phone) => who.page.getByRole("textbox", { name: "Message" });
export const button = (who: Phone, name: string) =>
  who.page.getByRole("button", { name, exact: true });

/** Ada has accepted the group of Eve, who uses the command line, and is in its chat. */
export async function begin(harbor: Harbor, browser: Phone) {
  const eve = await harbor.member("eve");
  const ada = await browser.join(await harbor.invite("ada"));
  await eve(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await ada.tap("Accept");
  await expect(ada.page.getByRole("region", { name: "Request" })).toHaveCount(0);
  /** The messages, as Eve has them. */
  const said = () => eve(["search", GROUP]);
  const lifetimes = async () =>
    (await eve(["read", GROUP, "--all"])).flatMap((it) =>
      it.kind === "message" ? [it.lifetime_s] : [],
    );
  return { eve, ada, said, lifetimes };
}
