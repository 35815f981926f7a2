import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { HAWSER } from "./harbor";
import { test } from "./phone";

test("the demo's link leads to a group in which people answer", async ({ phone }) => {
  const demo = spawn("../scripts/demo", [HAWSER, "dist"], { stdio: ["ignore", "pipe", "inherit"] });
  const ended = once(demo, "exit");
  try {
    let link = "";
    for await (link of createInterface(demo.stdout)) if (link.startsWith("http://")) break;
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
