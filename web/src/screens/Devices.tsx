import { Ban, ChevronRight, Copy, Pencil, Plus, ShieldX, Smartphone, Trash2 } from "lucide-react";
import { type FormEvent, useEffect, useState } from "react";
import { call, useQuery } from "../app/device";
import { linkTo } from "../app/route";
import { count, moment, sentence } from "../app/words";
import type { Overview, OwnDevice } from "../model";
import { Avatar } from "../parts/Avatar";
import { Backups, Exchange, Outcomes } from "../parts/Backups";
import { NotificationSwitch } from "../parts/Notifications";
import { Page } from "../parts/Page";
import { Qr } from "../parts/Qr";
import { Confirm, Sheet } from "../parts/Sheet";
import { StorageLimit } from "../parts/StorageLimit";
import { attempt, toast } from "../parts/Toasts";

export function Devices({ me }: { me: Overview }) {
  return (
    <Page title="You and your devices" back="">
      <div className="portrait">
        <Avatar name={me.person} kind="large" />
        <h2>{me.person}</h2>
        <p>
          {me.federation} ·{" "}
          {me.relay
            ? `connected to ${me.relay}`
            : me.revoked
              ? "can no longer connect"
              : "not connected"}
        </p>
      </div>
      {me.revoked ? <Revoked me={me} /> : <Valid me={me} />}
    </Page>
  );
}

/** It no longer hears of its person's devices, and can change nothing but what it stores. */
function Revoked({ me }: { me: Overview }) {
  return (
    <>
      <p className="banner alarm">
        <ShieldX size={18} /> {sentence(me.rejection ?? "this device has been revoked")} You can
        still read what it has, and back that up. To use Hawser here again, erase it, and then link
        it from another device or use a new invitation.
      </p>
      <div className="card">
        <NotificationSwitch me={me} />
        <StorageLimit me={me} />
      </div>
      <Outcomes />
      <Backups me={me} />
      <Erase text="Its keys and messages are deleted for good." />
    </>
  );
}

function Erase({ text }: { text: string }) {
  return (
    <div className="card">
      <Confirm
        className="item danger"
        title="Erase this device?"
        text={text}
        verb="Erase"
        onConfirm={() => attempt(call("erase", {}))}
      >
        <Trash2 /> Erase this device
      </Confirm>
    </div>
  );
}

function Valid({ me }: { me: Overview }) {
  const [offer, setOffer] = useState<{ code: string; passcode: string; invitation: string }>();
  const own = me.devices.find(({ device }) => device === me.device);
  const others = me.devices.filter(({ device }) => device !== me.device);
  const groups = me.groups.filter(({ status }) => status === "member").length;
  const linked = me.devices.some((it) => it.invitation === offer?.invitation);
  useEffect(
    () => void (linked && (setOffer(undefined), toast("Your new device is linked."))),
    [linked],
  );
  return (
    <>
      <DisplayName key={me.displayName} saved={me.displayName} />
      <h3>Devices</h3>
      <Exchange me={me} />
      <Outcomes />
      {others.length > 0 && groups === 0 && (
        <p className="banner">
          This device is in no groups yet. Add it to them from another of yours before you revoke
          that one.
        </p>
      )}
      <div className="card">
        <div className="item">
          <Smartphone />
          <span className="lines">
            This device<small>{me.device.slice(0, 8)}</small>
            {own && <small>Joined {moment(own.enrolledMs)}</small>}
          </span>
        </div>
        {others.map((it) => (
          <Other
            key={it.device}
            {...it}
            groups={groups}
            awaitsHistory={me.exchange.receiving}
            revoking={it.revoking && !me.rejection}
          />
        ))}
        {!me.relay && (
          <p className="hint">Linking needs a connection, and revoking waits for one.</p>
        )}
        <button
          className="item accent"
          disabled={!me.relay}
          onClick={() => attempt(call("link", {}).then(setOffer))}
        >
          <Plus /> Link a device
        </button>
      </div>
      <div className="card">
        <NotificationSwitch me={me} />
        <StorageLimit me={me} />
        <a className="item" href="#/blocked">
          <Ban />
          <span className="lines">Blocked people</span>
          <ChevronRight />
        </a>
      </div>
      <Backups me={me} />
      <Erase
        text={`It is revoked and leaves all its groups, and its keys and messages are deleted for good.${others.length > 0 ? "" : " It is your only device, so you will need a new invitation, and must be added to your groups again."}`}
      />
      {offer && (
        <Offer
          link={linkTo(offer.code)}
          passcode={offer.passcode}
          onClose={() => setOffer(undefined)}
        />
      )}
    </>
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

/** `groups` is how many this device is in. It cannot see any others that its person is in. */
function Other(props: OwnDevice & { groups: number; awaitsHistory: boolean }) {
  const { device, groups, awaitsHistory, revoking, name, enrolledMs } = props;
  const [naming, setNaming] = useState(false);
  const label = name ? `${name} (${device.slice(0, 8)})` : device.slice(0, 8);
  const lacking = useQuery("lacking", { device });
  const membership = lacking
    ? `Not in ${count(lacking, "group")}`
    : groups > 0
      ? "In all of this device’s groups"
      : "Its groups cannot be seen from here";
  return (
    <div className="item">
      <button className="icon rename" aria-label={`Name ${label}`} onClick={() => setNaming(true)}>
        <Pencil size={20} />
      </button>
      {naming && <DeviceName device={device} saved={name ?? ""} onClose={() => setNaming(false)} />}
      <span className="lines">
        {label}
        <small>Joined {moment(enrolledMs)}</small>
        <small>
          {revoking ? "Not revoked yet: that is queued" : lacking !== undefined && membership}
        </small>
      </span>
      {Boolean(lacking) && !revoking && (
        <button className="quiet" onClick={() => attempt(call("share", { device }))}>
          Add
        </button>
      )}
      <Confirm
        className="quiet danger"
        title={`Revoke ${label}?`}
        disabled={revoking}
        text={`${awaitsHistory ? "Your earlier messages have not all reached this device. If they are coming from that one, only a backup made there could bring the rest. " : ""}It joined on ${moment(enrolledMs)}. It can never connect again, and is removed from all its groups. To get back a group that none of your other devices is in, you must be added again or get a new invitation. The one that you are using is in ${count(groups, "group")}.`}
        verb="Revoke for good"
        onConfirm={() => attempt(call("revoke", { device }))}
      >
        Revoke
      </Confirm>
    </div>
  );
}

function DeviceName(props: { device: string; saved: string; onClose: () => void }) {
  const { device, saved, onClose } = props;
  const [name, setName] = useState(saved);
  const save = async (event: FormEvent) => {
    event.preventDefault();
    if (await attempt(call("nameDevice", { device, name: name.trim() }))) onClose();
  };
  return (
    <Sheet title={`Name ${device.slice(0, 8)}`} onClose={onClose}>
      <form onSubmit={save}>
        <label className="field">
          Device name
          <input
            autoComplete="off"
            maxLength={40}
            value={name}
            onChange={({ target }) => setName(target.value)}
          />
        </label>
        <small>
          Only the device that you are using shows it. Your operator knows it as {device}.
        </small>
        <button className="primary">Save</button>
      </form>
    </Sheet>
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
        open here. Whoever has both can be you, and read your earlier messages.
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
