package lz

import "math/bits"

// bitReader reads forward or backward from position. Bits outside data are zero.
type bitReader struct {
	data     []byte
	position int
}

// newBackwardReader starts below the end marker of data. Without a marker, its position is negative.
func newBackwardReader(data []byte) bitReader {
	if len(data) == 0 || data[len(data)-1] == 0 {
		return bitReader{position: -1}
	}
	return bitReader{data, len(data)*8 - 9 + bits.Len8(data[len(data)-1])}
}

// peekBits returns up to 32 bits.
func (r *bitReader) peekBits(count int) int {
	if offset := uint(r.position >> 3); offset+8 <= uint(len(r.data)) && r.position >= 0 {
		return int(littleEndian.Uint64(r.data[offset:])>>(r.position&7)) & (1<<(count&63) - 1)
	}
	return r.peekAtEdge(count)
}

func (r *bitReader) peekAtEdge(count int) int {
	if r.position < 0 {
		return int(LoadWord(r.data)<<-r.position) & (1<<count - 1)
	}
	return int(LoadWord(r.data[min(r.position>>3, len(r.data)):])>>(r.position&7)) & (1<<count - 1)
}

func (r *bitReader) readForward(count int) int {
	value := r.peekBits(count)
	r.position += count
	return value
}

func (r *bitReader) readBackward(count int) int {
	r.position -= count
	return r.peekBits(count)
}

// bitWriter appends bits to data, lowest first.
type bitWriter struct {
	data         []byte
	pending      uint64
	pendingCount int
}

// writeBits writes the low count bits of value, at most 32.
func (w *bitWriter) writeBits(value, count int) {
	w.pending |= uint64(value&(1<<(count&63)-1)) << (w.pendingCount & 63)
	if w.pendingCount += count; w.pendingCount >= 32 {
		w.data = littleEndian.AppendUint32(w.data, uint32(w.pending))
		w.pending, w.pendingCount = w.pending>>32, w.pendingCount-32
	}
}

// finishForward pads to a byte boundary and returns all bytes.
func (w *bitWriter) finishForward() []byte {
	for ; w.pendingCount > 0; w.pending, w.pendingCount = w.pending>>8, w.pendingCount-8 {
		w.data = append(w.data, byte(w.pending))
	}
	return w.data
}

// finishBackward is finishForward after the end marker of a stream that is read backward.
func (w *bitWriter) finishBackward() []byte {
	w.writeBits(1, 1)
	return w.finishForward()
}
