//! The kinds of fault, and the injection of those that can overlap.

use std::time::Duration;

use clap::ValueEnum;
use clast_maintenance::membership::MembershipRequest;
use clast_node::forgery::{Behavior, Forgery};
use clast_planner::Membership;
use rand::{random, random_range};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, get_data_directory};
use crate::network::{self, LinkFault};
use crate::process::Process;
use crate::random::{choose_item, choose_items, draw_duration};
use crate::slot_files::{corrupt_records, read_image, restore_image};
use crate::workload::Workload;

const BURST_OPERATION_COUNT: usize = 4;
const BURST_PERIOD: Duration = Duration::from_millis(100);

const BEHAVIORS: [Behavior; 15] = {
    use Behavior::*;
    [
        ForgeSentOutput,
        ForgeComputedOutput,
        ForgeUntracedOutput,
        ForgeInput,
        AccuseOtherHops,
        MisreportEnd,
        DiscardDeliveries,
        ForgeDeliveries,
        AbortTransfers,
        ForgeReads,
        RefuseReads,
        ForgeCombinerInput,
        ForgeSums,
        AccuseSources,
        WithholdSums,
    ]
};
const FORGERIES: [Forgery; 5] = {
    use Forgery::*;
    [
        FlipPayloadBit,
        ZeroPayloadAndTag,
        SubstituteChunk,
        SubstituteRow,
        AlterHeader,
    ]
};

/// docs/guarantees.md describes each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
#[value(rename_all = "verbatim")]
pub enum FaultKind {
    LoseMessages,
    DelayMessages,
    DuplicateRequests,
    PartitionNodes,
    PartitionGateway,
    ChangeLeaders,
    ClockJump,
    KillGateway,
    PauseGateway,
    KillNodes,
    PauseNodes,
    DrainNodes,
    EmptyDisk,
    OldDisk,
    LoseSlotFiles,
    BitRot,
    ForgeRecords,
    LyingNodes,
    UndecodableRecord,
    LostGroups,
}

impl FaultKind {
    /// Whether the fault has several steps, and shares its round with a link fault at most.
    pub fn is_scenario(self) -> bool {
        matches!(self, Self::UndecodableRecord | Self::LostGroups)
    }

    pub fn is_link_fault(self) -> bool {
        matches!(
            self,
            Self::LoseMessages | Self::DelayMessages | Self::DuplicateRequests
        )
    }

    pub fn has_gateway_victim(self) -> bool {
        matches!(
            self,
            Self::PartitionGateway | Self::KillGateway | Self::PauseGateway
        )
    }

    /// Whether its victims count against the tolerance of the profile.
    pub fn destroys_data(self) -> bool {
        self.needs_scrub()
            || matches!(
                self,
                Self::EmptyDisk | Self::OldDisk | Self::LoseSlotFiles | Self::LyingNodes
            )
    }

    pub fn needs_scrub(self) -> bool {
        matches!(self, Self::BitRot | Self::ForgeRecords)
    }
}

impl Schedule {
    /// Applies a fault to `victims`, which no concurrent fault stops, and returns when it has ended.
    pub async fn inject_fault(self, kind: FaultKind, victims: &[String]) -> anyhow::Result<()> {
        let (cluster, duration) = (self.cluster, draw_duration(0.5..40.0));
        let mut images = Vec::new();
        if kind == FaultKind::OldDisk {
            images = victims
                .iter()
                .map(|name| read_image(name))
                .collect::<Result<_, _>>()?;
            self.run_burst().await;
        }
        sleep(draw_duration(0.01..10.0)).await;
        self.wait_until_busy(victims).await;
        tracing::info!(?kind, ?victims, ?duration, "injecting a fault");
        self.workload
            .spawn_operations(BURST_OPERATION_COUNT, duration);
        let processes = Vec::from_iter(victims.iter().map(|name| cluster.get_process(name)));
        let probability = random_range(0.02..0.3);
        match kind {
            FaultKind::LoseMessages => {
                self.degrade_links(LinkFault::Loss(probability), duration)
                    .await
            }
            FaultKind::DelayMessages => {
                self.degrade_links(LinkFault::Delay(probability), duration)
                    .await
            }
            FaultKind::DuplicateRequests => {
                self.degrade_links(LinkFault::Duplication(probability), duration)
                    .await
            }
            FaultKind::PartitionNodes | FaultKind::PartitionGateway => {
                network::add_rule(
                    victims.to_vec(),
                    LinkFault::Partition {
                        is_one_way: random(),
                    },
                    duration,
                );
                sleep(duration).await;
            }
            FaultKind::ChangeLeaders => {
                for _ in 0..10 {
                    let group =
                        choose_item(cluster.groups.list_groups()).expect("there are groups");
                    cluster
                        .groups
                        .set_leader(group, cluster.choose_available_node());
                    sleep(duration / 10).await;
                }
            }
            FaultKind::ClockJump => {
                let gateway = cluster.get_process(&cluster.gateways[cluster.choose_gateway()]);
                let processes = [&processes[..], &[gateway]].concat();
                let set_offset = |process: Process, is_set| {
                    process.set_clock_offset(if is_set { random_range(-7200..7200) } else { 0 })
                };
                toggle_fault(&processes, duration, set_offset).await;
            }
            FaultKind::PauseGateway | FaultKind::PauseNodes => {
                toggle_fault(&processes, duration, Process::set_paused).await
            }
            FaultKind::KillGateway | FaultKind::KillNodes => {
                self.restart_processes(victims, duration, |_| Ok(()))
                    .await?
            }
            FaultKind::DrainNodes => self.drain_nodes(victims, duration).await?,
            FaultKind::EmptyDisk => self.wipe_nodes(victims, duration).await?,
            FaultKind::OldDisk => {
                cluster.record_damage(victims);
                self.restart_processes(victims, duration, |name| {
                    restore_image(name, images.remove(0))
                })
                .await?;
            }
            FaultKind::LoseSlotFiles => {
                cluster.record_damage(victims);
                self.restart_processes(victims, duration, lose_slot_files)
                    .await?;
            }
            FaultKind::BitRot | FaultKind::ForgeRecords => {
                cluster.record_damage(victims);
                (cluster.corrupted_nodes.borrow_mut()).extend(victims.iter().cloned());
                let forgery = choose_item(FORGERIES).filter(|_| kind == FaultKind::ForgeRecords);
                for name in victims {
                    cluster
                        .dishonest_nodes
                        .borrow_mut()
                        .extend(forgery.map(|_| name.clone()));
                    corrupt_records(cluster.profile, name, forgery)?;
                }
                sleep(duration / 4).await;
            }
            FaultKind::LyingNodes => {
                // The first victim of several loses its disk, so that the others take part in repairs.
                let (wiped, liars) = victims.split_at(usize::from(victims.len() > 1));
                cluster
                    .dishonest_nodes
                    .borrow_mut()
                    .extend(liars.iter().cloned());
                let set_forgery = |process: Process, is_set: bool| {
                    let parameters =
                        is_set.then(|| json!([choose_item(BEHAVIORS), choose_item(FORGERIES)]));
                    tracing::info!(node = &*process.name(), ?parameters, "setting the forgery");
                    process.set_fault("forgery", parameters);
                };
                let lying = toggle_fault(&processes[wiped.len()..], duration, set_forgery);
                tokio::join!(self.wipe_nodes(wiped, Duration::ZERO), lying).0?;
            }
            FaultKind::UndecodableRecord => self.destroy_record().await?,
            FaultKind::LostGroups => self.run_disaster().await?,
        }
        self.run_burst().await;
        Ok(())
    }

