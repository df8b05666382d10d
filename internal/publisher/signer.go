package publisher

import (
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"math/big"
	"slices"
)

// HaveSameSigner reports whether left and right are valid for s under one key, which it need not know. ECDSA gives
// another signature each time that a key signs s.
func (s Statement) HaveSameSigner(left, right Signature) bool {
	leftKeys := s.recoverKeys(left)
	return slices.ContainsFunc(s.recoverKeys(right), func(key string) bool { return slices.Contains(leftKeys, key) })
}

// recoverKeys returns the two points under which signature is valid for s (SEC 1, section 4.1.6), or none. It omits
// those of a nonce point whose x exceeds the group's order, which have a probability of 2^-128.
//
//nolint:staticcheck // Only the deprecated methods add points. All inputs are public.
func (s Statement) recoverKeys(signature Signature) (keys []string) {
	var values struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(signature, &values); err != nil {
		return nil
	}
	curve, hash := elliptic.P256(), sha256.Sum256(s.Encode())
	order := curve.Params().N
	if slices.ContainsFunc([]*big.Int{values.R, values.S}, func(value *big.Int) bool { return value.Sign() <= 0 || value.Cmp(order) >= 0 }) {
		return nil
	}
	inverseR := new(big.Int).ModInverse(values.R, order)
	divideByR := func(value *big.Int) []byte {
		product := new(big.Int).Mul(value, inverseR)
		return product.Mod(product, order).Bytes()
	}

	// The key is (S * nonce point - hash * generator) / R.
	hashX, hashY := curve.ScalarBaseMult(divideByR(new(big.Int).Neg(new(big.Int).SetBytes(hash[:]))))
	for _, parityPrefix := range []byte{2, 3} {
		x, y := elliptic.UnmarshalCompressed(curve, append([]byte{parityPrefix}, values.R.FillBytes(make([]byte, 32))...))
		if x == nil {
			return nil
		}
		x, y = curve.ScalarMult(x, y, divideByR(values.S))
		x, y = curve.Add(x, y, hashX, hashY)
		keys = append(keys, x.Text(16)+","+y.Text(16))
	}
	return keys
}
