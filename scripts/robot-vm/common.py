"""Constants and helpers of the virtual robot."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

BLOCK_SIZE = 4096
MEBIBYTE = 1 << 20
REGISTRY_PORT, PROXY_PORT = 25443, 25445
GUEST_REGISTRY_HOST = "10.0.2.100"  # An address inside QEMU's restricted user network.
REFERENCE = "app:stable"


def run_command(*arguments: object, **options: Any) -> str:
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True, **options)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr[-2000:]}")
    return result.stdout


def write_file(path: Path, text: str, mode: int = 0o644) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    path.chmod(mode)


def wait_until(predicate: Callable[[], object], timeout: float, description: str) -> None:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout} s for {description}")
        time.sleep(0.01)
