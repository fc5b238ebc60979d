"""The speeds of rented machines, as measured on 400 with one core each."""

from collections.abc import Iterator

import numpy as np

MACHINE_COUNT = 400
QUANTILES = [0, 0.1, 0.5, 0.9, 0.99, 1]
# By quantile: a machine's CPU time for equal rows over the median's, and the time that its host takes.
# Nothing below the 10th percentile of the first, or the median of the second, was measured.
CPU_TIME_RATIOS = [0.83, 0.83, 1, 1.2, 1.6, 2.1]
STOLEN_FRACTIONS = [0, 0.01, 0.05, 0.17, 0.3, 0.5]
PERIOD_CORRELATION = 0.6


def iterate_speeds(worker_count: int, seed: int) -> Iterator[list[float]]:
    """Yield the workers' speeds in each period, as fractions of the highest possible one.

    The workers stand for evenly spaced ranks of `MACHINE_COUNT` machines, and one of them for the slowest.
    """
    rng = np.random.default_rng(seed)
    scores = rng.normal(size=worker_count)
    ranks = np.arange(worker_count) * MACHINE_COUNT // worker_count
    while True:
        cpu_time_ratios = np.interp(rng.random(MACHINE_COUNT), QUANTILES, CPU_TIME_RATIOS)
        stolen_fractions = np.interp(rng.random(MACHINE_COUNT), QUANTILES, STOLEN_FRACTIONS)
        speeds = np.sort((1 - stolen_fractions) * CPU_TIME_RATIOS[0] / cpu_time_ratios)
        yield speeds[ranks][np.argsort(np.argsort(scores))].tolist()
        scores = rng.normal(PERIOD_CORRELATION * scores, np.sqrt(1 - PERIOD_CORRELATION**2))
