"""Injects faults into a loaded cluster of real processes, and checks what clients saw against the promises.

It uses only the public interface and the kernel's figures. Run `scripts/check-faults --help`.
"""
