import { execSync } from "node:child_process";
import { defineConfig } from "@playwright/test";

const find = "command -v chromium || command -v chromium-browser";

export default defineConfig({
  testDir: "tests",
  // KIND runs other files in place of the tests: `measure` prints sizes and speeds, `pictures`
  // takes those in docs/, `repro` shows a bug, and `write` makes a fixture. The gain was not
  // measured. It is unset because those are not part of the test suite. `make bench-web` and
  // `make pictures` set it. Figures from the first are in journal/decisions/the-page-holds-a-stretch.md.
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
