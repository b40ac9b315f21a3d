//! Decides which of the voters' digests of a range is right.

use std::cmp::Reverse;
use std::hash::Hash;

use itertools::Itertools;

/// The result of a count in which absent voters may have any digest, and voters that cannot read the
/// range have none.
#[derive(Debug, PartialEq)]
pub(crate) enum Tally<T> {
    /// More than half of the voters have this digest.
    Majority(T),
    /// More voters have this digest than any other.
    Plurality(T),
    /// All have answered, and no digest is the most frequent.
    Tie,
    /// The digests differ, and the absent voters could decide.
    Undecided,
    /// The digests do not differ, but the absent voters could outnumber them.
    TooFewAnswers,
}

pub(crate) fn tally_digests<T: Eq + Hash>(digests: &[T], absent_count: usize) -> Tally<&T> {
    let counts = digests.iter().counts().into_iter();
    let mut counts = counts.sorted_by_key(|(_, count)| Reverse(*count));
    match (counts.next(), counts.next()) {
        (Some((digest, count)), _) if 2 * count > digests.len() + absent_count => {
            Tally::Majority(digest)
        }
        (Some((digest, count)), Some((_, next_count))) if count > next_count + absent_count => {
            Tally::Plurality(digest)
        }
        (_, Some(_)) if absent_count == 0 => Tally::Tie,
        (_, Some(_)) => Tally::Undecided,
        (_, None) => Tally::TooFewAnswers,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_wins_only_if_the_absent_voters_cannot_change_the_result() {
        for (digests, absent_count, expected) in [
            ("aaaaab", 3, Tally::Majority(&b'a')),
            ("a", 0, Tally::Majority(&b'a')),
            ("bcaaaadef", 0, Tally::Plurality(&b'a')),
            ("aaaabbbbc", 0, Tally::Tie),
            ("aaaabb", 3, Tally::Undecided),
            ("aaaa", 5, Tally::TooFewAnswers),
            ("", 0, Tally::TooFewAnswers),
        ] {
            let tally = tally_digests(digests.as_bytes(), absent_count);
            assert_eq!(tally, expected, "{digests} with {absent_count} absent");
        }
    }
}
