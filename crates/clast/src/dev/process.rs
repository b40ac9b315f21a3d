//! Starting, finding and stopping one server process.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::{ffi::OsStrExt, process::CommandExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use clast_rpc::Role;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::SUPERSEDED_EXIT_STATUS;

const EXEC_TIMEOUT: Duration = Duration::from_secs(5);
const EXEC_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// What it means if a node exits because `clast cluster remove` has removed it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Removal {
    Expected,
    Error,
}

/// A server that this command started.
pub struct ChildProcess {
    child: Child,
    role: Role,
    log_path: PathBuf,
}

impl ChildProcess {
    /// Starts a server in a process group of its own, so that it outlives this command and its terminal's signals.
    pub fn spawn(role: Role, config_path: &Path, log_path: PathBuf) -> anyhow::Result<Self> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(&log_path)
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let child = Command::new(std::env::current_exe()?)
            .args([&role.to_string(), "--config"])
            .arg(config_path)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start a {role}"))?;
        Ok(Self {
            child,
            role,
            log_path,
        })
    }

    pub fn pid(&self) -> i32 {
        self.child.id() as i32
    }

    /// Fails, with the last line of the log, if the server has exited, unless `removal` permits that.
    pub fn check_running(&mut self, removal: Removal) -> anyhow::Result<()> {
        if let Some(status) = self.child.try_wait()? {
            let is_removed =
                self.role == Role::Node && status.code() == Some(SUPERSEDED_EXIT_STATUS.into());
            if is_removed && removal == Removal::Expected {
                return Ok(());
            }
            let log = std::fs::read_to_string(&self.log_path)?;
            bail!(
                "a server stopped ({status}); {} ends with: {}",
                self.log_path.display(),
                log.lines().last().unwrap_or_default()
            );
        }
        Ok(())
    }
}

/// A handle to a running server that stays valid if its process ID is reused.
pub struct ProcessHandle(OwnedFd);

impl ProcessHandle {
    /// Opens the process `pid` if it is the server that was started with `config_path`.
    pub fn open(pid: i32, config_path: &Path) -> Option<Self> {
        let handle = Self(pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?);
        let deadline = Instant::now() + EXEC_TIMEOUT;
        // The command line is empty for a moment while a gateway restarts itself with `exec`. Just after
        // a spawn it can still be ours, because `exec` resumes the parent before it replaces the memory.
        let own_command_line = std::fs::read("/proc/self/cmdline").ok()?;
        let command_line = loop {
            let bytes = std::fs::read(format!("/proc/{pid}/cmdline")).ok()?;
            let now = Instant::now();
            if !(bytes.is_empty() || bytes == own_command_line)
                || now > deadline
                || handle.wait_for_exit(now + EXEC_POLL_INTERVAL).ok()?
            {
                break bytes;
            }
        };
        let mut arguments = command_line.split(|&byte| byte == 0);
        arguments
            .any(|argument| argument == config_path.as_os_str().as_bytes())
            .then_some(handle)
    }

    /// Sends `signal`, unless the process has exited.
    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        match pidfd_send_signal(&self.0, signal) {
            Err(Errno::SRCH) => Ok(()),
            result => result.context("cannot signal a server"),
        }
    }

    /// Returns whether the process exits, and thus releases its ports and locks, before `deadline`.
    pub fn wait_for_exit(&self, deadline: Instant) -> anyhow::Result<bool> {
        let timeout = deadline
            .saturating_duration_since(Instant::now())
            .try_into()?;
        Ok(retry_on_intr(|| poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&timeout)))? > 0)
    }
}
