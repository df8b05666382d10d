//go:build !linux

package arith

func requestHugePages[Entry any]([]Entry) {}
