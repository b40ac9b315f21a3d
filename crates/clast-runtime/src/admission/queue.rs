//! Decides which waiter is admitted next, and how long each may wait. It has no I/O and no clock.
//!
//! A caller has two *lanes* in each group of resources: one for new requests, and one for the
//! continuations of those under way. The lane whose caller holds the least goes first, and equal ones
//! take turns. So the backlog of one caller neither delays nor displaces the requests of another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::resource::{Amounts, Demand, Limit, Resource};

/// The wait of a request that its client has repeated. The AWS SDKs have a read timeout of 60 s.
pub(super) const RETRY_TIMEOUT: Duration = Duration::from_secs(45);
/// A lane is *flooded* if its recent arrivals exceed 1.5 times its admissions by this many.
pub(super) const FLOOD_MARGIN: usize = 32;
/// At this many arrivals, both counts are halved.
const MAX_ARRIVAL_COUNT: usize = 512;
const MAX_LIGHT_FETCH_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WaiterKind {
    /// The start of a request. Its first attempt has the number 1.
    Request { attempt_number: u32 },
    /// More bytes for a request that is under way. Refusing it would waste its work.
    Continuation,
}

/// The index of a group, and whether the lane has continuations.
type LaneId = (usize, bool);
/// Later attempts go first, because their clients are closer to giving up.
type WaiterKey = (Reverse<u32>, u64);
/// What a caller holds of a group, and the number of the lane's last turn.
type Rank = ([usize; 2], u64);

/// Identifies a waiter.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    lane_id: LaneId,
    key: WaiterKey,
    /// The time at which it is refused.
    pub deadline: Option<Instant>,
}

struct Lane<T> {
    /// Never empty.
    waiters: BTreeMap<WaiterKey, (Demand, T)>,
    rank: Rank,
    creation_time: Instant,
    arrival_count: usize,
    admission_count: usize,
}

impl<T> Lane<T> {
    /// Counts an arrival, and returns whether the lane was flooded before it.
    fn record_arrival(&mut self) -> bool {
        let is_flooded = self.arrival_count >= self.admission_count * 3 / 2 + FLOOD_MARGIN;
        self.arrival_count += 1;
        if self.arrival_count == MAX_ARRIVAL_COUNT {
            self.arrival_count /= 2;
            self.admission_count /= 2;
        }
        is_flooded
    }
}

/// Exists while it holds bytes or has a lane.
struct Caller<T> {
    usage: Amounts,
    lanes: BTreeMap<LaneId, Lane<T>>,
}

/// Each waiter has a token of type `T`.
pub(super) struct FairQueue<T> {
    pub limits: [Limit; Resource::ALL.len()],
    used: Amounts,
    callers: HashMap<Arc<str>, Caller<T>>,
    /// The caller of each lane, in the order of admission.
    order: BTreeMap<(LaneId, Rank), Arc<str>>,
    next_number: u64,
}

/// Send buffers do not count, so that a caller's slow downloads do not delay its other reads.
fn compute_share(usage: &Amounts, group_index: usize) -> [usize; 2] {
    match Resource::ALL[group_index] {
        Resource::Fetches => [usage[Resource::Fetches], usage[Resource::ReadData]],
        resource => [usage[resource], 0],
    }
}

/// A demand above the limit is admitted alone. The last fetch may exceed the limit, which is no bound
/// on memory.
fn has_room(resource: Resource, used_bytes: usize, byte_count: usize, limit: usize) -> bool {
    match resource {
        _ if byte_count == 0 => true,
        Resource::Fetches => used_bytes < limit,
        _ => used_bytes == 0 || used_bytes + byte_count <= limit,
    }
}

impl<T> FairQueue<T> {
    pub fn new(limits: [Limit; Resource::ALL.len()]) -> Self {
        Self {
            limits,
            used: Amounts::default(),
            callers: HashMap::new(),
            order: BTreeMap::new(),
            next_number: 0,
        }
    }

