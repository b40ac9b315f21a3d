//! Builds the subsystems of a gateway from the bottom, and gives each the handles that it uses.

use std::sync::Arc;

use clast_maintenance::integrity::{FindingCounters, IntegrityCommands};
use clast_maintenance::membership::MembershipCommands;
use clast_maintenance::release::RangeReleaser;
use clast_maintenance::{health, integrity, membership, release, repair};
use clast_metadata::ClusterView;
use clast_objects::{HolderMonitor, Objects};
use clast_recovery::{
    CheckpointBuilder, HistoryChecker, RestrictionSender, VolumeFinalizer, WaitReasons,
    check_volume_marks, create_mark_sender, create_reconciler, create_revocation_collector,
    create_withdrawal_collector,
};
use clast_runtime::admission::{Admission, MemoryLimits};
use clast_runtime::certifier::Certifier;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::damage::DamageReporter;
use clast_runtime::peers::PeerHealth;
use clast_runtime::worker::{TaskGroup, Worker};
use clast_stripes::read::Reader;
use clast_stripes::write::{Opener, Writer};
use clast_waveform::{WaveformIndexer, Waveforms};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;

use crate::access_keys::AccessKeys;
use crate::activation::{FormatCommands, activate_when_supported};
use crate::buckets::Buckets;
use crate::cache_listener::CacheListener;
use crate::config::GatewayConfig;
use crate::connections::maintain_connections;
use crate::gateway::Gateway;
use crate::lease::LeaseKeeper;
use crate::security::{self, AccessClock, CredentialCommands};
use crate::session_lock::SessionLock;
use crate::status::{ActivityLog, DiskCommands, StatusReporter, TrafficLog, TrafficSampler};
use crate::usage::Accounting;

