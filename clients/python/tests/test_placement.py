"""Placement keys: the setting, and the pacing of moves."""

import pytest

from tandemlog._moves import GatewayMoves
from tandemlog.settings import Settings


@pytest.mark.parametrize("key", ["", "{k1}", "a\n", "x" * 254, "\ud800"])
def test_refuses_a_key_that_no_stream_name_can_have(key):
    with pytest.raises(ValueError, match="placement_key"):
        Settings(placement_key=key)


def test_starts_no_move_during_another():
    moves = GatewayMoves(lambda: 0, True)
    assert moves.try_start_move()
    assert not moves.try_start_move()
    moves.on_connected()
    assert moves.try_start_move()


@pytest.mark.parametrize(
    ("has_key", "expected_times"), [(True, [0, 10, 50, 210, 810]), (False, [0, 600, 1200])]
)
def test_failed_moves_become_rare(has_key, expected_times):
    times = [0]
    moves = GatewayMoves(lambda: times[0], has_key)
    move_times = []
    for seconds in range(1300):
        times[0] = seconds
        if moves.try_start_move():
            move_times.append(seconds)
            moves.on_connection_failed()
    assert move_times == expected_times
