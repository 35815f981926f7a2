// Earlier messages: on their way to another device, in a backup, and as text.

import { ArchiveRestore, FileText, HardDriveDownload } from "lucide-react";
import { type FormEvent, type ReactNode, useRef, useState } from "react";
import { call } from "../app/device";
import { inTurn, isBusy, outcomes } from "../app/jobs";
import { useSignal } from "../app/signal";
import { count, sentence } from "../app/words";
import { download } from "../files/copies";
import type { Group, Job, Overview } from "../model";
import { Confirm, Sheet } from "./Sheet";
import { attempt, toast } from "./Toasts";

/** By the browser's own calendar. */
const today = (now = new Date()) =>
  new Date(now.getTime() - now.getTimezoneOffset() * 60_000).toISOString().slice(0, 10);

/** As much of a name as any file system takes. */
const slug = (name: string) =>
  [...(name.match(/[\p{L}\p{M}\p{N}]+/gu) ?? ["chat"]).join("-")].slice(0, 40).join("");

async function save(job: Job, name: string) {
  // A browser keeps large blobs on its disk.
  const parts: Blob[] = [];
  for (;;) {
    const done = await call("step", job);
    parts.push(new Blob([await call("takeMade", job)]));
    if (!done) continue;
    download(name, new Blob(parts));
    return `Saved ${count(done.messages, "message")}.`;
  }
}

export function Exchange({ me }: { me: Overview }) {
  const { sending, receiving, lost } = me.exchange;
  return (
    <>
      {me.historyRefusal && (
        <p className="banner" role="status">
          The relays refuse the earlier messages for your other device. This one keeps trying, so do
          not erase it. {sentence(me.historyRefusal)}
        </p>
      )}
      {(sending || receiving) && !me.historyRefusal && (
        <p className="banner calm" role="status">
          {sending
            ? "Sending earlier messages to your other device. Keep Hawser open, and do not erase this device until they show there."
            : "Fetching earlier messages. Keep Hawser open on your other device too, and do not revoke that until this is done."}
        </p>
      )}
      {lost && (
        <p className="banner">
          Some earlier messages did not reach your new device. A backup from the old one can bring
          them.
          <button className="quiet" onClick={() => attempt(call("dismissLoss", {}))}>
            Dismiss
          </button>
        </p>
      )}
    </>
  );
}

/** How a backup or a restore ended after its sheet had been closed. */
export function Outcomes() {
  const all = useSignal(outcomes);
  return all.map((outcome, index) => (
    <p key={index} className={`banner ${outcome.isFailure ? "alarm" : "calm"}`} role="alert">
      {outcome.text}
      <button className="quiet" onClick={() => outcomes.set(all.filter((it) => it !== outcome))}>
        Dismiss
      </button>
    </p>
  ));
}

export function Backups({ me }: { me: Overview }) {
  const [open, setOpen] = useState<"backup" | "restore">();
  const close = () => setOpen(undefined);
  return (
    <div className="card">
      <button className="item" onClick={() => setOpen("backup")}>
        <HardDriveDownload /> Back up your messages
      </button>
      {!me.revoked && (
        <button className="item" onClick={() => setOpen("restore")}>
          <ArchiveRestore /> Restore a backup
        </button>
      )}
      {open === "backup" && (
        <JobSheet title="Back up your messages" verb="Save the backup" run={backUp} onClose={close}>
          <p>
            Keep the file somewhere other than this phone. Nobody can open it without the
            passphrase, so write that down. It leaves out disappearing messages, and photos and
            files that this device has not fetched.
          </p>
          <Passphrase name="passphrase" label="Passphrase, of 12 characters or more" isNew />
          <Passphrase name="again" label="The same again" isNew />
        </JobSheet>
      )}
      {open === "restore" && !me.canRestore && (
        <Sheet title="Restore a backup" onClose={close}>
          <p>
            An earlier version set this device up with no place for a backup’s messages. Choose
            “Link a device”, open the link in another browser, and restore there. That one gets this
            one’s messages too.
          </p>
        </Sheet>
      )}
      {open === "restore" && me.canRestore && (
        <JobSheet title="Restore a backup" verb="Restore" run={restore} onClose={close}>
          <p>
            This brings back the messages that this device lacks, even of groups that it is not in.
            One that was deleted after the backup was made, and before this device joined, comes
            back too unless another of your devices knows of that.
          </p>
          <label className="field">
            Backup file
            <input required type="file" name="file" />
          </label>
          <Passphrase name="passphrase" label="Its passphrase" />
        </JobSheet>
      )}
    </div>
  );
}

