package delivery

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// BlockSize is the unit in which parts are read and held. A slow site needs minutes for a whole part.
	BlockSize        = 1 << 20
	segmentsPerBlock = BlockSize / protocol.SegmentSize
	// blockBytesPerClient gives the blocks a quarter of the memory from which transport.GetClientLimit follows.
	blockBytesPerClient = 64 << 10
)

// Part is a part that a caller may read.
type Part struct {
	Size int64
	// ReadBlock returns the verified bytes from index*BlockSize. The result must not keep a larger array in memory.
	ReadBlock func(ctx context.Context, index int64) ([]byte, error)
}

// NewBytesPart returns the Part of content, which stays in memory for as long as the result or one of its blocks does.
func NewBytesPart(content []byte) Part {
	return Part{Size: int64(len(content)), ReadBlock: func(_ context.Context, index int64) ([]byte, error) {
		return content[index*BlockSize : min((index+1)*BlockSize, int64(len(content)))], nil
	}}
}

type blockKey struct {
	part  object.Digest
	index int64
}

// block is shared by all streams that send it. blockPool.mutex guards referenceCount and content.
type block struct {
	key blockKey
	// loadSlot has capacity 1. It lets one holder at a time load the block, with its own credentials.
	loadSlot       chan struct{}
	referenceCount int
	content        []byte
}

// blockPool holds one copy of each block that a credit needs. Loads wait in turn while those exceed its capacity.
// It is safe for concurrent use.
type blockPool struct {
	freeBytes *semaphore.Weighted

	mutex  sync.Mutex
	blocks map[blockKey]*block
}

func newBlockPool(capacityBytes int64) *blockPool {
	return &blockPool{freeBytes: semaphore.NewWeighted(capacityBytes), blocks: map[blockKey]*block{}}
}

// retainBlock must be followed by releaseBlock. content is nil until loadBlock has succeeded.
func (p *blockPool) retainBlock(key blockKey) (retained *block, content []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.blocks[key] == nil {
		p.blocks[key] = &block{key: key, loadSlot: make(chan struct{}, 1)}
	}
	retained = p.blocks[key]
	retained.referenceCount++
	return retained, retained.content
}

func (p *blockPool) releaseBlock(retained *block) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if retained.referenceCount--; retained.referenceCount == 0 {
		delete(p.blocks, retained.key)
		p.freeBytes.Release(int64(len(retained.content)))
	}
}

// loadBlock returns the content of retained, which is a block of source. The caller must retain it until the call returns.
func (p *blockPool) loadBlock(ctx context.Context, retained *block, source Part) ([]byte, error) {
	select {
	case retained.loadSlot <- struct{}{}:
		defer func() { <-retained.loadSlot }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if retained.content != nil { // Only the holder of loadSlot writes it.
		return retained.content, nil
	}

	size := min(BlockSize, source.Size-retained.key.index*BlockSize)
	if err := p.freeBytes.Acquire(ctx, size); err != nil {
		return nil, err
	}
	content, err := source.ReadBlock(ctx, retained.key.index)
	if err == nil && int64(len(content)) != size {
		err = protocol.Errorf(protocol.CodeInternal, "block %d of part %s: expected %d bytes, actual %d bytes", retained.key.index, retained.key.part, size, len(content))
	}
	if err != nil {
		p.freeBytes.Release(size)
		return nil, err
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	retained.content = content
	return content, nil
}

// blockRead is one credit's use of a block. stream.mutex guards content and err, of which one is set once the read has ended.
type blockRead struct {
	index   int64
	content []byte
	err     error
	release func()
}

// startBlockRead needs s.mutex. It loads a block in the background, so that a slow disk delays no other part.
func (s *stream) startBlockRead(ctx context.Context, source *part, index int64) *blockRead {
	pool, key := s.service.blocks, blockKey{source.request.Part, index}
	retained, content := pool.retainBlock(key)
	read := &blockRead{index: index, content: content, release: func() { pool.releaseBlock(retained) }}
	if content != nil {
		return read
	}

	ctx, read.release = context.WithCancel(ctx)
	s.tasks.Go(func() {
		content, err := pool.loadBlock(ctx, retained, source.Part)
		context.AfterFunc(ctx, func() { pool.releaseBlock(retained) })

		defer s.wakeSender()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		read.content, read.err = content, err
	})
	return read
}

// prepareSegment needs s.mutex. It starts the reads that c needs, and reports whether its next frame can be sent.
func (s *stream) prepareSegment(ctx context.Context, c *credit) bool {
	if !c.part.isOpen || c.checkRange() != nil {
		return c.part.isOpen
	}
	index := c.nextSegment / segmentsPerBlock
	if c.currentBlock != nil && c.currentBlock.index != index {
		c.currentBlock.release()
		c.currentBlock, c.nextBlock = c.nextBlock, nil
	}
	if c.currentBlock == nil {
		c.currentBlock = s.startBlockRead(ctx, c.part, index)
	}
	// A credit that held a later block while it waits for its current one could exhaust the pool without sending.
	if c.currentBlock.content != nil && c.nextBlock == nil && (index+1)*segmentsPerBlock < c.endSegment {
		c.nextBlock = s.startBlockRead(ctx, c.part, index+1)
	}
	return c.currentBlock.content != nil || c.currentBlock.err != nil
}

// releaseBlocks needs stream.mutex.
func (c *credit) releaseBlocks() {
	for _, read := range []*blockRead{c.currentBlock, c.nextBlock} {
		if read != nil {
			read.release()
		}
	}
	c.currentBlock, c.nextBlock = nil, nil
}
