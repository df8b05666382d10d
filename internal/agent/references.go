package agent

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/activation"
	"github.com/wisp-registry/wisp/internal/agent/datadirectory"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/updater"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
)

// ReferenceConfig is a followed reference to which the hooks and the health check of Config.Activation do not apply.
type ReferenceConfig struct {
	// Name is the reference or, with IsSiteData, its name among the data of the robot's site.
	Name       protocol.Reference
	IsSiteData bool
	// Directory, unless empty, and Member are as in datadirectory.Config.
	Directory, Member string
	// Actions has only commands.
	Actions activation.Actions
	// PublisherKeys, unless empty, replace Config.PublisherKeys for the reference's repository.
	PublisherKeys []publisher.Key
}

func (r ReferenceConfig) selectReference(site string) (protocol.Reference, error) {
	if r.IsSiteData {
		return r.Name.SelectSiteData(site)
	}
	return r.Name, nil
}

// applyReferences adds c.References, as the robot of enrollment follows them, to the other fields of c. It returns their directories.
func (c *Config) applyReferences(enrollment protocol.Enrollment, getStore func() *store.Store) (directories []*datadirectory.Directory, _ error) {
	c.Followed, c.Activation.ReferenceActions = slices.Clone(c.Followed), map[string]activation.Actions{}
	for _, config := range c.References {
		reference, err := config.selectReference(enrollment.Site)
		if err != nil {
			return nil, err
		}

		actions := config.Actions
		if config.Directory != "" {
			directory := datadirectory.New(datadirectory.Config{
				Path: config.Directory, Reference: reference, ClusterID: enrollment.Trust.ClusterID, Member: config.Member, Logger: c.Logger,
			})
			if err := directory.Initialize(); err != nil { // The robot must still get its other updates.
				c.Logger.Error("initialize a directory", "reference", reference, "error", err)
			}
			actions.PrepareFiles = func(ctx context.Context, image store.Image) error { return directory.Prepare(ctx, getStore(), image) }
			actions.PublishFiles = func(ctx context.Context, image store.Image) error { return directory.Publish(ctx, getStore(), image) }
			directories, c.failureSources = append(directories, directory), append(c.failureSources, directory)
		}
		c.Followed, c.Activation.ReferenceActions[reference.String()] = append(c.Followed, reference), actions
	}
	return directories, nil
}

// listFollowed returns c.Followed and c.References, given a Config without applyReferences.
func (c Config) listFollowed(site string) []protocol.Reference {
	followed := slices.Clone(c.Followed)
	for _, config := range c.References {
		if reference, err := config.selectReference(site); err == nil { // The daemon fails otherwise.
			followed = append(followed, reference)
		}
	}
	return followed
}

// removeForeignSiteData removes the references to the data of other sites than site.
func removeForeignSiteData(ctx context.Context, dataDirectory, site string, imageStore *store.Store) error {
	statuses, err := imageStore.ListReferences()
	for name := range statuses {
		reference, _ := protocol.ParseReference(name) // An invalid name is no site data.
		if owner, _, isSiteData := protocol.SplitSiteData(reference.Repository); isSiteData && owner != site {
			err = errors.Join(err, updater.RemovePendingReleases(getPendingDirectory(dataDirectory), reference), imageStore.RemoveReference(ctx, name))
		}
	}
	return err
}
