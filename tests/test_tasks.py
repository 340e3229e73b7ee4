"""No long task ends unnoticed."""

import asyncio

import pytest
import uvloop

from airfare.tasks import on_unexpected_error, running_tasks, start_task


class Panic(BaseException):
    pass


async def fail_with(error):
    await asyncio.sleep(0)
    raise error


async def await_what_another_cancels():
    future = asyncio.get_running_loop().create_future()
    asyncio.get_running_loop().call_soon(future.cancel)
    await future


def errors_of(*works):
    async def run():
        on_unexpected_error(errors.append)
        async with running_tasks(*works):
            await asyncio.sleep(0.01)

    errors = []
    uvloop.run(run())
    return errors


def test_a_tasks_error_is_reported_while_the_task_is_still_referred_to():
    error = KeyError("lost")
    assert errors_of(fail_with(error)) == [error]


@pytest.mark.parametrize("work", [lambda: fail_with(Panic()), await_what_another_cancels])
def test_a_panic_or_a_stray_cancellation_is_reported_as_an_error_that_names_the_task(work):
    (error,) = errors_of(coroutine := work())
    assert isinstance(error, RuntimeError) and coroutine.__name__ in str(error)


def test_a_task_may_return_or_be_cancelled():
    async def cancel_another():
        start_task(asyncio.sleep(60)).cancel()

    assert errors_of(asyncio.sleep(0), asyncio.sleep(60), cancel_another()) == []
