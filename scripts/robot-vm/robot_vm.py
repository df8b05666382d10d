#!/usr/bin/env -S python3 -B
"""Run Wisp on a Debian kernel in QEMU, and cut the power of that virtual machine during updates.

    robot_vm.py prepare    VM_DIRECTORY [--kernel-suite bullseye]
    robot_vm.py check      VM_DIRECTORY WISP_BINARY [--cgroup-v1]
    robot_vm.py power-loss VM_DIRECTORY WISP_BINARY [--filesystem ext4-ordered] [--cut-count 20] [--seed 1]

Requires root on an amd64 Debian host with: qemu-system-x86 mmdebstrap busybox-static cpio kmod iproute2 e2fsprogs,
and the mkfs program of the tested filesystem. Nothing is installed on the host. QEMU uses software emulation.
Every command except "prepare" runs in a new network namespace that has only a loopback interface.

The guest's data disk is an NBD export with a volatile write cache. At a power cut, each 4 KiB block written since the
last flush reverts to one of its contents since that flush. --ignore-flushes is the negative control: it must fail.
"""

import argparse
import contextlib
import ctypes
import shutil
import sys
import tempfile
from pathlib import Path

from common import MEBIBYTE, run_command
from guest_image import prepare_machine
from machine import FILESYSTEMS, Machine
from power_loss import PowerLossTest
from registry import Registry, Uplink
from runtimes import check_runtimes


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    for name in ("prepare", "check", "power-loss"):
        command = commands.add_parser(name)
        command.add_argument("vm_directory", type=resolve_path, help="directory of the kernel and the root disk")
        if name == "prepare":
            command.add_argument("--kernel-suite", default="bullseye", help="bullseye has Linux 5.10, bookworm has 6.1")
            continue
        command.add_argument("binary", type=resolve_path, help="static amd64 wisp binary")
        if name == "power-loss":
            command.add_argument("--cut-count", type=int, default=20)
            command.add_argument("--wipe-probability", type=float, default=0.15, help="share of updates that start with an empty disk")
        command.add_argument("--filesystem", choices=FILESYSTEMS, default="ext4-ordered")
        command.add_argument("--cgroup-v1", action="store_true", help="use the hybrid cgroup hierarchy under systemd")
        command.add_argument("--ignore-flushes", action="store_true", help="negative control: flushes persist nothing")
        command.add_argument("--static-mib", type=int, default=0, help="size of a constant file; from 64, Docker gets thin layers, not bases")
        command.add_argument("--keep-files", action="store_true", help="keep the logs and the data disk")
        for option, default in (("seed", 1), ("cpu-count", 1), ("memory-mib", 1024), ("disk-mib", 1024), ("timeout", 480)):
            command.add_argument(f"--{option}", type=int, default=default)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "prepare":
        prepare_machine(arguments)
        return 0
    clone_new_network = 0x40000000
    if ctypes.CDLL(None, use_errno=True).unshare(clone_new_network) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    run_command("ip", "link", "set", "lo", "up")
    directory = Path(tempfile.mkdtemp(prefix="run-", dir=arguments.vm_directory))
    with contextlib.ExitStack() as cleanup:
        if arguments.keep_files:
            print(f"keeping files in {directory}", file=sys.stderr)
        else:
            cleanup.callback(shutil.rmtree, directory)
        registry = Registry(directory, arguments.binary, arguments.seed, arguments.static_mib * MEBIBYTE)
        cleanup.callback(registry.process.wait)
        cleanup.callback(registry.process.kill)
        uplink, machine = Uplink(), Machine(directory, arguments, registry.credentials / "ca.pem")
        cleanup.callback(machine.kill_guest)
        try:
            if arguments.command == "check":
                has_passed = check_runtimes(registry, machine)
            else:
                has_passed = PowerLossTest(arguments, registry, machine, uplink).run_cycles()
        except TimeoutError:
            print(machine.read_console()[-4000:], file=sys.stderr)
            raise
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
