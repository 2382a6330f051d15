//go:build !linux

package disk

func evict(uintptr, int64) {}

func startWriting(uintptr, int64, int64) {}
