package kv

import (
	"github.com/klauspost/compress/s2"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// compressionMarker precedes a Snappy block. No CBOR value starts with this byte.
const compressionMarker = 0xff

// compressValue returns request with a compressed value, if it is a put and that is shorter.
func compressValue(request clientv3.Op) clientv3.Op {
	value := request.ValueBytes()
	if !request.IsPut() {
		return request
	}
	compressed := make([]byte, 1+s2.MaxEncodedLen(len(value)))
	compressed = append(compressed[:1], s2.EncodeSnappyBetter(compressed[1:], value)...)
	if compressed[0] = compressionMarker; len(compressed) >= len(value) {
		return request
	}
	return clientv3.OpPut(string(request.KeyBytes()), string(compressed))
}

// decompressValue returns the CBOR encoding of a stored value, which it may alias.
func decompressValue(stored []byte) ([]byte, error) {
	if len(stored) == 0 || stored[0] != compressionMarker {
		return stored, nil
	}
	return s2.Decode(nil, stored[1:])
}
