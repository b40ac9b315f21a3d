//! `clast nodes`: one `clast node` process for each bundle on a machine.

use std::ffi::OsString;
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, CommandFactory};
use clast_rpc::{Bundle, Role, bind_listener};
use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{ChildStderr, Command};
use tokio_util::sync::CancellationToken;

use super::resolve_address;

const RESTART_DELAY: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct SupervisorArguments {
    /// One bundle for each node
    #[arg(value_name = "BUNDLE", required = true)]
    bundles: Vec<PathBuf>,
    /// Address of the first node; the others take the following ports
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
    listen: SocketAddr,
    /// Each node's data directory is DIR/NAME
    #[arg(long, value_name = "DIR")]
    data_root: PathBuf,
    /// Options for every `clast node`, such as --seeds
    #[arg(last = true, value_name = "NODE_OPTIONS")]
    node_options: Vec<OsString>,
}

impl SupervisorArguments {
    /// Runs until a termination signal.
    #[tokio::main(flavor = "current_thread")]
    pub async fn run(self) -> anyhow::Result<()> {
        ensure!(
            !self.listen.ip().is_unspecified(),
            "other processes cannot connect to --listen {}; give this machine's address",
            self.listen
        );
        let nodes = (0..self.bundles.len()).map(|index| self.prepare_node(index));
        let nodes = nodes.collect::<anyhow::Result<Vec<_>>>()?;
        // Each node reports its own failures, but a second start would retry them indefinitely.
        if nodes
            .iter()
            .all(|node| bind_listener(node.address).is_err())
        {
            bind_listener(self.listen).with_context(|| {
                format!("cannot listen on {} or the following ports", self.listen)
            })?;
        }
        let shutdown = crate::runtime::create_shutdown_token()?;
        super::signals::handle_reload_signals(|name| write_log(&format!("ignoring {name}")))?;
        join_all(nodes.iter().map(|node| node.supervise(&shutdown))).await;
        Ok(())
    }

    fn prepare_node(&self, index: usize) -> anyhow::Result<NodeProcess> {
        let path = &self.bundles[index];
        let identity = Bundle::load(path)?.identity().clone();
        ensure!(
            identity.role == Role::Node,
            "{} is a gateway's bundle",
            path.display()
        );
        let port = u16::try_from(usize::from(self.listen.port()) + index)
            .context("--listen leaves too few ports for the bundles")?;
        let address = SocketAddr::new(self.listen.ip(), port);
        let mut arguments: Vec<OsString> = vec![
            "node".into(),
            "--bundle".into(),
            path.into(),
            format!("--listen={address}").into(),
            "--data-directories".into(),
            self.data_root.join(&identity.name).into(),
        ];
        arguments.extend_from_slice(&self.node_options);
        crate::Command::command()
            .no_binary_name(true)
            .try_get_matches_from(&arguments)
            .context("invalid NODE_OPTIONS after --")?;
        Ok(NodeProcess {
            name: identity.name,
            address,
            program: std::env::current_exe()?,
            arguments,
        })
    }
}

struct NodeProcess {
    name: String,
    address: SocketAddr,
    program: PathBuf,
    arguments: Vec<OsString>,
}

impl NodeProcess {
    /// Restarts the node after each exit that `shutdown` did not request.
    async fn supervise(&self, shutdown: &CancellationToken) {
        while !shutdown.is_cancelled() {
            match self.run_process(shutdown).await {
                Ok(status) if status.success() && shutdown.is_cancelled() => return,
                Ok(status) => write_log(&format!("{}: stopped ({status})", self.name)),
                Err(error) => write_log(&format!("{}: cannot run: {error}", self.name)),
            }
            shutdown
                .run_until_cancelled(tokio::time::sleep(RESTART_DELAY))
                .await;
        }
    }

    async fn run_process(&self, shutdown: &CancellationToken) -> std::io::Result<ExitStatus> {
        let mut child = Command::new(&self.program)
            .args(&self.arguments)
            .stdin(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()?;
        let log = child.stderr.take().expect("stderr is piped");
        let wait_for_exit = async {
            shutdown.run_until_cancelled(child.wait()).await;
            // The ID is absent once the child has been reaped, so it cannot name another process.
            if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
                kill_process(pid, Signal::TERM)?;
            }
            child.wait().await
        };
        tokio::join!(wait_for_exit, self.forward_log(log)).0
    }

    /// Copies `log` to standard error, and adds the node's name to each text or JSON line.
    async fn forward_log(&self, log: ChildStderr) {
        let mut lines = BufReader::new(log).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            match line.strip_prefix('{') {
                Some(fields) => write_log(&format!("{{\"process\":\"{}\",{fields}", self.name)),
                None => write_log(&format!("{}: {line}", self.name)),
            }
        }
    }
}

/// Unlike `eprintln!`, does not panic once the terminal or pipe of standard error is closed.
fn write_log(line: &str) {
    writeln!(std::io::stderr(), "{line}").ok();
}
