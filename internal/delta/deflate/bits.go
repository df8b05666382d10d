package deflate

import "encoding/binary"

// bitReader reads bits, least significant first. It reads zeros past the end of data.
type bitReader struct {
	data   []byte
	offset int // in bits
}

// peekBits returns at least the next 57 bits.
func (r *bitReader) peekBits() uint64 { return loadPadded(r.data, r.offset>>3) >> (r.offset & 7) }

func (r *bitReader) readBits(count int) int {
	value := r.peekBits() & (1<<count - 1)
	r.offset += count
	return int(value)
}

func (r *bitReader) isPastEnd() bool { return r.offset > 8*len(r.data) }

// bitWriter appends bits, least significant first.
type bitWriter struct {
	data         []byte
	pending      uint64
	pendingCount int // below 32
}

// writeBits appends value, which has at most count <= 32 bits.
func (w *bitWriter) writeBits(value, count int) {
	w.pending |= uint64(value) << (w.pendingCount & 63)
	if w.pendingCount += count; w.pendingCount >= 32 {
		w.data = binary.LittleEndian.AppendUint32(w.data, uint32(w.pending))
		w.pending >>= 32
		w.pendingCount -= 32
	}
}

func (w *bitWriter) copyBits(source bitReader, count int) {
	for ; count > 0; count -= 32 {
		w.writeBits(source.readBits(min(count, 32)), min(count, 32))
	}
}

// alignToByte fills the last byte with the low bits of padding, and moves all pending bits to data.
func (w *bitWriter) alignToByte(padding int) {
	w.pending |= uint64(padding) << w.pendingCount
	w.pendingCount += 7
	w.flushBytes()
	w.pending, w.pendingCount = 0, 0
}

// flushBytes leaves fewer than 8 bits pending.
func (w *bitWriter) flushBytes() {
	for ; w.pendingCount >= 8; w.pendingCount -= 8 {
		w.data = append(w.data, byte(w.pending))
		w.pending >>= 8
	}
}
