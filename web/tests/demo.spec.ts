import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { HAWSER, passcodes } from "./harbor";
import { test } from "./phone";

test("the demo's link leads to a group in which people answer", async ({ phone }) => {
  const demo = spawn("../scripts/demo", [HAWSER, "dist"], { stdio: ["ignore", "pipe", "inherit"] });
  const ended = once(demo, "exit");
  try {
    let link = "";
    for await (const line of createInterface(demo.stdout)) {
      if (line.startsWith("http://")) link = line;
      if (line.startsWith("Passcode: ")) passcodes.set(link, line.split(" ")[1]);
      if (passcodes.has(link)) break;
    }
    const sam = await (await phone()).join(link);
    await sam.visit("Night shift");
    await sam.sees("Welcome to the night shift");
    await sam.say("Hello");
    await sam.sees("Good to have you with us");
  } finally {
    demo.kill();
    await ended;
  }
});
