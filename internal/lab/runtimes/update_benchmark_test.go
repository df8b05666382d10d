package runtimes_test

import (
	"archive/tar"
	"bufio"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/relay"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

var (
	hasNanoseconds  = flag.Bool("nanoseconds", false, "give the files of an OCI layout random mtimes with nanoseconds")
	changedFileSize = flag.Int("changed-file-size", 1000, "bytes of each file that changes after an adoption")
)

const (
	// layoutFileSize is small, so that the costs for each file dominate.
	layoutFileSize = 100
	// settlingTime covers what an agent does after an update: removing layers and releasing memory.
	settlingTime = 5 * time.Second
)

// layoutSeries generates the builds of one image in an OCI layout, with the tags 1, 2 and so on. Each adds one layer.
type layoutSeries struct {
	*fixture
	random     *rand.Rand
	buildCount int
}

// newLayoutSeries generates build 1.
func newLayoutSeries(f *fixture) *layoutSeries {
	f.prefixes["admin"] = slices.Concat(f.prefixes["wisp"], []string{"--token-file", "token"})
	f.writeFile("token", f.cluster.AdminToken)
	f.environment = append(f.environment, "XDG_CACHE_HOME="+f.directory+"/cache")
	f.runProgram("umoci", "init", "--layout", "layout")
	f.runProgram("umoci", "new", "--image", "layout:0")
	f.runProgram("umoci", "insert", "--image", "layout:0", "build", "/bin")

	s := &layoutSeries{fixture: f, random: rand.New(rand.NewPCG(1, 1))}
	s.addBuild(*fileCount, layoutFileSize)
	return s
}

// addBuild gives random content of fileSize bytes to changedCount random files, and returns the build's tag.
func (s *layoutSeries) addBuild(changedCount, fileSize int) string {
	file, err := os.Create(s.directory + "/layer.tar")
	require.NoError(s.t, err)
	buffer := bufio.NewWriter(file)
	archive, indexes := tar.NewWriter(buffer), s.random.Perm(*fileCount)[:changedCount]
	slices.Sort(indexes)
	s.buildCount++

	isWritten := map[string]bool{".": true}
	var writeHeader func(header tar.Header)
	writeHeader = func(header tar.Header) {
		if parent := path.Dir(header.Name); !isWritten[parent] {
			isWritten[parent] = true
			writeHeader(tar.Header{Typeflag: tar.TypeDir, Name: parent, Mode: 0o755, ModTime: header.ModTime})
		}
		if *hasNanoseconds {
			header.Format, header.ModTime = tar.FormatPAX, header.ModTime.Add(time.Duration(s.random.Int64N(int64(time.Second))))
		}
		require.NoError(s.t, archive.WriteHeader(&header))
	}
	for _, index := range indexes {
		name := fmt.Sprintf("usr/lib/package-%d/module-%d/source-file-%d.py", index/1000, index/10, index)
		writeHeader(tar.Header{Name: name, Mode: 0o644, Size: int64(fileSize), ModTime: time.Unix(int64(1_700_000_000+s.buildCount*86400+index/100), 0)})
		_, err := archive.Write(testenv.GenerateContent(fmt.Sprint(s.buildCount, " ", index), fileSize))
		require.NoError(s.t, err)
	}

	require.NoError(s.t, errors.Join(archive.Close(), buffer.Flush(), file.Close()))
	s.runProgram("umoci", "raw", "add-layer", "--image", fmt.Sprint("layout:", s.buildCount-1), "--tag", fmt.Sprint(s.buildCount), "layer.tar")
	return fmt.Sprint(s.buildCount)
}

// pushTag returns the reference of the pushed build.
func (s *layoutSeries) pushTag(tag string) string {
	s.runProgram("admin", "push", "oci:layout:"+tag, "app:"+tag)
	return "app:" + tag
}

// promoteBuild moves the followed tag to source, and returns the seconds until isReady accepts its digest.
func (s *layoutSeries) promoteBuild(source string, isReady func(digest string) bool) float64 {
	var tag struct{ Digest string }
	require.NoError(s.t, json.Unmarshal([]byte(s.runProgram("admin", "tag", "set", source, reference, "--json")), &tag))
	start := time.Now()
	require.Eventually(s.t, func() bool { return isReady(tag.Digest) }, time.Hour, 5*time.Millisecond)
	return time.Since(start).Seconds()
}

func (f *fixture) isReady(digest string) bool {
	references, _ := f.store.ListReferences()
	return references[reference].Current.Version.String() == digest
}

// measureCPU returns the CPU seconds that process uses during action and the following settlingTime.
func (f *fixture) measureCPU(process *os.Process, action func()) float64 {
	var start, end unix.Timespec
	clock := int32(^process.Pid<<3 | 2) // The result of clock_getcpuclockid.
	require.NoError(f.t, unix.ClockGettime(clock, &start))
	action()
	time.Sleep(settlingTime)
	require.NoError(f.t, unix.ClockGettime(clock, &end))
	return time.Duration(end.Nano() - start.Nano()).Seconds()
}

// BenchmarkUpdate measures an agent's first pull, and one-file updates before and after a build that changes 3% of the
// files. Use -benchtime 1x.
func BenchmarkUpdate(b *testing.B) {
	s := newLayoutSeries(newFixture(b))
	first := s.pushTag("1")
	agent := s.startDaemon("wisp", "agent", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "error")
	measureUpdates := func(name string, sources ...string) {
		var cpuTimes, times []float64
		for _, source := range sources {
			cpuTimes = append(cpuTimes, s.measureCPU(agent.Process, func() { times = append(times, s.promoteBuild(source, s.isReady)) }))
		}
		reportSamples(b, name+"-cpu-s", cpuTimes)
		reportSamples(b, name+"-s", times)
	}
	pushBuilds := func(count, changedCount int) (sources []string) {
		for range count {
			sources = append(sources, s.pushTag(s.addBuild(changedCount, layoutFileSize)))
		}
		return sources
	}

	measureUpdates("first", first)
	b.ReportMetric(s.measureCPU(agent.Process, func() {}), "idle-cpu-s")
	measureUpdates("one-file", pushBuilds(*buildCount, 1)...)
	measureUpdates("3%", pushBuilds(1, *fileCount*3/100)...)
	measureUpdates("later-one-file", pushBuilds(*buildCount, 1)...)

	killDaemon(agent)
	s.runProgram("admin", "tag", "set", pushBuilds(1, 1)[0], reference)
	pull := s.newCommand("admin", "pull", reference)
	require.NoError(b, pull.Run())
	b.ReportMetric((pull.ProcessState.UserTime() + pull.ProcessState.SystemTime()).Seconds(), "no-agent-cpu-s")
}

// BenchmarkAdoption counts the TCP payload of the first pull after an adoption, in both directions. That build
// replaces 3% of the files with random bytes. Use -benchtime 1x.
func BenchmarkAdoption(b *testing.B) {
	s, uplink := newLayoutSeries(newFixture(b)), &relay.Uplink{}
	changedCount := *fileCount * 3 / 100
	target := s.pushTag(s.addBuild(changedCount, *changedFileSize))
	endpoint, err := uplink.AddEndpoint(b.Context(), "127.0.0.1:0", s.cluster.Endpoints[0])
	require.NoError(b, err)
	reportPull := func(name string, preparation ...string) {
		s.runProgram("wisp", append(preparation, "--data-dir", name)...)
		previousCount := uplink.CountBytes()
		s.runProgram("admin", "pull", target, "--registry", endpoint, "--data-dir", name)
		b.ReportMetric(float64(uplink.CountBytes()-previousCount-int64(*changedFileSize*changedCount))/1e6, name+"-extra-MB")
		s.runProgram("wisp", "wipe", "--data-dir", name)
	}

	sources := s.startAdoptionSources()
	s.runProgram("skopeo", "copy", "--quiet", "oci:layout:1", "docker-archive:old.tar:"+containerdName)
	s.runProgram("podman", "load", "--quiet", "--input", "old.tar")
	s.waitForOutput("", "ctr", "images", "import", "--no-unpack", "old.tar")
	s.runProgram("docker", "load", "--input", "old.tar")
	for runtime, source := range sources {
		reportPull("unknown-"+runtime, "adopt", source)
	}

	s.runProgram("admin", "push", "docker-archive:old.tar", "app:1")
	target = s.pushTag(s.addBuild(1, layoutFileSize)) // The cached plans of the other target state that the base is unknown.
	reportPull("ordinary", "--token-file", "token", "pull", "app:1")
	for runtime, source := range sources {
		reportPull("known-"+runtime, "adopt", source)
	}
}

// BenchmarkSnapshotter measures how soon a container can start after a tag move, under CRI's namespace and, with
// -containerd-store, under Docker. Use -benchtime 1x.
func BenchmarkSnapshotter(b *testing.B) {
	s, namespace := newLayoutSeries(newFixture(b)), "k8s.io"
	s.writeFile("containerd.toml", fmt.Sprintf(criConfig, s.directory))
	if *hasContainerdStore {
		namespace = "moby"
	}
	for _, program := range []string{"ctr", "ctr run"} {
		s.prefixes[program][slices.Index(s.prefixes[program], "--namespace")+1] = namespace
	}
	s.prefixes["start"] = slices.Concat(s.prefixes["ctr run"], []string{"--rm", "--snapshotter", "wisp", containerdName, "benchmark"})
	agent := s.startAgent("--containerd-namespace", namespace)
	s.startDaemon("containerd")
	if *hasContainerdStore {
		s.startDockerOnContainerd("wisp")
		s.prefixes["start"] = slices.Concat(s.prefixes["docker run"], []string{containerdName})
	}

	isListed := func(digest string) bool {
		return s.isReady(digest) && strings.Contains(s.runProgram("ctr", "images", "list"), digest)
	}
	b.ReportMetric(s.promoteBuild(s.pushTag("1"), isListed), "first-s")
	var cpuTimes, updateTimes, runTimes []float64
	for range *buildCount {
		source := s.pushTag(s.addBuild(1, layoutFileSize))
		cpuTimes = append(cpuTimes, s.measureCPU(agent.Process, func() { updateTimes = append(updateTimes, s.promoteBuild(source, isListed)) }))
		start := time.Now()
		s.runProgram("start", "/bin/busybox", "true")
		runTimes = append(runTimes, time.Since(start).Seconds())
	}
	reportSamples(b, "one-file-cpu-s", cpuTimes)
	reportSamples(b, "one-file-s", updateTimes)
	reportSamples(b, "run-s", runTimes)
	s.runProgram("mkdir", "-p", "docker")
	b.ReportMetric(s.measureDiskUsage("root", "docker", "data/containerd")/1e6, "runtime-MB")
}
