"""Searches the models' schedules for violations."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial

from tandem_model import replica_model, split_model
from tandem_model.scripted_schedules import SCRIPTS, run_script

MUTATIONS = (*split_model.MUTATIONS, *replica_model.MUTATIONS)
REPLICA_SCHEDULES_PER_SEED = 20  # They are much shorter than those of the commit protocol.

Schedule = Callable[[str, Counter[str]], str | None]


def list_schedules(seed: int, mutation: str) -> Iterator[Schedule]:
    """Return the schedules that can detect mutation, or all if it is empty."""
    for name, script in SCRIPTS.items():
        if mutation == name or (not mutation and seed % 10 == 0):
            yield partial(run_script, script, seed)
    if mutation not in replica_model.MUTATIONS:
        yield partial(split_model.run_seed, seed, split_model.select_features(seed, mutation))
    if mutation not in split_model.MUTATIONS:
        for index in range(REPLICA_SCHEDULES_PER_SEED):
            yield partial(replica_model.run_seed, seed * REPLICA_SCHEDULES_PER_SEED + index)


def find_violation(seeds: range, mutation: str, path_counts: Counter[str]) -> str | None:
    """Return the first violation. Raise an error if it does not depend on mutation."""
    for seed in seeds:
        for run_schedule in list_schedules(seed, mutation):
            if violation := run_schedule(mutation, path_counts):
                if mutation and (baseline := run_schedule("", Counter())):
                    raise AssertionError(f"seed {seed} fails without {mutation} too: {baseline}")
                return f"seed {seed}: {violation}"
    return None
