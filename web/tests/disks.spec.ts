import { randomBytes } from "node:crypto";
import { statfsSync } from "node:fs";
import { expect } from "@playwright/test";
import { barriers } from "./axe";
import { Harbor } from "./harbor";
import { test } from "./phone";

const GROUP = "Night shift";
const MIB = 1 << 20;

// On a shared disk, whatever else runs would move the free space by which the reserve is set.
test.use({
  harbor: async ({}, use) => {
    const harbor = await Harbor.start({ volume: true });
    await use(harbor);
    await harbor.stop();
  },
});

test("full relays refuse a file, then hold a message back, and say so", async ({
  harbor,
  phone,
}) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  const { bavail, blocks, bsize } = statfsSync(harbor.disk);
  const [freeMib, diskMib] = [(bavail * bsize) / MIB, (blocks * bsize) / MIB];

  // Files stop when the room above the reserve is under twice that, and an eighth of the disk.
  await harbor.reserve(freeMib - Math.min(freeMib / 2, diskMib / 16));
  const file = { name: "cargo.bin", mimeType: "application/zip", buffer: randomBytes(1000) };
  await ada.page.getByLabel("Attach photos or files").setInputFiles(file);
  await ada.sees("cargo.bin");
  await ada.say("The manifest");
  await ada.sees(/Not sent.*no room for more files/);
  await ada.say("Texts still go");
  await ada.reads(["The manifest", "Texts still go"]);

  // Messages stop inside the reserve. Far inside it, a restarted relay could not even catch up.
  await harbor.reserve(1.5 * freeMib);
  await ada.say("This one waits");
  await ada.sees(/The servers are full/);
  expect(await barriers(ada)).toEqual([]);
  await ada.reads(["The manifest", "Texts still go"]);

  await harbor.reserve(1);
  await ada.reads(["The manifest", "Texts still go", "This one waits"]);
  await expect(ada.page.getByText(/The servers are full/)).toHaveCount(0);
});