    pub async fn run_burst(self) {
        self.workload
            .spawn_operations(BURST_OPERATION_COUNT, BURST_PERIOD);
        sleep(draw_duration(0.1..3.0)).await;
    }

    /// Starts requests, and returns between two calls of a gateway, which is one of `names` if possible.
    pub async fn wait_until_busy(self, names: &[String]) {
        let gateways = &self.cluster.gateways;
        let name = names.iter().find(|name| gateways.contains(name));
        let process = self
            .cluster
            .get_process(name.unwrap_or(&gateways[self.cluster.choose_gateway()]));
        self.workload
            .spawn_operations(BURST_OPERATION_COUNT, BURST_PERIOD);
        let _ = timeout(
            20 * BURST_PERIOD,
            network::wait_for_calls(process, random_range(1..60)),
        )
        .await;
    }

    pub async fn wipe_nodes(self, names: &[String], downtime: Duration) -> std::io::Result<()> {
        self.cluster.record_damage(names);
        self.restart_processes(names, downtime, |name| {
            std::fs::remove_dir_all(get_data_directory(name))
        })
        .await
    }

    async fn restart_processes(
        self,
        names: &[String],
        downtime: Duration,
        mut change_disk: impl FnMut(&str) -> std::io::Result<()>,
    ) -> std::io::Result<()> {
        self.cluster.kill_processes(names);
        names.iter().try_for_each(|name| change_disk(name))?;
        sleep(downtime).await;
        self.cluster.start_processes(names);
        Ok(())
    }

    async fn degrade_links(self, fault: LinkFault, duration: Duration) {
        let names = [&self.cluster.nodes[..], &self.cluster.gateways].concat();
        let name_count = random_range(2..=names.len());
        network::add_rule(choose_items(names, name_count), fault, duration);
        self.workload
            .spawn_operations(BURST_OPERATION_COUNT, duration);
        sleep(duration).await;
    }

    async fn drain_nodes(self, names: &[String], duration: Duration) -> anyhow::Result<()> {
        let create_request = |membership| {
            let names = names.to_vec();
            move |gateway| change_membership(gateway, names, membership)
        };
        // A gateway refuses the drain if too few nodes would remain.
        let _ = self
            .cluster
            .call_gateway(
                self.cluster.choose_gateway(),
                create_request(Membership::Draining),
            )
            .await;
        sleep(duration).await;
        self.retry_request(create_request(Membership::Active))
            .await?;
        Ok(())
    }
}

pub async fn change_membership(
    gateway: std::sync::Arc<clast_gateway::Gateway>,
    names: Vec<String>,
    membership: Membership,
) -> anyhow::Result<()> {
    let request = MembershipRequest {
        names: names.into_iter().collect(),
        dry_run: false,
    };
    (gateway.membership().change_membership(request, membership)).await?;
    Ok(())
}

async fn toggle_fault(
    processes: &[Process],
    duration: Duration,
    set_fault: impl Fn(Process, bool),
) {
    processes
        .iter()
        .for_each(|&process| set_fault(process, true));
    sleep(duration).await;
    processes
        .iter()
        .for_each(|&process| set_fault(process, false));
}

/// Deletes a third of the slot files of the node `name`, and truncates another third.
fn lose_slot_files(name: &str) -> std::io::Result<()> {
    let mut image = read_image(name)?;
    image.retain_mut(|(_, content)| {
        if random() {
            content.truncate(random_range(0..=content.len()));
        }
        rand::random_ratio(2, 3)
    });
    restore_image(name, image)
}

#[derive(Clone, Copy)]
pub struct Schedule {
    pub cluster: &'static Cluster,
    pub workload: &'static Workload,
}
