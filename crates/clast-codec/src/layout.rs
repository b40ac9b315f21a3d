//! The arrangement of a volume's slots into local checks.
//!
//! A *local check* is a set of slots whose rows have exactly one dependency, with no zero
//! coefficient, so that any one of its slots is a combination of the others. Each *group* is a local
//! check within one site. A grid adds *cross groups*, which have one slot in each group:
//!
//! ```text
//!                  group 0  1  2  3  4  5
//! cross group 0          .  .  .  .  .  .
//! ...
//! cross group 6          .  .  .  .  .  .
//!                        .  .  .  .  .  .    slots outside the cross groups
//!                        .  .
//! ```
//!
//! Slots are numbered group by group.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Profile, SlotSet};

/// Selects one of the layouts of a [`Profile`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LayoutKind {
    /// Groups of equal size, and no cross group. Data that names no layout has this one.
    #[default]
    Groups,
    /// Groups and cross groups.
    Grid,
}

impl LayoutKind {
    /// Every kind.
    pub const ALL: [Self; 2] = [Self::Groups, Self::Grid];

    /// Returns whether this is [`Self::Groups`], which stored formats do not name.
    pub fn is_groups(&self) -> bool {
        *self == Self::Groups
    }

    /// The name in commands and reports.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Groups => "groups",
            Self::Grid => "grid",
        }
    }
}

impl fmt::Display for LayoutKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

/// A string is not the name of a [`LayoutKind`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the layout must be `grid` or `groups`")]
pub struct ParseLayoutError;

impl FromStr for LayoutKind {
    type Err = ParseLayoutError;

    fn from_str(name: &str) -> Result<Self, ParseLayoutError> {
        (Self::ALL.into_iter())
            .find(|kind| kind.name() == name)
            .ok_or(ParseLayoutError)
    }
}

/// The slots and local checks of a volume. All layouts of a profile have the same chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Layout {
    profile: Profile,
    grid: Option<GridShape>,
}

/// What a grid adds to the groups of its profile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct GridShape {
    /// This many groups, from the first, have one slot more than the profile's `group_size`.
    pub(crate) long_group_count: usize,
    pub(crate) cross_group_count: usize,
    pub(crate) site_tolerance: usize,
}

const DEFAULT_GRID: GridShape = GridShape {
    long_group_count: 2,
    cross_group_count: 7,
    site_tolerance: 2,
};

const SMALL_GRID: GridShape = GridShape {
    long_group_count: 0,
    cross_group_count: 2,
    site_tolerance: 1,
};

impl Profile {
    /// The layout without cross groups. Every profile has it, and no layout has fewer slots.
    pub const fn group_layout(self) -> Layout {
        Layout {
            profile: self,
            grid: None,
        }
    }

    /// Returns the layout of `kind`. Only the default and the small code have a grid, with any `chunk_size`.
    pub fn get_layout(self, kind: LayoutKind) -> Option<Layout> {
        match kind {
            LayoutKind::Groups => Some(self.group_layout()),
            LayoutKind::Grid => [(Self::DEFAULT, DEFAULT_GRID), (Self::SMALL, SMALL_GRID)]
                .into_iter()
                .find(|&(profile, _)| self.has_code_of(profile))
                .map(|(_, shape)| Layout::with_grid(self, shape)),
        }
    }

    /// Iterates over the layouts that the profile has.
    pub fn iter_layouts(self) -> impl Iterator<Item = Layout> {
        (LayoutKind::ALL.into_iter()).filter_map(move |kind| self.get_layout(kind))
    }

    /// The slot count of the smallest layout.
    pub const fn min_slot_count(self) -> usize {
        self.group_layout().slot_count()
    }

    /// Returns the slot count of the largest layout.
    pub fn get_max_slot_count(self) -> usize {
        (self.iter_layouts().map(Layout::slot_count)).fold(0, usize::max)
    }
}

