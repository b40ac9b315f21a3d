//! Starts, signals and stops the processes of a development cluster.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clast_rpc::Role;
use rustix::process::Signal;
use tokio::net::TcpStream;

use super::DevCluster;
use crate::dev::process::{ChildProcess, ProcessHandle, Removal};
use crate::dev::readiness::{check_cluster, check_gateway_start, wait_until_ready};
use crate::dev::state::Member;

const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

impl DevCluster {
    /// Starts every stopped process and waits until a write would succeed. On failure, stops those processes again.
    pub async fn start_cluster(&mut self) -> anyhow::Result<()> {
        let stopped_members = self
            .state
            .members
            .iter()
            .filter(|member| member.pid.is_none());
        let names: Vec<_> = stopped_members.map(|member| member.name.clone()).collect();
        let result = async {
            let mut children = self.spawn_processes(&names)?;
            wait_until_ready(&mut children, Removal::Expected, async || {
                self.clear_exited_pids();
                check_cluster(&self.build_cluster_file()).await
            })
            .await
        };
        if let Err(error) = result.await {
            self.stop_processes(&names, Signal::KILL)?;
            return Err(error);
        }
        for Member { name, .. } in (self.state.members.iter()).filter(|member| member.pid.is_none())
        {
            eprintln!(
                "warning: {name} has exited, as a removed node does; `clast dev destroy` deletes its data"
            );
        }
        self.state.is_bootstrapped = true;
        self.save_state()
    }

    /// Starts those of `names` that are stopped, and waits until they listen and the gateways have joined.
    pub async fn start_processes(&mut self, names: &[String]) -> anyhow::Result<()> {
        let mut children = self.spawn_processes(names)?;
        for index in self.state.find_members(names)? {
            let Member { name, address, .. } = &self.state.members[index];
            let check_listening = async || {
                TcpStream::connect(address)
                    .await
                    .map(drop)
                    .with_context(|| format!("{name} does not listen on {address}"))
            };
            wait_until_ready(&mut children, Removal::Error, check_listening).await?;
        }
        let file = self.build_cluster_file();
        for gateway in &file.gateways {
            if names.contains(&gateway.name) {
                let check_start = async || check_gateway_start(&file, gateway).await;
                wait_until_ready(&mut children, Removal::Error, check_start).await?;
            }
        }
        Ok(())
    }

    fn spawn_processes(&mut self, names: &[String]) -> anyhow::Result<Vec<ChildProcess>> {
        let mut indices = self.state.find_members(names)?;
        indices.retain(|&index| self.state.members[index].pid.is_none());
        let seeds = self.state.choose_seeds(&indices);
        let spawn_process = |index: usize| {
            let member = &self.state.members[index];
            let config_path = self.get_config_path(member);
            fs::write(&config_path, self.build_config(member, &seeds).to_string())?;
            let child = ChildProcess::spawn(
                member.role(),
                &config_path,
                self.directory.join(format!("logs/{}.log", member.name)),
            )?;
            self.state.members[index].pid = Some(child.pid());
            Ok(child)
        };
        let children = indices.into_iter().map(spawn_process).collect();
        self.save_state()?;
        children
    }

    /// Sends `signal` to `names` and waits until they have exited. A process that ignores it is killed.
    pub fn stop_processes(&mut self, names: &[String], signal: Signal) -> anyhow::Result<()> {
        let indices = self.state.find_members(names)?;
        // Gateways need the nodes in order to drain, but a crash hits every process at once.
        let (first_members, last_members): (Vec<_>, Vec<_>) = indices
            .iter()
            .map(|&index| &self.state.members[index])
            .partition(|member| member.role() == Role::Gateway || signal == Signal::KILL);
        for members in [first_members, last_members] {
            let handles: Vec<_> = members
                .into_iter()
                .filter_map(|member| self.open_process(member))
                .collect();
            for signal in [signal, Signal::CONT] {
                handles
                    .iter()
                    .try_for_each(|handle| handle.send_signal(signal))?;
            }
            let deadline = Instant::now() + EXIT_TIMEOUT;
            for handle in handles {
                if !handle.wait_for_exit(deadline)? {
                    handle.send_signal(Signal::KILL)?;
                    ensure!(
                        handle.wait_for_exit(Instant::now() + EXIT_TIMEOUT)?,
                        "a server has not exited {EXIT_TIMEOUT:?} after SIGKILL"
                    );
                }
            }
        }
        for index in indices {
            self.state.members[index].pid = None;
        }
        self.save_state()
    }

    /// Sends `signal`, such as SIGSTOP, to `names` without waiting.
    pub fn signal_processes(&self, names: &[String], signal: Signal) -> anyhow::Result<()> {
        let members = self
            .state
            .find_members(names)?
            .into_iter()
            .map(|index| &self.state.members[index]);
        members
            .filter_map(|member| self.open_process(member))
            .try_for_each(|handle| handle.send_signal(signal))
    }

    /// Marks the members whose process has exited as stopped.
    pub(super) fn clear_exited_pids(&mut self) {
        for index in 0..self.state.members.len() {
            if self.open_process(&self.state.members[index]).is_none() {
                self.state.members[index].pid = None;
            }
        }
    }

    fn open_process(&self, member: &Member) -> Option<ProcessHandle> {
        ProcessHandle::open(member.pid?, &self.get_config_path(member))
    }
}
