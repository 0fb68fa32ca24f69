from collections.abc import Awaitable

import pytest

from tandemlog import ErrorCode, TandemError


async def assert_error(
    operation: Awaitable[object], code: ErrorCode, is_outcome_known: bool = True
) -> TandemError:
    with pytest.raises(TandemError) as raised:
        await operation
    assert (raised.value.code, raised.value.is_outcome_known) == (code, is_outcome_known)
    return raised.value
