#!/usr/bin/env -S python3 -B
"""Measures how a robot writes updates. It runs the given binaries alternately, and prints one JSON line for each run.

small-files  A first pull of 100-byte files, beside `tar -x`, `sha256sum` and `sync`.
update       The corpus's build-1 with one line added to 5,360 source files, while an application calls fdatasync at 10 Hz.
             The registry has encoded the update before, and the link is unshaped, so this is the robot's side alone.
fill         A new robot copies build-0 from a peer.

"eMMC" is a cgroup v1 throttle below the robot's loop device: 250 MB/s reads, 100 MB/s writes and 3,000 requests a second.
Requires root, unshare, ip, tc, losetup, taskset and mkfs.ext4. Files go to $TMPDIR.
"""
import argparse
import contextlib
import gzip
import hashlib
import io
import itertools
import json
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any, Callable, Iterator

EMMC_LIMITS = {"read_bps": 250_000_000, "write_bps": 100_000_000, "read_iops": 3000, "write_iops": 3000}
TAG_ANNOTATION = "org.opencontainers.image.ref.name"
SOURCE_FILE_COUNT = 5360
NUMBERS = itertools.count()


def run_command(*arguments: Any, **options: Any) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True, **options).stdout.strip()


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError("a process has not started within 120 s")
        time.sleep(0.1)


@contextlib.contextmanager
def start_process(*arguments: Any, **options: Any) -> Iterator[subprocess.Popen]:
    with open("processes.log", "ab") as log:
        process = subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log, **options)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


class Disk:
    """A new ext4 filesystem on a loop device, on another loop device that can be throttled."""

    def __init__(self, size_mib: int) -> None:
        self.size_mib, self.cleanup = size_mib, contextlib.ExitStack()

    def __enter__(self) -> "Disk":
        self.path = Path(f"disk{next(NUMBERS)}").absolute()
        self.path.mkdir()
        image_path = self.path.with_suffix(".image")
        run_command("truncate", "-s", f"{self.size_mib}M", image_path)
        self.lower_device = self.attach_device(image_path)
        image_path.unlink()
        self.device = self.attach_device(self.lower_device, "--direct-io=on")
        run_command("mkfs.ext4", "-q", "-b", 4096, "-i", 8192, "-E", "lazy_journal_init", self.device)
        run_command("mount", "-o", "noinit_itable", self.device, self.path)
        self.cleanup.callback(run_command, "umount", "--lazy", self.path)
        return self

    def __exit__(self, *_: Any) -> None:
        self.cleanup.close()

    def attach_device(self, path: Path | str, *flags: Any) -> str:
        device = run_command("losetup", "--find", "--show", *flags, path)
        self.cleanup.callback(run_command, "losetup", "--detach", device)
        return device

    def throttle_device(self) -> None:
        number = Path("/sys/block", Path(self.lower_device).name, "dev").read_text().strip()
        for name, limit in EMMC_LIMITS.items():
            rules = Path(f"/sys/fs/cgroup/blkio/blkio.throttle.{name}_device")
            self.cleanup.callback(rules.write_text, f"{number} 0")
            rules.write_text(f"{number} {limit}")

    def read_counters(self) -> dict:
        fields = list(map(int, Path("/sys/block", Path(self.device).name, "stat").read_text().split()))
        return {"write_count": fields[4], "written_mb": fields[6] * 512 / 1e6, "flush_count": fields[15]}


def read_cpu_seconds(process: subprocess.Popen) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_peak_mib(process: subprocess.Popen) -> int:
    return int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


def measure_operation(operation: Callable[[], Any], disk: Disk, **readers: Any) -> dict:
    """Returns the change of the time, of the counters of disk, and of the result of each of readers."""
    def read_all() -> dict:
        return {"seconds": time.monotonic(), **disk.read_counters(), **{name: read() for name, read in readers.items()}}

    before = read_all()
    operation()
    return {name: round(value - before[name], 2) for name, value in read_all().items()}


