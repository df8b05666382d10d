#!/usr/bin/env -S python3 -B
"""Shows where the time of an update goes, across the push, the nodes and the robots of one machine.

build OUTPUT       builds a wisp binary with timers, through an overlay. Its processes append to the file $TRACE_FILE.
                   If $TRACE_PROFILES is set, each robot writes a CPU profile of its last installation beside that file.
phases TRACE_FILE  prints, for the last push, each phase's first start, when 50%, 90% and all of its calls had ended, and their total time.
usage TRACE_FILE   prints what each process did from the start of that push until it had finished its part.
calls TRACE_FILE   prints every call.

A process counts as computing in an interval in which it used half a core, or else as on disk if a thread was in state D, or else as
sending if its network namespace moved over 100 KB/s. It needs a namespace of its own, as in wisp-lab.
"""
import collections
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent
# Each phase is a package under internal/, a function with its receiver's type, and optionally an expression that tells calls apart.
PHASES = {
    "push": "client/push PublishImages",
    "scan": "ociimage Importer.scanLayers",
    "flatten": "ociimage Flatten",
    "import": "ociimage Importer.Import",
    "layer-check": "ociimage BlobLayer.verifyContent",
    "missing": "client/push session.findMissingByPage",
    "upload": "client/push session.uploadObjects",
    "batch": "client/push uploader.postBatch bodySize",
    "commit": "client/push session.commitVersion",
    "replicas": "registry/packstore Store.checkQuorums len(records)",
    "list": "registry/ingest Service.listObjects",
    "announce": "registry/ingest Service.prepareVersion",
    "compare": "registry/planner Service.newPlanJob len(request.Bases)",
    "plan": "registry/planner Service.encodePlan len(job.Request.Bases)",
    "bases": "recipe selectFileBases",
    "split": "recipe splitter.splitFiles",
    "diff": "recipe Recipe.encodeSubsets",
    "encode": "registry/planner Service.encodeSpec job.Index,spec.DecodedSize(),len(spec.Items)",
    "record": "registry/planner Service.saveArtifact job.Index,len(output.part)",
    "offer": "registry/planner Service.createPlan",
    "install": "agent/updater installation.performAttempts",
    "descriptor": "agent/transfer Transfer.PutDescriptor index",
    "segment": "agent/transfer Transfer.PutSegment partIndex,len(data)",
    "recipe": "recipe Load",
    "decode": "recipe extractor.decodeBundle index,spec.DecodedSize()",
    "memory": "bundle reservation.acquireMemory size>>20",
    "copy": "agent/decoding session.copyContent descriptor.Index",
    "files": "recipe extractor.extractGroups",
    "pages": "manifest Diff.StoreTarget",
    "burst": "base/durable Pacer.RunBurst int(p.rate)>>20",
    "writeback": "base/durable Writeback.Wait",
    "sync": "agent/store Batch.commitStaged",
    "layers": "agent/rootfs Manager.PrepareLayers",
    "ready": "agent/store Store.setReady",
    "check": "agent/store Store.checkReadiness",
    "shards": "agent/store Store.syncShards",
    "replaced": "agent/store Store.measureReplacedBytes",
}
TRACER_PACKAGE = "github.com/wisp-registry/wisp/internal/base/updatetrace"
TRACER_SOURCE = """package updatetrace

import ("fmt"; "os"; "path/filepath"; "runtime/pprof"; "strings"; "syscall"; "time")

var output, _ = os.OpenFile(os.Getenv("TRACE_FILE"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
var process = filepath.Base(os.Getenv("WISP_DATA_DIR"))

func writeRecord(name string, start time.Time, details ...any) {
    fmt.Fprintln(output, append([]any{process, name, start.UnixMicro(), time.Now().UnixMicro()}, details...)...)
}

func Start(name string, details ...any) func() {
    start := time.Now()
    if name == "install" && os.Getenv("TRACE_PROFILES") != "" {
        profile, _ := os.Create(output.Name() + "." + process + ".pprof")
        pprof.StartCPUProfile(profile)
        return func() { writeRecord(name, start, details...); pprof.StopCPUProfile() }
    }
    return func() { writeRecord(name, start, details...) }
}

func readFields(path string) []string { content, _ := os.ReadFile(path); return strings.Fields(string(content)) }

func init() {
    if output == nil || len(os.Args) < 2 || !strings.Contains("push registry agent", os.Args[1]) { return }
    if process == "." { process = "client" }
    go func() {
        for start := range time.Tick(40 * time.Millisecond) {
            var usage syscall.Rusage
            syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
            threads, _ := os.ReadDir("/proc/self/task")
            blockedCount, networkBytes := 0, 0
            for _, thread := range threads {
                if fields := readFields("/proc/self/task/" + thread.Name() + "/stat"); len(fields) > 2 && fields[2] == "D" { blockedCount++ }
            }
            fields := readFields("/proc/self/net/dev")
            for index, field := range fields {
                if strings.HasSuffix(field, ":") && field != "lo:" {
                    var received, sent int
                    fmt.Sscan(fields[index+1]+" "+fields[index+9], &received, &sent)
                    networkBytes += received + sent
                }
            }
            cpuMicroseconds := (usage.Utime.Nano() + usage.Stime.Nano()) / 1000
            writeRecord("sample", start, cpuMicroseconds, blockedCount, networkBytes, usage.Inblock*512, usage.Oublock*512, usage.Maxrss>>10)
        }
    }()
}
"""


