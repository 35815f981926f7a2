//! Web Push without its I/O: the request for a push (RFC 8030), and the meaning of its answer.

mod encryption;
mod endpoint;
mod vapid;

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use hawser_sequencer::{Push, PushOutcome};
use hyper::header::{AUTHORIZATION, CONTENT_ENCODING, CONTENT_TYPE, HeaderMap, RETRY_AFTER};
use hyper::{Request, StatusCode};
use serde_json::json;

pub(crate) use self::endpoint::{Endpoint, EndpointPolicy};
pub(crate) use self::vapid::{KEY_FILE, Vapid, VapidKey};

/// How long a push service should keep a push for a phone that it cannot reach. No other follows for
/// its group, so this is the longest that the common services allow.
const TTL_S: u32 = 28 * 86_400;

/// The request that sends a push, or `None` if the subscription's key is unsound.
pub(crate) fn request(push: &Push, to: &Endpoint, authorization: &str) -> Option<Request<Bytes>> {
    let body = encryption::encrypt(&push.subscription, payload(push).into_bytes())?;
    Request::post(to.uri())
        .header(AUTHORIZATION, authorization)
        .header(CONTENT_ENCODING, "aes128gcm")
        .header(CONTENT_TYPE, "application/octet-stream")
        .header("ttl", TTL_S)
        .header("urgency", "high")
        .body(body.into())
        .ok()
}

/// A Declarative Web Push message, which Safari can show without running a service worker.
fn payload(push: &Push) -> String {
    let Push { record, is_mention, .. } = *push;
    let group = push.group.to_string();
    let notification = json!({
        "title": "Hawser",
        "body": if is_mention { "You were mentioned" } else { "New message" },
        "navigate": format!("{}#group={group}&record={record}", push.subscription.app_url),
        // A notification replaces one with its tag. These are those of web/src/app/notice.ts.
        "tag": if is_mention { format!("{group}/mention") } else { group.clone() },
        "data": { "group": group, "record": record, "mention": is_mention },
    });
    json!({ "web_push": 8030, "notification": notification }).to_string()
}

/// What a push service's answer means. A redirect is never followed.
pub(crate) fn outcome(status: StatusCode, headers: &HeaderMap, now: SystemTime) -> PushOutcome {
    let header = |name| headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let retry_after = header(RETRY_AFTER.as_str());
    let until_date = || httpdate::parse_http_date(retry_after).ok()?.duration_since(now).ok();
    match status.as_u16() {
        200..=299 => match header("ttl").parse::<u32>().ok().filter(|kept_s| *kept_s < TTL_S) {
            Some(kept_s) => PushOutcome::AcceptedFor(Duration::from_secs(kept_s.into())),
            None => PushOutcome::Accepted,
        },
        404 | 410 => PushOutcome::Gone,
        // The first two are about this node's key or clock, which its operator can mend.
        // Microsoft's service throttles with 406.
        401 | 403 | 406 | 408 | 429 | 500.. => {
            let seconds = retry_after.parse().ok().map(Duration::from_secs);
            PushOutcome::Failed(seconds.or_else(until_date).unwrap_or_default())
        }
        _ => PushOutcome::Rejected,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_decides_whether_and_when_to_retry() {
        let failed = |seconds| PushOutcome::Failed(Duration::from_secs(seconds));
        for (status, retry_after, expected) in [
            (201, "", PushOutcome::Accepted),
            (307, "", PushOutcome::Rejected),
            (404, "", PushOutcome::Gone),
            (410, "9", PushOutcome::Gone),
            (413, "", PushOutcome::Rejected),
            (401, "", failed(0)),
            (406, "", failed(0)),
            (429, "120", failed(120)),
            (503, "Thu, 01 Jan 1970 00:01:00 GMT", failed(60)),
            (500, "soon", failed(0)),
        ] {
            let status = StatusCode::from_u16(status).unwrap();
            let headers = HeaderMap::from_iter([(RETRY_AFTER, retry_after.parse().unwrap())]);
            assert_eq!(outcome(status, &headers, SystemTime::UNIX_EPOCH), expected);
        }
    }
}
