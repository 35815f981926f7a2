import { call } from "../app/device";
import { beginWait } from "../app/route";
import { Confirm } from "./Sheet";
import { attempt } from "./Toasts";

/** A button that blocks a person, once the user has confirmed that. */
export function Block({
  account,
  person,
  onBlocked,
}: {
  account: string;
  person: string;
  onBlocked?: () => void;
}) {
  const block = async () => {
    const isWaiting = beginWait();
    if ((await attempt(call("block", { account, person }))) && isWaiting()) onBlocked?.();
  };
  return (
    <Confirm
      className="quiet danger"
      title={`Block ${person}?`}
      text="They cannot add you to any group or start a conversation with you, and are told so if they try. One that you have ends. Their requests stay until you decline them, and you still see what they write in the groups that you are in."
      verb="Block them"
      onConfirm={block}
    >
      Block
    </Confirm>
  );
}

/** A button that declines every request of a person's, once the user has confirmed that. */
export function DeclineAll({
  account,
  person,
  onDeclined,
}: {
  account: string;
  person: string;
  onDeclined?: () => void;
}) {
  const decline = async () => {
    if (await attempt(call("declineFrom", { account }))) onDeclined?.();
  };
  return (
    <Confirm
      className="quiet danger"
      title={`Decline every request from ${person}?`}
      text="All your devices leave those groups, and this one erases what it has of them."
      verb="Decline them"
      onConfirm={decline}
    >
      Decline all
    </Confirm>
  );
}
