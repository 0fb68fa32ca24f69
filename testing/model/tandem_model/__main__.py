"""Checks the rules of a partition split, or that the removal of a rule is detected."""

import argparse
import sys
from collections import Counter

from tandem_model.search import MUTATIONS, find_violation


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tandem_model", description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=1000)
    parser.add_argument("--mutation", choices=MUTATIONS, help="the rule to remove")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    path_counts: Counter[str] = Counter()
    violation = find_violation(seeds, arguments.mutation or "", path_counts)
    if arguments.mutation:
        print(f"{arguments.mutation}: {violation or 'NOT DETECTED'}")
        return int(violation is None)
    for path, count in sorted(path_counts.items()):
        print(f"{count:9} {path}")
    print(violation or "no violation")
    return int(violation is not None)


sys.exit(main())
