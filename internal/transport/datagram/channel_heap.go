package datagram

import (
	"container/heap"
	"time"
)

type timedChannel struct {
	time    time.Duration
	channel *Channel
}

// channelHeap has the earliest time at index zero. Unlike heap.Push and heap.Pop, addChannel and takeFirst allocate nothing.
type channelHeap []timedChannel

func (h *channelHeap) Len() int                  { return len(*h) }
func (h *channelHeap) Less(left, right int) bool { return (*h)[left].time < (*h)[right].time }
func (h *channelHeap) Swap(left, right int)      { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }
func (h *channelHeap) Push(added any)            { *h = append(*h, added.(timedChannel)) }

// Pop drops the last element, which takeFirst has already read.
func (h *channelHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = timedChannel{}, (*h)[:last]
	return nil
}

func (h *channelHeap) addChannel(channel *Channel, time time.Duration) {
	*h = append(*h, timedChannel{time, channel})
	heap.Fix(h, len(*h)-1)
}

func (h *channelHeap) takeFirst() timedChannel {
	first := (*h)[0]
	heap.Pop(h)
	return first
}

// getFirstTime returns never if h is empty.
func (h *channelHeap) getFirstTime() time.Duration {
	if len(*h) == 0 {
		return never
	}
	return (*h)[0].time
}
