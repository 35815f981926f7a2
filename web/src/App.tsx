import { MessagesSquare } from "lucide-react";
import { Component, type ReactNode, useEffect, useState } from "react";
import { call, start, useQuery, useStanding } from "./app/device";
import { useHandover, useMove } from "./app/handover";
import { usePush } from "./app/push";
import { go, invitation, useInvitation, useRoute } from "./app/route";
import { useSignal } from "./app/signal";
import { today } from "./app/today";
import { count, HOW_TO_UPDATE, sentence } from "./app/words";
import { Chat } from "./chat/Chat";
import { intents } from "./chat/intents";
import { Awaited, SeekMention, SeekRecord } from "./chat/Seek";
import type { Overview } from "./model";
import { Confirm, Deliberate } from "./parts/Sheet";
import { Empty, Splash } from "./parts/Splash";
import { Toasts, toast } from "./parts/Toasts";
import { Blocked } from "./screens/Blocked";
import { Broken } from "./screens/Broken";
import { Details } from "./screens/Details";
import { Devices } from "./screens/Devices";
import { Doubt } from "./screens/Doubt";
import { Elsewhere } from "./screens/Elsewhere";
import { Groups } from "./screens/Groups";
import { Members } from "./screens/Members";
import { NewDirect } from "./screens/NewDirect";
import { AddPeople, NewGroup } from "./screens/NewGroup";
import { Safety } from "./screens/Safety";
import { GroupSearch } from "./screens/Search";
import { Welcome } from "./screens/Welcome";

export function App() {
  return (
    <Boundary>
      <Gate />
      <Toasts />
    </Boundary>
  );
}

/** Without this, an error in any screen would leave the page blank. */
class Boundary extends Component<{ children: ReactNode }> {
  state = { failed: false };

  static getDerivedStateFromError = () => ({ failed: true });

  render() {
    if (!this.state.failed) return this.props.children;
    return (
      <Splash title="This screen could not be shown" text="Nothing has been deleted.">
        <button className="primary" onClick={() => (go(""), location.reload())}>
          See your groups
        </button>
      </Splash>
    );
  }
}

function Gate() {
  const standing = useStanding();
  switch (standing.is) {
    case "starting":
      return <Splash busy title="Hawser" />;
    case "elsewhere":
      return <Elsewhere />;
    case "unfit":
      return (
        <Splash title="Hawser cannot run here" text={standing.advice}>
          {invitation.get() && <p>Your invitation has not been used here.</p>}
          <button className="primary" onClick={() => start()}>
            Try again
          </button>
        </Splash>
      );
    case "broken":
      return <Broken {...standing} />;
    case "empty":
      return <Welcome />;
    case "running":
      return <Enrolled />;
  }
}

function Enrolled() {
  const me = useQuery("overview", {});
  useHandover(me);
  const code = useInvitation();
  const unread = me?.groups.reduce((sum, it) => sum + (it.muted ? 0 : it.unread), 0);
  useEffect(() => {
    document.title = unread ? `(${unread}) Hawser` : "Hawser";
    return () => void (document.title = "Hawser");
  }, [unread]);
  useEffect(() => {
    // Until a relay has answered, the device may be one that this invitation is to replace.
    if (!code || !me?.enrolled || me.rejection || !me.relay) return;
    invitation.set(null);
    const other = `This browser is already ${me.person}’s. Open that invitation in another.`;
    const used = me.devices.find((it) => it.device === me.device)?.invitation;
    call("describe", { code }).then((it) => it.invitation !== used && toast(other), console.warn);
  }, [code, me]);
  useEffect(
    () => intents.all().forEach((it) => it.review().catch(console.warn)),
    [me?.erasures, me?.applied],
  );

  if (!me) return <Splash busy title="Hawser" />;
  if (me.erasing) return <Erasing me={me} />;
  const startOver = () => start("erase");
  if (me.enrolled && (me.revoked || me.forgotten) && code) {
    const text = `It can no longer connect. To use that invitation in this browser, erase the old device first. To keep its messages, choose “Not now”, and ${me.revoked ? "back them up" : "export them"}.`;
    return (
      <Splash title={`This browser holds an old device of ${me.person}’s`} text={text}>
        <Confirm
          className="primary danger"
          title="Erase the old device?"
          text="Its messages and files are deleted from this browser for good."
          verb="Erase"
          onConfirm={startOver}
        >
          Erase it, and go on
        </Confirm>
        <button className="quiet" onClick={() => invitation.set(null)}>
          Not now
        </button>
      </Splash>
    );
  }
  if (me.enrolled) return <Shell me={me} />;
  if (me.versionMismatch) {
    const text = `${sentence(me.versionMismatch)} Your invitation is kept. ${HOW_TO_UPDATE}`;
    return <Splash title="An update is needed" text={text} />;
  }
  if (me.rejection && !me.invitationRefused) {
    const text = `${sentence(me.rejection)} Open the app again once that has been put right.`;
    return <Splash title="The relays cannot serve this app" text={text} />;
  }
  if (me.rejection) {
    const text = `${sentence(me.rejection)} An invitation works once, so ask for a new one.`;
    return (
      <Splash title="That invitation did not work" text={text}>
        <button className="primary" onClick={startOver}>
          Use another
        </button>
      </Splash>
    );
  }
  return (
    <Splash
      busy
      title={`Joining ${me.federation}`}
      text="This needs a connection, and will keep trying."
    >
      <Confirm
        className="quiet"
        title="Give up joining?"
        text="You may need a new invitation."
        verb="Give up"
        onConfirm={startOver}
      >
        Give up
      </Confirm>
    </Splash>
  );
}

