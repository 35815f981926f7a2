import { Copy } from "lucide-react";
import { useState } from "react";
import { linkTo } from "../app/route";
import { Confirm } from "../parts/Sheet";
import { Splash } from "../parts/Splash";
import { attempt } from "../parts/Toasts";

/** Stands before joining in a browser that would lose the device. See `isSafariTab`. */
export function Install({ code, onStay }: { code: string | null; onStay: () => void }) {
  const [copied, setCopied] = useState(false);
  const place = navigator.maxTouchPoints > 0 ? "Home Screen" : "Dock";
  return (
    <Splash
      title="Install Hawser first"
      text="This browser would delete your keys and messages if you stayed away for seven days. The installed app keeps them."
    >
      <ol className="steps">
        {code && <li>Copy your invitation.</li>}
        <li>
          Choose <strong>Share</strong>, and then <strong>Add to {place}</strong>. If that is
          missing, open this page in Safari.
        </li>
        <li>
          Open Hawser from your {place}, and {code ? "paste" : "scan or paste"} the invitation.
        </li>
      </ol>
      {code && (
        <button
          className="primary"
          onClick={() => attempt(navigator.clipboard.writeText(linkTo(code))).then(setCopied)}
        >
          <Copy size={18} /> {copied ? "Copied" : "Copy the invitation"}
        </button>
      )}
      <Confirm
        className="quiet"
        title="Join in this browser?"
        text="An invitation works once. If you stay away for seven days, your messages here are lost for good, and you will need a new invitation."
        verb="Join here anyway"
        onConfirm={onStay}
      >
        I cannot install it
      </Confirm>
    </Splash>
  );
}
