// A browser's way to the network: a SOCKS proxy (RFC 1928) that leads only to this machine.
//
// Under Chromium's emulation of being offline, with a reload, a queued message has been seen to go
// out. So the emulation only tells the page, and this is what holds its traffic.

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import type { BrowserContext } from "@playwright/test";

const LOOPBACK = /^(localhost|127(\.\d+){3})$/;

export class Uplink {
  /** How fast the browser can send, and after how many bytes of that each connection drops. */
  bytesPerS = Infinity;
  dropsAfter = Infinity;
  drops = 0;
  private open = Promise.resolve();
  private reopen?: () => void;
  private sockets = new Set<Socket>();
  private server = createServer((near) => void this.serve(near).catch(() => near.destroy()));

  async start() {
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    return this;
  }

  get proxy() {
    return { server: `socks5://127.0.0.1:${(this.server.address() as AddressInfo).port}` };
  }

  /** Has it hold all traffic whenever this context is offline. */
  follow(context: BrowserContext) {
    const emulate = context.setOffline.bind(context);
    context.setOffline = (isOffline) => {
      if (isOffline && !this.reopen) this.open = new Promise((reopen) => (this.reopen = reopen));
      if (!isOffline) (this.reopen?.(), (this.reopen = undefined));
      return emulate(isOffline);
    };
  }

  stop() {
    this.server.close();
    this.sockets.forEach((it) => it.destroy());
  }

  private async serve(near: Socket) {
    this.track(near);
    await once(near, "data");
    near.write(Uint8Array.of(5, 0));
    // Chromium always gives the host as a name.
    const [request] = (await once(near, "data")) as Buffer[];
    const host = String(request.subarray(5, -2));
    if (!LOOPBACK.test(host)) return near.destroy();
    await this.open;
    const port = request.readUInt16BE(request.length - 2);
    const far = this.track(connect(port, host === "localhost" ? "127.0.0.1" : host));
    await once(far, "connect");
    near.write(Uint8Array.of(5, 0, 0, 1, 0, 0, 0, 0, 0, 0));
    await Promise.all([this.carry(this.weaken(near), far), this.carry(far, near)]);
  }

  private async *weaken(near: Socket) {
    let sent = 0;
    for await (const chunk of near) {
      if ((sent += chunk.length) > this.dropsAfter) return void this.drops++;
      if (this.bytesPerS < Infinity) await sleep((1000 * chunk.length) / this.bytesPerS);
      yield chunk;
    }
  }

  private async carry(from: AsyncIterable<Buffer>, to: Socket) {
    try {
      for await (const chunk of from) (await this.open, to.write(chunk));
    } finally {
      to.end();
    }
  }

  private track(socket: Socket) {
    this.sockets.add(socket.setNoDelay().on("error", () => {}));
    return socket.on("close", () => this.sockets.delete(socket));
  }
}
