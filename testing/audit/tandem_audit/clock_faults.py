"""Wrong wall clocks. The run's retention rule and key window are shorter than most offsets."""

from signal import SIGKILL

from .cluster import Node
from .fault_context import FaultContext
from .wall_clock import DAY_SECONDS, MAX_OFFSET_SECONDS

OFFSETS_SECONDS = (5, 7200, 3 * DAY_SECONDS, 3 * DAY_SECONDS, MAX_OFFSET_SECONDS)


async def correct_clocks(context: FaultContext) -> None:
    """Leaves time for checkpoints and retention passes, before and after the correction."""
    await context.sleep_between(7, 10)
    for node in context.cluster.members:
        node.clock.set_offset(0)
    await context.sleep_between(5, 7)


async def step_clocks(context: FaultContext, node: Node) -> None:
    """Steps any number of clocks, in both directions, while `node` is unreachable and after."""
    members, generator = context.cluster.members, context.generator
    for sign in generator.sample([-1, 1], 2):
        offset_seconds = sign * generator.choice(OFFSETS_SECONDS)
        async with context.make_unreachable(node):
            for member in generator.sample(members, generator.randint(1, len(members))):
                member.clock.set_offset(offset_seconds)
            await context.sleep_between(3, 5)
        await context.sleep_between(2, 4)
    await correct_clocks(context)


async def start_with_wrong_clocks(context: FaultContext, _: Node) -> None:
    members, generator = context.cluster.members, context.generator
    offset_seconds = generator.choice([-3, 3]) * DAY_SECONDS
    nodes = generator.sample(members, generator.choice([1, len(members) - 1, len(members)]))
    for node in nodes:
        await node.stop(SIGKILL)
    for node in nodes:
        node.clock.set_offset(offset_seconds)
        context.cluster.start_node(node)
    await correct_clocks(context)


async def suspend_all_nodes(context: FaultContext, _: Node) -> None:
    """As after a suspend, the wall clocks have advanced by days and the monotonic ones have not."""
    with context.pause_nodes(context.cluster.members):
        for node in context.cluster.members:
            node.clock.set_offset(3 * DAY_SECONDS)
        await context.sleep_between(0.2, 2)
    await correct_clocks(context)
