package arith

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

// requestHugePages avoids a TLB miss for most lookups in a large hash table.
func requestHugePages[Entry any](table []Entry) {
	if size := len(table) * int(unsafe.Sizeof(table[0])); size >= hugePageSize {
		// A kernel without transparent huge pages returns an error, which costs only speed.
		_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), size), unix.MADV_HUGEPAGE)
	}
}
