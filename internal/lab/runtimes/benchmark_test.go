package runtimes_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/dockerimport"
	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
)

var (
	fileCount   = flag.Int("file-count", 180_000, "files of the benchmark's image")
	imageBytes  = flag.Int64("image-bytes", 1_000_000_000, "size of the benchmark's image")
	buildCount  = flag.Int("build-count", 5, "typical builds of a benchmark")
	dropsCaches = flag.Bool("drop-caches", false, "also measure cold starts, by dropping the page cache of the whole machine")
)

// buildSeries generates the versions of one image, with random content, straight into a store.
type buildSeries struct {
	*fixture
	busybox *storetest.Image
	entries []manifest.Entry
	// fileIndexes has the positions of the generated files in entries.
	fileIndexes []int
	random      *rand.Rand
	sequence    uint64
}

func newBuildSeries(f *fixture) *buildSeries {
	image := newBusyboxImage(f.t, storetest.NewImage(), "first")
	image.AddSourceFiles(0, *fileCount)
	s := &buildSeries{fixture: f, busybox: newBusyboxImage(f.t, storetest.NewImage(), "first"), entries: image.BuildManifest(f.t).Entries, random: rand.New(rand.NewPCG(1, 1))}
	for index := range s.entries {
		if entry := &s.entries[index]; strings.HasSuffix(entry.Path, ".py") {
			entry.Size = 1 + int64(s.random.ExpFloat64()*float64(*imageBytes)/float64(*fileCount))
			s.fileIndexes = append(s.fileIndexes, index)
		}
	}
	return s
}

// drawFiles returns fraction of all files, from among the first poolFraction of them.
func (s *buildSeries) drawFiles(fraction, poolFraction float64) []int {
	pool := slices.Clone(s.fileIndexes[:int(poolFraction*float64(*fileCount))])
	s.random.Shuffle(len(pool), func(left, right int) { pool[left], pool[right] = pool[right], pool[left] })
	return pool[:int(fraction*float64(*fileCount))]
}

// drawTypicalBuild changes a fifth of the application's files (600 of 3,000 in 180,000), and in every tenth build 2,000 others.
func (s *buildSeries) drawTypicalBuild() []int {
	changed := s.drawFiles(1.0/300, 1.0/60)
	if s.sequence%10 == 0 {
		start := s.random.IntN(*fileCount - *fileCount/90)
		changed = append(changed, s.fileIndexes[start:start+*fileCount/90]...)
	}
	slices.Sort(changed)
	return slices.Compact(changed)
}

// storeBuild gives new content to the files at changedIndexes. It returns the image, and the disk blocks of those files in bytes.
func (s *buildSeries) storeBuild(changedIndexes []int) (image store.Image, changedBytes int64) {
	batch, err := s.store.NewBatch()
	require.NoError(s.t, err)
	defer batch.Close()
	s.sequence++
	s.busybox.PutObjects(s.t, batch, reference, s.sequence)

	var group errgroup.Group
	group.SetLimit(4)
	for _, index := range changedIndexes {
		entry := &s.entries[index]
		changedBytes += (entry.Size + 4095) &^ 4095
		group.Go(func() error {
			var seed [32]byte
			copy(seed[:], fmt.Sprint(s.sequence, " ", index))
			info, err := batch.PutObject(s.t.Context(), io.LimitReader(rand.NewChaCha8(seed), entry.Size))
			entry.Digest, entry.ModTime = info.Digest, entry.ModTime.Add(time.Second)
			return err
		})
	}
	require.NoError(s.t, group.Wait())

	image = store.Image{Reference: reference, Sequence: s.sequence}
	image.Manifest, err = manifest.Store(s.t.Context(), batch, &manifest.Manifest{Config: []byte("{}"), Entries: s.entries})
	require.NoError(s.t, err)
	image.Version, err = manifest.StoreVersion(s.t.Context(), batch, &manifest.Version{Platforms: []manifest.PlatformManifest{{Platform: "linux/amd64", Manifest: image.Manifest}}})
	require.NoError(s.t, err)
	require.NoError(s.t, batch.Commit(s.t.Context()))
	return image, changedBytes
}

// measurePreparation returns the seconds until prepare calls setReady, which then makes image ready.
func (s *buildSeries) measurePreparation(image store.Image, prepare func(setReady func() error) error) (seconds float64) {
	start := time.Now()
	require.NoError(s.t, prepare(func() error {
		seconds = time.Since(start).Seconds()
		return s.store.SetReady(s.t.Context(), image)
	}))
	return seconds
}

func (f *fixture) measureDiskUsage(paths ...string) (totalBytes float64) {
	for _, path := range paths {
		size, err := strconv.ParseFloat(strings.Fields(f.runProgram("du", "-sx", "-B1", path))[0], 64)
		require.NoError(f.t, err)
		totalBytes += size
	}
	return totalBytes
}

// measureStart returns the seconds from the start of "wisp run" to the container's first output.
func (f *fixture) measureStart() float64 {
	start := time.Now()
	running := f.startContainer("wisp", "run", reference, "--network", "none", "--", "/bin/busybox", "echo", "started")
	_, err := running.output.ReadString('\n')
	require.NoError(f.t, err)
	seconds := time.Since(start).Seconds()
	require.NoError(f.t, running.command.Wait())
	return seconds
}

func reportSamples(b *testing.B, unit string, samples []float64) {
	slices.Sort(samples)
	b.ReportMetric(samples[len(samples)/2], "median-"+unit)
	b.ReportMetric(samples[len(samples)-1], "max-"+unit)
}

