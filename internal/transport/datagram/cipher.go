package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"fmt"
)

const (
	channelIDSize, numberSize, tagSize = 4, 4, 12
	keySize                            = 16
	// maxPacketCount ends a channel long before its packet numbers, which are its nonces, could repeat.
	maxPacketCount = 1 << 28
	// exporterLabel is for private use, as RFC 5705 allows.
	exporterLabel = "EXPERIMENTAL wisp datagram channel 1"
)

// Keys identify and protect one channel.
type Keys struct {
	channelID        uint32
	packets, reports [keySize]byte
}

// ExportKeys derives the same Keys at both ends of a TLS connection. salt must be new for each channel of that connection.
func ExportKeys(state *tls.ConnectionState, salt []byte) (keys Keys, err error) {
	material, err := state.ExportKeyingMaterial(exporterLabel, salt, 2*keySize+channelIDSize)
	if err != nil {
		return keys, fmt.Errorf("export the keys of a datagram channel: %w", err)
	}
	return Keys{binary.BigEndian.Uint32(material[2*keySize:]), [keySize]byte(material), [keySize]byte(material[keySize:])}, nil
}

// packetCipher protects one direction of a channel with AES-GCM. It is not safe for concurrent use.
type packetCipher struct {
	aead  cipher.AEAD
	nonce [12]byte
}

func newPacketCipher(key [keySize]byte) *packetCipher {
	block, _ := aes.NewCipher(key[:])                   // The size of the key is valid.
	aead, _ := cipher.NewGCMWithTagSize(block, tagSize) // So is that of the tag.
	return &packetCipher{aead: aead}
}

// appendSealed must not be called twice with one number.
func (c *packetCipher) appendSealed(output []byte, number int, plaintext []byte) []byte {
	binary.BigEndian.PutUint32(c.nonce[8:], uint32(number))
	return c.aead.Seal(append(output, c.nonce[8:]...), c.nonce[:], plaintext, nil)
}

// openSealed decrypts in place. The number is the nonce, so it is authenticated too.
func (c *packetCipher) openSealed(datagram []byte) (number int, plaintext []byte, err error) {
	if len(datagram) < numberSize+tagSize || binary.BigEndian.Uint32(datagram) >= maxPacketCount {
		return 0, nil, errMalformed
	}
	copy(c.nonce[8:], datagram[:numberSize])
	sealed := datagram[numberSize:]
	plaintext, err = c.aead.Open(sealed[:0], c.nonce[:], sealed, nil)
	return int(binary.BigEndian.Uint32(datagram)), plaintext, err
}