class Installation:
    """One binary with its own registry."""

    def __init__(self, wisp: Path, cores: str, stack: contextlib.ExitStack) -> None:
        self.wisp, self.cores, self.stack = wisp, cores, stack
        self.source: tuple = ()
        directory = Path(f"registry{next(NUMBERS)}").absolute()
        stack.enter_context(start_process(wisp, "cluster", "up", "--nodes", 1, "--data-dir", directory))
        wait_until((directory / "cluster.json").exists)
        cluster = json.loads((directory / "cluster.json").read_text())
        self.environment = {"PATH": os.environ["PATH"], "XDG_CACHE_HOME": str(directory / "cache"), "WISP_CA_FILE": cluster["ca_file"],
                            "WISP_REGISTRY": cluster["nodes"][0]["endpoint"], "WISP_TOKEN": cluster["admin_token"]}

    def run_wisp(self, *arguments: Any) -> str:
        return run_command(self.wisp, *arguments, env=self.environment, stderr=subprocess.DEVNULL)

    def create_site_token(self) -> str:
        return self.run_wisp("token", "create", "--site", f"site{next(NUMBERS)}")

    @contextlib.contextmanager
    def start_agent(self, directory: Path, token: str, port: int, *flags: Any, cores: str = "") -> Iterator[subprocess.Popen]:
        arguments = ["agent", "--data-dir", directory, "--name", f"robot{next(NUMBERS)}", "--listen", f"127.0.0.1:{port}", "--min-free", "1MiB", *flags]
        with start_process("taskset", "-c", cores or self.cores, self.wisp, *arguments, env={**self.environment, "WISP_TOKEN": token}) as agent:
            wait_until(lambda: any(directory.glob("*/control.sock")))
            yield agent


def prepare_small_files(options: argparse.Namespace) -> list[str]:
    with tarfile.open("small.tar", "w") as archive:
        for index in range(options.file_count):
            content = (b"small %d %s\n" % (index, os.urandom(16).hex().encode()) * 3)[:100]
            header = tarfile.TarInfo(f"small/{index // 1000}/{index // 10}/{index}")
            header.size = len(content)
            archive.addfile(header, io.BytesIO(content))
            archive.members.clear()  # type: ignore[attr-defined]
    Path("layout/blobs/sha256").mkdir(parents=True)
    config = {"architecture": "amd64", "os": "linux", "rootfs": {"type": "layers", "diff_ids": []}}
    manifest = {"schemaVersion": 2, "mediaType": "application/vnd.oci.image.manifest.v1+json", "layers": []}
    write_index([add_layer(manifest, config, Path("small.tar").read_bytes(), "small")])
    return ["small"]


def measure_small_files(installation: Installation, options: argparse.Namespace) -> dict:
    def measure_script(script: str) -> dict:
        with Disk(512 + options.file_count // 20) as disk:
            arguments = ["taskset", "-c", options.cores, "sh", "-c", script + " && sync -f .", installation.wisp, Path("small.tar").absolute()]
            return measure_operation(lambda: run_command(*arguments, cwd=disk.path, env=installation.environment, stderr=subprocess.DEVNULL),
                                     disk, cpu_seconds=lambda: os.times().children_user + os.times().children_system)

    baseline = measure_script('tar -xf "$1" && find small -type f -print0 | xargs -0 sha256sum >/dev/null')
    result = measure_script('"$0" pull app:small --data-dir wisp')
    return {**result, "tar": baseline, **{name + "_ratio": round(result[name] / baseline[name], 2) for name in ("cpu_seconds", "written_mb")}}


def write_blob(media_type: str, content: bytes) -> dict:
    digest = hashlib.sha256(content).hexdigest()
    Path("layout/blobs/sha256", digest).write_bytes(content)
    return {"mediaType": media_type, "digest": "sha256:" + digest, "size": len(content)}


def get_blob_path(descriptor: dict) -> Path:
    return Path("layout/blobs/sha256", descriptor["digest"].removeprefix("sha256:"))


def add_layer(manifest: dict, config: dict, archive: bytes, tag: str) -> dict:
    """Returns the descriptor of the image that consists of manifest, config and the layer archive."""
    config["rootfs"]["diff_ids"].append("sha256:" + hashlib.sha256(archive).hexdigest())
    manifest["layers"].append(write_blob("application/vnd.oci.image.layer.v1.tar+gzip", gzip.compress(archive, 1)))
    manifest["config"] = write_blob("application/vnd.oci.image.config.v1+json", json.dumps(config).encode())
    return {**write_blob(manifest["mediaType"], json.dumps(manifest).encode()), "annotations": {TAG_ANNOTATION: tag}}


def write_index(descriptors: list[dict]) -> None:
    Path("layout/oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')
    Path("layout/index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": descriptors}))


