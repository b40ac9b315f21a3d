//! Seeded fault schedules, and planted bugs that their checker must catch. docs/guarantees.md
//! describes the variables that select a long run.

use std::fmt::Debug;
use std::str::FromStr;

use clast_codec::Profile;
use clast_harness::faults::{
    Fault, FaultKind, Schedule, Violation, ViolationKind, draw_rounds, run_schedules,
};

use crate::PROGRAM;

/// A planted bug shows only if a client observes it, so its fault is repeated up to this many times.
const MAX_TRIGGER_COUNT: u64 = 8;

fn parse_variable<T: FromStr<Err: Debug>>(name: &str, default: &str) -> T {
    let text = std::env::var(name).unwrap_or_else(|_| default.to_owned());
    text.parse()
        .unwrap_or_else(|error| panic!("invalid {name} {text:?}: {error:?}"))
}

#[test]
fn seeded_schedules_keep_every_promise() {
    let first_seed: u64 = parse_variable("FAULT_SEED", "0");
    let schedule_count = parse_variable("FAULT_SCHEDULES", "1");
    let fault_count = parse_variable("FAULT_COUNT", "10");
    let profile = match &*parse_variable::<String>("FAULT_PROFILE", "small") {
        "small" => Profile::SMALL,
        "default" => Profile::DEFAULT,
        name => panic!("FAULT_PROFILE is {name:?}, expected small or default"),
    };
    let parse_kind = |name: &str| {
        let kind = FaultKind::ALL
            .iter()
            .find(|kind| format!("{kind:?}") == name);
        *kind.unwrap_or_else(|| {
            panic!(
                "FAULT_KINDS has {name:?}, expected one of {:?}",
                FaultKind::ALL
            )
        })
    };
    let kinds = std::env::var("FAULT_KINDS")
        .ok()
        .map(|names| Vec::from_iter(names.split(',').map(parse_kind)));
    let get_kinds = |seed| kinds.as_deref().unwrap_or(FaultKind::list_for_seed(seed));
    let schedules = (first_seed..).take(schedule_count).map(|seed| Schedule {
        program: PROGRAM.into(),
        profile,
        seed,
        rounds: draw_rounds(seed, get_kinds(seed), fault_count, profile.tolerance()),
        planted_bug: None,
    });
    let (counts, failed_seeds) = run_schedules(
        schedules,
        parse_variable::<std::num::NonZeroUsize>("FAULT_JOBS", "1").get(),
    );
    println!(
        "\n{counts}\n{} of {schedule_count} schedules failed",
        failed_seeds.len()
    );
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}

fn verify_bug_is_caught(bug: &'static str, kind: FaultKind, expected: ViolationKind) {
    let profile = Profile::SMALL;
    let create_round = |seed| {
        vec![Fault {
            kind,
            victim_count: profile.tolerance(),
            seed,
        }]
    };
    let schedule = Schedule {
        program: PROGRAM.into(),
        profile,
        seed: 0,
        rounds: (0..MAX_TRIGGER_COUNT).map(create_round).collect(),
        planted_bug: Some(bug),
    };
    let mut failures = (0..MAX_TRIGGER_COUNT).map(|_| {
        let outcome = schedule.run_rounds().unwrap();
        let failure = outcome.failure.expect("the checker found no violation");
        println!("{bug} after {:?}: {}", outcome.counts.faults, failure.0);
        failure
    });
    // Only this bug breaks Raft's own invariants, which can end a schedule before any client observes it.
    let is_raft_panic = |text: String| {
        bug == "bug_vote_from_old_disk"
            && text.contains("panicked at")
            && text.contains("/openraft-")
    };
    let (error, log_directory) = failures
        .find(|(error, _)| !is_raft_panic(error.to_string()))
        .expect("Raft panicked in every schedule");
    let actual = error
        .downcast_ref::<Violation>()
        .map(|violation| violation.kind);
    assert_eq!(
        actual,
        Some(expected),
        "{error:#}; see {}",
        log_directory.display()
    );
    std::fs::remove_dir_all(log_directory).unwrap();
}

#[test]
fn checker_catches_an_acknowledgement_before_the_sync() {
    verify_bug_is_caught(
        "bug_acknowledge_before_sync",
        FaultKind::PowerLossAll,
        ViolationKind::LostSlot,
    );
}

#[test]
fn checker_catches_a_vote_from_an_old_disk() {
    verify_bug_is_caught(
        "bug_vote_from_old_disk",
        FaultKind::OldDiskInStaleQuorum,
        ViolationKind::MissingKey,
    );
}

#[test]
fn checker_catches_the_release_of_a_referenced_chunk() {
    verify_bug_is_caught(
        "bug_release_retained_chunks",
        FaultKind::KillNodes,
        ViolationKind::DestroyedRecord,
    );
}

#[test]
fn checker_catches_a_safe_verdict_for_an_undecodable_record() {
    verify_bug_is_caught(
        "bug_always_safe",
        FaultKind::UndecodableRecord,
        ViolationKind::WrongReport,
    );
}