impl Layout {
    pub(crate) const fn with_grid(profile: Profile, shape: GridShape) -> Self {
        let layout = Self {
            profile,
            grid: Some(shape),
        };
        let outside_count = layout.max_group_size() - shape.cross_group_count;
        assert!(
            2 * shape.site_tolerance + outside_count <= profile.tolerance(),
            "tolerance must imply site_tolerance"
        );
        layout
    }

    /// The profile that has this layout.
    pub const fn profile(self) -> Profile {
        self.profile
    }

    /// The name of this layout within its profile.
    pub const fn kind(self) -> LayoutKind {
        match self.grid {
            Some(_) => LayoutKind::Grid,
            None => LayoutKind::Groups,
        }
    }

    /// The number of source symbols in a chunk (k).
    pub const fn symbol_count(self) -> usize {
        self.profile.symbol_count()
    }

    /// The number of arbitrary slot losses that a certified matrix survives.
    pub const fn tolerance(self) -> usize {
        self.profile.tolerance()
    }

    /// The number of losses beyond any whole group that a certified matrix survives, if that is certified.
    ///
    /// It follows from the tolerance. After the loss of a group and `s` other slots, cross groups
    /// restore all but `s` of the group's slots that are in one. That leaves `2 * s` losses, and
    /// the group's slots outside the cross groups.
    pub const fn site_tolerance(self) -> Option<usize> {
        match self.grid {
            Some(shape) => Some(shape.site_tolerance),
            None => None,
        }
    }

    /// The number of fragments per chunk (n).
    pub const fn slot_count(self) -> usize {
        self.get_group_start(self.group_count())
    }

    /// The number of groups.
    pub const fn group_count(self) -> usize {
        self.profile.group_count()
    }

    /// The slot count of the largest group.
    pub const fn max_group_size(self) -> usize {
        self.get_group_start(1)
    }

    /// The group that contains `slot`.
    pub const fn group_of(self, slot: usize) -> usize {
        let (size, long_count) = (self.profile.min_group_size(), self.long_group_count());
        if slot < long_count * (size + 1) {
            slot / (size + 1)
        } else {
            (slot - long_count) / size
        }
    }

    /// The slots of `group`.
    pub const fn group_slots(self, group: usize) -> Range<usize> {
        self.get_group_start(group)..self.get_group_start(group + 1)
    }

    /// Iterates over the slots of each group.
    pub fn iter_groups(self) -> impl Iterator<Item = Range<usize>> + Clone {
        (0..self.group_count()).map(move |group| self.group_slots(group))
    }

    /// The number of cross groups.
    pub const fn cross_group_count(self) -> usize {
        match self.grid {
            Some(shape) => shape.cross_group_count,
            None => 0,
        }
    }

    /// The cross group that contains `slot`, if there is one.
    pub fn cross_group_of(self, slot: usize) -> Option<usize> {
        let index = slot - self.get_group_start(self.group_of(slot));
        (index < self.cross_group_count()).then_some(index)
    }

    /// The slots of `cross_group`: the one at that index of each group.
    pub fn cross_group_slots(self, cross_group: usize) -> impl Iterator<Item = usize> + Clone {
        self.iter_groups()
            .map(move |slots| slots.start + cross_group)
    }

    /// Iterates over the groups and then the cross groups.
    pub fn iter_local_checks(self) -> impl Iterator<Item = SlotSet> + Clone {
        let cross_groups = (0..self.cross_group_count())
            .map(move |cross_group| self.cross_group_slots(cross_group).collect());
        (self.iter_groups().map(SlotSet::from_iter)).chain(cross_groups)
    }

