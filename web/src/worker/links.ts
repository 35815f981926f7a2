// The device's WebSockets, which carry frames and know nothing of them.

export type Action =
  | [verb: "dial", link: number, address: string]
  | [verb: "send", link: number, frame: Uint8Array<ArrayBuffer>]
  | [verb: "close", link: number];

/** A frame, or `null` once the link has ended. */
export type Report = (link: number, frame: Uint8Array | null) => void;

export class Links {
  private open = new Map<number, WebSocket>();

  constructor(private report: Report) {}

  act(action: Action) {
    const [verb, link] = action;
    if (verb === "dial") this.dial(link, action[2]);
    else if (verb === "send") this.open.get(link)?.send(action[2]);
    else this.close(link);
  }

  closeAll() {
    for (const link of this.open.keys()) this.close(link);
  }

  private dial(link: number, address: string) {
    try {
      const socket = new WebSocket(url(address));
      socket.binaryType = "arraybuffer";
      socket.onmessage = ({ data }) => {
        if (data instanceof ArrayBuffer) this.report(link, new Uint8Array(data));
      };
      socket.onclose = () => this.open.delete(link) && this.report(link, null);
      this.open.set(link, socket);
    } catch {
      // A relay can list an address that is none.
      this.report(link, null);
    }
  }

  private close(link: number) {
    const socket = this.open.get(link);
    if (!socket) return;
    this.open.delete(link);
    socket.onmessage = null;
    socket.close();
  }
}

/** Only a page that came from this machine without TLS speaks to this machine without it. */
function url(address: string): string {
  const plain = location.protocol === "http:" && /^(127\.0\.0\.1|localhost):\d+$/.test(address);
  return `${plain ? "ws" : "wss"}://${address}/v1`;
}
