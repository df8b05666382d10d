package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// hasProcessEnrolled is set by an enrollment or renewal. A data directory has one process at a time, so only another
// robot can replace the enrollment afterwards.
var hasProcessEnrolled atomic.Bool

// errKeyOfOtherMachine reveals a copy that its identity file could not, because that lacked a hardware ID of the same source.
var errKeyOfOtherMachine = errors.New("duplicate identity: the robot's key is enrolled with another hardware ID")

// establishIdentity returns an enrolled identity. It contacts the registry only at the first start, after a change of
// the token or name, and for a copied identity. An enrolled robot keeps its enrollment if the registry is unreachable
// or the token is absent or invalid. The error has CodeForbidden if the token is not a site token.
func establishIdentity(ctx context.Context, config Config) (*identity, error) {
	current, err := openIdentity(config)
	if err != nil || !current.needsEnrollment(config) {
		return current, err
	}

	enrolled, err := current.enrollRobot(ctx, config)
	if errors.Is(err, errKeyOfOtherMachine) {
		config.Logger.Warn("the robot enrolls separately", "error", err)
		current.NextKeySeed, current.IsKeyChangeOptional = generateKeySeed(), false
		if err := current.writeFile(getIdentityPath(config.DataDirectory)); err != nil {
			return nil, err
		}
		enrolled, err = current.enrollRobot(ctx, config)
	}
	if current.isEnrolled() && (isRegistryUnavailable(err) || protocol.HasCode(err, protocol.CodeUnauthenticated)) {
		config.Logger.Warn("the robot keeps its previous enrollment", "name", current.Enrollment.Robot, "site", current.Enrollment.Site, "error", err)
		return current, nil
	}
	if err != nil {
		return nil, err
	}
	return enrolled, enrolled.writeFile(getIdentityPath(config.DataDirectory))
}

// isRegistryUnavailable includes an untrusted certificate, which may be that of a captive portal.
func isRegistryUnavailable(err error) bool {
	return protocol.IsRetryable(err) || client.IsUntrusted(err)
}

// openIdentity persists a new key before it is enrolled, so an interrupted enrollment is repeated with the same key.
func openIdentity(config Config) (*identity, error) {
	path := getIdentityPath(config.DataDirectory)
	current, isStored, err := loadIdentity(path, config.Logger)
	if err != nil {
		return nil, err
	}

	loaded := *current
	if installed, err := inspectInstallation(config); err == nil { // Otherwise the previous one applies.
		current.updateInstallation(installed)
	}
	if current.isDuplicate() {
		config.Logger.Warn("duplicate identity: the data directory is a copy of another robot's, so this robot enrolls separately", "name", current.Enrollment.Robot)
	}
	if isStored && reflect.DeepEqual(&loaded, current) {
		return current, nil
	}

	// An enrolled robot changes no file until it has accepted the format of its store, and starts with a full disk.
	if current.isUnsaved = current.isEnrolled() && !current.isDuplicate(); current.isUnsaved {
		return current, nil
	}
	if err = current.writeFile(path); err != nil && current.isEnrolled() {
		current.isUnsaved = true
		return current, nil
	}
	return current, err
}

func computeSettingsDigest(config Config) object.Digest {
	return object.ComputeDigest(protocol.Marshal([]string{config.Registry.Token, config.Name}))
}

func (i *identity) needsEnrollment(config Config) bool {
	hasNewSettings := config.Registry.Token != "" && i.SettingsDigest != computeSettingsDigest(config)
	return !i.isEnrolled() || i.isDuplicate() || hasNewSettings
}

// enrollRobot returns the identity that results from an enrollment with the token and name of config.
func (i *identity) enrollRobot(ctx context.Context, config Config) (*identity, error) {
	if config.TokenError != nil {
		return nil, protocol.Errorf(protocol.CodeUnauthenticated, "%w", config.TokenError)
	}
	next, name := *i, cmp.Or(config.Name, i.Enrollment.Robot, getDefaultName())
	if i.isDuplicate() {
		next.KeySeed, next.NextKeySeed, next.IsKeyChangeOptional, name = i.NextKeySeed, nil, false, cmp.Or(config.Name, getDefaultName())
	}

	config.Registry.GetClusterRoots, config.Registry.VerifyNode = i.getClusterRoots, i.verifyNode
	config.Registry.IsCommand = config.Registry.IsCommand && !i.isEnrolled() // An enrolled robot continues without the registry.
	request := next.buildEnrollRequest(config, name)
	var err error
	if request.Holdings, err = i.describeHoldings(config.DataDirectory); err != nil {
		return nil, err
	}
	enrollment, err := callRegistry(ctx, config, protocol.Enroll, request)
	if err != nil {
		return nil, err
	}
	if enrollment.IsKeyOfOtherMachine {
		return nil, errKeyOfOtherMachine
	}
	if expected, actual := i.Enrollment.Trust.ClusterID, enrollment.Trust.ClusterID; i.isEnrolled() && expected != actual {
		return nil, fmt.Errorf("data directory %s belongs to registry cluster %s, not to cluster %s", config.DataDirectory, expected, actual)
	}

	enrollment.HasSiteData = enrollment.HasSiteData || request.Holdings.HasSiteData // A restore may have lost all site data.
	if err := i.recordMove(config.DataDirectory, request.Holdings, enrollment); err != nil {
		return nil, err
	}

	hasProcessEnrolled.Store(true)
	next.Enrollment, next.SettingsDigest, next.StoreLocation = enrollment, computeSettingsDigest(config), request.StoreLocation
	if next.Machine = (protocol.Machine{}); enrollment.HasStoredMachine {
		next.Machine = request.Machine
	}
	next.Enrollment.Update.Revocations = i.Enrollment.Update.Revocations
	next.applyUpdate(enrollment.Update, true)
	if !i.isEnrolled() {
		next.ConfirmedFloor = next.getRevocationList().CounterFloor
	}
	return &next, nil
}

func (i *identity) buildEnrollRequest(config Config, name string) protocol.EnrollRequest {
	request := protocol.EnrollRequest{
		Robot: name, StoreLocation: computeStoreLocation(config), IsNewStore: !i.isEnrolled(), FollowedTags: listFollowedTags(config),
		TokenSeed: object.ComputeDigest(append([]byte("wisp.token-seed.v1"), i.KeySeed...)), Machine: describeMachine(config),
		FeatureLevel: protocol.CurrentFeatureLevel,
	}
	if address, err := netip.ParseAddrPort(config.ListenAddress); err == nil && address.Port() != 0 && !address.Addr().IsUnspecified() {
		request.Address = address.String()
	}
	return request.Sign(i.getKey(), config.Registry.Token)
}

func listFollowedTags(config Config) []protocol.Reference {
	return slices.DeleteFunc(slices.Clone(config.Followed), func(reference protocol.Reference) bool { return !reference.IsTag() })
}

// callRegistry makes one call on a connection of its own.
func callRegistry[Request, Response any](ctx context.Context, config Config, route protocol.Route[Request, Response], request Request) (response Response, err error) {
	registry, err := client.New(config.Registry)
	if err != nil {
		return response, err
	}
	defer registry.Close()
	return client.Call(ctx, registry, route, request)
}
