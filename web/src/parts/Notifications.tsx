import { Bell } from "lucide-react";
import { call } from "../app/device";
import { allowNotifications, permission } from "../app/notifications";
import { isNotifying, pushFailure, pushHost, pushObstacle } from "../app/push";
import { useSignal } from "../app/signal";
import { isSafariTab } from "../app/storage";
import type { Overview } from "../model";
import { Switch } from "./Page";
import { attempt } from "./Toasts";

const decline = () => call("notify", { wanted: false });

/** A browser lets a site ask only once, so this waits until there is a group to be told of. */
export function NotificationOffer({ me }: { me: Overview }) {
  const allowed = useSignal(permission);
  if (allowed !== "default" || me.notifying === false || me.groups.length === 0 || me.revoked)
    return null;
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
  const host = useSignal(pushHost);
  const isOn = isNotifying(me, allowed) && !me.revoked;
  const hint = () => {
    const { status, why } = me.push;
    if (me.revoked) return "None can come, as this device can no longer connect";
    if (allowed === "denied")
      return isSafariTab ? "Install Hawser to get them" : "Blocked in your browser’s settings";
    if (!isOn) return "They name no group, sender or words";
    const reason = pushObstacle(me.push, host) ?? failure ?? why;
    if (status === "on" && !reason) return "Even when Hawser is closed";
    return reason ? `Only while Hawser is open: ${reason}` : "Only while Hawser is open, so far";
  };
  return (
    <Switch
      // This tells of messages, and the app then asks again for lasting storage. It is off because
      // only the user can give the browser's permission. Turn it on to be told of messages. See
      // journal/decisions/a-push-opens-the-app-at-its-message.md.
      label="Notifications"
      hint={hint()}
      checked={isOn}
      disabled={allowed === "denied" || me.revoked}
      onChange={(wanted) => attempt(wanted ? allowNotifications() : decline())}
    />
  );
}
