"""Locates the external programs that some tests need. `scripts/test` installs them where it can."""

import os
import shutil
from pathlib import Path

import pytest


def require_program(name: str) -> str:
    """Return the path of `name`: a program on the PATH, or an absolute file name.

    If it is missing, the calling test is skipped, or with CI=true fails.
    """
    if path := name if Path(name).is_absolute() and Path(name).exists() else shutil.which(name):
        return path
    if os.environ.get("CI") == "true":
        pytest.fail(f"{name} is not installed")
    pytest.skip(f"{name} is not installed")