/// Starts every subsystem and worker of a gateway whose session is registered.
pub(crate) fn start_gateway(
    config: GatewayConfig,
    cluster: Arc<ClusterHandle>,
    initial_view: Arc<ClusterView>,
    access_clock: Arc<AccessClock>,
    session_lock: Option<SessionLock>,
    cache_listener: Option<CacheListener>,
) -> Gateway {
    let (tasks, history) = (TaskGroup::default(), access_clock.history.clone());
    let mut registry = Registry::with_prefix("clast");
    let peer_health = PeerHealth::new(&cluster, tasks.clone());
    let certifier = Arc::new(Certifier::default());
    let (damage_reporter, damage_receiver) = DamageReporter::create_queue();
    let history_checker = HistoryChecker {
        cluster: cluster.clone(),
        history: history.clone(),
    };

    // The data path.
    let read_config = config.get_read_config(cache_listener.is_some());
    let admission = Admission::new(MemoryLimits {
        write_data: config.write_memory,
        ..read_config.compute_memory_limits()
    });
    let reader = Reader::new(
        cluster.clone(),
        &read_config,
        admission.clone(),
        peer_health.clone(),
        damage_reporter.clone(),
        &tasks,
        &mut registry,
    );
    let cache_address = cache_listener.as_ref().map(|listener| listener.address);
    if let Some((CacheListener { listener, .. }, router)) =
        cache_listener.zip(reader.create_cache_router())
    {
        let (bundle, shutdown) = (cluster.bundle.clone(), Default::default());
        tasks.spawn(clast_rpc::serve(
            listener,
            bundle,
            config.transport,
            router,
            shutdown,
        ));
    }
    let opener = Opener::new(
        cluster.clone(),
        &config.get_write_config(),
        peer_health.clone(),
        certifier.clone(),
        history.clone(),
        Box::new(history_checker.clone()),
        tasks.clone(),
    );
    let writer = Writer::new(
        cluster.clone(),
        &config.get_write_config(),
        admission.clone(),
        opener,
        &tasks,
        &mut registry,
    );
    let objects = Objects::new(
        cluster.clone(),
        history.clone(),
        HolderMonitor::new(peer_health.clone()),
        damage_reporter,
        writer.clone(),
        reader.clone(),
        Arc::new(WaveformIndexer {
            reader: reader.clone(),
        }),
        config.manifest_cache_size,
        &tasks,
    );
    let waveforms = Arc::new(Waveforms::new(
        cluster.clone(),
        reader.clone(),
        objects.clone(),
        admission.clone(),
    ));

    // Maintenance and recovery.
    let finding_counters = FindingCounters::register_in(&mut registry);
    let (repair_config, wait_reasons) = (config.get_repair_config(), WaitReasons::default());
    let mut workers = vec![
        Worker::new(async move {
            check_volume_marks(&history_checker.cluster, &history_checker.history).await;
            history_checker.monitor_history().await;
        }),
        create_mark_sender(cluster.clone()),
        membership::create_retirement_worker(cluster.clone(), &mut registry),
        repair::create_range_examiner(&cluster, repair_config.delays, objects.clone()),
        create_reconciler(
            &cluster,
            reader.clone(),
            objects.clone(),
            certifier.clone(),
            wait_reasons.clone(),
        ),
        CheckpointBuilder {
            cluster: cluster.clone(),
            reader: reader.clone(),
            writer: writer.clone(),
        }
        .into_worker(config.checkpoint_interval),
    ];
    workers.extend(repair::create_workers(
        &cluster,
        repair_config,
        &history,
        &peer_health,
        &certifier,
        &finding_counters,
        &tasks,
        &mut registry,
    ));
    workers.extend(release::create_workers(
        &cluster,
        initial_view,
        config.upload_expiry,
        writer.abandoned_chunks.clone(),
        history.clone(),
        &mut registry,
    ));
    workers.extend(integrity::create_workers(
        &cluster,
        config.scrub_interval,
        &finding_counters,
        &mut registry,
    ));
    workers.extend(health::create_workers(
        &cluster,
        peer_health.clone(),
        damage_receiver,
        &finding_counters,
        &tasks,
    ));

    // The session and the status of this gateway.
    let needs_restart = Arc::default();
    let lease_keeper = LeaseKeeper {
        cluster: cluster.clone(),
        objects: objects.clone(),
        cache_address,
        tasks: tasks.clone(),
        needs_restart: Arc::clone(&needs_restart),
    };
    let accounting = Arc::new(Accounting::new(&cluster.metadata, &cluster.watcher));
    workers.extend(security::create_workers(
        &cluster,
        &access_clock,
        &tasks,
        &mut registry,
    ));
    let restrictions = RestrictionSender::new(cluster.clone());
    workers.extend([
        waveforms.clone().create_tree_worker(),
        restrictions.create_worker(),
        create_withdrawal_collector(cluster.clone()),
        create_revocation_collector(cluster.clone()),
        Worker::new(lease_keeper.maintain_leases()),
        Worker::new(maintain_connections(cluster.clone())),
        Worker::new(activate_when_supported(cluster.clone())),
        Worker::new(peer_health.clone().run_surveys()),
        Worker::new(accounting.clone().run_tasks(cluster.session.gateway)),
    ]);
    for worker in workers {
        worker.spawn(&tasks, &history);
    }
    let status = StatusReporter {
        cluster: cluster.clone(),
        objects: objects.clone(),
        accounting: accounting.clone(),
        access_clock: access_clock.clone(),
        history: history.clone(),
        wait_reasons,
        activity: ActivityLog::spawn(&cluster, reader.clone(), &tasks),
        traffic: spawn_traffic_sampler(&cluster, &reader, &writer, &tasks),
        peer_health,
        registry: Mutex::new(registry),
        repair_delays: repair_config.delays,
        default_scrub_interval: config.scrub_interval,
    };

    Gateway {
        admission,
        waveforms,
        buckets: Buckets {
            cluster: cluster.clone(),
            access_clock: access_clock.clone(),
        },
        access_keys: AccessKeys {
            cluster: cluster.clone(),
            access_clock,
            initial_key: config.initial_access_key,
        },
        credentials: CredentialCommands {
            cluster: cluster.clone(),
        },
        formats: FormatCommands {
            cluster: cluster.clone(),
        },
        integrity: IntegrityCommands {
            cluster: cluster.clone(),
            reader: reader.clone(),
            objects: objects.clone(),
            default_scrub_interval: config.scrub_interval,
        },
        membership: MembershipCommands {
            cluster: cluster.clone(),
            default_scrub_interval: config.scrub_interval,
            repair_mode: config.repair_mode,
        },
        disks: DiskCommands {
            cluster: cluster.clone(),
        },
        releaser: RangeReleaser {
            cluster: cluster.clone(),
            objects: objects.clone(),
            history: history.clone(),
        },
        finalizer: VolumeFinalizer {
            cluster: cluster.clone(),
            history,
        },
        restrictions,
        status: Arc::new(status),
        abandoned_chunks: writer.abandoned_chunks.clone(),
        cluster,
        tasks,
        needs_restart,
        accounting,
        reader,
        objects,
        _session_lock: session_lock,
    }
}

fn spawn_traffic_sampler(
    cluster: &ClusterHandle,
    reader: &Reader,
    writer: &Writer,
    tasks: &TaskGroup,
) -> TrafficLog {
    let (log, metrics) = (TrafficLog::default(), reader.metrics());
    let sampler = TrafficSampler {
        bundle: cluster.bundle.clone(),
        session: cluster.session,
        rpc: cluster.rpc.clone(),
        cluster: cluster.watcher.clone(),
        counters: [
            &metrics.requests,
            &metrics.failures,
            &metrics.served_bytes,
            &writer.written_bytes,
        ]
        .map(Clone::clone),
        reader: reader.clone(),
    };
    tasks.spawn(sampler.record_reports(log.clone()));
    log
}
