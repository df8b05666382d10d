package protocol

import (
	"crypto/ed25519"
	"crypto/sha256"

	lru "github.com/hashicorp/golang-lru/v2"
)

// maxCachedSignatureCount covers the tag records, plans and descriptors of a release to sites with a thousand histories.
const maxCachedSignatureCount = 1 << 14

type signatureKey struct{ keyDigest, messageDigest [sha256.Size]byte }

// cachedSignatures saves a signature's 20 µs for all but the first of the sites that get one record. Ed25519 is deterministic.
var cachedSignatures, _ = lru.New[signatureKey, [ed25519.SignatureSize]byte](maxCachedSignatureCount) // Only a count below 1 is an error.

func signMessage(privateKey ed25519.PrivateKey, message []byte) []byte {
	key := signatureKey{sha256.Sum256(privateKey), sha256.Sum256(message)}
	signature, found := cachedSignatures.Get(key)
	if !found {
		signature = [ed25519.SignatureSize]byte(ed25519.Sign(privateKey, message))
		cachedSignatures.Add(key, signature)
	}
	return signature[:]
}
