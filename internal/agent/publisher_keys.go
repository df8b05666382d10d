package agent

import (
	"bytes"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/publisher"
)

var errOtherPublisherKeys = errors.New("the running agent accepts versions that --publisher-key does not: restart it with these keys")

// applyPublisherKeys stores the keys of config. A command without keys keeps the stored ones, and an agent removes them.
func applyPublisherKeys(config Config, imageStore *store.Store, isTransient bool) (requiresSignatures bool, err error) {
	stored, err := imageStore.ListPublisherKeys()
	if err != nil {
		return false, err
	}
	keys := config.PublisherKeys
	switch {
	case len(keys) > 0:
	case len(stored) == 0:
		return false, nil
	case isTransient:
		keys = stored
	default:
		config.Logger.Warn("the robot no longer requires signatures, because the agent has no --publisher-key")
	}
	return len(keys) > 0, imageStore.SetPublisherKeys(keys)
}

// applyRepositoryKeys stores the keys of config.References. A command keeps the stored ones.
func applyRepositoryKeys(config Config, imageStore *store.Store, isTransient bool) (hasKeys bool, err error) {
	hasStoredKeys, err := imageStore.HasRepositoryKeys()
	hasKeys = len(config.repositoryKeys) > 0
	if err != nil || isTransient || (!hasStoredKeys && !hasKeys) {
		return hasStoredKeys, err
	}
	return hasKeys, imageStore.SetRepositoryKeys(config.repositoryKeys)
}

// storeAgentKeys makes the keys apply to commands and container runtimes while the agent waits for its enrollment.
func storeAgentKeys(config Config) error {
	if len(config.PublisherKeys) == 0 {
		return nil
	}
	imageStore, err := store.Open(config.DataDirectory)
	if err != nil {
		return err
	}
	return imageStore.SetPublisherKeys(config.PublisherKeys)
}

// checkAgentKeys keeps the running agent, which uses its own settings, from ignoring c.PublisherKeys.
func (c Command) checkAgentKeys() error {
	if len(c.PublisherKeys) == 0 {
		return nil
	}
	imageStore, err := store.OpenExisting(c.DataDirectory)
	if err != nil {
		return err
	}
	agentKeys, err := imageStore.ListPublisherKeys()
	if err != nil {
		return err
	}
	isUnlisted := func(key publisher.Key) bool {
		return !slices.ContainsFunc(c.PublisherKeys, func(other publisher.Key) bool { return bytes.Equal(key, other) })
	}
	if len(agentKeys) == 0 || slices.ContainsFunc(agentKeys, isUnlisted) {
		return errOtherPublisherKeys
	}
	return nil
}