/** Only its own keys can revoke a person's last device, so they are kept until that is done. */
function Erasing({ me }: { me: Overview }) {
  const isRevoked = me.revoked || !me.devices.some((it) => it.device === me.device && it.revoking);
  const isDone = isRevoked && me.undone.length === 0;
  useEffect(() => void (isDone && start("erase")), [isDone]);
  if (isRevoked && !isDone) {
    const text = [...new Set(me.undone)].map(sentence).join(" ");
    return (
      <Splash title="Some messages or changes were not sent" text={text}>
        <button className="primary" onClick={() => start("erase")}>
          Erase
        </button>
      </Splash>
    );
  }
  if (me.obstacle) {
    const unsent = me.groups.reduce((sum, it) => sum + it.unsent, 0);
    const more = `So it cannot be revoked${unsent ? `, or send its ${count(unsent, "queued message")}` : ""}.`;
    return (
      <Splash title="Not erased" text={`${sentence(me.obstacle)} ${me.forgotten ? more : ""}`}>
        <button className="primary" onClick={() => call("keepDevice", {}).catch(console.warn)}>
          Keep this device
        </button>
        {me.forgotten && (
          <Deliberate className="quiet danger" onClick={() => start("erase")}>
            Erase it all the same
          </Deliberate>
        )}
      </Splash>
    );
  }
  return (
    <Splash
      busy
      title="Not erased yet"
      text="This device first sends what is queued and is revoked, so that it leaves its groups. That needs a connection, and will keep trying."
    >
      <Confirm
        className="quiet danger"
        title="Erase it without waiting?"
        text="It may stay in its groups until another device of yours, or your operator, revokes it."
        verb="Erase now"
        onConfirm={() => start("erase")}
      >
        Erase without waiting
      </Confirm>
    </Splash>
  );
}

/** A phone shows the list or a screen, and anything wider shows both. */
function Shell({ me }: { me: Overview }) {
  const [screen, id, part, at] = useRoute();
  useSignal(today);
  usePush(me);
  const open = screen === "group" ? (id ?? null) : null;
  useEffect(() => void call("openGroup", { group: open }).catch(console.warn), [open]);
  return (
    <div className={screen ? "shell deep" : "shell"}>
      <Groups me={me} current={id} alone={!screen} searching={part === "search"} />
      <main>
        {screen === "group" ? (
          <InGroup key={id} {...{ me, id, part, at }} />
        ) : screen === "new" ? (
          <NewGroup me={me} />
        ) : screen === "write" ? (
          <NewDirect me={me} />
        ) : screen === "blocked" ? (
          <Blocked me={me} />
        ) : screen === "devices" ? (
          <Devices me={me} />
        ) : (
          <Empty
            icon={MessagesSquare}
            title="Choose a group"
            text="Only its members can read what is said there."
          />
        )}
      </main>
    </div>
  );
}

function InGroup({ me, id, part, at }: { me: Overview; id: string; part?: string; at?: string }) {
  const group = useQuery("group", { group: id });
  // Kept here, so that Back from a match returns to the search.
  const [words, setWords] = useState("");
  useMove(id, group?.id);
  if (!me.groups.some((it) => it.id === id) && !group) {
    // A push may be the first that the device hears of a group.
    if (part === "record") return <Awaited me={me} />;
    return (
      <Empty icon={MessagesSquare} title="No such group here" text="This device is not in it.">
        <a className="button" href="#/">
          See your groups
        </a>
      </Empty>
    );
  }
  if (!group) return null;
  if (part === "details") return <Details me={me} group={group} />;
  if (part === "members" && !group.direct) return <Members me={me} group={group} />;
  if (part === "add" && !group.direct) return <AddPeople me={me} group={group} />;
  if (part === "check") return <Doubt group={group} />;
  if (part === "safety") return <Safety group={group} />;
  if (part === "search")
    return <GroupSearch me={me} group={group} words={words} onType={setWords} />;
  if (part === "mention") return <SeekMention group={id} />;
  const position = (part === "at" && Number(at)) || null;
  return (
    <>
      <Chat
        key={position}
        me={me}
        group={group}
        at={position}
        isHit={Boolean(position && words.trim())}
      />
      {part === "record" && <SeekRecord group={id} record={Number(at)} read={group.read} />}
    </>
  );
}
