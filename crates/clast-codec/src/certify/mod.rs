//! The exact proof that a matrix survives every loss of `tolerance` slots (invariant I1).
//!
//! Losing a set of slots reduces the rank exactly when some nonzero codeword is zero everywhere
//! else, that is, when the same columns of the parity-check matrix are dependent. The default
//! profile has 6.5 billion sets of 10 slots. Four exact reductions make the search small:
//!
//! 1. Each group has a *local* check with no zero coefficient, so a codeword has either no nonzero
//!    element in a group or at least two.
//! 2. Scale each column so that its local coefficient is 1, and call its part in the remaining,
//!    *global* checks a point. Then `s` slots of one group contribute the `s - 1` differences
//!    between the first point and the others, and a loss is fatal exactly when all its differences
//!    together are dependent. `table` holds the difference of every pair within a group.
//! 3. The last two differences need no enumeration. After the others (the *prefix*) are
//!    eliminated, a dependency is a zero column or two parallel columns, which one pass with a hash
//!    table finds. `plan` chooses the prefixes so that this pass replaces the largest factors of the
//!    count, and `search` enumerates them.
//! 4. If a superset of a loss is independent, so is the loss. Prefixes are therefore replaced by a
//!    few larger sets that `cover` them all. The rare dependent one is decided by the weight
//!    of its codeword or, if it has several, in `superset`.
//!
//! The search treats the checks of a grid's cross groups as global ones.

mod cover;
mod plan;
mod search;
mod superset;
mod table;
#[cfg(test)]
mod tests;

use crate::span::Solver;
use crate::{Kernel, Layout, Matrix, field};

/// The reason why a matrix is not certified.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertifyError {
    /// The matrix does not have one row per slot and one column per symbol.
    #[error("a matrix of {row_count} rows and {column_count} columns does not fit the layout")]
    Shape {
        /// The matrix's row count.
        row_count: usize,
        /// The matrix's column count.
        column_count: usize,
    },
    /// The rows of a group do not form a local check.
    #[error("removing one row of group {group} does not always leave a basis of the group's span")]
    Group {
        /// The first such group.
        group: usize,
    },
    /// The rows of a cross group do not form a local check.
    #[error(
        "removing one row of cross group {cross_group} does not always leave a basis of its span"
    )]
    CrossGroup {
        /// The first such cross group.
        cross_group: usize,
    },
    /// A loss within the tolerance makes chunks undecodable.
    #[error("the rank is below symbol_count without slots {slots:?}")]
    FatalLoss {
        /// One such loss, in ascending order. It is empty if the whole matrix lacks full rank.
        slots: Vec<usize>,
    },
}

/// Proves that the rows of each group and cross group have exactly one dependency, with no zero
/// coefficient, and that `matrix` keeps full rank without any `tolerance` rows. That implies
/// [`Layout::site_tolerance`].
///
/// The answer is exact and deterministic, and does not depend on the [`Kernel`].
pub fn certify(layout: Layout, matrix: &Matrix) -> Result<(), CertifyError> {
    certify_with_kernel(Kernel::selected(), layout, matrix, None)
}

/// Gives the same verdict as [`certify`] on `updated`, provided that `certified` passes it.
///
/// It is faster when the matrices differ in at most one row.
pub fn certify_update(
    layout: Layout,
    certified: &Matrix,
    updated: &Matrix,
) -> Result<(), CertifyError> {
    check_shape(layout, certified)?;
    check_shape(layout, updated)?;
    let changed_slots: Vec<usize> = (0..layout.slot_count())
        .filter(|&slot| certified.row(slot) != updated.row(slot))
        .collect();
    match changed_slots[..] {
        [] => Ok(()),
        [slot] => certify_with_kernel(Kernel::selected(), layout, updated, Some(slot)),
        _ => certify(layout, updated),
    }
}

