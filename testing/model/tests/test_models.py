from collections import Counter

import pytest
from tandem_model.search import MUTATIONS, find_violation

# Where the search for a rare counterexample starts. `python3 -m tandem_model --mutation NAME` finds
# the seed again after a change of the schedules.
FIRST_SEEDS = {
    "child_drops_client_watermark": 20,
    "new_leader_serves_after_split": 48,
    "child_drops_recovery_count": 15,
    "child_drops_epoch": 17,
    "publish_behind_unlogged_outcome": 214,
}


def test_rules_hold_on_every_path() -> None:
    path_counts: Counter[str] = Counter()

    assert find_violation(range(24), "", path_counts) is None
    assert (+path_counts).keys() >= {
        "both sides withheld votes",
        "coordinator aborted alone",
        "participant released",
        "proposal above the clock",
        "record waited for the outcome before it",
        "successor aborted alone",
        "split: answer from an inherited result",
        "split: committed by a later leader",
        "split: drain timed out",
        "split: flag of another map ignored",
        "split: parent reinstated by a recovery",
        "split: withheld vote released",
        "disk from before a split",
        "empty children created",
        "proof from after SPLIT not inherited",
        "two splits skipped",
    }


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_removal_of_a_rule_is_detected(mutation: str) -> None:
    first_seed = FIRST_SEEDS.get(mutation, 0)

    assert find_violation(range(first_seed, max(100, first_seed + 1)), mutation, Counter())
