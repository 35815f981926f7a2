// The device's WebSockets, which carry frames and know nothing of them.

export type Action =
  | [verb: "dial", link: number, address: string]
  | [verb: "send", link: number, frame: Uint8Array<ArrayBuffer>]
  | [verb: "close", link: number];

/** A frame, word that part of one has come, or `null` once the link has ended. */
export type Arrival = Uint8Array | "part" | null;
export type Report = (link: number, arrival: Arrival) => void;

/** The protocol's limit. Without one, a relay could send pieces of one frame until memory ran out. */
const FRAME_BYTES = 29 << 20;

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
      // A browser shows nothing of a message until it is whole, so a tree must come in several.
      const socket = new WebSocket(url(address), "pieces");
      const pieces: Uint8Array[] = [];
      let bytes = 0;
      socket.binaryType = "arraybuffer";
      socket.onmessage = ({ data }) => {
        if (!(data instanceof ArrayBuffer)) return;
        const piece = new Uint8Array(data);
        if (pieces.length === 0) bytes = 0;
        if (bytes > FRAME_BYTES) return (this.close(link), this.report(link, null));
        // Even an empty piece takes room.
        bytes += Math.max(piece.length - 1, 1024);
        pieces.push(piece.subarray(0, -1));
        this.report(link, piece.at(-1) === 0 ? "part" : joined(pieces.splice(0)));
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

function joined(pieces: Uint8Array[]): Uint8Array {
  const frame = new Uint8Array(pieces.reduce((sum, it) => sum + it.length, 0));
  pieces.reduce((at, piece) => (frame.set(piece, at), at + piece.length), 0);
  return frame;
}

/** Only a page that came from this machine without TLS speaks to this machine without it. */
function url(address: string): string {
  const plain = location.protocol === "http:" && /^(127\.0\.0\.1|localhost):\d+$/.test(address);
  return `${plain ? "ws" : "wss"}://${address}/v1`;
}
