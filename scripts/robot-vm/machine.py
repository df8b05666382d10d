"""The guest in QEMU."""

import argparse
import base64
import os
import random
import shutil
import socket
import subprocess
from pathlib import Path

from common import GUEST_REGISTRY_HOST, MEBIBYTE, PROXY_PORT, run_command
from disk import VolatileDisk

# Name: (mkfs command, mount options).
FILESYSTEMS = {
    "ext4-ordered": ("mkfs.ext4 -q -F -b 4096 -i 8192 -E lazy_itable_init=0", "-t ext4 -o data=ordered"),
    "ext4-writeback": ("mkfs.ext4 -q -F -b 4096 -i 8192 -E lazy_itable_init=0", "-t ext4 -o data=writeback,noauto_da_alloc"),
    "xfs": ("mkfs.xfs -q -f", "-t xfs"),
    "btrfs": ("mkfs.btrfs -q -f", "-t btrfs"),
    "f2fs": ("mkfs.f2fs -q -f", "-t f2fs"),
}


class Machine:
    """A guest with a disposable root disk, a read-only /payload and a persistent /data on a VolatileDisk."""

    def __init__(self, directory: Path, arguments: argparse.Namespace, ca_path: Path) -> None:
        self.directory, self.arguments = directory, arguments
        self.process: subprocess.Popen[bytes] | None = None
        self.console_path = directory / "console.log"
        payload = directory / "payload"
        payload.mkdir()
        shutil.copy(ca_path, payload)
        shutil.copy(arguments.binary, payload / "wisp")
        run_command("mkfs.ext4", "-q", "-d", payload, directory / "payload.img", "512M")
        shutil.rmtree(payload)
        self.image_path = directory / "data.img"
        self.format_disk()
        self.disk = VolatileDisk(self.image_path, directory / "nbd.sock", arguments.ignore_flushes)
        self.listener = socket.create_server(str(directory / "command.sock"), family=socket.AF_UNIX)
        self.listener.settimeout(30)

    def format_disk(self) -> None:
        with open(self.image_path, "wb") as file:
            file.truncate(self.arguments.disk_mib * MEBIBYTE)
        run_command(*FILESYSTEMS[self.arguments.filesystem][0].split(), self.image_path)

    def boot_guest(self, uses_systemd: bool, token: str) -> None:
        parameters = ["console=ttyS0", "quiet", "panic=-1", "mitigations=off", "net.ifnames=0", "cryptomgr.notests",
                      "apparmor=0", "tsc=reliable", "highres=off",  # Emulated timers would take over half of the CPU time.
                      "guest_init=" + ("/lib/systemd/systemd" if uses_systemd else "/usr/local/sbin/minimal-init")]
        parameters += ["systemd.unified_cgroup_hierarchy=0"] if self.arguments.cgroup_v1 else []
        source = self.arguments.vm_directory
        forward = f"guestfwd=tcp:{GUEST_REGISTRY_HOST}:7443-cmd:busybox nc 127.0.0.1 {PROXY_PORT}"
        self.disk.start_server()
        self.process = subprocess.Popen([
            "qemu-system-x86_64", "-accel", "tcg", "-cpu", "Nehalem", "-smp", str(self.arguments.cpu_count),
            "-m", str(self.arguments.memory_mib), "-nodefaults", "-display", "none", "-no-reboot",
            "-kernel", source / "vmlinuz", "-initrd", source / "initramfs", "-append", " ".join(parameters),
            "-serial", f"file:{self.console_path}",
            "-drive", f"file={source}/root.img,format=raw,if=virtio,snapshot=on",
            "-drive", f"file={self.directory}/payload.img,format=raw,if=virtio,readonly=on",
            "-drive", f"file=nbd+unix://?socket={self.disk.socket_path},format=raw,if=virtio,cache=writeback",
            "-nic", f"user,model=virtio-net-pci,restrict=on,ipv6=off,{forward}",
            "-device", "virtio-serial-pci", "-device", "virtserialport,chardev=command,nr=1",
            "-chardev", f"socket,id=command,path={self.directory}/command.sock",
        ], stdin=subprocess.DEVNULL, env={**os.environ, "TMPDIR": str(self.directory)})
        self.connection, _ = self.listener.accept()
        self.connection.settimeout(self.arguments.timeout)
        self.reader = self.connection.makefile("r")
        if self.reader.readline() != "started\n":
            raise RuntimeError(f"the guest did not start: {self.read_console()[-2000:]}")
        exit_code, output = self.run_script(f"""set -e
            mount {FILESYSTEMS[self.arguments.filesystem][1]} /dev/vdc /data
            mkdir -p /etc/wisp; echo '{token}' >/etc/wisp/site.token
            printf '%s\\n' 'data_dir = "/data/wisp"' 'registry = ["https://{GUEST_REGISTRY_HOST}:7443"]' \\
              'ca_file = "/payload/ca.pem"' 'token_file = "site.token"' >/etc/wisp/wisp.toml""")
        if exit_code != 0:
            raise RuntimeError(f"cannot mount the data disk: {output} {self.read_console()[-2000:]}")

    def run_script(self, script: str) -> tuple[int, str]:
        """Run script with bash in the guest. Return its exit code and its combined output."""
        self.connection.sendall(base64.b64encode(script.encode()) + b"\n")
        exit_code, _, output = self.reader.readline().partition(" ")
        return int(exit_code), base64.b64decode(output).decode(errors="replace")

    def read_console(self) -> str:
        return self.console_path.read_text(errors="replace")

    def cut_power(self, generator: random.Random) -> int:
        self.disk.is_cut.set()
        self.kill_guest()
        return self.disk.drop_unflushed_blocks(generator)

    def kill_guest(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
