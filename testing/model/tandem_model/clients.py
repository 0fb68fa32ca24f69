"""The client library, and the host of an exactly-once agent."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

from tandem_model.state import (
    CLOCK_SKEWS,
    INBOX,
    RETRY_WINDOW,
    Message,
    Read,
    Request,
    Transaction,
    TransactionId,
)

if TYPE_CHECKING:
    from tandem_model.cluster import Cluster


class Client:
    """The client library together with its stateless gateway."""

    def __init__(self, cluster: Cluster, client_id: int) -> None:
        self.cluster, self.client_id = cluster, client_id
        self.next_sequence = self.causal_timestamp = 0
        self.in_flight: dict[TransactionId, Transaction] = {}
        self.queued_requests: list[Request] = []
        self.senders_in_backoff: set[int] = set()

    def get_unfinished_requests(self) -> list[Request]:
        return [
            transaction.request for transaction in self.in_flight.values()
        ] + self.queued_requests

    def get_chain(self, sender: int) -> list[Transaction]:
        return [
            transaction
            for transaction in self.in_flight.values()
            if transaction.request.streams[0] == sender
        ]

    def submit_request(self, request: Request) -> None:
        self.queued_requests.append(request)
        self.send_queued_requests()

    def must_wait(self, request: Request) -> bool:
        """Return whether request and a predecessor check and write a stream besides the sender."""
        sender = request.streams[0]
        return any(
            checker.expected_values
            and checker.condition_stream in writer.streams
            and (checker.condition_stream != sender)
            for other in self.get_chain(sender)
            for checker, writer in ((request, other.request), (other.request, request))
        )

    def send_queued_requests(self) -> None:
        requests, self.queued_requests = self.queued_requests, []
        blocked_senders = set(self.senders_in_backoff)
        for request in requests:
            if request.streams[0] in blocked_senders or self.must_wait(request):
                blocked_senders.add(request.streams[0])
                self.queued_requests.append(request)
            else:
                self.start_transaction(request)

    def run_backoff_timers(self) -> None:
        self.senders_in_backoff = {
            sender
            for sender in sorted(self.senders_in_backoff)
            if self.cluster.random.random() < 0.5
        }
        self.send_queued_requests()

    def start_transaction(self, request: Request) -> None:
        chain = self.get_chain(request.streams[0])
        transaction = Transaction(
            (self.client_id, self.next_sequence),
            request,
            chain[-1].id if chain else None,
            self.cluster.time,
            self.causal_timestamp,
        )
        self.next_sequence += 1
        self.in_flight[transaction.id], self.cluster.start_steps[transaction.id] = (
            transaction,
            self.cluster.step,
        )
        self.send_prepares(transaction)
        if set(self.cluster.lost_streams) & set(request.streams):
            self.cluster.exempt_requests.add(request.id)

    def send_prepares(self, transaction: Transaction) -> None:
        if transaction.previous and transaction.previous not in self.in_flight:
            earlier_ids = [
                other.id
                for other in self.get_chain(transaction.request.streams[0])
                if other.id < transaction.id
            ]
            transaction = transaction._replace(
                previous=max(earlier_ids, default=None)
            )  # It is current in each transmission.
        for stream in transaction.request.streams:
            self.cluster.send_message(
                Message(stream, "prepare", transaction, next(iter(self.in_flight))[1])
            )

    def should_retry(self, request: Request) -> bool:
        """Return false if request times out instead."""
        return True

    def handle_result(self, kind: str, transaction: Transaction, value: Any) -> None:
        cluster, request, sender = self.cluster, transaction.request, transaction.request.streams[0]
        if kind == "expired":  # The sender's whole chain ends as unknown.
            cluster.early_expiry_count += request.id not in cluster.exempt_requests and (
                transaction.submit_time + RETRY_WINDOW >= cluster.time + max(CLOCK_SKEWS)
            )
            cluster.unordered_requests.update(
                self.in_flight.pop(other.id).request.id for other in self.get_chain(sender)
            )
            self.finish_request(kind, request, None)
            return self.send_queued_requests()
        is_retried = kind == "aborted" and self.should_retry(request)
        if kind in ("committed", "duplicate"):
            self.causal_timestamp = max(self.causal_timestamp, value[0])
            cluster.acknowledgements.append((cluster.step, request, value[1]))
            cluster.count_path(f"acknowledged as {kind}")
        elif not is_retried:
            cluster.failed_requests.add(request.id)
            cluster.failures += [(cluster.step, transaction, value)] if kind == "failed" else []
        is_cascade = kind == "aborted"
        successors = (
            [other for other in self.get_chain(sender) if other.id > transaction.id]
            if is_cascade
            else []
        )
        for other in (transaction, *successors):
            del self.in_flight[other.id]
        self.queued_requests[:0] = ([request] if is_retried else []) + [
            other.request for other in successors
        ]
        if not is_retried:
            self.finish_request(kind, request, value)
        elif cluster.random.random() < cluster.backoff_rate:
            self.senders_in_backoff.add(sender)
        self.send_queued_requests()

    def finish_request(self, kind: str, request: Request, value: Any) -> None:
        """Pass the result of request to the application."""


class AgentHost(Client):
    """Pipelines replies, which set the cursor "position" of INBOX to their input's index plus 1.

    With checks_epoch, the host first raises the cursor "epoch", and each reply expects that value.
    With checks_position, each reply expects its input's index in "position".
    """

    def __init__(self, cluster: Cluster, client_id: int) -> None:
        super().__init__(cluster, client_id)
        self.checks_epoch, self.checks_position = (
            "epoch" in cluster.agent_checks,
            "position" in cluster.agent_checks,
        )
        self.epoch = self.fenced_count = 0
        self.undeliverable_inputs: set[int] = set()
        self.restart_host()

    def restart_host(self) -> None:
        self.is_owner = not self.checks_epoch
        self.position_read: Read | None = None
        self.rewind_position(None)

    def rewind_position(self, next_input: int | None) -> None:
        self.next_input = next_input
        self.current_requests: set[int] = set()  # The results of other requests are obsolete.

    def submit_next_request(self) -> None:
        """Take the next step: claim the epoch, read the position, or reply."""
        if not self.is_owner:
            if not self.current_requests:
                self.submit_to_inbox((), {"epoch": self.epoch}, {"epoch": self.epoch + 1})
        elif self.position_read is None or self.position_read.cursors is None:
            self.position_read = self.position_read or self.cluster.create_read([INBOX])
            self.cluster.send_read(self.position_read)
        else:
            index = (
                self.position_read.cursors.get("position", 0)
                if self.next_input is None
                else self.next_input
            )
            self.next_input = index + 1
            expected_values = {
                name: self.epoch if name == "epoch" else index for name in self.cluster.agent_checks
            }
            receivers = (
                () if index in self.undeliverable_inputs else (self.cluster.get_receiver(index),)
            )
            self.submit_to_inbox(receivers, expected_values, {"position": index + 1})

    def submit_to_inbox(
        self,
        receivers: tuple[int, ...],
        expected_values: dict[str, int],
        new_cursors: dict[str, int],
    ) -> None:
        request = self.cluster.create_request(
            self, (INBOX, *receivers), False, INBOX, expected_values, new_cursors
        )
        self.current_requests.add(request.id)
        self.submit_request(request)

    def should_retry(self, request: Request) -> bool:
        return self.cluster.random.random() >= self.cluster.commit_timeout_rate

    def finish_request(self, kind: str, request: Request, value: Any) -> None:
        new_cursors = request.get_new_cursors(INBOX)
        if kind == "failed" and value.kind == "deleted":
            self.undeliverable_inputs.add(new_cursors["position"] - 1)
        if kind in (
            "expired",
            "aborted",
        ):  # The request has expired or timed out, so its input may be unanswered.
            self.cluster.failed_requests.update(other.id for other in self.queued_requests)
            self.queued_requests = []
            self.restart_host()
        elif request.id not in self.current_requests:
            return
        elif kind == "committed" and "epoch" in new_cursors:
            self.epoch, self.is_owner = new_cursors["epoch"], True
        elif kind == "failed" and value.name == "epoch":
            self.epoch, self.fenced_count = value.actual_value, self.fenced_count + self.is_owner
            self.cluster.count_path("agent host fenced", self.is_owner)
            self.restart_host()
        elif kind == "failed" and self.checks_position:
            self.rewind_position(
                value.actual_value if value.name == "position" else new_cursors["position"] - 1
            )
