"""Decides whether the client moves to a node that its gateway names."""

from collections.abc import Callable

# A client that cannot reach the advertised addresses would lose a second with every move.
_MAX_DELAY_SECONDS = 600
# A client with a placement key is slower anywhere else, so it tries again sooner at first.
_FIRST_KEYED_DELAY_SECONDS = 10
_DELAY_FACTOR = 4


class GatewayMoves:
    def __init__(self, get_time: Callable[[], float], has_placement_key: bool) -> None:
        self._get_time = get_time
        self._first_delay = _FIRST_KEYED_DELAY_SECONDS if has_placement_key else _MAX_DELAY_SECONDS
        self._delay = self._first_delay
        self._next_move_time = get_time()
        # Set from the start of a move until the destination's handshake ends.
        self._is_moving = False

    def try_start_move(self) -> bool:
        """Returns whether the client may move now.

        It may not during another move, because two nodes can each take the other for the leader
        of its key.
        """
        if self._is_moving or self._get_time() < self._next_move_time:
            return False
        self._is_moving = True
        return True

    def on_connected(self) -> None:
        if self._is_moving:
            self._is_moving = False
            self._delay = self._first_delay

    def on_connection_failed(self) -> None:
        if self._is_moving:
            self._is_moving = False
            self._next_move_time = self._get_time() + self._delay
            self._delay = min(_DELAY_FACTOR * self._delay, _MAX_DELAY_SECONDS)

    def suspend_moves(self) -> None:
        """Refuses all moves for the longest delay."""
        self._next_move_time = self._get_time() + _MAX_DELAY_SECONDS
