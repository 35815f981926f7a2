// A push service on loopback. It takes pushes as in RFC 8030, and passes them, still encrypted, to
// one Firefox over the WebSocket protocol that Firefox speaks to Mozilla's.

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { type WebSocket, WebSocketServer } from "ws";

export class PushService {
  /** The VAPID key of each subscription, by its channel. */
  readonly channels = new Map<string, Buffer>();
  /** The status with which each push was answered. */
  readonly answers: number[] = [];
  private browser?: WebSocket;

  private server = createServer(async (request, response) => {
    // It is also Firefox's proxy, and passes nothing on.
    if (!request.url!.startsWith("/")) return response.writeHead(502).end();
    const status = this.deliver(request.url!.slice(1), request.headers, await buffer(request));
    this.answers.push(status);
    response.writeHead(status).end();
  });

  get port() {
    return (this.server.address() as AddressInfo).port;
  }

  async start() {
    new WebSocketServer({ server: this.server }).on("connection", (socket) => {
      this.browser = socket.on("message", (text) => this.answer(JSON.parse(String(text))));
    });
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    return this;
  }

  stop() {
    this.browser?.terminate();
    this.server.close().closeAllConnections();
  }

  private deliver(channelID: string, headers: Record<string, unknown>, body: Buffer) {
    const key = Buffer.from(
      /k=([\w-]+)/.exec(String(headers.authorization))?.[1] ?? "",
      "base64url",
    );
    if (!this.channels.has(channelID)) return 410;
    if (!this.channels.get(channelID)!.equals(key)) return 403;
    this.send({
      messageType: "notification",
      channelID,
      version: String(this.answers.length),
      data: body.toString("base64url"),
      headers: { encoding: headers["content-encoding"] },
    });
    return 201;
  }

  private answer({ messageType, channelID, key }: Record<string, string>) {
    const done = { messageType, channelID, status: 200 };
    if (messageType === "hello") this.send({ ...done, uaid: "0".repeat(32), use_webpush: true });
    if (messageType === "register") {
      this.channels.set(channelID, Buffer.from(key, "base64url"));
      this.send({ ...done, pushEndpoint: `http://127.0.0.1:${this.port}/${channelID}` });
    }
    if (messageType === "unregister") {
      this.channels.delete(channelID);
      this.send(done);
    }
  }

  private send(message: object) {
    this.browser!.send(JSON.stringify(message));
  }
}
