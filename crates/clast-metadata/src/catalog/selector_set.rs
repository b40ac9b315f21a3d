//! Matches rows against many selectors, in time that does not grow with their literal station codes.

use std::collections::{BTreeSet, HashMap};

use wildmatch::WildMatch;

use crate::{RowSelector, SecondaryRow};

/// The index of the station code among the names of a row.
pub(crate) const STATION_INDEX: usize = 1;

pub(super) struct Pattern<'a> {
    /// The text before the first wildcard.
    pub prefix: &'a str,
    /// `None` if the pattern has no wildcard.
    pub matcher: Option<WildMatch>,
}

impl<'a> Pattern<'a> {
    pub fn new(text: &'a str) -> Self {
        match text.split_once(['*', '?']) {
            Some((prefix, _)) => Self {
                prefix,
                matcher: Some(WildMatch::new(text)),
            },
            None => Self {
                prefix: text,
                matcher: None,
            },
        }
    }

    pub fn matches(&self, name: &str) -> bool {
        self.matcher
            .as_ref()
            .map_or(name == self.prefix, |matcher| matcher.matches(name))
    }
}

impl RowSelector {
    /// Returns the station codes, unless a pattern for them has a wildcard.
    pub(crate) fn list_literal_stations(&self) -> Option<&[String]> {
        let stations = &self.patterns[STATION_INDEX];
        (!stations.iter().any(|code| code.contains(['*', '?']))).then_some(stations)
    }

    /// Returns one selector of all rows that `selectors` match, and possibly of more. They must have
    /// the same `as_of`.
    pub(crate) fn compute_superset(selectors: &[Self]) -> Option<Self> {
        /// A longer list is replaced by a wildcard, unless it has only literal station codes.
        const MAX_PATTERN_COUNT: usize = 16;
        let start = selectors.iter().map(|entry| entry.interval.start()).min()?;
        let end = selectors.iter().map(|entry| entry.interval.end()).max()?;
        let is_literal = (selectors.iter()).all(|entry| entry.list_literal_stations().is_some());
        let patterns = std::array::from_fn(|index| {
            let union = selectors.iter().flat_map(|entry| &entry.patterns[index]);
            let union = BTreeSet::from_iter(union);
            match union.len() <= MAX_PATTERN_COUNT || (index == STATION_INDEX && is_literal) {
                true => union.into_iter().cloned().collect(),
                false => vec!["*".to_owned()],
            }
        });
        Some(Self {
            patterns,
            interval: *start..=*end,
            as_of: selectors[0].as_of,
        })
    }
}

pub(crate) struct SelectorSet<'a> {
    selectors: &'a [RowSelector],
    /// The patterns of each selector, without its station codes if those are literal.
    patterns: Vec<[Option<Vec<Pattern<'a>>>; 4]>,
    indices_by_station: HashMap<&'a str, Vec<usize>>,
    /// The selectors that are not in `indices_by_station`.
    wildcard_indices: Vec<usize>,
}

impl<'a> SelectorSet<'a> {
    pub fn new(selectors: &'a [RowSelector]) -> Self {
        let mut set = Self {
            selectors,
            patterns: Vec::new(),
            indices_by_station: HashMap::new(),
            wildcard_indices: Vec::new(),
        };
        for (index, selector) in selectors.iter().enumerate() {
            let stations = selector.list_literal_stations();
            for station in stations.into_iter().flatten() {
                let indices = set.indices_by_station.entry(station).or_default();
                if indices.last() != Some(&index) {
                    indices.push(index);
                }
            }
            if stations.is_none() {
                set.wildcard_indices.push(index);
            }
            set.patterns.push(std::array::from_fn(|name_index| {
                let texts = selector.patterns[name_index].iter();
                (name_index != STATION_INDEX || stations.is_none())
                    .then(|| texts.map(|text| Pattern::new(text)).collect())
            }));
        }
        set
    }

    /// Returns the number of selectors that are compared with every row.
    pub fn count_wildcard_selectors(&self) -> usize {
        self.wildcard_indices.len()
    }

    /// Iterates over the indices of the selectors that match `row`.
    pub fn find_matches(&self, row: &SecondaryRow) -> impl Iterator<Item = usize> {
        let literal_indices = (self.indices_by_station).get(row.names[STATION_INDEX].as_str());
        let indices = (literal_indices.into_iter().flatten()).chain(&self.wildcard_indices);
        indices.copied().filter(|&index| {
            let mut components = self.patterns[index].iter().zip(&row.names);
            self.selectors[index].overlaps_row(row)
                && components.all(|(patterns, name)| {
                    (patterns.as_ref())
                        .is_none_or(|list| list.iter().any(|pattern| pattern.matches(name)))
                })
        })
    }

    pub fn has_match(&self, row: &SecondaryRow) -> bool {
        self.find_matches(row).next().is_some()
    }
}
