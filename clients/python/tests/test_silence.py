import asyncio

import pytest

from fake_gateway import wait_until
from tandemlog._silence import SilenceDetector

TICK_SECONDS = 0.1


def answer_after(detector: SilenceDetector, *tick_counts: int) -> None:
    for tick_count in tick_counts:
        for _ in range(tick_count):
            detector.on_tick()
        detector.on_data()


def test_shortens_the_limit_once_a_connection_is_two_timeouts_old():
    detector = SilenceDetector(TICK_SECONDS)
    answer_after(detector, *[1] * 19)
    assert detector.get_tick_limit(0) == 10
    answer_after(detector, 3)
    assert detector.get_tick_limit(0) == 6


def test_allows_the_full_timeout_for_30_seconds_after_a_late_answer():
    detector = SilenceDetector(TICK_SECONDS)
    answer_after(detector, *[2] * 20, 4, *[1] * 299)
    assert detector.get_tick_limit(0) == 10
    answer_after(detector, 2)
    assert detector.get_tick_limit(0) == 6


@pytest.mark.parametrize(("timeout_count", "expected"), [(1, 10), (2, 20), (6, 80), (99, 80)])
def test_raises_the_limit_after_consecutive_timeouts(timeout_count, expected):
    detector = SilenceDetector(TICK_SECONDS)
    answer_after(detector, *[2] * 20)
    assert detector.get_tick_limit(timeout_count) == expected


async def test_leaves_a_punctual_gateway_before_the_full_timeout(cluster, create_client, caplog):
    caplog.set_level("DEBUG", "tandemlog")
    client = await create_client(silence_timeout=0.5)
    # The ticks share this event loop, so these sleeps last at least as many ticks on any machine.
    for _ in range(30):
        await asyncio.sleep(0.05)
    cluster.gateway.is_silent = True
    await wait_until(lambda: client.statistics.reconnects == 1)
    assert "no answer for 0.3 s" in caplog.text


@pytest.mark.parametrize(("timeout_count", "expected"), [(1, 6), (8, 6), (9, 10), (10, 20)])
def test_dials_the_nodes_of_a_silent_zone_without_longer_timeouts(timeout_count, expected):
    assert SilenceDetector(TICK_SECONDS, 32).get_tick_limit(timeout_count) == expected