// BenchmarkStart measures the preparation of layers and "wisp run". Use -benchtime 1x.
func BenchmarkStart(b *testing.B) {
	s := newBuildSeries(newFixture(b))
	manager, err := rootfs.NewManager(s.directory + "/data")
	require.NoError(b, err)
	prepareBuild := func(changedIndexes []int) float64 {
		image, _ := s.storeBuild(changedIndexes)
		return s.measurePreparation(image, func(setReady func() error) error { return manager.PrepareImage(b.Context(), image, setReady) })
	}
	b.ReportMetric(prepareBuild(s.fileIndexes), "base-s")
	b.ReportMetric(s.measureDiskUsage("data/trees")/1e6, "base-MB")
	var samples []float64
	for range *buildCount {
		samples = append(samples, prepareBuild(s.drawTypicalBuild()))
	}
	reportSamples(b, "prepare-s", samples)

	s.measureStart()
	s.reportStarts(b, "unsealed")
	agent := s.startDaemon("wisp", "agent", "--listen", "127.0.0.1:0", "--log-level", "warn")
	s.waitForOutput(`"is_site_leader":true`, "wisp", "status", "--json")
	testenv.WaitUntil(b, s.store.IsSealed)
	s.reportStarts(b, "agent")
	killDaemon(agent)
	s.measureStart()
	s.reportStarts(b, "no-agent")
	if *dropsCaches {
		s.reportKernelMemory(b)
	}
}

func (f *fixture) dropCaches() {
	unix.Sync()
	require.NoError(f.t, os.WriteFile("/proc/sys/vm/drop_caches", []byte("3"), 0))
}

// reportKernelMemory measures idle containers that have looked up every file. It needs an otherwise idle machine.
func (f *fixture) reportKernelMemory(b *testing.B) {
	readKibibytes := func() float64 {
		f.dropCaches()
		time.Sleep(3 * time.Second) // The kernel frees inodes after an RCU grace period.
		total, err := strconv.ParseFloat(f.runProgram("awk", "/^(SUnreclaim|Shmem|Percpu|KernelStack|PageTables):/ { sum += $2 } END { print sum }", "/proc/meminfo"), 64)
		require.NoError(b, err)
		return total
	}

	const containerCount = 8
	previous := readKibibytes()
	for range containerCount {
		running := f.startContainer("wisp", "run", reference, "--", "/bin/busybox", "sh", "-c", "busybox du -s /usr; read line")
		_, err := running.output.ReadString('\n')
		require.NoError(b, err)
	}
	b.ReportMetric((readKibibytes()-previous)/containerCount, "kernel-KiB/container")
}

func (f *fixture) reportStarts(b *testing.B, condition string) {
	var warm, cold []float64
	for range 5 {
		warm = append(warm, f.measureStart())
	}
	reportSamples(b, "warm-s-"+condition, warm)
	if !*dropsCaches {
		return
	}

	for range 3 {
		f.dropCaches()
		cold = append(cold, f.measureStart())
	}
	reportSamples(b, "cold-s-"+condition, cold)
}

// BenchmarkDockerImport measures typical builds, and then one that changes 3% of the files everywhere. Use -benchtime 1x.
func BenchmarkDockerImport(b *testing.B) {
	e := newFixture(b).startEngine("docker")
	s, importer := newBuildSeries(e.fixture), e.newImporter(e.socketPath)
	seconds, imageDiskBytes := s.importBuild(importer, s.fileIndexes)
	b.ReportMetric(seconds, "base-s")

	var times, ratios []float64
	for build := range *buildCount {
		seconds, _ := s.importBuild(importer, s.drawTypicalBuild())
		require.NoError(b, importer.Reconcile(b.Context()))
		s.collectStore(b)
		if times = append(times, seconds); build%10 == 9 || build == *buildCount-1 {
			ratios = append(ratios, s.measureDiskUsage("docker", "data")/imageDiskBytes)
		}
		e.requireLatestContent(s)
	}
	reportSamples(b, "typical-s", times)
	reportSamples(b, "disk/image", ratios)

	previousBytes, previousLayerCount := s.measureDiskUsage("docker"), len(e.listDiffIDs(reference))
	seconds, changedBytes := s.importBuild(importer, s.drawFiles(0.03, 1))
	b.ReportMetric(seconds, "3%-s")
	b.ReportMetric((s.measureDiskUsage("docker")-previousBytes)/changedBytes, "3%-added/changed")
	b.ReportMetric(float64(len(e.listDiffIDs(reference))-previousLayerCount), "3%-added-layers")
}

func (s *buildSeries) importBuild(importer *dockerimport.Importer, changedIndexes []int) (seconds, changedBytes float64) {
	image, size := s.storeBuild(changedIndexes)
	seconds = s.measurePreparation(image, func(setReady func() error) error { return importer.PrepareImage(s.t.Context(), image, setReady) })

	manager, err := rootfs.NewManager(s.directory + "/data") // The agent also writes stubs, which count as disk usage.
	require.NoError(s.t, err)
	require.NoError(s.t, manager.PrepareImage(s.t.Context(), image, func() error { return nil }))
	manager.RemoveUnusedFiles()
	return seconds, float64(size)
}

// requireLatestContent hashes, in a container, the files that typical builds change most.
func (e *engine) requireLatestContent(s *buildSeries) {
	arguments, expected := []string{containerdName, "/bin/busybox", "sha256sum"}, ""
	for _, index := range s.fileIndexes[:*fileCount/60] {
		arguments, expected = append(arguments, s.entries[index].Path), expected+s.entries[index].Digest.Hex()+"  "+s.entries[index].Path+"\n"
	}
	require.Equal(e.t, expected, e.runProgram("docker run", arguments...)+"\n")
}
