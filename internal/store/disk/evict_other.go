//go:build !linux

package disk

func evict(uintptr, int64) {}
