//! Draws the faults of a schedule from a seed, within the limits under which the promises hold.
//!
//! A round of overlapping faults may stop any number of processes, but it destroys data on at most
//! `tolerance` nodes (P4). It makes at most one disk old or empty, because a cold start with the
//! fewest voters tolerates no more (I7); a fault that is alone in its round may take `tolerance`.
//! A damaged Raft store counts as an old disk. A fault that exceeds these limits is alone in its round.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

macro_rules! declare_fault_kinds {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        /// A type of fault. Unless noted, it affects up to `tolerance` nodes.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum FaultKind {
            $($(#[$attribute])* $name,)*
        }

        impl FaultKind {
            /// Every kind.
            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

declare_fault_kinds! {
    KillNodes,
    /// The leaders of the Raft groups.
    KillLeaders,
    KillGateway,
    /// Every node and gateway of one site.
    KillSite,
    PauseNodes,
    PauseLeaders,
    PauseGateway,
    /// A gateway is paused with appends in flight until another one has reopened its volume.
    StaleAppend,
    /// Holders are killed between the upload of a part and the completion.
    PartHoldersLost,
    PartitionNodes,
    PartitionLeaders,
    /// All processes are split into two random sides.
    PartitionCluster,
    /// As `PartitionCluster`, but one side still receives from the other.
    PartitionOneWay,
    /// The leaders either send or receive, but not both.
    PartitionLeadersOneWay,
    /// Another delay for each pair of sites.
    DelaySites,
    DelayNodes,
    /// On every link, or more of it on the links of some nodes.
    PacketLoss,
    /// The wall clocks of up to half of all processes, by minutes to weeks in either direction.
    ClockJump,
    DiskFull,
    WriteError,
    ReadError,
    /// Syncs fail, and the writes that they covered are then lost.
    SyncError,
    /// Bytes of committed records change.
    BitRot,
    /// Bit flips and zeroed sectors under `raft/` of running nodes, which restart when the fault ends.
    RaftRotRunning,
    /// The same damage between a kill and a restart.
    RaftRotStopped,
    /// Rot destroys one record, its volume loses further holders, and its files are uploaded again.
    UndecodableRecord,
    /// Rot leaves one record undecodable until killed holders return.
    UndecodableUntilReturn,
    /// Rot destroys one record of a manifest copy.
    UndecodableManifestCopy,
    /// Keys are written again between two losses of holders that together destroy their volume.
    RepeatedWrites,
    EmptyDisk,
    /// A restart on a copy of the disk that was taken while the node ran.
    OldDisk,
    /// As `OldDisk`, and the copy ends in appends that were never committed.
    OldDiskWithTail,
    /// One voter restarts on an old disk and can reach only the voters that missed the same entries.
    OldDiskInStaleQuorum,
    /// A second process on the data directory of a running node.
    SharedDirectory,
    /// A second process with the certificate of a running node, on an empty disk.
    SharedNodeCertificate,
    SharedGatewayCertificate,
    /// A node of another cluster takes the name and the address of a killed node.
    ForeignNode,
    /// Exactly `tolerance` nodes.
    PowerLoss,
    /// Every node and gateway.
    PowerLossAll,
    /// Most or all voters of `cluster` lose their replicas, and an operator recovers the group.
    LostClusterGroup,
    /// The same for one or more catalog shards.
    LostShards,
    LostAllGroups,
    /// Every node loses its `raft` directory.
    LostRaftDirectories,
    SlowDisk,
    /// The same disk of every node refuses writes for lack of space.
    FullDisks,
    /// Sectors of one slot file fail after 7 s.
    SlowBadSectors,
    /// 128 KiB of one slot file fail at once.
    UnreadableBlock,
    /// Holders of open volumes are paused with appends in flight.
    PauseHolders,
    /// No operation on one disk ends until the fault does.
    HungDisk,
    /// Every operation on one disk fails.
    DeadDisk,
    /// One disk leaves an empty mount point behind, and is later mounted again.
    UnmountedDisk,
    /// An empty disk is mounted in place of one with slots.
    ReplacedDisk,
    /// Two sites cannot reach each other, but both reach all others.
    FailedSiteLink,
    /// Opening any path on a node's disks fails with EACCES. The node is not restarted.
    PermissionError,
    /// The same with EMFILE.
    DescriptorShortage,
    /// Up to all nodes start before any of their disks is mounted.
    LateMounts,
    /// Some groups return to a backup on every node, and an operator recovers them.
    PartialBackup,
    /// Up to half of the nodes are paused for up to 2.5 s, again and again.
    StallNodes,
    /// The connections of some nodes carry 64 KiB to 2 MiB per second, in one direction or both.
    SlowLinks,
    /// The same between one site and the others.
    SlowSiteLinks,
    /// One disk of each node is drained, and then destroyed or activated again.
    DrainDisks,
    /// Up to four nodes join at once, and stay for the rest of the schedule.
    JoinNodes,
    /// As `DrainDisks`, while processes of its moves are killed, run out of space, or forge fragments.
    InterruptedDrains,
    /// The same during `JoinNodes`.
    InterruptedJoins,
}

/// Lower seeds draw only the kinds before `FailedSiteLink`, so that their schedules stay the same.
const FIRST_SEED_WITH_FAILED_SITE_LINKS: u64 = 10_000;
/// Likewise for the kinds before `StallNodes`.
const FIRST_SEED_WITH_ALL_KINDS: u64 = 100_000;

/// A fault that needs a round of its own counts as this many, because it has several steps.
const EXCLUSIVE_FAULT_WEIGHT: usize = 2;

impl FaultKind {
    /// Returns the kinds that the schedule of `seed` draws from by default.
    pub fn list_for_seed(seed: u64) -> &'static [Self] {
        match seed {
            ..FIRST_SEED_WITH_FAILED_SITE_LINKS => &Self::ALL[..Self::FailedSiteLink as usize],
            FIRST_SEED_WITH_FAILED_SITE_LINKS..FIRST_SEED_WITH_ALL_KINDS => {
                &Self::ALL[..Self::StallNodes as usize]
            }
            _ => Self::ALL,
        }
    }

    fn is_disaster(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            LostClusterGroup | LostShards | LostAllGroups | LostRaftDirectories
        )
    }

    /// Whether the fault needs a round of its own, and chooses its victims itself.
    pub(super) fn is_exclusive(self) -> bool {
        use FaultKind::*;
        self.is_disaster()
            || matches!(
                self,
                UndecodableRecord
                    | UndecodableUntilReturn
                    | UndecodableManifestCopy
                    | RepeatedWrites
                    | FullDisks
                    | SlowBadSectors
                    | UnreadableBlock
                    | LateMounts
                    | PartialBackup
                    | InterruptedDrains
                    | InterruptedJoins
            )
    }

    /// Whether every node of a schedule with this fault has several disks.
    pub(super) fn needs_several_disks(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            HungDisk
                | DeadDisk
                | UnmountedDisk
                | ReplacedDisk
                | SlowDisk
                | FullDisks
                | SlowBadSectors
                | UnreadableBlock
                | LateMounts
                | DrainDisks
                | InterruptedDrains
        )
    }

    pub(super) fn is_raft_rot(self) -> bool {
        matches!(self, Self::RaftRotRunning | Self::RaftRotStopped)
    }

    /// Whether the fault may leave damaged records that no read or repair has found.
    pub(super) fn is_slot_rot(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            BitRot | UndecodableRecord | UndecodableUntilReturn | UndecodableManifestCopy
        )
    }

    /// Whether a victim may forget Raft entries and votes.
    fn loses_raft_state(self) -> bool {
        self.replaces_disk() || self.is_raft_rot()
    }

    /// Whether a victim forgets what it has acknowledged.
    fn replaces_disk(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            EmptyDisk | OldDisk | OldDiskWithTail | OldDiskInStaleQuorum | SharedNodeCertificate
        )
    }

    /// Whether a victim may lose slots.
    pub(super) fn destroys_data(self) -> bool {
        use FaultKind::*;
        self.replaces_disk()
            || matches!(
                self,
                WriteError | ReadError | SyncError | BitRot | DeadDisk | ReplacedDisk
            )
    }

    /// Whether reads and writes must continue while this is the only fault.
    pub(super) fn preserves_service(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            KillNodes
                | KillLeaders
                | KillGateway
                | KillSite
                | PauseNodes
                | PauseLeaders
                | PauseGateway
                | PartHoldersLost
                | PartitionNodes
                | PartitionLeaders
                | PartitionLeadersOneWay
                | DelaySites
                | DiskFull
                | WriteError
                | ReadError
                | SyncError
                | BitRot
                | RaftRotRunning
                | RaftRotStopped
                | SharedDirectory
                | ForeignNode
                | PowerLoss
                | SlowDisk
                | PauseHolders
                | HungDisk
                | DeadDisk
                | UnmountedDisk
                | ReplacedDisk
                | FailedSiteLink
                | PermissionError
                | DescriptorShortage
                | StallNodes
                | SlowLinks
                | SlowSiteLinks
                | DrainDisks
                | JoinNodes
        )
    }
}

