"""Builds the kernel, initramfs and root disk of the guest from Debian's packages."""

import argparse
import json
import re
import shutil
import tempfile
from pathlib import Path

from common import run_command, write_file

BOOT_MODULES = ["virtio_pci", "virtio_blk", "virtio_console", "virtio_net", "crc32c_generic", "ext4"]
OPTIONAL_MODULES = ["overlay", "loop", "xfs", "btrfs", "f2fs", "crc32_generic", "fuse", "autofs4"]
GUEST_PACKAGES = "systemd,systemd-sysv,dbus,kmod,iproute2,busybox-static,attr,e2fsprogs,procps,runc,containerd,docker.io,podman"

INITRAMFS_INIT = """#!/bin/busybox sh
for module in /modules/*; do /bin/busybox insmod $module; done
/bin/busybox mount -t devtmpfs devtmpfs /dev
until /bin/busybox mount -t ext4 -o noatime /dev/vda /root; do /bin/busybox sleep 0.1; done
/bin/busybox mount --move /dev /root/dev
exec /bin/busybox switch_root /root $guest_init
"""
MINIMAL_INIT = """#!/bin/busybox sh
mount -t proc proc /proc; mount -t sysfs sysfs /sys; mount -t tmpfs tmpfs /run; mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount --make-rshared /
ln -s /proc/self/fd /dev/fd # runc executes itself through /dev/fd.
modprobe overlay
exec /usr/local/sbin/serve-commands
"""
# Each request is a line with a base64 script. Each response is a line with the exit code and the base64 output.
COMMAND_SERVER = """#!/bin/busybox sh
export PATH=/payload:/usr/sbin:/usr/bin:/bin HOME=/root
hostname robot; ip link set lo up; ip address add 10.0.2.15/24 dev eth0; ip link set eth0 up
mount -t ext4 -o ro /dev/vdb /payload
exec 3<>$(ls /dev/vport*p1)
echo started >&3
while read -r request <&3; do
  echo "$request" | base64 -d >/run/request
  rm -f /run/response
  /bin/bash /run/request </dev/null >/run/response 2>&1 3>&-
  echo "$? $(base64 /run/response | tr -d '\\n')" >&3
done
"""
COMMAND_SERVER_UNIT = """[Service]
ExecStart=/usr/local/sbin/serve-commands
[Install]
WantedBy=multi-user.target
"""


def get_debian_mirror() -> str:
    targets = run_command("apt-get", "indextargets", "--format", "$(REPO_URI)", "Origin: Debian", "Label: Debian")
    return targets.split()[0]


def download_kernel(directory: Path, suite: str) -> str:
    """Extract the lowest-numbered amd64 kernel package of suite into directory/kernel and return its release."""
    for name in ("lists/partial", "cache/archives/partial", "empty"):
        (directory / name).mkdir(parents=True)
    keyring = "/usr/share/keyrings/debian-archive-keyring.gpg"
    write_file(directory / "sources.list", f"deb [signed-by={keyring}] {get_debian_mirror()} {suite} main\n")
    write_file(directory / "status", "")
    settings = {"Etc::SourceList": "sources.list", "Etc::SourceParts": "empty", "State::Lists": "lists",
                "Cache": "cache", "State::Status": "status"}
    options = [f"-oDir::{key}={directory / name}" for key, name in settings.items()]
    run_command("apt-get", *options, "update")
    listing = run_command("apt-cache", *options, "search", "--names-only", "^linux-image-[0-9]")
    releases = re.findall(r"^linux-image-([\d.-]+-amd64) ", listing, re.MULTILINE)
    release = min(releases, key=lambda name: [int(number) for number in re.findall(r"\d+", name)])
    run_command("apt-get", *options, "download", f"linux-image-{release}", cwd=directory)
    run_command("dpkg", "-x", next(directory.glob("*.deb")), directory / "kernel")
    run_command("depmod", "-b", directory / "kernel", release)
    return release


def list_module_files(kernel_directory: Path, release: str, names: list[str]) -> list[Path]:
    """Return the files of the modules in names and of their dependencies, in load order."""
    output = run_command("modprobe", "-d", kernel_directory, "-S", release, "-a", "--show-depends", *names)
    return list(dict.fromkeys(Path(path) for path in re.findall(r"^insmod (\S+)", output, re.MULTILINE)))


def prepare_machine(arguments: argparse.Namespace) -> None:
    arguments.vm_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=arguments.vm_directory) as name:
        directory = Path(name)
        directory.chmod(0o755)
        release = download_kernel(directory, arguments.kernel_suite)
        kernel, root, initramfs = directory / "kernel", directory / "root", directory / "initramfs"
        shutil.copy(kernel / f"boot/vmlinuz-{release}", arguments.vm_directory / "vmlinuz")
        shutil.copy(kernel / f"boot/config-{release}", arguments.vm_directory / "config")

        for child in ("bin", "dev", "root", "modules"):
            (initramfs / child).mkdir(parents=True)
        shutil.copy("/bin/busybox", initramfs / "bin/busybox")
        for index, path in enumerate(list_module_files(kernel, release, BOOT_MODULES)):
            shutil.copy(path, initramfs / f"modules/{index:02}-{path.name}")
        write_file(initramfs / "init", INITRAMFS_INIT, 0o755)
        run_command("sh", "-c", 'find . | cpio -o -H newc >"$0"', arguments.vm_directory / "initramfs", cwd=initramfs)

        run_command("unshare", "--mount", "mmdebstrap", "--variant=essential", f"--include={GUEST_PACKAGES}",
                    "--dpkgopt=path-exclude=/usr/share/doc/*", "--dpkgopt=path-exclude=/usr/share/locale/*",
                    "bookworm", root, get_debian_mirror())
        for path in list_module_files(kernel, release, BOOT_MODULES + OPTIONAL_MODULES):
            target = root / path.relative_to(kernel)
            target.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(path, target)
        run_command("depmod", "-b", root, release)
        for child in ("payload", "data"):
            (root / child).mkdir()
        write_file(root / "etc/hostname", "robot\n")
        write_file(root / "etc/resolv.conf", "")
        write_file(root / "etc/hosts", "127.0.0.1 localhost robot\n")
        write_file(root / "usr/local/sbin/minimal-init", MINIMAL_INIT, 0o755)
        write_file(root / "usr/local/sbin/serve-commands", COMMAND_SERVER, 0o755)
        write_file(root / "etc/systemd/system/serve-commands.service", COMMAND_SERVER_UNIT)
        write_file(root / "etc/docker/daemon.json",
                   json.dumps({"data-root": "/data/docker", "bridge": "none", "iptables": False}))
        run_command("systemctl", f"--root={root}", "enable", "serve-commands")
        run_command("systemctl", f"--root={root}", "disable", "docker", "docker.socket", "containerd")
        (arguments.vm_directory / "root.img").unlink(missing_ok=True)
        run_command("mkfs.ext4", "-q", "-d", root, arguments.vm_directory / "root.img", "2G")
    print(f"prepared Linux {release} in {arguments.vm_directory}")
