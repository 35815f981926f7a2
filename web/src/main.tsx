import { createRoot } from "react-dom/client";
import { App } from "./App";
import { standing, start } from "./app/device";
import { leaveKeysToInputMethods } from "./app/focus";
import { startNotifying } from "./app/notifications";
import { startPersisting } from "./app/storage";
import { absorbSecondTaps } from "./app/taps";
import "./styles/base.css";
import "./styles/screens.css";
import "./styles/chat.css";
import "./styles/files.css";

start();
startNotifying();
startPersisting();
leaveKeysToInputMethods();
absorbSecondTaps();
createRoot(document.getElementById("app")!).render(<App />);
// Only once the worker has loaded, so that nothing is downloaded twice. Without it the app still
// works, but needs a network to open.
const unsubscribe = standing.subscribe(() => {
  unsubscribe();
  navigator.serviceWorker?.register("offline.js").catch(console.warn);
});
