//! Carries calls between simulated processes, applies faults to them, and hashes them into the trace.

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use clast_rpc::simulation::{CallResult, Message, Network, Request};
use clast_rpc::{Bundle, CallError, Lane, Peer, Router, TransportError};
use crc_fast::{CrcAlgorithm, Digest};
use futures::future::BoxFuture;
use rand::random_bool;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::process::Process;
use crate::random::draw_duration;
use crate::system::get_time;

/// A connection that is blocked for longer than this is closed.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(10);

/// What happens to the messages of some processes.
#[derive(Clone, Copy, Debug)]
pub enum LinkFault {
    /// Blocks the messages to other processes, and also those from them unless `is_one_way`.
    Partition { is_one_way: bool },
    /// Loses a request or a response with this probability.
    Loss(f64),
    /// With this probability, delays a message by up to 40 s, during which others overtake it.
    Delay(f64),
    /// With this probability, delivers a request again up to 40 s later.
    Duplication(f64),
}

struct LinkRule {
    names: Vec<String>,
    fault: LinkFault,
    end_time: Duration,
}

struct Listener {
    process: Process,
    bundle: Bundle,
    router: Router,
}

struct Breakpoint {
    process: Process,
    remaining_call_count: usize,
    /// Its drop wakes the waiter.
    _sender: oneshot::Sender<()>,
}

thread_local! {
    static LISTENERS: RefCell<HashMap<SocketAddr, Arc<Listener>>> = RefCell::default();
    static RULES: RefCell<Vec<LinkRule>> = const { RefCell::new(Vec::new()) };
    static BREAKPOINTS: RefCell<Vec<Breakpoint>> = const { RefCell::new(Vec::new()) };
    static LAST_ARRIVAL_TIMES: RefCell<HashMap<Link, Duration>> = RefCell::default();
    static TRACE: RefCell<Digest> = RefCell::new(Digest::new(CrcAlgorithm::Crc64Nvme));
}

/// Makes the current process serve `router` at `address`.
pub fn add_listener(address: SocketAddr, bundle: Bundle, router: Router) {
    let listener = Arc::new(Listener {
        process: Process::current(),
        bundle,
        router,
    });
    // The drop of an earlier process's node would start disk operations in this one.
    std::mem::forget(LISTENERS.with_borrow_mut(|listeners| listeners.insert(address, listener)));
}

/// Applies `fault` to the messages from and to `names` for `duration`.
pub fn add_rule(names: Vec<String>, fault: LinkFault, duration: Duration) {
    RULES.with_borrow_mut(|rules| {
        rules.push(LinkRule {
            names,
            fault,
            end_time: get_time() + duration,
        })
    });
}

pub fn has_had_faults_since(time: Duration) -> bool {
    RULES.with_borrow(|rules| rules.iter().any(|rule| rule.end_time > time))
}

pub fn is_partitioned(name: &str) -> bool {
    RULES.with_borrow(|rules| {
        (rules.iter())
            .any(|rule| rule.applies_to(name) && matches!(rule.fault, LinkFault::Partition { .. }))
    })
}

/// Completes after the step in which `process` makes its `call_count`th call other than a probe.
pub async fn wait_for_calls(process: Process, call_count: usize) {
    let (sender, receiver) = oneshot::channel();
    BREAKPOINTS.with_borrow_mut(|breakpoints| {
        breakpoints.push(Breakpoint {
            process,
            remaining_call_count: call_count,
            _sender: sender,
        });
    });
    let _ = receiver.await;
}

/// Returns the checksum of the times and bytes of all messages so far.
pub fn get_trace_checksum() -> u64 {
    TRACE.with_borrow(Digest::finalize)
}

impl LinkRule {
    fn applies_to(&self, name: &str) -> bool {
        get_time() < self.end_time && self.names.iter().any(|other| other == name)
    }
}

/// One direction of a connection. Without a fault, it keeps the order of messages.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Link {
    sender: Process,
    receiver: Process,
    lane: Lane,
}

struct Delivery {
    /// The time until the arrival or, if the message `is_lost`, until the caller's connection fails.
    delay: Duration,
    is_lost: bool,
    is_duplicated: bool,
}

impl Link {
    fn draw_delivery(self) -> Delivery {
        let (mut delay, mut reordering_delay) = (draw_duration(0.0002..0.02), Duration::ZERO);
        let (mut is_lost, mut is_duplicated) = (false, false);
        RULES.with_borrow(|rules| {
            for rule in rules {
                let [has_sender, has_receiver] =
                    [self.sender, self.receiver].map(|process| rule.applies_to(&process.name()));
                match rule.fault {
                    _ if !has_sender && !has_receiver => {}
                    LinkFault::Partition { is_one_way }
                        if has_sender != has_receiver && (has_sender || !is_one_way) =>
                    {
                        delay = delay.max(rule.end_time - get_time());
                    }
                    LinkFault::Loss(probability) => is_lost |= random_bool(probability),
                    LinkFault::Duplication(probability) => {
                        is_duplicated |= random_bool(probability)
                    }
                    LinkFault::Delay(probability) if random_bool(probability) => {
                        reordering_delay = draw_duration(0.01..40.0)
                    }
                    _ => {}
                }
            }
        });
        if is_lost {
            delay = draw_duration(0.001..DEAD_PEER_TIMEOUT.as_secs_f64());
        } else if delay > DEAD_PEER_TIMEOUT {
            (is_lost, delay) = (true, DEAD_PEER_TIMEOUT);
        } else {
            LAST_ARRIVAL_TIMES.with_borrow_mut(|times| {
                let time = times.entry(self).or_default();
                *time = (get_time() + delay).max(*time);
                delay = *time - get_time() + reordering_delay;
            });
        }
        Delivery {
            delay,
            is_lost,
            is_duplicated,
        }
    }

