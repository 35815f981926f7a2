// Not a test: it takes the pictures in docs/. Run it with `make pictures`.

import { scene } from "./scene";
import { test } from "./phone";

const GROUP = "Night shift";

test("the README's pictures", async ({ harbor, phone, browser }) => {
  const [bram, chidi] = await Promise.all(
    ["bram", "chidi", "dana", "emre"].map((it) => harbor.member(it)),
  );
  const ada = await (await phone()).join(await harbor.invite("ada"));
  const sam = await (
    await phone({ deviceScaleFactor: 2, locale: "en-GB" })
  ).join(await harbor.invite("sam"));
  const photo = await scene(ada.page);
  const attach = (name: string, mimeType: string, buffer: Buffer) =>
    ada.page.getByLabel("Attach photos or files").setInputFiles({ name, mimeType, buffer });

  for (const [name, ...lines] of [
    ["Five-a-side", "We are one short for Sunday"],
    ["Safety reps", "The new harnesses have come", "They are in the stores"],
    ["Harborline notices", "The members' meeting is on Thursday at seven"],
    ["Lashers", "Bay 12 is clear. Tea in twenty minutes"],
    ["Crane crew", "Crane 3 is down until midnight", "@sam, can you take crane 2?"],
  ]) {
    await (name.length % 2 ? bram : chidi)(["create", name, "sam", "ada"]);
    await (name.length % 2 ? bram : chidi)(["send", name], lines.join("\n"));
  }
  await sam.manage("Five-a-side");
  await sam.page.getByRole("switch", { name: "Mute" }).click();
  await sam.visit("Lashers");
  await sam.sees("Today");
  await bram(["create", GROUP]);
  await bram(["topic", GROUP, "Berths 3 to 6, ten until six"]);
  await bram(["add", GROUP, "ada", "chidi", "dana", "sam"]);
  await bram(["policy", GROUP, "--promote=sam"]);
  for (const who of [ada, sam]) await who.visit(GROUP);
  await attach("Stowage plan.pdf", "application/pdf", Buffer.alloc(1_900_000));
  await ada.say("For tonight");
  await sam.reads(["For tonight"]);
  await bram(["add", GROUP, "emre"]);
  await attach("Aurora.jpg", "image/jpeg", photo);
  await ada.say("The Aurora is an hour early");
  await sam.act("an hour early", "⚓️");
  await bram(["send", GROUP, "Who can take the stern lines?"]);
  await sam.act("stern lines", "Reply");
  await sam.say("I can. Five minutes");
  await ada.act("Five minutes", "👍");
  await sam.sees("👍 1");
  await chidi(["send", GROUP, "Wind is 18 knots, so mind the swing"]);
  await sam.sees("mind the swing");
  await sam.page.getByAltText("Photo: Aurora.jpg").waitFor();

  const take = async (colorScheme: "light" | "dark", path?: string) => {
    await sam.page.emulateMedia({ colorScheme });
    await sam.page.mouse.move(0, 0);
    await sam.page.evaluate(() => (document.activeElement as HTMLElement).blur());
    await sam.page.waitForTimeout(500);
    const picture = await sam.page.screenshot({ path, scale: path ? "css" : "device" });
    return `<img src="data:image/png;base64,${picture.toString("base64")}">`;
  };
  const chat = await take("dark");
  await sam.visit();
  const list = await take("light");
  await sam.visit(GROUP, "Safety");
  const safety = await take("light");
  await sam.visit(GROUP);
  await sam.page.setViewportSize({ width: 1280, height: 900 });
  await take("light", "../docs/desktop.png");

  const easel = await browser.newPage({
    viewport: { width: 1300, height: 860 },
    deviceScaleFactor: 1.5,
  });
  await easel.setContent(`<style>
    body { display: flex; justify-content: space-evenly; margin: 22px 0 }
    img { width: 390px; border: 8px solid #2b3642; border-radius: 34px }
  </style>${list}${chat}${safety}`);
  await easel.screenshot({ path: "../docs/phones.png", omitBackground: true });
});
