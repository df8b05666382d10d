package edge

import (
	"crypto/sha256"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
	"github.com/wisp-registry/wisp/internal/registry/delivery"
)

// partBlocks is the content of a part. Each block has its own array, so that it keeps no other in memory.
type partBlocks [][]byte

// readPartBlocks fails unless input has the digest expected.
func readPartBlocks(input io.Reader, expected object.Digest) (blocks partBlocks, err error) {
	hash := sha256.New()
	input = io.TeeReader(io.LimitReader(input, recipe.MaxEncodedSize), hash)
	for len(blocks) == 0 || len(blocks[len(blocks)-1]) == delivery.BlockSize {
		block, err := io.ReadAll(io.LimitReader(input, delivery.BlockSize))
		if err != nil {
			return nil, err
		}
		if len(block) == 0 {
			break
		}
		blocks = append(blocks, block)
	}
	if actual := object.Digest(hash.Sum(nil)); actual != expected {
		return nil, fmt.Errorf("read part: expected digest %s, actual digest %s", expected, actual)
	}
	return blocks, nil
}

// findBlock returns the block of input that has the digest expected. A core node of release 4 sends the whole part.
func findBlock(input io.Reader, expected object.Digest) ([]byte, error) {
	for input = io.LimitReader(input, recipe.MaxEncodedSize); ; {
		block, err := io.ReadAll(io.LimitReader(input, delivery.BlockSize))
		switch {
		case err != nil:
			return nil, err
		case len(block) == 0:
			return nil, fmt.Errorf("read part: no block has the digest %s", expected)
		case object.ComputeDigest(block) == expected:
			return block, nil
		}
	}
}

// partSource fetches the verified content of one part.
type partSource struct {
	fetchPart func() (partBlocks, error)
	// fetchBlock takes an index above zero.
	fetchBlock func(index int64, digest object.Digest) ([]byte, error)
}

// partLayout lets the cache find and verify single blocks of a part.
type partLayout struct {
	size         int64
	blockDigests []object.Digest
}

func (b partBlocks) computeLayout() (layout partLayout) {
	for _, block := range b {
		layout.size, layout.blockDigests = layout.size+int64(len(block)), append(layout.blockDigests, object.ComputeDigest(block))
	}
	return layout
}