    fn record_message(self, label: &str, message: &Message, delivery: &Delivery) {
        TRACE.with_borrow_mut(|trace| {
            trace.update(&get_time().as_nanos().to_le_bytes());
            trace.update(&message.body);
            trace.update(&message.payload);
        });
        tracing::trace!(
            "{label} to {} {} {:.1?}: {} {}",
            self.receiver.name(),
            if delivery.is_lost { "fails in" } else { "in" },
            delivery.delay,
            describe_bytes(&message.body),
            describe_bytes(&message.payload),
        );
    }
}

fn describe_bytes(bytes: &[u8]) -> String {
    let mut remaining = bytes;
    match rmpv::decode::read_value(&mut remaining) {
        Ok(value) if remaining.is_empty() => value.to_string(),
        _ => format!("({} bytes)", bytes.len()),
    }
}

/// The server's end of a call. Its drop, as in a killed process, closes the connection.
struct Responder {
    /// From the server to the caller.
    link: Link,
    sender: Option<oneshot::Sender<CallResult>>,
}

impl Responder {
    fn send_response(mut self, method_name: &str, response: Message) {
        let delivery = self.link.draw_delivery();
        self.link.record_message(method_name, &response, &delivery);
        if delivery.is_lost {
            self.close_connection(delivery.delay);
        } else {
            self.finish_call(delivery.delay, Ok(response));
        }
    }

    fn close_connection(&mut self, delay: Duration) {
        let error = TransportError::ConnectionLost(String::new());
        self.finish_call(delay, Err(CallError::OutcomeUnknown(error)));
    }

    fn finish_call(&mut self, delay: Duration, result: CallResult) {
        if let Some(sender) = self.sender.take() {
            (self.link.receiver).schedule_action(delay, || drop(sender.send(result)));
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.close_connection(Duration::ZERO);
    }
}

/// Cancels the handler of a call that is dropped before its response.
struct CancellationGuard {
    link: Link,
    token: Option<CancellationToken>,
}

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        if let Some(token) = self.token.take()
            && let Delivery {
                delay,
                is_lost: false,
                ..
            } = self.link.draw_delivery()
        {
            self.link
                .receiver
                .schedule_action(delay, move || token.cancel());
        }
    }
}

impl Listener {
    /// A cancellation that has overtaken `request` lets the handler run up to its first wait.
    fn deliver_request(
        self: Arc<Self>,
        delay: Duration,
        request: Request,
        responder: Responder,
        cancellation: CancellationToken,
    ) {
        let (process, method_name) = (self.process, get_method_name(&request));
        let task = async move {
            tokio::select! {
                biased;
                response = request.run_handler(&self.router, &self.bundle) => responder.send_response(method_name, response),
                () = cancellation.cancelled() => {}
            }
        };
        process.schedule_action(delay, || drop(tokio::spawn(task)));
    }
}

fn get_method_name(request: &Request) -> &'static str {
    request.method_name.rsplit(':').next().unwrap_or_default()
}

fn count_call(process: Process) {
    BREAKPOINTS.with_borrow_mut(|breakpoints| {
        breakpoints.retain_mut(|breakpoint| {
            breakpoint.remaining_call_count -= usize::from(breakpoint.process == process);
            breakpoint.remaining_call_count > 0
        });
    });
}

pub struct SimulatedNetwork;

impl Network for SimulatedNetwork {
    fn send_request(&self, peer: &Peer, request: Request) -> BoxFuture<'static, CallResult> {
        let refusal = Err(CallError::NotSent(TransportError::ConnectionRefused(
            String::new(),
        )));
        let Some(listener) =
            LISTENERS.with_borrow(|listeners| listeners.get(&peer.address).cloned())
        else {
            return Box::pin(std::future::ready(refusal));
        };
        let (caller, server, lane) = (Process::current(), listener.process, request.lane);
        let link = Link {
            sender: caller,
            receiver: server,
            lane,
        };
        let create_responder = |sender| Responder {
            link: Link {
                sender: server,
                receiver: caller,
                lane,
            },
            sender,
        };
        let (delivery, method_name) = (link.draw_delivery(), get_method_name(&request));
        link.record_message(method_name, &request.message, &delivery);
        if method_name != "Probe" {
            count_call(caller);
        }

        let ((sender, receiver), token) = (oneshot::channel(), CancellationToken::new());
        let guard = CancellationGuard {
            link,
            token: request.is_cancellable.then(|| token.clone()),
        };
        let mut responder = create_responder(Some(sender));
        if delivery.is_lost {
            responder.close_connection(delivery.delay);
        } else if !server.is_alive() {
            responder.finish_call(delivery.delay, refusal);
        } else {
            if delivery.is_duplicated {
                let delay = delivery.delay + draw_duration(0.001..40.0);
                (listener.clone()).deliver_request(
                    delay,
                    request.clone(),
                    create_responder(None),
                    CancellationToken::new(),
                );
            }
            listener.deliver_request(delivery.delay, request, responder, token);
        }
        Box::pin(async move {
            let mut guard = guard;
            let result = receiver.await.expect("a responder always sends a result");
            guard.token.take_if(|_| result.is_ok());
            result
        })
    }
}
