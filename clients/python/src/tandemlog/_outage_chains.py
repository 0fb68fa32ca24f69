"""The chains that wait for an outage, indexed so that no step visits all their transactions."""

import heapq

from ._chain import UNSENT, PendingCommit, SenderChain


class OutageChains:
    def __init__(self) -> None:
        # What their transactions are charged against the submission buffer.
        self.buffer_bytes = 0
        self._bytes_by_chain: dict[SenderChain, int] = {}
        # Negated ordinals of tails. An entry is valid while `_chains_by_tail` has its ordinal.
        self._tail_heap: list[int] = []
        self._chains_by_tail: dict[int, SenderChain] = {}
        self._tails_by_chain: dict[SenderChain, int] = {}

    def add_chain(self, chain: SenderChain) -> None:
        self.remove_chain(chain)
        self._bytes_by_chain[chain] = chain.buffer_bytes
        self.buffer_bytes += chain.buffer_bytes
        if chain.tail:
            self._tails_by_chain[chain] = chain.tail.ordinal
            self._chains_by_tail[chain.tail.ordinal] = chain
            heapq.heappush(self._tail_heap, -chain.tail.ordinal)
        if len(self._tail_heap) > 2 * len(self._chains_by_tail):
            self._tail_heap = sorted(-ordinal for ordinal in self._chains_by_tail)

    def remove_chain(self, chain: SenderChain) -> None:
        self.buffer_bytes -= self._bytes_by_chain.pop(chain, 0)
        if chain in self._tails_by_chain:
            del self._chains_by_tail[self._tails_by_chain.pop(chain)]

    def update_chain(self, chain: SenderChain) -> None:
        """Must follow each change of a chain's transactions."""
        if chain in self._bytes_by_chain:
            self.add_chain(chain)

    def list_newest_unsent(self, excess_bytes: int) -> list[PendingCommit]:
        """Returns the newest unsent transactions that free `excess_bytes`, oldest first.

        The oldest unsent one is never among them.
        """
        selected: list[PendingCommit] = []
        # The predecessors of the selected transactions, and the newest tail that is not selected.
        candidates: list[tuple[int, PendingCommit]] = []
        visited_ordinals: set[int] = set()
        if excess_bytes > 0:
            self._take_next_tail(candidates, visited_ordinals)
        while excess_bytes > 0 and candidates:
            _, commit = heapq.heappop(candidates)
            if commit.next is None:
                self._take_next_tail(candidates, visited_ordinals)
            if commit.previous and commit.previous.state == UNSENT:
                heapq.heappush(candidates, (-commit.previous.ordinal, commit.previous))
            if candidates:
                selected.append(commit)
                excess_bytes -= commit.buffer_bytes
        for ordinal in visited_ordinals:
            heapq.heappush(self._tail_heap, -ordinal)
        return selected[::-1]

    def _take_next_tail(
        self, candidates: list[tuple[int, PendingCommit]], visited_ordinals: set[int]
    ) -> None:
        while self._tail_heap:
            ordinal = -heapq.heappop(self._tail_heap)
            chain = self._chains_by_tail.get(ordinal)
            if chain and chain.tail and ordinal not in visited_ordinals:
                visited_ordinals.add(ordinal)
                if chain.tail.state == UNSENT:
                    heapq.heappush(candidates, (-ordinal, chain.tail))
                    return
