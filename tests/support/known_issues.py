"""Marks the tests of open bugs, which docs/known-issues.md lists."""

import pytest


class KnownIssueError(Exception):
    """The program has shown the bug that a test is about."""


# Any other exception is a failure, and so is a pass: remove the mark with the bug.
known_issue = pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="an open bug")


def check_behavior(is_correct: bool, observation: object) -> None:
    """The final check of a test that is marked with `known_issue`. Its set-up uses `assert`."""
    if not is_correct:
        raise KnownIssueError(observation)
