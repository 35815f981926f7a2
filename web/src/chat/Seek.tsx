// Each of these moves a chat to the message that a notification was for.

import { Clock } from "lucide-react";
import { useEffect } from "react";
import { call, useQuery } from "../app/device";
import { redirect } from "../app/route";
import type { Overview } from "../model";
import { Connection } from "../parts/Connection";
import { Empty } from "../parts/Splash";

/** The longest that a relay holds a push back, and then it names the latest message. */
const BURST_MS = 15_000;

/** The message itself if it is a mention, and otherwise the first unread one of its burst. */
async function startOfBurst(group: string, position: number, read: number) {
  const { rows } = await call("timeline", { group, around: position });
  const messages = rows.filter((it) => it.kind === "message").filter((it) => !it.mine);
  const named = messages.find((it) => it.position === position);
  if (!named || named.mentionsMe || position <= read) return position;
  return messages.find((it) => it.position > read && it.timeMs >= named.timeMs - BURST_MS)!
    .position;
}

/** Stands for the chat of a group that the device has yet to join. */
export function Awaited({ me }: { me: Overview }) {
  return (
    <>
      <Connection me={me} groups={[]} />
      <Empty
        icon={Clock}
        title="Waiting for the message"
        text="Its group has yet to reach this device, and opens here when it does."
      >
        <a className="button" href="#/">
          See your groups
        </a>
      </Empty>
    </>
  );
}

/** A push comes before its message, so the chat shows what it has until that has been fetched. */
export function SeekRecord({
  group,
  record,
  read,
}: {
  group: string;
  record: number;
  read: number;
}) {
  const position = useQuery("locate", { group, record });
  useEffect(() => {
    if (!position) return;
    let isWanted = true;
    const show = (at: number) => isWanted && redirect(`group/${group}/at/${at}`);
    startOfBurst(group, position, read).then(show, console.warn);
    return () => void (isWanted = false);
  }, [position]);
  return null;
}

export function SeekMention({ group }: { group: string }) {
  const position = useQuery("mention", { group, after: 0 });
  useEffect(() => {
    if (position !== undefined) redirect(`group/${group}${position ? `/at/${position}` : ""}`);
  }, [position]);
  return null;
}