    pub fn get_used_bytes(&self, resource: Resource) -> usize {
        self.used[resource]
    }

    pub fn get_usage(&self, caller: &str) -> Amounts {
        (self.callers.get(caller)).map_or_else(Amounts::default, |caller| caller.usage)
    }

    /// Returns whether `caller` has few fetches and no waiter, while others hold most of the read memory.
    pub fn is_light_reader(&self, caller: &str) -> bool {
        let count_bytes = |held: &Amounts| held[Resource::ReadData] + held[Resource::SendBuffers];
        let usage = self.get_usage(caller);
        usage[Resource::Fetches] <= MAX_LIGHT_FETCH_BYTES
            && 2 * count_bytes(&usage) < count_bytes(&self.used)
            && (self.callers.get(caller)).is_none_or(|caller| caller.lanes.is_empty())
    }

    /// Returns whether a waiter whose turn is next lacks `resource`.
    pub fn is_awaited(&self, resource: Resource) -> bool {
        [false, true].into_iter().any(|is_continuation| {
            let mut heads = self.iter_heads((resource.get_group() as usize, is_continuation));
            let deciding_head = heads.find(|(_, _, usage, demand)| {
                self.fits_share(usage, demand) || !self.fits_share_of(resource, usage, demand)
            });
            deciding_head.is_some_and(|(_, _, usage, demand)| {
                !self.fits_share_of(resource, usage, demand)
                    || !self.fits_total_of(resource, demand)
            })
        })
    }

    /// Grants `demand` if it fits, even if others wait.
    pub fn try_acquire(&mut self, caller: &Arc<str>, demand: &Demand) -> bool {
        let is_admitted =
            self.fits_total(demand) && self.fits_share(&self.get_usage(caller), demand);
        if is_admitted {
            self.change_usage(caller, demand, usize::strict_add);
        }
        is_admitted
    }

    /// Grants `demand` if it fits, and nobody waits in its group.
    pub fn try_acquire_first(&mut self, caller: &Arc<str>, demand: &Demand) -> bool {
        self.find_min_share(demand.group).is_none() && self.try_acquire(caller, demand)
    }

    /// Grants read-ahead, which may use only the first half of the read data, and overtakes only the
    /// waiters of callers that fetch more.
    pub fn try_acquire_read_ahead(&mut self, caller: &Arc<str>, demand: &Demand) -> bool {
        let (data, fetches) = (Resource::ReadData, Resource::Fetches);
        let fetch_bytes = self.get_usage(caller)[fetches] + demand.amounts[fetches];
        self.used[data] + demand.amounts[data] <= self.limits[data as usize].total_bytes / 2
            && (self.find_min_share(fetches))
                .is_none_or(|[other_bytes, _]| fetch_bytes <= other_bytes)
            && self.try_acquire(caller, demand)
    }

    pub fn release(&mut self, caller: &Arc<str>, demand: &Demand) {
        self.change_usage(caller, demand, usize::strict_sub);
    }