def link_corpus(options: argparse.Namespace) -> list[dict]:
    """Returns the descriptors of the corpus, whose blobs become those of the layout."""
    Path("layout/blobs/sha256").mkdir(parents=True)
    directories = f"lowerdir={options.corpus}/blobs/sha256,upperdir={tempfile.mkdtemp(dir='.')},workdir={tempfile.mkdtemp(dir='.')}"
    run_command("mount", "-t", "overlay", "-o", directories, "overlay", "layout/blobs/sha256")
    return json.loads((options.corpus / "index.json").read_text())["manifests"]


def list_source_files(manifest: dict) -> Iterator[tuple[tarfile.TarInfo, bytes]]:
    for layer in manifest["layers"]:
        with tarfile.open(get_blob_path(layer), "r|*") as archive:
            for header in archive:
                if header.isreg() and header.name.endswith((".py", ".h", ".hpp")) and (content := archive.extractfile(header)):
                    yield header, content.read()


def prepare_update(options: argparse.Namespace) -> list[str]:
    descriptors = link_corpus(options)
    manifest = json.loads(get_blob_path(next(entry for entry in descriptors if entry["annotations"][TAG_ANNOTATION] == "build-1")).read_bytes())
    generator, output = random.Random(1), io.BytesIO()
    with tarfile.open(fileobj=output, mode="w") as archive:
        for header, content in itertools.islice(list_source_files(manifest), SOURCE_FILE_COUNT):
            lines = content.splitlines(True)
            lines.insert(generator.randint(0, len(lines)), b"# revision %x\n" % generator.getrandbits(64))
            header.size = sum(map(len, lines))
            archive.addfile(header, io.BytesIO(b"".join(lines)))
    write_index([*descriptors, add_layer(manifest, json.loads(get_blob_path(manifest["config"]).read_bytes()), output.getvalue(), "typical")])
    return ["build-0", "typical"]


def run_application(path: Path | str, is_stopped: Any, results: Any) -> None:
    """Appends 4 KiB and calls fdatasync at 10 Hz. Puts the durations into results, in milliseconds."""
    os.nice(-20)
    descriptor, durations = os.open(path, os.O_WRONLY | os.O_CREAT), []
    while not is_stopped.wait(0.1):
        start_time = time.monotonic()
        os.write(descriptor, bytes(4096))
        os.fdatasync(descriptor)
        durations.append(round(1000 * (time.monotonic() - start_time)))
    results.put(durations)


@contextlib.contextmanager
def record_sync_durations(disk: Disk, durations: list[int]) -> Iterator[None]:
    is_stopped = multiprocessing.Event()
    results: Any = multiprocessing.Queue()
    application = multiprocessing.Process(target=run_application, args=(disk.path / "application.log", is_stopped, results))
    application.start()
    try:
        yield
    finally:
        is_stopped.set()
        durations.extend(results.get())
        application.join()


def measure_update(installation: Installation, options: argparse.Namespace) -> dict:
    with Disk(options.disk_mib) as disk, installation.start_agent(disk.path / "wisp", installation.create_site_token(), 7420) as agent:
        def pull_tag(tag: str) -> dict:
            installation.run_wisp("tag", "set", "app:" + tag, "app:stable")
            return measure_operation(lambda: installation.run_wisp("pull", "app:stable", "--data-dir", disk.path / "wisp"),
                                     disk, cpu_seconds=lambda: read_cpu_seconds(agent))

        pull_tag("build-0")
        time.sleep(2)
        run_command("sync", "-f", disk.path)
        if options.emmc:
            disk.throttle_device()
        durations: list[int] = []
        with record_sync_durations(disk, durations):
            result = pull_tag("typical")
            time.sleep(options.trailing_seconds)
        return {**result, "peak_mib": read_peak_mib(agent), "longest_fdatasync_ms": sorted(durations)[::-1][:5]}


