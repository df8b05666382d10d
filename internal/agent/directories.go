package agent

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/datadirectory"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var verifyDirectoriesRoute = protocol.NewRoute[protocol.Empty, RuntimeReport]("agent/verify-directories", "")

// recordDirectories tells starts and commands which references have a directory.
func recordDirectories(imageStore *store.Store, directories []*datadirectory.Directory) error {
	published := map[string]store.PublishedDirectory{}
	for _, directory := range directories {
		published[directory.Reference.String()] = directory.Describe()
	}
	return imageStore.SetPublishedDirectories(published)
}

func verifyDirectories(ctx context.Context, imageStore *store.Store, directories []*datadirectory.Directory) (report RuntimeReport) {
	var err error
	for _, directory := range directories {
		directory.RequestVerification()
		err = errors.Join(err, directory.Maintain(ctx, imageStore, time.Now()))
	}
	if err != nil {
		report.Failure = err.Error()
	}
	return report
}

func (d *daemon) serveDirectoryVerification(ctx context.Context, _ protocol.Empty) (RuntimeReport, error) {
	r, err := d.waitForRobot(ctx)
	if err != nil {
		return RuntimeReport{}, err
	}
	return verifyDirectories(ctx, r.store, d.directories), nil
}

// VerifyDirectories rehashes and repairs the published directories of the running agent, or else of the latest one.
func (c Command) VerifyDirectories(ctx context.Context) (RuntimeReport, error) {
	imageStore, err := store.OpenExisting(c.DataDirectory)
	if err != nil {
		return RuntimeReport{}, err
	}
	published, err := imageStore.ListPublishedDirectories()
	if err != nil || len(published) == 0 {
		return RuntimeReport{}, err
	}
	lock, err := lockDataDirectory(ctx, c.DataDirectory)
	if errors.Is(err, errAgentRunning) {
		return callAgent(ctx, c.DataDirectory, verifyDirectoriesRoute, protocol.Empty{})
	}
	if err != nil {
		return RuntimeReport{}, err
	}
	defer lock.Close()
	enrolled, err := readIdentity(getIdentityPath(c.DataDirectory))
	if err != nil {
		return RuntimeReport{}, err
	}

	var directories []*datadirectory.Directory
	for name, stored := range published {
		reference, err := protocol.ParseReference(name)
		if err != nil {
			return RuntimeReport{}, err
		}
		directory := datadirectory.New(datadirectory.Config{
			Path: filepath.Dir(stored.LinkPath), Reference: reference, ClusterID: enrolled.Enrollment.Trust.ClusterID, Member: stored.Member, Logger: slog.Default(),
		})
		directories = append(directories, directory)
	}
	report := verifyDirectories(ctx, imageStore, directories)
	for _, directory := range directories {
		err = errors.Join(err, directory.ApplyStoreOwner(imageStore))
	}
	return report, err
}
