//! The thread that sends pushes. The node never waits for it.
//!
//! Each try is made once, and its outcome goes back to the node, which decides on any retry. A try
//! needs a permit of its person at its push service, of that person, of that service and of the whole
//! thread. So neither a slow service nor one person's endpoints can hold up the rest.

mod people;

use std::collections::HashMap;
use std::error::Error;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use hawser_sequencer::{Push, PushOutcome};
use http_body_util::{BodyExt, Full, Limited};
use hyper::Uri;
use hyper_rustls::{HttpsConnectorBuilder, MaybeHttpsStream};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{HttpConnector, dns::Name};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustix::process::{Resource, getrlimit};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::timeout;
use tower::timeout::Timeout;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, service_fn};

use self::people::People;
use super::shared::{NodeMail, Shared};
use super::threads::Threads;
use crate::push::{self, Endpoint, EndpointPolicy, Vapid};

/// How many services that are not in use keep their connections.
const IDLE_SERVICES: usize = 16;
/// The most pushes that wait for one service.
const WAITING: usize = 16_384;
/// How long a push may wait for its permits, and then for its answer.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// So much of an answer's body is read, in order to use its connection again.
const BODY_BYTES: usize = 4096;
const BODY_TIMEOUT: Duration = Duration::from_secs(1);
/// How often the thread looks whether the relay has stopped.
const STOP_POLL: Duration = Duration::from_millis(200);

const FAILED: PushOutcome = PushOutcome::Failed(Duration::ZERO);

type Connector = BoxCloneSyncService<Uri, MaybeHttpsStream<TokioIo<TcpStream>>, BoxError>;
type HttpClient = Client<Connector, Full<Bytes>>;

/// How many of the process's descriptors are set aside for pushes.
pub(super) fn sockets() -> usize {
    (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 32).clamp(1, 2048) as usize
}

/// Starts the thread. Without a key, every push fails, and so waits for a node that has one.
pub(super) fn start(
    vapid: Option<Vapid>,
    policy: EndpointPolicy,
    threads: &mut Threads,
) -> io::Result<UnboundedSender<Push>> {
    let (pushes, mut queue) = unbounded_channel();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let shared = threads.shared.clone();
    threads.spawn("push", move |_| {
        runtime.block_on(async {
            let mut sender = Sender::new(vapid, policy.into(), sockets(), shared.clone());
            while !shared.is_stopped() {
                match timeout(STOP_POLL, queue.recv()).await {
                    Ok(Some(push)) => sender.send(push),
                    Ok(None) => break,
                    Err(_) => {}
                }
            }
        });
        // A name that is being resolved must not delay the relay's exit.
        runtime.shutdown_background();
        Ok(())
    })?;
    Ok(pushes)
}

struct Sender {
    vapid: Option<Vapid>,
    policy: Arc<EndpointPolicy>,
    /// Made on first use, as that reads the system's root certificates.
    connector: Option<Connector>,
    people: People,
    /// By origin, each with when it was last used.
    services: HashMap<String, (Instant, Arc<Service>)>,
    all: Arc<Semaphore>,
    per_service: usize,
    shared: Arc<Shared>,
}

/// One push service's permits and pool of connections.
struct Service {
    permits: Semaphore,
    client: HttpClient,
}

impl Sender {
    /// Half of the sockets are for requests, and the rest for idle connections.
    fn new(
        vapid: Option<Vapid>,
        policy: Arc<EndpointPolicy>,
        sockets: usize,
        shared: Arc<Shared>,
    ) -> Self {
        let (connector, people, services) = Default::default();
        let (all, per_service) = (Semaphore::new(sockets.div_ceil(2)).into(), sockets.div_ceil(8));
        Self { vapid, policy, connector, people, services, all, per_service, shared }
    }

    fn service(&mut self, origin: &str) -> Arc<Service> {
        if let Some((used_at, service)) = self.services.get_mut(origin) {
            *used_at = Instant::now();
            return service.clone();
        }
        let is_idle = |service: &Arc<Service>| Arc::strong_count(service) == 1;
        let idle = self.services.values().filter(|(_, it)| is_idle(it));
        let mut times = Vec::from_iter(idle.map(|(used_at, _)| *used_at));
        times.sort_unstable();
        if let Some(cutoff) = times.into_iter().nth_back(IDLE_SERVICES) {
            self.services.retain(|_, (used_at, it)| *used_at > cutoff || !is_idle(it));
        }
        let connector = self.connector.get_or_insert_with(|| connector(self.policy.clone()));
        let client = Client::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .pool_max_idle_per_host(self.per_service)
            .http2_keep_alive_interval(REQUEST_TIMEOUT)
            .build(connector.clone());
        let service = Arc::new(Service { permits: Semaphore::new(self.per_service), client });
        self.services.insert(origin.into(), (Instant::now(), service.clone()));
        service
    }

