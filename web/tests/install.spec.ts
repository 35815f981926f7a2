import { once } from "node:events";
import { readFile, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname } from "node:path";
import { expect } from "@playwright/test";
import { encode } from "uqr";
import { test } from "./phone";

const GROUP = "Night shift";

test("from a folder on a static host, it installs, and starts with that host gone", async ({
  harbor,
  installed,
}) => {
  const host = await staticHost();
  const app = `http://localhost:${(host.address() as AddressInfo).port}/chat/`;
  const chidi = await harbor.member("chidi");
  let ada = await (await installed()).join(await harbor.invite("ada", app));
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await ada.say("With the host");
  await ada.reads(["With the host"]);

  const browser = await ada.page.context().newCDPSession(ada.page);
  const { errors, manifest } = await browser.send("Page.getAppManifest");
  expect([errors, manifest.startUrl]).toEqual([[], app]);
  expect(await browser.send("Page.getInstallabilityErrors")).toEqual({ installabilityErrors: [] });
  await ada.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await ada.page.goto(`${app}icon.svg`);
  const control = await browser.send("Page.getInstallabilityErrors");
  expect(control.installabilityErrors).not.toEqual([]);
  await ada.page.context().close();
  host.close().closeAllConnections();

  ada = await installed();
  await ada.page.context().setOffline(true);
  await ada.page.goto(app);
  await ada.visit(GROUP);
  await ada.reads(["With the host"]);
  await ada.say("Without it");
  await ada.sees("Waiting for a connection");
  await ada.page.context().setOffline(false);
  await ada.reads(["With the host", "Without it"]);
});

test("with no header from its host, the page still runs no script but its own", async ({
  page,
}) => {
  const host = await staticHost();
  await page.goto(`http://localhost:${(host.address() as AddressInfo).port}/chat/`);
  const stopped = await page.evaluate(
    () =>
      new Promise((answer) => {
        addEventListener("securitypolicyviolation", (it) => answer(it.effectiveDirective));
        document.head.append(Object.assign(document.createElement("script"), { text: "throw 1" }));
      }),
  );
  expect(stopped).toBe("script-src-elem");
  host.close().closeAllConnections();
});

/** It sends no policy, compresses nothing, has never heard of WebAssembly, and forbids caching. */
async function staticHost() {
  const types: Record<string, string> = {
    ".html": "text/html",
    ".js": "text/javascript",
    ".css": "text/css",
    ".svg": "image/svg+xml",
  };
  const host = createServer(({ url }, response) => {
    const file = url!.replace(/^\/chat\//, "dist/").replace(/\/$/, "/index.html");
    const headers = {
      "content-type": types[extname(file)] ?? "application/octet-stream",
      "cache-control": "no-store",
    };
    readFile(`./${file}`, (error, body) =>
      response.writeHead(error ? 404 : 200, headers).end(body),
    );
  });
  await once(host.listen(0, "127.0.0.1"), "listening");
  return host;
}

test("a camera that is shown an invitation joins by it", async ({ harbor, installed }) => {
  const link = await harbor.invite("ada");
  writeFileSync(`${harbor.dir}/camera.y4m`, film(link));
  const ada = await installed(
    "--use-fake-ui-for-media-stream",
    "--use-fake-device-for-media-stream",
    `--use-file-for-fake-video-capture=${harbor.dir}/camera.y4m`,
  );
  await ada.page.goto(link.split("#")[0]);
  await ada.tap("Scan a QR code");
  await ada.accept(link);
  await ada.sees("No groups yet");
});

/** One frame of a QR code that is held a little askew, in uneven light. */
function film(text: string): Buffer {
  const [width, height, turn] = [1280, 720, 0.08];
  const { data, size } = encode(text, { border: 4 });
  const [cos, sin] = [Math.cos(turn), Math.sin(turn)].map((it) => (it * size) / (0.85 * height));
  const frame = Buffer.alloc(1.5 * width * height, 128);
  for (let at = 0; at < width * height; at++) {
    const [x, y] = [(at % width) - width / 2, Math.floor(at / width) - height / 2];
    const [column, row] = [x * cos - y * sin, x * sin + y * cos].map((it) =>
      Math.floor(it + size / 2),
    );
    frame[at] = (data[row]?.[column] ? 60 : 190) + x / 20;
  }
  return Buffer.concat([
    Buffer.from(`YUV4MPEG2 W${width} H${height} F5:1 Ip C420jpeg\nFRAME\n`),
    frame,
  ]);
}
