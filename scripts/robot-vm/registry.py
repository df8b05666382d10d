"""The registry, its builds, and the link to it."""

import contextlib
import json
import os
import random
import shutil
import socket
import subprocess
import threading
from pathlib import Path

from common import GUEST_REGISTRY_HOST, MEBIBYTE, PROXY_PORT, REFERENCE, REGISTRY_PORT, run_command, wait_until

# Prints the image's build number and one digest of the content and metadata of /app.
DESCRIBE_TREE = ("cat /build; { find /app -type f | sort | xargs sha256sum; "
                 "find /app | sort | xargs stat -c '%N %f %u %g %Y'; } | sha256sum")


class Uplink:
    """A TCP proxy to the registry that counts the bytes that the registry sends."""

    def __init__(self) -> None:
        self.byte_count = 0
        self.listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            robot, _ = self.listener.accept()
            registry = socket.create_connection(("127.0.0.1", REGISTRY_PORT))
            threading.Thread(target=self.copy_stream, args=(robot, registry, False), daemon=True).start()
            threading.Thread(target=self.copy_stream, args=(registry, robot, True), daemon=True).start()

    def copy_stream(self, source: socket.socket, target: socket.socket, is_counted: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.byte_count += len(data) if is_counted else 0
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
        source.close()


class Registry:
    """A one-node registry, and a series of builds of one image."""

    def __init__(self, directory: Path, binary: Path, seed: int, static_size: int) -> None:
        self.binary, self.tree, self.generator = binary, directory / "tree", random.Random(seed)
        self.credentials, self.static_size = directory / "cluster", static_size
        self.descriptions: list[list[str]] = []
        self.digests: list[str] = []
        run_command(binary, "registry", "init", "--output-dir", self.credentials,
                    "--node", f"a=127.0.0.1:{REGISTRY_PORT}", "--host", GUEST_REGISTRY_HOST)
        self.process = subprocess.Popen(
            [binary, "registry", "serve", "--config", self.credentials / "a/config.toml", "--data-dir", directory / "registry"],
            stderr=open(directory / "registry.log", "w"), env={"GOMAXPROCS": "2"})
        wait_until(lambda: self.is_healthy(), 60, "the registry to start")

    def is_healthy(self) -> bool:
        with contextlib.suppress(RuntimeError):
            return bool(self.call_wisp("cluster", "status"))
        return False

    def call_wisp(self, *arguments: object) -> str:
        return run_command(self.binary, *arguments, env={
            "WISP_REGISTRY": f"https://127.0.0.1:{REGISTRY_PORT}", "WISP_CA_FILE": str(self.credentials / "ca.pem"),
            "WISP_TOKEN": (self.credentials / "admin-token").read_text().strip(), "GOMAXPROCS": "2",
            "XDG_CACHE_HOME": str(self.tree.parent / "cache")})

    def write_random_file(self, name: str, size: int) -> None:
        path = self.tree / "app" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(self.generator.randbytes(size))

    def create_first_tree(self) -> None:
        for name in ("bin", "tmp"):
            (self.tree / name).mkdir(parents=True)
        shutil.copy("/bin/busybox", self.tree / "bin/busybox")
        for applet in "sh cat find sort xargs sha256sum stat sleep".split():
            (self.tree / "bin" / applet).symlink_to("busybox")
        for index in range(1800):  # With this count, the builds get a thin layer, a patch, a thin layer and a new base.
            self.write_random_file(f"modules/{index % 20}/0-{index}.txt", self.generator.randrange(200, 6000))
        (self.tree / "app/static.bin").write_bytes(b"x" * self.static_size)
        self.write_random_file("library.bin", MEBIBYTE)
        self.write_random_file("linked-a", 100)
        os.link(self.tree / "app/linked-a", self.tree / "app/linked-b")
        os.setxattr(self.tree / "app/linked-a", "user.origin", b"image")
        (self.tree / "app/current").symlink_to("library.bin")

    def push_build(self) -> int:
        """Push a build with new, patched, sparse, deleted and metadata-only files. Return its number."""
        number = len(self.digests)
        if number == 0:
            self.create_first_tree()
        self.write_random_file("weights.bin", 4 * MEBIBYTE)
        (self.tree / "app/sparse.bin").write_bytes(bytes(MEBIBYTE) + self.generator.randbytes(100) + bytes(MEBIBYTE))
        paths = self.generator.sample(sorted(self.tree.glob("app/modules/*/*")), 90)
        for path in paths[:50] + [self.tree / "app/library.bin"]:
            with open(path, "r+b") as file:
                file.seek(self.generator.randrange(path.stat().st_size))
                file.write(self.generator.randbytes(40))
        for path in paths[50:60]:
            path.chmod(self.generator.choice([0o600, 0o644, 0o755]))
            os.chown(path, self.generator.randrange(2000), 0)
        for index, path in enumerate(paths[60:]):
            path.unlink()
            self.write_random_file(f"modules/{index % 20}/{number + 1}-{index}.txt", self.generator.randrange(200, 6000))
        (self.tree / "build").write_text(f"{number}\n")
        self.descriptions.append(run_command("chroot", self.tree, "/bin/sh", "-c", DESCRIBE_TREE).split())
        output = self.call_wisp("push", f"rootfs:{self.tree}", REFERENCE, "--json")
        self.digests.append(json.loads(output)["digest"])
        return number
