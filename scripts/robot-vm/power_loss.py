"""Cuts the power during updates, and checks what "wisp run" and "docker run" start afterwards."""

import argparse
import json
import random
import time

from common import MEBIBYTE, REFERENCE, wait_until
from machine import Machine
from registry import DESCRIBE_TREE, Registry, Uplink

START_DOCKER = """setsid -f dockerd >/run/dockerd.log 2>&1
timeout 200 sh -c 'until docker images >/dev/null 2>&1; do sleep 1; done' || { tail /run/dockerd.log; exit 1; }"""
START_COMMANDS = {
    "wisp": f"wisp run {REFERENCE} --",
    "docker": f"docker run --rm --network none --pull never localhost/{REFERENCE}",
}


class PowerLossTest:
    """Interrupts each update up to twice, and checks the robot after each reboot."""

    def __init__(self, arguments: argparse.Namespace, registry: Registry, machine: Machine, uplink: Uplink) -> None:
        self.arguments, self.registry, self.machine, self.uplink = arguments, registry, machine, uplink
        self.generator = random.Random(arguments.seed)
        self.cut_count = self.site_count = self.failure_count = 0
        self.token, self.is_agent_running = "", False
        self.reported_build: int | None = None
        self.docker_build: int | None = None  # The latest build that Docker has started.
        self.reference_bytes: dict[bool, int] = {}  # Keyed by whether the update is a robot's first image.
        self.update_seconds, self.update_flush_count = 10.0, 60  # Replaced by each uninterrupted update.

    def print_event(self, event: str, **fields: object) -> None:
        self.failure_count += event == "failure"
        print(json.dumps({"event": event, "filesystem": self.arguments.filesystem, **fields}), flush=True)

    def create_robot(self) -> None:
        if self.machine.process:
            self.machine.cut_power(self.generator)
            self.machine.format_disk()
        self.site_count += 1
        self.token = self.registry.call_wisp("token", "create", "--site", f"site-{self.site_count}").strip()
        self.reported_build, self.docker_build, self.is_agent_running = None, None, False
        self.boot_robot()

    def boot_robot(self) -> None:
        self.machine.boot_guest(False, self.token)
        exit_code, output = self.machine.run_script(START_DOCKER)
        if exit_code != 0:
            raise RuntimeError(f"Docker did not start: {output}")

    def start_agent(self) -> None:
        if not self.is_agent_running:
            self.machine.run_script(f"""
                setsid -f wisp agent --follow {REFERENCE} --docker-address /run/docker.sock --on-ready 'echo "ready $WISP_DIGEST" >/dev/ttyS0' >/dev/ttyS0 2>&1
                setsid -f wisp run {REFERENCE} -- /bin/sh -c 'while :; do echo x >>/tmp/log; sleep 1; done' >/dev/null 2>&1""")
        self.is_agent_running = True

    def is_reported(self, build: int) -> bool:
        return f"ready {self.registry.digests[build]}" in self.machine.read_console()

    def start_image(self, runtime: str, earliest_build: int | None, build: int) -> int | None:
        """Return the build that runtime starts, which must be in that range. If earliest_build is None, it may have none."""
        exit_code, output = self.machine.run_script(
            f'{START_COMMANDS[runtime]} /bin/sh -c "{DESCRIBE_TREE}" 2>/run/errors || {{ cat /run/errors; exit 1; }}')
        if exit_code == 0 and output.split() in self.registry.descriptions[earliest_build or 0:build + 1]:
            return int(output.split()[0])
        is_absent = exit_code != 0 and any(text in output for text in ("No such image", "not in the local store", "no usable image store"))
        if earliest_build is not None or not is_absent:
            self.print_event("failure", check="atomic-image", runtime=runtime, expected_builds=[earliest_build, build], output=output[-800:])
        return None

    def check_container(self, build: int) -> int | None:
        """Check both runtimes, and return the build that "wisp run" starts."""
        self.docker_build = self.start_image("docker", self.docker_build, build)
        self.reported_build = self.start_image("wisp", self.reported_build, build)
        return self.reported_build

    def interrupt_update(self, build: int) -> int | None:
        """Cut the power and reboot. Return the build that the robot then starts without an agent."""
        disk, trigger = self.machine.disk, self.generator.choice(["flush"] * 5 + ["delay"] * 2 + ["ready"])
        deadline = time.monotonic() + self.generator.uniform(0, self.update_seconds)
        self.start_agent()
        if trigger == "flush":
            disk.cut_flush_count = disk.flush_count + self.generator.randint(1, self.update_flush_count)
        wait_until(lambda: disk.is_cut.is_set() or self.is_reported(build) or trigger == "delay" and time.monotonic() > deadline,
                   self.arguments.timeout, f"the {trigger} trigger in build {build}")
        dropped_count = self.machine.cut_power(self.generator)
        was_reported = self.is_reported(build)
        self.reported_build = build if was_reported else self.reported_build
        self.cut_count, self.is_agent_running = self.cut_count + 1, False
        self.boot_robot()
        started_build = self.check_container(build)
        self.print_event("cut", trigger=trigger, dropped_blocks=dropped_count, was_reported=was_reported,
                         started={None: "none", build: "new"}.get(started_build, "old"),
                         docker_started={None: "none", build: "new"}.get(self.docker_build, "old"))
        return started_build

    def run_update(self, maximum_cut_count: int) -> None:
        is_first_image = self.reported_build is None
        start_bytes, start_cuts, start_flushes = self.uplink.byte_count, self.cut_count, self.machine.disk.flush_count
        build = self.registry.push_build()
        start_time, started_build = time.monotonic(), None
        while self.cut_count - start_cuts < maximum_cut_count and started_build != build:
            started_build = self.interrupt_update(build)
            if self.failure_count > 0:
                return
        resume_time = time.monotonic()
        self.start_agent()
        if started_build != build:
            wait_until(lambda: self.is_reported(build), self.arguments.timeout, f"build {build} to become ready")
            resume_seconds = time.monotonic() - resume_time
            if maximum_cut_count == 0:
                self.update_seconds = time.monotonic() - start_time
                self.update_flush_count = self.machine.disk.flush_count - start_flushes
            self.reported_build = build
            self.check_container(build)
        else:
            resume_seconds = 0
        cut_count, byte_count = self.cut_count - start_cuts, self.uplink.byte_count - start_bytes
        # The reference is the size of an uninterrupted update of the same kind, which is constant within 1%.
        reference_bytes = self.reference_bytes.setdefault(is_first_image, byte_count)
        self.print_event("update", cuts=cut_count, bytes=byte_count, repeated_bytes=byte_count - reference_bytes,
                         is_first_image=is_first_image, resume_seconds=round(resume_seconds, 1))
        if byte_count > reference_bytes * 1.02 + (128 << 10) + cut_count * MEBIBYTE:
            self.print_event("failure", check="single-transfer", bytes=byte_count, reference_bytes=reference_bytes, cuts=cut_count)

    def run_cycles(self) -> bool:
        self.create_robot()
        self.run_update(0)
        self.run_update(0)
        while self.cut_count < self.arguments.cut_count and self.failure_count == 0:
            if self.generator.random() < self.arguments.wipe_probability:
                self.create_robot()  # Covers enrollment and the first image.
            self.run_update(self.generator.randint(1, 2))
        self.print_event("summary", cuts=self.cut_count, failures=self.failure_count)
        return self.failure_count == 0
