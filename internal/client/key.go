package client

import (
	"crypto/hmac"
	"crypto/sha256"
)

// DeriveKey returns a key for purpose that only the holders of the client's token can compute.
func (c *Client) DeriveKey(purpose string) [sha256.Size]byte {
	// Without the prefix, HMAC would replace a long token with its SHA-256, which the registry stores.
	mac := hmac.New(sha256.New, []byte("wisp derived key:"+c.config.Token))
	mac.Write([]byte(purpose))
	return [sha256.Size]byte(mac.Sum(nil))
}
