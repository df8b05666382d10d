package recipe

// SelectReceivedFiles prepares u for bundles that have arrived only in part, and returns the sizes of the objects that Apply
// may then store before it fails with ErrTruncated. isStarted selects the bundles with a first segment. selectLength returns how many leading bytes to store of
// the file that the bundles yield after fileIndex others. Call it before u is used concurrently.
func (u *Update) SelectReceivedFiles(isStarted func(bundleIndex int) bool, selectLength func(fileIndex int, size int64) int64) (sizes []int64) {
	u.isBundleSkipped, u.storedLengths = map[int]bool{}, map[int]int64{}
	isNeeded := make([]bool, len(u.groups))
	fileIndex := 0
	for groupIndex, group := range u.groups {
		for position, startedLength := range group.measureStartedLengths(isStarted) {
			objectIndex := group.objectIndexes[position]
			length := selectLength(fileIndex, u.diff.OmittedSizes()[objectIndex])
			if length > startedLength {
				length = 0
			}
			if u.storedLengths[objectIndex] = length; length > 0 {
				sizes, isNeeded[groupIndex] = append(sizes, length), true
			}
			fileIndex++
		}
	}

	for groupIndex := len(u.groups) - 1; groupIndex >= 0; groupIndex-- {
		group := u.groups[groupIndex]
		for _, dependency := range group.dependencies {
			isNeeded[dependency] = isNeeded[dependency] || isNeeded[groupIndex]
		}
		for offset := range group.specs {
			u.isBundleSkipped[group.firstBundleIndex+offset] = !isNeeded[groupIndex]
		}
	}
	return sizes
}

// measureStartedLengths returns, for each of g.objectIndexes, the number of its leading bytes that are in started bundles.
func (g bundleGroup) measureStartedLengths(isStarted func(bundleIndex int) bool) (lengths []int64) {
	for offset, spec := range g.specs {
		for _, item := range spec.Items {
			if item.Target.Offset == 0 {
				lengths = append(lengths, 0)
			}
			if last := len(lengths) - 1; lengths[last] == item.Target.Offset && isStarted(g.firstBundleIndex+offset) {
				lengths[last] += item.Target.Length
			}
		}
	}
	return lengths
}
