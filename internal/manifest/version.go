package manifest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/containerd/platforms"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// ArtifactPlatform is the only platform of a version that robots cannot run. Its file list is empty.
const ArtifactPlatform = "unknown/unknown"

// AnyPlatform is the platform of files that suit every robot, and AnyArchitecture the OS and architecture in their config.
const (
	AnyPlatform     = AnyArchitecture + "/" + AnyArchitecture
	AnyArchitecture = "any"
)

const (
	// MaxVersionSize is the size limit of an encoded Version.
	MaxVersionSize = 1 << 20

	maxPlatformCount   = 256
	maxAttachmentCount = 2048
)

// ErrPlatformNotFound reports that a version has no manifest for the requested platform.
var ErrPlatformNotFound = errors.New("no manifest for platform")

var platformPattern = regexp.MustCompile(`^[\w.+-]{1,64}(/[\w.+-]{1,64}){1,2}$`)

// PlatformManifest names the manifest of one platform.
type PlatformManifest struct {
	// Platform is "os/architecture" or "os/architecture/variant".
	Platform string
	// Manifest is the manifest's root digest.
	Manifest object.Digest
}

// Attachment is an opaque, non-empty object that the registry retains with a version and that robots
// never fetch.
type Attachment struct {
	Name   string
	Object object.Info
}

// Version is an index of manifests. The digest of its encoding is the version digest.
type Version struct {
	Platforms   []PlatformManifest
	Attachments []Attachment
}

// Encode validates v and returns its canonical encoding, which does not depend on the order of its lists.
func (v *Version) Encode() ([]byte, error) {
	if len(v.Platforms) == 0 || len(v.Platforms) > maxPlatformCount || len(v.Attachments) > maxAttachmentCount {
		return nil, fmt.Errorf("%w: version has %d platforms and %d attachments, expected 1 to %d and at most %d",
			ErrInvalid, len(v.Platforms), len(v.Attachments), maxPlatformCount, maxAttachmentCount)
	}
	page := newPage(kindVersion)
	if err := errors.Join(writePlatforms(&page, v.Platforms), writeAttachments(&page, v.Attachments)); err != nil {
		return nil, fmt.Errorf("%w: version: %w", ErrInvalid, err)
	}
	return page, nil
}

// ValidatePlatform returns an error unless a version can have platform.
func ValidatePlatform(platform string) error {
	if !platformPattern.MatchString(platform) {
		return fmt.Errorf("platform %q is not of the form os/architecture[/variant]", platform)
	}
	return nil
}

func writePlatforms(page *wire.Writer, platforms []PlatformManifest) error {
	platforms = slices.SortedFunc(slices.Values(platforms), func(left, right PlatformManifest) int {
		return strings.Compare(left.Platform, right.Platform)
	})
	page.WriteCount(len(platforms))
	for index, platform := range platforms {
		if err := ValidatePlatform(platform.Platform); err != nil {
			return err
		}
		if index > 0 && platforms[index-1].Platform == platform.Platform {
			return fmt.Errorf("duplicate platform %q", platform.Platform)
		}
		page.WriteString(platform.Platform)
		page.WriteDigest(platform.Manifest)
	}
	return nil
}

func writeAttachments(page *wire.Writer, attachments []Attachment) error {
	attachments = slices.SortedFunc(slices.Values(attachments), func(left, right Attachment) int {
		return strings.Compare(left.Name, right.Name)
	})
	page.WriteCount(len(attachments))
	for index, attachment := range attachments {
		switch {
		case !isCString(attachment.Name, maxNameLength), index > 0 && attachments[index-1].Name == attachment.Name:
			return fmt.Errorf("attachment name %q must be unique, have 1 to %d bytes and contain no NUL", attachment.Name, maxNameLength)
		case attachment.Object.Size <= 0 || attachment.Object.Size > object.MaxSize:
			return fmt.Errorf("attachment %q has invalid size %d", attachment.Name, attachment.Object.Size)
		}
		page.WriteString(attachment.Name)
		page.WriteDigest(attachment.Object.Digest)
		page.WriteUnsigned(attachment.Object.Size)
	}
	return nil
}

