import { Copy, Plus, Smartphone, Trash2 } from "lucide-react";
import { type FormEvent, useEffect, useState } from "react";
import { call, start, useQuery } from "../app/device";
import { permission } from "../app/notifications";
import { linkTo } from "../app/route";
import { persist } from "../app/storage";
import { count } from "../app/words";
import type { Overview } from "../model";
import { Avatar } from "../parts/Avatar";
import { Page, Switch } from "../parts/Page";
import { Qr } from "../parts/Qr";
import { Confirm, Sheet } from "../parts/Sheet";
import { attempt, toast } from "../parts/Toasts";

export function Devices({ me }: { me: Overview }) {
  const [offer, setOffer] = useState<{ code: string; passcode: string; invitation: string }>();
  const [allowed, setAllowed] = useState(permission);
  const others = me.devices.map((it) => it.device).filter((device) => device !== me.device);
  const linked = me.devices.some((it) => it.invitation === offer?.invitation);
  useEffect(
    () => void (linked && (setOffer(undefined), toast("Your new device is linked."))),
    [linked],
  );
  const revoke = (device: string) => attempt(call("revoke", { device }));
  return (
    <Page title="You and your devices" back="">
      <div className="portrait">
        <Avatar name={me.person} kind="large" />
        <h2>{me.person}</h2>
        <p>
          {me.federation} · {me.relay ? `connected to ${me.relay}` : "not connected"}
        </p>
      </div>
      <DisplayName key={me.displayName} saved={me.displayName} />
      <h3>Devices</h3>
      <div className="card">
        <div className="item">
          <Smartphone />
          <span className="lines">
            This device<small>{me.device.slice(0, 8)}</small>
          </span>
        </div>
        {others.map((device) => (
          <Other key={device} device={device} onRevoke={() => revoke(device)} />
        ))}
        {!me.relay && <p className="hint">Linking and revoking need a connection.</p>}
        <button
          className="item accent"
          disabled={!me.relay}
          onClick={() => attempt(call("link", {}).then(setOffer))}
        >
          <Plus /> Link a device
        </button>
      </div>
      <div className="card">
        <Switch
          // This tells of messages while the app is open, and the app then asks again for lasting
          // storage. The gain was not measured. It is off because only the user can give the
          // browser's permission. Turn it on to be told of messages. See
          // journal/m7-the-browser-evicted-the-device.md, and
          // journal/a21-deleted-words-stayed-in-the-browser.md for why a notification names
          // nothing.
          label="Notifications"
          hint={
            allowed === "default"
              ? "While Hawser is open"
              : "Change this in your browser’s settings"
          }
          checked={allowed === "granted"}
          disabled={allowed !== "default"}
          onChange={() => Notification.requestPermission().then(setAllowed).then(persist)}
        />
      </div>
      <div className="card">
        <Confirm
          className="item danger"
          title="Erase this device?"
          text="Its keys and messages are deleted for good, and you will need a new invitation. Revoke it from another device too."
          verb="Erase"
          onConfirm={() => start("erase")}
        >
          <Trash2 /> Erase this device
        </Confirm>
      </div>
      {offer && (
        <Offer
          link={linkTo(offer.code)}
          passcode={offer.passcode}
          onClose={() => setOffer(undefined)}
        />
      )}
    </Page>
  );
}

function DisplayName({ saved }: { saved: string }) {
  const [name, setName] = useState(saved);
  const save = (event: FormEvent) => {
    event.preventDefault();
    attempt(call("name", { name: name.trim() }).then(() => toast("Your name is saved.")));
  };
  return (
    <form onSubmit={save}>
      <label className="field">
        Your name in the directory
        <input
          autoComplete="off"
          maxLength={40}
          value={name}
          onChange={({ target }) => setName(target.value)}
        />
      </label>
      {name.trim() !== saved && <button className="primary">Save</button>}
    </form>
  );
}

function Other({ device, onRevoke }: { device: string; onRevoke: () => void }) {
  const lacking = useQuery("lacking", { device });
  return (
    <div className="item">
      <Smartphone />
      <span className="lines">
        {device.slice(0, 8)}
        <small>{lacking ? `Not in ${count(lacking, "group")}` : "In all your groups"}</small>
      </span>
      {Boolean(lacking) && (
        <button className="quiet" onClick={() => attempt(call("share", { device }))}>
          Add
        </button>
      )}
      <Confirm
        className="quiet danger"
        title="Revoke this device?"
        text="It can never connect again, and is removed from all its groups."
        verb="Revoke for good"
        onConfirm={onRevoke}
      >
        Revoke
      </Confirm>
    </div>
  );
}

function Offer({
  link,
  passcode,
  onClose,
}: {
  link: string;
  passcode: string;
  onClose: () => void;
}) {
  const [copied, setCopied] = useState(false);
  return (
    <Sheet title="Link a device" onClose={onClose}>
      <p>
        Scan this with the other device within ten minutes, type the passcode there, and keep Hawser
        open here. Whoever has both can be you.
      </p>
      <Qr text={link} label="Invitation for your other device" />
      <p>
        Passcode: <strong>{passcode}</strong>
      </p>
      <button onClick={() => attempt(navigator.clipboard.writeText(link)).then(setCopied)}>
        <Copy size={18} /> {copied ? "Copied" : "Copy the link instead"}
      </button>
    </Sheet>
  );
}
