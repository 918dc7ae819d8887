"""No accepted value of a search option ends a node."""

import pytest

from tests.cluster.jobs import STRATEGIES, draw_sample_edges


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize(
    "options",
    [
        *({"search_memory_limit": limit} for limit in (1, 4, 1025, 2**64 - 1)),
        *({"scc_gather_limit": limit} for limit in (1, 2**64 - 1)),
    ],
    ids=str,
)
def test_extreme_limit_gives_the_exact_answer(jobs, strategy, options):
    jobs.check_graph(draw_sample_edges(), strategy=strategy, **options)