func readVersion(body *wire.Reader) *Version {
	version := &Version{}
	for range body.ReadCount(maxPlatformCount) {
		version.Platforms = append(version.Platforms, PlatformManifest{body.ReadString(maxNameLength), body.ReadDigest()})
	}
	for range body.ReadCount(maxAttachmentCount) {
		name := body.ReadString(maxNameLength)
		info := object.Info{Digest: body.ReadDigest(), Size: body.ReadUnsigned(object.MaxSize)}
		version.Attachments = append(version.Attachments, Attachment{name, info})
	}
	return version
}

// DecodeVersion parses the result of Version.Encode and rejects every other input.
func DecodeVersion(data []byte) (*Version, error) {
	kind, body := parsePage(data)
	checkKind(body, kindVersion, kind)
	version := readVersion(body)
	if err := body.CheckEnd(); err != nil {
		return nil, fmt.Errorf("%w: version: %w", ErrInvalid, err)
	}
	canonical, err := version.Encode()
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(canonical, data) {
		return nil, fmt.Errorf("%w: version encoding is not canonical", ErrInvalid)
	}
	return version, nil
}

// StoreVersion puts the encoding of version into sink and returns the version digest.
func StoreVersion(ctx context.Context, sink object.Sink, version *Version) (object.Digest, error) {
	page, err := version.Encode()
	if err != nil {
		return object.Digest{}, err
	}
	return putPage(ctx, sink, page)
}

// LoadVersion reads, verifies and decodes the version with the given digest.
func LoadVersion(ctx context.Context, source object.Source, digest object.Digest) (*Version, error) {
	data, err := object.ReadAll(ctx, source, digest, MaxVersionSize)
	if err != nil {
		return nil, fmt.Errorf("load version: %w", err)
	}
	return DecodeVersion(data)
}

// SelectPlatform returns the root digest of the result of MatchPlatform.
func (v *Version) SelectPlatform(platform string) (object.Digest, error) {
	selected, err := v.MatchPlatform(platform)
	return selected.Manifest, err
}

// MatchPlatform returns the manifest that containerd would select for platform: the highest variant that the machine
// can run, or else that of AnyPlatform. The error wraps ErrPlatformNotFound and lists v's platforms.
func (v *Version) MatchPlatform(platform string) (PlatformManifest, error) {
	matcher := platforms.Only(splitPlatform(platform))
	var selected *PlatformManifest
	var available []string
	for index, candidate := range v.Platforms {
		if candidate.isDebug() {
			continue
		}
		if candidate.Platform == platform {
			return candidate, nil
		}
		if parts := splitPlatform(candidate.Platform); matcher.Match(parts) && (selected == nil || matcher.Less(parts, splitPlatform(selected.Platform))) {
			selected = &v.Platforms[index]
		}
		available = append(available, candidate.Platform)
	}

	if selected == nil && v.HasAnyPlatform() {
		return v.MatchPlatform(AnyPlatform)
	}
	if selected == nil {
		return PlatformManifest{}, fmt.Errorf("%w %q: the image has %s", ErrPlatformNotFound, platform, strings.Join(available, ", "))
	}
	return *selected, nil
}

// HasAnyPlatform reports whether v has a manifest for AnyPlatform.
func (v *Version) HasAnyPlatform() bool {
	return slices.ContainsFunc(v.Platforms, func(candidate PlatformManifest) bool { return candidate.Platform == AnyPlatform })
}

// IsDataConfig reports whether config is that of a manifest for AnyPlatform.
func IsDataConfig(config []byte) bool {
	var decoded struct{ Architecture string }
	return json.Unmarshal(config, &decoded) == nil && decoded.Architecture == AnyArchitecture
}

// splitPlatform, unlike platforms.Parse, takes no missing part from this machine.
func splitPlatform(text string) platforms.Platform {
	parts := append(strings.SplitN(text, "/", 3), "", "")
	return platforms.Platform{OS: parts[0], Architecture: parts[1], Variant: parts[2]}
}