/// One fault of a round.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub kind: FaultKind,
    /// The number of nodes, for the kinds that take one.
    pub victim_count: usize,
    /// Determines the victims, the parameters and the timing.
    pub seed: u64,
}

/// Draws rounds of one to three overlapping faults of `kinds`, with at least `fault_count` in all.
/// A schedule that has a disaster has at least two.
pub fn draw_rounds(
    seed: u64,
    kinds: &[FaultKind],
    fault_count: usize,
    tolerance: usize,
) -> Vec<Vec<Fault>> {
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut rounds, mut drawn_count) = (Vec::new(), 0);
    let disasters = Vec::from_iter(kinds.iter().copied().filter(|kind| kind.is_disaster()));
    let mut last_round = None;
    while drawn_count < fault_count {
        let round = draw_round(kinds, tolerance, &mut rng);
        drawn_count += match round[0].kind.is_exclusive() {
            true => EXCLUSIVE_FAULT_WEIGHT,
            false => round.len(),
        };
        if round[0].kind.is_disaster() && last_round.is_none() {
            last_round = Some(draw_round(&disasters, tolerance, &mut rng));
            drawn_count += EXCLUSIVE_FAULT_WEIGHT;
        }
        rounds.push(round);
    }
    rounds.extend(last_round);
    rounds
}

fn draw_round(kinds: &[FaultKind], tolerance: usize, rng: &mut StdRng) -> Vec<Fault> {
    let round_size = rng.random_range(1..=3);
    let (mut round, mut destroyed_count) = (Vec::<Fault>::new(), 0);
    for _ in 0..round_size {
        let kind = *kinds.choose(rng).expect("`kinds` is not empty");
        if kind.is_exclusive() && !round.is_empty() {
            continue;
        }
        let mut victim_count = rng.random_range(1..=2 * tolerance).min(tolerance);
        if kind.loses_raft_state() && round_size > 1 {
            victim_count = usize::from(!round.iter().any(|fault| fault.kind.loses_raft_state()));
        }
        if kind.destroys_data() || kind.is_raft_rot() {
            victim_count = victim_count.min(tolerance - destroyed_count);
            destroyed_count += victim_count;
        }
        if victim_count > 0 {
            round.push(Fault {
                kind,
                victim_count,
                seed: rng.random(),
            });
        }
        if kind.is_exclusive() {
            break;
        }
    }
    round
}
