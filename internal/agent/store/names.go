package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

const versionRepository = "wisp-versions"

// NamedPointer has the ready, active and fallback image of one name in a container runtime. Any of them may be zero.
type NamedPointer struct {
	Current, Active, Fallback Image
	// Owner is the reference that the name belongs to.
	Owner string
	// IsVersionName marks a result of FormatVersionName, which never leaves its version. Only Active is set.
	IsVersionName bool
	// Displaced lists the other references whose active image would have this name.
	Displaced []string
	// DisplacedImages lists the ready, active and fallback images that would have this name, but belong to other references
	// or are unsigned.
	DisplacedImages []Image
}

// ListImages returns the images that have the name, or that an activation or a rollback may give it to.
func (p NamedPointer) ListImages() []Image {
	return slices.DeleteFunc(append([]Image{p.Active, p.Current, p.Fallback}, p.DisplacedImages...), func(image Image) bool { return image.Manifest.IsZero() })
}

func splitReference(reference string) (repository, suffix string) {
	end := strings.IndexAny(reference, ":@")
	return reference[:end], reference[end:]
}

// formatMemberReference returns "REPOSITORY/MEMBER", followed by the tag or digest of reference.
func formatMemberReference(reference, member string) string {
	repository, suffix := splitReference(reference)
	return repository + "/" + member + suffix
}

// IsNameOf reports whether name is reference, or would be the name of one of its members.
func IsNameOf(name, reference string) bool {
	repository, suffix := splitReference(name)
	return name == reference || path.Dir(repository)+suffix == reference
}

// FormatVersionName returns "wisp-versions[/MEMBER]:sha256-HEX" for an image of v. A runtime moves tags one at a time, so
// only such names select the members of one release at all times.
func (v *MemberView) FormatVersionName(image Image) string {
	return path.Join(versionRepository, v.getMember(image).Name) + ":sha256-" + image.Version.Hex()
}

// LacksFiles reports whether image, an image of v, may belong to a reference whose starts are refused until its published directory
// has the files of a held version, or has a version of such a reference. It gets no version name, which would start it beside other files.
func (v *MemberView) LacksFiles(image Image) (bool, error) {
	current, err := v.store.readState()
	if err != nil {
		return true, err
	}
	for reference := range current.Directories {
		if IsNameOf(image.Reference, reference) && current.getStartImage(reference) == (Image{}) {
			return true, nil
		}
	}
	return slices.Contains(current.versionsWithoutFiles, image.Version), nil
}

// lacksFiles is LacksFiles for an image of r.
func (r ReferenceStatus) lacksFiles(image Image) bool {
	return r.StartImage == Image{} || slices.Contains(r.versionsWithoutFiles, image.Version)
}

func isVersionNameOf(name string, images ...Image) bool {
	return slices.ContainsFunc(images, func(image Image) bool { return IsNameOf(name, versionRepository+":sha256-"+image.Version.Hex()) })
}

// ListPointers returns the images of each name, including the version names of members. The error reports images that are
// omitted. If an active image is unreadable, so are all names that it may have.
func (v *MemberView) ListPointers(ctx context.Context) (map[string]NamedPointer, error) {
	statuses, err := v.store.ListReferences()
	pointers := map[string]NamedPointer{}
	var unreadable []string
	for _, reference := range slices.Sorted(maps.Keys(statuses)) {
		own, expandErr := v.expandPointer(ctx, statuses[reference])
		if err = cmp.Or(err, expandErr); own == nil {
			unreadable = append(unreadable, reference)
		}
		for name, pointer := range own {
			pointer.Owner = reference
			selected := v.selectOwner(name, pointers[name], pointer)
			if selected.IsVersionName && statuses[reference].hasDirectory && selected.Active.Manifest == pointer.Active.Manifest {
				selected.Owner = reference // Its registration adds the name, once the directory has the files.
			}
			pointers[name] = selected
		}
	}

	for _, reference := range unreadable {
		maps.DeleteFunc(pointers, func(name string, pointer NamedPointer) bool {
			return IsNameOf(name, reference) && v.rankOwner(name, reference) > v.rankOwner(name, pointer.Owner)
		})
	}
	return pointers, err
}

