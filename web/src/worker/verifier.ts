// A worker that checks a backlog's signatures. It sees their messages, and no secret key.

import { initSync, verify } from "../../core/core";

onmessage = ({ data }: MessageEvent<WebAssembly.Module | [id: number, input: Uint8Array]>) => {
  if (!Array.isArray(data)) return void initSync({ module: data });
  postMessage([data[0], verify(data[1], crypto.getRandomValues(new Uint8Array(32)))]);
};

onmessageerror = () => {
  throw new Error("this browser cannot share the module");
};
