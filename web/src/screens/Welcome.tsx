import { ScanLine } from "lucide-react";
import { useEffect, useRef, useState } from "react";
import { call } from "../app/device";
import { hadDevice, LOST } from "../app/eviction";
import { findInvitation, go, invitation, useInvitation } from "../app/route";
import { isSafariTab } from "../app/storage";
import type { Invitation } from "../model";
import { Scanner } from "../parts/Qr";
import { Sheet } from "../parts/Sheet";
import { Splash } from "../parts/Splash";
import { attempt, toast } from "../parts/Toasts";
import { Install } from "./Install";

/** For a browser with no device yet. */
export function Welcome() {
  const code = useInvitation();
  const [mustInstall, setMustInstall] = useState(isSafariTab);
  if (mustInstall) return <Install code={code} onStay={() => setMustInstall(false)} />;
  return code ? <Invited key={code} code={code} /> : <Uninvited />;
}

function Uninvited() {
  const [scanning, setScanning] = useState(false);
  const [text, setText] = useState("");
  const take = (text: string) => findInvitation(text) && invitation.set(findInvitation(text));
  return (
    <Splash
      title="Welcome to Hawser"
      text="Group messages that only the group can read. To join, you need an invitation."
    >
      {hadDevice() && (
        <p className="banner alarm" role="alert">
          {LOST}
        </p>
      )}
      <button className="primary" onClick={() => setScanning(true)}>
        <ScanLine size={20} /> Scan a QR code
      </button>
      <input
        aria-label="Invitation"
        placeholder="Or paste your invitation"
        autoComplete="off"
        value={text}
        onChange={({ target }) => (setText(target.value), take(target.value))}
      />
      {text && <p role="alert">That is not an invitation. One has “hawser1.” in it.</p>}
      <small>Already use Hawser? On your other device, open Devices and link this one.</small>
      {scanning && (
        <Sheet title="Point at the QR code" onClose={() => setScanning(false)}>
          <Scanner onRead={take} />
        </Sheet>
      )}
    </Splash>
  );
}

function Invited({ code }: { code: string }) {
  const [about, setAbout] = useState<Invitation>();
  const [region, setRegion] = useState(0);
  const isJoining = useRef(false);
  const [passcode, setPasscode] = useState("");
  useEffect(() => {
    void attempt(call("describe", { code }).then(setAbout)).then(
      (ok) => ok || invitation.set(null),
    );
  }, []);
  if (!about) return <Splash busy title="Hawser" />;
  const join = async () => {
    if (isJoining.current) return;
    isJoining.current = true;
    isJoining.current = await attempt(call("enrol", { code, passcode, region }));
    if (!isJoining.current && about.locked) return;
    // That a passcode was wrong is no longer true.
    if (isJoining.current) toast("");
    invitation.set(null);
    go("");
  };
  return (
    <Splash
      title={`Join ${about.federation}`}
      text={
        about.recovery
          ? `This is the recovery code of ${about.person}. It revokes all your other devices, and brings your groups to this one, without their earlier messages. A backup can bring those. It works once.`
          : `You are invited as ${about.person}. Your keys are made on this device, and never leave it.`
      }
    >
      {about.locked && (
        <label className="field">
          Passcode, which came with the link
          <input
            autoComplete="off"
            autoCapitalize="off"
            spellCheck={false}
            value={passcode}
            onChange={({ target }) => setPasscode(target.value)}
            onKeyDown={({ key }) => void (key === "Enter" && join())}
          />
        </label>
      )}
      {about.regions.length > 1 && (
        <label className="field">
          Nearest region
          <select value={region} onChange={({ target }) => setRegion(Number(target.value))}>
            {about.regions.map((name, index) => (
              <option key={name} value={index}>
                {name}
              </option>
            ))}
          </select>
        </label>
      )}
      <button className="primary" onClick={join}>
        Join as {about.person}
      </button>
    </Splash>
  );
}
