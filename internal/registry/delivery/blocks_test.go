package delivery

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// slowSite receives one segment a second.
type slowSite struct {
	input    io.Closer
	received []byte
}

func (*slowSite) RequestTurn(transport.Rank, int) time.Duration       { return 0 }
func (*slowSite) LeaveQueue()                                         {}
func (*slowSite) SetRateLimit(int64)                                  {}
func (*slowSite) GetPermit() *transport.Permit                        { return new(transport.Permit) }
func (*slowSite) RecordSent(object.Digest, protocol.SegmentSet) error { return nil }
func (*slowSite) RecordLateCredit()                                   {}
func (s *slowSite) CloseInput(error)                                  { _ = s.input.Close() }

func (s *slowSite) SendFrame(_ protocol.SegmentFrame, segment []byte) error {
	time.Sleep(time.Second)
	s.received = append(s.received, segment...)
	return nil
}

// downloadSlowly returns what one credit of the segments from firstSegment has received after timeout.
func downloadSlowly(t *testing.T, service *Service, part byte, firstSegment, segmentCount uint32, timeout time.Duration) []byte {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	input, _ := io.Pipe()
	site, current := &slowSite{input: input}, service.newStream(ctx)
	current.sender = site
	frame := protocol.CreditFrame{ID: 1, Part: &protocol.PartRequest{Part: object.Digest{part}}, FirstSegment: firstSegment, SegmentCount: segmentCount}
	assert.ErrorIs(t, current.serveCredits(ctx, bufio.NewReader(input), []protocol.CreditFrame{frame}), context.DeadlineExceeded)
	return site.received
}

func TestSlowDownloadsShareBlocksAndWaitForMemory(t *testing.T) {
	const capacityBlockCount, siteCount, segmentCount = 3, 12, 3*segmentsPerBlock + 1
	content := testenv.GenerateContent(1, 3*BlockSize+100)
	synctest.Test(t, func(t *testing.T) {
		var service *Service
		var mutex sync.Mutex
		readCounts, maxHeldCount := map[object.Digest]int{}, 0
		service = NewService(Config{
			BeginRead: func(context.Context, uint64) (SentLog, error) { return &slowSite{}, nil }, WaitForCPU: func(context.Context) error { return nil },
			OpenPart: func(_ context.Context, request protocol.PartRequest) (Part, error) {
				return Part{Size: int64(len(content)), ReadBlock: func(ctx context.Context, index int64) ([]byte, error) {
					mutex.Lock()
					defer mutex.Unlock()
					readCounts[request.Part]++
					maxHeldCount = max(maxHeldCount, service.blocks.countFullBlocks())
					return NewBytesPart(content).ReadBlock(ctx, index)
				}}, nil
			},
		})
		service.blocks = newBlockPool(capacityBlockCount * BlockSize)

		var sites sync.WaitGroup
		for range siteCount {
			sites.Go(func() {
				assert.True(t, bytes.Equal(content, downloadSlowly(t, service, 0, 0, segmentCount, time.Hour)))
			})
		}
		sites.Wait()
		require.Equal(t, 4, readCounts[object.Digest{}], "sites at one position share each block")

		for index := range uint32(siteCount) {
			sites.Go(func() {
				actual := downloadSlowly(t, service, byte(1+index), index, segmentCount-index, time.Hour)
				assert.True(t, bytes.Equal(content[index*protocol.SegmentSize:], actual), "site %d", index)
			})
			sites.Go(func() {
				downloadSlowly(t, service, byte(100+index), 0, segmentCount, time.Duration(1+index)*10*time.Second)
			})
		}
		sites.Wait()
		synctest.Wait()
		require.LessOrEqual(t, maxHeldCount, capacityBlockCount)
		require.Empty(t, service.blocks.blocks)
		require.True(t, service.blocks.freeBytes.TryAcquire(capacityBlockCount*BlockSize))
	})
}

func (p *blockPool) countFullBlocks() (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, held := range p.blocks {
		count += len(held.content) / BlockSize
	}
	return count
}
