package replica

import (
	"slices"
	"strings"
	"sync"

	"github.com/google/uuid"
)

// maxSizeCheckCount limits the files whose size one call of FindAbsentFiles reads, at about 3 µs each.
const maxSizeCheckCount = 10_000

// FindAbsentFiles returns the replica IDs of the results of listFiles that fail CheckFiles, at the cost of one directory listing, which
// runs beside listFiles.
// It checks the sizes of only the first maxSizeCheckCount files, and of those that have had a wrong one, so the caller
// should vary the order.
func (d *Directory) FindAbsentFiles(listFiles func() []File) (absent []uuid.UUID, err error) {
	var files []File
	var listing sync.WaitGroup
	defer listing.Wait()
	listing.Go(func() { files = listFiles() })
	stored, err := d.ListFiles()
	if err != nil {
		return nil, err
	}
	packIDs := make(map[uuid.UUID]uuid.UUID, len(stored))
	for _, file := range stored {
		packIDs[file.ReplicaID] = file.PackID
	}
	isSuspect := map[uuid.UUID]bool{}
	markSuspect := func(name, _ any) bool {
		file, _ := parseFileName(name.(string))
		isSuspect[file.ReplicaID] = true
		return true
	}
	d.activeWrites.Range(markSuspect)
	d.corruptFiles.Range(markSuspect)
	d.failedFiles.Range(markSuspect)

	listing.Wait()
	var checked []File
	for index, file := range files {
		if packIDs[file.ReplicaID] != file.PackID {
			absent = append(absent, file.ReplicaID)
		} else if index < maxSizeCheckCount || isSuspect[file.ReplicaID] {
			checked = append(checked, file)
		}
	}
	return callUnlessHung(d, func() ([]uuid.UUID, error) { return slices.Concat(absent, d.recheckFiles(checked)), nil })
}

// recheckFiles returns the replica IDs of those of files that fail CheckFiles, and updates d.failedFiles.
func (d *Directory) recheckFiles(files []File) (failed []uuid.UUID) {
	for index, isPresent := range d.checkFiles(files) {
		if isPresent {
			d.failedFiles.Delete(files[index].Name())
		} else {
			d.failedFiles.Store(files[index].Name(), nil)
			failed = append(failed, files[index].ReplicaID)
		}
	}
	return failed
}

// parseFileName is the inverse of File.Name. The result has Size zero.
func parseFileName(name string) (file File, isValid bool) {
	const idLength = 36
	stem, hasSuffix := strings.CutSuffix(name, ".pack")
	packText, replicaText, _ := strings.Cut(stem, ".")
	if !hasSuffix || len(packText) != idLength || len(replicaText) != idLength || hasUppercaseLetter(stem) {
		return File{}, false
	}
	packID, packErr := uuid.Parse(packText)
	replicaID, replicaErr := uuid.Parse(replicaText)
	return File{PackID: packID, ReplicaID: replicaID}, packErr == nil && replicaErr == nil
}

// hasUppercaseLetter is faster than a comparison with strings.ToLower.
func hasUppercaseLetter(text string) bool {
	for index := range len(text) {
		if text[index]-'A' <= 'Z'-'A' {
			return true
		}
	}
	return false
}
