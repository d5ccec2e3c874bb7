"""Marks the test of a bug in docs/known-issues.md.

Only a failed check_promise() counts as the expected failure. Any other error fails the test. In
C++, EXPECT_NONFATAL_FAILURE around the one expectation has the same effect.
"""

import pytest


class BrokenPromiseError(Exception):
    pass


def check_promise(condition, description):
    if not condition:
        raise BrokenPromiseError(description)


def mark_known_bug(bug_id, depends_on_race=False):
    """Unless `depends_on_race`, the test fails once the bug no longer shows."""
    return pytest.mark.xfail(reason=bug_id, raises=BrokenPromiseError, strict=not depends_on_race)