class Call(NamedTuple):
    process: str
    name: str
    start: float
    end: float
    details: list[int]


def add_timer(sources: dict[Path, str], name: str, package: str, function: str, details: str = "") -> None:
    receiver, _, function = function.rpartition(".")
    receiver_pattern = rf"\((?:\w+ )?\*?{receiver}\) " if receiver else ""
    pattern = re.compile(rf"^func {receiver_pattern}{function}\(.*?\{{$", re.MULTILINE | re.DOTALL)
    for path in sorted((ROOT / "internal" / package).glob("*.go")):
        source = sources.get(path) or path.read_text()
        if path.name.endswith("_test.go") or not pattern.search(source):
            continue
        if path not in sources:
            source = re.sub(r"^package \w+$", rf'\g<0>; import "{TRACER_PACKAGE}"', source, count=1, flags=re.MULTILINE)
        sources[path] = pattern.sub(lambda match: f'{match[0]} defer updatetrace.Start("{name}", {details})()', source, count=1)
        return
    sys.exit(f"phase {name}: package {package} has no function {function}")


def build_binary(output_path: str) -> None:
    sources = {ROOT / "internal/base/updatetrace/trace.go": TRACER_SOURCE}
    for name, location in PHASES.items():
        add_timer(sources, name, *location.split())
    with tempfile.TemporaryDirectory() as directory:
        replacements = {str(path): f"{directory}/{index}.go" for index, path in enumerate(sources)}
        for path, source in sources.items():
            Path(replacements[str(path)]).write_text(source)
        Path(directory, "overlay.json").write_text(json.dumps({"Replace": replacements}))
        subprocess.run(["go", "build", "-overlay", f"{directory}/overlay.json", "-o", Path(output_path).resolve(), "./cmd/wisp"], cwd=ROOT, check=True)


def read_calls(trace_path: str) -> list[Call]:
    """Returns the calls from the start of the last push until the last robot is ready, in seconds from that start."""
    records = [line.split() for line in Path(trace_path).read_text().splitlines()]
    origin = max(int(record[2]) for record in records if record[1] == "push")
    calls = [Call(process, name, (int(start) - origin) / 1e6, (int(end) - origin) / 1e6, list(map(int, details)))
             for process, name, start, end, *details in records]
    end_time = max(call.end for call in calls if call.name in ("push", "install"))
    return sorted((call for call in calls if 0 <= call.start <= end_time), key=lambda call: call.start)


def print_phases(calls: list[Call]) -> None:
    for name in PHASES:
        if selected := [call for call in calls if call.name == name]:
            ends = sorted(call.end for call in selected)
            quantiles = [ends[(len(ends) - 1) // 2], ends[-(len(ends) // 10) - 1]] if len(ends) > 2 else ends[:-1]
            totals = f" n{len(ends)} {sum(call.end - call.start for call in selected):.1f}s" if len(ends) > 1 else ""
            print(name, *(f"{value:.2f}" for value in [selected[0].start, *quantiles, ends[-1]]), end=totals + "\n")


def print_usage(calls: list[Call]) -> None:
    for process in sorted({call.process for call in calls}):
        end_time = max((call.end for call in calls if call.process == process and call.name in ("push", "record", "replicas", "install")), default=0)
        samples = [call for call in calls if call.process == process and call.name == "sample" and call.start <= end_time]
        if not samples:
            continue
        seconds: dict[str, float] = collections.defaultdict(float)
        for previous, sample in zip(samples, samples[1:]):
            duration, (cpu_time, _, network_bytes, *_) = sample.start - previous.start, (new - old for new, old in zip(sample.details, previous.details))
            states = {"cpu": cpu_time > 0.5e6 * duration, "disk": sample.details[1] > 0, "net": network_bytes > 100e3 * duration, "wait": True}
            seconds[next(state for state, is_active in states.items() if is_active)] += duration
        cpu_seconds, _, network_mb, read_mb, written_mb, _ = ((new - old) / 1e6 for new, old in zip(samples[-1].details, samples[0].details))
        print(process.split("-")[-1], *(f"{state} {seconds[state]:.1f}" for state in states), f"| {cpu_seconds:.1f}s",
              f"MB net/read/written/RSS {network_mb:.0f}/{read_mb:.0f}/{written_mb:.0f}/{samples[-1].details[5]}")


def print_calls(calls: list[Call]) -> None:
    for call in calls:
        if call.name != "sample":
            print(f"{call.start:.2f} {call.end:.2f}", call.process, call.name, *call.details)


def main() -> None:
    printers = {"phases": print_phases, "usage": print_usage, "calls": print_calls}
    if len(sys.argv) != 3 or sys.argv[1] not in ("build", *printers):
        sys.exit(__doc__)
    if sys.argv[1] == "build":
        build_binary(sys.argv[2])
    else:
        printers[sys.argv[1]](read_calls(sys.argv[2]))


if __name__ == "__main__":
    main()
