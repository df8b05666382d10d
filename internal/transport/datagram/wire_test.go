package datagram

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var sampleReport = report{
	flags: flagReply, firstPacket: 2, endPacket: 20, missingRuns: []packetRun{{3, 5}, {9, 10}},
	ticks: []int64{1000, untimedTick, 1010, 1020, 1030, 1040}, inputOffset: 0, input: []byte("credit"),
}

func TestRepairsRecoverAsManyLosses(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		expected := make([][]byte, 1+random.IntN(maxGroupSize))
		for column := range expected {
			expected[column] = appendShard(nil, segmentContent[column:][:random.IntN(40)])
		}
		missingColumns := random.Perm(len(expected))[:1+random.IntN(min(len(expected), maxRepairCount))]
		actual, repairs := slices.Clone(expected), []repair(nil)
		for index, row := range random.Perm(maxRepairCount)[:len(missingColumns)] {
			actual[missingColumns[index]], repairs = nil, append(repairs, repair{row: row, shard: encodeRepair(expected, row)})
		}
		recoverShards(actual, missingColumns, repairs)
		for column := range expected {
			require.Equal(t, getShardBody(expected[column]), getShardBody(actual[column]))
		}
	}
}

// FuzzReports gives a busy sender what an authenticated client may send.
func FuzzReports(f *testing.F) {
	f.Add(appendReport(nil, sampleReport), appendReport(nil, report{firstPacket: 25, endPacket: 40, completeCount: 1, ticks: []int64{0, 0, 0, 0, 0, maxTick}}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		fuzzed, now := newSender(Path{MTU: maxMTU, RoundTrip: time.Second}, ipv4HeaderSize), time.Duration(0)
		for _, plaintext := range [][]byte{first, second, nil} {
			fuzzed.addMessage([]byte{1}, segmentContent[:50_000], int64(len(plaintext)%2)<<20)
			for count := 0; count < 50 && fuzzed.getSendTime() < time.Hour; count++ {
				require.GreaterOrEqual(t, fuzzed.getSendTime(), time.Duration(0))
				now = max(now, fuzzed.getSendTime())
				_, sent := fuzzed.buildPacket(nil, now)
				require.LessOrEqual(t, fuzzed.computeIPSize(len(sent)), maxMTU)
			}
			parsed, err := parseReport(plaintext)
			if err != nil || fuzzed.checkReport(parsed) != nil {
				continue
			}
			again, err := parseReport(appendReport(nil, parsed))
			require.NoError(t, err)
			require.Equal(t, parsed, again)
			_ = fuzzed.handleReport(parsed, now)
		}
	})
}

// FuzzPackets gives a receiver what an authenticated node may send.
func FuzzPackets(f *testing.F) {
	body := append(appendFragmentHeader(nil, 0, 0, true), "message"...)
	protection := repair{distance: 2, count: 2, shard: encodeRepair([][]byte{appendShard(nil, body), nil}, 0)}
	f.Add(append(appendPacketHeader(nil, kindFragment, 0, 0), body...), appendRepair(appendPacketHeader(nil, kindRepair, flagReportNow, 3), protection), uint32(1), uint32(2))
	f.Fuzz(func(t *testing.T, first, second []byte, firstNumber, secondNumber uint32) {
		fuzzed := newReceiver(time.Second)
		fuzzed.output.addBytes([]byte("credit"), 0)
		for index, number := range []uint32{firstNumber, secondNumber, firstNumber + 1, secondNumber - 1} {
			now := time.Duration(index) * time.Second
			if parsed, err := parsePacket([][]byte{first, second}[index%2]); err == nil {
				fuzzed.handlePacket(int(number%maxPacketCount), parsed, now)
				require.False(t, fuzzed.handlePacket(int(number%maxPacketCount), parsed, now), "a replay was accepted")
			}
			plaintext := fuzzed.buildReport(nil, now)
			_, err := parseReport(plaintext)
			require.NoError(t, err)
			require.LessOrEqual(t, len(plaintext), maxReportSize)
		}
	})
}
