from harness.cpu_waits import CpuWaits


def test_only_waits_for_a_cpu_are_excused():
    cpu_waits = CpuWaits(list)
    cpu_waits.intervals = [(0, 2), (4, 5), (3, 6), (8, 8), (9, 12), (20, 21)]
    assert cpu_waits.compute_unblocked_seconds(1, 10) == 4
