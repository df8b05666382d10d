package collection

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

const (
	// One build in releaseTagPeriod keeps a tag of its own.
	releaseTagPeriod      = 50
	populationConcurrency = 48
	// historyLengthOffset flattens the Zipf distribution of versions over repositories.
	historyLengthOffset = 20
)

// distributeVersions returns the version count of each repository. Each is positive, and they sum to versionCount.
func distributeVersions(versionCount, repositoryCount int) []int {
	totalWeight := 0.0
	for index := range repositoryCount {
		totalWeight += 1 / float64(index+historyLengthOffset)
	}
	counts := make([]int, repositoryCount)
	counts[0] = versionCount
	for index := 1; index < repositoryCount; index++ {
		counts[index] = 1 + int(float64(versionCount-repositoryCount)/totalWeight/float64(index+historyLengthOffset))
		counts[0] -= counts[index]
	}
	return counts
}

// populateRegistry runs the stopped nodes inside this process and stores all histories. Each version gets the
// pack and records of a push, but not its validation, which would take most of the run's time.
func (r *run) populateRegistry(ctx context.Context) (err error) {
	nodes, err := r.startEmbeddedNodes(ctx)
	defer func() {
		for _, node := range nodes {
			err = errors.Join(err, node.Close())
		}
	}()
	if err != nil {
		return err
	}
	if err := r.storeHistories(ctx, nodes); err != nil {
		return err
	}
	r.tables, err = measureTables(ctx, nodes[0].Metadata)
	return err
}

// StoreHistories runs the stopped node of configPath and options.Directory inside this process, and stores the histories
// of options through it. The other nodes of its cluster must be running.
func StoreHistories(ctx context.Context, options Options, configPath string) error {
	if err := options.validate(); err != nil {
		return err
	}
	node, err := startEmbeddedNode(ctx, configPath, options.Directory)
	if err != nil {
		return err
	}
	return errors.Join((&run{Options: options}).storeHistories(ctx, []*server.Node{node}), node.Close())
}

func (r *run) storeHistories(ctx context.Context, nodes []*server.Node) error {
	// The additional history, with one version, is the released one.
	histories := make([]*history, r.RepositoryCount+1)
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(populationConcurrency)
	for index, versionCount := range append(distributeVersions(r.VersionCount, r.RepositoryCount), 1) {
		writers.Go(func() (err error) {
			if histories[index], err = newHistory(r.Options, index); err != nil {
				return err
			}
			err = storeHistory(ctx, nodes[index%len(nodes)], histories[index], versionCount)
			histories[index].maxChangedModules = measuredChangedModules
			return err
		})
		if index%20 == 0 {
			r.Logger.Info("storing versions", "repository_index", index)
		}
	}
	err := writers.Wait()
	r.histories, r.released = histories[:r.RepositoryCount], histories[r.RepositoryCount]
	return err
}

// TableSize is the size of the current records of one etcd table, with their keys.
type TableSize struct {
	Name        string `json:"name"`
	RecordCount int    `json:"record_count"`
	Bytes       int    `json:"bytes"`
}

func measureTables(ctx context.Context, store *metadata.Store) (tables []TableSize, err error) {
	records, _, err := store.KV.AllTables().List(ctx, "")
	for _, record := range records {
		name, _, _ := strings.Cut(record.Key, "/")
		if len(tables) == 0 || tables[len(tables)-1].Name != name {
			tables = append(tables, TableSize{Name: name})
		}
		last := &tables[len(tables)-1]
		last.RecordCount++
		last.Bytes += len(record.Key) + len(record.Value)
	}
	return tables, err
}

// startEmbeddedNodes returns the nodes that started, also on failure.
func (r *run) startEmbeddedNodes(ctx context.Context) ([]*server.Node, error) {
	nodes := make([]*server.Node, r.NodeCount)
	starts, ctx := errgroup.WithContext(ctx)
	for index, process := range r.cluster.Nodes {
		starts.Go(func() (err error) {
			nodes[index], err = startEmbeddedNode(ctx, process.Command[slices.Index(process.Command, "--config")+1], process.DataDirectory)
			return err
		})
	}
	err := starts.Wait()
	return slices.DeleteFunc(nodes, func(node *server.Node) bool { return node == nil }), err
}

func startEmbeddedNode(ctx context.Context, configPath, dataDirectory string) (*server.Node, error) {
	config, err := server.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	return server.Start(ctx, config, dataDirectory, slog.New(slog.DiscardHandler))
}

func storeHistory(ctx context.Context, node *server.Node, h *history, versionCount int) error {
	for previous := new(build); h.buildCount < versionCount; {
		next, err := newBuild(ctx, h)
		if err == nil {
			err = storeBuild(ctx, node, next, previous)
		}
		if err != nil {
			return fmt.Errorf("store build %d of %s: %w", h.buildCount, h.repository, err)
		}
		previous = next
	}
	return nil
}

func storeBuild(ctx context.Context, node *server.Node, next, previous *build) error {
	missing, err := node.Packs.FindMissing(ctx, next.listNewObjects(previous))
	if err != nil {
		return err
	}
	body, err := next.encodeUpload(ctx, missing)
	if err != nil {
		return err
	}
	if err := ingest.New(node.Metadata, node.Packs).UploadObjects(ctx, bytes.NewReader(body)); err != nil {
		return err
	}
	commit := metadata.VersionCommit{RequestID: protocol.GenerateRequestID(), Repository: next.history.repository, Content: next.pages[next.version], Tag: latestTag}
	commit.Layers = next.listLayers()
	if next.history.buildCount%releaseTagPeriod == 0 {
		commit.Tag = fmt.Sprint("release-", next.history.buildCount)
	}
	_, err = node.Metadata.Versions.CommitVersion(ctx, commit)
	return err
}
