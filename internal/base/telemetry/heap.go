package telemetry

import "runtime/metrics"

// ReadHeapBytes returns the size of the objects that the latest garbage collection found live.
func ReadHeapBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