    /// Returns `None` if the request is refused at once.
    ///
    /// A first attempt is cheap to refuse, and a long queue of them would outlast the overload. So it
    /// waits only briefly once a flood has persisted. A client that comes back may wait much longer.
    pub fn push_waiter(
        &mut self,
        caller: &Arc<str>,
        demand: Demand,
        kind: WaiterKind,
        token: T,
        now: Instant,
    ) -> Option<Ticket> {
        let lane_id = (demand.group as usize, kind == WaiterKind::Continuation);
        self.next_number += 1;
        let entry = get_or_insert_caller(&mut self.callers, caller);
        let lane = entry.lanes.entry(lane_id).or_insert_with(|| {
            let rank = (compute_share(&entry.usage, lane_id.0), self.next_number);
            self.order.insert((lane_id, rank), caller.clone());
            Lane {
                waiters: BTreeMap::new(),
                rank,
                creation_time: now,
                arrival_count: 0,
                admission_count: 0,
            }
        });
        let (limits, waiter_count) = (demand.group.get_wait_limits(), lane.waiters.len());
        let is_flooded = lane.record_arrival();
        let (attempt_number, deadline) = match kind {
            WaiterKind::Continuation => (0, None),
            WaiterKind::Request { attempt_number } => {
                let deadline = if attempt_number > 1 {
                    now + RETRY_TIMEOUT.max(limits.burst_timeout)
                } else if waiter_count >= limits.max_waiter_count {
                    return None;
                } else if is_flooded {
                    (lane.creation_time + limits.burst_timeout).max(now + limits.min_timeout)
                } else {
                    now + limits.burst_timeout
                };
                (attempt_number, Some(deadline))
            }
        };
        let key = (Reverse(attempt_number), self.next_number);
        lane.waiters.insert(key, (demand, token));
        Some(Ticket {
            lane_id,
            key,
            deadline,
        })
    }

    /// Removes a waiter, unless it has been admitted.
    pub fn remove_waiter(&mut self, caller: &str, ticket: &Ticket) -> Option<(Demand, T)> {
        let entry = self.callers.get_mut(caller)?;
        let lane = entry.lanes.get_mut(&ticket.lane_id)?;
        let waiter = lane.waiters.remove(&ticket.key)?;
        if lane.waiters.is_empty() {
            self.order.remove(&(ticket.lane_id, lane.rank));
            entry.lanes.remove(&ticket.lane_id);
            self.remove_idle_caller(caller);
        }
        Some(waiter)
    }

    /// Returns the lane of `group` whose first waiter can be admitted now.
    ///
    /// A waiter that lacks a resource holds back all later ones that need it, unless it only exceeds
    /// its caller's share.
    fn find_admissible_lane(&self, group: Resource) -> Option<(Rank, LaneId, Arc<str>)> {
        let mut heads = [false, true].map(|is_continuation| {
            let lane_id = (group as usize, is_continuation);
            let max_fetch_bytes = self.limits[Resource::Fetches as usize].bytes_per_caller;
            self.iter_heads(lane_id)
                // All later callers have reached their share too.
                .take_while(|(rank, ..)| group != Resource::Fetches || rank.0[0] < max_fetch_bytes)
                .find(|&(rank, caller, usage, demand)| {
                    self.fits_share(usage, demand)
                        && !self.must_yield(caller, lane_id, rank, demand)
                })
                .map(|(rank, caller, _, demand)| (rank, lane_id, caller, demand))
        });
        heads.sort_by_key(|head| head.map(|(rank, ..)| rank));
        let mut heads = heads.into_iter().flatten();
        let mut head @ (.., first_demand) = heads.next()?;
        if !self.fits_total(first_demand) {
            head = heads.next().filter(|(.., demand)| {
                let is_needed_first = |resource| !self.fits_total_of(resource, first_demand);
                self.fits_total(demand) && !demand.iter_resources().any(is_needed_first)
            })?;
        }
        Some((head.0, head.1, head.2.clone()))
    }

    /// Admits the next waiter of `group`, if there is room for it.
    pub fn pop_admitted(&mut self, group: Resource) -> Option<(Arc<str>, Demand, T)> {
        let (rank, lane_id, caller) = self.find_admissible_lane(group)?;
        let lanes = &mut self.callers.get_mut(&caller)?.lanes;
        let lane = lanes.get_mut(&lane_id)?;
        let (_, (demand, token)) = lane.waiters.pop_first()?;
        self.order.remove(&(lane_id, rank));
        if lane.waiters.is_empty() {
            lanes.remove(&lane_id);
        } else {
            self.next_number += 1;
            lane.rank.1 = self.next_number;
            lane.admission_count += 1;
            self.order.insert((lane_id, lane.rank), caller.clone());
        }
        self.change_usage(&caller, &demand, usize::strict_add);
        Some((caller, demand, token))
    }

