"""Keeps cases.txt, the scripts and the README's known issues consistent."""

import re
from pathlib import Path

DIRECTORY = Path(__file__).parent
CASES = [line.split() for line in (DIRECTORY / "cases.txt").read_text().splitlines()]


def test_each_case_has_a_state_and_a_script():
    assert CASES
    for state, _, script, *_ in CASES:
        assert state in ("open", "fixed")
        assert (DIRECTORY / script).is_file()


def test_known_issues_link_to_exactly_the_open_cases():
    known_issues = (DIRECTORY / "../../README.md").read_text()
    linked_scripts = set(re.findall(r"\(testing/faults/(\S+?\.py)\)", known_issues))
    assert linked_scripts == {script for state, _, script, *_ in CASES if state == "open"}
