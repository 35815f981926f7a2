import { expect } from "@playwright/test";
import { test } from "./phone";

const GROUP = "Büro";

test("a link is the address that was written, and search needs no accents", async ({
  harbor,
  phone,
}) => {
  const ada = await (await phone()).join(await harbor.invite("Adéla"));
  await ada.visit("New group");
  await ada.page.getByLabel("Name").fill(GROUP);
  await ada.tap("Create group");
  await ada.sees("You made this group");
  const texts: string[] = [];
  for (const [before, address, after, host] of [
    ["See ", "https://example.org/wiki/Müller", "."],
    ["(see ", "https://example.org/wiki/Crane_(machine)", ")"],
    ["", "https://example.org/?q=YQ==", ", please"],
    ["", "https://example.org/@ada/ab-", ""],
    ["请看", "https://example.org/港", "。谢谢"],
    ["", "https://example.org/wiki/JR東日本", ""],
    ["See ", "https://example.org/wiki/2024年", " too"],
    ["请看", "https://example.org/map", "然后回复"],
    ["これ", "https://example.org/map", "を見て"],
    ["", "https://example.org/rota/2027년_1월.pdf", ""],
    ["", "https://example.org/wiki/JRおでかけネット", ""],
    ["", "https://example.org/wiki/제2차_세계_대전", ""],
    ["", "https://example.org/map", "을 보세요"],
    ["See ", `https://example.org/?q=${"a".repeat(2100)}`, ""],
    ["", "https://example.org/a", "\u202egpj.exe"],
    ["", "https://münchen.example/", "", " (xn--mnchen-3ya.example)"],
    ["", "https://example.org@other.example/", "", " (other.example)"],
  ]) {
    await ada.say(before + address + after);
    texts.push(before + address + (host ?? "") + after);
    await ada.reads(texts);
    await expect(ada.saved().last().getByRole("link")).toHaveAttribute("href", address);
  }

  await ada.page.getByRole("textbox", { name: "Message" }).fill("请＠adel");
  await ada.page.getByRole("group", { name: "Mention" }).getByRole("button").click();
  await expect(ada.page.getByRole("textbox", { name: "Message" })).toHaveValue("请@Adéla ");
  await ada.visit();
  await ada.page.getByLabel("Search", { exact: true }).fill("muller");
  await ada.sees("wiki/Müller");
  await ada.page.getByLabel("Search", { exact: true }).fill("buro");
  await expect(ada.page.getByText("wiki/Müller")).toHaveCount(0);
  await ada.sees(GROUP);
});

test("a spreadsheet's list adds its people, and each bad row is named with its cause", async ({
  harbor,
  phone,
}) => {
  await Promise.all([harbor.member("Müller"), harbor.member("dana"), harbor.invite("emre")]);
  await harbor.run(["admin", "offboard", "emre"]);
  const ada = await (await phone()).join(await harbor.invite("ada"));
  const choose = (buffer: Buffer) =>
    ada.page
      .getByLabel("From a file")
      .setInputFiles({ name: "crew.csv", mimeType: "text/csv", buffer });
  await ada.visit("New group");
  await ada.page.getByLabel("Name").fill(GROUP);
  await ada.tap("Create group");
  await ada.sees("You made this group");
  await ada.manage(GROUP, "Members", "Add people");
  await choose(Buffer.from("dana,Gang 4\r\n"));
  await ada.sees("crew.csv: row 1 has a second column");
  await choose(Buffer.from("dana\r\nMüller\r\n", "latin1"));
  await ada.sees("crew.csv: row 2 is not UTF-8 text");
  await ada.sees("Nobody chosen");

  const table = "\ufeffGang\tHandle\r\n4\tmüller\r\n4\tdnaa\r\n\r\n5\temre\r\n5\tDana\r\n";
  await choose(Buffer.from(table, "utf16le"));
  await ada.sees(`Row 3: "dnaa" is nobody's handle`);
  await ada.sees(`Row 5: "emre" has been off-boarded`);
  await ada.tap("Add 4 people");
  await ada.sees(/(Müller and dana|dana and Müller) joined/);
  await ada.sees(`"dnaa" is nobody's handle`);
  await ada.sees(`"emre" has been off-boarded`);

  await ada.manage(GROUP, "Members");
  await choose(Buffer.from("DANA\nemre\n"));
  await expect(ada.page.locator(".problems li")).toHaveText([`Row 2: "emre" is not in the group`]);
  await ada.tap("Clear");
  await choose(Buffer.from("müller,\n\nhandle,note\ndana,left\n"));
  await ada.sees("Row 1 is taken for a title, and is not read");
  await ada.tap("Clear");
  await choose(Buffer.from("ADA\ndana\n"));
  await ada.sees("you are among those chosen");
  await expect(ada.page.getByRole("button", { name: "Remove 2" })).toBeDisabled();
});
