import { createHash } from "node:crypto";
import { readdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import { build, defineConfig, type Plugin } from "vite";

/** Builds the service worker with its list of files, and puts a compressed copy beside each. */
const finish: Plugin = {
  name: "finish",
  async writeBundle() {
    const files = readdirSync("dist", { recursive: true, encoding: "utf8" })
      .filter((file) => statSync(`dist/${file}`).isFile() && file !== "offline.js")
      .sort();
    const hash = createHash("sha256");
    for (const file of files) {
      const bytes = readFileSync(`dist/${file}`);
      hash.update(bytes);
      writeFileSync(`dist/${file}.gz`, gzipSync(bytes, { level: 9 }));
    }
    const about = JSON.stringify({ version: hash.digest("hex").slice(0, 16), files });
    await build({
      configFile: false,
      logLevel: "warn",
      publicDir: false,
      build: {
        emptyOutDir: false,
        rolldownOptions: {
          input: "src/offline.js",
          output: {
            format: "iife",
            entryFileNames: "offline.js",
            postBanner: `const BUILD = ${about};`,
          },
        },
      },
    });
  },
};

/** jsQR 1.4.0 misplaces an alignment pattern of version 23, and so reads no code of 1,004 to 1,091 bytes. */
const mendJsQr: Plugin = {
  name: "mend-jsqr",
  transform(code, id) {
    return id.endsWith("jsQR.js") ? code.replace("30, 54, 74, 102", "30, 54, 78, 102") : null;
  },
};

export default defineConfig({
  base: "./",
  logLevel: "warn",
  plugins: [mendJsQr, finish],
  worker: { format: "es" },
  build: {
    assetsInlineLimit: 0,
    modulePreload: false,
    rolldownOptions: { checks: { moduleLevelDirective: false } },
  },
});
