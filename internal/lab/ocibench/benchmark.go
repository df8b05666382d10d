// Package ocibench copies a series of builds into Wisp and into docker-registry with skopeo, and compares their
// time and disk use.
package ocibench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/wisp-registry/wisp/internal/base/immutable"
)

// Options describes a benchmark.
type Options struct {
	Executable string
	// Corpus is an OCI layout with the tags build-0 to build-LastBuild.
	Corpus    string
	LastBuild int
	RunCount  int
	// IsPushOnly skips the collection and the pulls.
	IsPushOnly bool
	// Directory receives all state.
	Directory string
}

// Result describes one run on one registry. Sizes count one replica.
type Result struct {
	Registry          string    `json:"registry"`
	PushSeconds       []float64 `json:"push_seconds"`
	FirstBuildBytes   int64     `json:"first_build_bytes"`
	PushedBytes       int64     `json:"pushed_bytes"`
	CollectedBytes    int64     `json:"collected_bytes"`
	CollectionSeconds float64   `json:"collection_seconds"`
	// The last build is pulled before and after the collection.
	PullSeconds          float64 `json:"pull_seconds"`
	CollectedPullSeconds float64 `json:"collected_pull_seconds"`
}

var registries = []struct {
	name  string
	start func(context.Context, Options, string) (*registry, error)
}{{"docker-registry", startBaseline}, {"wisp", startWisp}}

// Run measures the registries alternately, each time from an empty state.
func Run(ctx context.Context, options Options) (results []Result, err error) {
	if options.LastBuild < 0 || options.RunCount < 1 {
		return nil, fmt.Errorf("last build %d and run count %d: expected at least 0 and 1", options.LastBuild, options.RunCount)
	}
	for index := range options.RunCount * len(registries) {
		selected := registries[index%len(registries)]
		m := measurement{Options: options, Result: Result{Registry: selected.name}}
		if m.Directory, err = filepath.Abs(filepath.Join(options.Directory, selected.name)); err != nil {
			return nil, err
		}
		if m.registry, err = selected.start(ctx, options, m.Directory); err != nil {
			return nil, err
		}
		if err = m.measurePushes(ctx); err == nil && !options.IsPushOnly {
			err = m.measureCollection(ctx)
		}
		m.registry.stop()
		if err := errors.Join(err, immutable.RemoveAll(m.Directory)); err != nil {
			return nil, fmt.Errorf("measure %s: %w", selected.name, err)
		}
		results = append(results, m.Result)
	}
	return results, nil
}

type measurement struct {
	Options
	Result
	registry   *registry
	lastDigest string
}

// copyImage returns the duration and the manifest digest of a copy. skopeo verifies every blob.
func (m *measurement) copyImage(ctx context.Context, source, destination string) (seconds float64, digest string, err error) {
	digestFile, credentials := filepath.Join(m.Directory, "digest"), "user:"+m.registry.token
	command := exec.CommandContext(ctx, "skopeo", "copy", "--quiet", "--preserve-digests", "--digestfile", digestFile,
		"--src-creds", credentials, "--dest-creds", credentials, source, destination)
	command.Env = append(os.Environ(), "SSL_CERT_FILE="+m.registry.caFile)
	startTime := time.Now()
	if output, err := command.CombinedOutput(); err != nil {
		return 0, "", fmt.Errorf("copy %s to %s: %w: %s", source, destination, err, output)
	}
	seconds = time.Since(startTime).Seconds()
	content, err := os.ReadFile(digestFile)
	return seconds, string(content), err
}

func (m *measurement) formatReference(build int) string {
	return fmt.Sprintf("docker://%s/app:build-%d", m.registry.host, build)
}

func (m *measurement) measurePushes(ctx context.Context) (err error) {
	m.PushSeconds = make([]float64, m.LastBuild+1)
	for build := range m.PushSeconds {
		if m.PushSeconds[build], m.lastDigest, err = m.copyImage(ctx, fmt.Sprintf("oci:%s:build-%d", m.Corpus, build), m.formatReference(build)); err != nil {
			return err
		}
		if m.PushedBytes, err = m.registry.measureDiskUse(); err != nil {
			return err
		}
		if build == 0 {
			m.FirstBuildBytes = m.PushedBytes
		}
	}
	return nil
}

func (m *measurement) measurePull(ctx context.Context) (float64, error) {
	outputDirectory := filepath.Join(m.Directory, "pulled")
	seconds, actual, err := m.copyImage(ctx, m.formatReference(m.LastBuild), "dir:"+outputDirectory)
	if err == nil && actual != m.lastDigest {
		err = fmt.Errorf("pull: expected digest %s, actual digest %s", m.lastDigest, actual)
	}
	return seconds, errors.Join(err, immutable.RemoveAll(outputDirectory))
}

func (m *measurement) measureCollection(ctx context.Context) (err error) {
	if m.PullSeconds, err = m.measurePull(ctx); err != nil {
		return err
	}
	startTime := time.Now()
	if err := m.registry.collectGarbage(ctx); err != nil {
		return err
	}
	m.CollectionSeconds = time.Since(startTime).Seconds()
	if m.CollectedBytes, err = m.registry.measureDiskUse(); err != nil {
		return err
	}
	m.CollectedPullSeconds, err = m.measurePull(ctx)
	return err
}

// WriteTable prints one row for each result.
func WriteTable(output io.Writer, results []Result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REGISTRY\tALL PUSHES\tFIRST PUSH\tDISK, FIRST BUILD\tDISK, ALL\tDISK AFTER GC\tGC\tPULL\tPULL AFTER GC")
	for _, r := range results {
		var totalSeconds float64
		for _, seconds := range r.PushSeconds {
			totalSeconds += seconds
		}
		fmt.Fprintf(table, "%s\t%.2f s\t%.2f s\t%d MB\t%d MB\t%d MB\t%.1f s\t%.2f s\t%.2f s\n", r.Registry, totalSeconds, r.PushSeconds[0],
			r.FirstBuildBytes/1e6, r.PushedBytes/1e6, r.CollectedBytes/1e6, r.CollectionSeconds, r.PullSeconds, r.CollectedPullSeconds)
	}
	return table.Flush()
}
