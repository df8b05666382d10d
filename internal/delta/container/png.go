package container

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A PNG file divides one zlib stream among IDAT chunks, each with a length and a type before it and a checksum after
// it. The joined form has these fields of all chunks first, and then the stream. It is part of the record format.
const (
	pngSignature      = "\x89PNG\r\n\x1a\n"
	pngDataType       = "IDAT"
	pngChunkHeader    = 8
	pngChunkFieldSize = pngChunkHeader + 4
)

// findPNGData returns the offset of the first IDAT chunk, or len(data).
func findPNGData(data []byte) int {
	if !hasSignature(data, 0, pngSignature) {
		return len(data)
	}
	offset := len(pngSignature)
	for offset+pngChunkFieldSize <= len(data) && !hasSignature(data, offset+4, pngDataType) {
		offset += pngChunkFieldSize + int(binary.BigEndian.Uint32(data[offset:]))
	}
	return min(offset, len(data))
}

// maskChunkChecksum XORs the checksum at the start of field with that of an IDAT chunk with content.
func maskChunkChecksum(field, content []byte) {
	checksum := crc32.Update(crc32.ChecksumIEEE([]byte(pngDataType)), crc32.IEEETable, content)
	binary.BigEndian.PutUint32(field, binary.BigEndian.Uint32(field)^checksum)
}

// joinPNGChunks converts data in place, and reports whether it is a PNG file that splitPNGChunks restores.
func joinPNGChunks(data []byte) bool {
	start := findPNGData(data)
	var fields []byte
	var contents [][]byte
	end := start
	for hasSignature(data, end+4, pngDataType) {
		size := int(binary.BigEndian.Uint32(data[end:]))
		if size > len(data)-end-pngChunkFieldSize {
			return false
		}
		content := data[end+pngChunkHeader:][:size]
		fields = append(append(fields, data[end:][:pngChunkHeader]...), data[end+pngChunkHeader+size:][:4]...)
		maskChunkChecksum(fields[len(fields)-crc32.Size:], content)
		contents, end = append(contents, content), end+pngChunkFieldSize+size
	}
	// The stream must not look like the fields of a further chunk.
	if len(contents) == 0 || len(contents[0]) < pngChunkHeader || hasSignature(contents[0], 4, pngDataType) {
		return false
	}

	for _, content := range slices.Backward(contents) {
		end -= copy(data[end-len(content):], content)
	}
	copy(data[start:], fields)
	return true
}

// splitPNGChunks is the inverse of joinPNGChunks. It accepts any data.
func splitPNGChunks(data []byte) {
	output := findPNGData(data)
	input := output
	for input+pngChunkFieldSize <= len(data) && hasSignature(data, input+4, pngDataType) {
		input += pngChunkFieldSize
	}

	for fields := range slices.Chunk(slices.Clone(data[output:input]), pngChunkFieldSize) {
		content := data[input:][:min(int(binary.BigEndian.Uint32(fields)), len(data)-input)]
		maskChunkChecksum(fields[pngChunkHeader:], content)
		input += len(content)
		output += copy(data[output:], fields[:pngChunkHeader])
		output += copy(data[output:], content)
		output += copy(data[output:], fields[pngChunkHeader:])
	}
}

// joinStreams returns file in the form in which Expand searches it.
func joinStreams(file []byte) []byte {
	if hasSignature(file, 0, pngSignature) {
		file = slices.Clone(file)
		joinPNGChunks(file)
	}
	return file
}
