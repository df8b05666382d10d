package monitor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	sampleInterval = time.Second
	// profileInterval is the duration of each CPU profile, and the time between heap profiles.
	profileInterval = 5 * time.Second
	// responseTimeout ends the wait for a machine without power.
	responseTimeout = 5 * time.Second
)

// Target is a node to record.
type Target struct {
	// Endpoint is the node's https://IPV4:PORT. Its monitor listens at MonitorPort of that address.
	Endpoint    string
	MonitorPort string
	// Directory is created, and receives samples.json, cpu-SECOND.pprof and heap-SECOND.pprof. SECOND counts from StartRecording.
	Directory string
}

// Recording collects the samples and profiles of one node. It skips those that the node does not deliver.
type Recording struct {
	directory, monitorURL, nodePort string
	transport                       http.Transport
	startTime                       time.Time
	stop                            context.CancelFunc
	tasks                           sync.WaitGroup
	samples                         []Sample
	writeErr                        error
}

// StartRecording returns after the first sample. The caller must call Finish.
func StartRecording(ctx context.Context, target Target) (*Recording, error) {
	endpoint, err := url.Parse(target.Endpoint)
	if err = errors.Join(err, os.MkdirAll(target.Directory, 0o755)); err != nil {
		return nil, err
	}
	r := &Recording{directory: target.Directory, monitorURL: "http://" + net.JoinHostPort(endpoint.Hostname(), target.MonitorPort), nodePort: endpoint.Port()}
	r.addSample(ctx)
	r.startTime = time.Now()

	var running context.Context
	running, r.stop = context.WithCancel(ctx)
	r.tasks.Go(func() {
		for notify.Sleep(running, sampleInterval-time.Since(r.startTime)%sampleInterval) == nil {
			r.addSample(ctx)
		}
	})
	r.tasks.Go(func() {
		for running.Err() == nil {
			if !r.saveProfile(ctx, "cpu", fmt.Sprint("profile?seconds=", profileInterval.Seconds())) || !r.saveProfile(ctx, "heap", "heap") {
				_ = notify.Sleep(running, sampleInterval) // The loop's condition handles the end.
			}
		}
	})
	return r, nil
}

// Finish waits for the running profile, and returns the samples in order of time.
func (r *Recording) Finish() ([]Sample, error) {
	r.stop()
	r.tasks.Wait()
	r.transport.CloseIdleConnections()
	content, err := json.Marshal(r.samples)
	return r.samples, errors.Join(r.writeErr, err, os.WriteFile(filepath.Join(r.directory, "samples.json"), content, 0o644))
}

func (r *Recording) addSample(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	var sample Sample
	if content, err := fetchURL(ctx, &r.transport, r.monitorURL+samplePath+"?port="+r.nodePort); err == nil && json.Unmarshal(content, &sample) == nil {
		r.samples = append(r.samples, sample)
	}
}

// saveProfile reports whether the node has delivered the profile.
func (r *Recording) saveProfile(ctx context.Context, kind, query string) bool {
	ctx, cancel := context.WithTimeout(ctx, profileInterval+responseTimeout)
	defer cancel()
	name := fmt.Sprintf("%s-%03.0f.pprof", kind, time.Since(r.startTime).Seconds())
	content, err := fetchURL(ctx, &r.transport, r.monitorURL+"/debug/pprof/"+query)
	if err == nil {
		r.writeErr = errors.Join(r.writeErr, os.WriteFile(filepath.Join(r.directory, name), content, 0o644))
	}
	return err == nil
}

func fetchURL(ctx context.Context, transport http.RoundTripper, address string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s has status %d: %s", address, response.StatusCode, content)
	}
	return content, err
}

// SumIncreases returns how much the counter with the given name has grown over samples. It counts a restarted node's from zero.
func SumIncreases(samples []Sample, name string) (sum float64) {
	for index := 1; index < len(samples); index++ {
		if sum += samples[index][name]; samples[index][name] >= samples[index-1][name] {
			sum -= samples[index-1][name]
		}
	}
	return sum
}
