import { Bell } from "lucide-react";
import { call } from "../app/device";
import { allowNotifications, permission } from "../app/notifications";
import { isNotifying, pushFailure } from "../app/push";
import { useSignal } from "../app/signal";
import { isSafariTab } from "../app/storage";
import type { Overview } from "../model";
import { Switch } from "./Page";
import { attempt } from "./Toasts";

const decline = () => call("notify", { wanted: false });

/** A browser lets a site ask only once, so this waits until there is a group to be told of. */
export function NotificationOffer({ me }: { me: Overview }) {
  const allowed = useSignal(permission);
  if (allowed !== "default" || me.notifying === false || me.groups.length === 0) return null;
  return (
    <div className="banner calm offer">
      <Bell size={18} />
      <span>Be told of new messages{me.push.key && ", even when Hawser is closed"}?</span>
      <div>
        <button className="quiet" onClick={() => attempt(decline())}>
          Not now
        </button>
        <button className="primary" onClick={() => attempt(allowNotifications())}>
          Notify me
        </button>
      </div>
    </div>
  );
}

export function NotificationSwitch({ me }: { me: Overview }) {
  const [allowed, failure] = [useSignal(permission), useSignal(pushFailure)];
  const isOn = isNotifying(me, allowed);
  const hint = () => {
    const { key, status, why } = me.push;
    if (allowed === "denied")
      return isSafariTab ? "Install Hawser to get them" : "Blocked in your browser’s settings";
    if (!isOn) return "They name no group, sender or words";
    if (status === "on" && !failure) return "Even when Hawser is closed";
    const reason =
      failure ?? why ?? (me.relay && !key ? "your operator has not set up push" : null);
    return reason ? `Only while Hawser is open: ${reason}` : "Only while Hawser is open, so far";
  };
  return (
    <Switch
      // This tells of messages, and the app then asks again for lasting storage. It is off because
      // only the user can give the browser's permission. Turn it on to be told of messages. See
      // journal/a-push-opens-the-app-at-its-message.md.
      label="Notifications"
      hint={hint()}
      checked={isOn}
      disabled={allowed === "denied"}
      onChange={(wanted) => attempt(wanted ? allowNotifications() : decline())}
    />
  );
}
