import { execSync } from "node:child_process";
import { defineConfig } from "@playwright/test";

const find = "command -v chromium || command -v chromium-browser";

export default defineConfig({
  testDir: "tests",
  testMatch: `*.${process.env.KIND ?? "spec"}.ts`,
  reporter: "list",
  fullyParallel: true,
  workers: "25%",
  // These only end a test that is stuck. Speed is for tests/speed.measure.ts.
  timeout: 600_000,
  expect: { timeout: 90_000 },
  use: {
    actionTimeout: 90_000,
    viewport: { width: 390, height: 800 },
    launchOptions: { executablePath: process.env.CHROMIUM ?? String(execSync(find)).trim() },
  },
});
