//! Process set-up: the async runtime, signals and resource limits.

use anyhow::{Context, bail};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

const INITIAL_DESCRIPTOR_COUNT: i32 = 4096;

/// Raises the soft limit on open files to the hard limit, and enlarges the descriptor table.
pub fn raise_descriptor_limit() -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .context("cannot raise the limit on open files")?;
    // Once threads share the descriptor table, each enlargement blocks them for an RCU grace period,
    // which took 300 ms under load. The call fails if the limit is lower.
    fcntl_dupfd_cloexec(std::io::stderr(), INITIAL_DESCRIPTOR_COUNT - 1).ok();
    Ok(())
}

/// Installs handlers for SIGINT and SIGTERM, and returns a future that resolves on the first of them.
pub fn watch_termination() -> std::io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Returns a token that the first termination signal cancels.
pub fn create_shutdown_token() -> std::io::Result<CancellationToken> {
    let shutdown = CancellationToken::new();
    let termination = watch_termination()?;
    let guard = shutdown.clone().drop_guard();
    tokio::spawn(async move {
        termination.await;
        drop(guard);
    });
    Ok(shutdown)
}

/// Resolves on SIGHUP, unless the process ignores that signal, as it does under `nohup`.
fn watch_hangup() -> std::io::Result<impl Future<Output = ()>> {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored_mask = (status.lines().find_map(|line| line.strip_prefix("SigIgn:")))
        .and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    let kind = SignalKind::hangup();
    let is_fatal = ignored_mask.is_some_and(|mask| mask & 1 << (kind.as_raw_value() - 1) == 0);
    let hangup = is_fatal.then(|| signal(kind)).transpose()?;
    Ok(async move {
        match hangup {
            Some(mut hangup) => hangup.recv().await.unwrap_or_default(),
            None => std::future::pending().await,
        }
    })
}

/// Runs `command` to completion. SIGHUP or a termination signal drops it, so that its destructors clean up.
pub fn run_async(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        tokio::select! {
            () = watch_termination()? => bail!("interrupted"),
            () = watch_hangup()? => bail!("interrupted"),
            result = command => result,
        }
    });
    runtime.shutdown_background();
    result
}
