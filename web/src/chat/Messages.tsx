import { type ComponentProps, useEffect, useState } from "react";
import { useQuery } from "../app/device";
import { Newest } from "./Newest";
import { Timeline } from "./Timeline";

/** A group's timeline, or its newest messages while a long backlog is being read. */
export function Messages(props: Omit<ComponentProps<typeof Timeline>, "followsPreview">) {
  const { group, at, sent } = props;
  const preview = useQuery("preview", { group: group.id });
  const [wantsNewest, setWantsNewest] = useState(at === null);
  const [hasPreviewed, setHasPreviewed] = useState(false);
  useEffect(() => void (sent > 0 && setWantsNewest(true)), [sent]);
  if (preview && !hasPreviewed) setHasPreviewed(true);
  return (
    <>
      {preview && (
        <p className="banner calm">
          <span>
            {wantsNewest ? "These are the newest messages." : "Newer messages are ready."}
          </span>
          <button className="quiet" onClick={() => setWantsNewest(!wantsNewest)}>
            {wantsNewest ? "Show earlier" : "Show newest"}
          </button>
        </p>
      )}
      {preview && wantsNewest ? (
        <Newest {...{ group, preview }} />
      ) : (
        <Timeline {...props} followsPreview={hasPreviewed && wantsNewest} />
      )}
    </>
  );
}