// expandPointer returns the names of one reference, or nil if its active image is unreadable.
func (v *MemberView) expandPointer(ctx context.Context, source ReferenceStatus) (map[string]NamedPointer, error) {
	pointers := map[string]NamedPointer{}
	addImage := func(image Image, set func(*NamedPointer, Image)) error {
		if image.Manifest.IsZero() {
			return nil
		}
		members, err := v.Expand(ctx, image)
		for _, member := range members {
			pointer := pointers[member.Reference]
			if source.IsUnsigned(image) { // A runtime keeps its copy for the arrival of a signature, but under no name.
				pointer.DisplacedImages = append(pointer.DisplacedImages, member)
				pointers[member.Reference] = pointer
				continue
			}
			set(&pointer, member)
			pointers[member.Reference] = pointer
			// Of two platforms of one version, the first keeps the name.
			if name := v.FormatVersionName(member); member != image && !pointers[name].IsVersionName && !source.lacksFiles(image) {
				pointers[name] = NamedPointer{Active: member, IsVersionName: true}
			}
		}
		return err
	}

	if err := addImage(source.StartImage, func(p *NamedPointer, image Image) { p.Active = image }); err != nil {
		return nil, err
	}
	return pointers, errors.Join(
		addImage(source.Current, func(p *NamedPointer, image Image) { p.Current = image }),
		addImage(source.Fallback, func(p *NamedPointer, image Image) { p.Fallback = image }))
}

// selectOwner returns the one of two pointers that gets name. first may be zero.
func (v *MemberView) selectOwner(name string, first, second NamedPointer) NamedPointer {
	isContested := second.Active != Image{}
	hasSecondHigherRank := isContested && v.rankOwner(name, second.Owner) > v.rankOwner(name, first.Owner)
	if first.Active == (Image{}) || hasSecondHigherRank {
		first, second = second, first
	}
	first.Displaced = slices.Concat(first.Displaced, second.Displaced)
	first.DisplacedImages = slices.Concat(first.DisplacedImages, second.ListImages())
	if second.Active != (Image{}) && first.Active.Manifest != second.Active.Manifest {
		first.Displaced = append(first.Displaced, second.Owner)
	}
	return first
}

// rankOwner prefers a followed reference, and then a release, whose members must not be mixed with another image.
func (v *MemberView) rankOwner(name, reference string) (rank int) {
	if slices.Contains(v.followed, reference) {
		rank += 2
	}
	if name != reference {
		rank++
	}
	return rank
}

// IsUnused reports whether name is known to have no active image, and to be no version name of a ready or fallback
// image, even if ListPointers has omitted some.
func (v *MemberView) IsUnused(ctx context.Context, name string) bool {
	statuses, err := v.store.ListReferences()
	for reference, status := range statuses {
		isUnnamed := func(image Image) bool { return status.IsUnsigned(image) || status.lacksFiles(image) }
		if isVersionNameOf(name, slices.DeleteFunc([]Image{status.Current, status.StartImage, status.Fallback}, isUnnamed)...) {
			return false
		}
		if !IsNameOf(name, reference) || status.IsUnsigned(status.StartImage) {
			continue
		}
		images, err := v.Expand(ctx, status.StartImage)
		if err != nil || slices.ContainsFunc(images, func(image Image) bool { return image.Reference == name }) {
			return false
		}
	}
	return err == nil
}

// DescribeConflicts returns one sentence for each name that more than one reference needs.
func (v *MemberView) DescribeConflicts(ctx context.Context) (conflicts []string) {
	pointers, _ := v.ListPointers(ctx) // An unreadable image is reported as damaged.
	for _, name := range slices.Sorted(maps.Keys(pointers)) {
		for _, displaced := range pointers[name].Displaced {
			conflicts = append(conflicts, fmt.Sprintf(`localhost/%s starts the image of %s, not that of %s; "wisp remove" one of them`, name, pointers[name].Owner, displaced))
		}
	}
	return conflicts
}
