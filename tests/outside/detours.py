"""Two rivals lose each other's datagrams, in both directions or in one, with a way round or with none.

In each copy of the mesh, the links ab and cd share the air because a hears c. With a way round, w joins c to b.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import product

from .directed import BASE_ONLY, enter
from .hard_air import intrude, rivals
from .history import LEVER_S
from .silences import rivals_with, with_a_way_round
from .stage import Run, Stage

RUNS: list[Run] = []
on = partial(enter, RUNS)

SETTLE_S = 6
ANSWER_S = 5
WAYS = {"both ways": ("ac", "ca"), "from the running stream's guard": ("ac",), "to it": ("ca",)}
SHORT_S, LONG_S = (1, 3, 8), (30, 45, 90)
TINY = [(100, 50.0)]

Story = Callable[[Stage, int, Callable[[], Awaitable[None]]], Awaitable[None]]
"""Plays in the copy with this number. The last argument plays one loss."""


async def in_each_loss(stage: Stage, spans_s: tuple[float, ...], story: Story) -> None:
    """Each length of loss and each direction has a copy of its own."""

    async def lose(n: int, seconds: float, ways: tuple[str, ...]) -> None:
        async with stage.saboteur.losing(*((f"{sender}{n}", f"{to}{n}") for sender, to in ways)):
            await asyncio.sleep(seconds)

    losses = enumerate(product(spans_s, WAYS.values()))
    await asyncio.gather(*(story(stage, n, partial(lose, n, *loss)) for n, loss in losses))


async def only_the_start_that_fits_is_admitted(stage: Stage, n: int, lose: Callable[[], Awaitable[None]]) -> None:
    """Starts that do not fit keep coming throughout. The one that fits is admitted within 5 s."""
    running = await stage.admit(f"running{n}", f"a{n}", f"b{n}", BASE_ONLY)
    await asyncio.sleep(SETTLE_S)
    with stage.expecting([running], "active"):
        loss = asyncio.ensure_future(lose())
        await asyncio.sleep(0.15)
        large = await stage.start(f"large{n}", f"c{n}", f"d{n}", BASE_ONLY, priority=5)
        stage.observe(large is None, f"large{n} was admitted to a full group")
        with stage.within(ANSWER_S, f"the admission of small{n}"):
            await stage.admit(f"small{n}", f"c{n}", f"d{n}", TINY)
        await intrude(stage, f"c{n}", f"d{n}", loss)


async def no_start_is_squeezed_in(stage: Stage, n: int, lose: Callable[[], Awaitable[None]]) -> None:
    running = await stage.admit(f"running{n}", f"a{n}", f"b{n}", BASE_ONLY)
    await asyncio.sleep(SETTLE_S)
    with stage.expecting([running], "active"):
        await intrude(stage, f"c{n}", f"d{n}", lose(), after_s=0.15)
    await stage.admit(f"small{n}", f"c{n}", f"d{n}", TINY)


async def a_fade_preempts_the_lower_rank(stage: Stage, n: int, lose: Callable[[], Awaitable[None]]) -> None:
    """The link of the higher rank fades as the loss begins, so the other guard must learn of that by the way round."""
    high = await stage.admit(f"high{n}", f"a{n}", f"b{n}", BASE_ONLY, priority=5)
    low = await stage.admit(f"low{n}", f"c{n}", f"d{n}", BASE_ONLY)
    await asyncio.sleep(SETTLE_S)
    with stage.expecting([high], "active"):
        loss = asyncio.ensure_future(lose())
        await asyncio.sleep(0.1)
        async with stage.saboteur.faded(f"a{n}", f"b{n}", 0.5):
            await asyncio.sleep(LEVER_S + 2)
            with stage.expecting([low], "preempted"):
                await asyncio.gather(loss, asyncio.sleep(3))
        await stage.expect_active([low], after_s=10)


@on(with_a_way_round(rivals(9)))
async def starts_in_short_losses_with_a_way_round(stage: Stage) -> None:
    await in_each_loss(stage, SHORT_S, only_the_start_that_fits_is_admitted)


@on(with_a_way_round(rivals(9)))
async def starts_in_long_losses_with_a_way_round(stage: Stage) -> None:
    await in_each_loss(stage, LONG_S, only_the_start_that_fits_is_admitted)


@on(with_a_way_round(rivals_with(9, a=1.25, c=1.25)))
async def fades_in_losses_with_a_way_round(stage: Stage) -> None:
    await in_each_loss(stage, (1, 8, 90), a_fade_preempts_the_lower_rank)


@on(rivals(9))
async def starts_in_losses_with_no_way_round(stage: Stage) -> None:
    await in_each_loss(stage, (1, 8, 30), no_start_is_squeezed_in)
