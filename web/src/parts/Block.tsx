import { call } from "../app/device";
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
  onBlocked: () => void;
}) {
  const block = async () => {
    if (await attempt(call("block", { account, person }))) onBlocked();
  };
  return (
    <Confirm
      className="quiet danger"
      title={`Block ${person}?`}
      text="All your devices decline their requests, and any group that they add you to. Your direct conversation ends. You still see what they write in the groups that you are in."
      verb="Block them"
      onConfirm={block}
    >
      Block
    </Confirm>
  );
}