    /// Returns whether it is the turn of the other lane of `caller`, and that lacks a part of the caller's
    /// share that `demand` would take.
    fn must_yield(&self, caller: &str, lane_id: LaneId, rank: Rank, demand: &Demand) -> bool {
        let Caller { usage, lanes } = &self.callers[caller];
        let other_lane = (lanes.get(&(lane_id.0, !lane_id.1))).filter(|lane| lane.rank < rank);
        (other_lane.and_then(|lane| lane.waiters.values().next())).is_some_and(|(other, _)| {
            (demand.iter_resources()).any(|resource| !self.fits_share_of(resource, usage, other))
        })
    }

    /// Iterates over the lanes `lane_id` of all callers, with the first demand of each.
    fn iter_heads(
        &self,
        lane_id: LaneId,
    ) -> impl Iterator<Item = (Rank, &Arc<str>, &Amounts, &Demand)> {
        let entries = self.order.range((lane_id, Rank::default())..);
        entries.map_while(move |(&(other_id, rank), name)| {
            let caller = (other_id == lane_id).then(|| &self.callers[name])?;
            let (_, (demand, _)) = caller.lanes[&lane_id].waiters.first_key_value()?;
            Some((rank, name, &caller.usage, demand))
        })
    }

    /// Returns the least that a waiting caller holds of `group`.
    fn find_min_share(&self, group: Resource) -> Option<[usize; 2]> {
        let find_head = |is_continuation| self.iter_heads((group as usize, is_continuation)).next();
        let heads = [false, true].into_iter().filter_map(find_head);
        heads.map(|((share, _), ..)| share).min()
    }

    fn fits_total(&self, demand: &Demand) -> bool {
        (demand.iter_resources()).all(|resource| self.fits_total_of(resource, demand))
    }

    fn fits_total_of(&self, resource: Resource, demand: &Demand) -> bool {
        let limit = self.limits[resource as usize].total_bytes;
        has_room(
            resource,
            self.used[resource],
            demand.amounts[resource],
            limit,
        )
    }

    fn fits_share(&self, usage: &Amounts, demand: &Demand) -> bool {
        (demand.iter_resources()).all(|resource| self.fits_share_of(resource, usage, demand))
    }

    fn fits_share_of(&self, resource: Resource, usage: &Amounts, demand: &Demand) -> bool {
        let limit = self.limits[resource as usize].bytes_per_caller;
        has_room(resource, usage[resource], demand.amounts[resource], limit)
    }

    fn change_usage(&mut self, name: &Arc<str>, demand: &Demand, apply: fn(usize, usize) -> usize) {
        let caller = get_or_insert_caller(&mut self.callers, name);
        for resource in demand.iter_resources() {
            self.used[resource] = apply(self.used[resource], demand.amounts[resource]);
            caller.usage[resource] = apply(caller.usage[resource], demand.amounts[resource]);
        }
        for (&lane_id, lane) in &mut caller.lanes {
            let share = compute_share(&caller.usage, lane_id.0);
            if share != lane.rank.0 {
                self.order.remove(&(lane_id, lane.rank));
                lane.rank.0 = share;
                self.order.insert((lane_id, lane.rank), name.clone());
            }
        }
        self.remove_idle_caller(name);
    }

    fn remove_idle_caller(&mut self, name: &str) {
        let caller = &self.callers[name];
        if caller.lanes.is_empty() && caller.usage == Amounts::default() {
            self.callers.remove(name);
        }
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.callers.is_empty() && self.order.is_empty() && self.used == Amounts::default()
    }
}

fn get_or_insert_caller<'a, T>(
    callers: &'a mut HashMap<Arc<str>, Caller<T>>,
    name: &Arc<str>,
) -> &'a mut Caller<T> {
    callers.entry(name.clone()).or_insert_with(|| Caller {
        usage: Amounts::default(),
        lanes: BTreeMap::new(),
    })
}