async function backUp(form: FormData, job: Job) {
  const passphrase = form.get("passphrase") as string;
  if (passphrase !== form.get("again")) throw new Error("those passphrases are not the same");
  await call("beginBackup", { ...job, passphrase });
  return save(job, `hawser-${today()}.backup`);
}

async function restore(form: FormData, job: Job) {
  const file = form.get("file") as File;
  await call("beginRestore", { ...job, file, passphrase: form.get("passphrase") as string });
  for (;;) {
    const done = await call("step", job);
    if (!done) continue;
    const restored = `Restored ${count(done.messages, "message")}.`;
    return [restored, ...done.omissions.map(sentence)].join(" ");
  }
}

function Passphrase({ name, label, isNew }: { name: string; label: string; isNew?: boolean }) {
  const autoComplete = isNew ? "new-password" : "current-password";
  return (
    <label className="field">
      {label}
      <input required type="password" {...{ name, autoComplete }} />
    </label>
  );
}

interface JobProps {
  title: string;
  verb: string;
  /** Says how it went. */
  run: (form: FormData, job: Job) => Promise<string>;
  onClose: () => void;
  children: ReactNode;
}

function JobSheet({ title, verb, run, onClose, children }: JobProps) {
  const [state, setState] = useState<{ isBusy?: boolean; done?: string; error?: string }>({});
  const status = useRef<HTMLParagraphElement>(null);
  const submit = (event: FormEvent<HTMLFormElement>) => {
    event.preventDefault();
    setState({ isBusy: true });
    const form = new FormData(event.currentTarget);
    const tell = (text: string, isFailure: boolean) => {
      if (status.current) return setState(isFailure ? { error: text } : { done: text });
      const heading = `${title}: ${isFailure ? "this failed." : "done."}`;
      outcomes.set([...outcomes.get(), { text: `${heading} ${text}`, isFailure }]);
    };
    inTurn((job) => run(form, job)).then(
      (done) => tell(done, false),
      (error: Error) => tell(sentence(error.message), true),
    );
  };
  return (
    <Sheet {...{ title, onClose }}>
      <p role="status" ref={status}>
        {state.done}
      </p>
      {state.done ? (
        <button className="primary" onClick={onClose}>
          Done
        </button>
      ) : (
        <form onSubmit={submit}>
          {children}
          {state.error && (
            <p className="banner alarm" role="alert">
              {state.error}
            </p>
          )}
          <button className="primary" disabled={state.isBusy}>
            {state.isBusy ? "Working…" : verb}
          </button>
        </form>
      )}
    </Sheet>
  );
}

export function Export({ group }: { group: Group }) {
  const run = () => {
    if (isBusy()) toast("This begins once the earlier backup, restore or export is done.");
    return inTurn(async (job) => {
      await call("beginExport", { ...job, group: group.id });
      toast(await save(job, `hawser-${slug(group.name)}-${today()}.txt`));
    });
  };
  return (
    <Confirm
      className="item"
      title="Export these messages?"
      text="The file is not encrypted, so anyone who gets it can read them. It has the messages as they now read. It leaves out deleted and disappearing ones, reactions, files themselves, and who joined or left."
      verb="Export"
      onConfirm={() => attempt(run())}
    >
      <FileText /> Export as text
    </Confirm>
  );
}
