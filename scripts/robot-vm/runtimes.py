"""Starts one image in every documented way, under systemd."""

from common import REFERENCE
from machine import Machine
from registry import DESCRIBE_TREE, Registry

DESCRIBE = f'/bin/sh -c "{DESCRIBE_TREE}"'
SETUP = f"""set -e; uname -r
    printf '%s\\n' '[agent]' 'follow = ["{REFERENCE}"]' 'docker_address = "/run/docker.sock"' \\
      'podman_address = "/run/podman/podman.sock"' 'containerd_address = "/run/containerd/containerd.sock"' >>/etc/wisp/wisp.toml
    printf '%s\\n' '[proxy_plugins.wisp]' 'type = "snapshot"' \\
      'address = "/data/wisp/containerd/snapshotter.sock"' >>/etc/containerd/config.toml
    systemd-run --quiet --unit wisp-agent /payload/wisp agent
    until [ -S /data/wisp/containerd/snapshotter.sock ]; do sleep 1; done
    systemctl start containerd docker podman.socket
    wisp pull {REFERENCE}
    until ctr images list --quiet | grep -q {REFERENCE}; do sleep 1; done"""
# The tree is described only if the container has one st_dev.
ONE_DEVICE = f'''/bin/sh -c "echo >/tmp/new; test \\$(stat -c %d / /build /tmp/new | sort -u | xargs | /bin/busybox wc -w) = 1 && {DESCRIBE_TREE}"'''
# The unit's memory limit must kill a larger container, and stopping the unit must leave no process.
UNIT = f"""set -e
    if systemd-run --quiet --wait -p MemoryMax=150M /payload/wisp run {REFERENCE} -- /bin/busybox dd if=/dev/zero of=/dev/null bs=300M count=1
    then echo the limit did not apply >&2; exit 1; fi
    systemd-run --quiet --unit app -p TimeoutStopSec=3 /payload/wisp run {REFERENCE} -- /bin/sleep 12345
    until pgrep -fx '/bin/sleep 12345' >/run/pid; do sleep 1; done
    grep -q /app.service/ /proc/$(cat /run/pid)/cgroup
    if grep -rs threaded /sys/fs/cgroup/system.slice --include cgroup.type >&2; then exit 1; fi
    systemctl stop app
    if pgrep -fx '/bin/sleep 12345' >&2; then exit 1; fi
    systemd-run --quiet --pipe -p MemoryMax=150M /payload/wisp run {REFERENCE} -- {DESCRIBE}"""
# The verifier must refuse a file that is damaged after the mount, and the agent must repair it while the open waits.
# The lookup of another damaged file must wait while the verifier is stopped, and fail when it is killed.
DAMAGE = """damage_file() {
      digest=$(sha256sum <"$1" | cut -c1-64); object=/data/wisp/store/layer/objects/$(echo $digest | cut -c1-2)/$digest
      chattr -i $object; touch -r $object /run/time; printf X | dd of=$object conv=notrunc status=none; touch -r /run/time $object; }"""
FAILURES = f"""set -e; {DAMAGE}
    wisp mount {REFERENCE} /run/on-access --verify-on-access $MOUNT_FLAG >&2
    damage_file /data/export/build
    cmp /run/on-access/build /data/export/build >&2
    file=$(cd /data/export; find app -type f -size +1k | head -1); ls /run/on-access/$(dirname $file) >/dev/null
    verifier=$(pgrep -n -f '^wisp-verifier'); kill -STOP $verifier; damage_file /data/export/$file
    cat /run/on-access/$file >/run/read & sleep 2; kill -0 $!; kill -KILL $verifier
    if wait $! || cat /run/on-access/$file >>/run/read || [ -s /run/read ]; then echo a damaged file was read >&2; exit 1; fi
    wisp unmount /run/on-access >&2; wisp verify >&2
    wisp run {REFERENCE} --verify-on-access -- {ONE_DEVICE}"""
# A container must outlive the agent that has mounted its image, and verify its files afterwards.
AGENT_RESTART = f"""set -e; systemctl stop wisp-agent
    systemd-run --quiet --unit on-access-agent -p KillMode=process /payload/wisp agent --verify-on-access
    until wisp status >/dev/null && ctr run --rm --snapshotter wisp localhost/{REFERENCE} probe /bin/busybox true; do sleep 1; done
    ctr run --detach --snapshotter wisp localhost/{REFERENCE} survivor /bin/sleep 1000; pgrep -f '^wisp-verifier' >&2
    systemctl kill --kill-whom main --signal KILL on-access-agent; sleep 1
    ctr tasks exec --exec-id describe survivor {ONE_DEVICE}"""
SCRIPTS = {
    "run": f"wisp run {REFERENCE} -- {ONE_DEVICE}",
    "real-time": f"wisp run {REFERENCE} --cap-add SYS_NICE -v /usr:/usr:ro -v /lib:/lib:ro -v /lib64:/lib64:ro -e PATH=/bin "
                 f"-- /usr/bin/chrt --fifo 50 {DESCRIBE}",
    "unit": UNIT,
    "export": f"wisp export {REFERENCE} /data/export && chroot /data/export {DESCRIBE}",
    "mount": f"wisp mount {REFERENCE} /run/app && chroot /run/app {DESCRIBE} && wisp unmount /run/app >&2",
    "snapshotter": f"ctr run --rm --snapshotter wisp localhost/{REFERENCE} app {ONE_DEVICE}",
    "podman mount": f"wisp mount {REFERENCE} /run/podman-app && podman run --rm --network none --rootfs /run/podman-app {DESCRIBE}",
    "podman": f"podman run --rm --network none --pull never localhost/{REFERENCE} {DESCRIBE}",
    "docker": f"docker run --rm --network none --pull never localhost/{REFERENCE} {DESCRIBE}",
    "verification on access": "MOUNT_FLAG=; " + FAILURES,
    "verification on access, read-only": "MOUNT_FLAG=--read-only; " + FAILURES,
    "verification on access, snapshotter": AGENT_RESTART,
    "kernel log": f"! dmesg | grep -E 'inode number too big|EXT4-fs error' >&2 && wisp run {REFERENCE} -- {DESCRIBE}",
}


def check_runtimes(registry: Registry, machine: Machine) -> bool:
    """Return whether every script showed the expected tree."""
    machine.boot_guest(True, registry.call_wisp("token", "create", "--site", "depot").strip())
    registry.push_build()
    print(machine.run_script(SETUP)[1], flush=True)

    failure_count = 0
    for name, script in SCRIPTS.items():
        exit_code, output = machine.run_script(f"( {script}\n) 2>/run/errors; code=$?; [ $code = 0 ] || cat /run/errors; exit $code")
        has_passed = exit_code == 0 and output.split()[-3:] == registry.descriptions[-1]
        failure_count += not has_passed
        print(f"{name}: " + ("passed" if has_passed else f"FAILED: {output.strip()[-600:]}"), flush=True)
    print(f"{len(SCRIPTS) - failure_count} passed, {failure_count} failed")
    return failure_count == 0
