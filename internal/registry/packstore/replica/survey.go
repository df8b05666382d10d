package replica

import (
	"slices"
	"strings"
	"sync"

	"github.com/google/uuid"
)

const (
	// uncachedCheckCount files are checked in each call of FindAbsentFiles whatever the sizeCache has, at about 3 µs each. That covers
	// the changes that bypass this machine's kernel, and spares a small registry the cache.
	uncachedCheckCount = 10_000
	checkThreadCount   = 4
)

// FindAbsentFiles returns the replica IDs of the results of listFiles that fail CheckFiles, at the cost of one directory listing, which
// runs beside listFiles. It reads the sizes of only the files that have changed since its previous call, and of the first
// uncachedCheckCount, so the caller should vary the order.
func (d *Directory) FindAbsentFiles(listFiles func() []File) ([]uuid.UUID, error) {
	var files []File
	var isCached []bool
	var cacheErr error
	var listing sync.WaitGroup
	defer listing.Wait()
	listing.Go(func() {
		files = listFiles()
		isCached, cacheErr = callUnlessHung(d, func() ([]bool, error) { return d.findCachedSizes(files), nil })
	})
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

	if listing.Wait(); cacheErr != nil {
		return nil, cacheErr
	}
	var absent []uuid.UUID
	var checked []File
	for index, file := range files {
		if packIDs[file.ReplicaID] != file.PackID {
			absent = append(absent, file.ReplicaID)
		} else if !isCached[index] || isSuspect[file.ReplicaID] {
			checked = append(checked, file)
		}
	}
	return callUnlessHung(d, func() ([]uuid.UUID, error) { return slices.Concat(absent, d.recheckFiles(checked)), nil })
}

// findCachedSizes reports for each of files whether its size needs no check.
func (d *Directory) findCachedSizes(files []File) []bool {
	d.sizeCache.mutex.Lock()
	defer d.sizeCache.mutex.Unlock()
	if len(files) > d.uncachedCheckCount || d.sizeCache.sizes != nil {
		d.sizeCache.applyEvents(d.replicaDirectory)
	}
	isCached := make([]bool, len(files))
	for index := d.uncachedCheckCount; index < len(files); index++ {
		isCached[index] = d.sizeCache.hasSize(files[index])
	}
	return isCached
}

// recheckFiles returns the replica IDs of those of files that fail CheckFiles, and updates d.sizeCache.
func (d *Directory) recheckFiles(files []File) (failed []uuid.UUID) {
	d.sizeCache.mutex.Lock()
	defer d.sizeCache.mutex.Unlock()
	for index, isPresent := range d.checkFilesInParallel(files) {
		if d.sizeCache.recordCheck(files[index], isPresent); !isPresent {
			failed = append(failed, files[index].ReplicaID)
		}
	}
	return failed
}

func (d *Directory) checkFilesInParallel(files []File) []bool {
	isPresent, partLength := make([]bool, len(files)), max(uncachedCheckCount, len(files)/checkThreadCount+1)
	var checks sync.WaitGroup
	for start := 0; start < len(files); start += partLength {
		checks.Go(func() { copy(isPresent[start:], d.checkFiles(files[start:min(start+partLength, len(files))])) })
	}
	checks.Wait()
	return isPresent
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
