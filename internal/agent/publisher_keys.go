package agent

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
)

var errOtherPublisherKeys = errors.New("the running agent accepts versions that --publisher-key does not: restart it with these keys")

// listPublisherKeys returns c.PublisherKeys and the keys of c.References, for the site at which c.DataDirectory is enrolled.
func (c Config) listPublisherKeys() store.PublisherKeys {
	keys := store.PublisherKeys{Keys: c.PublisherKeys, RepositoryKeys: map[string][]publisher.Key{}}
	var site string
	if stored, _, err := loadIdentity(getIdentityPath(c.DataDirectory), slog.New(slog.DiscardHandler)); err == nil { // The enrollment reports a failure.
		site = stored.Enrollment.Site
	}
	for _, config := range c.References {
		repository := store.FormatAnySiteRepository(config.Name.Repository)
		if reference, err := config.selectReference(site); err == nil {
			repository = reference.Repository
		}
		if len(config.PublisherKeys) > 0 {
			keys.RepositoryKeys[repository] = config.PublisherKeys
		}
	}
	return keys
}

// applyPublisherKeys stores the keys of config, and returns those that apply. A command keeps the stored keys of each kind that
// config lacks, and an agent removes them.
func applyPublisherKeys(config Config, imageStore *store.Store, isTransient bool) (store.PublisherKeys, error) {
	keys := config.listPublisherKeys()
	stored, err := imageStore.GetPublisherKeys()
	if err != nil || (keys.IsEmpty() && stored.IsEmpty()) {
		return keys, err
	}
	if isTransient && len(keys.Keys) == 0 {
		keys.Keys = stored.Keys
	}
	if isTransient && len(keys.RepositoryKeys) == 0 {
		keys.RepositoryKeys = stored.RepositoryKeys
	}
	if len(keys.Keys) == 0 && len(stored.Keys) > 0 {
		config.Logger.Warn("the robot no longer requires signatures, because the agent has no --publisher-key")
	}
	return keys, imageStore.SetAllPublisherKeys(keys)
}

// storeAgentKeys makes the keys apply to commands and container runtimes while the agent waits for its enrollment.
func storeAgentKeys(config Config) error {
	if config.listPublisherKeys().IsEmpty() {
		return nil
	}
	imageStore, err := store.Open(config.DataDirectory)
	if err == nil {
		_, err = applyPublisherKeys(config, imageStore, false)
	}
	return err
}

func (c Command) listPublisherKeys() store.PublisherKeys {
	return Config{DataDirectory: c.DataDirectory, PublisherKeys: c.PublisherKeys, References: c.References}.listPublisherKeys()
}

// OpenStore gives a new store the keys of c, without which an adopted image would start by its digest. An existing store keeps
// its keys, because an agent may be running with them.
func (c Command) OpenStore() (*store.Store, error) {
	_, existingErr := store.OpenExisting(c.DataDirectory)
	imageStore, err := store.Open(c.DataDirectory)
	if keys := c.listPublisherKeys(); err == nil && existingErr != nil && !keys.IsEmpty() {
		err = imageStore.SetAllPublisherKeys(keys)
	}
	return imageStore, err
}

// checkAgentKeys keeps the running agent, which uses its own settings, from ignoring the keys of c.
func (c Command) checkAgentKeys() error {
	required := c.listPublisherKeys()
	if required.IsEmpty() {
		return nil
	}
	imageStore, err := store.OpenExisting(c.DataDirectory)
	if err != nil {
		return err
	}
	accepted, err := imageStore.GetPublisherKeys()
	if err != nil {
		return err
	}

	if len(required.Keys) > 0 && acceptsOtherSigner(accepted.Keys, required.Keys) {
		return errOtherPublisherKeys
	}
	for repository, keys := range required.RepositoryKeys {
		if acceptsOtherSigner(accepted.GetKeys(repository), keys) {
			return errOtherPublisherKeys
		}
	}
	return nil
}

func acceptsOtherSigner(accepted, required []publisher.Key) bool {
	isUnlisted := func(key publisher.Key) bool {
		return !slices.ContainsFunc(required, func(other publisher.Key) bool { return bytes.Equal(key, other) })
	}
	return len(accepted) == 0 || slices.ContainsFunc(accepted, isUnlisted)
}

// listVerifiedTags returns protocol.AgentInfo.VerifiedTags.
func listVerifiedTags(keys store.PublisherKeys, followed []protocol.Reference) (tags []protocol.Reference) {
	for _, tag := range followed {
		if len(keys.Keys) == 0 && len(keys.GetKeys(tag.Repository)) > 0 && len(tags) < protocol.MaxRobotImageCount {
			tags = append(tags, tag)
		}
	}
	return tags
}
