//! Simulated processes and the queue of their events.
//!
//! A process is a current-thread runtime. At each of its events it runs until it is idle, and then the
//! clock jumps to the next event of any process. A kill drops the runtime, and a pause defers its events.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use serde_json::Value;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::task::LocalSet;

use crate::system::{get_time, set_clocks, wait_until_idle};

/// Gives every step its own time.
const STEP_DURATION: Duration = Duration::from_micros(1);

type Action = Box<dyn FnOnce()>;
/// The time and the sequence number of an event.
type EventKey = (Duration, u64);

struct ProcessState {
    name: Rc<str>,
    /// `None` during a step, and after a kill.
    runtime: Option<Runtime>,
    is_alive: bool,
    is_paused: bool,
    due_actions: Vec<Action>,
    timer_event: Option<EventKey>,
    faults: Rc<Value>,
    clock_offset_seconds: i64,
}

thread_local! {
    static PROCESSES: RefCell<Vec<ProcessState>> = const { RefCell::new(Vec::new()) };
    static EVENTS: RefCell<BTreeMap<EventKey, (Process, Action)>> = const { RefCell::new(BTreeMap::new()) };
    static EVENT_COUNT: Cell<u64> = const { Cell::new(0) };
    static CURRENT_PROCESS: Cell<Process> = const { Cell::new(Process::CONTROLLER) };
}

/// One run of a node, a gateway or a command.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Process(usize);

impl Process {
    /// Runs the clients, the faults and the checks.
    const CONTROLLER: Self = Self(0);

    /// Starts a process whose switches in `clast_faults` are the object `faults`.
    pub fn spawn(name: &str, faults: Value) -> Self {
        let mut builder = Builder::new_current_thread();
        builder
            .enable_all()
            .thread_name_fn(|| panic!("simulated code started a thread; use clast_common::task"));
        let state = ProcessState {
            name: name.into(),
            runtime: Some(builder.build().expect("cannot create a runtime")),
            is_alive: true,
            is_paused: false,
            due_actions: Vec::new(),
            timer_event: None,
            faults: Rc::new(faults),
            clock_offset_seconds: 0,
        };
        PROCESSES.with_borrow_mut(|processes| {
            processes.push(state);
            Self(processes.len() - 1)
        })
    }

    pub fn current() -> Self {
        CURRENT_PROCESS.get()
    }

    pub fn name(self) -> Rc<str> {
        self.with_state(|state| state.name.clone())
    }

    pub fn is_alive(self) -> bool {
        self.with_state(|state| state.is_alive)
    }

    pub fn is_running(self) -> bool {
        self.with_state(|state| state.is_alive && !state.is_paused)
    }

    pub fn kill(self) {
        self.with_state(|state| state.is_alive = false);
        self.schedule_step(Duration::ZERO);
    }

    pub fn set_paused(self, is_paused: bool) {
        self.with_state(|state| state.is_paused = is_paused);
        self.schedule_step(Duration::ZERO);
    }

    /// Sets or clears the switch `name` of `clast_faults`.
    pub fn set_fault(self, name: &str, parameters: Option<Value>) {
        self.with_state(|state| {
            let faults = Rc::make_mut(&mut state.faults).as_object_mut();
            let faults = faults.expect("the faults are an object");
            match parameters {
                Some(parameters) => faults.insert(name.to_owned(), parameters),
                None => faults.remove(name),
            }
        });
    }

    pub fn set_clock_offset(self, seconds: i64) {
        self.with_state(|state| state.clock_offset_seconds = seconds);
    }

    /// Runs `action` in this process after `delay`, or drops it then if the process is dead.
    pub fn schedule_action(self, delay: Duration, action: impl FnOnce() + 'static) -> EventKey {
        let key = (
            get_time() + delay,
            EVENT_COUNT.replace(EVENT_COUNT.get() + 1),
        );
        EVENTS.with_borrow_mut(|events| events.insert(key, (self, Box::new(action))));
        key
    }

    /// Starts `task` in this process. Its result is `None` if the process is killed first.
    pub fn spawn_task<F>(self, task: F) -> impl Future<Output = Option<F::Output>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let task: futures::future::BoxFuture<()> =
            Box::pin(async { drop(sender.send(task.await)) });
        self.schedule_action(Duration::ZERO, || drop(tokio::spawn(task)));
        async { receiver.await.ok() }
    }

    fn schedule_step(self, delay: Duration) -> EventKey {
        self.schedule_action(delay, || ())
    }

    /// Runs the due actions, `poll_main`, and then the tasks until they are idle.
    fn run_step(self, time: Duration, poll_main: impl FnOnce()) {
        if self.is_alive() && !self.is_running() {
            return;
        }
        CURRENT_PROCESS.set(self);
        let (runtime, actions) = self.with_state(|state| {
            set_clocks(
                time.max(get_time() + STEP_DURATION),
                state.clock_offset_seconds,
            );
            clast_faults::enter_simulated_process(state.faults.clone());
            if let Some(key) = state.timer_event.take() {
                EVENTS.with_borrow_mut(|events| events.remove(&key));
            }
            (state.runtime.take(), std::mem::take(&mut state.due_actions))
        });
        let Some(runtime) = runtime.filter(|_| self.is_alive()) else {
            return;
        };
        let timeout = runtime.block_on(async {
            actions.into_iter().for_each(|action| action());
            poll_main();
            wait_until_idle().await
        });
        let timer_event = timeout.map(|timeout| self.schedule_step(timeout));
        self.with_state(|state| (state.runtime, state.timer_event) = (Some(runtime), timer_event));
    }

    fn with_state<T>(self, access: impl FnOnce(&mut ProcessState) -> T) -> T {
        PROCESSES.with_borrow_mut(|processes| access(&mut processes[self.0]))
    }
}

impl Wake for Process {
    fn wake(self: Arc<Self>) {
        self.schedule_step(Duration::ZERO);
    }
}

/// Runs `main` in the controller, and every other process, until `main` exits the program.
pub fn run_processes(main: impl Future<Output = std::convert::Infallible>) -> ! {
    let waker = Waker::from(Arc::new(Process::spawn("controller", Value::Null)));
    let tasks = LocalSet::new();
    let mut main = pin!(tasks.run_until(main));
    waker.wake_by_ref();
    loop {
        let event = EVENTS.with_borrow_mut(BTreeMap::pop_first);
        let ((time, _), (process, action)) = event.expect("all processes are deadlocked");
        process.with_state(|state| state.due_actions.push(action));
        process.run_step(time, || {
            if process == Process::CONTROLLER {
                let Poll::Pending = main.as_mut().poll(&mut Context::from_waker(&waker));
            }
        });
    }
}
