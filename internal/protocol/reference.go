package protocol

import (
	"regexp"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
)

const maxRepositoryLength = 255

// The repository and tag grammars are those of the OCI distribution specification.
var (
	repositoryPattern = regexp.MustCompile(`^[a-z0-9]+((\.|_|__|-+)[a-z0-9]+)*(/[a-z0-9]+((\.|_|__|-+)[a-z0-9]+)*)*$`)
	tagPattern        = regexp.MustCompile(`^[a-zA-Z0-9_][a-zA-Z0-9._-]{0,127}$`)
	namePattern       = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,63}$`)
)

// Reference names an image by tag or by version digest. Exactly one of Tag and Digest is set.
// It is text in JSON and in CBOR, and decoding validates it. The zero value is the empty text.
type Reference struct {
	Repository string
	Tag        string
	Digest     object.Digest
}

// ParseReference parses "repository:tag" or "repository@digest".
func ParseReference(text string) (Reference, error) {
	var reference Reference
	var err error
	if repository, digest, found := strings.Cut(text, "@"); found {
		reference.Repository = repository
		reference.Digest, err = object.ParseDigest(digest)
	} else if reference.Repository, reference.Tag, found = strings.Cut(text, ":"); found {
		err = ValidateTag(reference.Tag)
	} else {
		err = Errorf(CodeInvalid, "expected repository:tag or repository@digest")
	}
	if err == nil {
		err = ValidateRepository(reference.Repository)
	}
	if err != nil {
		return Reference{}, Errorf(CodeInvalid, "invalid reference %q: %w", text, err)
	}
	return reference, nil
}

// ValidateRepository checks a repository name.
func ValidateRepository(repository string) error {
	if len(repository) > maxRepositoryLength || !repositoryPattern.MatchString(repository) {
		return Errorf(CodeInvalid, "invalid repository %q: expected at most %d lowercase letters and digits, separated by '.', '_', '-' or '/'",
			repository, maxRepositoryLength)
	}
	return nil
}

// ValidateTag checks a tag name.
func ValidateTag(tag string) error {
	if !tagPattern.MatchString(tag) {
		return Errorf(CodeInvalid, "invalid tag %q: expected 1 to 128 letters, digits, '_', '.' or '-', not starting with '.' or '-'", tag)
	}
	return nil
}

// ValidateName checks the name of a site, robot or node; kind states which, for the error message.
func ValidateName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return Errorf(CodeInvalid, "invalid %s name %q: expected 1 to 64 letters, digits, '_', '.' or '-', starting with a letter or digit", kind, name)
	}
	return nil
}

// IsTag reports whether r names a tag.
func (r Reference) IsTag() bool { return r.Tag != "" }

// String returns r in the form that ParseReference accepts.
func (r Reference) String() string {
	switch {
	case r == Reference{}:
		return ""
	case r.IsTag():
		return r.Repository + ":" + r.Tag
	default:
		return r.Repository + "@" + r.Digest.String()
	}
}

// MarshalText implements encoding.TextMarshaler.
func (r Reference) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reference) UnmarshalText(text []byte) (err error) {
	*r = Reference{}
	if len(text) > 0 {
		*r, err = ParseReference(string(text))
	}
	return err
}

// MarshalBinary implements encoding.BinaryMarshaler, which CBOR uses.
func (r Reference) MarshalBinary() ([]byte, error) { return r.MarshalText() }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *Reference) UnmarshalBinary(data []byte) error { return r.UnmarshalText(data) }