    /// Returns cheap slots among `usable` of which `slot` is a combination by local checks alone.
    ///
    /// A check may rely on another unusable slot that a further check recovers. `get_cost` must not
    /// decrease when a set grows. Returns `None` if `slot` is in a stopping set.
    pub fn find_local_sources<Cost: Ord>(
        self,
        slot: usize,
        usable: SlotSet,
        get_cost: impl Fn(SlotSet) -> Cost,
    ) -> Option<SlotSet> {
        let mut recovered: Vec<(usize, SlotSet)> = Vec::new();
        let mut known = usable - SlotSet::from_iter([slot]);
        // As in Dijkstra's algorithm, each round settles the slot with the cheapest sources.
        loop {
            let candidates = self
                .iter_local_checks()
                .filter(|&check| (check - known).len() == 1);
            let candidates = candidates.flat_map(|check| {
                let indirect = recovered
                    .iter()
                    .filter(|&&(other, _)| check.contains(other));
                let sources =
                    indirect.fold(check & known & usable, |set, &(_, sources)| set | sources);
                (check - known).iter().map(move |target| (target, sources))
            });
            let (target, sources) = candidates.min_by_key(|&(_, sources)| get_cost(sources))?;
            if target == slot {
                return Some(sources);
            }
            known.insert(target);
            recovered.push((target, sources));
        }
    }

    /// Returns how many further losses of any slots a certified matrix is proved to survive after
    /// the loss of `lost`. It is negative if the certificate does not cover `lost` itself.
    pub fn get_margin(self, lost: SlotSet) -> i64 {
        let margin = self.tolerance() as i64 - lost.len() as i64;
        let site_margins = self.site_tolerance().into_iter().flat_map(|tolerance| {
            let count_others = move |slots| (lost - SlotSet::from_iter(slots)).len() as i64;
            (self.iter_groups()).map(move |slots| tolerance as i64 - count_others(slots))
        });
        site_margins.fold(margin, i64::max)
    }

    /// Returns whether a certified matrix is proved to survive the loss of `lost`.
    pub fn is_tolerated(self, lost: SlotSet) -> bool {
        self.get_margin(lost) >= 0
    }

    const fn long_group_count(self) -> usize {
        match self.grid {
            Some(shape) => shape.long_group_count,
            None => 0,
        }
    }

    const fn get_group_start(self, group: usize) -> usize {
        let long_count = self.long_group_count();
        group * self.profile.min_group_size()
            + if group < long_count {
                group
            } else {
                long_count
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_grid() -> Layout {
        Profile::DEFAULT.get_layout(LayoutKind::Grid).unwrap()
    }

    #[test]
    fn default_grid_has_two_long_groups() {
        let sizes = Vec::from_iter(get_grid().iter_groups().map(|slots| slots.len()));
        assert_eq!(sizes, [9, 9, 8, 8, 8, 8]);
        let slots = Vec::from_iter(get_grid().cross_group_slots(6));
        assert_eq!(slots, [6, 15, 24, 32, 40, 48]);
        assert_eq!(Profile::DEFAULT.get_max_slot_count(), 50);
        assert_eq!(Profile::DEFAULT.min_slot_count(), 48);
    }

    #[test]
    fn slots_are_in_the_checks_that_they_name() {
        for layout in [Profile::DEFAULT, Profile::SMALL]
            .into_iter()
            .flat_map(Profile::iter_layouts)
        {
            for slot in 0..layout.slot_count() {
                let checks = layout.iter_local_checks().enumerate();
                let indices =
                    checks.filter_map(|(index, check)| check.contains(slot).then_some(index));
                let cross_index =
                    (layout.cross_group_of(slot)).map(|index| layout.group_count() + index);
                assert!(indices.eq([layout.group_of(slot)].into_iter().chain(cross_index)));
            }
        }
    }

    #[test]
    fn margin_of_a_whole_group_is_the_site_tolerance() {
        let get_margin = |slots: Range<usize>| get_grid().get_margin(slots.collect());
        let margins = [0..0, 0..8, 0..9, 0..11, 0..12, 5..15, 4..15].map(get_margin);
        assert_eq!(margins, [10, 2, 2, 0, -1, 0, -1]);
        let groups = Profile::DEFAULT.group_layout();
        assert_eq!(groups.get_margin((0..9).collect()), 1);
    }

    #[test]
    fn other_codes_have_no_grid() {
        let profile = Profile::new(7, 3, 4, 3, 7 << 10).unwrap();
        assert_eq!(profile.get_layout(LayoutKind::Grid), None);
        let profile = Profile::new(4, 3, 3, 3, 1 << 10).unwrap();
        assert!(profile.get_layout(LayoutKind::Grid).is_some());
    }
}
