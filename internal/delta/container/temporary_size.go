package container

import "github.com/wisp-registry/wisp/internal/delta/scratch"

// MeasureBaseFiles estimates the temporary files of ExpandBase, for a Buffers.Scratch of scratchSize bytes.
func (e *Expansion) MeasureBaseFiles(scratchSize int) (size int) {
	for _, plainSize := range e.basePlainSizes {
		if plainSize+ScratchMargin <= scratchSize {
			scratchSize -= plainSize
		} else if plainSize+ScratchMargin > scratch.MaxHeapSize {
			size += max(len(e.Base)+maxHistorySize+ScratchMargin, minSpillFileSize)
		}
	}
	return size
}

// addPlainSizes adds the plain bytes of the streams at each depth, from that of l on, to sizes.
func (l *layout) addPlainSizes(sizes []int) {
	for index := range l.streams {
		sizes[0] += len(l.streams[index].content.data)
		l.streams[index].content.addPlainSizes(sizes[1:])
	}
}

// measureRebuildFiles bounds the temporary files of rebuildLayout, for a Buffers.Scratch of scratchSize bytes.
func (l *layout) measureRebuildFiles(scratchSize int) (maxSize int) {
	for index := range l.streams {
		current := &l.streams[index]
		size := current.temporarySize
		if current.content.isNested() {
			if nestedSize := current.content.measureExpandedSize(); nestedSize <= scratchSize {
				size = max(size, current.content.measureRebuildFiles(scratchSize-nestedSize))
			} else {
				size = scratch.MeasureFileSize(nestedSize) + max(size, current.content.measureRebuildFiles(scratchSize))
			}
		}
		maxSize = max(maxSize, size)
	}
	return maxSize
}
