"""Checks P8: what the nodes of a minority did with the commits that only they received."""

from collections.abc import Iterator

from .history import FAILED, UNKNOWN, Fault, History, Submission
from .log_model import LogModel, Violation

REFUSAL_DELAY_SECONDS = 2
"""P8's limit."""
HEAL_MARGIN_SECONDS = 1
"""A frame that is sent just before a partition heals may be handled after it."""


def iterate_minorities(history: History) -> Iterator[tuple[Fault, list[Submission]]]:
    """Yields each minority fault, with the submissions that were sent to no other node."""
    for fault in history.faults:
        if fault.name == "minority":
            submissions = [
                each
                for each in history.submissions
                if each.transmissions
                and all(address in fault.addresses for _, address, _ in each.transmissions)
            ]
            yield fault, submissions


def is_acknowledged_in_fault(submission: Submission, fault: Fault) -> bool:
    return (
        submission.status not in (FAILED, UNKNOWN)
        and fault.start_time < submission.transmissions[0][0]
        and submission.result_time < fault.end_time
    )


def is_sent_after_limit(submission: Submission, fault: Fault) -> bool:
    return (
        fault.start_time + REFUSAL_DELAY_SECONDS < submission.transmissions[0][0]
        and submission.transmissions[-1][0] < fault.end_time - HEAL_MARGIN_SECONDS
    )


def check_minorities(history: History, model: LogModel) -> Iterator[Violation]:
    for fault, submissions in iterate_minorities(history):
        for submission in submissions:
            # Two nodes can be a partition's majority, and commit until they notice the cut.
            if len(fault.addresses) == 1 and is_acknowledged_in_fault(submission, fault):
                yield "P8.minority", f"{fault} acknowledged {submission}"
            is_written = submission.transaction_id in model.transactions
            if is_sent_after_limit(submission, fault) and is_written:
                yield "P8.refusal", f"{fault} accepted {submission}"


def describe_minorities(history: History) -> Iterator[str]:
    """Yields a line for each minority fault, which shows how many commits the rules examined."""
    for fault, submissions in iterate_minorities(history):
        late = [each for each in submissions if is_sent_after_limit(each, fault)]
        delays = [
            each.result_time - fault.start_time
            for each in submissions
            if is_acknowledged_in_fault(each, fault)
        ]
        yield (
            f"minority {','.join(fault.addresses)} for {fault.end_time - fault.start_time:.1f} s: "
            + (f"last acknowledgement at {max(delays):.2f} s" if delays else "no acknowledgement")
            + f"; of {len(late)} commits after {REFUSAL_DELAY_SECONDS} s, "
            f"{sum(each.status == FAILED for each in late)} were refused"
        )