def prepare_fill(options: argparse.Namespace) -> list[str]:
    write_index(link_corpus(options))
    run_command("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", f"{options.lan_mbps}mbit", "burst", "1mb", "latency", "20ms")
    return ["build-0"]


def read_link_mb() -> float:
    return json.loads(run_command("ip", "-json", "-stats", "link", "show", "lo"))[0]["stats64"]["tx"]["bytes"] / 1e6


def start_source(installation: Installation, options: argparse.Namespace) -> tuple:
    """Returns the token of a site, and the port and agent of its robot that holds the image."""
    token, port = installation.create_site_token(), 7500 + next(NUMBERS)
    directory = installation.stack.enter_context(Disk(options.disk_mib)).path / "wisp"
    agent = installation.stack.enter_context(installation.start_agent(directory, token, port, cores=options.source_cores))
    installation.run_wisp("pull", "app:build-0", "--data-dir", directory)
    return token, port, agent


def measure_fill(installation: Installation, options: argparse.Namespace) -> dict:
    installation.source = installation.source or start_source(installation, options)
    token, port, source = installation.source
    with Disk(options.disk_mib) as disk, installation.start_agent(disk.path / "wisp", token, 7420, "--peers", f"127.0.0.1:{port}") as agent:
        time.sleep(2)
        if options.emmc:
            disk.throttle_device()
        result = measure_operation(lambda: installation.run_wisp("pull", "app:build-0", "--data-dir", disk.path / "wisp"), disk, link_mb=read_link_mb,
                                   cpu_seconds=lambda: read_cpu_seconds(agent), source_cpu_seconds=lambda: read_cpu_seconds(source))
        stored_mb = int(run_command("du", "-sB1", disk.path / "wisp/store").split()[0]) / 1e6
        return {**result, "stored_mb": round(stored_mb), "peak_mib": read_peak_mib(agent)}


CASES = {"small-files": (prepare_small_files, measure_small_files), "update": (prepare_update, measure_update), "fill": (prepare_fill, measure_fill)}


def parse_options() -> argparse.Namespace:
    def resolve_path(path: Path | str) -> Path:
        return Path(path).resolve()

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("binaries", nargs="+", type=resolve_path, metavar="WISP")
    parser.add_argument("--corpus", type=resolve_path, help="output of `wisp-lab corpus`, for update and fill")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--cores", default="0-3", help="cores of the measured robot")
    parser.add_argument("--source-cores", default="4-7", help="cores of the peer of a fill")
    parser.add_argument("--emmc", action="store_true")
    parser.add_argument("--disk-mib", type=int, default=32768)
    parser.add_argument("--file-count", type=int, default=180_000)
    parser.add_argument("--lan-mbps", type=int, default=1000)
    parser.add_argument("--trailing-seconds", type=float, default=2, help="how long the application continues after an update")
    options = parser.parse_args()
    if options.case != "small-files" and not options.corpus:
        parser.error(f"the case {options.case} requires --corpus")
    return options


def run_case(options: argparse.Namespace) -> None:
    prepare_case, measure_case = CASES[options.case]
    run_command("ip", "link", "set", "lo", "up")
    tags = prepare_case(options)
    with contextlib.ExitStack() as stack:
        installations = [Installation(wisp, options.cores, stack) for wisp in options.binaries]
        for installation, tag in itertools.product(installations, tags):
            installation.run_wisp("push", f"oci:layout:{tag}", "app:" + tag)
        first_run = 0 if options.case == "update" else 1  # In run 0, the registry encodes the update.
        for run, installation in itertools.product(range(first_run, options.runs + 1), installations):
            print(json.dumps({"wisp": installation.wisp.name, "run": run, **measure_case(installation, options)}), flush=True)


def main() -> int:
    options = parse_options()
    if "MEASUREMENT_DIRECTORY" in os.environ:
        os.chdir(os.environ["MEASUREMENT_DIRECTORY"])
        run_case(options)
        return 0
    directory = tempfile.mkdtemp()
    try:
        return subprocess.call(["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv], env={**os.environ, "MEASUREMENT_DIRECTORY": directory})
    finally:
        shutil.rmtree(directory)


if __name__ == "__main__":
    sys.exit(main())