/// `changed_slot` is the only row in which `matrix` differs from a certified matrix, if known.
///
/// A message whose codeword has at most `tolerance` nonzero elements had more before the change, so
/// its element in `changed_slot` went from nonzero to zero. By the old local check, another element
/// of that group is nonzero. The search can therefore omit the slot and require its group.
fn certify_with_kernel(
    kernel: Kernel,
    layout: Layout,
    matrix: &Matrix,
    changed_slot: Option<usize>,
) -> Result<(), CertifyError> {
    check_shape(layout, matrix)?;
    let local_coefficients = compute_group_coefficients(layout, matrix)?;
    let mut checks = compute_checks(matrix)?;
    // The last row of a group depends on earlier rows, so it occurs in exactly one dependency,
    // which the group's local check replaces. The others are the global checks.
    checks.retain(|check| layout.iter_groups().all(|slots| check[slots.end - 1] == 0));
    for check in &mut checks {
        for (element, &coefficient) in check.iter_mut().zip(&local_coefficients) {
            *element = field::multiply(*element, field::invert(coefficient));
        }
    }
    mix_checks(&mut checks);

    let plan = plan::Plan::get_or_build(layout, changed_slot);
    match search::find_fatal_loss(kernel, layout, &checks, &plan) {
        Some(slots) => Err(CertifyError::FatalLoss { slots }),
        None => Ok(()),
    }
}

fn check_shape(layout: Layout, matrix: &Matrix) -> Result<(), CertifyError> {
    let (row_count, column_count) = (matrix.row_count(), matrix.column_count());
    if (row_count, column_count) == (layout.slot_count(), layout.symbol_count()) {
        Ok(())
    } else {
        Err(CertifyError::Shape {
            row_count,
            column_count,
        })
    }
}

/// Returns the only dependency among the rows of `slots`, if it has no zero coefficient.
fn compute_local_check(matrix: &Matrix, slots: impl Iterator<Item = usize>) -> Option<Vec<u8>> {
    let rows = matrix.select_rows(slots);
    let checks = Solver::new(rows.column_count(), rows.rows()).into_dependencies();
    let [check] = checks.try_into().ok()?;
    (!check.contains(&0)).then_some(check)
}

/// Verifies every local check, and returns each slot's coefficient in that of its group.
fn compute_group_coefficients(layout: Layout, matrix: &Matrix) -> Result<Vec<u8>, CertifyError> {
    let mut coefficients = Vec::new();
    for (group, slots) in layout.iter_groups().enumerate() {
        let check = compute_local_check(matrix, slots);
        coefficients.extend(check.ok_or(CertifyError::Group { group })?);
    }
    for cross_group in 0..layout.cross_group_count() {
        compute_local_check(matrix, layout.cross_group_slots(cross_group))
            .ok_or(CertifyError::CrossGroup { cross_group })?;
    }
    Ok(coefficients)
}

/// Returns a basis of all dependencies among the rows.
fn compute_checks(matrix: &Matrix) -> Result<Vec<Vec<u8>>, CertifyError> {
    let solver = Solver::new(matrix.column_count(), matrix.rows());
    if solver.rank() < matrix.column_count() {
        return Err(CertifyError::FatalLoss { slots: Vec::new() });
    }
    Ok(solver.into_dependencies())
}

/// Adds pseudorandom multiples of the checks to each other, which preserves their span.
///
/// The search hashes only three checks. Elimination leaves blocks of zeros in them, which would
/// give many columns the same key.
fn mix_checks(checks: &mut [Vec<u8>]) {
    let mut stream = blake3::Hasher::new().finalize_xof();
    let mut factors = vec![0; checks.len()];
    for target_index in 0..checks.len() {
        stream.fill(&mut factors);
        for (source_index, &factor) in factors.iter().enumerate() {
            if let Ok([target, source]) = checks.get_disjoint_mut([target_index, source_index]) {
                field::add_scaled_row(target, factor, source);
            }
        }
    }
}