    fn send(&mut self, push: Push) {
        let (attempt, shared) = (self.prepare(push.clone()), self.shared.clone());
        tokio::spawn(async move {
            let outcome = match attempt {
                Ok(attempt) => attempt.await,
                Err(outcome) => outcome,
            };
            shared.node.post([NodeMail::Pushed(push, outcome)]);
        });
    }

    fn prepare(
        &mut self,
        push: Push,
    ) -> Result<impl Future<Output = PushOutcome> + use<>, PushOutcome> {
        let to = self.policy.endpoint(&push.subscription.endpoint).ok_or(PushOutcome::Forbidden)?;
        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let authorization = self.vapid.as_mut().ok_or(FAILED)?.authorization(to.origin(), now_s);
        let [here, anywhere] = self.people.permits(push.account, to.origin());
        let service = self.service(to.origin());
        if Arc::strong_count(&service) > WAITING {
            return Err(FAILED);
        }
        let (all, policy) = (self.all.clone(), self.policy.clone());
        Ok(async move {
            let permits = async {
                let person = (here.acquire().await, anywhere.acquire().await);
                (person, service.permits.acquire().await, all.acquire().await)
            };
            let Ok(_permits) = timeout(QUEUE_TIMEOUT, permits).await else { return FAILED };
            if push.is_check() {
                return Box::pin(check(&to, policy)).await;
            }
            // Boxed, so that a push which only waits takes little memory.
            Box::pin(post(&service.client, &push, &to, &authorization)).await
        })
    }
}

/// How a push would end, as far as the policy decides that. It contacts only the resolver.
async fn check(to: &Endpoint, policy: Arc<EndpointPolicy>) -> PushOutcome {
    let host = to.uri().host().unwrap_or_default().trim_matches(['[', ']']);
    let Ok(name) = host.parse() else { return FAILED };
    match timeout(REQUEST_TIMEOUT, resolve(name, policy)).await {
        Ok(Ok(_)) => PushOutcome::Accepted,
        Ok(Err(ResolveError::Internal)) => PushOutcome::Forbidden,
        _ => FAILED,
    }
}

async fn post(client: &HttpClient, push: &Push, to: &Endpoint, authorization: &str) -> PushOutcome {
    let Some(request) = push::request(push, to, authorization) else {
        return PushOutcome::Unusable;
    };
    // An endpoint's path is a secret, so only its origin is logged.
    let service = to.origin();
    let response = match timeout(REQUEST_TIMEOUT, client.request(request.map(Full::new))).await {
        Ok(Ok(response)) => response,
        Ok(Err(error)) => {
            tracing::debug!(service, ?error, "a push was not sent");
            let mut causes = std::iter::successors(error.source(), |cause| (*cause).source());
            let is_forbidden =
                causes.any(|it| matches!(it.downcast_ref(), Some(ResolveError::Internal)));
            return if is_forbidden { PushOutcome::Forbidden } else { FAILED };
        }
        Err(_) => {
            tracing::debug!(service, "a push was not answered");
            return FAILED;
        }
    };
    let outcome = push::outcome(response.status(), response.headers(), SystemTime::now());
    if !response.status().is_success() {
        tracing::debug!(service, status = response.status().as_u16(), "a push was not accepted");
    }
    drop(timeout(BODY_TIMEOUT, Limited::new(response.into_body(), BODY_BYTES).collect()).await);
    outcome
}

fn tls_config() -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    if roots.is_empty() {
        tracing::error!("this machine has no root certificates, so pushes over https will fail");
    }
    ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth()
}

/// Uses no proxy, and dials only what [`resolve`] allows. It has a timeout of its own, as a pool lets
/// a dial outlive the request that began it.
fn connector(policy: Arc<EndpointPolicy>) -> Connector {
    let resolver = service_fn(move |name| resolve(name, policy.clone()));
    let mut tcp = HttpConnector::new_with_resolver(resolver);
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(REQUEST_TIMEOUT));
    let https = HttpsConnectorBuilder::new().with_tls_config(tls_config()).https_or_http();
    let https = https.enable_all_versions().wrap_connector(tcp);
    BoxCloneSyncService::new(Timeout::new(https, REQUEST_TIMEOUT))
}

#[derive(Debug, thiserror::Error)]
enum ResolveError {
    #[error("the host has only internal addresses")]
    Internal,
    #[error(transparent)]
    Lookup(#[from] io::Error),
}

/// Those of a name's addresses that the policy allows. They are the very addresses that are dialled,
/// so a name cannot change between the check and its use.
async fn resolve(
    name: Name,
    policy: Arc<EndpointPolicy>,
) -> Result<std::vec::IntoIter<SocketAddr>, ResolveError> {
    let found = tokio::net::lookup_host((name.as_str(), 0)).await?;
    let allowed = Vec::from_iter(found.filter(|address| policy.allows(address.ip())));
    if allowed.is_empty() { Err(ResolveError::Internal) } else { Ok(allowed.into_iter()) }
}
